"""Small datasets for the tests of the Python client, as xarray holds them.

Their values are multiples of 1/4, so that numpy's sums are exact too, and means can be compared bit for bit.
"""

import numpy as np
import pandas as pd
import xarray as xr

from .cluster import concurrently

LATITUDE = {"units": "degrees_north"}
LONGITUDE = {"units": "degrees_east"}
FLAGS = {"long_name": "Cloud <b>mask</b>", "flag_values": np.int8([0, 1]), "flag_meanings": "clear cloudy"}


def grid(seed, names, lat, lon, **others):
    coords = {**others, "lat": ("lat", np.float64(lat), LATITUDE), "lon": ("lon", np.float64(lon), LONGITUDE)}
    empty = xr.Dataset(coords=coords)
    random, shape = np.random.default_rng(seed), [empty.sizes[name] for name in coords]
    values = {name: np.where(random.random(shape) < 0.1, np.nan, random.integers(0, 64, shape) / 4) for name in names}
    return empty.assign({name: (list(coords), each) for name, each in values.items()})


def swath(seed, start="2015-01-30", count=400):
    random = np.random.default_rng(seed)
    coords = {
        "time": ("obs", pd.date_range(start, periods=count, freq="7min")),
        "lat": ("obs", random.uniform(41, 49, count).round(3), LATITUDE),
        "lon": ("obs", random.uniform(-4, 7, count).round(3), LONGITUDE),
    }
    return xr.Dataset({"wind": ("obs", random.integers(0, 64, count) / 4)}, coords)


def datasets():
    hours = pd.date_range("2015-01-30T03", periods=24, freq="6h")
    days = pd.date_range("2000-01-01", "2002-12-31")
    rain = grid(1, ["rate"], np.arange(40.25, 50, 0.5), np.arange(-4.75, 8, 0.5), time=hours)
    rain.rate.attrs = {"units": "mm/h", "long_name": "Rain rate"}
    rain.attrs = {"title": "Rain over France"}
    cloud = grid(2, ["mask"], np.arange(40, 51), np.arange(-5, 9), time=hours + pd.Timedelta("10min"))
    cloud["mask"] = (cloud.mask > 8).astype("i1").assign_attrs(FLAGS)
    plev = ("plev", [85000.0, 50000.0, 25000.0], {"units": "Pa"})
    days_360 = xr.date_range("2000-02-01", periods=45, calendar="360_day")
    return {
        "rain": rain,
        "cloud": cloud,
        "obs": grid(3, ["tas", "pr"], [-10, 0, 10, 20], [160, 170, 180, 190, 200], time=days),
        "model": grid(4, ["u", "v"], np.arange(90, -91, -30), np.arange(0, 360, 45), time=hours[:4], plev=plev),
        "land": grid(5, ["height"], np.arange(40, 51), np.arange(-5, 9)),
        "d360": grid(6, ["tas"], [0, 1], [0, 1], time=days_360),
        "track": swath(7),
    }


def load(cluster, folder, data):
    def load_one(name):
        path = folder / f"{name}.nc"
        cluster.json("dataset", "create", name, like=path, timeless="time" not in data[name].coords or None)
        cluster.json("ingest", name, path)

    for name, dataset in data.items():
        dataset.to_netcdf(folder / f"{name}.nc")
    # First, so that the version before the newest has rain.
    concurrently(load_one, data.keys() & {"rain"})
    concurrently(load_one, data.keys() - {"rain"})


def box(south, north, west, east, **properties):
    ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
    return {"type": "Feature", "properties": properties, "geometry": {"type": "Polygon", "coordinates": [ring]}}


BASINS = {
    "type": "FeatureCollection",
    "features": [box(41, 45, -3, 2, name="Garonne", code=7), box(44, 49, 1, 7, name="=Rhône", code=3)],
}
