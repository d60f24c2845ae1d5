"""Values that run along time, bit for bit."""

import numpy as np
import pytest

from harness.files import write_grid
from harness.mirror import each_of
from harness.random_analyses import random_running_jobs, with_levels
from harness.random_jobs import assert_telling
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")
TILE_SIZE = "base"  # Larger and older datasets have these, and the jobs cross more edges.

ALWAYS = ["2015-12-01", "2016-04-01"]


def smoothing(name, **more):
    running = {"s": {"start": "lat", "next": f"0.9 * s + {name}.x"}}
    return {"from": name, "time": ALWAYS, "running": running, "compute": {"x": "sum(s)"}} | more


@pytest.fixture(scope="module")
def world(mirror, seed):
    return with_levels(World(seed, mirror.folder).with_grids().with_swaths()).load(mirror)


def test_random_running_values(mirror, world, job_count):
    assert_telling(mirror.check_all(random_running_jobs(world, mirror.reference, job_count)))


def test_values_pass_through_interleaved_ingests_and_split_tiles(mirror, tmp_path, random):
    lat, lon, hours = np.arange(-10.3, 30), np.arange(-10.3, 30), np.arange(0, 24 * 24, 9)
    values = random.normal(size=(len(hours), len(lat), len(lon)))
    mirror.load("mixed", write_grid(tmp_path / "1.nc", lat, lon, hours[1::3], {"x": values[1::3]}))
    mirror.ingest("mixed", write_grid(tmp_path / "2.nc", lat, lon, hours[::2], {"x": values[::2]}))
    for day, levels, parts in [(4, 1, 4), (8, 2, 1), (16, 0, 3), (20, 1, 2)]:
        time = [f"2016-01-{day:02}", f"2016-01-{day:02}T01:00"]
        assert mirror.cluster.json("split", "--at=5,5", "--time", *time, levels=levels, parts=parts)["split"]
    median = {"x": "quantile(s, 0.5)"}
    jobs = [
        smoothing("mixed", group={"grid": "mixed", "time": "step"}),
        smoothing("mixed", restart="7d", compute=median),
    ]
    for report in mirror.check_all(jobs):
        assert report["bytes"]["within_site"]["raw"] > 0 and report["bytes"]["cross_site"]["partial"] == 0


def test_later_chunks_catch_up_and_many_values_take_several_sweeps(mirror, tmp_path, random):
    lat, lon, hours = np.arange(-60, 60, 0.5), np.arange(0, 360, 0.5), np.arange(8) * 60
    values = random.normal(size=(len(hours), len(lat), len(lon))).astype(np.float32)
    mirror.load("wide", write_grid(tmp_path / "wide.nc", lat, lon, hours, {"x": values}))
    steps = {"grid": "wide", "time": "step"}
    mirror.check(smoothing("wide", group=steps))
    mirror.check(smoothing("wide", group=steps | {"time": "2d"}, restart="9d"))
    mirror.check(smoothing("wide", group={"degrees": 1}, for_each={"k": "1..13"}))
    vast = mirror.write(smoothing("wide", for_each={"k": "1..3000"}))
    assert "running values" in mirror.cluster.call("run", vast, "-o", tmp_path / "none.nc", json=True).failed()


def test_running_values_that_make_no_sense_are_refused(mirror, world):
    count = {"start": 0, "next": "n + 1"}
    job = {"from": "model", "time": ALWAYS, "running": {"n": count}, "compute": {"x": "max(n)"}}
    cases = [
        ({"from": "sounder"}, "no steps"),
        ({"from": "normal"}, "no steps"),
        ({"running": {"n": {"start": "n", "next": 1}}}, "a start cannot"),
        ({"running": {"n": {"next": 1}}}, "start"),
        ({"running": {"n": count | {"stop": 1}}}, "stop"),
        ({"running": {"n": count, "year": dict(count)}}, "already means"),
        ({"running": {"n" * length: dict(count) for length in range(1, 66)}}, "limit is 64"),
        ({"running": {"n": {"start": 0, "next": "weight"}}, "group": {"grid": "even", "regrid": "nearest"}}, "weight"),
        ({"running": {}, "restart": "year", "compute": {"x": "max(1)"}}, "no running values"),
        ({"for_each": {"n": "1..2"}}, "loop variable"),
        ({"restart": "month_of_year"}, "restart"),
        ({"select": {"model": {"plev": "n"}}}, "selection"),
        ({"compute": {"x": "max(n) + n"}}, "aggregate"),
    ]

    def check(case):
        message = mirror.refuses(job | case[0])
        assert case[1] in message, f"{case}: {message}"

    each_of(cases, check)
