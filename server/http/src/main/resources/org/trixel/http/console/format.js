// Numbers and times for people. Protobuf's JSON gives 64-bit integers as strings.

const DAY = 86_400_000;

export const count = d3.format(",");
/** For the round numbers along an axis, which may differ only in a late digit. */
export const tick = d3.format(",.15~g");
export const bytes = (size) => d3.format(".3~s")(size).replace(/[kMGTP]?$/, " $&B");
export const number = (value) => (Number.isNaN(value) ? "missing" : d3.format(Number.isInteger(value) ? "d" : ".6~g")(value));
export const exact = (value) => (Number.isNaN(value) ? "missing" : String(value));

export function time(millis, calendar = "STANDARD") {
  const [standard, clock] = new Date(+millis).toISOString().split("T");
  const date = calendar === "STANDARD" ? standard : modelDate(Math.floor(millis / DAY), calendar);
  return `${date} ${clock}`.replace(/(( 00:00)?:00)?\.000Z$|Z$/, "");
}

function modelDate(days, calendar) {
  const length = calendar === "DAY_360" ? 360 : 366;
  const years = Math.floor(days / length);
  const day = days - years * length;
  const leap = new Date(Date.UTC(2000, 0, 1 + day));
  const rest = length === 360 ? [Math.floor(day / 30) + 1, (day % 30) + 1] : [leap.getUTCMonth() + 1, leap.getUTCDate()];
  return [d3.format("04")(1970 + years), ...rest.map(d3.format("02"))].join("-");
}
