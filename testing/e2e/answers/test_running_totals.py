"""A job may not add up several steps of a running total, and is given one that adds what came in each."""

import numpy as np
import pytest
import xarray as xr

from harness.files import Stored, write_grid, write_swath
from harness.mirror import each_of

pytestmark = pytest.mark.usefixtures("one_jvm")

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
    mirror.cluster.json("dataset", "create", "land", like=path, totals="tp=running", restart="1d")
    mirror.cluster.json("ingest", "land", path)
    mirror.load("car", write_swath(mirror.folder / "car.nc", [45, 46], [7, 7], [1, 3], {"v": np.ones(2)}))


def job(formula, **changes):
    return JOB | {"compute": {"x": formula}} | changes


def answer(mirror, job):
    (entry,) = xr.load_dataset(mirror.run(job)["output"]).values()
    return entry.values.tolist()


def remedy(mirror, job, cause="running totals"):
    outcome = mirror.cluster.call("run", mirror.write(job), "-o", mirror.folder / "refused.nc", json=True)
    assert outcome.status == 2, job
    message, offered = outcome.failed().split("\n", 1)
    assert cause in message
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


@pytest.mark.parametrize(
    "name, hours, starts, options",
    [
        ("daily", np.arange(1, 73), np.arange(0, 72) // 24 * 24, {"restart": "1d"}),
        ("ends", np.arange(1, 73), np.arange(0, 72) // 24 * 24, {"restart": "1d", "stamps": "end"}),
        ("twice", np.arange(7, 55), np.arange(0, 48) // 12 * 12 + 6, {"restart": "12h+6h"}),
        ("thinning", [3, 6, 9, 12, 18, 24, 36, 48, 72], [0] * 9, {"restart": "never"}),
        ("gaps", [1, 2, 5, 23, 24, 27, 28, 47, 60], [0] * 5 + [24] * 3 + [48], {"restart": "1d"}),
        ("bounds", [6, 12, 18, 24, 30, 36, 42, 48], [0, 0, 12, 12, 12, 30, 36, 36], {}),
    ],
)
def test_the_offered_job_sees_a_new_start_that_exceeds_the_old_total(mirror, tmp_path, name, hours, starts, options):
    """It rains more in each run's first step than in the whole run before."""
    hours, starts = np.array(hours), np.array(starts)
    amounts = 128.0 ** np.unique(starts, return_inverse=True)[1] * (1 + hours % 3)
    totals = [amounts[(starts == start) & (hours <= hour)].sum() for start, hour in zip(starts, hours, strict=True)]
    bounds = None if options else np.column_stack([starts, hours])
    values = {"tp": np.multiply.outer(totals, np.ones((2, 2)))}
    path = write_grid(tmp_path / "a.nc", [45, 46], [7, 8], hours, values, bounds=bounds)
    if options:
        assert "`--restart 1d`" in mirror.cluster.call("dataset", "create", name, like=path, totals="running").failed()
    mirror.cluster.json("dataset", "create", name, like=path, totals="tp=running", **options)
    mirror.cluster.json("ingest", name, path)
    whole = {"from": name, "time": ["2016-01-01", "2016-01-05"], "compute": {"x": f"sum({name}.tp) / 4"}}
    assert answer(mirror, remedy(mirror, whole)) == amounts.sum()
    later = whole | {"time": ["2016-01-01T20:30", "2016-01-05"]}
    assert answer(mirror, remedy(mirror, later)) == amounts[hours > 20].sum()


def test_sums_that_overlap_are_not_added_up(mirror, tmp_path):
    """Every six hours, a file of its own has the rain of the last day."""
    fell = np.arange(1.0, 13)
    for end in range(4, 13):
        rain = {"p": Stored(np.full((1, 2, 2), fell[end - 4 : end].sum()), {"cell_methods": "time: sum"})}
        write_grid(tmp_path / f"{end}.nc", [45, 46], [7, 8], [6 * end], rain, bounds=[[6 * end - 24, 6 * end]])
    mirror.cluster.json("dataset", "create", "rolling", like=tmp_path / "4.nc")
    mirror.cluster.json("ingest", "rolling", *tmp_path.iterdir())
    total = JOB | {"from": "rolling", "compute": {"x": "sum(rolling.p) / 4"}}
    for each in (total, total | {"where": "rolling.p > 0"}):
        assert answer(mirror, remedy(mirror, each, "overlap")) == fell.sum()
    by_day = remedy(mirror, total | {"group": {"time": "day"}}, "overlap")
    assert answer(mirror, by_day) == fell.reshape(3, 4).sum(axis=1).tolist()
    assert answer(mirror, total | {"compute": {"x": "mean(rolling.p)"}}) == 26
    assert answer(mirror, total | {"group": {"time": "step"}})[:2] == [10, 14]
