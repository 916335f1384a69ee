// The panels that list problems, promises, slices, links, demands and compared runs.

function Problem({ problem, layout }) {
  const [changes, name] = describeSubject(problem, layout);
  const links = problem.consequences ?? [];
  return html`
    <li>
      <span class="badge ${problem.severity}">${formatName(problem.kind)}</span>${" "}
      ${name && html`<${RouteLink} changes=${changes}>${name}<//>`}
      <p>${problem.detail}</p>
      ${
        links.length > 0 &&
        html`
        <details>
          <summary>Links down with it: ${links.length}</summary>
          <ul>${links.map((link) => html`<${Problem} problem=${link} layout=${layout} />`)}</ul>
        </details>`
      }
    </li>`;
}

/** The report's verdicts are of the whole run, so they describe no selected or polled instant. */
const hasVerdicts = ({ overview, route, context }) =>
  context.report && isLatest(route) && overview.status.origin === "logs";

function listReportedProblems({ promises, unknown_intervals: intervals }) {
  const violations = Object.entries(promises)
    .filter(([, { status }]) => status === "violated")
    .map(([name, { detail }]) => ({
      severity: "critical",
      kind: `${name} promise violated`,
      detail,
    }));
  const gaps = intervals.map(({ sites, cycle, duration_s: durationS }) => ({
    severity: "unknown",
    kind: "state unknown",
    detail: `cycle ${cycle}: the logs lack ${formatSeconds(durationS)} of ${sites.join(", ")}`,
  }));
  return [...violations, ...gaps];
}

function AttentionPanel({ state, isStale }) {
  const { overview, timeline, route, context } = state;
  const runProblems = hasVerdicts(state) ? listReportedProblems(context.report) : [];
  const problems = [...runProblems, ...overview.problems];
  const [visibleProblems, button] = useRowLimit(problems);
  const emptyText = isStale
    ? "Unknown."
    : `Nothing at this instant.${timeline.length ? " The timeline has other events." : ""}`;
  return html`
    <${Panel} id="attention"
      title="Needs attention${problems.length ? ` (${problems.length})` : ""}"
      note="${runProblems.length ? "whole run, and " : ""}${describeInstant(overview.status, route)}">
      <div class="scrolling">
        <ul>
          ${visibleProblems.map(
            (problem) => html`<${Problem} problem=${problem} layout=${context.layout} />`,
          )}
        </ul>
        ${button}${!problems.length && html`<p class="empty">${emptyText}</p>`}
      </div>
    <//>`;
}

function PromisePanel({ state, isStale }) {
  const { overview, route, context } = state;
  const [promises, note] = hasVerdicts(state)
    ? [context.report.promises, `checked from the logs of ${describeRunPeriod(context.report)}`]
    : [state.promises, `${describeInstant(overview.status, route)}; indications, not verdicts`];
  const rows = Object.entries(promises).map(
    ([name, { status, detail }]) => html`
    <div class="promise">
      <h3>${name}</h3><${Badge} status=${isStale ? "stale" : status} /><p>${detail}</p>
    </div>`,
  );
  return html`
    <${Panel} id="promises" title="Promises" note=${note}><div class="columns">${rows}</div><//>`;
}

function HistoryPanels({ state: { history, overview, route } }) {
  const points = history.map((point) => point.figures);
  const markedCycle = isLatest(route) ? null : overview.status.cycle;
  return (
    points.length > 0 &&
    html`
    <${Panel} id="throughput" title="Throughput" note="by cycle">
      <${ThroughputChart} points=${points} markedCycle=${markedCycle} />
    <//>
    <${Panel} id="worst-link" title="Worst link" note="by cycle">
      <${WorstLinkChart} points=${points} markedCycle=${markedCycle} />
    <//>`
  );
}

function StateHistory({ states }) {
  const stops = states.flatMap((state, index) =>
    state === states[index + 1]
      ? []
      : `${STATE_COLORS[state]} 0 ${(100 * (index + 1)) / states.length}%`,
  );
  const label = states.filter((state, index) => state !== states[index + 1]).join(", then ");
  const style = { background: `linear-gradient(to right, ${stops.join()})` };
  return states.length
    ? html`<div class="states" role="img" title=${label} style=${style} />`
    : UNKNOWN;
}

const formatCounts = (counts) =>
  Object.entries(counts)
    .map(([name, count]) => `${count} ${name}`)
    .join(", ");

function SlicePanel({
  state: {
    overview: { status },
    history,
    route,
  },
}) {
  const columns = [
    ["slice", (row) => html`<${SliceLink} slice=${row.slice} />`],
    ["controller", (row) => html`<${Badge} status=${row.controller} />`],
    ["leader", (row) => row.leader ?? UNKNOWN],
    ["routers", (row) => formatCounts(row.routers)],
    [
      "history",
      (row) =>
        html`<${StateHistory} states=${history.map((point) => point.slice_states[row.slice])} />`,
    ],
    ["plan age, cycles", (row) => row.plan_age_cycles ?? UNKNOWN, "number plan-age"],
    ["lease left", (row) => formatSeconds(row.lease_remaining_s), "number"],
    ["offered", (row) => formatRate(row.offered_gbps), "number"],
    [
      "limited",
      (row) => formatPercent(computeRatio(row.limited_gbps, row.offered_gbps), 2),
      "number",
    ],
    ["lost", (row) => formatPercent(computeRatio(row.lost_gbps, row.offered_gbps), 2), "number"],
    ["policer drops", (row) => formatRate(row.policer_drop_gbps), "number"],
  ];
  const items = Object.entries(STATE_COLORS)
    .filter(([label]) => label !== "off")
    .map(([label, color]) => ({ label, color }));
  return html`
    <${Panel} id="slices" title="Slices" note=${describeInstant(status, route)}
      controls=${html`<${Legend} items=${items} />`}>
      <${Table} rows=${status.slices} columns=${columns} />
    <//>`;
}

const DEMAND_COLUMNS = [
  ["demand", (row) => html`<${SubjectLink} show="demand" sites=${[row.source, row.target]} />`],
  ["limited", (row) => formatRate(row.offered_gbps - row.admitted_gbps), "number"],
  ["lost in transit", (row) => formatRate(row.dropped_gbps), "number"],
  ["cause", (row) => formatName(row.limited_by)],
  ["limiting link", (row) => renderField("limiting_link", row.limiting_link)],
];

function TrafficPanels({ state: { overview, route } }) {
  const { status } = overview;
  const note = describeInstant(status, route);
  const placeholder = !hasRouters(overview) && html`<p class="empty">Unknown.</p>`;
  return html`
    <${Panel} id="links" title="Busiest links" note=${note}>
      ${placeholder || html`<${ViewTable} rows=${status.busiest_links} />`}
    <//>
    <${Panel} id="demands" title="Most limited demands" note=${note}>
      ${placeholder || html`
        <${Table} rows=${overview.limited_demands} columns=${DEMAND_COLUMNS} />`}
    <//>
    ${
      status.classes &&
      html`
      <${Panel} id="classes" title="Traffic classes" note=${note}>
        <${ViewTable} rows=${status.classes} />
      <//>`
    }`;
}

/** The other panels are of the main run, so a column shows its worst link in its own figures. */
function RunColumn({ run: { name, report }, differences, layout, maxUtilization }) {
  const [showsPeak, setShowsPeak] = useState(false);
  const { routers, cycle } = findWorstLink(report, layout);
  const scene = useMemo(
    () => ({ ...buildPeakLayer(layout, report), paths: showsPeak ? [{ routers, split: 1 }] : [] }),
    [layout, report, showsPeak],
  );
  const worstLink =
    routers &&
    html`
    <button aria-pressed=${showsPeak} onClick=${() => setShowsPeak(!showsPeak)}>
      ${routers.map((router) => layout.router_names[router]).join(" ↔ ")}
    </button>
    ${showsPeak && ` ${formatPercent(report.max_utilization)} in cycle ${cycle}`}<br />`;
  const columns = [
    ["figure", ([label]) => label],
    ["value", ([, value, , className]) => html`<b class=${className}>${value}</b>`, "number"],
    [describeRunPeriod(report), ([, , note]) => note],
  ];
  return html`
    <div class="run">
      <div class="heading">
        <h3>${report.mode}</h3><p>${name}</p>
        ${differences.length > 0 && html`<p class="attention">other ${differences.join(", ")}</p>`}
      </div>
      <${MapView} layout=${layout} scene=${scene}
        describeTarget=${(target) => describeMapTarget(layout, scene, target)} />
      <${WorstLinkChart} points=${report.cycles} range=${[0, 1.1 * maxUtilization]}
        isSelectable=${false} markedCycle=${showsPeak ? cycle : null} />
      <${Table} rows=${listRunFigures(report, worstLink)} columns=${columns} />
    </div>`;
}

/** The charts have one axis range, so that the columns are comparable. */
function ComparisonPanel({
  state: {
    context: { layout, compared_runs: runs },
  },
}) {
  const findFirstDigest = (name) => runs.map((run) => run.input_digests[name]).find(Boolean);
  const differences = runs.map(({ input_digests: digests }) =>
    Object.keys(digests).filter((name) => digests[name] !== findFirstDigest(name)),
  );
  const names = [...new Set(differences.flat())];
  const maxUtilization = Math.max(1, ...runs.map((run) => run.report.max_utilization));
  return (
    runs.length > 0 &&
    html`
    <${Panel} id="comparison"
      title=${names.length ? "Runs with different inputs" : "Modes side by side"}
      note="each link's peak utilization">
      ${
        names.length > 0 &&
        html`
        <p class="banner">
          These runs differ in ${names.join(", ")}, so they do not compare the modes.
        </p>`
      }
      <div class="columns">
        ${runs.map(
          (run, index) => html`
          <${RunColumn} run=${run} differences=${differences[index]} layout=${layout}
            maxUtilization=${maxUtilization} />`,
        )}
      </div>
    <//>`
  );
}
