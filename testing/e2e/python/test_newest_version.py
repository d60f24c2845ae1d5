"""A result is of one version, and that is the newest. What cannot be is refused."""

import time

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.notebook_data import grid

DAYS = pd.date_range("2020-01-01", periods=30)
OLD, NEW = (grid(seed, ["v"], [1, 2, 3], [4, 5, 6, 7], time=DAYS) for seed in (1, 2))
EAGER = {
    "classes": lambda x: x.groupby(np.floor(x.max("time") / 1.1).rename("class")).count(),
    "fractions": lambda x: x.groupby(x.max(["lat", "lon"]).rename("peak")).sum(),
    "dropped": lambda x: x.where(x.mean(["lat", "lon"]) > 8, drop=True).mean("time"),
    "picked": lambda x: x.isel(time=x.sum(["lat", "lon"]).argmax("time")) * 2,
}


@pytest.fixture(scope="module")
def data():
    return {}


@pytest.fixture
def name(request):
    return request.node.name[5:].replace("[", "_").replace("]", "")[-60:].strip("_")


def beyond_rebuilding(x):
    """xarray's functions give its own class, which does not know how it was made."""
    return xr.where(xr.ones_like(x, bool), x, 0)


def assert_same(found, wanted):
    xr.testing.assert_allclose(found.compute().reset_coords(drop=True), wanted.reset_coords(drop=True))


def test_replaced_cells_are_read_by_every_road(store, name):
    store.ingest(name, OLD, create=True)
    x, view = store[name].v, store.at(store.version)[name].v
    store.ingest(name, NEW)
    for step in (
        lambda x: x.rolling(time=3).mean().max("time"),
        lambda x: x.isel(time=[2, 5]),
        lambda x: xr.apply_ufunc(np.cbrt, x, dask="parallelized").sum(),
    ):
        assert_same(step(x), step(NEW.v))
        assert_same(step(view), step(OLD.v))


def test_an_ingest_outside_the_selection_changes_nothing(store, name):
    store.ingest(name, OLD.isel(time=slice(10, 20)), create=True)
    x = beyond_rebuilding(store[name].v.sel(time=slice("2020-01-11", "2020-01-20")))
    store.ingest(name, OLD.isel(time=[*range(10), *range(20, 30)]))
    assert_same(x.mean("time"), OLD.v[10:20].mean("time"))
    assert_same(xr.apply_ufunc(np.cbrt, x, dask="parallelized"), np.cbrt(OLD.v[10:20]))


@pytest.mark.parametrize("late", [0, 15, 29])
def test_a_new_step_within_the_selection_is_never_left_out(store, name, late):
    store.ingest(name, OLD.drop_isel(time=late), create=True)
    x = beyond_rebuilding(store[name].v.sel(time="2020-01")).sum("time")
    store.ingest(name, OLD.isel(time=[late]))
    with pytest.raises(tx.Refused, match="Take it again"):
        x.compute()


@pytest.mark.parametrize("step", EAGER)
def test_values_that_a_step_has_read_must_still_hold(store, name, step):
    store.ingest(name, OLD, create=True)
    x = beyond_rebuilding(EAGER[step](store[name].v))
    store.ingest(f"{name}_", NEW, create=True)
    assert_same(x, EAGER[step](OLD.v))
    store.ingest(name, NEW)
    with pytest.raises(tx.Refused, match="Take it again"):
        x.compute()


def test_cells_open_again_once_their_export_has_expired(cluster):
    cluster.json("retention", keep_jobs="1s")
    with tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"]) as store:
        store.ingest("days", OLD, create=True)
        held = store.cells("days").v
        first = held[0].values
        time.sleep(11)
        np.testing.assert_array_equal(store.cells("days").v[0].values, first)
        np.testing.assert_array_equal(held.values, OLD.v.values)
