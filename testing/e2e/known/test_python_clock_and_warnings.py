"""Where the Python client still goes by an end stamp or an earlier index, or keeps a warning back."""

import contextlib
import warnings

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.known import known_bug, promise
from harness.notebook_data import grid

EDGES = pd.date_range("2020-01-01", periods=4, freq="MS")


@pytest.fixture
def store(federation):
    env = federation(1, 1).cluster.env()
    with tx.connect(env["TRIXEL_URL"], env["TRIXEL_TOKEN"]) as store:
        yield store


@pytest.mark.parametrize(
    "times_of",
    [
        pytest.param(lambda x: xr.where(x > 8, 1, 0).time, marks=known_bug("B1160"), id="B1160"),
        pytest.param(lambda x: x.time.astype("datetime64[s]"), marks=known_bug("B1425"), id="B1425"),
    ],
)
def test_the_months_of_what_a_function_gives_are_those_that_its_means_cover(store, times_of):
    means = grid(1, ["v"], [0, 10], [0, 10], time=EDGES[1:])
    means["time_bnds"] = ("time", "ends"), np.stack([EDGES[:-1], EDGES[1:]], 1)
    means.time.attrs["bounds"], means.v.attrs["cell_methods"] = "time_bnds", "time: mean"
    store.ingest("means", means, create=True)
    months = times_of(store["means"].v).dt.month.values.tolist()
    promise(months == [1, 2, 3], months)


@known_bug("B1270")
def test_a_match_in_a_stage_warns_of_absent_partners(store):
    for name, steps in ("rain", EDGES), ("cloud", EDGES + pd.Timedelta("15min")):
        store.ingest(name, grid(1, ["v"], [0, 10], [0, 10], time=steps), create=True)
    clear = (rain := store["rain"].v).where(store["cloud"].v.match_cell(rain) != 1)
    with warnings.catch_warnings(record=True, action="always") as caught:
        (rain - clear.mean("time")).max().compute()
    promise(any(each.category is tx.CoverageWarning for each in caught), "no warning")


@known_bug("B1444")
def test_the_size_of_an_earlier_index_does_not_meet_later_steps(store):
    ones = xr.ones_like(grid(1, ["v"], [0, 10], [0, 10], time=EDGES))
    store.ingest("ones", ones.isel(time=[0, 1]), create=True)
    mean = (x := store["ones"].v).sum() / x.time.to_index().size
    store.ingest("ones", ones.isel(time=[2, 3]))
    with contextlib.suppress(tx.Refused):
        promise(float(mean) == 4, mean)
