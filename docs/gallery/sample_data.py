"""The gallery's input: small made-up datasets, with the shapes and gaps of real ones."""

import numpy as np
import pandas as pd
import xarray as xr

import trixel as tx


def load(store: tx.Store) -> dict[str, xr.Dataset]:
    """Ingests the datasets, and returns them by name."""
    makers = {"obs": _obs, "ocean": _ocean, "model": _model, "rain": _rain, "forest": _forest, "scenes": _scenes}
    datasets = {name: make(np.random.default_rng(1)).astype("f4") for name, make in makers.items()}
    for name, data in datasets.items():
        store.ingest(name, data, create=True, timeless="time" not in data.dims)
    return datasets


def _noise(random: np.random.Generator, count: int, **axes: object) -> list[xr.DataArray]:
    empty = xr.DataArray(0.0, axes, list(axes))
    return [empty + random.normal(size=empty.shape) for _ in range(count)]


def _bump(x: xr.DataArray, centre: float, width: float) -> xr.DataArray:
    return np.exp(-(((x - centre) / width) ** 2))


def _obs(random: np.random.Generator) -> xr.Dataset:
    """Ten years of daily weather on land. The north warms fastest, and the south is dry."""
    days = pd.date_range("2011", "2020-12-31")
    a, b = _noise(random, 2, time=days, lat=np.arange(45.25, 53, 0.5), lon=np.arange(10.25, 22, 0.5))
    north, years = (a.lat - 45) / 8, a.time.dt.year - 2011
    tas = 2 * a + 284 - 6 * north - 11 * np.cos((a.time.dt.dayofyear - 15) / 58.1) + 0.3 * north * years
    pr = 5 * (b - 0.8 + north + 0.5 * _bump(a.lon, 14, 2)).clip(0) ** 1.5
    weather = xr.Dataset({"tas": tas.assign_attrs(units="K"), "pr": pr.assign_attrs(units="mm/d")})
    return weather.assign(snow=(10 * (280 - tas)).clip(0, 100)).where(a.lat - a.lon < 40)


def _ocean(random: np.random.Generator) -> xr.Dataset:
    """Thirty years of the tropical Pacific, whose longitudes pass 180 degrees."""
    months = pd.date_range("1991", "2020-12", freq="MS")
    (a,) = _noise(random, 1, time=months, lat=np.arange(-9.0, 10, 2), lon=np.arange(161.0, 260, 2))
    years = a.time.dt.year + a.time.dt.month / 12
    nino = (np.sin(years * 1.7) + 0.8 * np.sin(years * 1.1)) * _bump(a.lat, 0, 8) * _bump(a.lon, 225, 50)
    return xr.Dataset({"sst": a + 300 + np.sin(2 * np.pi * years) + nino})


def _model(random: np.random.Generator) -> xr.Dataset:
    """Two jets, and waves that carry momentum to them. Latitudes descend, as in ERA5."""
    axes = {"plev": np.arange(1000.0, 0, -100), "lat": np.arange(90.0, -91, -5), "lon": np.arange(0.0, 360, 5)}
    a, b = _noise(random, 2, time=pd.date_range("2020-01-01", periods=16, freq="6h"), **axes)
    jet = _bump(abs(a.lat), 40, 15) * _bump(a.plev, 250, 350)
    wave = 12 * jet * np.sin(np.radians(5 * a.lon + 4 * abs(a.lat)) - a.time.dt.day)
    return xr.Dataset({"u": a + 35 * jet + wave, "v": b + wave * np.sign(a.lat) * (50 - abs(a.lat)) / 20})


def _rain(random: np.random.Generator) -> xr.Dataset:
    """Hourly tropical showers, most of them in the afternoon."""
    hours = pd.date_range("2020-07-01", periods=96, freq="h")
    (a,) = _noise(random, 1, time=hours, lat=np.arange(-18.0, 20, 4), lon=np.arange(-178.0, 180, 4))
    return xr.Dataset({"rate": (a + 0.5 * np.cos(np.radians(15 * (a.time.dt.hour - 16) + a.lon))).clip(0)})


def _forest(random: np.random.Generator) -> xr.Dataset:
    """Tree cover in percent, and the year of its loss, or 0."""
    a, b, c = _noise(random, 3, lat=np.arange(-9.99, -6, 0.02), lon=np.arange(-59.99, -56, 0.02))
    year = np.floor(2012 + 5 * b)
    return xr.Dataset({"cover": (60 + 25 * a).clip(0, 100).round(), "loss": year.where((c > 1) & (year <= 2020), 0)})


def _scenes(random: np.random.Generator) -> xr.Dataset:
    """A summer's images of fields, with bright clouds and missing pixels."""
    passes = pd.date_range("2020-05-01", periods=12, freq="10D")
    a, b = _noise(random, 2, time=passes, lat=48 + np.arange(48) / 1000, lon=2 + np.arange(72) / 1000)
    fields = np.sin(3 * np.floor(a.lat * 120) ** 2 + 7 * np.floor(a.lon * 90) ** 2)
    ndvi, red = 0.02 * a + 0.5 + 0.3 * fields, 0.002 * b + 0.1 - 0.05 * fields
    return xr.Dataset({"ndvi": ndvi.where(b < 0.5, 0), "red": red.where(b < 0.5, 0.8)}).where(b > -1.5)
