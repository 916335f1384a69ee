// The headline figures. Each is [label, value, note, className], and each set names its period.

const describeRunPeriod = (report) => `cycles 0 to ${report.cycle_count - 1}`;
const getOverloadClass = (utilization) => (utilization > OVERLOAD_UTILIZATION ? "violated" : "");
const isWholeRun = ({ phase, route }) => phase === "finished" && isLatest(route);
const hasRouters = (overview) =>
  overview.router_states.some((state) => !["unreachable", "off"].includes(state));

function describeInstant(status, route) {
  if (status.cycle < 0) return "before cycle 0";
  if (status.origin === "logs" && route.time == null) return `end of cycle ${status.cycle}`;
  return `cycle ${status.cycle}, ${status.time.slice(11, 19)} UTC`;
}

/** The throughput promise excludes the cycles with a controller fault. */
function describeWorstCycle(report, baseline) {
  const [included, all] = ["cycle", "of_all_cycles"].map((scope) =>
    formatPercent(report[`worst_${scope}_vs_${baseline}`], 2),
  );
  if (all === UNKNOWN) return `${included} in the worst cycle with all controllers up`;
  const suffix = report.excluded_cycle_count ? `; ${included} with all controllers up` : "";
  return `${all} in the worst cycle${suffix}`;
}

/** Return the routers of the report's worst link, and the cycle of its peak. */
function findWorstLink({ link_peak_utilization: peaks, cycles }, layout) {
  const findPeak = (values) => values.indexOf(values.reduce((a, b) => Math.max(a, b ?? 0), 0));
  const bundle = layout.link_bundle[findPeak(peaks)];
  const cycle = cycles[findPeak(cycles.map((figures) => figures.max_utilization))]?.cycle;
  return { routers: listBundleRouters(layout)[bundle], cycle };
}

/** It opens the link's busy direction in the cycle of its peak. */
function WorstLink({ context: { report, layout, worst_link: sites } }) {
  if (!sites) return null;
  const { cycle } = findWorstLink(report, layout);
  const changes = { ...selectSubject("link", ...sites), ...selectCycle(cycle) };
  return html`<${RouteLink} changes=${changes}>${sites.join(" ↔ ")}<//><br />`;
}

function listRunFigures(report, worstLink) {
  return [
    [
      "Delivered",
      formatRate(report.delivered_gbps),
      `${formatPercent(report.throughput_vs_offered, 2)} of offered`,
    ],
    [
      "Against a central solver",
      formatPercent(report.throughput_vs_central, 2),
      describeWorstCycle(report, "central"),
    ],
    [
      "Against the optimum",
      formatPercent(report.throughput_vs_optimum, 2),
      describeWorstCycle(report, "optimum"),
    ],
    [
      "Worst link",
      formatPercent(report.max_utilization),
      html`
        ${worstLink}
        ${report.overloaded_cycle_count} of ${report.cycle_count} cycles overloaded`,
      getOverloadClass(report.max_utilization),
    ],
    [
      "Cycle latency, p99",
      formatSeconds(report.cycle_latency_s.p99),
      `median ${formatSeconds(report.cycle_latency_s.p50)}`,
    ],
    ["Latency stretch", `${report.latency_stretch.toFixed(3)}×`, "over the shortest paths"],
  ];
}

function buildDeliveredFigure({ delivered_gbps: deliveredGbps, offered_gbps: offeredGbps }) {
  const fraction = formatPercent(computeRatio(deliveredGbps, offeredGbps), 2);
  return [
    "Delivered",
    formatRate(deliveredGbps),
    `${fraction} of ${formatRate(offeredGbps)} offered`,
  ];
}

function listCycleFigures(figures) {
  const formatFraction = (gbps) => formatPercent(computeRatio(figures.delivered_gbps, gbps), 2);
  return [
    buildDeliveredFigure(figures),
    [
      "Against a central solver",
      formatFraction(figures.central_gbps),
      `${formatFraction(figures.optimum_gbps)} of the optimum`,
    ],
    [
      "Worst link",
      formatPercent(figures.max_utilization),
      "peak in this cycle",
      getOverloadClass(figures.max_utilization),
    ],
  ];
}

function listInstantFigures(status) {
  const [busiest] = status.busiest_links;
  return [
    buildDeliveredFigure(status),
    [
      "Rate-limited",
      formatRate(status.limited_gbps),
      `${formatPercent(computeRatio(status.limited_gbps, status.offered_gbps), 2)} of offered`,
    ],
    [
      "Worst link",
      formatPercent(status.max_utilization),
      busiest && html`<${SubjectLink} show="link" sites=${[busiest.source, busiest.target]} />`,
      getOverloadClass(status.max_utilization),
    ],
  ];
}

function listEquipmentFigures(overview, instant) {
  const { status, router_states: routerStates } = overview;
  const plannedCount = routerStates.filter((state) => state === "plan").length;
  const offCount = routerStates.filter((state) => state === "off").length;
  const upCount = status.slices.filter((slice) => slice.controller !== "unreachable").length;
  const countKnown = (items) => (hasRouters(overview) ? items.length : UNKNOWN);
  return [
    [
      "Controllers up",
      `${upCount} / ${status.slices.length}`,
      `${countKnown(status.frozen_slices)} frozen`,
      upCount < status.slices.length ? "violated" : "",
    ],
    [
      "Routers on plan",
      `${hasRouters(overview) ? plannedCount : UNKNOWN} / ${routerStates.length}`,
      offCount ? `${offCount} drained and off; ${instant}` : instant,
      plannedCount + offCount < routerStates.length ? "attention" : "",
    ],
    [
      "Links down",
      countKnown(status.down_links),
      `drained links: ${countKnown(status.drained_links)}, ` +
        (status.drained_routers
          ? `routers: ${countKnown(status.drained_routers)}`
          : `sites: ${countKnown(status.drained_sites)}`),
      status.down_links.length ? "attention" : "",
    ],
  ];
}

function describeMissingRouters({ status, router_states: routerStates }) {
  const count = routerStates.filter((state) => state === "unreachable").length;
  const omittedCount =
    (status.unreachable_gbps == null ? count : 0) + (status.unreadable_routers?.length ?? 0);
  const omitted = omittedCount ? `; routers not in the totals: ${omittedCount}` : "";
  if (!status.unreachable_gbps) return omitted;
  const rate = formatRate(status.unreachable_gbps);
  return `; unreachable routers: ${count}, whose last known ${rate} count as lost${omitted}`;
}

/** Return the period and the figures that the route asks for. */
function chooseFigures(state) {
  const { route, overview } = state;
  const [{ status }, { report }] = [overview, state.context];
  if (isWholeRun(state)) {
    const worstLink = html`<${WorstLink} context=${state.context} />`;
    return [`whole run, ${describeRunPeriod(report)}`, listRunFigures(report, worstLink)];
  }
  const instant = describeInstant(status, route);
  const equipmentFigures = listEquipmentFigures(overview, instant);
  const cycleFigures = route.time == null && report?.cycles[route.cycle];
  if (cycleFigures) {
    const period = `cycle ${route.cycle}, until ${formatTime(status.time)}`;
    return [period, [...listCycleFigures(cycleFigures), ...equipmentFigures]];
  }
  const period = instant + describeMissingRouters(overview);
  return [period, [...listInstantFigures(status), ...equipmentFigures]];
}

function Figures({ state }) {
  const [period, figures] = chooseFigures(state);
  return html`
    <div id="figures">
      <h2>${period}</h2>
      ${figures.map(
        ([label, value, note, className]) => html`
        <div class="figure">
          <p>${label}</p><strong class=${className}>${value}</strong><p>${note}</p>
        </div>`,
      )}
    </div>`;
}
