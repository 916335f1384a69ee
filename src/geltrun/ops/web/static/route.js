// The URL's fragment holds the route: the instant (cycle or time), the selection (show, site)
// and the map's layer.

const LATEST = { cycle: null, time: null };
const NO_SELECTION = { show: null, site: [], slice: null };
const FIRST_INSTANT = { cycle: PAGE.first_query.cycle, time: PAGE.first_query.time };

const isLatest = (route) => route.cycle == null && route.time == null;

function readRoute() {
  const fields = new URLSearchParams(location.hash.slice(1));
  const getIndex = (name) => (/^\d{1,9}$/.test(fields.get(name)) ? Number(fields.get(name)) : null);
  const hasInstant = fields.has("cycle") || fields.has("time");
  return {
    ...(hasInstant ? { cycle: getIndex("cycle"), time: fields.get("time") } : FIRST_INSTANT),
    show: fields.get("show"),
    site: fields.getAll("site"),
    slice: getIndex("slice"),
    layer: fields.get("layer"),
  };
}

function formatQuery(fields) {
  const pairs = Object.entries(fields).flatMap(([name, value]) =>
    [value ?? []].flat().map((item) => [name, item]),
  );
  return new URLSearchParams(pairs).toString();
}

function buildHref(changes) {
  const route = { ...readRoute(), ...changes };
  if (isLatest(route) && !isLatest(FIRST_INSTANT)) route.cycle = "latest";
  return `#${formatQuery(route)}`;
}

/** An empty fragment would scroll to the top if the browser followed it. */
function changeRoute(changes, replacesEntry = false) {
  history[replacesEntry ? "replaceState" : "pushState"](null, "", buildHref(changes));
  dispatchEvent(new Event("hashchange"));
}

function useRoute() {
  const [route, setRoute] = useState(readRoute);
  useLayoutEffect(() => addEventListener("hashchange", () => setRoute(readRoute())), []);
  return route;
}

const selectCycle = (cycle) => ({ ...LATEST, cycle });
const selectSubject = (show, ...site) => ({ ...NO_SELECTION, show, site });
const selectSlice = (slice) => ({ ...NO_SELECTION, show: "slice", slice });

/** A site with one router stands for that router. */
function selectSite(layout, site) {
  const routers = listSiteRouters(layout, site);
  return routers.length === 1
    ? selectSubject("router", layout.router_names[routers[0]])
    : selectSubject("site", layout.site_names[site]);
}

function RouteLink({ changes, children, ...attributes }) {
  const onClick = (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    changeRoute(changes);
  };
  return html`<a href=${buildHref(changes)} onClick=${onClick} ...${attributes}>${children}</a>`;
}

function SubjectLink({ show, sites, children = sites.join(" → "), ...attributes }) {
  const changes = selectSubject(show, ...sites);
  return html`<${RouteLink} changes=${changes} ...${attributes}>${children}<//>`;
}

function SliceLink({ slice }) {
  return html`
    <${RouteLink} changes=${selectSlice(slice)}>
      <${LegendItem} label="slice ${slice}" color=${getSliceColor(slice)} />
    <//>`;
}

/** Return the route changes and the name of what a problem or a timeline entry concerns. */
function describeSubject({ kind, slice, sites, link, group }, layout) {
  if (group != null) return [{}, `group ${group}`];
  if (kind.startsWith("site_"))
    return [selectSite(layout, layout.site_names.indexOf(sites[0])), sites[0]];
  if (sites?.length === 1) return [selectSubject("router", ...sites), sites[0]];
  if (sites) {
    const name = link == null ? sites.join(" → ") : `${sites.join(" ↔ ")} (link ${link})`;
    return [selectSubject("link", ...sites), name];
  }
  return slice == null ? [{}, ""] : [selectSlice(slice), `slice ${slice}`];
}
