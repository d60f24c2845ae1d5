"""Times fetching cells from a federation, in turn with xarray reading the same from NetCDF files.

    TRIXEL_URL=... TRIXEL_TOKEN=... python testing/bench/python/cells.py FOLDER [NAME_PART ...]

It writes two seeded datasets of about 100 million cells into FOLDER, plain and deflated, and ingests them, if they are
not there yet. Every answer is compared. Each line has the median and the worst of three runs, in seconds.
"""

import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
import xarray as xr

import trixel as tx

RUNS = 3
AXES = {
    "hourly": (pd.date_range("2020-01-01", periods=96, freq="h"), np.linspace(90, -90, 721), np.arange(0, 360, 0.25)),
    "daily": (pd.date_range("1991-01-01", "2020-12-31"), np.arange(35, 55, 0.25), np.arange(0, 30, 0.25)),
}


def made(name: str) -> xr.Dataset:
    """A smooth field and noise, to two decimals, as float32."""
    steps, lat, lon = AXES[name]
    smooth = (280 + 20 * np.cos(np.radians(lat))[:, None] + 3 * np.sin(lon / 7)).astype("f4")
    values = np.random.default_rng(68).standard_normal((len(steps), len(lat), len(lon)), "f4")
    values += smooth
    coordinates = {"lat": ("lat", lat, {"units": "degrees_north"}), "lon": ("lon", lon, {"units": "degrees_east"})}
    return xr.Dataset({"t": (("time", "lat", "lon"), values.round(2, values))}, {"time": steps, **coordinates})


def drawn(array: xr.DataArray, count: int, *dimensions: str) -> xr.DataArray:
    random = np.random.default_rng(count)
    return array.isel({name: ("point", random.integers(array.sizes[name], size=count)) for name in dimensions})


CASES: dict[str, tuple[str, Callable[[xr.DataArray], xr.DataArray]]] = {
    "one value": ("hourly", lambda t: t.isel(time=50, lat=300, lon=700)),
    "small box": ("hourly", lambda t: t.sel(lat=slice(50, 45), lon=slice(5, 10))),
    "one map": ("hourly", lambda t: t.isel(time=50)),
    "all hours": ("hourly", lambda t: t),
    "5,000 stations by hour": ("hourly", lambda t: drawn(t, 5000, "lat", "lon")),
    "track of 100,000": ("hourly", lambda t: drawn(t, 100_000, "time", "lat", "lon")),
    "one series": ("daily", lambda t: t.isel(lat=40, lon=60)),
    "one year": ("daily", lambda t: t.sel(time="2005")),
    "all days": ("daily", lambda t: t),
    "1,000 stations by day": ("daily", lambda t: drawn(t, 1000, "lat", "lon")),
}


def main(folder: Path, parts: list[str]) -> None:
    store = tx.connect()
    for name in AXES:
        if not (folder / f"{name}-deflated.nc").exists():
            data = made(name)
            data.to_netcdf(folder / f"{name}-plain.nc")
            chunks = (1 if name == "hourly" else 32, *data.t.shape[1:])
            data.to_netcdf(
                folder / f"{name}-deflated.nc", encoding={"t": {"complevel": 1, "zlib": True, "chunksizes": chunks}}
            )
        if f"cells_{name}" not in store:
            store.ingest(f"cells_{name}", folder / f"{name}-plain.nc", create=True)
    openers: dict[str, Callable[[str], xr.Dataset]] = {
        "trixel": lambda name: store.cells(f"cells_{name}"),
        "plain": lambda name: xr.open_dataset(folder / f"{name}-plain.nc"),
        "deflated": lambda name: xr.open_dataset(folder / f"{name}-deflated.nc"),
    }
    for case, (name, select) in CASES.items():
        if parts and not any(part in case for part in parts):
            continue
        seconds: dict[str, list[float]] = {rival: [] for rival in openers}
        wanted = select(openers["plain"](name).t.load()).values
        for rival, opener in [*openers.items()] * RUNS:
            began = time.perf_counter()
            with opener(name) as opened:
                found = select(opened.t).values
            seconds[rival].append(time.perf_counter() - began)
            assert np.array_equal(found, wanted), (case, rival)
        times = (f"{rival} {statistics.median(each):7.3f} ({max(each):7.3f})" for rival, each in seconds.items())
        print(f"{case:24} {wanted.size:11,} ", *times, sep="  ", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
