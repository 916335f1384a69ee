// Renders any view of `geltrun status` or `geltrun show`. A field's name gives its unit.

const FRACTION_FIELD = /(utilization|share|share_use|split)$/;
const UNIT_SUFFIX = /_(gbps|ms|s)$/;
const LINK_FIELDS = ["bottleneck", "limiting_link"];

const formatFieldName = (name) => formatName(name.replace(UNIT_SUFFIX, ""));

const LayoutContext = preact.createContext();

function SiteLink({ name }) {
  const layout = useContext(LayoutContext);
  const changes = selectSite(layout, layout.site_names.indexOf(name));
  return html`<${RouteLink} changes=${changes}>${name}<//>`;
}

/** Each name leads to its router, and each arrow to its link. */
function Path({ sites }) {
  return sites.map((site, hop) => {
    const pair = sites.slice(hop - 1, hop + 1);
    return html`
      ${
        hop > 0 &&
        html`
        <${SubjectLink} show="link" sites=${pair} class="hop"
          aria-label="link ${pair.join(" to ")}">→<//>`
      }
      <${SubjectLink} show="router" sites=${[site]} />`;
  });
}

function renderField(name, value) {
  if (value == null) return name === "rate_limit_gbps" ? "no limit" : UNKNOWN;
  if (name === "source" || name === "router")
    return html`<${SubjectLink} show="router" sites=${[value]} />`;
  if (name === "site" || name === "target") return html`<${SiteLink} name=${value} />`;
  if (LINK_FIELDS.includes(name)) return html`<${SubjectLink} show="link" sites=${value} />`;
  if (name === "sites") return html`<${Path} sites=${value} />`;
  if (name === "slice") return html`<${SliceLink} slice=${value} />`;
  if (name === "state") return html`<${Badge} status=${value} />`;
  if (typeof value === "boolean") return value ? "yes" : "no";
  if (Array.isArray(value)) return value.join(", ") || "none";
  if (typeof value !== "number") return String(value);
  if (name === "utilization" && value > OVERLOAD_UTILIZATION) {
    return html`<b class="violated">${formatPercent(value)}</b>`;
  }
  if (FRACTION_FIELD.test(name)) return formatPercent(value);
  if (name.endsWith("_gbps")) return formatRate(value);
  if (name.endsWith("_ms")) return `${value.toFixed(1)} ms`;
  return name.endsWith("_s") ? formatSeconds(value) : String(value);
}

/** A row's source and target are the ends of a link if it has a utilization, else of a demand. */
function ViewTable({ rows }) {
  const [firstRow = {}] = rows;
  const show = "utilization" in firstRow ? "link" : "demand";
  const getTitle = "split" in firstRow && ((row) => renderField("sites", row.sites));
  const isOmitted = { target: true, traffic_class: !firstRow.traffic_class, sites: getTitle };
  const names = Object.keys(firstRow).filter((name) => !isOmitted[name]);
  const columns = names.map((name) =>
    name === "source"
      ? [show, (row) => html`<${SubjectLink} show=${show} sites=${[row.source, row.target]} />`]
      : [
          formatFieldName(name),
          (row) => renderField(name, row[name]),
          UNIT_SUFFIX.test(name) || FRACTION_FIELD.test(name) ? "number" : name,
        ],
  );
  return html`<${Table} rows=${rows} columns=${columns} getTitle=${getTitle} />`;
}

/** The scalar fields, and then a table for each list of rows. */
function View({ view }) {
  const isTable = ([, value]) => Array.isArray(value) && typeof value[0] === "object";
  const isOmitted = { classes: true, router: view.router == null };
  const scalars = Object.entries(view).filter((field) => !isTable(field) && !isOmitted[field[0]]);
  const renderScalar = ([name, value]) => html`
    <div class=${name}><dt>${formatFieldName(name)}</dt><dd>${renderField(name, value)}</dd></div>`;
  return html`
    ${scalars.length > 0 && html`<dl>${scalars.map(renderScalar)}</dl>`}
    ${Object.entries(view)
      .filter(isTable)
      .map(
        ([name, rows]) => html`
      <div class=${name} key=${name}>
        <h3>${formatName(name)}</h3><${ViewTable} rows=${rows} />
      </div>`,
      )}`;
}
