// Follows a job: its progress and byte counters, and its result if that is small enough for a browser.
import { attributesOf, float64s, stream, TIMEOUT } from "./api.js";
import { element, facts, note, table } from "./dom.js";
import * as format from "./format.js";
import { plot } from "./plot.js";

const MAX_VALUES = 4_000_000;
const MAX_TRIXEL_GROUPS = 200_000;
const KINDS = ["raw", "halo", "partial", "result", "control"];
const TOO_LARGE = "The result is too large to draw here. Fetch it with 'trixel result', or from Python.";

/** Fills two elements as the job goes on. */
export async function follow(job, counters, picture, onLayout = () => {}) {
  const bar = element("progress", { ariaLabel: "Progress" });
  counters.replaceChildren(bar);
  try {
    const result = await fetchResult(job, bar, counters, onLayout);
    picture.replaceChildren(result.fits ? plot(result) : note(TOO_LARGE));
  } catch (error) {
    bar.remove();
    throw error;
  }
}

async function fetchResult(job, bar, counters, onLayout) {
  const request = { job, ...TIMEOUT, catalogTimeoutMillis: TIMEOUT.timeoutMillis };
  const [obstacle, totals] = [note(""), element("div")];
  counters.append(obstacle, totals);
  const first = await Array.fromAsync(stream("Fetch", { ...request, only: {}, wantsHeader: true, wantsReaches: true }));
  const { layout, chunking } = first.find((frame) => frame.layout);
  onLayout(layout);

  const result = new Result(layout);
  const cellsByChunk = new Map();
  for await (const frame of stream(result.fits ? "Fetch" : "Fetch/progress", { ...request, omitLayout: true })) {
    if (frame.block) result.add(frame.block);
    if (frame.done) cellsByChunk.set(frame.done.chunk, +frame.done.cellsScanned);
    bar.value = Math.max(bar.value, frame.progress?.fraction ?? 0, cellsByChunk.size / Math.max(1, chunking.count));
    obstacle.textContent = frame.progress?.obstacle?.message ?? "";
    counters.append(...frame.warnings.map(note));
    if (frame.total) totals.replaceChildren(...describe(job, layout, d3.sum(cellsByChunk.values()), frame.total));
  }
  bar.value = 1;
  result.finish();
  return result;
}

function describe(job, layout, cells, usage) {
  const row = (name, traffic) => [name, ...KINDS.map((kind) => format.bytes(traffic?.[kind] ?? 0))];
  return [
    facts({ Job: job, Snapshot: layout.snapshotId || layout.snapshot, "Cells scanned": format.count(cells) }),
    table(["Sent", ...KINDS], [row("within sites", usage.withinSite), row("between sites", usage.crossSite)]),
  ];
}

/** A result in memory: `axes`, and `entries` whose `values` are in row-major order. */
class Result {
  #blocks = [];
  #trixelGroups = 0;

  constructor({ axes, entries, header }) {
    this.coordinates = new Map(header.coordinates.map((each) => [each.name, float64s(each.values)]));
    this.axes = axes.map((axis, i) => this.#axis(header.dimensions[i].name, axis));
    this.entries = header.entries.map((entry, i) => ({ name: entry.name, attributes: attributesOf(entry), whenEmpty: +entries[i].whenEmpty }));
  }

  #axis(name, message) {
    const [[kind, details]] = Object.entries(message);
    const hasTexts = details.texts?.length > 0;
    const axis = { name, kind, details, values: hasTexts ? Float64Array.from(details.labels) : this.coordinates.get(name) };
    axis.label = (i) => (details.starts ? format.time(details.starts[i], details.calendar) : details.names?.[i] || details.texts?.[i] || format.number(axis.values[i]));
    return axis;
  }

  get #groups() {
    return this.axes.reduce((product, axis) => product * axis.values.length, 1);
  }

  get fits() {
    return this.#groups * this.entries.length <= MAX_VALUES && this.#trixelGroups <= MAX_TRIXEL_GROUPS;
  }

  add(block) {
    this.#trixelGroups += block.trixels.length;
    if (this.fits) this.#blocks.push(block);
  }

  finish() {
    const trixels = this.axes.find((axis) => axis.kind === "trixelLevel" || axis.kind === "cells");
    if (trixels) trixels.values = Float64Array.from(new Set(this.#blocks.flatMap((block) => block.trixels))).sort();
    if (!this.fits) return;
    this.entries.forEach((entry, e) => {
      entry.values = new Float64Array(this.#groups).fill(entry.whenEmpty);
      for (const block of this.#blocks) {
        const place = trixels
          ? (i) => block.periods[i] * trixels.values.length + d3.bisectLeft(trixels.values, +block.trixels[i])
          : (i) => +block.firstGroup + i;
        float64s(block.values[e]).forEach((value, i) => (entry.values[place(i)] = value));
      }
    });
    if (trixels?.kind === "cells") trixels.values = trixels.values.map((_, row) => row);
  }
}
