// The tile map, coloured by the tiles' sizes or by their load.
import { call, session } from "./api.js";
import { age, choice, controls, element, facts, note, panel, sized, table } from "./dom.js";
import * as format from "./format.js";
import { shapeLayer, worldMap } from "./map.js";
import { trixel } from "./shapes.js";

const LIMIT = 2000;
const ROWS = 12;
const MEASURES = [
  { name: "bytes", of: (tile) => +tile.bytes, format: format.bytes },
  { name: "load", of: (tile) => tile.load, format: (seconds) => `${d3.format(".3~s")(seconds)}s` },
];

export async function tilesPage(page) {
  const [map, summary] = [worldMap(), element("div")];
  let [measure] = MEASURES;
  let reply, loaded;

  function draw() {
    if (!reply) return;
    const tiles = reply.leaves.map((leaf) => leaf.report);
    const own = d3.rollup(tiles, (same) => d3.max(same, measure.of), (each) => +each.tile.trixel);
    // Smaller trixels are painted over the larger ones of long tiles, and must not hide those.
    const greatestOver = (id) => (id < 8 ? 0 : Math.max(own.get(id) ?? 0, greatestOver(Math.floor(id / 4))));
    const ids = d3.sort(own.keys());
    const layer = shapeLayer(ids.map((id) => trixel(id)), ids.map(greatestOver), measure.format);
    map.show({ ...layer, format: measure.format });
    const rows = d3.sort(tiles, (each) => -measure.of(each)).slice(0, ROWS)
      .map((each) => [each.tile.trixel, startOf(each.tile), ...MEASURES.map((column) => column.format(column.of(each)))]);
    summary.replaceChildren(
      table(["Trixel", "From", "Size", "Load"], rows),
      facts({ "Base level": `${reply.tileLevel}`, Splits: reply.splits, "Splits pending": reply.pendingSplits, "Moves pending": reply.pendingMoves }),
      reply.hasMoreLeaves ? note(`The map has only the ${format.count(LIMIT)} largest and busiest tiles. Choose a date to see the rest.`) : "",
      loaded,
    );
  }

  async function load(day) {
    session.endCalls();
    reply = undefined;
    map.show({ paint() {} });
    summary.replaceChildren();
    const selection = Number.isFinite(day) ? { times: { start: day, end: day + 1 } } : {};
    reply = await call("ShowMap", { limit: LIMIT, selection });
    loaded = age();
    draw();
  }

  await load();
  const by = choice("Colour by", MEASURES.map(({ name }) => name), (i) => {
    measure = MEASURES[i];
    draw();
  });
  const date = element("label", {}, "Date", element("input", { type: "date", onchange: ({ target }) => load(target.valueAsNumber) }));
  const meaning = note("Each trixel shows the greatest tile that covers it. Load is the processor time of recent scans.");
  page.append(sized("large", panel("Tile map", controls(by, date), meaning, map.node)), panel("Hottest tiles", summary));
}

const startOf = ({ period }) => (Number.isSafeInteger(+period?.start) ? format.time(period.start) : "timeless");
