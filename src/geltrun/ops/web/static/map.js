// A Leaflet map with one line per bundle. Bundle b has arcs 2b and 2b + 1.

const MAP_PADDING_PX = 30;
const MAX_ZOOM_LEVELS = 12;
const MIN_SELECTION_SIZE_PX = 60;
const MIN_COLORED_SPLIT = 0.01;
const LABEL_FONT = "10px Inter, system-ui, sans-serif";
const LABEL_HEIGHT_PX = 12;
const LABEL_GAP_PX = 8; // above the radius of any site
const AREA_PER_LABEL_PX = 14000;

/** Leaflet parses a string as HTML, so it only ever gets elements. */
function createTextElement(text) {
  return Object.assign(document.createElement("span"), { textContent: text });
}

class NetworkMap {
  /** A target is {site} or {bundle}. handlers has describeTarget and may have onSelect. */
  constructor(container, layout, handlers) {
    this.layout = layout;
    this.points = layout.positions.map(([x, y]) => L.latLng(y, layout.is_geographic ? x : 2 * x));
    this.map = L.map(container, {
      crs: L.CRS.Simple,
      renderer: L.canvas({ tolerance: 3 }),
      attributionControl: false,
      minZoom: -5,
      zoomSnap: 0,
      scrollWheelZoom: false,
      zoomAnimation: false,
      trackResize: false,
    });
    this.fitNetwork();
    this.map.setMaxZoom(this.homeZoom + MAX_ZOOM_LEVELS);
    if (layout.is_geographic) {
      const renderer = L.canvas({ pane: "tilePane" });
      const style = { renderer, stroke: false, fillColor: "#192231", fillOpacity: 1 };
      L.polygon(listLandRings(), { ...style, interactive: false }).addTo(this.map);
    }
    this.halos = L.layerGroup().addTo(this.map);
    this.labels = L.layerGroup().addTo(this.map);
    this.lines = listBundleSites(layout).map((sites, bundle) =>
      L.polyline(this.listSegments(...sites), { target: { bundle } }),
    );
    this.markers = this.points.map((point, site) => L.circleMarker(point, { target: { site } }));
    const describeLayer = (layer) =>
      createTextElement(handlers.describeTarget(layer.options.target));
    this.features = L.featureGroup([...this.lines, ...this.markers])
      .bindTooltip(describeLayer, { sticky: true })
      .on("click", (event) => handlers.onSelect?.(event.propagatedFrom.options.target))
      .addTo(this.map);
    const degree = this.points.map(() => 0);
    for (const site of layout.arc_tail) degree[site] += 1;
    this.sitesByDegree = [...degree.keys()].sort((a, b) => degree[b] - degree[a]);
    this.addListeners(container);
  }

  addListeners(container) {
    // The wheel scrolls the page until the map has the focus.
    this.map.on("focus", () => this.map.scrollWheelZoom.enable());
    this.map.on("blur", () => this.map.scrollWheelZoom.disable());
    this.map.on("zoomend", () => this.applyStyles());
    this.map.on("moveend", () => this.updateLabels());
    this.observer = new ResizeObserver(() => {
      const isHome = this.map.getZoom() === this.homeZoom;
      this.map.invalidateSize();
      if (isHome) this.fitNetwork();
      this.revealPaths();
    });
    this.observer.observe(container);
  }

  remove() {
    this.observer.disconnect();
    // A redraw that Leaflet has already requested would fail on a removed map.
    requestAnimationFrame(() => this.map.remove());
  }

  fitPoints(points, maxZoom) {
    const padding = [MAP_PADDING_PX, MAP_PADDING_PX];
    this.map.fitBounds(L.latLngBounds(points), { padding, maxZoom, animate: false });
  }

  fitNetwork() {
    this.fitPoints(this.points, 2 * MAX_ZOOM_LEVELS);
    this.homeZoom = this.map.getZoom();
    if (this.scene) this.applyStyles();
  }

  /** Move the view only if the highlighted paths leave it or are too small to see. */
  revealPaths() {
    const points = this.scene.paths.flatMap(({ sites }) => sites.map((site) => this.points[site]));
    if (!points.length) return;
    const size = L.bounds(points.map((point) => this.map.project(point))).getSize();
    const isVisible = this.map.getBounds().contains(L.latLngBounds(points));
    if (isVisible && Math.max(size.x, size.y) >= MIN_SELECTION_SIZE_PX) return;
    this.fitPoints(points, this.homeZoom + MAX_ZOOM_LEVELS / 2);
  }

  /** A line across the antimeridian leaves by one edge of the map and enters by the other. */
  listSegments(source, target) {
    const [a, b] = [this.points[source], this.points[target]];
    const shift = this.layout.is_geographic ? 360 * Math.round((a.lng - b.lng) / 360) : 0;
    if (!shift) return [[a, b]];
    const latitude = a.lat + ((b.lat - a.lat) * (shift / 2 - a.lng)) / (b.lng + shift - a.lng || 1);
    return [
      [a, [latitude, shift / 2]],
      [[latitude, -shift / 2], b],
    ];
  }

  /** scene has bundleStyles, siteStyles and highlighted paths, each {sites} or {sites, split}. */
  setScene(scene) {
    this.scene = scene;
    this.halos.clearLayers();
    for (const { sites, split } of scene.paths.filter((path) => "split" in path)) {
      const segments = sites.slice(1).flatMap((site, hop) => this.listSegments(sites[hop], site));
      const style = { color: "#9fdcff", opacity: 0.3 + 0.2 * split, weight: 1 + 8 * split };
      L.polyline(segments, { ...style, interactive: false })
        .addTo(this.halos)
        .bringToBack();
    }
    this.applyStyles();
    this.updateLabels();
    if (this.features.isTooltipOpen()) this.features.getTooltip().update();
  }

  applyStyles() {
    const { bundleStyles, siteStyles, paths } = this.scene;
    const widthPx = this.map.getSize().x * this.map.getZoomScale(this.map.getZoom(), this.homeZoom);
    // Lines become fainter as more of them share a pixel.
    const pixelsPerBundle = widthPx / this.lines.length;
    const baseOpacity = Math.min(0.33 * Math.sqrt(pixelsPerBundle), 1.3);
    const getKey = (sites) => String(sites.toSorted());
    const hops = new Set(
      paths
        .filter(({ split = 1 }) => split >= MIN_COLORED_SPLIT)
        .flatMap(({ sites }) => sites.slice(1).map((site, hop) => getKey([sites[hop], site]))),
    );
    const order = [...this.lines.keys()].sort(
      (a, b) => bundleStyles[a].emphasis - bundleStyles[b].emphasis,
    );
    for (const bundle of order) {
      const { color, emphasis, shape, isAlert } = bundleStyles[bundle];
      const isHighlighted = hops.has(
        getKey(this.layout.arc_tail.slice(2 * bundle, 2 * bundle + 2)),
      );
      const opacity = Math.min(baseOpacity * (paths.length ? 0.25 : emphasis), 1);
      this.lines[bundle]
        .bringToFront()
        .setStyle({
          color,
          dashArray: shape === "dashed" ? "3 7" : null,
          opacity: isAlert || isHighlighted ? 1 : opacity,
          weight: isAlert ? 3 : pixelsPerBundle > 10 || isHighlighted ? 2 : 1 / devicePixelRatio,
        });
    }
    const radius = Math.min(0.8 + 0.55 * Math.sqrt(widthPx / this.points.length), 4.5);
    siteStyles.forEach(({ color, isAlert, isDrained }, site) =>
      this.markers[site]
        .bringToFront()
        .setStyle({
          fillColor: color,
          fillOpacity: 1,
          stroke: isDrained,
          color: DRAINED_COLOR,
          weight: 2,
          radius: isDrained ? 6 : radius + (isAlert ? 1.5 : 0),
        }),
    );
  }

  /** Label highlighted sites, then those that need attention, then the best connected ones. */
  updateLabels() {
    const { siteStyles, paths } = this.scene;
    const view = L.bounds([0, 0], this.map.getSize());
    const pixels = this.points.map((point) => this.map.latLngToContainerPoint(point));
    const usedBoxes = pixels.map((pixel, site) => {
      const radius = this.markers[site].getRadius() + 1;
      return L.bounds(pixel.subtract([radius, radius]), pixel.add([radius, radius]));
    });
    const candidates = paths.length
      ? [
          ...paths.flatMap(({ sites }) => [sites[0], sites.at(-1)]),
          ...paths.flatMap(({ sites }) => sites),
        ]
      : [...this.sitesByDegree.filter((site) => siteStyles[site].isAlert), ...this.sitesByDegree];
    const gapsPx = (paths.length ? [1, 2, 3] : [1]).map((factor) => factor * LABEL_GAP_PX);
    const context = new OffscreenCanvas(1, 1).getContext("2d");
    context.font = LABEL_FONT;
    this.labels.clearLayers();
    for (const site of new Set(candidates.filter((site) => view.contains(pixels[site])))) {
      if (usedBoxes.length - pixels.length > (view.max.x * view.max.y) / AREA_PER_LABEL_PX) break;
      const name = this.layout.site_names[site];
      const iconSize = L.point(Math.ceil(context.measureText(name).width), LABEL_HEIGHT_PX);
      const boxes = gapsPx.flatMap((gapPx) => listLabelBoxes(pixels[site], iconSize, gapPx));
      const box = boxes.find(
        (box) => view.contains(box) && !usedBoxes.some((other) => other.overlaps(box)),
      );
      if (!box) continue;
      usedBoxes.push(box.pad(0.15));
      const options = { className: "label", iconSize, iconAnchor: pixels[site].subtract(box.min) };
      const icon = L.divIcon({ html: createTextElement(name), ...options });
      L.marker(this.points[site], { icon, interactive: false, keyboard: false }).addTo(this.labels);
    }
  }
}

/** Return the boxes of that size to the right of pixel, to its left, above it and below it. */
function listLabelBoxes(pixel, size, gapPx) {
  const offsets = [
    [gapPx, -size.y / 2],
    [-gapPx - size.x, -size.y / 2],
    [-size.x / 2, -gapPx - size.y],
    [-size.x / 2, gapPx],
  ];
  return offsets.map((offset) => L.bounds(pixel.add(offset), pixel.add(offset).add(size)));
}

function listBundleSites({ arc_tail: arcTail }) {
  return Array.from({ length: arcTail.length / 2 }, (_, bundle) =>
    arcTail.slice(2 * bundle, 2 * bundle + 2),
  );
}

/** A new selectionKey brings the scene's paths into view. */
function MapView({ layout, scene, selectionKey, describeTarget, onSelect }) {
  const container = useRef();
  const handlers = Object.assign(useRef({}).current, { describeTarget, onSelect });
  const getMap = () => container.current.networkMap;
  useLayoutEffect(() => {
    const element = container.current.appendChild(document.createElement("div"));
    element.ariaLabel = "Map of the network. Arrow keys pan it; plus and minus zoom.";
    const networkMap = (container.current.networkMap = new NetworkMap(element, layout, handlers));
    return () => {
      element.remove();
      networkMap.remove();
    };
  }, [layout]);
  useLayoutEffect(() => getMap().setScene(scene), [layout, scene]);
  useLayoutEffect(() => getMap().revealPaths(), [selectionKey]);
  return html`
    <div class="map-frame">
      <div class="map" ref=${container} />
      <button onClick=${() => getMap().fitNetwork()}>Reset view</button>
    </div>`;
}
