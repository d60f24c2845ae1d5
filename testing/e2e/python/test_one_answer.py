"""What a job's own spelling once answered otherwise has xarray's answer, in memory and in a file."""

import datetime
import pickle

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.chains import assert_same
from harness.notebook_data import grid, swath

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::trixel.CoverageWarning")

DAYS = pd.date_range("2020-01-01T12", periods=40, freq="4D")


@pytest.fixture(scope="module")
def data():
    def air(levels, units):
        plev = ("plev", np.float64(levels), {"units": units})
        return grid(2, ["v"], [0, 10], [0, 10], time=DAYS[:2], plev=plev).fillna(0)

    return {
        "obs": grid(1, ["v"], [10, 20, 30], [0, 90, 180, 270], time=DAYS[DAYS.month != 2]),
        "hectopascals": air([1000, 100, 10], "hPa"),
        "pascals": air([100_000, 10_000, 1000, 100], "Pa"),
        "track": swath(3),
    }


def value_of(text, dataset):
    *statements, last = text.split("; ")
    names = {"ds": (own := dataset.copy(deep=True)), "x": own.v, "np": np, "datetime": datetime}
    for each in statements:
        exec(each, names)
    return eval(last, names)


WET = "a = (x > 5).resample(time='MS').max(); b = (x > 15).resample(time='MS').max()"
FORMULAS = [
    "(x.groupby('time.month') > x.groupby('time.month').mean().sel(month=[3, 5])).sum('time')",
    "(x.groupby('time.month') - x.sel(time='2020-03').groupby('time.month').mean().fillna(0)).mean('time')",
    "p = x.sel(lat=10, lon=0).assign_coords(lat=60.0); (p * np.cos(np.deg2rad(p.lat))).mean()",
    "x.sel(time=slice(datetime.date(2020, 1, 1), datetime.date(2020, 1, 5))).count()",
    f"{WET}; (a + b).sum('time')",
    f"{WET}; a.isnull().where(a, 0).sum('time')",
    "(x.where(x > 5) ** np.floor(x.fillna(0) % 2)).count('time')",
    "(x % (x * 0 + 0.05)).mean('time')",
    "ds.assign(v=x * 2, w=lambda d: d.v).w.mean('time')",
    "x.mean(each for each in ('lat', 'lon')).max('time')",
]
IN_PLACE = [
    "m = x.mean('time'); m.values[m.values > 8] = np.nan; m.mean()",
    "for v in ds.data_vars.values(): v -= 273.15; ds.v.mean()",
    "def double(x): x *= 2; double(x); x.mean()",
    "m = x.mean('time'); m[0][0] = -1; m.min()",
    "m = x.mean('time'); row = m[1]; m += 1; row",
    "y = x.copy(); y += 1; (y - x).mean()",
]


@pytest.mark.parametrize("text", FORMULAS)
def test_a_formula_is_xarrays_in_memory_and_in_a_file(store, data, tmp_path, text):
    found, wanted = value_of(text, store["obs"]), value_of(text, data["obs"])
    assert_same(found.compute(), wanted)
    assert_same(xr.load_dataset(found.download(tmp_path / "v.nc")), wanted, is_a_jobs=True)


@pytest.mark.parametrize("text", IN_PLACE)
def test_a_change_in_place_is_kept(store, data, text):
    assert_same(value_of(text, store["obs"]).compute(), value_of(text, data["obs"]))


def test_an_assigned_weight_counts_once(store, data):
    text = "ds.assign(w=np.cos(np.deg2rad(ds.lat))).sum()"
    assert_same(value_of(text, store["obs"]).compute(), value_of(text, data["obs"]))


@pytest.mark.parametrize(
    "text", ["x.sel(time='2020-01-02T12')", "x.sel(time='2030')", "x.groupby('time.month').sum().sel(month=2)"]
)
def test_an_absent_label_is_an_error(store, text):
    with pytest.raises(KeyError):
        value_of(text, store["obs"])


def test_corrected_units_and_wrapped_longitudes_stay(store):
    x = store["obs"].v.assign_attrs(units="mm/d")
    assert x.resample(time="MS").mean(keep_attrs=True).compute().units == "mm/d"
    wrapped = x.assign_coords(lon=(x.lon + 180) % 360 - 180).sortby("lon")
    assert wrapped.agg("time", mean="mean").compute().lon.values.tolist() == [-180, -90, 0, 90]


def test_a_step_that_is_drawn_twice_counts_twice(store, data):
    found, wanted = (each["obs"].v.isel(time=[2, 0, 2, 1]) for each in (store, data))
    assert_same(found.agg(mean="mean").compute(), wanted.mean())
    assert_same(found.cov(found * 2, "time").compute(), xr.cov(wanted, wanted * 2, "time"))


def test_a_swaths_first_time_is_a_date(store, data):
    assert store["track"].wind.time.min().compute() == data["track"].time.min()


def test_a_match_pairs_unequal_sets_of_levels_by_their_meaning(store, data):
    x = store["hectopascals"].v
    found = (x - store["pascals"].v.match_cell(x)).compute()
    np.testing.assert_array_equal(found.transpose(*x.dims), data["hectopascals"].v - data["pascals"].v.values[:, :3])


def test_values_in_memory_pickle_without_the_token(store, cluster):
    obs = store["obs"]
    for x in obs.v.mean("time").load(), obs.mean("time").load(), obs.v.lat, obs.time.dt.month:
        assert cluster.env()["TRIXEL_TOKEN"].encode() not in (pickled := pickle.dumps(x))
        xr.testing.assert_equal(pickle.loads(pickled), x.compute())


def test_a_change_in_place_reaches_a_swaths_dataset(store, data):
    track = store["track"]
    for each in track.data_vars.values():
        each -= 100
    wind = track.wind
    wind *= 2
    assert track["wind"].max().compute() == 2 * (data["track"].wind.max() - 100)


def test_a_condition_on_boxes_picks_steps(store):
    boxes = store["obs"].v.groupby(tx.degrees(90), time="MS").mean()
    assert boxes[boxes.time.dt.month > 3].time.dt.month.values.tolist() == [4, 5, 6]
