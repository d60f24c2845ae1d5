"""Times whole analyses in Trixel and in idiomatic xarray, in turn on the same cores, and checks that they agree.

    python testing/bench/python/analyses.py FOLDER [NAME...] [--runs N] [--alone] [--trixel PATH]

It needs dask, flox, bottleneck and xclim beside the usual environment. The first run writes about 2 GB of NetCDF to the
folder, and loads it into a federation of one node there. Both sides read from the page cache, and write NetCDF.
"""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import xarray as xr
import xclim

LAT, LON = np.arange(-90, 90.1, 0.5), np.arange(-180, 180, 0.5)
COARSE = "{lat: {start: -89.3, step: 1.4, count: 128}, lon: {start: -179.3, step: 1.4, count: 256}}"
COARSE_LAT, COARSE_LON = -89.3 + 1.4 * np.arange(128), -179.3 + 1.4 * np.arange(256)
TIME = "time: [2001-01-01, 2003-01-01]"


def conservative(data: xr.Dataset) -> xr.DataArray:
    """By two matrices of overlaps, as xarray-regrid and WeatherBench 2 do."""

    def overlaps(name: str, target: np.ndarray, measure: Callable) -> xr.DataArray:
        old, new = data[name].values, target[:, None]
        widths = measure(np.minimum(old + 0.25, new + 0.7)) - measure(np.maximum(old - 0.25, new - 0.7))
        return xr.DataArray(widths.clip(0), dims=(f"new_{name}", name))

    rows = overlaps("lat", COARSE_LAT, lambda lat: np.sin(np.radians(lat.clip(-90, 90))))
    columns = overlaps("lon", COARSE_LON, lambda lon: lon)
    total, weight = (xr.dot(each, rows, columns, optimize=True) for each in (data.t.fillna(0), data.t.notnull()))
    return total / weight


def anomalies(data: xr.Dataset) -> xr.DataArray:
    months = data.t.groupby("time.month")
    return abs(months - months.mean()).resample(time="YS").mean()


def longest_cold_spell(data: xr.Dataset) -> xr.DataArray:
    """By a cumulative sum that is reset at each warm day, as xclim counts spells."""

    def longest(is_cold: xr.DataArray) -> xr.DataArray:
        so_far = is_cold.cumsum("time")
        return (so_far - so_far.where(~is_cold).ffill("time").fillna(0)).max("time")

    return (data.t < 280).resample(time="YS").map(longest)


def frost_days(data: xr.Dataset) -> xr.DataArray:
    """The second year lacks its last days, for which xclim would call it missing."""
    with xclim.set_options(check_missing="skip", cf_compliance="log"):
        return xclim.atmos.consecutive_frost_days(data.t, thresh="280 K", freq="YS").consecutive_frost_days


# Each has its dataset, its job, and the same in xarray.
ANALYSES = {
    "zonal mean": (
        "levels",
        f"{{from: levels, {TIME}, for_each: {{plev: levels.plev}}, compute: {{x: mean(levels.t)}},"
        " group: {grid: levels, keep: lat, time: step, by: {plev: each}}}",
        lambda data: data.t.mean("lon"),
    ),
    "trend": (
        "daily",
        f"{{from: daily, {TIME}, group: {{grid: daily}}, compute: {{x: 'slope(daily.t, time)'}}}}",
        lambda data: data.t.polyfit("time", 1).polyfit_coefficients.sel(degree=1) * 86400e9,
    ),
    "anomalies": (
        "daily",
        f"{{with: {{normal: {{from: daily, {TIME}, compute: {{t: mean(daily.t)}},"
        f" group: {{grid: daily, time: month_of_year}}}}}}, from: daily, {TIME},"
        " join: {normal: {match: cell}}, select: {normal: {month_of_year: month}},"
        " group: {grid: daily, time: year}, compute: {x: mean(abs(daily.t - normal.t))}}",
        anomalies,
    ),
    "spell": (
        "daily",
        f"{{from: daily, {TIME}, running: {{cold: {{start: 0, next: 'if(daily.t < 280, cold + 1, 0)'}}}},"
        " restart: year, group: {grid: daily, time: year}, compute: {x: max(cold)}}",
        longest_cold_spell,
    ),
    "moving mean": (
        "daily",
        f"{{from: daily, {TIME}, group: {{grid: daily}}, compute: {{x: max(near.t)}}, join: {{near: {{dataset: daily,"
        " match: window, rows: 0, columns: 0, within: 15d, reduce: mean, halo: exchange}}}",
        lambda data: data.t.rolling(time=31, center=True, min_periods=1).mean().max("time"),
    ),
    "quantile": (
        "daily",
        f"{{from: daily, {TIME}, group: {{grid: daily}}, compute: {{x: 'quantile(daily.t, 0.9, \"linear\")'}}}}",
        lambda data: data.t.chunk(time=-1, lat=32).quantile(0.9, "time"),
    ),
    "bilinear": (
        "daily",
        f"{{from: daily, {TIME}, compute: {{x: 'mean(daily.t, weight)'}},"
        f" group: {{grid: {COARSE}, regrid: bilinear, time: step}}}}",
        lambda data: data.t.interp(lat=COARSE_LAT, lon=COARSE_LON),
    ),
    "conservative": (
        "daily",
        f"{{from: daily, {TIME}, compute: {{x: 'mean(daily.t, weight)'}},"
        f" group: {{grid: {COARSE}, regrid: conservative, time: step}}}}",
        conservative,
    ),
}
ANALYSES["spell in xclim"] = (*ANALYSES["spell"][:2], frost_days)


def write_inputs(folder: Path) -> None:
    """Temperatures with noise, as uncompressed float32."""
    random = np.random.default_rng(0)
    for name, files, steps, hours, levels in [("levels", 6, 4, 6, 37), ("daily", 24, 30, 24, 0)]:
        for number in range(files):
            times = np.datetime64("2001-01-01", "ns") + (number * steps + np.arange(steps)) * np.timedelta64(hours, "h")
            axes = {"time": times} | ({"plev": 1000.0 - 25 * np.arange(levels)} if levels else {})
            axes |= {"lat": LAT, "lon": LON}
            noise = random.standard_normal([len(axis) for axis in axes.values()], np.float32)
            values = (250 + 50 * np.cos(np.radians(LAT))[:, None]).astype(np.float32) + 3 * noise
            data = xr.Dataset({"t": (list(axes), values, {"units": "K"})}, axes)
            data.lat.attrs["units"], data.lon.attrs["units"] = "degrees_north", "degrees_east"
            data.to_netcdf(folder / f"{name}-{number:02}.nc")


def compare(options: argparse.Namespace, trixel: Callable[..., str], name: str) -> None:
    folder, (dataset, job, in_xarray) = options.folder, ANALYSES[name]
    (folder / "job.yaml").write_text("{reuse: false, " + job.removeprefix("{"))
    seconds: dict[str, list[float]] = {"command": [], "job": [], "xarray": []}
    for _ in range(1 + options.runs):
        start = time.perf_counter()
        report = json.loads(trixel("run", folder / "job.yaml", "-o", folder / "ours.nc", "--json"))
        middle = time.perf_counter()
        if not options.alone:
            with xr.open_mfdataset(sorted(folder.glob(f"{dataset}-*.nc"))) as data:
                in_xarray(data).rename("x").compute().to_netcdf(folder / "theirs.nc")
        for side, taken in zip(seconds, (middle - start, report["seconds"], time.perf_counter() - middle), strict=True):
            seconds[side].append(round(taken, 2))
    if options.alone:
        print(f"{name}: the job's seconds, cold run first: {seconds['job']}")
        return
    ours, theirs = (xr.load_dataset(folder / file).x for file in ("ours.nc", "theirs.nc"))
    theirs = theirs.transpose("time", ..., missing_dims="ignore").values
    np.testing.assert_allclose(ours.values, theirs, rtol=1e-4, atol=1e-5 * np.abs(theirs).max())
    medians = {side: np.median(runs[1:]) for side, runs in seconds.items()}
    print(f"{name}: xarray / job = {medians['xarray'] / medians['job']:.1f}; seconds, cold run first: {seconds}")


def main(options: argparse.Namespace) -> None:
    def trixel(*arguments: object) -> str:
        return subprocess.check_output([options.trixel, *map(str, arguments)], text=True)

    folder = options.folder
    is_new = not folder.exists()
    folder.mkdir(exist_ok=True)
    cluster = ["--dir", folder / "cluster"]
    trixel("cluster", "up", *cluster, "--sites", 1, "--nodes-per-site", 1, "--heap", "4g")
    try:
        for line in trixel("cluster", "env", *cluster).splitlines():
            name, _, value = line.removeprefix("export ").partition("=")
            os.environ[name] = value.strip("'\"")
        if is_new:
            write_inputs(folder)
            for name in ("levels", "daily"):
                trixel("dataset", "create", name, "--like", folder / f"{name}-00.nc")
                trixel("ingest", name, *sorted(folder.glob(f"{name}-*.nc")))
        for name in options.names or ANALYSES:
            compare(options, trixel, name)
    finally:
        trixel("cluster", "down", *cluster)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("names", nargs="*")
    parser.add_argument("--runs", type=int, default=5, help="after the cold one")
    parser.add_argument("--alone", action="store_true", help="leave out xarray, and so the check")
    parser.add_argument("--trixel", default=Path(__file__).parents[3] / "trixel", help="as of another commit")
    main(parser.parse_args())
