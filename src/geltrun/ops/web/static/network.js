// The network panel: what the map's colours, tooltips and highlights mean.

const DOWN_COLOR = "#e879f9";
const DRAINED_COLOR = "#f8fafc";
const SITE_COLOR = "#c3cee0";
const MAX_TOOLTIP_ROW_COUNT = 8;
const MAP_BACKGROUND_COLOR = "#0d121b";
// A line with more emphasis is more opaque and drawn later, so that it stands out among thousands.
const ALERT = { emphasis: 10, isAlert: true, shape: "line" };
const UTILIZATION_BANDS = [
  { label: "≤50%", maximum: 0.5, color: "#3d6fb4", emphasis: 0.6, shape: "line" },
  { label: "≤80%", maximum: 0.8, color: "#35b5b0", emphasis: 0.7, shape: "line" },
  { label: "≤90%", maximum: 0.9, color: "#e3cf62", emphasis: 1, shape: "line" },
  { label: "≤100%", maximum: OVERLOAD_UTILIZATION, color: "#ff9040", emphasis: 2, shape: "line" },
  { ...ALERT, label: "overloaded", maximum: Infinity, color: "#ff3864" },
];
const BUNDLE_STYLES = {
  member_down: { ...ALERT, label: "member down", color: DOWN_COLOR },
  link_down: { ...ALERT, label: "link down", color: DOWN_COLOR, shape: "dashed" },
  member_drained: { ...ALERT, label: "member drained", color: DRAINED_COLOR },
  link_drained: { ...ALERT, label: "link drained", color: DRAINED_COLOR, shape: "dashed" },
  unknown: { label: "unknown", color: COLORS.gray, emphasis: 1, shape: "dashed" },
};
const CROSS_SLICE_STYLE = { color: COLORS.gray, emphasis: 0.25 };
const SITE_LEGEND = [
  { label: "drained", color: DRAINED_COLOR, shape: "ring" },
  { label: "fallback", color: STATE_COLORS.safe, shape: "dot" },
  { label: "unreachable", color: STATE_COLORS.unreachable, shape: "dot" },
];

function getUtilizationStyle(utilization) {
  if (utilization == null) return BUNDLE_STYLES.unknown;
  return UTILIZATION_BANDS.find((band) => utilization <= band.maximum);
}

/** Return for each bundle its memberCount, and its members that are down or drained. */
function listBundleMembers(layout, status) {
  const bundles = listBundleRouters(layout).map(() => ({ members: [], memberCount: 0 }));
  for (const bundle of layout.link_bundle) bundles[bundle].memberCount += 1;
  for (const link of layout.retired_links) bundles[layout.link_bundle[link]].memberCount -= 1;
  for (const row of status.unusable_links ?? [])
    bundles[layout.link_bundle[row.link]].members.push(row);
  return bundles;
}

function getBundleState({ members, memberCount }) {
  if (!members.length) return memberCount ? "up" : "retired";
  const state = members.some((member) => member.state === "down") ? "down" : "drained";
  return `${members.length < memberCount ? "member" : "link"}_${state}`;
}

function getBundleStyle(utilizations, bundle) {
  const style = getUtilizationStyle(Math.max(...utilizations));
  if (style.isAlert) return style;
  if (!bundle.members.length) return utilizations.includes(null) ? BUNDLE_STYLES.unknown : style;
  return BUNDLE_STYLES[getBundleState(bundle)];
}

const listDrainedRouters = (status) => status.drained_routers ?? status.drained_sites;

function buildUtilizationLayer(
  layout,
  { status, arc_utilization: utilization, router_states: states },
) {
  const names = layout.router_names;
  const bundles = listBundleMembers(layout, status);
  const isDrained = (router) => listDrainedRouters(status).includes(names[router]);
  const describeArc = (arc) =>
    `${names[layout.arc_tail[arc]]} → ${names[layout.arc_tail[arc ^ 1]]}: ` +
    formatPercent(utilization[arc]);
  return {
    bundleStyles: bundles.map((bundle, index) =>
      getBundleStyle(utilization.slice(2 * index, 2 * index + 2), bundle),
    ),
    routerStyles: states.map((state, router) => ({
      color:
        state !== "plan"
          ? STATE_COLORS[state]
          : isDrained(router)
            ? MAP_BACKGROUND_COLOR
            : SITE_COLOR,
      isDrained: isDrained(router),
      isAlert: state !== "plan" || isDrained(router),
    })),
    legend: [...UTILIZATION_BANDS, ...Object.values(BUNDLE_STYLES), ...SITE_LEGEND],
    describeRouter: (router) => `${states[router]}${isDrained(router) ? ", drained" : ""}`,
    describeBundle: (bundle) =>
      [
        describeArc(2 * bundle),
        describeArc(2 * bundle + 1),
        ...bundles[bundle].members.map(
          ({ name, state, is_drained: isDrained }) =>
            `link ${name} is ${state}${isDrained && state === "down" ? " and drained" : ""}`,
        ),
      ].join("\n"),
  };
}

function buildPeakLayer(layout, report) {
  const bundleRouters = listBundleRouters(layout);
  const peaks = bundleRouters.map(() => null);
  layout.link_bundle.forEach((bundle, link) => {
    peaks[bundle] = report.link_peak_utilization[link];
  });
  return {
    bundleStyles: peaks.map(getUtilizationStyle),
    routerStyles: layout.router_names.map(() => ({ color: SITE_COLOR })),
    legend: UTILIZATION_BANDS,
    describeRouter: (router) => `slice ${layout.router_slice[router]}`,
    describeBundle: (bundle) => {
      const names = bundleRouters[bundle].map((router) => layout.router_names[router]);
      return `${names.join(" ↔ ")}: peak ${formatPercent(peaks[bundle])}`;
    },
  };
}

function buildSliceLayer(layout, overview) {
  return {
    ...buildUtilizationLayer(layout, overview),
    bundleStyles: listBundleRouters(layout).map((routers) => {
      const [first, second] = routers.map((router) => layout.router_slice[router]);
      return first === second ? { color: getSliceColor(first), emphasis: 2 } : CROSS_SLICE_STYLE;
    }),
    routerStyles: layout.router_slice.map((slice) => ({ color: getSliceColor(slice) })),
    legend: overview.status.slices.map(({ slice }) => ({
      label: `slice ${slice}`,
      color: getSliceColor(slice),
    })),
    describeRouter: (router) => `slice ${layout.router_slice[router]}`,
  };
}

function describeMapTarget(layout, layer, { name, routers, bundles }) {
  const rows = bundles
    ? bundles.map(layer.describeBundle)
    : routers.map((router) => `${layout.router_names[router]}: ${layer.describeRouter(router)}`);
  if (rows.length > MAX_TOOLTIP_ROW_COUNT)
    rows.splice(MAX_TOOLTIP_ROW_COUNT, Infinity, `and ${rows.length - MAX_TOOLTIP_ROW_COUNT} more`);
  return [...(routers?.length > 1 ? [name] : []), ...rows].join("\n");
}

/** Return the sites that the map opens to their routers, and the paths that it highlights. */
function describeSelection(layout, { show, site: names, slice }, view) {
  const findRouters = (routerNames) => routerNames.map((name) => layout.router_names.indexOf(name));
  const listBundles = (isSelected, style) =>
    listBundleRouters(layout)
      .filter(isSelected)
      .map((routers) => ({ routers, ...style }));
  if (show === "slice") {
    const isInside = (ends) => ends.every((end) => layout.router_slice[end] === slice);
    return { openSites: [], paths: listBundles(isInside) };
  }
  const routers =
    show === "site"
      ? listSiteRouters(layout, layout.site_names.indexOf(names[0]))
      : findRouters(show === "demand" ? names.slice(0, 1) : names);
  if (!show || routers.includes(-1)) return { openSites: [], paths: [] };
  const openSites = routers.map((router) => layout.router_site[router]);
  const isSelected = (router) => routers.includes(router);
  if (show === "link")
    return { openSites, paths: listBundles((ends) => ends.every(isSelected), { split: 1 }) };
  if (show !== "demand")
    return { openSites, paths: listBundles(([a, b]) => isSelected(a) !== isSelected(b)) };
  const ends = [...routers, ...listSiteRouters(layout, layout.site_names.indexOf(names[1]))];
  const paths = (view?.paths ?? []).map(({ sites, split }) => ({
    routers: findRouters(sites),
    split,
  }));
  return { openSites, paths: [...ends.map((router) => ({ routers: [router] })), ...paths] };
}

/** A line of several bundles opens the one that it is drawn for, in its busier direction. */
function selectMapTarget(layout, utilization, { site, routers, bundles }) {
  if (routers?.length > 1) return selectSite(layout, site);
  if (routers) return selectSubject("router", layout.router_names[routers[0]]);
  const arc = 2 * bundles[0] + Number(utilization[2 * bundles[0] + 1] > utilization[2 * bundles[0]]);
  const names = [arc, arc ^ 1].map((each) => layout.router_names[layout.arc_tail[each]]);
  return selectSubject("link", ...names);
}

function NetworkPanel({
  state: {
    context: { layout, report },
    overview,
    detail,
    route,
  },
  layer,
}) {
  const layerBuilders = {
    Utilization: () => buildUtilizationLayer(layout, overview),
    ...(report && { Peak: () => buildPeakLayer(layout, report) }),
    Slice: () => buildSliceLayer(layout, overview),
  };
  const layerName =
    Object.keys(layerBuilders).find((name) => name.toLowerCase() === layer) ?? "Utilization";
  const selectionKey = formatQuery({ ...route, ...LATEST, layer: null });
  const scene = useMemo(
    () => ({
      ...layerBuilders[layerName](),
      ...describeSelection(layout, route, detail?.view),
    }),
    [layout, layerName, selectionKey, overview.status.time],
  );
  const onSelect = (target) =>
    changeRoute(selectMapTarget(layout, overview.arc_utilization, target));
  const controls = html`
    <div class="buttons" role="group" aria-label="Colour by">
      ${Object.keys(layerBuilders).map(
        (name) => html`
        <button aria-pressed=${name === layerName}
          onClick=${() => changeRoute({ layer: name.toLowerCase() }, true)}>${name}</button>`,
      )}
    </div>`;
  const note =
    layerName === "Peak"
      ? `peak of ${describeRunPeriod(report)}`
      : describeInstant(overview.status, route);
  return html`
    <${Panel} id="network" title="Network" note=${note} controls=${controls}>
      <${MapView} layout=${layout} scene=${scene} selectionKey=${selectionKey} onSelect=${onSelect}
        describeTarget=${(target) => describeMapTarget(layout, scene, target)} />
      <${Legend} items=${scene.legend} />
    <//>`;
}
