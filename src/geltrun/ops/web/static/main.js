// The page: its header, its warnings about the age and origin of the figures, and its panels.

function handleShortcut(event) {
  if (event.defaultPrevented || event.ctrlKey || event.metaKey || event.altKey) return;
  if (event.key === "Escape" && readRoute().show) changeRoute(NO_SELECTION);
  if (event.key === "/" && !event.target.matches("#search input")) {
    event.preventDefault();
    document.querySelector("#search input")?.focus();
  }
}

function describeCluster({ context: { layout }, overview: { status } }) {
  return [
    `mode ${status.mode}`,
    ...Object.keys(status.mode === "budgeted" ? status.share_modes : {}).map(
      (name) => `${name} shares`,
    ),
    `${formatCount(layout.site_names.length)} sites`,
    ...(layout.has_routers ? [`${formatCount(layout.router_names.length)} routers`] : []),
    `${formatCount(layout.link_bundle.length)} links`,
    `${status.slices.length} slices`,
    ...Object.keys(status.deployments).map((id) => `deployment ${id}`),
    ...Object.keys(status.software_versions ?? {}).map((version) => `version ${version}`),
  ].join(" · ");
}

function describeWarning(state, hasFailed, staleText) {
  if (hasFailed) return `The web server does not respond. ${staleText}`;
  if (staleText) return `No recent poll of the nodes has arrived. ${staleText}`;
  if (!state.overview) return state.error;
  if (state.error) return `The latest state is shown, because ${state.error}.`;
  const { origin, time } = state.overview.status;
  const logTime = origin === "logs" && formatTime(time);
  return {
    stopped: `The cluster is stopped. These figures are from its logs at ${logTime}.`,
    unreachable: "No router responds: the cluster is stopped, or cut off from this server.",
    live: logTime && `The cluster is running, but these figures are from ${logTime}.`,
  }[state.phase];
}

function Dashboard({ state, route, isStale }) {
  return html`
    <main key=${state.context_id}>
      <${Figures} state=${state} />
      <${AttentionPanel} state=${state} isStale=${isStale} />
      <${NetworkPanel} state=${state} layer=${route.layer} />
      <${TimelinePanel} state=${state} route=${route} />
      <${PromisePanel} state=${state} isStale=${isStale} />
      <${TrafficPanels} state=${state} />
      <${HistoryPanels} state=${state} />
      <${SlicePanel} state=${state} />
      <${CostPanel} state=${state} />
      <${EventPanel} state=${state} />
      <${ComparisonPanel} state=${state} />
    </main>`;
}

/** The state's route is that of its figures: the latest instant, if route's is unavailable. */
async function fetchState(route) {
  const state = { ...(await client.fetchState(route)), route };
  if (state.overview || state.phase === "waiting" || isLatest(route)) return state;
  return { ...(await fetchState({ ...route, ...LATEST })), error: state.error };
}

function Page() {
  const route = useRoute();
  const key = formatQuery({ ...route, layer: null });
  const response = usePolledValue(() => fetchState(route), key);
  const state = response.value ?? { phase: "waiting" };
  const ageS = useElapsedSeconds(response.receivedAtMs) + state.age_s;
  const isStale = response.hasFailed || ageS > (state.max_age_s ?? REQUEST_TIMEOUT_MS / 1000);
  const staleText =
    isStale && state.overview ? `These figures are stale: ${formatAge(ageS)} old.` : "";
  const warning = describeWarning(state, response.hasFailed, staleText);
  const hasDetail = Boolean(state.overview && route.show);
  return html`
    <div class="page ${isStale ? "is-stale" : ""} ${hasDetail ? "has-detail" : ""}">
      <header>
        <h1>geltrun <span>${PAGE.name}</span></h1>
        <span id="phase" role="status"><${Badge} status=${isStale ? "stale" : state.phase} /></span>
        <p id="activity">
          ${response.key !== key ? "loading" : state.max_age_s && `polled ${formatAge(ageS)} ago`}
        </p>
        ${
          state.overview &&
          html`
          <p id="facts">${describeCluster(state)}</p>
          <${Search} layout=${state.context.layout} />`
        }
        ${
          warning &&
          html`
          <p id="warning" class="banner" role="status">
            ${warning}${" "}
            ${!isStale && !isLatest(route) && html`
              <${RouteLink} changes=${LATEST}>
                ${state.error ? "Dismiss" : "Show the latest state"}
              <//>`}
          </p>`
        }
      </header>
      ${state.overview && html`<${Dashboard} state=${state} route=${route} isStale=${isStale} />`}
      ${hasDetail && html`<${DetailPanel} route=${route} state=${state} staleText=${staleText} />`}
    </div>`;
}

document.title = `${PAGE.name} · geltrun`;
addEventListener("keydown", handleShortcut);
preact.render(html`<${Page} />`, document.getElementById("root"));
