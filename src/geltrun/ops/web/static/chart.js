// Line charts over cycles, as SVG.

const CHART_WIDTH = 660; // of a chart that spans half of the page
const CHART_HEIGHT = 140;
const CHART_MARGIN = { left: 74, right: 10, top: 8, bottom: 22 };

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Return about tickCount round values that cover low to high. */
function computeTicks([low, high], tickCount, minStep) {
  const rawStep = Math.max((high - low) / tickCount, minStep);
  const magnitude = 10 ** Math.floor(Math.log10(rawStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= rawStep);
  const first = Math.floor(low / step);
  const length = Math.max(Math.ceil(high / step) - first, 1) + 1;
  return Array.from({ length }, (_, index) => (first + index) * step);
}

/** Each series is {label, color, values, isDashed}, with one value per entry of cycles. */
function createChart(cycles, allSeries, formatValue, width = CHART_WIDTH, includedValues = []) {
  const series = allSeries.filter(({ values }) => !values.includes(null));
  const { left, right, top, bottom } = CHART_MARGIN;
  const valueRange = getRange(series.flatMap(({ values }) => values).concat(includedValues));
  const valueTicks = computeTicks(valueRange, 4, valueRange[1] / 200 || 1);
  const [[low, high], [first, last]] = [getRange(valueTicks), getRange(cycles)];
  const getX = (cycle) => left + ((width - left - right) * (cycle - first)) / (last - first || 1);
  const getY = (value) => top + ((CHART_HEIGHT - top - bottom) * (high - value)) / (high - low);
  const svg = createSvgElement("svg", { viewBox: `0 0 ${width} ${CHART_HEIGHT}` });
  const addText = (x, y, anchor, text) =>
    svg.append(createSvgElement("text", { x, y, "text-anchor": anchor }, text));
  for (const tick of valueTicks) {
    const y = getY(tick);
    svg.append(createSvgElement("line", { x1: left, x2: width - right, y1: y, y2: y }));
    addText(left - 8, y + 4, "end", formatValue(tick));
  }
  for (const tick of computeTicks([first, last], 12, 1)) {
    if (first <= tick && tick <= last) addText(getX(tick), CHART_HEIGHT - 5, "middle", tick);
  }
  for (const { values, color, isDashed } of series) {
    const points = values.map((value, index) => `${getX(cycles[index])},${getY(value)}`);
    svg.append(createSvgElement("path", {
      d: `M${points.join("L")}h0`, stroke: color, "stroke-dasharray": isDashed ? "3 5" : "none",
    }));
  }
  svg.onpointerleave = setTooltip;
  svg.onpointermove = (event) => {
    const x = ((event.clientX - svg.getBoundingClientRect().left) * width) / svg.clientWidth;
    const distances = cycles.map((cycle) => Math.abs(getX(cycle) - x));
    const index = distances.indexOf(getRange(distances)[0]);
    const lines = series.map(({ label, values }) => `${label}: ${formatValue(values[index])}`);
    setTooltip(event, [`Cycle ${Math.floor(cycles[index])}`, ...lines]);
  };
  const legendItems = series.map(({ label, color }) => createLegendItem(label, color));
  const legend = createElement("div", { className: "legend" }, ...legendItems);
  return createElement("div", { className: "chart" }, legend, svg);
}

function createThroughputChart(points) {
  const getValues = (key) => points.map((point) => point[key]);
  return createChart(getValues("cycle"), [
    { label: "offered", color: COLORS.gray, values: getValues("offered_gbps"), isDashed: true },
    { label: "central solver", color: COLORS.blue, values: getValues("central_gbps") },
    { label: "delivered", color: COLORS.green, values: getValues("delivered_gbps") },
  ], formatRate);
}

function createWorstLinkChart(points, width, includedValues) {
  const values = points.map((point) => point.max_utilization);
  return createChart(points.map((point) => point.cycle), [
    { label: "capacity", color: COLORS.red, values: points.map(() => 1), isDashed: true },
    { label: "worst link", color: COLORS.blue, values },
  ], formatPercent, width, includedValues);
}
