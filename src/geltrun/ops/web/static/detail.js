// The panel of the selected site, link, demand or slice. It is fixed to the window.

function LinkHistory({ route, status }) {
  const key = formatQuery(route);
  const isFinal = (value) => Array.isArray(value) && !isLatest(route);
  const response = usePolledValue(() => client.fetchLinkHistory(route), key, isFinal);
  const samples = response.key === key ? response.value : { error: "reading the history" };
  if (!samples.length) return html`<p class="empty">${samples.error ?? "no history"}</p>`;
  const cycles = samples.map((sample) => sample.cycle);
  const markedCycle = cycles.findLast((cycle) => Math.floor(cycle) === status.cycle);
  const renderChart = (title, field, formatValue) => {
    const series = status.slices.map(({ slice }) => ({
      label: `slice ${slice}`,
      color: getSliceColor(slice),
      values: samples.map((sample) => sample[field][slice]),
    }));
    return html`
      <h3>${title}</h3>
      <${Chart} cycles=${cycles} series=${series} formatValue=${formatValue}
        markedCycle=${markedCycle} />`;
  };
  return html`
    <div id="link-history">
      ${renderChart("load by slice, over the cycles", "load_gbps", formatRate)}
      ${renderChart("share by slice, over the cycles", "share", formatPercent)}
    </div>`;
}

/** It needs only the layout, so a router that does not respond still leads to its links. */
function RelatedLinks({ route: { show, site: names }, layout, hasView }) {
  const [source, target] = names.map((name) => layout.site_names.indexOf(name));
  const neighbours = layout.arc_tail.filter((_, arc) => layout.arc_tail[arc ^ 1] === source);
  const targets = [];
  if (source >= 0 && target >= 0) {
    targets.push(
      ["router", [names[0]]],
      ["router", [names[1]]],
      [show, names.toReversed(), "reverse"],
    );
    if (show === "link") targets.push(["demand", names, "demand between these sites"]);
    else if (neighbours.includes(target)) targets.push(["link", names, "direct link"]);
  } else if (!hasView) {
    targets.push(...neighbours.map((site) => ["link", [layout.site_names[site], names[0]]]));
  }
  return (
    targets.length > 0 &&
    html`
    <nav aria-label="Related">
      ${targets.map(
        ([subject, sites, label]) =>
          html`<${SubjectLink} show=${subject} sites=${sites} children=${label} />`,
      )}
    </nav>`
  );
}

function SliceDetail({
  slice,
  state: {
    overview,
    context: { layout },
  },
}) {
  const row = overview.status.slices[slice];
  if (!row) return html`<p class="empty">There is no slice ${slice}.</p>`;
  const sites = layout.site_names
    .map((name, site) => ({ sites: [name], lease_state: overview.site_states[site] }))
    .filter((_, site) => layout.site_slice[site] === slice);
  return html`<${View} view=${{ ...row, routers: formatCounts(row.routers), sites }} />`;
}

function DetailContent({ state }) {
  const {
    route,
    detail,
    overview: { status },
    context: { layout },
  } = state;
  if (route.show === "slice") return html`<${SliceDetail} slice=${route.slice} state=${state} />`;
  return html`
    <${RelatedLinks} route=${route} layout=${layout} hasView=${Boolean(detail.view)} />
    ${detail.view && html`<${View} view=${detail.view} />`}
    ${detail.error && html`<p class="banner">${detail.error}</p>`}
    ${
      detail.view &&
      route.show === "link" &&
      html`
      <${LinkHistory} key=${state.context_id} route=${route} status=${status} />`
    }`;
}

/** route is the requested one. Until state matches its selection, the panel is empty. */
function DetailPanel({ route, state, staleText }) {
  const heading = useRef();
  const getSelectionKey = (each) => formatQuery({ ...each, ...LATEST });
  const selectionKey = getSelectionKey(route);
  const isLoaded = selectionKey === getSelectionKey(state.route);
  useLayoutEffect(() => {
    const opener = document.activeElement;
    return () => opener.focus();
  }, []);
  useLayoutEffect(() => {
    heading.current.focus({ preventScroll: true });
    document.getElementById("network").scrollIntoView({ block: "nearest" });
  }, [selectionKey]);
  const subject = Object.hasOwn(SUBJECT_LABELS, route.show)
    ? SUBJECT_LABELS[route.show]
    : route.show;
  return html`
    <aside id="detail" aria-labelledby="detail-title">
      <div class="heading">
        <h2 id="detail-title" tabindex="-1" ref=${heading}>
          ${subject} ${route.slice ?? route.site.join(" → ")}
        </h2>
        <p>${staleText || describeInstant(state.overview.status, state.route)}</p>
        <button onClick=${() => changeRoute(NO_SELECTION)} aria-keyshortcuts="Escape">Close</button>
      </div>
      <div class="content" key=${selectionKey}>
        ${isLoaded && html`<${DetailContent} state=${state} />`}
        ${!isLoaded && html`<p class="empty">Loading.</p>`}
      </div>
    </aside>`;
}
