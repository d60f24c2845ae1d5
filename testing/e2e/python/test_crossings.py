"""Everyday values keep every label on their way into a job, or are refused."""

import datetime

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.notebook_data import BASINS, grid, swath
from trixel.jobs import Submission

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::trixel.CoverageWarning")

DAYS = pd.date_range("2020-01-01", periods=10)


@pytest.fixture(scope="module")
def data():
    return {
        "rain": grid(1, ["v"], [10, 20, 30, 40], [0, 10, 20, 30], time=DAYS),
        "air": grid(2, ["v"], [10, 20], [0, 10], time=DAYS, plev=[850.0, 500]),
        "year": grid(3, ["v"], [10, 20, 45], [0, 10], time=pd.date_range("2020-01-01", "2020-12-31", freq="7D")).fillna(
            1
        ),
        "falling": grid(4, ["v"], [39, 21, 12], [1, 121, 241], time=DAYS),
        "ships": swath(5),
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


def test_a_part_of_a_cycle_is_all_that_its_job_gives(store, data, tmp_path):
    found, wanted = (each["year"].v.groupby("time.month").max().isel(month=6) for each in (store, data))
    for result in found.open(), found.submit().result(), xr.load_dataset(found.download(tmp_path / "v.nc")):
        assert_same(result.v.load(), wanted)


def test_groups_that_keep_their_steps_are_refused_with_the_remedy(store):
    with pytest.warns(UserWarning, match="keeps every step"), pytest.raises(tx.Refused, match="names 'time' too"):
        store["rain"].v.resample(time="MS").mean(["lat", "lon"]).save("series")


@pytest.mark.parametrize("formula", ["x.sel(time=x.time.dt.day % 3 > 0).sum('time')", "x.integrate('time', 'D')"])
def test_a_file_and_a_save_are_of_the_newest_version(store, data, tmp_path, formula):
    name, plain = f"late_{len(formula)}", data["rain"].fillna(1)
    store.ingest(name, plain.drop_isel(time=[4, 5]), create=True)
    x = eval(formula, {"x": store[name].v})
    store.ingest(name, plain.isel(time=[4, 5]))
    for found in xr.load_dataset(x.download(tmp_path / "v.nc")), x.save(f"{name}_saved").compute():
        assert_same(found.v, eval(formula, {"x": plain.v}))


@pytest.mark.parametrize(
    "road",
    [
        "x.download(path)",
        "x.submit().result()",
        "store.job(x.submit().id).download(path)",
        "x.open().load()",
        "x.save('logarithms')",
        "np.log(dry).groupby(tx.degrees(90)).mean().compute()",
    ],
)
def test_no_road_passes_over_an_infinity(store, tmp_path, road):
    dry = store["rain"].v.where(store["rain"].v > 2, 0)
    names = {"x": np.log(dry).mean("time"), "dry": dry, "store": store, "path": tmp_path / "v.nc", "np": np, "tx": tx}
    with pytest.raises(tx.Refused, match="no infinities"):
        eval(road, names)
    assert "logarithms" not in store and not names["path"].exists()


@pytest.mark.parametrize(
    "picked",
    [
        "x.sel(lat=21, lon=29, method='nearest')",
        "x.sel(lat=20, lon=30).resample(time='1D').mean()",
        "x.isel(lat=1).resample(time='1D').mean()",
        "x.isel(lat=xr.DataArray([3, 1, 3], dims='station'), lon=xr.DataArray([0, 2, 1], dims='station'))",
        "x.isel(time=[3, 9, 3]).rolling(time=2).mean()",
    ],
)
def test_a_match_is_at_the_drivers_own_places(store, data, picked):
    found, wanted = (eval(picked, {"x": each["rain"].v, "xr": xr}) for each in (store, data))
    places = {name: wanted[name] for name in ("time", "lat", "lon")}
    assert_same(store["rain"].v.match_cell(found).compute(), data["rain"].v.sel(places))


def test_a_picked_row_is_grouped_where_it_lies(store, data):
    found = store["rain"].v.sel(lat=30).resample(time="1D").max().groupby(tx.degrees(20)).count("time").compute()
    assert found.sel(lat=40).sum() == data["rain"].v.sel(lat=30).count()


@pytest.mark.parametrize(
    "formula",
    [
        "x.match_cell(x.mean('lon'))",
        "x.match_cell(x.groupby(tx.regions(BASINS)).mean())",
        "x.mean(['lat', 'lon']).match_nearest(x, km=500)",
        "x.mean('lat').groupby(tx.regions(BASINS)).mean()",
        "x.groupby(tx.degrees(10)).mean().sel(lat=25).max('time').groupby(tx.degrees(30)).mean()",
    ],
)
def test_values_without_a_position_are_not_put_on_the_equator(store, formula):
    with pytest.raises(tx.Refused, match="needs their position"):
        eval(formula, {"x": store["rain"].v, "tx": tx, "BASINS": BASINS}).compute()


def test_a_mask_on_picked_steps_stays_on_the_nodes(cluster, data):
    with tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"], max_cell_bytes=0) as strict:
        x, plain = strict["rain"].v.isel(time=slice(2, 7)), data["rain"].v.isel(time=slice(2, 7))
        clear = x.where(strict["rain"].v.match_cell(x) < 9)
        assert_same(clear.mean("time").compute(), plain.where(plain < 9).mean("time"))
        assert "with" not in clear.groupby(tx.degrees(30), time="1D").agg(rain="mean", samples="count").to_job()


def test_a_reduced_match_has_its_own_labels(store, data):
    match = store["rain"].v.match_cell(store["falling"].v)
    np.testing.assert_array_equal(match.mean("time").lat.values, data["falling"].lat)
    np.testing.assert_array_equal(match.mean(["lat", "lon"]).time.values, DAYS)
    np.testing.assert_array_equal(match.lat.values[0, :, 0], [40, 20, 10])
    np.testing.assert_array_equal(match.time.compute().lat, data["falling"].lat)


@pytest.mark.parametrize("is_saved", [False, True])
def test_periods_beyond_a_partners_data_are_no_partners(store, data, is_saved):
    days = store["rain"].v.sel(time=slice("2020-01", "2020-02")).resample(time="1D").count()
    days = days.save("daily_counts").v if is_saved else days
    found = days.match_cell(store["year"].v.sel(time=slice("2020-01", "2020-02")), within="12h").count("time")
    assert (found.sel(lat=[10, 20]).compute() == 2).all()


def test_cells_outside_a_curvilinear_partners_selection_have_no_sum(store):
    y, x = np.mgrid[:4, :3]
    places = {"time": DAYS[:2], "lat": (("y", "x"), 10.0 + y + 0.1 * x), "lon": (("y", "x"), x + 0.2 * y)}
    store.ingest("radar", xr.Dataset({"v": (("time", "y", "x"), np.ones((2, 4, 3)))}, places), create=True)
    radar = store["radar"].v
    assert radar.sel(lat=slice(10, 11.5)).sum("time").match_nearest(radar, km=1).mean().compute() == 2


def test_a_matched_cycle_has_only_the_members_that_occur(store):
    summer = store["year"].v.sel(time=slice("2020-06", "2020-08")).groupby("time.month").mean()
    for driver in store["rain"].v, store["ships"].wind:
        assert summer.match_cell(driver).compute().month.values.tolist() == [6, 7, 8]


def test_a_swaths_groups_meet_only_the_selected_members(store):
    ships, normal = store["ships"].wind.groupby("time.month"), store["year"].v.groupby("time.month").mean().fillna(1)
    assert (ships - normal.sel(month=[1, 7])).count().compute() > 0
    assert (ships - normal.sel(month=[6, 7])).count().compute() == 0


def test_a_written_job_has_the_labels_of_all_that_comes_of_it(store, data):
    job = {"from": "falling", "time": ["2020-01-01", "2020-01-03"], "group": {"grid": "falling", "time": "day"}}
    days = store.query(job | {"compute": {"v": "count(falling.v)"}}).v
    np.testing.assert_array_equal(days.compute().lon, data["falling"].lon)
    np.testing.assert_array_equal(days.lon.values, data["falling"].lon)


def test_operands_without_a_shape_are_of_one_version(store, data, monkeypatch):
    store.ingest("changing", xr.ones_like(data["rain"]), create=True)
    boxes, fetched = store["changing"].v.groupby(tx.degrees(20)).mean(), Submission.compute

    def fetched_and_replaced(*arguments, **options):
        found = fetched(*arguments, **options)
        store.ingest("changing", xr.ones_like(data["rain"]) * 2)
        return found

    monkeypatch.setattr(Submission, "compute", fetched_and_replaced)
    assert abs(boxes - boxes.mean("time")).max() == 0


def test_an_everyday_save_has_the_region_that_earlier_ones_have(store):
    box = store["rain"].v.sel(lat=slice(15, 35), lon=slice(-5, 50))
    region = box.weighted(np.cos(np.deg2rad(box.lat))).mean(["lat", "lon"]).to_job()["region"]
    assert region == {"south": 20, "north": 30.000001, "west": -180, "east": 180}


def test_a_save_under_a_matched_mask_replaces_its_whole_slice(store):
    x = store["rain"].v.sel(time="2020-01")
    assert x.where(store["rain"].v.match_cell(x) > 3).round().to_job()["time"] == ["2020-01-01", "2020-02-01"]


def test_a_file_that_xarray_writes_has_the_steps_that_have_come(store, data, tmp_path):
    store.ingest("growing", data["rain"].isel(time=slice(5)), create=True)
    means, shifted = store["growing"].v.mean("time"), store["growing"].v.shift(time=2)
    store.ingest("growing", data["rain"].isel(time=slice(5, None)))
    means.to_netcdf(tmp_path / "v.nc")
    assert_same(xr.load_dataset(tmp_path / "v.nc").v, data["rain"].v.mean("time"))
    assert len(shifted.to_numpy()) == len(DAYS)


def test_a_map_is_matched_to_periods_with_any_labels(store, data):
    found, wanted = (each["year"].v.sel(lat=[10, 20]).resample(time="ME").mean() for each in (store, data))
    peaks = store["rain"].v.max("time").match_cell(found)
    assert_same((found - peaks).compute(), wanted - data["rain"].v.max("time"))


def test_a_function_is_not_called_again_later(store, data, tmp_path):
    store.ingest("limits", data["rain"].isel(time=slice(5)), create=True)
    limit = 5
    count = store["limits"].v.agg(n=lambda v: (v > limit).sum())
    limit = 10
    assert xr.load_dataset(count.download(tmp_path / "n.nc")).n == (data["rain"].v[:5] > 5).sum()
    store.ingest("limits", data["rain"].isel(time=slice(5, None)))
    with pytest.raises(tx.Refused, match="Take it again"):
        count.compute()


def test_a_formula_of_old_labels_keeps_no_new_step_out(store, data):
    store.ingest("labels", data["rain"].isel(time=slice(5)), create=True)
    x, formulas = store["labels"].v, ["x.where(x['time.day'] != 3).sum()", "x.isel(time=x.time.dt.day % 3 == 1).sum()"]
    rebuilt = [eval(each, {"x": x}) for each in formulas]
    refused = x.where(x.time.dt.strftime("%d") != "03").sum()
    store.ingest("labels", data["rain"].isel(time=slice(5, None)))
    for found, formula in zip(rebuilt, formulas, strict=True):
        assert found.compute() == eval(formula, {"x": data["rain"].v})
    with pytest.raises(tx.Refused, match="Take it again"):
        refused.compute()


@pytest.mark.parametrize(
    ("name", "bare", "masked"),
    [
        ("ratio", lambda y: 2 / y, lambda y: 2 / y.where(y != 0)),
        ("staged_ratio", lambda y: (2 / y).max("lon"), lambda y: (2 / y.where(y != 0)).max("lon")),
        ("logarithm", np.log, lambda y: np.log(y.where(y > 0))),
    ],
)
def test_a_save_goes_on_with_the_mask_that_a_later_period_needs(store, data, name, bare, masked):
    ones = xr.ones_like(data["rain"])
    divisors = (3 * ones).where((ones.time < DAYS[5]) | (ones.lat > 10), 0)
    store.ingest(f"{name}_of", divisors, create=True)

    def daily(formula, y, days):
        return formula(y.v.sel(time=slice(*days))).resample(time="1D").max()

    daily(bare, store[f"{name}_of"], ["2020-01-01", "2020-01-05"]).save(name)
    with pytest.raises(tx.Refused, match="no infinities"):
        daily(bare, store[f"{name}_of"], ["2020-01-06", "2020-01-10"]).save(name)
    saved = daily(masked, store[f"{name}_of"], ["2020-01-06", "2020-01-10"]).save(name)
    np.testing.assert_allclose(saved.v.values, daily(masked, divisors, [None, None]).values, rtol=1e-6)


def test_whole_days_between_two_dates_can_be_saved(store, data):
    days = slice(datetime.date(2020, 1, 2), datetime.date(2020, 1, 5))
    saved = store["rain"].v.sel(time=days).resample(time="1D").max().save("between_dates")
    np.testing.assert_allclose(saved.v.values, data["rain"].v.sel(time=days).values)


def test_dates_and_zones_are_in_a_models_calendar(store, data):
    days = xr.date_range("2004-02-25", periods=10, calendar="360_day", use_cftime=True)
    store.ingest("model", xr.ones_like(data["rain"]).assign_coords(time=days), create=True)
    x = store["model"].v
    assert x.sel(time=slice("2004-03-01T00:00+09:00", "2004-03-02T00:00+09:00")).count().compute() == 16
    between = x.sel(time=slice(datetime.date(2004, 3, 1), datetime.date(2004, 3, 3)))
    assert between.resample(time="1D").max().save("model_days").v.count().compute() == 48


def test_no_job_is_given_that_lacks_a_step(store, data):
    with pytest.raises(tx.Refused, match="cannot label"):
        store["rain"].v.roll(lon=2).mean("time").to_job()
    shifted = store.query(store["rain"].v.shift(time=1).mean("lon").to_job())
    np.testing.assert_allclose(shifted.v.squeeze().values, data["rain"].v.shift(time=1).mean("lon").values, rtol=1e-6)
