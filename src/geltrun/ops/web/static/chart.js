// Line charts over cycles, drawn by uPlot. An unknown value is a gap.

const CHART_HEIGHT_PX = 150;
const AXIS_STYLE = {
  stroke: COLORS.gray,
  font: "11px Inter, system-ui, sans-serif",
  grid: { stroke: "#232c3c", width: 1 },
  ticks: { show: false },
};
const CYCLE_STEPS = [0, 1, 2, 3, 4, 5, 6].flatMap((power) =>
  [1, 2, 5].map((step) => step * 10 ** power),
);

function drawCycleMarker(plot, cycle) {
  if (cycle == null) return;
  plot.ctx.save();
  plot.ctx.fillStyle = "#e3e9f366";
  plot.ctx.fillRect(plot.valToPos(cycle, "x", true) - 1, plot.bbox.top, 2, plot.bbox.height);
  plot.ctx.restore();
}

const getCycleRange = (_, first, last) => [first, last > first ? last : first + 1];

function buildChartOptions({ series, formatValue, range }, getMarkedCycle) {
  const formatLegendValue = (_, value, __, index) => (index == null ? "" : formatValue(value));
  return {
    width: 0,
    height: CHART_HEIGHT_PX,
    scales: { x: { time: false, range: getCycleRange }, y: range ? { range } : {} },
    cursor: { y: false, drag: { x: false, setScale: false } },
    axes: [
      { ...AXIS_STYLE, size: 24, incrs: CYCLE_STEPS, grid: { show: false } },
      { ...AXIS_STYLE, size: 78, values: (_, ticks) => ticks.map((tick) => formatValue(tick)) },
    ],
    series: [
      { label: "cycle", value: (_, cycle) => (cycle == null ? "" : Math.floor(cycle)) },
      ...series.map(({ label, color, isDashed }) => ({
        label,
        stroke: color,
        width: 1.8,
        dash: isDashed ? [3, 5] : [],
        value: formatLegendValue,
        points: { size: 3, fill: color, space: 20 },
      })),
    ],
    hooks: { draw: [(plot) => drawCycleMarker(plot, getMarkedCycle())] },
  };
}

/** Each series is {label, color, values, isDashed}, with one value per entry of cycles. */
function Chart(properties) {
  const { cycles, series, markedCycle, isSelectable = true } = properties;
  const [container, plot, marker] = [useRef(), useRef(), useRef()];
  const labels = series.map(({ label }) => label).join();
  const data = [cycles, ...series.map(({ values }) => values)];
  marker.current = markedCycle;
  useLayoutEffect(() => {
    const chart = new uPlot(
      buildChartOptions(properties, () => marker.current),
      data,
      container.current,
    );
    const observer = new ResizeObserver(([{ contentRect }]) =>
      chart.setSize({ width: contentRect.width, height: CHART_HEIGHT_PX }),
    );
    observer.observe(container.current);
    plot.current = chart;
    return () => {
      observer.disconnect();
      chart.destroy();
    };
  }, [labels]);
  useLayoutEffect(() => plot.current.setData(data), [JSON.stringify(data), markedCycle]);
  const onClick = () => {
    const cycle = cycles[plot.current.cursor.idx];
    if (isSelectable && cycle >= 0) changeRoute(selectCycle(Math.floor(cycle)));
  };
  return html`<div class="chart" ref=${container} onClick=${onClick} />`;
}

function ThroughputChart({ points, markedCycle }) {
  const getValues = (key) => points.map((point) => point[key]);
  const series = [
    { label: "offered", color: COLORS.gray, values: getValues("offered_gbps"), isDashed: true },
    { label: "central solver", color: COLORS.blue, values: getValues("central_gbps") },
    { label: "delivered", color: COLORS.green, values: getValues("delivered_gbps") },
  ].filter(({ values }) => values.some((value) => value != null));
  return html`
    <${Chart} cycles=${getValues("cycle")} series=${series} formatValue=${formatRate}
      markedCycle=${markedCycle} />`;
}

function WorstLinkChart({ points, ...properties }) {
  const series = [
    { label: "capacity", color: COLORS.red, values: points.map(() => 1), isDashed: true },
    {
      label: "worst link",
      color: COLORS.blue,
      values: points.map((point) => point.max_utilization),
    },
  ];
  const cycles = points.map((point) => point.cycle);
  return html`<${Chart} cycles=${cycles} series=${series} formatValue=${formatPercent}
    ...${properties} />`;
}
