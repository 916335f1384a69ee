// Gets the responses to the page's queries from the server, or from the data of an exported file.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 30000;
const LOCAL_SUBJECTS = ["site", "slice"]; // their panels need only the overview
const IS_EXPORTED = Boolean(PAGE.export_gzip);

class ServerClient {
  #lastState = {};

  async fetchState({ cycle, time, show, site }) {
    const { context_id, context } = this.#lastState;
    const fields = { cycle, time, show: LOCAL_SUBJECTS.includes(show) ? null : show, site, context_id };
    const state = await this.#fetchJson("state.json", fields);
    if (state.overview) state.context ??= context;
    this.#lastState = state;
    return state;
  }

  /** Return the samples, or {error}. */
  fetchLinkHistory({ cycle, time, site }) {
    return this.#fetchJson("link-history.json", { cycle, time, site });
  }

  async #fetchJson(path, fields) {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const response = await fetch(`${path}?${formatQuery(fields)}`, { signal });
    if (response.ok) return response.json();
    return { phase: "waiting", error: `status ${response.status}: ${await response.text()}` };
  }
}

class ExportClient {
  #export = ExportClient.#decodeExport();

  static #decodeExport() {
    const bytes = Uint8Array.from(atob(PAGE.export_gzip), (character) => character.charCodeAt(0));
    return new Response(
      new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip")),
    ).json();
  }

  static #findResponse(responses, { show, site }) {
    const key = JSON.stringify([show, ...site]);
    return responses.find(([selection]) => JSON.stringify(selection) === key)?.[1];
  }

  async fetchState(route) {
    const { contexts, instants, last_cycle: lastCycle } = await this.#export;
    const { cycle, time } = isLatest(route) ? selectCycle(lastCycle) : route;
    const instant = instants.find(({ query }) => query.cycle === cycle && query.time === time);
    const error = "this file does not hold that view; run `geltrun web` on the run's directory";
    if (!instant) return { phase: instants[0].state.phase, error };
    const detail = ExportClient.#findResponse(instant.details, route) ?? { error };
    return { ...instant.state, context: contexts[instant.state.context_id], detail };
  }

  async fetchLinkHistory(route) {
    const samples = ExportClient.#findResponse((await this.#export).link_histories, route);
    return samples ?? { error: "this file does not hold the history of that link" };
  }
}

const client = IS_EXPORTED ? new ExportClient() : new ServerClient();

/**
 * Call fetchValue until isFinal(value), and at once when key changes, but never concurrently.
 * Return the last response as {key, value, receivedAtMs}, with hasFailed if a later call failed.
 */
function usePolledValue(fetchValue, key, isFinal = () => false) {
  const [response, setResponse] = useState({});
  const lastCall = useRef();
  useEffect(() => {
    let [isActive, timerId] = [true, null];
    const pollValue = async () => {
      await lastCall.current;
      if (!isActive) return;
      await (lastCall.current = fetchValue().then(
        (value) => {
          setResponse({ key, value, receivedAtMs: Date.now() });
          isActive &&= !isFinal(value);
        },
        () => setResponse((lastResponse) => ({ ...lastResponse, hasFailed: true })),
      ));
      if (!IS_EXPORTED) timerId = setTimeout(pollValue, REFRESH_INTERVAL_MS);
    };
    pollValue();
    return () => {
      isActive = false;
      clearTimeout(timerId);
    };
  }, [key]);
  return response;
}

/** Return the seconds since startMs, and render again as they pass. */
function useElapsedSeconds(startMs) {
  const [, setTickCount] = useState(0);
  useEffect(() => {
    if (IS_EXPORTED) return undefined;
    const timerId = setInterval(() => setTickCount((count) => count + 1), 2 * REFRESH_INTERVAL_MS);
    return () => clearInterval(timerId);
  }, [startMs]);
  return (Date.now() - startMs) / 1000;
}
