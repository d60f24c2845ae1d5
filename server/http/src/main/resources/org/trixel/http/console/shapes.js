// Shapes on the sphere, as D3 takes them: GeoJSON whose rings run clockwise.

const [NORTH, X, Y, MINUS_X, MINUS_Y, SOUTH] = [[0, 0, 1], [1, 0, 0], [0, 1, 0], [-1, 0, 0], [0, -1, 0], [0, 0, -1]];
const ROOTS = [
  [X, SOUTH, Y], [Y, SOUTH, MINUS_X], [MINUS_X, SOUTH, MINUS_Y], [MINUS_Y, SOUTH, X],
  [X, NORTH, MINUS_Y], [MINUS_Y, NORTH, MINUS_X], [MINUS_X, NORTH, Y], [Y, NORTH, X],
];
const DEGREES = 180 / Math.PI;

function middle(a, b) {
  const sum = a.map((value, i) => value + b[i]);
  return sum.map((value) => value / Math.hypot(...sum));
}

/** docs/mesh.md describes the ids. */
export function trixel(id) {
  const digits = Number(id).toString(4);
  let [a, b, c] = ROOTS[parseInt(digits.slice(0, 2), 4) - 8];
  for (const child of digits.slice(2)) {
    const [w0, w1, w2] = [middle(b, c), middle(a, c), middle(a, b)];
    [a, b, c] = [[a, w2, w1], [b, w0, w2], [c, w1, w0], [w0, w1, w2]][child];
  }
  const ring = [a, c, b, a].map(([x, y, z]) => [Math.atan2(y, x) * DEGREES, Math.asin(z) * DEGREES]);
  return { type: "Polygon", coordinates: [ring] };
}

/** In degrees. It crosses the antimeridian if west > east. */
export function box(south, north, west, east) {
  const margin = 1e-4;
  const extent = [[west + margin, Math.max(south, margin - 90)], [east + (west > east ? 360 : 0) - margin, Math.min(north, 90 - margin)]];
  return d3.geoGraticule().extentMajor(extent).outline();
}

export const point = (lon, lat) => ({ type: "Point", coordinates: [lon, lat] });
export const collection = (geometries) => ({ type: "GeometryCollection", geometries });
export const GLOBE = { type: "Sphere" };
