"""The methods that the client takes in xarray's place give xarray's answer, in each form that it has."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from harness.notebook_data import grid

CENTURIES = xr.date_range("0001-01-01", periods=25, freq="25YS", calendar="noleap", use_cftime=True)


@pytest.fixture(scope="module")
def data():
    days = pd.date_range("2020-01-01", periods=6)
    return {
        "days": grid(1, ["v"], [0, 10, 20], np.arange(0, 360, 60), time=days),
        "centuries": grid(2, ["v"], [0, 10], [0, 10], time=CENTURIES),
        "gauge": grid(3, ["v"], [9, 11], [59, 61], time=days),
    }


@pytest.mark.parametrize(
    ("name", "formula"),
    [
        ("days", "x.interp(lat=x.lat[:-1] + 5)"),
        ("days", "x.interp(lat=x.lat[0] + 2.5)"),
        ("days", "x.interp(lon=(x.lon - 170) % 360, method='nearest')"),
        ("days", "x.interp(time=x.time[:-1] + np.timedelta64(6, 'h'))"),
        ("days", "x.fillna(0).polyfit('time', 1, None, 1e-20).polyfit_coefficients"),
        ("centuries", "x.polyfit('time', 1).polyfit_coefficients * xr.DataArray([1e18, 1], dims='degree')"),
        ("centuries", "x.interp(time=x.time.values[-3:-1] + pd.Timedelta(days=999).to_pytimedelta())"),
        ("centuries", "x.interp(time=x.time.values[-3] + pd.Timedelta(days=999).to_pytimedelta())"),
        ("centuries", "x.interpolate_na('time')"),
    ],
)
def test_a_form_gives_xarrays_answer(store, data, name, formula):
    found, wanted = (eval(formula, globals() | {"x": each[name].v}) for each in (store, data))
    xr.testing.assert_allclose(found.compute().reset_coords(drop=True), wanted.reset_coords(drop=True))


def test_a_condition_without_a_partner_is_false_by_every_road(store):
    wet = (store["gauge"].v >= 0).max("time").match_cell(store["days"].v)
    values = wet.values
    assert values.dtype == bool and values.sum() == 6
    assert wet.mean().compute() == wet.mean().values == wet.agg(share="mean").compute().share == values.mean()
    assert xr.apply_ufunc(lambda each: each * 1.0, wet, dask="parallelized").sum() == 6
