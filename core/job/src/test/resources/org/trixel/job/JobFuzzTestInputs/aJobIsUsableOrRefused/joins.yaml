from: rain
join:
  daily: {match: cell, within: bounds}
  a: {dataset: orbit, match: nearest, km: 2.5, within: 1h, direction: backward}
  b: {dataset: land, match: trixel, level: 7, reduce: count}
select: {daily: {plev: 85000, sigma: 0.1}}
halo: exchange
time: [2015-01-01T06:00:00.5+01:00, 2025-01-01]
region: {south: -10, north: 90, west: 170, east: -170}
where: not 0 < bits(a.tb, 1, 2) <= 3 or missing(b.height) and lat != -1e3
group: {degrees: 0.5, time: day}
compute:
  x: mean(if(rain.rate, daily.t, rain."2m-t"), cos(radians(lat))) / std(lon)
  y: quantile(pow(rain.rate, 2), 0.95)
