"""A mean that is stamped at its end counts in the period that it covers, and meets its own weight and position."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.notebook_data import grid

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

EDGES = {
    "months": xr.date_range("2000-01-01", periods=37, freq="MS"),
    "days": xr.date_range("2003-12-25", periods=75, calendar="noleap"),
    "hours": xr.date_range("2020-01-30", periods=25, freq="6h"),
    "later": xr.date_range("2003-01-01", periods=13, freq="MS"),
}


@pytest.fixture(scope="module")
def data():
    def means(edges):
        found = grid(1, ["v", "instant"], [0, 10], [0, 10, 20], time=edges[1:]).fillna(1)
        found["time_bnds"] = ("time", "ends"), np.stack([edges[:-1], edges[1:]], 1)
        found.time.attrs["bounds"], found.time.encoding["units"] = "time_bnds", "hours since 2000-01-01"
        found.v.attrs["cell_methods"], found.instant.attrs["cell_methods"] = "time: mean", "time: point"
        return found

    return {name: means(edges) for name, edges in EDGES.items()}


@pytest.fixture(scope="module")
def on_nodes(cluster):
    with tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"], max_cell_bytes=0) as store:
        yield store


def value_of(formula, d, **others):
    x = d.v
    ramp = xr.DataArray(np.arange(x.sizes["time"]) % 7 + 1.0, {"time": x.time.values}, ["time"])
    return eval(formula, {"np": np, "pd": pd, "xr": xr, "tx": tx, "d": d, "x": x, "ramp": ramp, **others})


def stamped_at_start(data, name):
    return data[name].drop_vars("time_bnds").assign_coords(time=EDGES[name][:-1])


def assert_same_values(found, wanted):
    np.testing.assert_allclose(found.compute().transpose(*wanted.dims), wanted, rtol=1e-12, atol=1e-9)


@pytest.mark.parametrize("name", ["months", "days", "hours"])
@pytest.mark.parametrize(
    "formula",
    [
        "x.argmax('time')",
        "x.isel(time=[0, 5, 7]).mean() + x[::12].mean()",
        "x.coarsen(time=2).mean()",
        "x.differentiate('time', datetime_unit='D').mean() + x.integrate('time', datetime_unit='D').mean()",
        "(x * ramp).mean() + (ramp * d.instant).mean()",
        "((x - d.instant) * ramp).mean() + ((d.instant - x.shift(time=1)) * ramp).mean()",
        "(x * (x.mean('lon') * ramp).max('lat') * ramp).mean()",
        "(d.instant * x.mean('lon') * ramp).mean() + (x * d.instant.mean('lon') * ramp).mean()",
        "d.instant.groupby('time.month').mean()",
        "x.shift(time=-2).rolling(time=3).mean().weighted(ramp).mean()",
    ],
)
def test_each_step_meets_its_own_values(on_nodes, data, name, formula):
    assert_same_values(value_of(formula, on_nodes[name]), value_of(formula, data[name].drop_vars("time_bnds")))


@pytest.mark.parametrize("name", ["months", "days", "hours"])
@pytest.mark.parametrize(
    "formula",
    [
        "x.groupby('time.year').mean()",
        "(ramp * x).mean('lat').groupby('time.season').max()",
        "x.groupby(['time.year', 'time.month']).sum()",
        "x.groupby(x.time.dt.month).mean() - x.groupby(x['time.month']).min()",
        "x.groupby(time=xr.groupers.TimeResampler('YS')).count()",
        "x.resample(time='MS').mean().groupby('time.month').mean()",
        "x.rolling(time=2).mean().resample(time='YS').max()",
        "x.resample(time='QE').map(lambda each: each.max('time') - each.min('time'))",
        "d[['v']].resample(time='2MS').sum(min_count=2, keep_attrs=True).v",
        "(x.groupby('time.month') - x.groupby('time.month').mean()).resample(time='YS').std()",
        "(x - x.resample(time='MS').mean().reindex_like(x, method='ffill')).max('time')",
        "x.weighted(x.time.dt.days_in_month).mean('time')",
        "x.where(x.time.dt.month == 1).mean('time') + x.sel(time=x.time.dt.month == 2).mean('time')",
        "(x * (x.time.dt.days_in_month.groupby('time.year') / x.time.dt.day.groupby('time.year').count())).sum('time')",
        "x.mean('lat').sel(time=str(x.time.values[0])[:4]).mean('time')",
        "x.sel(time=slice(x.time[2], x.time[5])).mean('time')",
        "x.idxmax('time').dt.month",
        "x.pad(time=1)[1:-1].rename(time='date').groupby('date.year').mean()",
    ],
)
def test_the_period_wins(on_nodes, data, name, formula):
    found, wanted = value_of(formula, on_nodes[name]), value_of(formula, stamped_at_start(data, name))
    assert_same_values(found, wanted)
    assert all(found.indexes[dim].equals(each) for dim, each in wanted.indexes.items())


def test_a_date_is_a_period_and_a_datetime_is_a_stamp(store, data):
    x, plain = store["months"].v, data["months"].v
    for picked, step in ("2001-03", [14]), (pd.Timestamp("2001-03-01"), 13), (slice("2001", "2001-02"), [12, 13]):
        xr.testing.assert_equal(x.sel(time=picked).compute(), plain.isel(time=step))
        assert float(x.sel(time=picked).mean()) == x.sel(time=picked).mean().compute() == plain[step].mean()
    with pytest.raises(KeyError, match="No step lies in"):
        x.sel(time="2001-03-01")
    assert x.where(x.time < np.datetime64("2001-01-01")).count("time").max().compute() == 12


def test_labels_that_the_user_gives_count_as_they_stand(store, data):
    x, wanted = store["months"].v[12:], stamped_at_start(data, "months").v[12:].groupby("time.month").mean()
    assigned = x.copy()
    assigned["time"] = EDGES["months"][12:-1]
    for each in assigned, x.assign_coords(time=x.time.copy(data=EDGES["months"][12:-1])):
        assert_same_values(each.groupby("time.month").mean(), wanted)


def test_two_runs_in_a_row_keep_their_periods(store, data):
    found = xr.concat([store[name].v for name in ("months", "later")], "time")
    wanted = xr.concat([stamped_at_start(data, name).v for name in ("months", "later")], "time")
    assert_same_values(found.resample(time="YS").mean(), wanted.resample(time="YS").mean())


def test_means_and_instants_of_one_dataset_each_have_their_own_year(store, data):
    year = store["months"].sel(time="2001")
    xr.testing.assert_equal(year.v.compute(), data["months"].v[12:24])
    xr.testing.assert_equal(year.instant.compute(), data["months"].instant[11:23])
    assert year.count().compute().to_dataarray().values.tolist() == [72, 72]
    with pytest.raises(tx.Refused, match="each kind alone"):
        store["months"].groupby("time.year").mean().compute()


def test_periods_are_a_jobs_own_groups(on_nodes):
    (job,) = on_nodes["days"].v.resample(time="MS").mean().explain()["on_nodes"]
    assert job["group"]["time"] == "month" and "with" not in job


def test_xarrays_own_class_may_not_go_by_the_stamps(store, data):
    x, wanted = store["months"].v, stamped_at_start(data, "months").v
    hot, wanted = xr.where(x > 8, 1, 0), xr.where(wanted > 8, 1, 0)
    for way in "x.groupby('time.year').sum()", "x.resample(time='YS').sum()", "x.sel(time='2001').sum()":
        with pytest.raises(tx.Refused, match=r"tx\.Array"):
            eval(way, {"x": hot})
        assert_same_values(eval(way, {"x": tx.Array(hot)}), eval(way, {"x": wanted}))
    assert_same_values(hot.groupby(x.time.dt.year).sum(), wanted.groupby("time.year").sum())
    assert [each.sizes["time"] for _, each in x.resample(time="YS")] == [12] * 3
