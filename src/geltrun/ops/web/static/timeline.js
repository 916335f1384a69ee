// Faults, drains and fallbacks over the cycles, and the controls that select a cycle.

const LANES = [
  {
    label: "Faults",
    color: COLORS.red,
    kinds: /^(controller|router|clock|share)_(?!drain)|_(down|unreachable|outage|of_service)$/,
  },
  { label: "Fallbacks", color: STATE_COLORS.safe, kinds: /^(fallback|no_plan)$/ },
  { label: "Drains, freezes", color: DRAINED_COLOR, kinds: /drain|freeze/ },
  { label: "Other", color: STATE_COLORS.aging, kinds: /./ },
];

const getLane = (entry) => LANES.find(({ kinds }) => kinds.test(entry.kind));

/**
 * Select the entry's subject, at the first cycle whose snapshot shows the entry, or else at its
 * middle. Without logs of that instant, select only the subject.
 */
function selectEntry(
  entry,
  { logged_cycles: loggedCycles, context },
  [subject] = describeSubject(entry, context.layout),
) {
  if (Math.max(entry.start_cycle, 0) >= loggedCycles || entry.end_cycle < 0)
    return { ...subject, ...LATEST };
  const cycle = Math.max(Math.ceil(entry.start_cycle - context.snapshot_offset_cycles), 0);
  const endCycle = Math.min(entry.end_cycle ?? Infinity, loggedCycles);
  const isInSnapshot = cycle + context.snapshot_offset_cycles < endCycle;
  if (isInSnapshot) return { ...subject, ...selectCycle(cycle) };
  if (IS_EXPORTED) return { ...subject, ...selectCycle(Math.floor(entry.start_cycle + 1e-6)) };
  const [startMs, endMs] = [entry.start, entry.end].map(Date.parse);
  const timeMs = entry.end == null ? startMs + 1 : (startMs + endMs) / 2;
  return { ...subject, ...LATEST, time: new Date(timeMs).toISOString() };
}

function CycleControls({ cycle, cycleCount, route, latestLabel }) {
  const onChange = ({ target }) => {
    if (target.value && target.reportValidity()) changeRoute(selectCycle(target.valueAsNumber));
  };
  // A refresh would overwrite the value of a controlled input while the user types.
  const input = useRef();
  useLayoutEffect(() => {
    input.current.value = route.cycle ?? "";
  }, [route.cycle]);
  return html`
    <div class="buttons">
      <input type="number" aria-label="Go to cycle" min="0" max=${cycleCount - 1} ref=${input}
        placeholder="cycle ${cycle}" disabled=${!cycleCount} onChange=${onChange} />
      <button aria-pressed=${isLatest(route)}
        onClick=${() => changeRoute(LATEST)}>${latestLabel}</button>
    </div>`;
}

/** route is the requested one, so that the slider moves before its response arrives. */
function TimelinePanel({ state, route }) {
  const [{ timeline, history }, { status }] = [state, state.overview];
  const loggedCount = Math.ceil(state.logged_cycles - 1e-4);
  const cycleCount = Math.max(loggedCount, Math.floor(history.at(-1)?.figures.cycle ?? 0) + 1, 1);
  const cycle = route.cycle ?? status.cycle;
  const getExtent = (start, end) => ({
    left: `${(100 * start) / cycleCount}%`,
    width: `${(100 * Math.max(end - start, 0)) / cycleCount}%`,
  });
  const renderBar = (entry) => html`
    <${RouteLink} changes=${selectEntry(entry, state)} tabindex="-1"
      title="${formatName(entry.kind)} ${describeSubject(entry, state.context.layout)[1]}"
      style=${getExtent(Math.max(entry.start_cycle, 0), entry.end_cycle ?? cycleCount)} />`;
  const latestLabel = { finished: "Whole run", stopped: "Last cycle" }[state.phase] ?? "Now";
  const controls = html`
    <${CycleControls} cycle=${cycle} cycleCount=${loggedCount} route=${route}
      latestLabel=${latestLabel} />`;
  const onInput = ({ target: { valueAsNumber } }) =>
    changeRoute(valueAsNumber < loggedCount ? selectCycle(valueAsNumber) : LATEST, true);
  const note = state.log_error
    ? `only what the polls saw: ${state.log_error}`
    : `cycles 0 to ${cycleCount - 1}`;
  return html`
    <${Panel} id="timeline" title="Timeline" note=${note} controls=${controls}>
      <div class="lanes" style=${{ "--cycle-width": `${100 / cycleCount}%` }}>
        ${LANES.map(
          (lane) => html`
          <p>${lane.label}</p>
          <div class="lane" style=${{ color: lane.color }} aria-hidden="true">
            <i style=${getExtent(cycle, cycle + 1)} />
            ${timeline.filter((entry) => getLane(entry) === lane).map(renderBar)}
          </div>`,
        )}
        <p>Cycle ${cycle}</p>
        <input type="range" aria-label="Cycle" min="0" max=${cycleCount - 1} value=${cycle}
          disabled=${!loggedCount} onInput=${onInput} />
      </div>
    <//>`;
}

const describeRepair = ({ repair_s: repairS, window_s: windowS }) =>
  repairS == null ? `not in ${formatSeconds(windowS)}` : formatSeconds(repairS);

/** Return the route changes and the text for a report's change, such as "fail link 74". */
function describeChange(change, { named_matches: matches }) {
  const [, verb, kind, name] = change.match(/^(\S+) (\S+) (.*)$/s);
  if (["site", "router", "clock"].includes(kind)) return [selectSubject("router", name), change];
  if (kind !== "link") {
    return [selectSlice(Number(name)), `${verb} ${formatName(kind)} in slice ${name}`];
  }
  const links = matches.filter(({ subject }) => subject === "link");
  const findLink = (text) => links.find(({ alias }) => alias === text);
  const sites = (findLink(name) ?? findLink(`link ${name}`))?.sites;
  return sites ? [selectSubject("link", ...sites), `${change} (${sites.join(" ↔ ")})`] : [{}, change];
}

function CostPanel({ state }) {
  const { timeline, context } = state;
  const events = context.event_periods.map((period, index) => ({
    ...context.report.network_events[index],
    period,
  }));
  const renderChanges = ({ changes, period }) => {
    const descriptions = changes.map((change) => describeChange(change, context.layout));
    const [[subject, text]] = descriptions;
    return html`
      <${RouteLink} changes=${selectEntry(period, state, [subject])}
        title=${descriptions.map(([, otherText]) => otherText).join(", ")}>
        ${text}${changes.length > 1 && `, and ${changes.length - 1} more`}
      <//>`;
  };
  const columns = [
    ["change", renderChanges],
    ["cycle", (event) => event.cycle, "number"],
    ["avoidable loss", (event) => formatGigabits(event.avoidable_gigabits), "number"],
    ["its peak", (event) => formatRate(event.peak_avoidable_gbps), "number"],
    ["repair time", describeRepair, "number"],
  ];
  const note = context.report
    ? `loss against the optimum, for up to a cycle each; ${describeRunPeriod(context.report)}`
    : "not measured yet; run `geltrun report`";
  return (
    (events.length > 0 || timeline.some((entry) => getLane(entry) === LANES[0])) &&
    html`
    <${Panel} id="costs" title="Cost of failures and drains" note=${note}>
      ${context.report && html`<${Table} rows=${events.toReversed()} columns=${columns} />`}
    <//>`
  );
}

function EventPanel({ state }) {
  const { timeline, omitted_entry_count: omittedCount } = state;
  const formatCycle = (cycle) => (Math.floor(cycle * 100 + 1e-4) / 100).toFixed(2);
  const columns = [
    [
      "event",
      (entry) => html`
      <${RouteLink} changes=${selectEntry(entry, state)}>
        <${LegendItem} label=${formatName(entry.kind)} color=${getLane(entry).color} />
      <//>`,
    ],
    ["subject", (entry) => describeSubject(entry, state.context.layout)[1]],
    ["from cycle", (entry) => formatCycle(entry.start_cycle), "number"],
    [
      "to cycle",
      (entry) => (entry.end == null ? "not ended" : formatCycle(entry.end_cycle)),
      "number",
    ],
    ["start", (entry) => formatTime(entry.start)],
    ["detail", (entry) => [entry.detail, entry.user, entry.reason].filter(Boolean).join(" · ")],
  ];
  const note = omittedCount ? `\`geltrun events\` lists ${omittedCount} more` : "latest first";
  return html`
    <${Panel} id="events" title="Events" note=${note}>
      <${Table} rows=${timeline.toReversed()} columns=${columns} />
    <//>`;
}
