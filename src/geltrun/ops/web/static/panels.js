// The contents of the panels, as functions of the page's data.

function createFigure([label, value, note, className = ""]) {
  return createElement("div", { className: "figure" },
    createElement("p", {}, label),
    createElement("strong", { className }, value),
    createElement("p", {}, note));
}

function listReportFigures(report) {
  return [
    ["Delivered", formatRate(report.delivered_gbps),
      `${formatPercent(report.throughput_vs_offered, 2)} of offered`],
    ["Against a central solver", formatPercent(report.throughput_vs_central, 2),
      `${formatPercent(report.worst_cycle_vs_central, 2)} in the worst cycle`],
    ["Against the optimum", formatPercent(report.throughput_vs_optimum, 2),
      `${formatPercent(report.worst_cycle_vs_optimum, 2)} in the worst cycle`],
    ["Worst link", formatPercent(report.max_utilization),
      `${report.overloaded_cycle_count} of ${report.cycle_count} cycles overloaded`,
      report.overloaded_cycle_count ? "violated" : ""],
    ["Cycle latency, p99", formatSeconds(report.cycle_latency_s.p99),
      `median ${formatSeconds(report.cycle_latency_s.p50)}`],
    ["Latency stretch", `${report.latency_stretch.toFixed(3)}×`, "over the shortest paths"],
  ];
}

function listLiveFigures({ status, site_states: siteStates }) {
  const plannedCount = siteStates.filter((state) => state === "plan").length;
  const upCount = status.slices.filter((slice) => slice.controller !== "unreachable").length;
  const busiest = status.busiest_links[0];
  return [
    ["Delivered", formatRate(status.delivered_gbps),
      `of ${formatRate(status.offered_gbps)} offered`],
    ["Rate-limited", formatRate(status.limited_gbps),
      `${formatPercent(status.limited_gbps / (status.offered_gbps || 1), 2)} of offered`],
    ["Worst link", formatPercent(busiest?.utilization), busiest ? formatPair(busiest) : "",
      status.max_utilization > 1.000001 ? "violated" : ""],
    ["Controllers up", `${upCount} / ${status.slices.length}`, "one per slice",
      upCount < status.slices.length ? "violated" : ""],
    ["Routers on plan", `${plannedCount} / ${siteStates.length}`, "one per site",
      plannedCount < siteStates.length ? "attention" : ""],
    ["Links down", status.down_links.length, `${status.drained_links.length} drained`,
      status.down_links.length ? "attention" : ""],
  ];
}

function formatPair({ source, target }) {
  return `${source} → ${target}`;
}

function createPromise({ name, status, detail }) {
  return createElement("div", { className: "promise" },
    createElement("h3", {}, name), createBadge(status), createElement("p", {}, detail));
}

function createTimeline(states) {
  const timeline = createElement("div", { className: "timeline" });
  const stops = states.flatMap((state, index) => state === states[index + 1] ? [] :
    `${STATE_COLORS[state]} 0 ${(100 * (index + 1)) / states.length}%`);
  timeline.style.background = `linear-gradient(to right, ${stops.join()})`;
  return timeline;
}

function createSliceTable({ status, history }) {
  const formatCounts = (counts) =>
    Object.entries(counts).map(([state, count]) => `${count} ${state}`).join(", ");
  return createTable(status.slices, [
    ["Slice", (row) => createLegendItem(row.slice, getSliceColor(row.slice))],
    ["Controller", (row) => createBadge(row.controller)],
    ["Routers", (row) => formatCounts(row.routers)],
    ["History", (row) => createTimeline(history.map((point) => point.slice_states[row.slice]))],
    ["Plan age", (row) => row.plan_age_cycles ?? "–", "number"],
    ["Lease left", (row) => formatSeconds(row.lease_remaining_s), "number"],
    ["Limited", (row) => formatPercent(row.limited_gbps / (row.offered_gbps || 1), 2), "number"],
  ]);
}

function createDemandTable(demands, onSelect) {
  return createTable(demands, [
    ["Demand", formatPair],
    ["Limited", (row) => formatRate(row.offered_gbps - row.admitted_gbps), "number"],
    ["Cause", (row) => row.limited_by.replace("_", " ")],
    ["Limiting link", (row) => row.limiting_link?.join(" → ") ?? "–"],
  ], onSelect);
}

function createPathTable(paths) {
  return createTable(paths, [
    ["Path", (row) => row.sites.join(" → ")],
    ["Split", (row) => (row.split ? formatPercent(row.split) : "standby"), "number"],
    ["Flow", (row) => formatRate(row.flow_gbps), "number"],
    ["Latency", (row) => `${row.latency_ms.toFixed(1)} ms`, "number"],
    ["Bottleneck", (row) => row.bottleneck.join(" → ")],
    ["Its utilization", (row) => formatPercent(row.utilization), "number"],
    ["Slice's share used", (row) => formatPercent(row.share_use), "number"],
  ]);
}

function createArcTable(arcs) {
  return createTable(arcs, [
    ["Link", formatPair],
    ["Live capacity", (row) => formatRate(row.capacityGbps), "number"],
    ["Utilization", (row) => formatPercent(row.utilization), "number"],
  ]);
}

function createNodeErrorTable(errors) {
  return createTable(errors, [
    ["Node", (row) => row.node], ["Site", (row) => row.site ?? "–"], ["Error", (row) => row.error],
  ]);
}

/** The chart's axis covers all of runs, so that the columns are comparable. */
function createRunColumn({ name, report }, layout, runs) {
  const canvas = createElement("canvas", {});
  const peaks = computeBundlePeaks(report, layout);
  const getName = (arc) => layout.site_names[layout.arc_tail[arc]];
  const describeTarget = ({ site, bundle }) => site !== undefined ? [layout.site_names[site]] :
    [`${getName(2 * bundle)} ↔ ${getName(2 * bundle + 1)}: ${formatPercent(peaks[bundle])}`];
  new NetworkMap(canvas, layout, describeTarget)
    .setStyles(peaks.map(getUtilizationStyle), layout.site_names.map(() => COLORS.gray));
  const figures = createTable(listReportFigures(report), [
    ["", ([label]) => label],
    ["", ([, value, , className = ""]) => createElement("b", { className }, value), "number"],
    ["", ([, , note]) => createElement("p", {}, note)],
  ]);
  figures.deleteTHead();
  return createElement("div", { className: "run" },
    createElement("div", { className: "heading" },
      createElement("h3", {}, report.mode), createElement("p", {}, name)),
    canvas,
    createWorstLinkChart(report.cycles, 2 * CHART_WIDTH / runs.length,
      [0, ...runs.map((run) => run.report.max_utilization)]),
    createElement("div", { className: "scrolling" }, figures));
}

function computeBundlePeaks(report, layout) {
  const peaks = [];
  layout.link_bundle.forEach((bundle, link) => {
    peaks[bundle] = report.link_peak_utilization[link];
  });
  return peaks;
}
