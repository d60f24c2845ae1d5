// Draws a result: as a map if it has one, or else as lines or a table. Sliders pick along its other axes.
import { choice, controls, element, facts, note, table } from "./dom.js";
import * as format from "./format.js";
import { coloursFor, shapeLayer, worldMap } from "./map.js";
import * as shapes from "./shapes.js";

const MAX_ROWS = 500;

export function plot(result) {
  const { axes, entries } = result;
  if (entries[0].values.length === 0) return note("The result has no groups.");
  if (isTableOfCells(result)) return cellTable(result);
  if (entries[0].values.length === 1) return loneGroup(result);

  const view = viewOf(result);
  const picked = new Map(axes.filter((axis) => !view.axes.includes(axis)).map((axis) => [axis, 0]));
  const caption = note("");
  let entry = entries[0];

  function update() {
    caption.textContent = entry.attributes.get("long_name") + (unitsOf(entry) && ` (${unitsOf(entry)})`);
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

const isTableOfCells = ({ axes }) => axes.some((axis) => axis.kind === "cells");

/** A row for each cell and group, with every digit, since its columns are often times and positions. */
function cellTable({ axes, entries }) {
  const labelsAt = (place) =>
    axes.reduceRight(([rest, labels], { values, label }) => [Math.floor(rest / values.length), [label(rest % values.length), ...labels]], [place, []])[1];
  const count = entries[0].values.length;
  const rows = d3.range(Math.min(count, MAX_ROWS)).map((place) => [...labelsAt(place), ...entries.map(({ values }) => format.exact(values[place]))]);
  const names = [...axes, ...entries].map(({ name }) => name);
  return element("div", {}, table(names, rows), count > MAX_ROWS ? note(`These are the first ${MAX_ROWS}.`) : "");
}

const unitsOf = ({ attributes }) => (attributes.get("units") ?? "").replace(/^1$/, "");

function loneGroup({ axes, entries }) {
  const where = axes.map((axis) => [axis.name, axis.label(0)]);
  const values = entries.map((entry) => [entry.name, `${format.number(entry.values[0])} ${unitsOf(entry)}`.trim()]);
  return facts(Object.fromEntries([...where, ...values]));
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
  if (last.kind === "trixelLevel") return trixelView(last);
  if (last.kind === "curvilinear") return curvilinearView(axes.slice(-2), coordinates.get("lon"), coordinates.get("lat"));
  const along = axes.find((axis) => axis.values.length > 1);
  return along.kind === "regions" ? tableView(along) : lineView(along);
}

function trixelView(axis) {
  const rings = Array.from(axis.values, shapes.trixel);
  const spans = (i) => rings.map((ring) => d3.extent(ring, (place) => place[i]));
  const map = worldMap(shapes.extentOf(spans(1), spans(0)));
  return { axes: [axis], node: map.node, show: (values) => map.show(shapeLayer(rings, values, format.number)) };
}

const readingOf = (lat, lon, value) => `lat ${format.number(lat)}, lon ${format.number(lon)}: ${format.number(value)}`;

/** Returns a function that lists the rings whose boxes come within a margin of a place. */
function finderOf(count, ringOf) {
  const [wests, easts, souths, norths] = d3.range(4).map(() => new Float64Array(count));
  for (let i = 0; i < count; i++) {
    const ring = ringOf(i);
    [[wests[i], easts[i]], [souths[i], norths[i]]] = [0, 1].map((k) => d3.extent(ring, (place) => place[k]));
  }
  return ([lon, lat], margin) => {
    const found = [];
    for (let i = 0; i < count; i++) {
      const isLevel = souths[i] - margin <= lat && lat <= norths[i] + margin;
      if (isLevel && shapes.eastOf(lon, wests[i] - margin) <= easts[i] + margin) found.push(i);
    }
    return found;
  };
}

/** There may be millions of cells, so their rings are not kept. Those of one row or column are a list, such as of stations, and get a dot each. */
function curvilinearView(axes, lons, lats) {
  const dot = (i, reach) => shapes.box(lats[i] - reach, lats[i] + reach, lons[i] - reach, lons[i] + reach);
  const isList = axes.some((axis) => axis.values.length === 1);
  const ring = (i, pixel) => (isList ? dot(i, 6 * pixel) : shapes.curvilinearCell(lons, lats, axes[1].values.length, i));
  const spans = (centres) => Array.from(new Set(centres.filter(Number.isFinite).map(Math.floor)), (degree) => [degree, degree + 1]);
  const map = worldMap(shapes.extentOf(spans(lats), spans(lons)));
  const near = finderOf(lons.length, (i) => ring(i, 0));

  function show(values) {
    const colours = coloursFor(values);
    function paint({ fillRing, pixel }) {
      values.forEach((value, i) => Number.isNaN(value + lats[i]) || fillRing(ring(i, pixel), colours(value), colours(value)));
    }
    /** The cell that is painted last there, or else one that is missing. */
    function describe(place, pixel) {
      const holders = near(place, isList ? 6 * pixel : 0).filter((i) => shapes.holds(ring(i, pixel), place));
      const found = holders.findLast((i) => !Number.isNaN(values[i])) ?? holders[0];
      return found === undefined ? "" : readingOf(lats[found], lons[found], values[found]);
    }
    map.show({ paint, describe, colours });
  }
  return { axes, node: map.node, show };
}

/** It starts on the part of the grid in which `sample`, any number of whole maps, has values. */
function gridView(lat, lon, sample) {
  const [rows, columns] = [shapes.rowSpans(lat), shapes.columnSpans(lon)];
  const [rowOf, columnOf] = [(i) => rows[Math.floor(i / columns.length) % rows.length], (i) => columns[i % columns.length]];
  const used = (spanOf) => [...sample.reduce((spans, value, i) => (Number.isNaN(value) ? spans : spans.add(spanOf(i))), new Set())];
  const map = worldMap(shapes.extentOf(used(rowOf), used(columnOf)));

  function show(values) {
    const colours = coloursFor(values);
    function paint({ fillBox }) {
      values.forEach((value, i) => Number.isNaN(value) || fillBox(rowOf(i), columnOf(i), colours(value)));
    }
    function describe([x, y]) {
      const row = rows.findIndex(([south, north]) => south <= y && y < north);
      const column = columns.findIndex(([west, east]) => (x - west + 720) % 360 < east - west);
      return row < 0 || column < 0 ? "" : readingOf(lat.values[row], lon.values[column], values[row * columns.length + column]);
    }
    map.show({ paint, describe, colours });
  }
  return { axes: [lat, lon], node: map.node, show };
}

/** The indices of `places`, in runs that have no gap much longer than the usual one. */
function runsOf(places) {
  const usual = d3.median(d3.pairs(places, (a, b) => b - a));
  const starts = d3.range(places.length).filter((i) => i === 0 || places[i] - places[i - 1] > 1.5 * usual);
  return d3.pairs([...starts, places.length], d3.range);
}

function lineView(axis) {
  const indices = d3.range(axis.values.length);
  const places = axis.details.starts?.map(Number) ?? axis.details.values ?? indices;
  const runs = axis.kind === "latitude" || axis.details.end ? [indices] : runsOf(places);
  const svg = d3.create("svg").attr("class", "chart").attr("viewBox", "0 0 800 380");
  const [bottom, left] = [svg.append("g").attr("transform", "translate(0,350)"), svg.append("g")];
  const line = svg.append("path").attr("fill", "none").attr("stroke", "#14739b").attr("stroke-width", 2).attr("stroke-linecap", "round");
  const reading = element("p", { className: "note reading" });

  function show(values) {
    const y = d3.scaleLinear(d3.extent(values.filter(Number.isFinite)), [350, 10]).nice();
    const margin = Math.max(70, ...y.ticks().map((value) => 12 + 7 * format.tick(value).length));
    const x = d3.scaleLinear(d3.extent(places), [margin, 730]);
    const labelled = [0];
    for (const i of indices) if (x(places[i]) - x(places[labelled.at(-1)]) > 130) labelled.push(i);
    bottom.call(d3.axisBottom(x).tickValues(labelled.map((i) => places[i])).tickFormat((_, k) => axis.label(labelled[k])));
    left.attr("transform", `translate(${margin},0)`).call(d3.axisLeft(y).tickFormat(format.tick));
    line.attr("d", runs.map(d3.line((i) => x(places[i]), (i) => y(values[i])).defined((i) => Number.isFinite(values[i]))).join(""));
    reading.textContent = "";
    svg.on("pointerleave", () => (reading.textContent = "")).on("pointermove", (event) => {
      const pointed = x.invert(d3.pointer(event)[0]);
      const found = d3.minIndex(places, (place) => Math.abs(place - pointed));
      reading.textContent = `${axis.label(found)}: ${format.number(values[found])}`;
    });
  }
  return { axes: [axis], node: element("div", {}, svg.node(), reading), show };
}

function tableView(axis) {
  const node = element("div");
  function show(values) {
    const rows = values.slice(0, MAX_ROWS).map((value, i) => [axis.label(i), format.number(value)]);
    node.replaceChildren(table([axis.name, "value"], rows), values.length > MAX_ROWS ? note(`These are the first ${MAX_ROWS}.`) : "");
  }
  return { axes: [axis], node, show };
}
