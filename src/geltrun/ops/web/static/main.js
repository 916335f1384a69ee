// Connects the page's data to its panels, and refreshes the data of a running cluster.

const REFRESH_INTERVAL_MS = 1000;
const REFRESH_TIMEOUT_MS = 15000;
const SITE_COLOR = "#dfe7f5";

const page = JSON.parse(getElement("data").textContent);
const layout = page.layout;
const isLive = page.state.status.origin === "live";
const ownReport = isLive ? null : page.reports[0].report;
const networkMap = new NetworkMap(getElement("map"), layout, describeTarget, selectTarget);
let mapLayer = "Utilization";
let selection = null; // {site}, {bundle} or {demand, cycle}

function describeArc(arc) {
  const sites = [layout.arc_tail[arc], layout.arc_tail[arc ^ 1]];
  const [source, target] = sites.map((site) => layout.site_names[site]);
  const utilization = page.state.arc_utilization[arc];
  return { sites, source, target, utilization, capacityGbps: page.state.arc_capacity_gbps[arc] };
}

function listArcs({ site, bundle }) {
  const arcs = site === undefined ? [2 * bundle, 2 * bundle + 1] :
    [...layout.arc_tail.keys()].filter((arc) => layout.arc_tail[arc] === site);
  return arcs.map(describeArc).sort((a, b) => b.utilization - a.utilization);
}

function describeTarget({ site, bundle }) {
  if (site !== undefined) {
    const state = page.state.site_states[site];
    return [layout.site_names[site], `slice ${layout.site_slice[site]}, state ${state}`];
  }
  return listArcs({ bundle }).map((arc) =>
    `${formatPair(arc)}: ${formatPercent(arc.utilization)} of ${formatRate(arc.capacityGbps)}`);
}

function describeSelection() {
  const { demand, cycle } = selection;
  if (!demand) {
    const [[title, note], arcs] = [describeTarget(selection), listArcs(selection)];
    const paths = arcs.map(({ sites }) => ({ sites, split: 0.2 }));
    return { title, note, table: createArcTable(arcs), paths };
  }
  return {
    title: formatPair(demand),
    note: `${formatRate(demand.admitted_gbps)} of ${formatRate(demand.offered_gbps)} admitted` +
      ` in cycle ${cycle}: ${demand.explanation}`,
    table: createPathTable(demand.paths),
    paths: demand.paths.map(({ sites, split }) =>
      ({ sites: sites.map((name) => layout.site_names.indexOf(name)), split })),
  };
}

function selectTarget(target) {
  selection = target;
  const panel = getElement("selection");
  panel.hidden = !selection;
  if (!selection) return networkMap.highlightPaths([]);
  const { title, note, table, paths } = describeSelection();
  getElement("selection-title").textContent = title;
  getElement("selection-note").textContent = note;
  getElement("selection-table").replaceChildren(table);
  networkMap.highlightPaths(paths);
}

function selectDemand(demand) {
  selectTarget({ demand, cycle: page.state.status.cycle });
  getElement("map").parentElement.scrollIntoView({ behavior: "smooth" });
}

function getBundleStyle(bundle) {
  const arcs = [2 * bundle, 2 * bundle + 1];
  if (mapLayer === "Slice") {
    const [first, second] = arcs.map((arc) => layout.site_slice[layout.arc_tail[arc]]);
    return first === second ? { color: getSliceColor(first), opacity: 2 } : CROSS_SLICE_STYLE;
  }
  if (!page.state.arc_capacity_gbps[2 * bundle]) return DOWN_STYLE;
  const utilization = Math.max(...arcs.map((arc) => page.state.arc_utilization[arc] ?? -1));
  return utilization < 0 ? UNKNOWN_STYLE : getUtilizationStyle(utilization);
}

function renderMap() {
  const styles = mapLayer === "Peak" ?
    computeBundlePeaks(ownReport, layout).map(getUtilizationStyle) :
    networkMap.segments.map((_, bundle) => getBundleStyle(bundle));
  const siteColors = mapLayer === "Slice" ? layout.site_slice.map(getSliceColor) :
    page.state.site_states.map((state) => (state === "plan" ? SITE_COLOR : STATE_COLORS[state]));
  networkMap.setStyles(styles, siteColors);
  const legend = mapLayer === "Slice" ?
    page.state.status.slices.map(({ slice }) => ({ label: slice, color: getSliceColor(slice) })) :
    [...UTILIZATION_BANDS, DOWN_STYLE];
  getElement("legend").replaceChildren(
    ...legend.map(({ label, color }) => createLegendItem(label, color)));
  for (const button of getElement("layers").children) {
    button.ariaPressed = button.textContent === mapLayer;
  }
}

function renderState() {
  const { status, history, demands, promises } = page.state;
  const figures = isLive ? listLiveFigures(page.state) : listReportFigures(ownReport);
  const facts = [
    `cycle ${status.cycle}`, `mode ${status.mode}`,
    `${layout.site_names.length.toLocaleString("en")} sites`,
    `${layout.link_bundle.length.toLocaleString("en")} links`, `${status.slices.length} slices`,
    ...Object.keys(status.deployments).map((id) => `deployment ${id}`),
  ];
  const childrenById = {
    "facts": [facts.join(" · ")],
    "figures": figures.map(createFigure),
    "promises": promises.map(createPromise),
    "throughput": [createThroughputChart(history)],
    "worst-link": [createWorstLinkChart(history)],
    "slices": [createSliceTable(page.state)],
    "demands": [createDemandTable(demands, selectDemand)],
    "unreachable-nodes": [createNodeErrorTable(status.unreachable_nodes)],
  };
  for (const [id, children] of Object.entries(childrenById)) {
    getElement(id).replaceChildren(...children);
  }
  getElement("unreachable").hidden = !status.unreachable_nodes.length;
  renderMap();
  selectTarget(selection);
}

function renderControls() {
  document.title = `${page.name} · geltrun`;
  getElement("name").append(page.name);
  getElement("origin").append(createBadge(isLive ? "live" : "finished"));
  getElement("promise-origin").append(isLive ? "sampled, not verified" : "checked from the logs");
  getElement("state-legend").append(
    ...Object.entries(STATE_COLORS).map(([state, color]) => createLegendItem(state, color)));
  for (const layer of isLive ? ["Utilization", "Slice"] : ["Utilization", "Peak", "Slice"]) {
    const onclick = () => {
      mapLayer = layer;
      renderMap();
    };
    getElement("layers").append(createElement("button", { onclick }, layer));
  }
  getElement("site-names").append(...layout.site_names.map((name) => new Option(name, name)));
  getElement("search").oninput = (event) => {
    const site = layout.site_names.indexOf(event.target.value);
    selectTarget(site < 0 ? null : { site });
  };
  getElement("close-selection").onclick = () => selectTarget(null);
  if (page.reports.length > (isLive ? 0 : 1)) {
    getElement("comparison").hidden = false;
    const columns = page.reports.map((run) => createRunColumn(run, layout, page.reports));
    getElement("runs").append(...columns);
  }
}

async function fetchState() {
  try {
    const response = await fetch("state.json", { signal: AbortSignal.timeout(REFRESH_TIMEOUT_MS) });
    return await response.json();
  } catch {
    return null;
  }
}

async function refreshState() {
  const state = await fetchState();
  setTimeout(refreshState, REFRESH_INTERVAL_MS);
  getElement("origin").replaceChildren(createBadge(state ? "live" : "disconnected"));
  if (!state) return;
  if (state.status.origin === "logs" || state.deployment_id !== page.state.deployment_id) {
    location.reload();
  } else if (state.history.at(-1).cycle !== page.state.history.at(-1).cycle) {
    page.state = state;
    renderState();
  }
}

renderControls();
renderState();
if (isLive) refreshState();
