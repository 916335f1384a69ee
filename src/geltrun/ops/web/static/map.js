// The map draws one line per bundle on a canvas. Bundle b has arcs 2b and 2b + 1.

// Hotter bands are more opaque and drawn later, so that they stand out among thousands of lines.
const UTILIZATION_BANDS = [
  { label: "≤50%", maximum: 0.5, color: "#3d6fb4", opacity: 0.6 },
  { label: "≤80%", maximum: 0.8, color: "#35b5b0", opacity: 0.7 },
  { label: "≤90%", maximum: 0.9, color: "#e3cf62", opacity: 1 },
  { label: "≤100%", maximum: 1.000001, color: "#ff9040", opacity: 2 },
  { label: "overloaded", maximum: Infinity, color: "#ff3864", opacity: 10 },
];
const DOWN_STYLE = { label: "down", color: "#e879f9", opacity: 10, dash: [4, 3] };
const UNKNOWN_STYLE = { color: COLORS.gray, opacity: 1, dash: [2, 3] };
const CROSS_SLICE_STYLE = { color: COLORS.gray, opacity: 0.25 };
const MAP_PADDING_PX = 26;
const HIT_RADIUS_PX = 6;
const MAX_ZOOM = 5000;

class NetworkMap {
  /** A target is {site} or {bundle}. describeTarget returns its tooltip lines. */
  constructor(canvas, layout, describeTarget, onSelect = () => {}) {
    Object.assign(this, { canvas, layout, describeTarget, onSelect });
    this.points = layout.positions.map(([x, y]) => [layout.is_geographic ? x : 2 * x, -y]);
    this.segments = [];
    const degree = this.points.map(() => 0);
    layout.arc_tail.forEach((site, arc) => {
      degree[site] += 1;
      if (arc % 2) this.segments.push(this.listSegments(layout.arc_tail[arc - 1], site));
    });
    this.sitesByDegree = [...degree.keys()].sort((a, b) => degree[b] - degree[a]);
    this.highlightedPaths = [];
    this.addListeners();
    new ResizeObserver(() => this.resetView()).observe(canvas);
  }

  /** A line across the antimeridian leaves by one edge of the map and enters by the other. */
  listSegments(source, target) {
    const [[x0, y0], [x1, y1]] = [this.points[source], this.points[target]];
    const shift = this.layout.is_geographic ? 360 * Math.round((x0 - x1) / 360) : 0;
    return shift ? [[x0, y0, x1 + shift, y1], [x0 - shift, y0, x1, y1]] : [[x0, y0, x1, y1]];
  }

  /** styles is by bundle and siteColors by site. */
  setStyles(styles, siteColors) {
    Object.assign(this, { styles, siteColors });
    this.drawOrder = [...styles.keys()].sort((a, b) => styles[a].opacity - styles[b].opacity);
    this.requestDraw();
  }

  /** Each path is {sites, split}. */
  highlightPaths(paths) {
    this.highlightedPaths = paths;
    this.requestDraw();
  }

  resetView() {
    const size = [this.canvas.clientWidth, this.canvas.clientHeight];
    [this.canvas.width, this.canvas.height] = size.map((length) => length * devicePixelRatio);
    const ranges = [0, 1].map((axis) => getRange(this.points.map((point) => point[axis])));
    this.scale = this.minScale = Math.min(...ranges.map(([low, high], axis) =>
      (size[axis] - 2 * MAP_PADDING_PX) / Math.max(high - low, 1e-3)));
    this.offset = ranges.map(([low, high], axis) => (size[axis] - this.scale * (low + high)) / 2);
    this.requestDraw();
  }

  addListeners() {
    const canvas = this.canvas;
    let dragDistancePx = 0;
    canvas.onpointerdown = () => { dragDistancePx = 0; };
    canvas.onpointerleave = setTooltip;
    canvas.ondblclick = () => this.resetView();
    canvas.onclick = (event) => {
      if (dragDistancePx < HIT_RADIUS_PX) this.onSelect(this.findTarget(event));
    };
    canvas.onpointermove = (event) => {
      const target = event.buttons ? null : this.findTarget(event);
      setTooltip(event, target ? this.describeTarget(target) : []);
      if (!event.buttons) return;
      dragDistancePx += Math.hypot(event.movementX, event.movementY);
      this.offset = [this.offset[0] + event.movementX, this.offset[1] + event.movementY];
      this.requestDraw();
    };
    canvas.onwheel = (event) => {
      if (!event.ctrlKey && !event.metaKey) return;
      event.preventDefault();
      const zoom = (this.scale / this.minScale) * Math.exp(-event.deltaY / 200);
      const scale = this.minScale * Math.min(Math.max(zoom, 1), MAX_ZOOM);
      this.offset = [event.offsetX, event.offsetY].map((pointer, axis) =>
        pointer - ((pointer - this.offset[axis]) * scale) / this.scale);
      this.scale = scale;
      this.requestDraw();
    };
  }

  get zoomedWidthPx() {
    return (this.canvas.clientWidth * this.scale) / this.minScale;
  }

  projectPoint(x, y) {
    return [x * this.scale + this.offset[0], y * this.scale + this.offset[1]];
  }

  findTarget(event) {
    const x = (event.offsetX - this.offset[0]) / this.scale;
    const y = (event.offsetY - this.offset[1]) / this.scale;
    const findNearest = (distances) =>
      distances.indexOf(Math.min(getRange(distances)[0], HIT_RADIUS_PX / this.scale));
    const site = findNearest(this.points.map((point) => Math.hypot(point[0] - x, point[1] - y)));
    if (site >= 0) return { site };
    const bundle = findNearest(this.segments.map((segments) =>
      Math.min(...segments.map((segment) => computeSegmentDistance(x, y, segment)))));
    return bundle >= 0 ? { bundle } : null;
  }

  requestDraw() {
    cancelAnimationFrame(this.frameId);
    this.frameId = requestAnimationFrame(() => this.scale && this.drawFrame());
  }

  drawFrame() {
    const context = this.canvas.getContext("2d");
    context.reset();
    context.scale(devicePixelRatio, devicePixelRatio);
    if (this.layout.is_geographic) this.drawLand(context);
    // Lines become fainter as more of them share a pixel.
    const pixelsPerBundle = this.zoomedWidthPx / this.styles.length;
    const opacity = Math.min(0.33 * Math.sqrt(pixelsPerBundle), 1.3);
    context.lineWidth = pixelsPerBundle > 10 ? 2 : 1 / devicePixelRatio;
    const maxOpacity = this.highlightedPaths.length ? opacity / 4 : 1;
    for (const bundle of this.drawOrder) {
      const style = this.styles[bundle];
      context.globalAlpha = Math.min(opacity * style.opacity, maxOpacity);
      this.strokeSegments(context, this.segments[bundle], style);
    }
    context.globalAlpha = 1;
    for (const { sites, split } of this.highlightedPaths) {
      context.lineWidth = 1 + 2.5 * split;
      const segments = sites.slice(1).flatMap((site, hop) => this.listSegments(sites[hop], site));
      this.strokeSegments(context, segments, { color: "#fff", dash: split ? [] : [3, 4] });
    }
    this.drawSites(context);
    this.drawLabels(context);
  }

  drawLand(context) {
    context.save();
    context.translate(...this.offset);
    context.scale(this.scale / 4, this.scale / 4);
    context.fillStyle = "#192231";
    context.fill(LAND);
    context.restore();
  }

  strokeSegments(context, segments, { color, dash = [] }) {
    context.strokeStyle = color;
    context.setLineDash(dash);
    context.beginPath();
    for (const [x0, y0, x1, y1] of segments) {
      context.moveTo(...this.projectPoint(x0, y0));
      context.lineTo(...this.projectPoint(x1, y1));
    }
    context.stroke();
  }

  drawSites(context) {
    const radiusPx = Math.min(0.8 + 0.55 * Math.sqrt(this.zoomedWidthPx / this.points.length), 4.5);
    this.points.forEach((point, site) => {
      context.fillStyle = this.siteColors[site];
      context.beginPath();
      context.arc(...this.projectPoint(...point), radiusPx, 0, 2 * Math.PI);
      context.fill();
    });
  }

  /** Label the highlighted sites, or else the best connected ones, wherever a label fits. */
  drawLabels(context) {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const highlightedSites = this.highlightedPaths.flatMap((path) => path.sites);
    const boxes = [];
    context.setLineDash([]);
    Object.assign(context, {
      font: "10px Inter, system-ui, sans-serif",
      fillStyle: "#c5cfdf", strokeStyle: "#0d121b", lineWidth: 3, lineJoin: "round",
    });
    for (const site of highlightedSites.length ? highlightedSites : this.sitesByDegree) {
      const [x, y] = this.projectPoint(...this.points[site]);
      if (boxes.length > (width * height) / 18000) break;
      if (x < 0 || x > width || y < 0 || y > height) continue;
      const name = this.layout.site_names[site];
      const textWidth = context.measureText(name).width;
      const left = Math.min(x + 6, width - textWidth - 4);
      const box = { left, right: left + textWidth + 12, y };
      const overlaps = (other) =>
        left < other.right && other.left < box.right && Math.abs(y - other.y) < 22;
      if (boxes.some(overlaps)) continue;
      boxes.push(box);
      context.strokeText(name, left, y - 5);
      context.fillText(name, left, y - 5);
    }
  }
}

function getUtilizationStyle(utilization) {
  return UTILIZATION_BANDS.find((band) => utilization <= band.maximum);
}

function getRange(values) {
  return [
    values.reduce((a, b) => Math.min(a, b), Infinity),
    values.reduce((a, b) => Math.max(a, b), -Infinity),
  ];
}

function computeSegmentDistance(x, y, [x0, y0, x1, y1]) {
  const [dx, dy] = [x1 - x0, y1 - y0];
  const projection = ((x - x0) * dx + (y - y0) * dy) / (dx * dx + dy * dy || 1);
  const fraction = Math.min(Math.max(projection, 0), 1);
  return Math.hypot(x0 + fraction * dx - x, y0 + fraction * dy - y);
}
