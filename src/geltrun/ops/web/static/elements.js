"use strict";
// Colours, number formats and DOM builders. Strings become text nodes and are never parsed as HTML.

const COLORS = { blue: "#58a6ff", green: "#43d39e", gray: "#8d9ab0", red: "#ff6170" };
const STATE_COLORS = {
  plan: "#2c9672", aging: "#c9c25a", bridge: "#f59b42", safe: "#a583f0",
  empty: COLORS.red, unreachable: "#566074",
};

const getElement = (id) => document.getElementById(id);
const getSliceColor = (slice) => `oklch(${slice % 2 ? 0.82 : 0.7} 0.15 ${250 + slice * 137.5})`;

function formatPercent(fraction, digitCount = 1) {
  return fraction == null ? "–" : `${(100 * fraction).toFixed(digitCount)}%`;
}

function formatRate(gbps) {
  if (gbps == null) return "–";
  if (gbps >= 1e6) return `${(gbps / 1e6).toPrecision(4)} Pbps`;
  if (gbps >= 1e3) return `${(gbps / 1e3).toPrecision(4)} Tbps`;
  return gbps >= 1 ? `${gbps.toFixed(1)} Gbps` : `${Number((Math.round(gbps * 1e9) / 1e6).toPrecision(3))} Mbps`;
}

function formatSeconds(seconds) {
  return seconds == null ? "–" : `${seconds.toFixed(seconds < 10 ? 2 : 0)} s`;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createBadge(status) {
  return createElement("span", { className: `badge ${status}` }, status.replace("_", " "));
}

function createLegendItem(label, color) {
  const swatch = createElement("i", { className: "swatch" });
  swatch.style.background = color;
  return createElement("span", {}, swatch, label);
}

/** Each column is [title, getCell(row), className]. With onSelect, rows can be selected. */
function createTable(rows, columns, onSelect) {
  if (!rows.length) return createElement("p", { className: "empty" }, "None.");
  const titles = columns.map(([title, , className = ""]) =>
    createElement("th", { className }, title));
  const body = rows.map((row) => {
    const cells = columns.map(([, getCell, className = ""]) =>
      createElement("td", { className }, getCell(row)));
    const properties = onSelect && {
      tabIndex: 0,
      onclick: () => onSelect(row),
      onkeydown: (event) => { if (event.key === "Enter") onSelect(row); },
    };
    return createElement("tr", properties, ...cells);
  });
  const head = createElement("thead", {}, createElement("tr", {}, ...titles));
  return createElement("table", {}, head, createElement("tbody", {}, ...body));
}

/** Show the lines beside the pointer, or hide the tooltip if there are none. */
function setTooltip(event, lines = []) {
  const tooltip = getElement("tooltip");
  tooltip.hidden = !lines.length;
  tooltip.textContent = lines.join("\n");
  tooltip.style.left = `${Math.min(event.clientX + 14, innerWidth - tooltip.offsetWidth - 20)}px`;
  tooltip.style.top = `${Math.min(event.clientY + 14, innerHeight - tooltip.offsetHeight - 8)}px`;
}
