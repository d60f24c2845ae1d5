"""The datasets. Every cell is a function of (dataset, unit, tag), and its value shows which write made it.

Values are whole numbers, so every sum is exact in float64. Positions are in microdegrees, times in seconds from START.
"""

import hashlib
import threading
from collections import namedtuple
from datetime import datetime, timedelta
from functools import cache
from pathlib import Path

import netCDF4
import numpy as np
import xarray

START = datetime(2020, 6, 13)  # tiles of all three sizes end six days later
HOUR, DAY = 3600, 86400
DAYS = 12  # several time buckets
TAG = 2048  # value // TAG is the write's tag
GRANULE = 36 * HOUR
NETCDF = threading.Lock()  # the library is not thread-safe

Dataset = namedtuple("Dataset", "geometry units degrees first_step options")
DATASETS = {
    "a": Dataset("grid", 24, 6, 0, []),
    "b": Dataset("grid", 24, 9, 6 * HOUR, ["--halo-km", "1000", "--halo-time", "12h"]),
    "s": Dataset("swath", 8, None, None, ["--halo-km", "800", "--halo-time", "12h"]),
    "m": Dataset("timeless", 1, 10, 0, ["--timeless"]),
    "p": Dataset("grid", 24, 10, 0, []),  # only scenarios write to it
}

# The sizes of the grids' tiles, of which a seed picks one row. The swath and the timeless grid have base tiles.
SIZES = ("base", "long", "longest")
LAYOUTS = [
    dict(a="long", b="long", p="longest"),
    dict(a="long", b="longest", p="base"),
    dict(a="longest", b="base", p="long"),
    dict(a="base", b="long", p="longest"),
]

# Units of the same `shape` have the same positions.
Cells = namedtuple("Cells", "shape lat lon time value dropped")


def iso(seconds):
    return (START + timedelta(seconds=int(seconds))).isoformat()


def step_time(name, unit):
    return DATASETS[name].first_step + unit * 12 * HOUR


def unit_at(name, seconds):
    return {"grid": seconds // (12 * HOUR), "swath": seconds // GRANULE, "timeless": 0}[DATASETS[name].geometry]


def granule_name(unit):
    return f"granule-{unit}.nc"


def axes(name):
    step = DATASETS[name].degrees
    return np.arange(-90 + step / 2, 90, step), np.arange(-180 + step / 2, 180, step)


def _as_in_file(name, unit, tag):
    """Latitudes, longitudes, times and values, in rows and columns."""
    if DATASETS[name].geometry == "swath":
        random = np.random.default_rng([unit, tag])
        lat = np.degrees(np.arcsin(random.uniform(-1, 1, (20, 30))))
        lon = random.uniform(-179.9, 179.9, lat.shape)
        lat[0, : tag % 4] = np.nan
        time = np.sort(random.integers(0, GRANULE, (20, 1)), axis=0) + unit * GRANULE + np.zeros(lat.shape, int)
    else:
        lat, lon = np.meshgrid(*axes(name), indexing="ij")
        time = np.full(lat.shape, step_time(name, unit))
    index = np.arange(lat.size).reshape(lat.shape)
    value = np.where((index + tag) % 17 == 0, np.nan, tag * TAG + (index * 5 + unit * 7 + tag) % TAG)
    return lat, lon, time, value


@cache
def cells(name, unit, tag):
    lat, lon, time, value = _as_in_file(name, unit, tag)
    kept = np.isfinite(lat)
    lat, lon = (np.rint(degrees[kept] * 1e6).astype(np.int64) for degrees in (lat, lon))
    shape = (name, unit, tag) if DATASETS[name].geometry == "swath" else (name, 0, 0)
    return Cells(shape, lat, lon, time[kept], value[kept], int((~kept).sum()))


def fingerprint(values: np.ndarray) -> str:
    """Tells any two arrays apart. The figures before the hash hint at how they differ."""
    flat = np.ravel(values).astype("f8")
    missing = np.isnan(flat)
    flat[missing] = np.nan
    return (
        f"{flat.size} values, {missing.sum()} missing, sum {np.nansum(flat)}, {hashlib.sha256(flat).hexdigest()[:16]}"
    )


def fingerprint_of_cells(units: list[Cells]) -> str:
    """Of the positions, times and values, in whatever order they come."""
    table = np.concatenate([np.zeros((4, 0)), *([c.value, c.lon, c.lat, c.time] for c in units)], axis=1)
    return fingerprint(table[:, np.lexsort(table)])


def exported_cells(path: Path) -> Cells:
    with NETCDF, xarray.open_dataset(path) as file:
        return cells_of(file)


def cells_of(dataset: xarray.Dataset) -> Cells:
    value = dataset["v"].load()
    lat, lon = (np.rint(dataset[axis].broadcast_like(value).values.ravel() * 1e6) for axis in ("lat", "lon"))
    dates = dataset["time"].broadcast_like(value).values.ravel() if "time" in dataset else np.datetime64(START)
    seconds = (dates - np.datetime64(START)) / np.timedelta64(1, "s") + np.zeros(lat.size)
    return Cells(None, lat, lon, seconds, value.values.ravel(), 0)


def write_files(folder, name, units, tag):
    """The files of one ingest: one for each granule, or for every two steps."""
    folder.mkdir(parents=True)
    geometry = DATASETS[name].geometry
    parts = [[unit] for unit in units] if geometry == "swath" else [units[i : i + 2] for i in range(0, len(units), 2)]
    paths = [folder / (granule_name(part[0]) if geometry == "swath" else f"{name}-{part[0]}.nc") for part in parts]
    for path, part in zip(paths, parts, strict=False):
        with NETCDF, netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as file:
            _fill(file, name, part, tag)
    return paths


def _fill(file, name, units, tag):
    def variable(key, dimensions, values, **attributes):
        for dimension, length in zip(dimensions, np.shape(values), strict=False):
            if dimension not in file.dimensions:
                file.createDimension(dimension, length)
        file.createVariable(key, "f8", dimensions).setncatts(attributes)
        file[key][:] = values

    geometry = DATASETS[name].geometry
    lat, lon, time, value = _as_in_file(name, units[0], tag)
    since = f"seconds since {START}"
    if geometry == "swath":
        variable("lat", ("line", "pixel"), lat, units="degrees_north")
        variable("lon", ("line", "pixel"), lon, units="degrees_east")
        variable("time", ("line",), time[:, 0], units=since)
        variable("v", ("line", "pixel"), value, units="1", coordinates="time lat lon")
        return
    variable("lat", ("lat",), lat[:, 0], units="degrees_north")
    variable("lon", ("lon",), lon[0], units="degrees_east")
    if geometry == "timeless":
        variable("v", ("lat", "lon"), value, units="1")
    else:
        variable("time", ("time",), [step_time(name, unit) for unit in units], units=since)
        variable("v", ("time", "lat", "lon"), [_as_in_file(name, unit, tag)[3] for unit in units], units="1")


def write_daily_grid(path, values: np.ndarray) -> None:
    """A large file for a dataset that the judge does not follow: the globe at half a degree, daily from START."""
    coordinates = [
        ("time", np.arange(len(values)), f"days since {START}"),
        ("lat", np.arange(-89.75, 90, 0.5), "degrees_north"),
        ("lon", np.arange(-179.75, 180, 0.5), "degrees_east"),
    ]
    with NETCDF, netCDF4.Dataset(path, "w") as file:
        for name, points, units in coordinates:
            file.createDimension(name, len(points))
            file.createVariable(name, "f8", (name,))[:] = points
            file[name].units = units
        file.createVariable("v", "f4", ("time", "lat", "lon"))[:] = values
