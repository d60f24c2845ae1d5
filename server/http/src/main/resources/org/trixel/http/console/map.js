// A map with coastlines that can be dragged and zoomed, and its colour scale.
import { element } from "./dom.js";
import { GLOBE } from "./shapes.js";

const [WIDTH, HEIGHT] = [1600, 800];
const COASTLINES = await d3.json("console/coastlines.json");

/**
 * Returns its `node`, and `show`, which takes a layer: `paint(context, path)`, and optionally `colours` for a legend, and
 * `describe([lon, lat])` for the place under the pointer.
 */
export function worldMap(extent = GLOBE) {
  const canvas = element("canvas", { width: WIDTH, height: HEIGHT, role: "img", ariaLabel: "Map" });
  const [key, reading] = [element("div"), element("p", { className: "note reading" })];
  const context = canvas.getContext("2d");
  const [[west], [east]] = d3.geoBounds(extent);
  const projection = d3.geoEquirectangular().rotate([-(west + east + (west > east ? 360 : 0)) / 2, 0]);
  projection.fitSize([WIDTH, HEIGHT], extent);
  const [scale, origin] = [projection.scale(), projection.translate()];
  const path = d3.geoPath(projection, context);
  let layer = { paint() {} };

  function outline(shape, strokeStyle, lineWidth) {
    Object.assign(context, { strokeStyle, lineWidth }).beginPath();
    path(shape);
    context.stroke();
  }

  function draw() {
    context.clearRect(0, 0, WIDTH, HEIGHT);
    layer.paint(context, path);
    outline(d3.geoGraticule().step([30, 30])(), "#0002", 1);
    outline(COASTLINES, "#1b262e", 1.5);
  }

  const toCanvas = (pixels) => (pixels * WIDTH) / canvas.clientWidth;
  const zoom = d3.zoom().scaleExtent([Math.min(1, HEIGHT / Math.PI / scale), 1000]).on("zoom", ({ transform: { k, x, y } }) => {
    projection.scale(k * scale).translate([k * origin[0] + toCanvas(x), k * origin[1] + toCanvas(y)]);
    draw();
  });
  d3.select(canvas).call(zoom).on("pointermove", (event) => {
    reading.textContent = layer.describe?.(projection.invert(d3.pointer(event).map(toCanvas))) ?? "";
  });

  function show(next) {
    layer = next;
    key.replaceChildren(layer.colours ? legend(layer.colours, layer.format) : "");
    draw();
  }
  return { node: element("div", {}, canvas, key, reading), show };
}

/** Leaves out the extreme 1% at each end, which would wash out the rest. */
export function coloursFor(values) {
  const [low, high] = [d3.quantile(values, 0.01) ?? 0, d3.quantile(values, 0.99) ?? 0];
  const domain = low < high ? [low, high] : [low, Math.max(d3.max(values) ?? 0, low + Math.abs(low)) || low + 1];
  return d3.scaleSequential(domain, d3.interpolateYlGnBu).nice().clamp(true);
}

/** A layer of shapes, each with a value. Later ones cover earlier ones. */
export function shapeLayer(shapes, values, format) {
  const colours = coloursFor(values);
  function paint(context, path) {
    shapes.forEach((shape, i) => {
      if (Number.isNaN(values[i])) return;
      context.beginPath();
      path(shape);
      Object.assign(context, { fillStyle: colours(values[i]), strokeStyle: "#0002", lineWidth: 0.5 }).fill();
      context.stroke();
    });
  }
  function describe(place) {
    const found = shapes.findLastIndex((shape) => d3.geoContains(shape, place));
    return found < 0 ? "" : format(values[found]);
  }
  return { paint, describe, colours, format };
}

function legend(colours, format) {
  const x = d3.scaleLinear(colours.domain(), [30, 390]);
  const svg = d3.create("svg").attr("class", "legend").attr("viewBox", "0 0 420 34");
  svg.selectAll().data(d3.range(30, 390, 3)).join("rect")
    .attr("x", (left) => left).attr("width", 4).attr("height", 12).attr("fill", (left) => colours(x.invert(left)));
  svg.append("g").attr("transform", "translate(0,12)").call(d3.axisBottom(x).ticks(5).tickFormat(format));
  return svg.node();
}
