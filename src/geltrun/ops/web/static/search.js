// Finds sites, links and demands by part of a name, ignoring case.

const MATCHES_PER_SUBJECT = 8;
const MAX_QUERY_LENGTH = 200;
const SUBJECT_LABELS = { router: "site", link: "link", demand: "demand", slice: "slice" };

/** Return the sites whose name contains part, the closest match first. */
function findSites(layout, part) {
  const text = part.replace(/^[\s>→]+|[\s>→]+$/g, "");
  const names = layout.site_names.map((name) => name.toLowerCase());
  return [...names.keys()]
    .filter((site) => names[site].includes(text))
    .sort(
      (a, b) =>
        names[a].indexOf(text) - names[b].indexOf(text) || names[a].length - names[b].length,
    );
}

/** Yield [source, target] for each way to read query as one name or as two. */
function* findSitePairs(layout, query) {
  const parts = [...query.matchAll(/[\s>→]+/g)].map(({ index }) => [
    query.slice(0, index),
    query.slice(index),
  ]);
  for (const [first, second] of [...parts, [query, ""]]) {
    const targets = findSites(layout, second);
    for (const source of findSites(layout, first)) {
      for (const target of targets) if (source !== target) yield [source, target];
    }
  }
}

/** Yield [source, target, alias]: first by row, circuit ID or shared-risk group, then by site. */
function* findLinks(layout, query) {
  const getEnds = (link) => layout.arc_tail.slice(2 * layout.link_bundle[link]).slice(0, 2);
  if (/^\d+$/.test(query) && query < layout.link_bundle.length) {
    yield [...getEnds(Number(query)), `link ${Number(query)}`];
  }
  const aliases = Object.entries(layout.circuit_ids).map(([link, name]) => [name, [link]]);
  for (const [alias, links] of [...aliases, ...Object.entries(layout.group_links)]) {
    if (alias.toLowerCase().includes(query)) yield* links.map((link) => [...getEnds(link), alias]);
  }
  const neighbours = layout.site_names.map(() => new Set());
  layout.arc_tail.forEach((site, arc) => neighbours[site].add(layout.arc_tail[arc ^ 1]));
  for (const pair of findSitePairs(layout, query)) if (neighbours[pair[0]].has(pair[1])) yield pair;
}

/** Return up to MATCHES_PER_SUBJECT of each subject, and whether there are more. */
function findMatches(layout, text) {
  const query = text.trim().toLowerCase();
  const candidates = {
    router: findSites(layout, query).map((site) => [site]),
    link: findLinks(layout, query),
    demand: findSitePairs(layout, query),
  };
  let hasMore = false;
  const matches = Object.entries(candidates).flatMap(([show, items]) => {
    const distinctItems = new Map();
    for (const item of items) {
      if (distinctItems.set(String(item), item).size > MATCHES_PER_SUBJECT) break;
    }
    hasMore ||= distinctItems.size > MATCHES_PER_SUBJECT;
    return [...distinctItems.values()]
      .slice(0, MATCHES_PER_SUBJECT)
      .map((item) => ({
        show,
        sites: item.slice(0, 2).map((site) => layout.site_names[site]),
        alias: item[2],
      }));
  });
  return [matches, hasMore];
}

function Search({ layout }) {
  const [{ text, index }, setInput] = useState({ text: "", index: 0 });
  const [matches, hasMore] = useMemo(
    () => (text ? findMatches(layout, text) : [[]]),
    [layout, text],
  );
  const openMatch = ({ show, sites }) => {
    setInput({ text: "", index: 0 });
    changeRoute(selectSubject(show, ...sites));
  };
  const onKeyDown = (event) => {
    const step = { ArrowDown: 1, ArrowUp: matches.length - 1 }[event.key];
    if (step && matches.length) setInput({ text, index: (index + step) % matches.length });
    else if (event.key === "Enter" && matches.length) openMatch(matches[index]);
    else if (event.key === "Escape" && text) setInput({ text: "", index: 0 });
    else return;
    event.preventDefault();
  };
  useEffect(() => {
    document.getElementById(`match-${index}`)?.scrollIntoView({ block: "nearest" });
  }, [index]);
  const renderMatch = (match, row) => html`
    <li id="match-${row}" role="option" aria-selected=${row === index}
      onClick=${() => openMatch(match)}>
      <small>${SUBJECT_LABELS[match.show]}</small> ${match.sites.join(" → ")}
      ${match.alias && ` (${match.alias})`}
    </li>`;
  return html`
    <div id="search">
      <input role="combobox" aria-label="Find a site, link or demand" aria-controls="matches"
        aria-expanded=${Boolean(text)} aria-activedescendant="match-${index}" value=${text}
        placeholder="Find a site, link or demand ( / )" maxlength=${MAX_QUERY_LENGTH}
        onInput=${(event) => setInput({ text: event.target.value, index: 0 })}
          onKeyDown=${onKeyDown} />
      <div class="popup" hidden=${!text} onMouseDown=${(event) => event.preventDefault()}>
        <ul id="matches" role="listbox">${matches.map(renderMatch)}</ul>
        ${hasMore && html`<p>More match. Type more of a name, or parts of two names.</p>`}
        ${!matches.length && html`<p>No match.</p>`}
      </div>
    </div>`;
}
