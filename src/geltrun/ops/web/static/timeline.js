// Faults, drains and fallbacks over the cycles, and the controls that select a cycle.

const LANES = [
  {
    label: "Faults",
    color: COLORS.red,
    kinds: /^(controller|router)_|_(down|unreachable|outage)$/,
  },
  { label: "Fallbacks", color: STATE_COLORS.safe, kinds: /^(fallback|no_plan)$/ },
  { label: "Drains, freezes", color: DRAINED_COLOR, kinds: /drain|freeze/ },
  { label: "Other", color: STATE_COLORS.aging, kinds: /./ },
];

const getLane = (entry) => LANES.find(({ kinds }) => kinds.test(entry.kind));

/** The end of its first cycle would not show an entry that has ended by then. */
function selectEntry(entry) {
  const cycle = Math.max(Math.floor(entry.start_cycle + 1e-6), 0);
  const [startMs, endMs] = [entry.start, entry.end].map(Date.parse);
  const isShort = entry.end != null && entry.end_cycle < cycle + 1 && startMs < endMs;
  const instant =
    isShort && !IS_EXPORTED
      ? { ...LATEST, time: new Date((startMs + endMs) / 2).toISOString() }
      : selectCycle(cycle);
  return { ...describeSubject(entry)[0], ...instant };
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
  const {
    timeline,
    history,
    overview: { status },
    logged_cycle_count: loggedCount,
  } = state;
  const cycleCount = Math.max(loggedCount, Math.floor(history.at(-1)?.figures.cycle ?? 0) + 1, 1);
  const cycle = route.cycle ?? status.cycle;
  const getExtent = (start, end) => ({
    left: `${(100 * start) / cycleCount}%`,
    width: `${(100 * (end - start)) / cycleCount}%`,
  });
  const renderBar = (entry) => html`
    <${RouteLink} changes=${selectEntry(entry)} tabindex="-1"
      title="${formatName(entry.kind)} ${describeSubject(entry)[1]}"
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

function EventPanel({ state: { timeline, omitted_entry_count: omittedCount } }) {
  const formatCycle = (cycle) => (Math.floor(cycle * 100 + 1e-4) / 100).toFixed(2);
  const columns = [
    [
      "event",
      (entry) => html`
      <${RouteLink} changes=${selectEntry(entry)}>
        <${LegendItem} label=${formatName(entry.kind)} color=${getLane(entry).color} />
      <//>`,
    ],
    ["subject", (entry) => describeSubject(entry)[1]],
    ["from cycle", (entry) => formatCycle(entry.start_cycle), "number"],
    [
      "to cycle",
      (entry) => (entry.end == null ? "not ended" : formatCycle(entry.end_cycle)),
      "number",
    ],
    ["start", (entry) => formatTime(entry.start)],
    ["detail", (entry) => entry.detail],
  ];
  const note = omittedCount ? `\`geltrun events\` lists ${omittedCount} more` : "latest first";
  return html`
    <${Panel} id="events" title="Events" note=${note}>
      <${Table} rows=${timeline.toReversed()} columns=${columns} />
    <//>`;
}
