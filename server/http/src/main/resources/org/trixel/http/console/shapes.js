// Where cells lie. A ring is a list of [lon, lat] in the plane of the map, so it has no other side for a fill to spill into.

const [NORTH, X, Y, MINUS_X, MINUS_Y, SOUTH] = [[0, 0, 1], [1, 0, 0], [0, 1, 0], [-1, 0, 0], [0, -1, 0], [0, 0, -1]];
const ROOTS = [
  [X, SOUTH, Y], [Y, SOUTH, MINUS_X], [MINUS_X, SOUTH, MINUS_Y], [MINUS_Y, SOUTH, X],
  [X, NORTH, MINUS_Y], [MINUS_Y, NORTH, MINUS_X], [MINUS_X, NORTH, Y], [Y, NORTH, X],
];
const DEGREES = 180 / Math.PI;

export const GLOBE = { south: -90, north: 90, west: -180, east: 180 };

/** The same meridian, within half a turn of another. */
export const near = (lon, other) => lon - 360 * Math.round((lon - other) / 360);

/** Its longitude is near `lon`, and at a pole is that. */
const placeOf = ([x, y, z], lon = 0) => [x === 0 && y === 0 ? lon : near(Math.atan2(y, x) * DEGREES, lon), Math.atan2(z, Math.hypot(x, y)) * DEGREES];

function vectorOf(lon, lat) {
  const [east, north] = [lon / DEGREES, lat / DEGREES];
  return [Math.cos(north) * Math.cos(east), Math.cos(north) * Math.sin(east), Math.sin(north)];
}

function middle(a, b) {
  const sum = a.map((value, i) => value + b[i]);
  return sum.map((value) => value / Math.hypot(...sum));
}

/** Joins corners by great circles, starting near `lon`. A ring that goes round a pole is closed through it. */
function ringThrough(corners, lon) {
  const start = middle(corners.at(-1), corners[0]);
  const ring = [placeOf(start, lon)];
  function follow(from, to, halvings) {
    const place = placeOf(to, ring.at(-1)[0]);
    if (halvings === 0 || !(Math.abs(place[0] - ring.at(-1)[0]) >= 2)) return ring.push(place);
    follow(from, middle(from, to), halvings - 1);
    follow(middle(from, to), to, halvings - 1);
  }
  for (const [from, to] of d3.pairs([start, ...corners, start])) follow(from, to, 16);
  const [[first, lat], [last]] = [ring[0], ring.at(-1)];
  return Math.abs(last - first) > 180 ? [...ring, [last, 90 * Math.sign(lat)], [first, 90 * Math.sign(lat)]] : ring;
}

/** The same meridian, at `west` or within a turn east of it. */
export const eastOf = (lon, west) => near(lon, west + 180);

export const holds = (ring, [lon, lat]) => d3.polygonContains(ring, [eastOf(lon, d3.min(ring, ([each]) => each)), lat]);

/** docs/design/mesh.md describes the ids. */
export function trixel(id) {
  const digits = Number(id).toString(4);
  let [a, b, c] = ROOTS[parseInt(digits.slice(0, 2), 4) - 8];
  const [lon] = placeOf(middle(a, c));
  for (const child of digits.slice(2)) {
    const [w0, w1, w2] = [middle(b, c), middle(a, c), middle(a, b)];
    [a, b, c] = [[a, w2, w1], [b, w0, w2], [c, w1, w0], [w0, w1, w2]][child];
  }
  return ringThrough([a, b, c], lon);
}

/** It crosses the antimeridian if west > east. */
export function box(south, north, west, east) {
  const end = west > east ? east + 360 : east;
  return [[west, south], [west, north], [end, north], [end, south]];
}

/** Cell `i` of a curvilinear grid. Along each axis, it reaches half way to its nearer neighbour. */
export function curvilinearCell(lons, lats, columns, i) {
  const centre = vectorOf(lons[i], lats[i]);
  function reach(neighbours) {
    const halves = neighbours.map((other) => vectorOf(lons[other], lats[other]).map((value, k) => (value - centre[k]) / 2));
    return d3.least(halves, (half) => Math.hypot(...half) || NaN) ?? [0, 0, 0];
  }
  const along = reach([i - 1, i + 1].filter((other) => Math.floor(other / columns) === Math.floor(i / columns)));
  const across = reach([i - columns, i + columns]);
  return ringThrough([[-1, -1], [-1, 1], [1, 1], [1, -1]].map(([u, v]) => centre.map((value, k) => value + u * along[k] + v * across[k])), lons[i]);
}

/** The [start, end] of boxes of `width` microdegrees, each cut short at `limitAfter(start)`. */
function boxSpans(centres, width, limitAfter) {
  const starts = Array.from(centres, (centre) => Math.round(centre * 1e6 - width / 2));
  return starts.map((start) => [start / 1e6, Math.min((start + width) / 1e6, limitAfter(start / 1e6))]);
}

/** `reaches` has two numbers for each centre, in half microdegrees. */
function cellSpans(centres, reaches) {
  return Array.from(centres, (centre, i) => [centre - reaches[2 * i] / 2e6, centre + reaches[2 * i + 1] / 2e6]);
}

export function rowSpans({ values, details }) {
  if (details.width) return boxSpans(values, details.width, () => 90);
  return cellSpans(values, details.reaches).map(([south, north]) => [Math.max(south, -90), Math.min(north, 90)]);
}

export function columnSpans({ values, details }) {
  if (details.width) return boxSpans(values, details.width, (west) => (west < 180 ? 180 : 540));
  return cellSpans(values, details.reaches);
}

/** A box round some spans of latitude and of longitude. It crosses the antimeridian if that makes it much narrower. */
export function extentOf(rows, columns) {
  if (!columns.length) return GLOBE;
  const sorted = d3.sort(columns.map(([west, east]) => [near(west, 0), near(west, 0) + east - west]), ([west]) => west);
  const [first, last] = [sorted[0][0], d3.max(sorted, ([, east]) => east)];
  let [west, east] = last - first < 359 ? [first, last] : [-180, 180];
  let reached = Math.max(first, last - 360);
  for (const [start, end] of sorted) {
    if (reached + 360 - start < Math.min(east - west, 300)) [west, east] = [start, reached + 360];
    reached = Math.max(reached, end);
  }
  return { south: d3.min(rows, ([south]) => south), north: d3.max(rows, ([, north]) => north), west, east };
}
