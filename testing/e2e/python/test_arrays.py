"""Selections, expressions, joins and reductions mean what xarray's do."""

import copy
import datetime
import operator
import warnings

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx


@pytest.mark.parametrize(
    ("label", "expected"),
    [
        (slice("2015", "2024"), ["2015-01-01", "2025-01-01"]),
        ("2015-12", ["2015-12-01", "2016-01-01"]),
        ("2015-02-01T06", ["2015-02-01T06:00:00", "2015-02-01T07:00:00"]),
        ("2015-02-01 06:30-01:30", ["2015-02-01T08:00:00", "2015-02-01T08:01:00"]),
        (datetime.date(2016, 2, 29), ["2016-02-29", "2016-03-01"]),
        (np.datetime64("2015-02-01", "ns"), ["2015-02-01", "2015-02-01T00:00:00.001"]),
        (slice(None, pd.Timestamp("2015-02-01T01:00+01:00")), ["2015-01-30", "2015-02-01T00:00:00.001"]),
        (slice("2015-02", None), ["2015-02-01", "2015-02-01T00:00:00.001"]),
    ],
)
def test_slices_of_time_include_both_ends(store, label, expected):
    assert store["track"].wind.sel(time=label).mean().to_job()["time"] == expected


def test_dates_are_in_the_datasets_calendar(store, data):
    result = store["d360"].tas.sel(time=slice("2000-02-29", "2000-02")).resample(time="1D").max(["time", "lat", "lon"])
    xr.testing.assert_equal(result.compute(), data["d360"].tas[28:30].max(["lat", "lon"]))


@pytest.mark.parametrize(
    ("dataset", "labels", "edges"),
    [
        ("cloud", {"lat": slice(45, 42), "lon": slice(355, 3)}, [42, 45.000001, -5, 3.000001]),
        ("rain", {"lat": slice(42, 45), "lon": slice(-2, 3)}, [42, 45, -2, 3]),
        ("track", {"lat": slice(42, 100), "lon": slice(-2, 180)}, [42, 90, -2, -179.999999]),
        ("obs", {"lat": slice(None, 5), "lon": slice(175, None)}, [-10, 5, 175, -159.999999]),
        ("model", {"lat": 90, "lon": slice(0, 360)}, [89.999999, 90, -180, 180]),
    ],
)
def test_slices_of_space_include_both_ends(store, dataset, labels, edges):
    assert list(store[dataset].sel(**labels).mean().to_job()["region"].values()) == edges


def test_any_two_selections_hold_the_cells_that_both_do(store, data, random):
    model, u = store["model"].u.sel(plev=50000), data["model"].u.sel(plev=50000)
    for _ in range(40):
        lazy, inside = model, xr.ones_like(u, bool)
        for _ in range(2):
            south, north = sorted(15 * random.integers(-6, 7, 2))
            west, width = 22.5 * random.integers(-20, 20), 22.5 * random.integers(0, 17)
            lazy = lazy.sel(lat=slice(north, south), lon=slice(west, west + width))
            inside &= (south <= u.lat) & (u.lat <= north) & ((u.lon - west) % 360 <= width)
        try:
            with warnings.catch_warnings(action="ignore"):
                assert lazy.count().compute() == u.where(inside).count()
        except tx.Refused as refusal:
            assert not inside.any() or "no single range" in refusal.message


def test_random_arithmetic_keeps_its_order(store, data, random):
    def draw(depth):
        if depth == 0:
            constant = random.choice([-3, 0.1, 7])
            return [lambda x: x, lambda x: x.lat + 0 * x, lambda x: constant * x][random.integers(3)]
        left, right = draw(depth - 1), draw(random.integers(depth))
        apply = random.choice([operator.add, operator.sub, operator.mul, np.minimum, lambda a, b: -a / (abs(b) + 1)])
        return lambda x: apply(left(x), right(x))

    formulas = {f"f{i}": draw(4) for i in range(30)}
    result = store["rain"].rate.agg(**{name: lambda v, f=f: f(v).max() for name, f in formulas.items()}).compute()
    assert {name: result[name].item() for name in formulas} == {
        name: formula(data["rain"].rate).max().item() for name, formula in formulas.items()
    }


@pytest.mark.parametrize(
    "formula",
    [
        lambda x: x.where((x > 2) & ~(x > 9) | (x.lon < 0)).mean(),
        lambda x: x.where(x.lat > 45, -1).sum(),
        lambda x: (x.where(x > 3) ** 2).where(lambda y: y < 100).sum(),
        lambda x: x.isnull().sum(),
        lambda x: x.isin(np.arange(0, 600, 0.75)).sum(),
        lambda x: x.where((x > 3) == (x < 9)).count(),
        lambda x: (np.float32(0.25) < x).sum(),
        lambda x: np.sqrt(np.floor(x)).max() - np.maximum(x, 1).min(),
        lambda x: x.quantile(0.3, method="inverted_cdf"),
    ],
)
def test_expressions_agree_with_xarray(store, data, formula):
    assert formula(store["rain"].rate).compute().item() == formula(data["rain"].rate).item()


def test_two_levels_of_a_grid_combine(store, data):
    def shear(model):
        return (model.u.sel(plev=25000) - model.u.sel(plev=85000)).mean()

    assert shear(store["model"]).compute().item() == shear(data["model"]).item()


def test_a_dataset_reduces_each_variable_in_one_job(store, data):
    def means(obs):
        return obs.assign(both=obs.tas + obs.pr).groupby("time.month").mean(["time", "lat", "lon"])

    xr.testing.assert_equal(means(store["obs"]).compute(), means(data["obs"]))


@pytest.mark.parametrize(
    ("match", "options", "join"),
    [
        ("cell", {"within": datetime.timedelta(hours=1), "direction": "backward"}, {"within": "1h"}),
        ("nearest", {"km": np.float32(40), "within": "1.5h"}, {"within": "90m"}),
        ("radius", {"km": 60, "reduce": "mean", "within": "1D"}, {"within": "1d"}),
        ("trixel", {"level": 6, "reduce": "count", "within": np.timedelta64(90, "s")}, {"within": "90s"}),
        ("window", {"rows": 0, "columns": 1, "reduce": "max"}, {}),
        ("offset", {"rows": -1, "columns": 0}, {}),
    ],
)
def test_each_match_is_the_jobs(store, match, options, join):
    rain = store["rain"].rate
    day = rain.sel(time="2015-02-01")
    lazy = (day - getattr(rain, f"match_{match}")(day, exchange=True, **options)).mean()
    assert lazy.to_job()["join"] == {"rain_2": {"dataset": "rain", "match": match, "halo": "exchange"} | options | join}
    assert lazy.to_job()["compute"] == {"rate": "mean(rain.rate - rain_2.rate)"}
    assert np.isfinite(lazy.compute())


REFUSED = {
    "share no label.*match_cell": lambda s, x: (x + s["cloud"].mask).mean(),
    "one snapshot": lambda s, x: x + s.at(s.version - 1)["rain"].rate,
    "Only a reduction": lambda s, x: s["cloud"].sel(time="2015").match_cell(x),
    "Match first": lambda s, x: (s["cloud"].mask + 1).match_cell(x),
    "no dimension 'latitude'": lambda s, x: x.mean("latitude"),
    "no dimension 'time'": lambda s, x: s["land"].sel(time="2015"),
    "no single value 850": lambda s, x: s["model"].sel(plev=850),
    "no centre": lambda s, x: x.sel(lat=45).mean(),
    "not a time": lambda s, x: x.sel(time="2015-02-30"),
    "swath has no grid": lambda s, x: s["track"].wind.mean("time"),
    "must be a number": lambda s, x: x + np.arange(3),
    "must reduce": lambda s, x: x.agg(same=lambda v: v),
    "length of time": lambda s, x: s["cloud"].match_cell(x, within=30),
    "There are: rate": lambda s, x: s["rain"]["snow"],
    "no dataset 'snow'": lambda s, x: s["snow"],
    "no version": lambda s, x: s.at(10**9)["rain"],
    "read-only": lambda s, x: s.at(1).ingest("rain", "rain.nc"),
}


@pytest.mark.parametrize("message", REFUSED)
def test_refusals_say_why(store, message):
    with pytest.raises(tx.Refused, match=message):
        REFUSED[message](store, store["rain"].rate).compute()


def test_lazy_values_are_computed_when_they_are_read(store, data):
    for lazy in (store["rain"], store["rain"].rate, store["rain"].rate.mean() > 0):
        assert isinstance(lazy, xr.DataArray | xr.Dataset) and "of rain" in repr(lazy)
    assert store["rain"].rate.mean() > 0
    np.testing.assert_array_equal(store["rain"].rate.values, data["rain"].rate.values)
    for misuse in bool, np.asarray:
        with pytest.raises(TypeError):
            misuse(store["track"].wind)


@pytest.mark.parametrize(
    "use",
    [
        lambda x: xr.where(x > 1, x, 0),
        lambda x: xr.corr(x, x),
        lambda x: xr.concat([x, x], "obs"),
        lambda x: xr.concat([x.to_dataset(), x.to_dataset()], "obs"),
        lambda x: xr.merge([x, x]),
        lambda x: xr.align(x, x),
        lambda x: xr.DataArray([1, 2], dims="k") * x,
        len,
    ],
)
def test_what_needs_a_swaths_shape_is_refused_with_a_remedy(store, use):
    with pytest.raises(tx.Refused, match=r"no shape.*compute\(\).*x\.where"):
        use(store["track"].wind)


def test_a_swaths_reduction_is_a_number(store, data):
    greatest, wanted = store["track"].wind.max(), data["track"].wind.max().item()
    assert float(greatest) == float(copy.copy(greatest)) == wanted and f"{greatest:.1f}" == f"{wanted:.1f}"
