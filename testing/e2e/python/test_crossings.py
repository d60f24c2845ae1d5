"""Everyday values keep every label on their way into a job, or are refused."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.notebook_data import grid

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::trixel.CoverageWarning")

DAYS = pd.date_range("2020-01-01", periods=10)


@pytest.fixture(scope="module")
def data():
    return {
        "rain": grid(1, ["v"], [10, 20, 30, 40], [0, 10, 20, 30], time=DAYS),
        "air": grid(2, ["v"], [10, 20], [0, 10], time=DAYS, plev=[850.0, 500]),
    }


def assert_same(found, wanted):
    found, wanted = (each.reset_coords(drop=True).astype(float) for each in (found, wanted))
    xr.testing.assert_allclose(found, wanted, check_dim_order=False)


PRODUCTS = {
    "series": lambda x: x.weighted(np.cos(np.deg2rad(x.lat))).mean(["lat", "lon"]),
    "maps": lambda x: (x / 7).round(),
    "staged": lambda x: (x - x.mean("lon").round()).max("lat"),
}


@pytest.mark.parametrize("name", PRODUCTS)
def test_a_save_of_one_day_keeps_the_others(store, data, name):
    for days in [0], [1, 2], [3]:
        saved = PRODUCTS[name](store["rain"].v.isel(time=days)).save(name)
    assert_same(saved.v.compute(), PRODUCTS[name](data["rain"].v.isel(time=slice(4))))


@pytest.mark.parametrize(
    "picks", ["time=[4]", "lat=[1]", "lon=[1]", "plev=[1]", "time=[0], lat=[0], lon=[1], plev=[0]"]
)
@pytest.mark.parametrize("then", ["", ".round().max([])"])
def test_a_file_has_each_dimension_of_length_one(store, data, tmp_path, picks, then):
    found, wanted = (eval(f"x.isel({picks}){then}", {"x": each["air"].v}) for each in (store, data))
    assert_same(xr.load_dataset(found.download(tmp_path / "v.nc")).v, wanted)


def test_a_partner_of_one_step_or_row_meets_only_that(store, data):
    x, plain = store["rain"].v, data["rain"].v
    for picks in {"time": [4]}, {"lat": [1]}:
        assert x.isel(picks).match_cell(x).count().compute() == plain.isel(picks).count()


@pytest.mark.parametrize("picks", [{"time": [3, 9, 3, 0, 7, 3, 0, 8, 8, 6]}, {"lat": [1, 1, 3]}])
def test_repeated_labels_are_not_taken_for_distinct_ones(store, tmp_path, picks):
    x = store["rain"].v.isel(picks)
    for way in lambda: x.download(tmp_path / "v.nc"), lambda: x.groupby(tx.degrees(90)).count():
        with pytest.raises(tx.Refused, match="cannot label"):
            way()
