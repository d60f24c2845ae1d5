"""Datasets of three sizes of tile give the reference's bits, alone and joined, and no cell of theirs crosses a link."""

import numpy as np
import pytest

from harness.cluster import eventually
from harness.files import write_grid, write_swath
from harness.random_analyses import random_running_jobs, with_levels
from harness.random_jobs import assert_telling, random_jobs
from harness.random_stages import random_staged_jobs
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")

ALWAYS = ["2015-01-01", "2018-01-01"]


@pytest.fixture(scope="module")
def cluster_options():
    """Long buckets are then of 4 and of 64 days, so the world's steps lie on both sides of their edges."""
    return {"sites": 2, "nodes_per_site": 3, "bucket": "6h"}


@pytest.fixture(scope="module")
def world(mirror, seed):
    world = with_levels(World(seed, mirror.folder).with_grids().with_swaths())
    return world.with_mixed_tiles().load(mirror)


def split(mirror, at, day, tiles, **shape):
    assert mirror.cluster.json("split", f"--at={at}", "--time", day, tiles=tiles, **shape)["split"]


def test_random_jobs_before_and_after_splits(mirror, world, job_count):
    jobs = random_jobs(world, mirror.reference, job_count)
    assert_telling(mirror.check_all(jobs[: job_count // 2]))
    split(mirror, "0.1,179.9", "2016-02-29", "long", levels=3)
    split(mirror, "89,10", "2016-01-01", "longest", levels=1)
    split(mirror, "0.1,179.9", "2016-02-29", "base", levels=1, parts=2)
    analyses = random_staged_jobs(world, mirror.reference, job_count // 4)
    analyses += random_running_jobs(world, mirror.reference, job_count // 4)
    assert_telling(mirror.check_all(jobs[job_count // 2 :] + analyses))


def joined(driver, partner, **join):
    return {
        "from": driver,
        "join": {"p": {"dataset": partner, **join}},
        "time": ALWAYS,
        "group": {"degrees": 10, "time": "day"},
        "compute": {"x": f"sum(p.x * {driver}.x)", "n": "count(p.x)"},
        "halo": "exchange",
        "reuse": False,
    }


def test_the_lighter_side_is_read_within_the_site_and_kept(mirror, tmp_path, random):
    """The means are stamped at their ends, some of them on the edges of long buckets."""
    hours = np.arange(0, 24 * 9, 3)
    fine = np.arange(-19.75, 20, 0.5), np.arange(-29.75, 30, 0.5)
    mirror.load("heavy", write_grid(tmp_path / "h.nc", *fine, hours, {"x": random.random((len(hours), 80, 120))}))
    coarse, ends = (np.arange(-22.5, 25, 5), np.arange(-32.5, 35, 5)), np.arange(1, 10) * 24
    for name, tiles in (("daily_long", "long"), ("daily_longest", "longest"), ("daily_base", "base")):
        values, bounds = {"x": random.random((9, 10, 14))}, np.stack([ends - 24, ends], axis=1)
        mirror.load(name, write_grid(tmp_path / f"{name}.nc", *coarse, ends, values, bounds=bounds), tiles=tiles)
        assert mirror.cluster.json("dataset", "show", name)["tiles"] == tiles
    split(mirror, "5,5", "2016-01-03", "long", levels=3)

    pairs = [("heavy", "daily_long"), ("daily_long", "heavy"), ("daily_base", "daily_long")]
    pairs += [("daily_longest", "daily_base"), ("daily_long", "daily_longest"), ("daily_long", "daily_long")]
    jobs = [joined(*pair, match="radius", km=400, within="1d", reduce="sum") for pair in pairs[1:]]
    jobs += [joined(*pair, match="trixel", level=1, within="3h", reduce="sum") for pair in pairs]
    jobs += [joined(*pair, match="cell", within="bounds") for pair in pairs if pair[1] != "heavy"]
    mirror.check_all(jobs)

    job = joined("daily_longest", "heavy", match="cell", within="1h")
    moved = [mirror.check(job, site=mirror.cluster.sites()[0])["bytes"]["within_site"]["raw"] for _ in range(6)]
    assert sum(moved) < mirror.cluster.json("dataset", "show", "heavy")["bytes"] / 10 and 0 in moved


def test_a_stage_of_base_tiles_drives_by_long_ones_and_running_values_follow_the_heavier_side(mirror, tmp_path, random):
    hours, grid = np.arange(0, 24 * 8, 1), (np.arange(-85, 90, 10), np.arange(5, 360, 10))
    mirror.load("hourly", write_grid(tmp_path / "h.nc", *grid, hours, {"x": random.random((len(hours), 18, 36))}))
    days = {"from": "hourly", "time": ALWAYS, "group": {"grid": "hourly", "time": "day"}}
    job = {"from": "days", "time": ["2016-01-01", "2016-01-09"], "group": {"degrees": 30}}
    job |= {"with": {"days": days | {"time": list(job["time"]), "compute": {"x": "mean(hourly.x)"}}}}
    job["compute"] = {"x": "max(days.x)"}
    mirror.check(job)

    sparse = np.arange(-60, 61, 60), np.arange(30, 360, 60)
    mirror.load(
        "few", write_grid(tmp_path / "f.nc", *sparse, hours[::24], {"x": random.random((8, 3, 6))}), tiles="long"
    )
    total = {"running": {"s": {"start": 0, "next": "s + few.x * p.x"}}, "compute": {"x": "sum(s)"}}
    mirror.check(joined("few", "hourly", match="cell", within="1h") | total)


def test_a_feed_of_a_coarse_series_ends_like_a_bulk_load(mirror, tmp_path, random):
    """Long buckets begin on 31 December 2015 and every four days. The last step leaves the first bucket behind."""
    grid, hours = (np.arange(-85, 90, 10), np.arange(5, 360, 10)), np.arange(-24, 3 * 24 + 1, 6)
    values = random.random((len(hours), 18, 36))
    whole = write_grid(tmp_path / "whole.nc", *grid, hours, {"x": values})
    ask = mirror.cluster.json
    ask("dataset", "create", "loaded", like=whole, tiles=None, halo_time="0s")
    receipt, shown = ask("ingest", "loaded", whole), ask("dataset", "show", "loaded")
    assert shown["tiles"] == "long"
    assert (receipt["stored_bytes"], receipt["file_bytes"]) == (shown["bytes"], whole.stat().st_size)

    mirror.create("fed", whole, tiles=None, halo_time="0s")
    ask("compaction", quiet="0s")
    # The second part is too small to be compacted with the first while their bucket is the newest.
    for number, part in enumerate((slice(15), slice(15, 16), slice(16, None))):
        mirror.ingest("fed", write_grid(tmp_path / f"{number}.nc", *grid, hours[part], {"x": values[part]}))
    eventually(lambda: ask("dataset", "show", "fed")["bytes"] < 1.02 * shown["bytes"], "the feed is compacted")
    mirror.check({"from": "fed", "time": ALWAYS, "group": {"degrees": 30}, "compute": {"x": "sum(fed.x)"}})


def test_what_long_tiles_cannot_take_is_refused(mirror, tmp_path):
    call, grid, one = mirror.cluster.call, ([1, 2], [1, 2]), {"x": np.ones((1, 2, 2))}
    swath = write_swath(tmp_path / "s.nc", np.ones(2), np.ones(2), np.arange(2), {"x": np.ones(2)})
    assert "base tiles" in call("dataset", "create", "refused", like=swath, tiles="long", json=True).failed()
    mirror.load("short", write_grid(tmp_path / "a.nc", *grid, [12], one, bounds=[[0, 24]]), tiles="long")
    endless = write_grid(tmp_path / "b.nc", *grid, [36], one, bounds=[[0, 24 * 13]])
    assert "--tiles base" in call("ingest", "short", endless, json=True).failed()
    in_time = call("split", "--at=1,1", "--time", "2016-01-01", tiles="long", parts=2, json=True)
    assert "only in space" in in_time.failed()
