"use strict";
// Colours, number formats and basic components. Preact never parses a string as HTML.

const html = htm.bind(preact.h);
const { useContext, useEffect, useLayoutEffect, useMemo, useRef, useState } = preactHooks;

const PAGE = JSON.parse(document.getElementById("data").textContent);
const UNKNOWN = "–";
const OVERLOAD_UTILIZATION = 1.000001;
const COLORS = { blue: "#58a6ff", green: "#43d39e", gray: "#8d9ab0", red: "#ff6170" };
const STATE_COLORS = {
  off: "#5b6577", // drained, and switched off
  plan: "#2c9672",
  aging: "#c9c25a",
  bridge: "#f59b42",
  safe: "#a583f0",
  empty: "#ffb3c1",
  unreachable: COLORS.red,
};
const INITIAL_ROW_COUNT = 100;

const getSliceColor = (slice) => `oklch(${slice % 2 ? 0.82 : 0.7} 0.15 ${250 + slice * 137.5})`;
const formatName = (name) => name.replaceAll("_", " ");
const formatCount = (count) => count.toLocaleString("en");
const formatGigabits = (gigabits) => `${formatCount(Number(gigabits.toFixed(1)))} Gb`;
const formatTime = (isoTime) => `${isoTime.slice(0, 19).replace("T", " ")} UTC`;

/** Return null unless both values are known, because null would count as 0. */
function computeRatio(numerator, denominator) {
  return numerator == null || !denominator ? null : numerator / denominator;
}

function formatPercent(fraction, digitCount = 1) {
  if (fraction == null) return UNKNOWN;
  return `${(100 * fraction).toFixed(digitCount)}%`.replace(/^-([0.]+%)/, "$1");
}

function formatRate(gbps) {
  if (gbps == null) return UNKNOWN;
  if (Math.abs(gbps) >= 1e6) return `${(gbps / 1e6).toPrecision(4)} Pbps`;
  if (Math.abs(gbps) >= 1e3) return `${(gbps / 1e3).toPrecision(4)} Tbps`;
  if (Math.abs(gbps) >= 1) return `${gbps.toFixed(1)} Gbps`;
  return `${Number((Math.round(gbps * 1e9) / 1e6).toPrecision(3))} Mbps`;
}

function formatSeconds(seconds) {
  return seconds == null ? UNKNOWN : `${seconds.toFixed(seconds < 10 ? 2 : 0)} s`;
}

function formatAge(seconds) {
  if (seconds >= 7200) return `${Math.floor(seconds / 3600)} h`;
  return seconds >= 120 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds)} s`;
}

function Badge({ status }) {
  return html`<span class="badge ${status}">${formatName(status)}</span>`;
}

/** shape is "square", "dot", "ring", "line" or "dashed". */
function LegendItem({ label, color, shape = "square" }) {
  return html`<span><i class="swatch ${shape}" style=${{ color }} />${label}</span>`;
}

function Legend({ items }) {
  return html`<div class="legend">${items.map((item) => html`<${LegendItem} ...${item} />`)}</div>`;
}

function Panel({ id, title, note, controls, children }) {
  return html`
    <section id=${id} aria-label=${title}>
      <div class="heading"><h2>${title}</h2>${note && html`<p>${note}</p>`}${controls}</div>
      ${children}
    </section>`;
}

/** Return the first of rows, and a button that adds the rest. */
function useRowLimit(rows) {
  const [rowCount, setRowCount] = useState(INITIAL_ROW_COUNT);
  const button =
    rows.length > rowCount &&
    html`
    <button onClick=${() => setRowCount(Infinity)}>Show all ${formatCount(rows.length)}</button>`;
  return [rows.slice(0, rowCount), button];
}

/** Each column is [title, getCell(row), className]. getTitle(row) adds a line above each row. */
function Table({ rows, columns, getTitle }) {
  const [visibleRows, button] = useRowLimit(rows);
  if (!rows.length) return html`<p class="empty">None.</p>`;
  const renderRow = (row) => html`
    ${
      getTitle &&
      html`
      <tr class="row-title"><td colspan=${columns.length}>${getTitle(row)}</td></tr>`
    }
    <tr>${columns.map(([, getCell, name]) => html`<td class=${name}>${getCell(row)}</td>`)}</tr>`;
  return html`
    <div class="scrolling">
      <table>
        <thead>
          <tr>${columns.map(([title, , name]) => html`<th class=${name}>${title}</th>`)}</tr>
        </thead>
        <tbody>${visibleRows.map(renderRow)}</tbody>
      </table>
      ${button}
    </div>`;
}
