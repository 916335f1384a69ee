// A Leaflet map. A node is a site, or a router of an open site, and a line stands for all bundles
// between two nodes. Bundle b has arcs 2b and 2b + 1.

const MAP_PADDING_PX = 30;
const MAX_ZOOM_LEVELS = 12;
const MIN_SELECTION_SIZE_PX = 60;
const MIN_COLORED_SPLIT = 0.01;
const LABEL_FONT = "10px Inter, system-ui, sans-serif";
const LABEL_HEIGHT_PX = 12;
const LABEL_GAP_PX = 8; // above the radius of any site
const AREA_PER_LABEL_PX = 14000;
const MIN_RING_RADIUS_PX = 16; // of an open site's routers
const ROUTER_SPACING_PX = 24;

/** Leaflet parses a string as HTML, so it only ever gets elements. */
function createTextElement(text) {
  return Object.assign(document.createElement("span"), { textContent: text });
}

/** Return the nodes, the node of each router, and the edges. Node s belongs to site s. */
function buildGraph(layout, openSites) {
  const nodes = layout.site_names.map((name, site) => ({ name, site, routers: [] }));
  const routerNode = [...layout.router_site];
  routerNode.forEach((site, router) => nodes[site].routers.push(router));
  for (const site of new Set(openSites)) {
    const { routers } = nodes[site];
    if (routers.length === 1) continue;
    const step = (2 * Math.PI) / routers.length;
    const radiusPx = Math.max(ROUTER_SPACING_PX / step, MIN_RING_RADIUS_PX);
    routers.forEach((router, index) => {
      const offsetPx = L.point(Math.sin(index * step), -Math.cos(index * step)).multiplyBy(radiusPx);
      routerNode[router] = index ? nodes.length : site;
      const name = layout.router_names[router];
      nodes[routerNode[router]] = { name, site, routers: [router], offsetPx };
    });
  }
  const edges = new Map();
  listBundleRouters(layout).forEach((routers, bundle) => {
    const ends = routers.map((router) => routerNode[router]);
    if (ends[0] === ends[1] && routers[0] !== routers[1]) return;
    const key = getEdgeKey(ends);
    if (!edges.has(key)) edges.set(key, { ends, bundles: [] });
    edges.get(key).bundles.push(bundle);
  });
  return { nodes, routerNode, edges: [...edges.values()] };
}

const getEdgeKey = (ends) => String(ends.toSorted());

/** A site has the style of its router that most needs attention. */
function combineRouterStyles(styles) {
  const getRank = ({ isAlert, color }) =>
    Number(Boolean(isAlert)) + Object.values(STATE_COLORS).indexOf(color) + 1;
  const worstStyle = styles.reduce((a, b) => (getRank(b) > getRank(a) ? b : a));
  return { ...worstStyle, isDrained: styles.some((style) => style.isDrained) };
}

class NetworkMap {
  /** A target is a node or an edge. handlers has describeTarget and may have onSelect. */
  constructor(container, layout, handlers) {
    this.layout = layout;
    const scale = layout.is_geographic ? 1 : 2;
    this.sitePoints = layout.positions.map(([x, y]) => L.latLng(y, scale * x));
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
    const describeLayer = (layer) =>
      createTextElement(handlers.describeTarget(layer.options.target));
    this.features = L.featureGroup()
      .bindTooltip(describeLayer, { sticky: true })
      .on("click", (event) => handlers.onSelect?.(event.propagatedFrom.options.target))
      .addTo(this.map);
    this.addListeners(container);
  }

  /** Replace the lines and the markers, unless the same sites are open already. */
  openSites(sites) {
    const key = String(sites.filter((site) => listSiteRouters(this.layout, site).length > 1));
    if (key === this.openSiteKey) return;
    this.openSiteKey = key;
    Object.assign(this, buildGraph(this.layout, sites));
    this.points = this.nodes.map(({ site }) => this.sitePoints[site]);
    this.lines = this.edges.map((edge) =>
      L.polyline(this.listSegments(...edge.ends), { target: edge }),
    );
    this.markers = this.nodes.map((target, node) => L.circleMarker(this.points[node], { target }));
    this.features.closeTooltip();
    this.features.clearLayers();
    for (const layer of [...this.lines, ...this.markers]) this.features.addLayer(layer);
    const degree = this.nodes.map(() => 0);
    for (const node of this.edges.flatMap((edge) => edge.ends)) degree[node] += 1;
    this.nodesByDegree = [...degree.keys()].sort((a, b) => degree[b] - degree[a]);
  }

  /** An open site has the same size in pixels at every zoom. */
  moveRouters() {
    this.nodes.forEach(({ site, offsetPx }, node) => {
      if (!offsetPx) return;
      this.points[node] = this.map.unproject(this.map.project(this.sitePoints[site]).add(offsetPx));
      this.markers[node].setLatLng(this.points[node]);
    });
    this.edges.forEach(({ ends }, edge) => {
      if (ends.some((node) => this.nodes[node].offsetPx))
        this.lines[edge].setLatLngs(this.listSegments(...ends));
    });
    this.halos.clearLayers();
    for (const { nodes, split } of this.paths.filter((path) => "split" in path)) {
      const segments = nodes.slice(1).flatMap((node, hop) => this.listSegments(nodes[hop], node));
      const style = { color: "#9fdcff", opacity: 0.3 + 0.2 * split, weight: 1 + 8 * split };
      L.polyline(segments, { ...style, interactive: false })
        .addTo(this.halos)
        .bringToBack();
    }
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
    this.fitPoints(this.sitePoints, 2 * MAX_ZOOM_LEVELS);
    this.homeZoom = this.map.getZoom();
    if (this.scene) this.applyStyles();
  }

  /** Move the view only if the highlighted paths leave it or are too small to see. */
  revealPaths() {
    const nodes = this.paths.flatMap((path) => path.nodes);
    const points = nodes.map((node) => this.sitePoints[this.nodes[node].site]);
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

  /** scene has bundleStyles, routerStyles, openSites and paths, each {routers} or {routers, split}. */
  setScene(scene) {
    this.scene = scene;
    this.openSites(scene.openSites ?? []);
    this.paths = scene.paths.map((path) => ({
      ...path,
      nodes: path.routers.map((router) => this.routerNode[router]),
    }));
    // The first bundle of an edge gives the line its style.
    const getRank = (bundle) => {
      const { emphasis, maximum } = scene.bundleStyles[bundle];
      return emphasis + Number(maximum === Infinity);
    };
    for (const { bundles } of this.edges) bundles.sort((a, b) => getRank(b) - getRank(a));
    this.nodeStyles = this.nodes.map(({ routers }) =>
      combineRouterStyles(routers.map((router) => scene.routerStyles[router])),
    );
    this.applyStyles();
    this.updateLabels();
    if (this.features.isTooltipOpen()) this.features.getTooltip().update();
  }

  applyStyles() {
    this.moveRouters();
    const { paths, edges } = this;
    const lineStyles = edges.map(({ bundles }) => this.scene.bundleStyles[bundles[0]]);
    const widthPx = this.map.getSize().x * this.map.getZoomScale(this.map.getZoom(), this.homeZoom);
    // Lines become fainter as more of them share a pixel.
    const pixelsPerBundle = widthPx / this.lines.length;
    const baseOpacity = Math.min(0.33 * Math.sqrt(pixelsPerBundle), 1.3);
    const hops = new Set(
      paths
        .filter(({ split = 1 }) => split >= MIN_COLORED_SPLIT)
        .flatMap(({ nodes }) => nodes.slice(1).map((node, hop) => getEdgeKey([nodes[hop], node]))),
    );
    const order = [...this.lines.keys()].sort(
      (a, b) => lineStyles[a].emphasis - lineStyles[b].emphasis,
    );
    for (const edge of order) {
      const { color, emphasis, shape, isAlert } = lineStyles[edge];
      const isHighlighted = hops.has(getEdgeKey(edges[edge].ends));
      const opacity = Math.min(baseOpacity * (paths.length ? 0.25 : emphasis), 1);
      this.lines[edge]
        .bringToFront()
        .setStyle({
          color,
          dashArray: shape === "dashed" ? "3 7" : null,
          opacity: isAlert || isHighlighted ? 1 : opacity,
          weight: isAlert ? 3 : pixelsPerBundle > 10 || isHighlighted ? 2 : 1 / devicePixelRatio,
        });
    }
    const radius = Math.min(0.8 + 0.55 * Math.sqrt(widthPx / this.points.length), 4.5);
    this.nodeStyles.forEach(({ color, isAlert, isDrained }, node) =>
      this.markers[node]
        .bringToFront()
        .setStyle({
          fillColor: color,
          fillOpacity: 1,
          stroke: isDrained,
          color: DRAINED_COLOR,
          weight: 2,
          radius: isDrained ? 6 : radius + (isAlert || this.nodes[node].offsetPx ? 1.5 : 0),
        }),
    );
  }

  /** Label open and highlighted sites, then those that need attention, then the best connected ones. */
  updateLabels() {
    const { nodeStyles, paths, nodesByDegree } = this;
    const view = L.bounds([0, 0], this.map.getSize());
    const pixels = this.points.map((point) => this.map.latLngToContainerPoint(point));
    const usedBoxes = pixels.map((pixel, node) => {
      const radius = this.markers[node].getRadius() + 1;
      return L.bounds(pixel.subtract([radius, radius]), pixel.add([radius, radius]));
    });
    const candidates = paths.length
      ? [
          ...nodesByDegree.filter((node) => this.nodes[node].offsetPx),
          ...paths.flatMap(({ nodes }) => [nodes[0], nodes.at(-1)]),
          ...paths.flatMap(({ nodes }) => nodes),
        ]
      : [...nodesByDegree.filter((node) => nodeStyles[node].isAlert), ...nodesByDegree];
    const gapsPx = (paths.length ? [1, 2, 3] : [1]).map((factor) => factor * LABEL_GAP_PX);
    const context = new OffscreenCanvas(1, 1).getContext("2d");
    context.font = LABEL_FONT;
    this.labels.clearLayers();
    for (const node of new Set(candidates.filter((node) => view.contains(pixels[node])))) {
      if (usedBoxes.length - pixels.length > (view.max.x * view.max.y) / AREA_PER_LABEL_PX) break;
      const { name, offsetPx } = this.nodes[node];
      const iconSize = L.point(Math.ceil(context.measureText(name).width), LABEL_HEIGHT_PX);
      const boxes = gapsPx.flatMap((gapPx) => listLabelBoxes(pixels[node], iconSize, gapPx));
      if (offsetPx) boxes.unshift(getOutwardLabelBox(pixels[node], iconSize, offsetPx));
      const box = boxes.find(
        (box) => view.contains(box) && !usedBoxes.some((other) => other.overlaps(box)),
      );
      if (!box) continue;
      usedBoxes.push(box.pad(0.15));
      const options = { className: "label", iconSize, iconAnchor: pixels[node].subtract(box.min) };
      const icon = L.divIcon({ html: createTextElement(name), ...options });
      L.marker(this.points[node], { icon, interactive: false, keyboard: false }).addTo(this.labels);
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

/** Return the box beside a router of an open site, away from the site's centre. */
function getOutwardLabelBox(pixel, size, offsetPx) {
  const direction = offsetPx.divideBy(offsetPx.distanceTo([0, 0]));
  const side = Math.abs(direction.x) < 0.1 ? 0 : Math.sign(direction.x);
  const center = pixel.add([side * (LABEL_GAP_PX + size.x / 2), direction.y ** 3 * (side ? 8 : 16)]);
  return L.bounds(center.subtract(size.divideBy(2)), center.add(size.divideBy(2)));
}

const listSiteRouters = ({ router_site: routerSite }, site) =>
  [...routerSite.keys()].filter((router) => routerSite[router] === site);

function listBundleRouters({ arc_tail: arcTail }) {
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
