// The panel of the selected site, link, demand or slice. It is fixed to the window.

function LinkHistory({ route, status }) {
  const key = formatQuery({ ...route, layer: null });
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
  const source = layout.router_names.indexOf(names[0]);
  const neighbours = layout.arc_tail.filter((_, arc) => layout.arc_tail[arc ^ 1] === source);
  const getSiteName = (router) => layout.site_names[layout.router_site[router]];
  const targets = [];
  const addTarget = (subject, sites, label = sites.join(" → ")) =>
    targets.push([selectSubject(subject, ...sites), label]);
  const target = (show === "link" ? layout.router_names : layout.site_names).indexOf(names[1]);
  if (source >= 0 && target >= 0 && show === "link") {
    for (const name of names) addTarget("router", [name]);
    addTarget("link", names.toReversed(), "reverse");
    if (getSiteName(source) !== getSiteName(target))
      addTarget("demand", [names[0], getSiteName(target)], "demand between these sites");
  } else if (source >= 0 && target >= 0) {
    const routers = listSiteRouters(layout, target);
    addTarget("router", [names[0]]);
    targets.push([selectSite(layout, target), names[1]]);
    addTarget("demand", [layout.router_names[routers[0]], getSiteName(source)], "reverse");
    const neighbour = routers.find((router) => neighbours.includes(router));
    if (neighbour !== undefined)
      addTarget("link", [names[0], layout.router_names[neighbour]], "direct link");
  } else if (!hasView) {
    for (const router of neighbours) addTarget("link", [layout.router_names[router], names[0]]);
  }
  return (
    targets.length > 0 &&
    html`
    <nav aria-label="Related">
      ${targets.map(([changes, label]) => html`<${RouteLink} changes=${changes}>${label}<//>`)}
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
  const members = layout.router_names
    .map((name, router) => ({ router: name, lease_state: overview.router_states[router] }))
    .filter((_, router) => layout.router_slice[router] === slice);
  const table = { [layout.has_routers ? "members" : "sites"]: members };
  return html`<${View} view=${{ ...row, routers: formatCounts(row.routers), ...table }} />`;
}

/** Add each bundle's state, and the shared-risk groups that are down with it, to rows of arcs. */
function addLinkStates(rows, { overview: { status }, context: { layout } }) {
  const bundles = listBundleMembers(layout, status);
  const getKey = (names) => JSON.stringify(names.toSorted());
  const bundleIndexes = new Map(
    listBundleRouters(layout).map((ends, bundle) => [
      getKey(ends.map((router) => layout.router_names[router])),
      bundle,
    ]),
  );
  const downGroups = layout.named_matches.filter(
    ({ subject, alias }) => subject === "link" && status.down_groups?.includes(alias),
  );
  const rowGroups = rows.map(({ source, target }) =>
    downGroups.filter(({ sites }) => getKey(sites) === getKey([source, target])),
  );
  return rows.map((row, index) => {
    const bundle = bundles[bundleIndexes.get(getKey([row.source, row.target]))];
    const state = getBundleState(bundle).replace("link_", "");
    return {
      ...row,
      utilization: state === "down" ? null : row.utilization,
      state,
      ...(rowGroups.flat().length && { down_groups: rowGroups[index].map(({ alias }) => alias) }),
    };
  });
}

function SiteDetail({ name, state }) {
  const { status, router_states: states, arc_utilization: utilization } = state.overview;
  const { layout } = state.context;
  const { router_names: names, router_site: routerSite, arc_tail: arcTail } = layout;
  const site = layout.site_names.indexOf(name);
  if (site < 0) return html`<p class="empty">There is no site ${name}.</p>`;
  const routers = listSiteRouters(layout, site);
  const links = [...arcTail.keys()]
    .filter((arc) => routerSite[arcTail[arc]] === site && routerSite[arcTail[arc ^ 1]] !== site)
    .map((arc) => ({
      source: names[arcTail[arc]],
      target: names[arcTail[arc ^ 1]],
      utilization: utilization[arc],
    }));
  const view = {
    slice: layout.router_slice[routers[0]],
    routers: routers.map((router) => ({
      router: names[router],
      lease_state: states[router],
      is_drained: listDrainedRouters(status).includes(names[router]),
    })),
    links_to_other_sites: addLinkStates(links.sort((a, b) => b.utilization - a.utilization), state),
  };
  return html`<${View} view=${view} />`;
}

function DetailContent({ state }) {
  const {
    route,
    detail,
    overview: { status },
    context: { layout },
  } = state;
  if (route.show === "slice") return html`<${SliceDetail} slice=${route.slice} state=${state} />`;
  if (route.show === "site") return html`<${SiteDetail} name=${route.site[0]} state=${state} />`;
  const links = detail.view?.outgoing_links;
  const view = { ...detail.view, ...(links && { outgoing_links: addLinkStates(links, state) }) };
  return html`
    <${RelatedLinks} route=${route} layout=${layout} hasView=${Boolean(detail.view)} />
    ${detail.view && html`<${View} view=${view} />`}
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
  const getSelectionKey = (each) => formatQuery({ ...each, ...LATEST, layer: null });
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
  const subject = getSubjectLabel(state.context.layout, route.show);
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
        <${LayoutContext.Provider} value=${state.context.layout}>
          ${isLoaded && html`<${DetailContent} state=${state} />`}
        <//>
        ${!isLoaded && html`<p class="empty">Loading.</p>`}
      </div>
    </aside>`;
}
