"""Times everyday xarray on a federation, in turn with xarray reading the same cells from NetCDF files.

    python testing/bench/python/everyday.py FOLDER MILLIONS [--pid=N ...] [NAME_PART ...]

It writes seeded datasets of so many million cells a variable into FOLDER, and ingests them at TRIXEL_URL, if they are
not there yet. No cell may be fetched, and every answer is compared. Each line has seconds of processor time: to build
the expression, in the whole client, in the nodes with those process ids, and in xarray. Both sides first
run it on a corner of the map, so that neither's compiler is timed.
"""

import sys
import time
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

import trixel as tx

MAP = ["lat", "lon"]
CORNER = dict.fromkeys(MAP, slice(32))


def made(cells: float) -> Iterator[tuple[str, xr.Dataset]]:
    random = np.random.default_rng(68)

    def noise(axes: dict[str, Any]) -> xr.DataArray:
        return xr.DataArray(random.standard_normal([len(each) for each in axes.values()], "f4"), axes, list(axes))

    days, side = pd.date_range("2012-01-01", "2021-12-31"), round((cells / 3653) ** 0.5 / 4) * 4
    land = {"lat": np.arange(side) / 4, "lon": np.arange(side) / 4}
    daily = {"time": days, **land}
    tas = noise(daily) * 3 + (285 - 9 * np.cos(xr.DataArray(days.dayofyear, [("time", days)]) / 58.1)).astype("f4")
    yield "obs", xr.Dataset({"tas": tas.round(2), "pr": (6 * noise(daily) - 1).clip(0).round(1)})
    yield "model", xr.Dataset({"tas": (tas + noise(daily)).round(2)})
    yield "static", xr.Dataset({"zone": np.floor(noise(land).clip(-2, 1.9)) + 3})
    steps = pd.date_range("2020-01-01", periods=round(cells / (5 * 180 * 360)), freq="6h")
    levels = {
        "time": steps,
        "level": [250.0, 500, 700, 850, 1000],
        "lat": np.arange(89.5, -90, -1),
        "lon": np.arange(360.0),
    }
    yield "air", xr.Dataset({"u": (10 + 5 * noise(levels)).round(2)})


def anomaly(x: Any) -> Any:
    return x.groupby("time.month") - x.groupby("time.month").mean()


def longest_run(flag: Any) -> Any:
    total = flag.cumsum("time")
    return (total - total.where(~flag).ffill("time").fillna(0)).max("time")


def points(low: float, high: float) -> xr.DataArray:
    return xr.DataArray(np.random.default_rng(round(low)).uniform(low, high, 1000), dims="point")


CASES: dict[str, Callable[[Any], Any]] = {
    "time mean": lambda d: d.obs.tas.mean("time"),
    "stations": lambda d: d.obs.tas.sel(lat=points(0, 20), lon=points(1, 20), method="nearest").mean("time"),
    "summer days": lambda d: d.obs.tas.sel(time=d.obs.time.dt.month.isin([6, 7, 8])).mean("time"),
    "degree days": lambda d: (d.obs.tas - 283.15).clip(min=0).resample(time="YS").sum(),
    "xr.where": lambda d: xr.where(d.obs.pr > 1, d.obs.tas, 0).mean("time"),
    "by a level's label": lambda d: (d.air.u * (1000 / d.air.level) ** 0.286).mean(["time", "lon"]),
    "less the mean": lambda d: abs(d.obs.tas - d.obs.tas.mean("time")).max("time"),
    "model less obs": lambda d: (d.model.tas - d.obs.tas).mean("time"),
    "static mask": lambda d: d.obs.tas.where(d.static.zone == 2).mean(MAP),
    "no skipping": lambda d: d.obs.tas.resample(time="MS").mean(skipna=False),
    "weighted": lambda d: d.air.u.weighted(np.cos(np.deg2rad(d.air.lat))).mean(MAP),
    "quantiles": lambda d: d.obs.tas.quantile([0.1, 0.5, 0.9], "time"),
    "day of the maximum": lambda d: d.model.tas.idxmax("time").dt.dayofyear,
    "any": lambda d: (d.model.tas > 306).any("time"),
    "anomaly": lambda d: anomaly(d.obs.tas).resample(time="YS").mean(),
    "days of the year": lambda d: d.obs.tas.groupby("time.dayofyear").mean(),
    "seasons": lambda d: d.obs.tas.groupby("time.season").mean(),
    "month ends": lambda d: d.obs.tas.resample(time="ME").mean(),
    "water years": lambda d: d.obs.pr.resample(time="YS-OCT").max(),
    "zones": lambda d: d.obs.tas.groupby(d.static.zone).mean(),
    "bins": lambda d: d.obs.pr.groupby_bins(d.obs.tas, [270, 280, 290, 300]).mean(),
    "coarsen": lambda d: d.model.tas.coarsen(lat=4, lon=4).mean().mean("time"),
    "five days": lambda d: d.obs.pr.rolling(time=5).sum().resample(time="YS").max(),
    "thirty days": lambda d: d.obs.pr.rolling(time=31, center=True).mean().max("time"),
    "diff": lambda d: abs(d.obs.tas.diff("time")).mean("time"),
    "lagged correlation": lambda d: xr.corr(d.obs.tas, d.obs.tas.shift(time=1), "time"),
    "dry spell": lambda d: longest_run(d.obs.pr < 1),
    "trend": lambda d: d.model.tas.polyfit("time", 1).polyfit_coefficients.sel(degree=1) * 3e16,
    "integral": lambda d: d.air.u.integrate("level").mean("time"),
    "between levels": lambda d: d.air.u.interp(level=600).mean("time"),
    "gradient": lambda d: d.air.u.differentiate("lat").sel(level=500).std("time"),
    "eddies": lambda d: ((d.air.u - d.air.u.mean("lon")) ** 2).mean(["time", "lon"]),
    "correlation with an index": lambda d: xr.corr(d.obs.tas, d.model.tas.mean(MAP), "time"),
    "map of years": lambda d: d.model.tas.resample(time="YS").map(lambda year: year.max("time") - year.min("time")),
}


def main(folder: Path, millions: str, *others: str) -> None:
    warnings.simplefilter("ignore")
    pids = [each.removeprefix("--pid=") for each in others if each.startswith("--pid=")]
    parts = [each for each in others if not each.startswith("--")]

    def in_nodes() -> float:
        return sum(int(each) for pid in pids for each in Path(f"/proc/{pid}/stat").read_text().split()[13:15]) / 100

    store, names = (
        tx.connect(max_cell_bytes=0, timeout="600s"),
        {each: f"{each}_{millions}m" for each in ("obs", "model", "static", "air")},
    )
    for key, dataset in made(float(millions) * 1e6) if names["air"] not in store else ():
        dataset.to_netcdf(folder / f"{names[key]}.nc")
        store.ingest(names[key], dataset, create=True, timeless="time" not in dataset.dims)
    lazy = SimpleNamespace(**{key: store.without_reuse()[name] for key, name in names.items()})

    def from_files() -> dict[str, xr.Dataset]:
        return {key: xr.open_dataset(folder / f"{each}.nc") for key, each in names.items()}

    for name, case in CASES.items():
        if parts and not any(each in name for each in parts):
            continue
        for datasets in vars(lazy), from_files():
            case(SimpleNamespace(**{key: each.isel(CORNER) for key, each in datasets.items()})).compute()
        start, before = time.process_time(), in_nodes()
        expression, built = case(lazy), time.process_time()
        found, computed, nodes = expression.compute(), time.process_time(), in_nodes() - before
        wanted = case(SimpleNamespace(**from_files())).compute()
        own = time.process_time() - computed
        # xarray adds float32 up as float32.
        is_same = np.allclose(found.reindex_like(wanted).transpose(*wanted.dims), wanted, 1e-3, 1e-2, equal_nan=True)
        times = f"{built - start:6.2f} {computed - start:6.2f} {nodes:6.2f} {own:6.2f}"
        print(f"{name:26} {times} {own / (computed - start + nodes):6.2f}x {'' if is_same else 'DIFFERS'}", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
