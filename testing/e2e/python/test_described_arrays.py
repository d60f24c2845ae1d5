"""Data in memory describes itself as its file would, and is stored even if no file could hold it."""

import os

import pandas as pd
import pytest

import trixel as tx
from harness.cluster import REPOSITORY
from harness.notebook_data import grid

DAYS = pd.date_range("2020-01-05", periods=2)


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


@pytest.fixture(autouse=True)
def with_the_command(monkeypatch):
    monkeypatch.setenv("PATH", str(REPOSITORY), prepend=os.pathsep)


def days():
    return grid(1, ["x"], [0, 1], [0, 1], time=DAYS)


def encoded(**encoding):
    data = days()
    data.x.encoding = encoding
    return data


UNWRITABLE = {
    "marks": lambda: encoded(_FillValue=-9.0, missing_value=-8.0),
    "compression": lambda: encoded(compression="unknown"),
    "names": lambda: days().assign_attrs({"a/b": "x", "_NCProperties": "x"}),
    "half": lambda: days().astype("f2"),
    "interval": lambda: days().assign_coords(m=pd.Interval(0, 1)),
}


@pytest.mark.parametrize("name", UNWRITABLE)
def test_what_xarray_cannot_write_is_stored(store, name):
    data = UNWRITABLE[name]()
    assert store.ingest(f"odd_{name}", data, create=True)["cells"] == data.x.size


def test_a_run_and_the_attributes_of_coordinates_are_those_of_the_file(store, tmp_path):
    def forecast(start="2020-01-01", medium="soil", scenario="low"):
        data = days().expand_dims(lev=2, axis=1)
        data.time.attrs["standard_name"] = "time"
        return data.assign_coords(
            reftime=("time", pd.to_datetime([start] * 2), {"standard_name": "forecast_reference_time"}),
            lev=("lev", [1, 2], {"medium": medium}),
            run=((), 0, {"scenario": scenario}),
        )

    forecast().to_netcdf(tmp_path / "a.nc")
    store.ingest("described", tmp_path / "a.nc", create=True)
    assert store.ingest("described", forecast())["replaced"] == 2
    for other in forecast(start="2020-01-02"), forecast(medium="snow"), forecast(scenario="high"):
        with pytest.raises(tx.Refused, match="described itself otherwise"):
            store.ingest("described", other)
