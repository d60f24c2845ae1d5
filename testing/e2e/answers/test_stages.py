"""Jobs in several stages, bit for bit."""

import numpy as np
import pytest
import xarray as xr

from harness.files import Stored, write_grid
from harness.mirror import each_of
from harness.random_jobs import assert_telling
from harness.random_stages import random_staged_jobs
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")

ALWAYS = ["2015-12-01", "2016-04-01"]


def of_even(**group):
    return {"from": "even", "time": list(ALWAYS), "group": group, "compute": {"x": "mean(even.packed)"}}


@pytest.fixture(scope="module")
def world(mirror, seed):
    return World(seed, mirror.folder).with_grids().with_swaths().with_bounds_and_noleap().load(mirror)


def test_random_stages(mirror, world, job_count):
    assert_telling(mirror.check_all(random_staged_jobs(world, mirror.reference, job_count)))


def test_a_stage_of_many_chunks_is_read_across_their_edges(mirror, tmp_path, random):
    """The grid crosses the antimeridian, so the stage's columns are not in its result's order."""
    lat, lon = np.arange(-60, 60, 0.25), np.arange(100, 280, 0.25)
    values = random.normal(280, 9, (4, len(lat), len(lon))).astype(np.float32)
    mirror.load("wide", write_grid(tmp_path / "wide.nc", lat, lon, [0, 24, 750, 1500], {"t": values}))
    stage = {"from": "wide", "time": list(ALWAYS), "group": {"grid": "wide", "time": "month"}}
    job = {
        "with": {"monthly": stage | {"compute": {"t": "mean(wide.t)", "n": "count(wide.t)"}}},
        "from": "wide",
        "time": ALWAYS,
        "join": {"monthly": {"match": "cell", "within": "bounds"}},
        "group": {"degrees": 5},
        "compute": {"x": "std(wide.t - monthly.t * monthly.n)"},
    }
    moved = mirror.check(job)["bytes"]
    assert moved["within_site"]["raw"] > 0 and moved["cross_site"]["partial"] == 0, moved


def test_a_reduced_stage_counts_as_partials(mirror, world):
    job = {"with": {"s": of_even(degrees=30)}, "from": "even", "time": ALWAYS, "join": {"s": {"match": "cell"}}}
    assert mirror.check(job | {"compute": {"x": "var(even.packed - s.x)"}})["bytes"]["within_site"]["raw"] == 0


def test_the_longest_chain_runs_and_hides_a_dataset(mirror, world):
    stages = {
        f"s{n}": {
            "from": f"s{n - 1}",
            "group": {"time": "step"},
            "compute": {"x": f"max(s{n - 1}.x + land.x)"},
            "join": {"land": {"match": "cell"}},
        }
        for n in range(62, 0, -1)
    }
    stages |= {"s0": of_even(time="month"), "land": of_even(degrees=180)}
    mirror.check({"with": stages, "from": "s62", "compute": {"x": "sum(s62.x)"}})


def test_units_and_names_pass_through_stages(mirror, tmp_path):
    t = Stored(np.ones((1, 2, 2)), {"units": "K", "long_name": "Air temperature"})
    mirror.load("air", write_grid(tmp_path / "air.nc", [0, 1], [0, 1], [0], {"t": t}))
    stage = {"from": "air", "time": ALWAYS, "compute": {"t": "mean(air.t, 2)", "v": "var(air.t)"}}
    compute = {"a": "at_max(s.t, lat)", "b": "min(s.v)", "c": "count(s.t)", "d": "max(s.t + 1)", "e": "sum(n.t)"}
    join = {"n": {"dataset": "s", "match": "radius", "km": 1, "reduce": "count"}}
    result = xr.load_dataset(
        mirror.check({"with": {"s": stage}, "from": "s", "join": join, "compute": compute})["output"]
    )
    assert [(each.long_name, each.attrs.get("units")) for each in result.values()] == [
        ("at_max of mean of Air temperature", "K"),
        ("min of var(air.t)", None),
        ("count(s.t)", "1"),
        ("max(s.t + 1)", None),
        ("sum(n.t)", None),
    ]


def test_stages_that_make_no_sense_are_refused(mirror, world):
    outer = {"from": "s", "compute": {"x": "sum(s.x)"}}
    cases = [
        ({"s": {"from": "s", "compute": {"x": "sum(1)"}}}, "circle"),
        ({"s": of_even(), "spare": of_even()}, "does not use"),
        ({"s": of_even() | {"with": {"t": of_even()}}}, "no stages of its own"),
        ({"s": of_even(trixel=2)}, "trixels"),
        ({"s": of_even(degrees=7)}, "divide 180"),
        ({"s": of_even(degrees=0.703125)}, "even number"),
        ({"s": {"from": "even", "compute": {"x": "sum(1)"}}}, "with.s.time"),
        ({"s": of_even() | {"join": {"land": {"match": "nearest", "km": 999}}}}, "halo"),
    ]

    def check(case):
        message = mirror.refuses({"with": case[0]} | outer)
        assert case[1] in message, f"{case}: {message}"

    each_of(cases, check)


def test_too_much_temporary_space_and_too_many_visits_are_refused_with_the_estimate(mirror, world):
    vast = {"with": {"s": of_even(degrees=0.01, time="month")}, "from": "s", "compute": {"x": "sum(s.x)"}}
    looped = vast | {"with": {"s": of_even(degrees=0.05)}, "for_each": {"k": "1..1000000"}}
    for job, words in [(vast, "20,736,000,000 bytes of temporary space"), (looped, "25,920,000,000,000 visits")]:
        outcome = mirror.cluster.call("run", mirror.write(job), "-o", mirror.folder / "none.nc", json=True)
        assert outcome.status == 2 and words in outcome.failed()
