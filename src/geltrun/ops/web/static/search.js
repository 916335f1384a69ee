// The search box. findMatches must agree with find_matches in ops/inspection/search.py.

const MATCHES_PER_GROUP = 8;
const MAX_QUERY_LENGTH = 200;
// The capital letters that Unicode does not decompose.
const ASCII_LETTERS = {
  Ł: "L", Ø: "O", Đ: "D", Ð: "D", Ħ: "H", Æ: "AE", Œ: "OE", Þ: "TH", ẞ: "SS",
};
const SUBJECT_WORDS = {
  SITE: ["site", "router"], ROUTER: ["router"], LINK: ["link"], DEMAND: ["demand"],
};

/** Without routers.csv, the page calls a router its site. */
const getSubjectLabel = (layout, subject) =>
  subject === "router" && !layout.has_routers ? "site" : subject;

function splitWords(text) {
  const letters = [...text.toUpperCase().normalize("NFKD")];
  const plainText = letters.map((letter) => ASCII_LETTERS[letter] ?? letter).join("");
  return plainText.replace(/[\u0300-\u036f]/g, "").match(/[^-\s_.>→↔]+/g) ?? [];
}

function selectMatches(matches, words) {
  const text = words.join(" ");
  return matches
    .map((match) => [splitWords(match.alias ?? match.sites[0]).join(" "), match])
    .filter(([name]) => name.includes(text))
    .sort(([a], [b]) => a.indexOf(text) - b.indexOf(text) || a.length - b.length)
    .map(([, match]) => match);
}

/** Return up to rowCount each of sites, aliases, links and demands, the closest match first. */
function findMatches(layout, query, rowCount) {
  const words = splitWords(query);
  const matches = matchWords(layout, words, rowCount);
  const subjects = SUBJECT_WORDS[words[0]];
  if (matches.length || !subjects) return matches;
  return matchWords(layout, words.slice(1), rowCount).filter(({ subject }) =>
    subjects.includes(subject),
  );
}

function matchWords(layout, words, rowCount) {
  const { named_matches: namedMatches, router_names: names, arc_tail: arcTail } = layout;
  const sites = namedMatches.filter((match) => match.alias == null);
  const aliases = namedMatches.filter((match) => match.alias);
  const routers = sites.filter((match) => match.subject === "router");
  const targetSites = layout.site_names.map((name) => ({ sites: [name] }));
  const ownSites = new Map(
    names.map((name, router) => [name, layout.site_names[layout.router_site[router]]]),
  );
  const arcs = new Set(arcTail.map((tail, arc) => `${names[tail]}\n${names[arcTail[arc ^ 1]]}`));
  function* listPairs(subject, allTargets) {
    for (let index = words.length; index > 0; index--) {
      const targets = selectMatches(allTargets, words.slice(index));
      for (const a of selectMatches(routers, words.slice(0, index))) {
        for (const b of targets) if (a !== b) yield { subject, sites: [...a.sites, ...b.sites] };
      }
    }
  }
  const matches = [
    selectMatches(sites, words).values(),
    selectMatches(aliases, words).values(),
    listPairs("link", routers).filter((match) => arcs.has(match.sites.join("\n"))),
    listPairs("demand", targetSites).filter(({ sites: [a, b] }) => ownSites.get(a) !== b),
  ].flatMap((group) => [...group.take(rowCount)]);
  return [...new Map(matches.map((match) => [JSON.stringify(match), match])).values()];
}

function Search({ layout }) {
  const [{ text, index }, setInput] = useState({ text: "", index: 0 });
  const [matches, moreMatches] = useMemo(
    () => [0, 1].map((extra) => (text ? findMatches(layout, text, MATCHES_PER_GROUP + extra) : [])),
    [layout, text],
  );
  const hasMore = moreMatches.length > matches.length;
  const openMatch = ({ subject, sites, slice }) => {
    setInput({ text: "", index: 0 });
    changeRoute({ ...selectSubject(subject, ...sites), slice });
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
      <small>${getSubjectLabel(layout, match.subject)}</small>${" "}
      ${match.slice ?? match.sites.join(" → ")}
      ${match.alias && ` (${match.alias})`}
    </li>`;
  return html`
    <div id="search">
      <input role="combobox" aria-label="Find a site, slice, link or demand" aria-controls="matches"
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
