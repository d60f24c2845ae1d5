"""A saved result reads as its job would as a stage, is refreshed period by period, and knows when it is stale."""

import numpy as np
import pytest
import xarray as xr
import yaml

from harness.files import Stored, write_grid
from harness.mirror import each_of
from harness.random_stages import random_staged_jobs
from harness.saves import check_saved, save
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")

SEASONS = ["2015-12-01", "2016-06-01"]
JANUARY, FEBRUARY, MARCH, APRIL = (f"2016-0{month}-01" for month in range(1, 5))


@pytest.fixture(scope="module")
def world(mirror, seed):
    return World(seed, mirror.folder).with_grids().with_swaths().load(mirror)


def steps(mirror, *hours, shift=0):
    """Hours count from the start of JANUARY."""
    values = np.add.outer(hours, np.arange(6.0).reshape(2, 3)) + shift
    return write_grid(mirror.folder / f"{hours}{shift}.nc", [0, 1], [0, 1, 2], list(hours), {"x": values})


def means(name, start, end, period="month"):
    group = {"grid": name, "time": period}
    return {"from": name, "time": [start, end], "group": group, "compute": {"x": f"mean({name}.x)"}}


def history(mirror, name, **options):
    made_by = mirror.cluster.json("dataset", "show", name, **options)["made_by"]
    return [(*(end[:10] for end in each["time"] or ()), each["stale"]) for each in made_by]


def test_every_kind_of_result_reads_as_a_stage(mirror, world, job_count):
    groups = [
        ("even", {}),
        ("even", {"grid": "even", "keep": "lat", "time": "month_of_year"}),
        ("even", {"degrees": 180, "time": "season"}),
        ("pacific", {"grid": "pacific", "keep": "lon", "time": "day"}),
        ("pacific", {"grid": "pacific", "time": "step"}),
    ]
    jobs = [
        {"from": name, "time": SEASONS, "group": group, "compute": {"x": f"mean({name}.packed)"}}
        for name, group in groups
    ]
    jobs.append(jobs[-1] | {"time": ["2001-01-01", "2002-01-01"]})
    for text in random_staged_jobs(world, mirror.reference, job_count // 4):
        job = yaml.safe_load(text)["with"]["s0"]
        end = "2016-06-03" if job.get("group", {}).get("time") == "5d" else SEASONS[1]
        if "regions" in job.get("group", {}) and job["group"].get("time") == "day_of_year":
            job["group"]["time"] = "hour_of_day"  # A stored cell could not hold that many values.
        jobs.append(job | ({"time": [SEASONS[0], end]} if "time" in job else {}))

    def check(case):
        save(mirror, f"saved{case[0]}", case[1])
        check_saved(mirror, f"saved{case[0]}", case[1], partner="even")

    each_of(list(enumerate(jobs)), check)


def test_saving_again_replaces_the_steps_in_its_range(mirror):
    mirror.load("obs", steps(mirror, 0, 800, 1500))
    first = save(mirror, "monthly", means("obs", JANUARY, MARCH))
    (record,) = mirror.cluster.json("dataset", "show", "monthly")["made_by"]
    assert (yaml.safe_load(record["job"]), record["snapshot"]) == (means("obs", JANUARY, MARCH), first["snapshot"])
    save(mirror, "monthly", means("obs", MARCH, APRIL))
    check_saved(mirror, "monthly", means("obs", JANUARY, APRIL))
    mirror.ingest("obs", steps(mirror, 1440))
    assert history(mirror, "monthly") == [(JANUARY, MARCH, False), (MARCH, APRIL, True)]
    save(mirror, "monthly", means("obs", FEBRUARY, APRIL))
    mirror.delete("obs", time=[JANUARY, "2016-01-02"])
    assert history(mirror, "monthly") == [(JANUARY, MARCH, True), (FEBRUARY, APRIL, False)]
    save(mirror, "monthly", means("obs", JANUARY, FEBRUARY))
    assert history(mirror, "monthly") == [(FEBRUARY, APRIL, False), (JANUARY, FEBRUARY, False)]
    assert history(mirror, "monthly", snapshot=first["version"]) == [(JANUARY, MARCH, True)]
    mirror.cluster.call("dataset", "drop", "obs", yes=True).succeeded()
    assert history(mirror, "monthly") == [(FEBRUARY, APRIL, True), (JANUARY, FEBRUARY, True)]
    check_saved(mirror, "monthly", means("obs", JANUARY, APRIL))


def test_a_step_that_is_gone_goes_too_though_stamped_at_its_end(mirror, tmp_path):
    bounds = np.array([[720, 744], [744, 768], [1416, 1440]])
    values = Stored(np.arange(18.0).reshape(3, 2, 3), {"cell_methods": "time: sum"})
    mirror.load("sums", write_grid(tmp_path / "a.nc", [0, 1], [0, 1, 2], bounds[:, 1], {"x": values}, bounds=bounds))
    save(mirror, "copied", means("sums", JANUARY, MARCH, "step"))
    mirror.delete("sums", time=["2016-02-20", APRIL])
    save(mirror, "copied", means("sums", FEBRUARY, MARCH, "step"))
    check_saved(mirror, "copied", means("sums", JANUARY, MARCH, "step"))
    files = mirror.cluster.json("export", "copied", "-o", tmp_path / "out")["files"]
    assert np.array_equal(np.concatenate([xr.load_dataset(each).x for each in files]), values.values[:2])


def test_a_join_goes_stale_as_far_as_it_reaches(mirror):
    mirror.load("near", steps(mirror, 743))
    mirror.load("far", steps(mirror, 743, shift=1))
    join = {"far": {"match": "cell", "within": "1h"}}
    job = {"from": "near", "time": [JANUARY, FEBRUARY], "join": join, "compute": {"x": "sum(far.x)"}}
    save(mirror, "joined", job)
    mirror.ingest("far", steps(mirror, 746))
    assert history(mirror, "joined") == [(JANUARY, FEBRUARY, False)]
    mirror.ingest("far", steps(mirror, 744.5))
    assert history(mirror, "joined") == [(JANUARY, FEBRUARY, True)]
    save(mirror, "joined", job | {"time": [MARCH, APRIL]})
    assert history(mirror, "joined") == [(MARCH, APRIL, False)]
    check_saved(mirror, "joined", job | {"time": [MARCH, APRIL]})


def test_what_cannot_be_saved_changes_nothing(mirror):
    mirror.load("raw", steps(mirror, 1, 30))
    pentads = means("raw", JANUARY, "2016-01-11", "5d")
    save(mirror, "pentads", pentads)
    before = mirror.cluster.json("dataset", "list")
    cases = [
        ("pentads", pentads | {"compute": {"x": "max(raw.x)"}}, "differs"),
        ("pentads", pentads | {"time": ["2016-01-02", "2016-01-07"]}, "counted from 2016-01-01"),
        ("new", means("raw", JANUARY, "2016-01-31"), "inside a period"),
        ("new", pentads | {"group": {"trixel": 2}}, "trixel"),
        ("new", pentads | {"group": {"by": {"k": {"of": "raw.x", "values": "1..20000"}}}}, "20,000 values"),
        ("not a name", pentads, "name"),
        ("raw", pentads, "not made by --save"),
    ]
    for name, job, reason in cases:
        assert reason in mirror.cluster.call("run", mirror.write(job), save=name).failed(2)
    assert "--save" in mirror.cluster.call("ingest", "pentads", steps(mirror, 2)).failed(2)
    for options in ({}, {"save": "new", "output": "new.nc"}):
        assert "one of" in mirror.cluster.call("run", mirror.write(pentads), **options).failed(2)
    assert mirror.cluster.json("dataset", "list") == before


@pytest.mark.parametrize(("inner", "outer"), [("day", "month"), ("month", "step")])
def test_a_stage_that_leaves_out_saved_periods_is_refused(mirror, inner, outer):
    source, name = f"source_of_{outer}s", f"staged_{outer}s"
    mirror.load(source, steps(mirror, 0, 800, 1500, shift=3))

    def staged(*times):
        job = means("stage", JANUARY, APRIL, outer) | {"group": {"time": outer}}
        return job | {"with": {"stage": means(source, *times, inner)}}

    save(mirror, name, staged(JANUARY, APRIL))
    for times in (MARCH, APRIL), (JANUARY, FEBRUARY), (APRIL, "2016-05-01"):
        assert "leaves out" in mirror.cluster.call("run", mirror.write(staged(*times)), save=name).failed(2)
    mirror.cluster.json("delete", source, "--time", JANUARY, FEBRUARY)
    save(mirror, name, staged(FEBRUARY, APRIL))
