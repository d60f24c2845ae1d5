"""gen_small.py DIR: the fields of gen.py and gen_real.py, south of the equator and west of Greenwich, at 32 hourly steps."""
import sys
from pathlib import Path

import netCDF4
import numpy as np
from scipy.special import ndtr

from gen import LAT, LON, MLAT, MLON, fields
from gen_real import AMOUNTS, COLUMN, RANKS, ROW, drifting

STEPS, FINE, COARSE = 32, (900, 1800), (721, 1440)
LAT, LON, out = LAT[:900], LON[:1800], Path(sys.argv[1])


def write(path, steps):
    data = np.stack(steps)
    with netCDF4.Dataset(out / f"{path}_0.nc", "w") as nc:
        lat, lon = (LAT, LON) if data.shape[1:] == FINE else (MLAT, MLON)
        for dim, values, units in (("time", np.arange(STEPS), "hours since 2020-01-01"), ("lat", lat, "degrees_north"), ("lon", lon, "degrees_east")):
            nc.createDimension(dim, len(values))
            nc.createVariable(dim, "f8", dim)[:] = values
            nc[dim].units = units
        nc.createVariable(Path(path).name, data.dtype, ("time", "lat", "lon"), contiguous=True, fill_value=np.nan if data.dtype.kind == "f" else False)[:] = data


rng, hours, climate = np.random.default_rng(1), range(STEPS), (245 + 55 * np.cos(np.radians(LAT)))[:, None]
clouds = fields(rng, COARSE, 120, 3.3)
write("plain/mask", [np.digitize(next(clouds), [-0.385, 0.0, 0.39]).astype("i1") for _ in hours])
weather = fields(rng, FINE, 400, 3.5)
write("plain/temp", [(climate + 6 * next(weather)).astype("f4") for _ in hours])
wet, amount, gaps, rain = fields(rng, FINE, 200, 3.3), fields(rng, FINE, 40, 2.6), fields(rng, (90, 180), 30, 4), []
for _ in hours:
    excess = next(wet) - np.float32(1.22)
    rain.append(np.where(excess > 0, np.exp(-1.5 + 1.1 * excess + next(amount)), 0).astype("f4"))
    rain[-1][(next(gaps) > 2.33).repeat(10, 0).repeat(10, 1)] = np.nan
write("plain/rain", rain)

weather = drifting(rng, FINE, 400, 3.7)
kelvin = [climate + 6 * next(weather) for _ in hours]
low, high = float(np.min(kelvin)), float(np.max(kelvin))
scale, offset = (high - low) / 65532, (high + low) / 2
write("real/temp", [np.rint((hour - offset) / scale).astype("i2") for hour in kelvin])
(out / "real/temp_0.packing").write_text(f"{scale!r} {offset!r}")
systems, showers, clouds = drifting(rng, FINE, 250, 3.5), drifting(rng, FINE, 25, 3), drifting(rng, COARSE, 35, 2.5)
belts = (.7 * np.exp(-((LAT - 5) / 10) ** 2) + .6 * np.exp(-((abs(LAT) - 50) / 15) ** 2) - 1.5).astype("f4")[:, None]
ice = abs(LAT)[:, None] + 6 * next(fields(rng, FINE, 400, 4)) > 80
rain, mask = np.zeros((STEPS, *FINE), "f4"), []
for t in hours:
    excess = next(systems) + belts
    wet = excess > 0
    rain[t][wet] = np.rint(np.exp(np.interp(ndtr(1.4 * (excess[wet] - .45) + .8 * next(showers)[wet]), RANKS, AMOUNTS)) * 100) / 100
    rain[t][ice] = np.nan
    cover = .62 * excess[ROW % 900][:, COLUMN % 1800] + .75 * next(clouds)
    mask.append(np.digitize(cover, np.quantile(cover[::5, ::5], [.3, .38, .48])).astype("i1"))
write("real/rain", rain)
write("real/mask", mask)
