"""What the nodes compute comes back under the right labels, and costs the client little."""

import os
import time
import tracemalloc
import warnings
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.cluster import REPOSITORY
from harness.notebook_data import grid

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

DAYS, LAT, LON = pd.date_range("2020-01-01", periods=120), [10, 20, 30], [0, 10, 20, 30]
MEMBERS = {
    "numerals": sorted(map(str, range(11))),
    "named": ["r2i1p1f1", "r1i1p1f1", "r3i1p1f1"],
    "leads": pd.to_timedelta([48, 0, 24], "h"),
}


@pytest.fixture(scope="module")
def data():
    days = grid(1, ["v"], LAT, LON, time=DAYS)
    return {
        "days": days,
        "levels": grid(4, ["u"], LAT, LON, time=DAYS[:5], lev=[850.0, 500, 200]).assign(v=days.v[:5]),
        "gappy": days.drop_isel(time=[7, 8, 30]),
        "seconds": days.assign(v=days.v.assign_attrs(units="seconds")),
        "late": days.assign_coords(time=DAYS + pd.Timedelta("15min")),
        "wide": grid(3, ["v"], np.arange(-20, 20), np.arange(50), time=pd.date_range("2001-01-01", periods=1000)),
    }


@pytest.fixture(scope="module")
def on_nodes(cluster):
    with tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"], max_cell_bytes=0) as store:
        yield store


def assert_as_xarray(formula, x, plain):
    found, wanted = (eval(formula, {"np": np, "xr": xr, "DAYS": DAYS, "x": each}) for each in (x, plain))
    xr.testing.assert_allclose(found.compute(), wanted, rtol=1e-9, check_dim_order=False)


@pytest.mark.parametrize("name", MEMBERS)
def test_members_keep_their_own_values(on_nodes, name, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(REPOSITORY), prepend=os.pathsep)
    (plain := grid(2, ["v"], LAT, LON, time=DAYS[:6], member=MEMBERS[name])).to_netcdf(tmp_path / "a.nc")
    on_nodes.ingest(name, tmp_path / "a.nc", create=True, time="time")
    for formula in "x.weighted(x.lat).mean(['time', 'lat', 'lon'])", "(x - x.mean('time'))[:, ::-2].std('time')":
        assert_as_xarray(formula, on_nodes[name].v, plain.v)


@pytest.mark.parametrize("way", ["mean", "sum", "count", "last"])
def test_a_period_that_a_shift_has_emptied_is_empty(on_nodes, data, way):
    for formula in f"x.shift(time=-30).resample(time='MS').{way}()", f"x.shift(time=-8).resample(time='4D').{way}()":
        assert_as_xarray(formula, on_nodes["days"].v, data["days"].v)
        assert_as_xarray(f"(x.max('time') * {formula}).mean('time')", on_nodes["days"].v, data["days"].v)


def test_seconds_are_plain_numbers(on_nodes, data):
    assert_as_xarray("x.isel(lat=0).max('time')", on_nodes["seconds"].v, data["seconds"].v)


def test_only_a_users_own_match_warns_of_absent_partners(store):
    x = store["days"].v
    clear = x.where((mask := store["late"].v.match_cell(x)) != 1)
    for way in mask.compute, lambda: float(clear.mean()), clear.groupby("time.season").mean().compute:
        with pytest.warns(tx.CoverageWarning, match="no partner"):
            way()
    with warnings.catch_warnings(action="error", category=tx.CoverageWarning):
        (x - x.shift(lat=2)).mean().compute()


def test_a_refresh_takes_out_the_days_that_were_deleted(cluster, store, data):
    def save():
        x = store["corrected"].v.sel(time="2020-02")
        return x.weighted(xr.DataArray([1, 5, 2], {"lat": x.lat})).mean(["lat", "lon"]).save("series").v.compute()

    store.ingest("corrected", data["days"], create=True)
    first = save()
    for days in ("2020-02-01", "2020-02-02"), ("2020-02-29", "2020-03-01"):
        cluster.json("delete", "corrected", "--time", *days)
    xr.testing.assert_equal(save(), first[1:-1])


def test_a_match_after_any_step_stays_on_the_nodes(on_nodes, data):
    for formula in "x.isel(time=slice(100))", "x.rolling(time=3).mean()":
        x, plain = (eval(formula, {"x": each["days"].v}) for each in (on_nodes, data))
        found = x.where(on_nodes["seconds"].v.match_cell(x) < 8).mean("time")
        xr.testing.assert_allclose(found.compute(), plain.where(data["seconds"].v < 8).mean("time"))


def test_a_formula_is_grouped_by_boxes_with_no_stage(on_nodes, data):
    x, plain = (each["days"].v[3:50].round() for each in (on_nodes, data))
    boxes = x.groupby(tx.degrees(90)).mean("time")
    assert "with" not in boxes.to_job()
    assert boxes.compute().item() == plain.mean()


@pytest.mark.parametrize(
    "formula",
    [
        "((x / 7).astype('f4') == x / 7).sum()",
        "((x / 10).astype('f4') == 0.1).sum()",
        "(x * 1001).astype('f2').astype('f8').max('time')",
        "((x - 8) * 1e-41).astype('f4').astype('f8').min('time') * 1e41",
        "np.floor(np.log10(x * 0 + 1000)).min() + np.floor(np.cbrt(x * 0 + 64)).min()",
        "np.floor(np.log2(2 ** (np.floor(x) * 5))).sum()",
    ],
)
def test_the_nodes_round_as_numpy_does(on_nodes, data, formula):
    assert_as_xarray(formula, on_nodes["days"].v, data["days"].v)


def test_a_cast_may_overflow(store, data):
    assert_as_xarray("np.isinf((x * 5000).astype('f2')).sum()", store["days"].v, data["days"].v)


@pytest.mark.parametrize("formula", ["(x // (x.lat - 10)).max('time')", "x[:0].weighted(x.lat).mean(['time', 'lat'])"])
def test_nothing_to_divide_by(store, data, formula):
    assert_as_xarray(formula, store["days"].v, data["days"].v)


def test_a_running_spread_with_gaps_is_quick_to_plan(on_nodes, data):
    began = time.thread_time()
    on_nodes["days"].v.rolling(time=31, center=True, min_periods=20).std().mean().explain()
    assert time.thread_time() - began < 5
    assert_as_xarray("x.rolling(time=61, center=True, min_periods=40).std()", on_nodes["days"].v, data["days"].v)


def test_filled_days_can_be_smoothed(store, data):
    assert_as_xarray("x.reindex(time=DAYS).rolling(time=9, min_periods=1).mean()", store["gappy"].v, data["gappy"].v)


@pytest.mark.parametrize(
    ("formula", "is_refused"),
    [
        ("(x.groupby('time.month') - normal).std('time')", True),
        ("(x.groupby('time.month') - (normal * 0 + normal.month * (normal.lat > 0))).std('time')", False),
        ("(x.time.dt.dayofyear * x.lat * x.lon * x).mean()", False),
        ("x.where(x.lat**2 + x.lon**2 < 900).mean() + (np.sinh(x.lat * x.lon / 999) * x).mean()", False),
        ("xr.ones_like(x).sum()", False),
    ],
)
def test_a_local_array_is_not_written_out_for_every_cell(on_nodes, data, formula, is_refused, monkeypatch):
    monkeypatch.setattr("trixel.result.assembly._KEPT_BYTES", 0)
    x, plain = on_nodes["wide"].v, data["wide"].v
    names = {"np": np, "xr": xr, "normal": plain.groupby("time.month").mean()}
    wanted = eval(formula, names | {"x": plain})
    tracemalloc.start()
    with pytest.raises(tx.Refused, match="max_cell_bytes") if is_refused else nullcontext():
        found = eval(formula, names | {"x": x}).compute()
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < plain.nbytes / 2
    if not is_refused:
        xr.testing.assert_allclose(found, wanted)


def test_no_step_changes_the_options_of_the_process(store, monkeypatch):
    def analysis(x):
        anomaly = x.groupby("time.month") - x.groupby("time.month").mean()
        return float(anomaly.coarsen(lat=3).mean().rolling(time=3).median().std())

    monkeypatch.setattr(xr.set_options, "_apply_update", None)
    analysis(store["days"].v)
    filters = list(warnings.filters)
    with ThreadPoolExecutor(8) as pool:
        assert len(set(pool.map(analysis, [store["days"].v] * 16))) == 1
    assert warnings.filters == filters


def test_a_result_can_be_written_by_xarray(store, tmp_path):
    step = store["gappy"].isel(time=0)
    for each in step, step.compute():
        each.to_netcdf(tmp_path / "step.nc")
        xr.testing.assert_equal(xr.load_dataset(tmp_path / "step.nc"), step.compute())


@pytest.mark.parametrize("name", ["both.nc", "both.zarr"])
def test_a_file_gives_no_levels_to_a_variable_without_any(store, data, tmp_path, monkeypatch, name):
    monkeypatch.setattr("trixel.result.slabs.SLAB_GROUPS", 8)
    monkeypatch.setattr("trixel.result.zarr_store.SLAB_GROUPS", 8)
    for formula in "x.max('lat')", "x.max(['time', 'lat', 'lon'])":
        found = xr.load_dataset(eval(formula, {"x": store["levels"]}).download(tmp_path / name))
        xr.testing.assert_equal(found[["u", "v"]].reset_coords(drop=True), eval(formula, {"x": data["levels"]}))
