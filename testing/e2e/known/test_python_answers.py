"""Expressions with one clear answer that the Python client refuses, or gets wrong."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.known import known_bug, promise
from harness.notebook_data import grid

DAYS = pd.date_range("2020-01-01", periods=6)

# Each formula gives a number, which should be the one beside it.
CASES = [
    pytest.param("ones.match_cell(curved.isel(time=[1, 3])).count()", 24, marks=known_bug("B1269"), id="B1269"),
    pytest.param(
        "store.job((ones * ones.lat).roll(lat=1).mean('time').rename('v').submit().id).result().v.sel(lat=0).mean()",
        20,
        marks=known_bug("B1422"),
        id="B1422",
    ),
    pytest.param("(ones.isel(time=slice(3)).__isub__(1), ones.sum())[1]", 27, marks=known_bug("B1426"), id="B1426"),
]


@pytest.mark.parametrize(("formula", "wanted"), CASES)
def test_an_expression_has_its_answer(federation, formula, wanted):
    y, x = np.mgrid[:4, :3]
    places = {"time": DAYS, "lat": (("y", "x"), 10.0 + y + 0.1 * x), "lon": (("y", "x"), x + 0.2 * y)}
    data = {
        "ones": xr.ones_like(grid(1, ["v"], [0, 10, 20], [-10, 0, 10], time=DAYS)),
        "curved": xr.Dataset({"v": (("time", "y", "x"), np.ones((6, 4, 3)))}, places),
    }
    env = federation(1, 1).cluster.env()
    with tx.connect(env["TRIXEL_URL"], env["TRIXEL_TOKEN"]) as store:
        for name, each in data.items():
            store.ingest(name, each, create=True)
        try:
            found = float(
                eval(formula, {"np": np, "xr": xr, "tx": tx, "store": store} | {name: store[name].v for name in data})
            )
        except tx.Refused as refusal:
            found = refusal
    promise(found == wanted, found)
