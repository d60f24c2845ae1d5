// A map with coastlines that can be dragged and zoomed, and its colour scale.
import { element } from "./dom.js";
import { tick } from "./format.js";
import { GLOBE, holds, near } from "./shapes.js";

const [WIDTH, HEIGHT] = [1600, 800];
const COASTLINES = await d3.json("console/coastlines.json");

/**
 * Returns its `node`, and `show`, which takes a layer: `paint({ fillBox, fillRing })`, and optionally `colours` for a legend,
 * and `describe([lon, lat], pixel)` for the place under the pointer. A `pixel` is so many degrees wide.
 */
export function worldMap({ south, north, west, east } = GLOBE) {
  const canvas = element("canvas", { width: WIDTH, height: HEIGHT, role: "img", ariaLabel: "Map" });
  const [key, reading] = [element("div"), element("p", { className: "note reading" })];
  const context = canvas.getContext("2d");
  const middle = (west + east) / 2;
  const scale = (Math.min(WIDTH / (east - west), HEIGHT / (north - south), 1e6) * 180) / Math.PI;
  const projection = d3.geoEquirectangular().rotate([-middle, 0]).center([0, (south + north) / 2]).scale(scale).translate([WIDTH / 2, HEIGHT / 2]);
  let layer = { paint() {} };
  let pointer;

  function outline(shape, strokeStyle, lineWidth) {
    Object.assign(context, { strokeStyle, lineWidth }).beginPath();
    d3.geoPath(projection, context)(shape);
    context.stroke();
  }

  /** From degrees to pixels. Unlike the projection, they do not wrap round. */
  function scales() {
    const [[left, bottom], [right, top]] = [projection([middle, 0]), projection([middle + 45, 45])];
    return [d3.scaleLinear([middle, middle + 45], [left, right]), d3.scaleLinear([0, 45], [bottom, top])];
  }

  function draw() {
    const [x, y] = scales();
    context.clearRect(0, 0, WIDTH, HEIGHT);
    layer.paint(painter(context, x, y, middle));
    context.clearRect(0, 0, Math.max(0, x(middle - 180)), HEIGHT);
    context.clearRect(Math.min(WIDTH, x(middle + 180)), 0, WIDTH, HEIGHT);
    outline(d3.geoGraticule().step([30, 30])(), "#0002", 1);
    outline(COASTLINES, "#1b262e", 1.5);
    read();
  }

  function read() {
    const [lon, lat] = scales().map((each, i) => each.invert(pointer?.[i]));
    const isOnEarth = Math.abs(lon - middle) <= 180 && Math.abs(lat) <= 90;
    reading.textContent = isOnEarth ? layer.describe?.([near(lon, 0), lat], pixelOf(scales()[0])) : "";
  }

  const toCanvas = (pixels) => (pixels * WIDTH) / canvas.clientWidth;
  const zoom = d3.zoom().scaleExtent([Math.min(1, HEIGHT / Math.PI / scale), 1000]).on("zoom", ({ transform: { k, x, y } }) => {
    projection.scale(k * scale).translate([(k * WIDTH) / 2 + toCanvas(x), (k * HEIGHT) / 2 + toCanvas(y)]);
    draw();
  });
  d3.select(canvas).call(zoom).on("pointermove pointerleave", (event) => {
    pointer = event.type === "pointermove" ? d3.pointer(event).map(toCanvas) : undefined;
    read();
  });

  function show(next) {
    layer = next;
    key.replaceChildren(layer.colours ? legend(layer.colours, layer.format) : "");
    draw();
  }
  return { node: element("div", {}, canvas, key, reading), show };
}

const pixelOf = (x) => x.invert(1) - x.invert(0);

/** What lies across the map's edge is painted on both sides, and nothing is too small to get a pixel. */
function painter(context, x, y, middle) {
  const turns = (west, east) => [-720, -360, 0, 360, 720].filter((turn) => east + turn > middle - 180 && west + turn < middle + 180);

  function fillBox([south, north], [west, east], colour) {
    context.fillStyle = colour;
    for (const turn of turns(west, east)) {
      const [left, right, top, bottom] = [x(west + turn), x(east + turn), y(north), y(south)];
      const [column, row] = [Math.min(Math.round(left), Math.ceil(right) - 1), Math.min(Math.round(top), Math.ceil(bottom) - 1)];
      context.fillRect(column, row, Math.max(1, Math.round(right) - column), Math.max(1, Math.round(bottom) - row));
    }
  }

  function fillRing(ring, fillStyle, strokeStyle = "#0002", lineWidth = 0.5) {
    const [lons, lats] = [0, 1].map((i) => d3.extent(ring, (place) => place[i]));
    if (x(lons[1]) - x(lons[0]) < 3 || y(lats[0]) - y(lats[1]) < 3) return fillBox(lats, lons, fillStyle);
    Object.assign(context, { fillStyle, strokeStyle, lineWidth });
    for (const turn of turns(...lons)) {
      context.beginPath();
      for (const [lon, lat] of ring) context.lineTo(x(lon + turn), y(lat));
      context.closePath();
      context.fill();
      context.stroke();
    }
  }
  return { fillBox, fillRing, pixel: pixelOf(x) };
}

/** Spans all the values, so that none takes the colour of another. */
export function coloursFor(values) {
  const [low = 0, high = 0] = d3.extent(values.filter(Number.isFinite));
  return d3.scaleSequential([low, low < high ? high : low + (Math.abs(low) || 1)], d3.interpolateYlGnBu).nice().clamp(true);
}

/** A layer of rings, each with a value. Later ones cover earlier ones. */
export function shapeLayer(rings, values, format) {
  const colours = coloursFor(values);
  function paint({ fillRing }) {
    values.forEach((value, i) => Number.isNaN(value) || fillRing(rings[i], colours(value)));
  }
  function describe(place) {
    const found = rings.findLastIndex((ring) => holds(ring, place));
    return found < 0 ? "" : format(values[found]);
  }
  return { paint, describe, colours };
}

function legend(colours, format = tick) {
  const x = d3.scaleLinear(colours.domain(), [70, 430]);
  const isCrowded = x.ticks(5).map(format).join("").length > 45;
  const svg = d3.create("svg").attr("class", "legend").attr("viewBox", "0 0 500 34");
  svg.selectAll().data(d3.range(70, 430, 3)).join("rect")
    .attr("x", (left) => left).attr("width", 4).attr("height", 12).attr("fill", (left) => colours(x.invert(left)));
  svg.append("g").attr("transform", "translate(0,12)").call(d3.axisBottom(x).tickValues(isCrowded ? x.domain() : x.ticks(5)).tickFormat(format));
  return svg.node();
}
