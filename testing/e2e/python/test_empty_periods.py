"""Periods without cells, beyond the data or in its gaps, count in later reductions as they do in xarray."""

import json
import re
from types import SimpleNamespace

import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.notebook_data import grid, swath

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::trixel.CoverageWarning")

STARTS = "2019-06-10", "2020-03-31", "2020-08-10", "2021-06-10"
SLICES = "2020", slice("2020-04", None), slice("2018", "2020-05")
LATER = [
    "x.count().mean()",
    "x.count().min('time').max()",
    "x.count().count()",
    "(x.count() > 0).mean()",
    "(x.count().max([]) > 0).mean()",
    "x.count().where(x.count() > 2, 0).mean()",
    "x.count().resample(time='QS-DEC').sum().mean()",
    "x.count().isnull().mean()",
    "(x.count() + 1).mean()",
    "x.max().isnull().mean()",
    "x.max().max([]).sel(time=slice('2010', '2030')).isnull().sum()",
    "x.max().count([]).mean()",
    "x.max().time.dt.month.mean()",
    "x.max().where(x.max().time.dt.month > 5, 0).mean()",
    "x.max().resample(time='QS-DEC').count().mean()",
    "x.max().groupby('time.month').count().mean()",
]


@pytest.fixture(scope="module")
def data():
    return {}


@pytest.fixture(scope="module")
def plain(store):
    granules = [swath(1, start) for start in STARTS]
    for start, granule in zip(STARTS, granules, strict=True):
        store.ingest("cruises", granule, create=True, granule=start)
    visits = grid(
        1, ["wind"], [0, 1], [0, 1], time=[day for start in STARTS for day in pd.date_range(start, periods=3)]
    )
    # A step of missing values is no gap.
    visits.wind[3] = visits.wind[:, 0, 0] = float("nan")
    store.ingest("visits", visits, create=True)
    return {"visits": visits, "cruises": xr.concat(granules, "obs").swap_dims(obs="time")}


@pytest.mark.parametrize("period", ["MS", "1D"])
@pytest.mark.parametrize("name", ["visits", "cruises"])
def test_later_reductions_agree_with_xarray(store, plain, name, period):
    for selected in SLICES:
        both = [each[name].wind.sel(time=selected).resample(time=period) for each in (store, plain)]
        found, wanted = ({later: eval(later, {"x": x}).compute().item() for later in LATER} for x in both)
        assert found == pytest.approx(wanted), selected


def saved_once(x, prefix):
    """Stands for the groups `x`, whose count and maximum then come from saved datasets."""
    saved = {each: getattr(x, each)().save(f"{prefix}_{each}").wind for each in ("count", "max")}
    return SimpleNamespace(count=lambda: saved["count"], max=lambda: saved["max"])


@pytest.mark.parametrize(("name", "period"), [("visits", "MS"), ("cruises", "MS"), ("visits", "1D")])
def test_later_reductions_of_saved_periods_agree_with_xarray(store, plain, name, period):
    lazy, own = (each[name].wind.sel(time=slice("2020-02", "2020-09")).resample(time=period) for each in (store, plain))
    both = saved_once(lazy, f"{name}_{period}"), own
    found, wanted = ({later: eval(later, {"x": x}).compute().item() for later in LATER} for x in both)
    assert found == pytest.approx(wanted)
    assert list(store[f"{name}_{period}_count"]) == ["wind"]


@pytest.mark.parametrize(
    "formula", ["x.count() + 1", "x.count() > 0", "x.count().mean(['lat', 'lon'])", "x.max().isnull()"]
)
def test_a_saved_formula_reads_as_its_stage(store, plain, formula):
    cells = store["visits"].wind
    staged = eval(formula, {"x": cells.sel(time="2020").resample(time="MS")})
    saved = staged.save(re.sub(r"\W", "_", formula)).wind
    # A condition is false without a partner, but once it is saved it is a number.
    matched = "y.match_cell(cells, within='bounds')." + ("sum()" if staged.dtype == bool else "mean()")
    for later in "y.mean()", "y.sum('time')", "y.max([])", matched:
        found, wanted = (eval(later, {"y": y, "cells": cells}).compute() for y in (saved, staged))
        # A save by step may leave out the steps beyond the data.
        xr.testing.assert_equal(found.reindex_like(wanted), wanted)


def test_saves_of_saved_counts_follow_the_data(store):
    days = grid(1, ["v"], [0, 1], [0, 1], time=pd.to_datetime(["2020-04-01", "2020-04-02", "2020-07-01", "2021-02-01"]))
    for month in "2020-04", "2020-07", "2021-02":
        store.ingest("growing", days.sel(time=month), create=True)
        counts = store["growing"].v.sel(time=month[:4]).resample(time="MS").count().save("months").v
        wanted = days.v.sel(time=slice(None, month)).resample(time="MS").count()
        assert counts.mean().compute().item() == pytest.approx(wanted.mean().item())
        share = (counts > 0).mean("time").save("share").v
        again = counts.max([]).save("again").v
        for found in share, again > 0:
            assert found.mean().compute().item() == pytest.approx((wanted > 0).mean().item())


def test_what_was_saved_without_twins_or_notes_is_still_refreshed(store, plain, cluster, tmp_path):
    def save_by_command(text, name):
        (tmp_path / "job.yaml").write_text(text)
        cluster.json("run", tmp_path / "job.yaml", save=name)
        return store[name].v

    days = grid(1, ["v"], [0, 1], [0, 1], time=pd.to_datetime(["2020-04-01", "2020-07-01"]))
    store.ingest("early", days.isel(time=[0]), create=True)
    counts = store["early"].v.sel(time="2020").resample(time="MS").count()
    share = (save_by_command(json.dumps(counts.to_job()), "early_counts") > 0).sum("time")
    save_by_command(json.dumps(share.to_job()), "early_share")
    assert counts.save("early_counts").v.mean().compute() == counts.mean().compute()
    assert share.save("early_share").v.max().compute() == 1

    # A copy of the job has its note, which must not hide what has come since.
    store.ingest("early", days.isel(time=[1]))
    save_by_command(cluster.json("dataset", "show", "early_counts")["made_by"][-1]["job"], "early_counts")
    assert share.max().compute() == 2


@pytest.mark.parametrize("name", ["visits", "cruises"])
def test_a_saved_cycles_months_without_cells_are_not_counted(store, plain, name):
    lazy, wanted = (each[name].wind.groupby("time.month").count() for each in (store, plain))
    assert lazy.save(f"{name}_cycle").wind.mean().compute().item() == pytest.approx(wanted.mean().item())


@pytest.mark.parametrize("name", ["visits", "cruises"])
def test_a_cycles_months_without_cells_are_not_counted(store, plain, name):
    lazy, wanted = (each[name].wind.groupby("time.month").count().mean() for each in (store, plain))
    assert lazy.compute().item() == pytest.approx(wanted.item())


def test_an_empty_box_counts_0_from_the_slices_first_cell_to_its_last(store, plain):
    counts = store["cruises"].wind.sel(time="2020").groupby(tx.degrees(90), time="MS").count()
    boxes, march_to_august = 2, 6
    assert counts.mean().compute().item() == pytest.approx(800 / boxes / march_to_august)
    nothing = store["cruises"].wind.sel(time="2020-06").groupby(tx.degrees(90), time="1D").count()
    assert nothing.count().compute() == 0


def test_granules_outside_the_selected_box_give_it_no_periods(store):
    for start, southward in ("2020-01-10", 40), ("2020-06-10", 0), ("2020-12-10", 40):
        granule = swath(1, start)
        store.ingest("passes", granule.assign_coords(lat=granule.lat - southward), create=True, granule=start)
    months = store["passes"].wind.sel(time="2020", lat=slice(30, 60)).resample(time="MS").max()
    assert months.isnull().mean().compute() == 0


@pytest.mark.parametrize("later", ["count(['lat', 'lon']).mean()", "max('lat').count('lon').min()", "count([]).mean()"])
def test_a_cycles_empty_months_stay_out_through_further_stages(store, later):
    data = grid(1, ["v"], [0, 1], [0, 1], time=pd.date_range("2020-01-20", periods=20), plev=[850, 500])
    if "layers" not in store:
        store.ingest("layers", data, create=True)
    lazy, wanted = (eval(f"x.v.groupby('time.month').mean().{later}", {"x": x}) for x in (store["layers"], data))
    assert lazy.compute().item() == pytest.approx(wanted.item())
