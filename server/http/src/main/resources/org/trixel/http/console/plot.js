// Draws a result: as a map if it has one, or else as lines or a table. Sliders pick along its other axes.
import { choice, controls, element, facts, note, table } from "./dom.js";
import * as format from "./format.js";
import { coloursFor, shapeLayer, worldMap } from "./map.js";
import * as shapes from "./shapes.js";

const MAX_ROWS = 500;

export function plot(result) {
  const { axes, entries } = result;
  if (entries[0].values.length === 0) return note("The result has no groups.");
  if (entries[0].values.length === 1) return facts(Object.fromEntries(entries.map(({ name, values }) => [name, format.number(values[0])])));

  const view = viewOf(result);
  const picked = new Map(axes.filter((axis) => !view.axes.includes(axis)).map((axis) => [axis, 0]));
  const caption = note("");
  let entry = entries[0];

  function update() {
    const units = entry.attributes.get("units");
    caption.textContent = entry.attributes.get("long_name") + (units && units !== "1" ? ` (${units})` : "");
    view.show(sliceOf(entry.values, axes, picked));
  }

  function slider(axis) {
    const shown = element("span", {}, axis.label(0));
    function oninput({ target }) {
      picked.set(axis, target.valueAsNumber);
      shown.textContent = axis.label(target.valueAsNumber);
      update();
    }
    return element("label", {}, axis.name, element("input", { type: "range", max: axis.values.length - 1, value: 0, oninput }), shown);
  }

  const variable = choice("Variable", entries.map(({ name }) => name), (i) => {
    entry = entries[i];
    update();
  });
  update();
  return element("div", {}, controls(variable, ...[...picked.keys()].map(slider)), caption, view.node);
}

function sliceOf(values, axes, picked) {
  let places = [0];
  for (const axis of axes) {
    const indices = picked.has(axis) ? [picked.get(axis)] : d3.range(axis.values.length);
    places = d3.cross(places, indices, (place, i) => place * axis.values.length + i);
  }
  return places.map((place) => values[place]);
}

/** A view has the `axes` that it spans, its `node`, and `show`, which takes the values along those axes. */
function viewOf({ axes, coordinates, entries }) {
  const last = axes.at(-1);
  if (last.kind === "longitude" && axes.at(-2)?.kind === "latitude") return gridView(axes.at(-2), last, entries[0].values);
  if (last.kind === "trixelLevel") return shapeView([last], Array.from(last.values, shapes.trixel));
  if (last.kind === "curvilinear") {
    return shapeView(axes.slice(-2), Array.from(coordinates.get("lon"), (lon, i) => shapes.point(lon, coordinates.get("lat")[i])));
  }
  const along = axes.find((axis) => axis.values.length > 1);
  return along.kind === "regions" ? tableView(along) : lineView(along);
}

function shapeView(axes, cells) {
  const map = worldMap(shapes.collection(cells));
  return { axes, node: map.node, show: (values) => map.show(shapeLayer(cells, values, format.number)) };
}

function edgesOf({ values, details }) {
  const half = (a, b) => (details.width / 1e6 || Math.abs(a - b) || 1) / 2;
  const middles = d3.pairs(values, (a, b) => (a + b) / 2);
  return [values[0] - half(values[0], values[1]), ...middles, values.at(-1) + half(values.at(-1), values.at(-2))];
}

/** It starts on the part of the grid in which `sample`, any number of whole maps, has values. */
function gridView(lat, lon, sample) {
  const [lats, lons, rows, columns] = [edgesOf(lat), edgesOf(lon), lat.values.length, lon.values.length];
  const span = (indexOf) => d3.extent(sample, (value, i) => (Number.isNaN(value) ? undefined : indexOf(i)));
  const [south = 0, north = rows - 1] = span((i) => Math.floor(i / columns) % rows);
  const [west = 0, east = columns - 1] = span((i) => i % columns);
  const map = worldMap(shapes.box(lats[south], lats[north + 1], lons[west], lons[east + 1]));

  function show(values) {
    const colours = coloursFor(values);
    function paint(context, path) {
      const projection = path.projection();
      const pixels = (projection.scale() * Math.PI) / 180;
      const ys = lats.map((edge) => Math.round(projection.translate()[1] - edge * pixels));
      lon.values.forEach((centre, column) => {
        const left = Math.floor(projection([centre, 0])[0] - (centre - lons[column]) * pixels);
        const width = Math.ceil((lons[column + 1] - lons[column]) * pixels);
        for (let row = 0; row < rows; row++) {
          if (Number.isNaN(values[row * columns + column])) continue;
          context.fillStyle = colours(values[row * columns + column]);
          context.fillRect(left, ys[row + 1], width, ys[row] - ys[row + 1]);
        }
      });
    }
    function describe([x, y]) {
      const [row, column] = [d3.bisect(lats, y) - 1, d3.bisect(lons, x < lons[0] ? x + 360 : x) - 1];
      if (!(row in lat.values && column in lon.values)) return "";
      return `lat ${lat.label(row)}, lon ${lon.label(column)}: ${format.number(values[row * columns + column])}`;
    }
    map.show({ paint, describe, colours });
  }
  return { axes: [lat, lon], node: map.node, show };
}

function lineView(axis) {
  const svg = d3.create("svg").attr("class", "chart").attr("viewBox", "0 0 800 380");
  const x = d3.scaleLinear([0, axis.values.length - 1], [60, 750]);
  svg.append("g").attr("transform", "translate(0,350)").call(d3.axisBottom(x).tickValues(x.ticks(5).filter(Number.isInteger)).tickFormat(axis.label));
  const left = svg.append("g").attr("transform", "translate(60,0)");
  const line = svg.append("path").attr("fill", "none").attr("stroke", "#14739b").attr("stroke-width", 2).attr("stroke-linecap", "round");

  function show(values) {
    const y = d3.scaleLinear(d3.extent(values), [350, 10]).nice();
    left.call(d3.axisLeft(y));
    line.attr("d", d3.line((_, i) => x(i), y).defined(Number.isFinite)(values));
  }
  return { axes: [axis], node: svg.node(), show };
}

function tableView(axis) {
  const node = element("div");
  function show(values) {
    const rows = values.slice(0, MAX_ROWS).map((value, i) => [axis.label(i), format.number(value)]);
    node.replaceChildren(table([axis.name, "value"], rows), values.length > MAX_ROWS ? note(`These are the first ${MAX_ROWS}.`) : "");
  }
  return { axes: [axis], node, show };
}
