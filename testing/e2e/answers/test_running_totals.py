"""A job may not add up several steps of a running total, and is given one that adds what came in each."""

import numpy as np
import pytest
import xarray as xr

from harness.files import write_grid, write_swath
from harness.mirror import each_of

JOB = {"from": "land", "time": ["2016-01-01", "2016-01-04"]}
HOURLY = np.tile([0.25, 0, 3, 1], 12)


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


@pytest.fixture(scope="module", autouse=True)
def land(mirror):
    """Two days of rain since midnight, as ERA5-Land gives it, on four cells."""
    totals = np.multiply.outer(HOURLY.reshape(2, 24).cumsum(axis=1).ravel(), np.ones((2, 2)))
    path = write_grid(mirror.folder / "land.nc", [45, 46], [7, 8], np.arange(1, 49), {"tp": totals})
    mirror.cluster.json("dataset", "create", "land", like=path, totals="tp=running")
    mirror.cluster.json("ingest", "land", path)
    mirror.load("car", write_swath(mirror.folder / "car.nc", [45, 46], [7, 7], [1, 3], {"v": np.ones(2)}))


def job(formula, **changes):
    return JOB | {"compute": {"x": formula}} | changes


def answer(mirror, job):
    (entry,) = xr.load_dataset(mirror.run(job)["output"]).values()
    return entry.values.tolist()


def remedy(mirror, job):
    outcome = mirror.cluster.call("run", mirror.write(job), "-o", mirror.folder / "refused.nc", json=True)
    assert outcome.status == 2, job
    message, offered = outcome.failed().split("\n", 1)
    assert "running totals" in message
    return offered


def test_the_job_that_is_offered_adds_what_fell(mirror):
    assert answer(mirror, remedy(mirror, job("sum(land.tp * 1000) / 4"))) == 1000 * HOURLY.sum()
    afternoon = job("mean(land.tp)", time=["2016-01-01T13:00", "2016-01-01T17:00"], group={"time": "day"})
    assert answer(mirror, remedy(mirror, afternoon)) == [HOURLY[12:16].mean()]
    along_the_road = job("sum(land.tp)", join={"land": {"match": "cell"}}) | {"from": "car"}
    assert answer(mirror, remedy(mirror, along_the_road)) == 4 * HOURLY.sum()


def test_no_way_of_adding_several_steps_passes(mirror):
    recent = {"dataset": "land", "match": "window", "rows": 0, "columns": 0, "within": "1h", "reduce": "sum"}
    jobs = [
        job("sum(land.tp)", group={"time": "hour_of_day"}),
        job("mean(if(land.tp > 1, land.tp, 0), cos(lat))"),
        job("max(recent.tp)", join={"recent": recent}, group={"time": "step"}),
    ]
    each_of(jobs, lambda each: remedy(mirror, each))


def test_totals_may_be_used_in_any_other_way(mirror):
    totals = HOURLY.reshape(2, 24).cumsum(axis=1).ravel().tolist()
    assert answer(mirror, job("mean(land.tp)", group={"time": "step"})) == totals
    assert answer(mirror, job("mean(land.tp)", group={"time": "hour"}))[1:49] == totals
    assert answer(mirror, job("mean(land.tp)", group={"time": "day"}, where="hour == 0"))[1:] == [25.5, 25.5]
    assert answer(mirror, job("sum(land.tp)", time=["2016-01-03", "2016-02-01"])) == 4 * 25.5
    assert answer(mirror, job("max(land.tp) + sum(land.tp < 0)")) == 25.5
