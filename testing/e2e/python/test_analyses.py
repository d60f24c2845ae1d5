"""Whole analyses, each as one job, against the same analysis in xarray.

The nodes round once where numpy rounds often, so these agree to twelve digits. `answers/` checks the nodes' bits.
"""

import numpy as np
import pytest
import xarray as xr

import trixel as tx
from harness.notebook_data import BASINS

MAP = ["lat", "lon"]
pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def weights(x):
    return np.cos(np.radians(x.lat))


# Each is a dataset, the analysis, and its form in xarray where that differs.
ANALYSES = {
    "the cells": ("rain", lambda d: d.rate.resample(time="step").max(), lambda d: d.rate),
    "a map": ("obs", lambda d: d.tas.mean("time")),
    "a series": ("obs", lambda d: d.tas.sel(time="2001", lon=slice(170, 190)).median(MAP)),
    "a hovmoeller": ("obs", lambda d: d.tas.sel(lat=slice(0, 10)).mean("lat")),
    "zonal means on levels": ("model", lambda d: d.mean("lon")),
    "some levels": ("model", lambda d: d.u.sel(plev=[25000, 85000]).max(["time", *MAP])),
    "pooled levels": ("model", lambda d: d.u.sel(plev=slice(85000, 50000)).std(["time", "plev"], ddof=1)),
    "a level against all": ("model", lambda d: (d.u - d.u.sel(plev=85000)).min("time")),
    "unlike dimensions": ("model", lambda d: d.assign(low=d.u.sel(plev=85000)).count()),
    "seasons": ("obs", lambda d: d.resample(time="QS-DEC").sum()),
    "pentads": ("obs", lambda d: d.pr.resample(time="5D").var(ddof=4)),
    "a climatology": ("obs", lambda d: d.tas.groupby("time.dayofyear").mean("time")),
    "a percentile": ("obs", lambda d: d.pr.groupby("time.month").quantile(0.9, method="hazen")),
    "odd days": ("obs", lambda d: d.tas.where(d.time.dt.day % 2 == 1).mean("time")),
    "after a date": ("obs", lambda d: d.tas.where(d.time >= np.datetime64("2001-03-04")).count("time")),
    "a direction": ("model", lambda d: np.arctan2(d.v, d.u).max(["time", "plev"])),
    "area weights": (
        "obs",
        lambda d: d.tas.mean(MAP, weights=weights(d)),
        lambda d: d.tas.weighted(weights(d)).mean(MAP),
    ),
    "eddy fluxes": ("model", lambda d: d.u.cov(d.v, "lon", ddof=1), lambda d: xr.cov(d.u, d.v, "lon")),
    "a correlation": ("obs", lambda d: d.tas.corr(d.pr, "time"), lambda d: xr.corr(d.tas, d.pr, "time")),
    "classes": (
        "model",
        lambda d: d.u.sel(plev=85000).groupby(tx.by("v", d.v, bins=[0, 8, np.inf])).count(["time", "plev"]),
        lambda d: xr.concat(
            [d.u[:, 0].where((d.v >= v) & (d.v < v + 8)).count().assign_coords(v=v) for v in (0, 8)], "v"
        ),
    ),
    "hours of months": (
        "rain",
        lambda d: d.rate.sel(time="2015-02").groupby("time.hour", time="MS").mean(MAP),
        lambda d: (
            d.rate.sel(time="2015-02")
            .groupby("time.hour")
            .mean(...)
            .reindex(hour=range(24))
            .expand_dims(time=[np.datetime64("2015-02-01", "ns")])
        ),
    ),
}


def anomalies(d):
    normal = d.tas.sel(time=slice("2000", "2001")).groupby("time.month").mean()
    return (d.tas.groupby("time.month") - normal).resample(time="YS").mean()


def yearly(d):
    return d.tas.resample(time="YS").mean()


def change(d):
    first, last = (d.tas.sel(time=year).mean("time") for year in ("2000", "2002"))
    return last - (first.match_cell(last) if isinstance(d, tx.Dataset) else first)


# These take stages.
ANALYSES |= {
    "anomalies": ("obs", anomalies),
    "an index": ("obs", lambda d: anomalies(d).sel(lat=slice(-5, 15), lon=slice(170, 190)).mean(MAP)),
    "a mean of means": ("rain", lambda d: d.rate.resample(time="1D").mean().resample(time="MS").mean()),
    "a part of a result": ("obs", lambda d: yearly(d.sel(time=slice("2000-03", None))).sel(time=slice(None, "2001"))),
    "one month": ("obs", lambda d: d.groupby("time.month").max().sel(month=7)),
    "a cycle that is kept": ("obs", lambda d: d.tas.groupby("time.dayofyear").mean().max(MAP)),
    "a cycle that is pooled": ("obs", lambda d: d.pr.groupby("time.month").mean().std("month")),
    "levels that are kept": ("model", lambda d: d.u.mean("lon").max("time")),
    "columns that are kept": ("obs", lambda d: d.tas.mean("lat").max("time")),
    "a change": ("obs", change),
    "eddies": (
        "model",
        lambda d: ((d.u - d.u.mean("lon").match_cell(d)) ** 2).mean("time"),
        lambda d: ((d.u - d.u.mean("lon")) ** 2).mean("time"),
    ),
    "a trend": (
        "obs",
        lambda d: yearly(d).slope(yearly(d).time.dt.year, "time"),
        lambda d: (yearly(d)[2] - yearly(d)[0]) / 2,
    ),
    "a rolling mean": (
        "obs",
        lambda d: d.tas.mean(MAP).match_window(d.tas.mean(MAP), rows=0, columns=0, within="2D", reduce="mean"),
        lambda d: d.tas.mean(MAP).rolling(time=5, center=True, min_periods=1).mean(),
    ),
}


@pytest.mark.parametrize("name", ANALYSES)
def test_an_analysis_agrees_with_xarray(store, data, name):
    dataset, *forms = ANALYSES[name]
    lazy, expected = forms[0](store[dataset]), forms[-1](data[dataset])
    result = lazy.compute()
    xr.testing.assert_allclose(result.reset_coords(drop=True), expected.reset_coords(drop=True), rtol=1e-12, atol=1e-12)
    opened = lazy.open()
    xr.testing.assert_equal(opened[result.name] if isinstance(lazy, tx.Array) else opened, result)
    if isinstance(lazy, tx.Array):
        assert lazy.dims == result.dims
    else:
        assert {name: each.dims for name, each in lazy.data_vars.items()} == {
            name: result[name].dims for name in result
        }
    for name, values in lazy.coords.items():
        np.testing.assert_array_equal(values, result[name])
    assert f"lazy values of {dataset}" in lazy._repr_html_() or "<table>" in lazy._repr_html_()


def test_a_swath_is_grouped_by_the_cells_of_a_grid(store, data):
    result = store["track"].wind.groupby(tx.grid(store["land"].sel(lat=slice(42, 44)))).count().compute()
    edges = np.arange(41.5, 45) - 1e-9, np.arange(-5.5, 9) - 1e-9
    np.testing.assert_array_equal(result, np.histogram2d(data["track"].lat, data["track"].lon, edges)[0])


def test_no_steps_give_an_empty_result(store, tmp_path):
    lazy = store["rain"].rate.sel(time=slice("1999", "1999")).mean("lon")
    for result in (lazy.open(), lazy.submit().result(), xr.load_dataset(lazy.download(tmp_path / "none.nc"))):
        assert result.rate.values.shape == (0, 20)
    assert lazy.download(tmp_path / "none.csv").read_text() == "time,lat,rate\n"
    assert xr.open_zarr(lazy.download(tmp_path / "none.zarr"), consolidated=False).rate.shape == (0, 20)


def test_a_written_job_is_a_stage_too(store, data):
    written = store.query(anomalies(store["obs"]).to_job())
    np.testing.assert_allclose(written.tas.max("time").compute(), anomalies(data["obs"]).max("time"), atol=1e-12)


def test_regions_keep_their_labels_through_a_stage(store):
    daily = store["rain"].rate.groupby(tx.regions(BASINS), time="1D").mean()
    for pick in ({}, {"region": ["=Rhône"]}):
        xr.testing.assert_equal(daily.sel(pick).max("time").compute(), daily.compute().sel(pick).max("time"))


def test_regridding_to_a_grid_and_to_points(store, data):
    result = store["cloud"].mask.regrid(store["rain"], "bilinear").compute()
    np.testing.assert_allclose(result, data["cloud"].mask.interp(lat=data["rain"].lat, lon=data["rain"].lon))
    paris = {
        "type": "Feature",
        "properties": {"name": "Paris"},
        "geometry": {"type": "Point", "coordinates": [2.35, 48.85]},
    }
    at_station = store["rain"].rate.regrid(paris, "nearest").compute().sel(region="Paris")
    np.testing.assert_array_equal(at_station, data["rain"].rate.sel(lat=48.85, lon=2.35, method="nearest"))


def test_anomalies_on_a_curvilinear_grid(store):
    y, x = np.mgrid[:6, :7]
    places = {"lat": (("y", "x"), 40 + y + 0.1 * x), "lon": (("y", "x"), x + 0.2 * y)}
    values = ("time", "y", "x"), np.random.default_rng(1).random((36, 6, 7))
    data = xr.Dataset({"tas": values}, places | {"time": xr.date_range("2000", periods=36, freq="MS")})
    store.ingest("rotated", data, create=True)
    for analysis in (anomalies, lambda d: anomalies(d).max("time")):
        np.testing.assert_allclose(analysis(store["rotated"]).compute(), analysis(data), atol=1e-12)
