// The network panel: what the map's colours, tooltips and highlights mean.

const DOWN_COLOR = "#e879f9";
const DRAINED_COLOR = "#f8fafc";
const SITE_COLOR = "#c3cee0";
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
  { label: "site drained", color: DRAINED_COLOR, shape: "ring" },
  { label: "fallback", color: STATE_COLORS.safe, shape: "dot" },
  { label: "unreachable", color: STATE_COLORS.unreachable, shape: "dot" },
];

function getUtilizationStyle(utilization) {
  if (utilization == null) return BUNDLE_STYLES.unknown;
  return UTILIZATION_BANDS.find((band) => utilization <= band.maximum);
}

/** members are the bundle's links that are down or drained. */
function getBundleStyle(utilizations, members, memberCount) {
  const style = getUtilizationStyle(Math.max(...utilizations));
  if (style.isAlert) return style;
  if (!members.length) return utilizations.includes(null) ? BUNDLE_STYLES.unknown : style;
  const state = members.some((member) => member.state === "down") ? "down" : "drained";
  return BUNDLE_STYLES[`${members.length < memberCount ? "member" : "link"}_${state}`];
}

function buildUtilizationLayer(
  layout,
  { status, arc_utilization: utilization, site_states: states },
) {
  const names = layout.site_names;
  const bundles = listBundleSites(layout).map(() => ({ members: [], memberCount: 0 }));
  for (const bundle of layout.link_bundle) bundles[bundle].memberCount += 1;
  for (const link of layout.retired_links) bundles[layout.link_bundle[link]].memberCount -= 1;
  for (const row of status.unusable_links ?? [])
    bundles[layout.link_bundle[row.link]].members.push(row);
  const isDrained = (site) => status.drained_sites.includes(names[site]);
  const describeArc = (arc) =>
    `${names[layout.arc_tail[arc]]} → ${names[layout.arc_tail[arc ^ 1]]}: ` +
    formatPercent(utilization[arc]);
  return {
    bundleStyles: bundles.map(({ members, memberCount }, bundle) =>
      getBundleStyle(utilization.slice(2 * bundle, 2 * bundle + 2), members, memberCount),
    ),
    siteStyles: states.map((state, site) => ({
      color:
        state !== "plan"
          ? STATE_COLORS[state]
          : isDrained(site)
            ? MAP_BACKGROUND_COLOR
            : SITE_COLOR,
      isDrained: isDrained(site),
      isAlert: state !== "plan" || isDrained(site),
    })),
    legend: [...UTILIZATION_BANDS, ...Object.values(BUNDLE_STYLES), ...SITE_LEGEND],
    describeSite: (site) => `${states[site]}${isDrained(site) ? ", drained" : ""}`,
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
  const bundleSites = listBundleSites(layout);
  const peaks = bundleSites.map(() => null);
  layout.link_bundle.forEach((bundle, link) => {
    peaks[bundle] = report.link_peak_utilization[link];
  });
  return {
    bundleStyles: peaks.map(getUtilizationStyle),
    siteStyles: layout.site_names.map(() => ({ color: SITE_COLOR })),
    legend: UTILIZATION_BANDS,
    describeSite: (site) => `slice ${layout.site_slice[site]}`,
    describeBundle: (bundle) => {
      const names = bundleSites[bundle].map((site) => layout.site_names[site]);
      return `${names.join(" ↔ ")}: peak ${formatPercent(peaks[bundle])}`;
    },
  };
}

function buildSliceLayer(layout, overview) {
  return {
    ...buildUtilizationLayer(layout, overview),
    bundleStyles: listBundleSites(layout).map((sites) => {
      const [first, second] = sites.map((site) => layout.site_slice[site]);
      return first === second ? { color: getSliceColor(first), emphasis: 2 } : CROSS_SLICE_STYLE;
    }),
    siteStyles: layout.site_slice.map((slice) => ({ color: getSliceColor(slice) })),
    legend: overview.status.slices.map(({ slice }) => ({
      label: `slice ${slice}`,
      color: getSliceColor(slice),
    })),
    describeSite: (site) => `slice ${layout.site_slice[site]}`,
  };
}

function describeMapTarget(layout, layer, { site, bundle }) {
  if (site === undefined) return layer.describeBundle(bundle);
  return `${layout.site_names[site]}: ${layer.describeSite(site)}`;
}

function listHighlightedPaths(layout, { show, site: names, slice }, view) {
  const findSites = (siteNames) => siteNames.map((name) => layout.site_names.indexOf(name));
  const sites = findSites(names);
  if (!show || sites.includes(-1)) return [];
  if (show === "demand") {
    const paths = (view?.paths ?? []).map((path) => ({
      sites: findSites(path.sites),
      split: path.split,
    }));
    return [...sites.map((site) => ({ sites: [site] })), ...paths];
  }
  const isSelected = (ends) =>
    show === "router"
      ? ends.includes(sites[0])
      : ends.every((end) =>
          show === "slice" ? layout.site_slice[end] === slice : sites.includes(end),
        );
  return listBundleSites(layout)
    .filter(isSelected)
    .map((ends) => ({ sites: ends, ...(show === "link" && { split: 1 }) }));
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
      paths: listHighlightedPaths(layout, route, detail?.view),
    }),
    [layout, layerName, selectionKey, overview.status.time],
  );
  const onSelect = ({ site, bundle }) => {
    const sites = site === undefined ? listBundleSites(layout)[bundle] : [site];
    if (overview.arc_utilization[2 * bundle + 1] > overview.arc_utilization[2 * bundle])
      sites.reverse();
    const names = sites.map((index) => layout.site_names[index]);
    changeRoute(selectSubject(site === undefined ? "link" : "router", ...names));
  };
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
