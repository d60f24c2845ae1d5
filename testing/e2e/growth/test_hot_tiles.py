"""Hot tiles split by themselves, only where and when they are hot; operators see the map, and split by hand."""

import time

import numpy as np
import pytest

from harness.cluster import eventually
from harness.files import write_grid, write_swath

UNITS = "hours since 2015-01-01"
# Three buckets of four days.
EDGES = ["2015-01-01", "2015-01-05", "2015-01-09", "2015-01-13"]
STORM, BUOY, CITY = (20, -60), (-30, 100), (48, 11)
FLOOR = 100_000


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 5, "splitting": "off", "split_floor": "100kB", "split_interval": "1s"}


@pytest.fixture(scope="module")
def world(mirror, seed):
    """A thin global grid; in the middle bucket alone, a storm and a buoy that each make a tile far too large."""
    random = np.random.default_rng(seed)
    lat, lon, hours = np.arange(-88, 90, 4), np.arange(-178, 180, 4), np.arange(6, 288, 12)
    sea = {"heat": random.random((len(hours), len(lat), len(lon)), np.float32)}
    mirror.load("sea", write_grid(mirror.folder / "sea.nc", lat, lon, hours, sea, units=UNITS))
    mirror.load("storm", swath(mirror, random, "storm", STORM, degrees=3, hours=(100, 188), cells=40_000))
    mirror.load("buoy", swath(mirror, random, "buoy", BUOY, degrees=0, hours=(130, 130), cells=60_000))
    return mirror


def swath(mirror, random, name, centre, *, degrees, hours, cells):
    lat, lon = (middle + random.uniform(-degrees, degrees, cells) for middle in centre)
    times = np.sort(random.uniform(*hours, cells))
    return write_swath(mirror.folder / f"{name}.nc", lat, lon, times, {"wind": random.random(cells)}, units=UNITS)


def job(dataset, start=EDGES[0], end=EDGES[-1]):
    return {
        "from": dataset,
        "join": {"sea": {"match": "cell", "within": "1h"}},
        "time": [start, end],
        "group": {"degrees": 2, "time": "day"},
        "compute": {"both": f"sum({dataset}.wind * sea.heat)", "wind": f"mean({dataset}.wind)"},
    }


def tiles(cluster, place=None, times=(EDGES[0], EDGES[-1])):
    at = ["--at={},{}".format(*place)] if place else []
    return cluster.json("map", *at, "--time", *times, limit=10_000)["tiles"]


def children(cluster):
    """The leaves that come from splits, as pairs of the trixel and the start of the tile that was split first."""
    found = [tile for tile in tiles(cluster) if tile["level"] > 2 or hours_of(tile) < 96]
    return {base_of(tile) for tile in found}


def hours_of(tile):
    start, end = (np.datetime64(tile[edge].rstrip("Z")) for edge in ("start", "end"))
    return (end - start) / np.timedelta64(1, "h")


def base_of(tile):
    return tile["trixel"] >> 2 * (tile["level"] - 2), max(edge for edge in EDGES if edge <= tile["start"])


def settled(cluster):
    """Returns the map, once several rounds of the planner have left it as it was."""

    def stays():
        before = cluster.json("map")
        time.sleep(4)
        after = cluster.json("map")
        return after if after["index"] == before["index"] and not after["pending_splits"] else None

    return eventually(stays, "the map has settled")


def test_only_large_tiles_are_split_and_only_when_splitting_is_on(world):
    cluster = world.cluster
    before = world.check(job("storm"))
    assert settled(cluster)["splits"] == 0
    large = {base_of(tile) for tile in tiles(cluster) if tile["bytes"] > FLOOR}
    [buoy] = tiles(cluster, BUOY, ["2015-01-06"])
    [storm] = tiles(cluster, STORM, ["2015-01-06"])
    assert {base_of(buoy), base_of(storm)} <= large
    assert {start for _, start in large} == {EDGES[1]}

    cluster.json("splitting", "on")
    eventually(lambda: world.check(job("storm")) and cluster.json("map")["splits"], "a tile is split")
    settled(cluster)

    assert children(cluster) == large - {base_of(buoy)}
    assert [tile["trixel"] for tile in tiles(cluster) if tile["bytes"] > FLOOR] == [buoy["trixel"]]
    for report in world.check(job("storm")), world.check(job("storm"), snapshot=before["snapshot"]):
        assert report["bytes"]["within_site"]["raw"] == report["bytes"]["within_site"]["halo"] == 0


def test_a_busy_tile_is_split_though_it_is_not_large(world, random):
    cluster = world.cluster
    cluster.json("splitting", "on", split_floor="10MB", split_floor_load="100d")
    world.load("city", swath(world, random, "city", CITY, degrees=1, hours=(2, 90), cells=200_000))
    [city] = tiles(cluster, CITY, ["2015-01-03"])
    settled(cluster)
    earlier = children(cluster)
    assert base_of(city) not in earlier

    cluster.json("splitting", split_floor_load="0.01s")
    popular = job("city", EDGES[0], EDGES[1])
    eventually(lambda: world.run(popular) and base_of(city) in children(cluster), "the busy tile is split")

    assert children(cluster) - earlier == {base_of(city)}
    world.check(popular)


def test_a_split_by_hand_in_space_and_then_in_time(world):
    cluster, place, day = world.cluster, (-60, -120), ["2015-01-11"]
    cluster.json("splitting", "off")
    [parent] = tiles(cluster, place, day)

    [named] = cluster.json("split", "--at=-60,-120", "--time", *day)["split"]
    [child] = tiles(cluster, place, day)
    cluster.json("split", "--time", *day, trixel=child["trixel"], parts=4)

    shown = cluster.json("map", "--time", *EDGES[2:], trixel=parent["trixel"])
    assert (named["trixel"], child["trixel"] >> 2) == (parent["trixel"], parent["trixel"])
    assert sorted(map(hours_of, shown["tiles"])) == [24] * 4 + [96] * 3
    assert sum(node["bytes"] for node in shown["nodes"]) == 3 * sum(tile["bytes"] for tile in shown["tiles"]) > 0
    assert str(child["trixel"]) in cluster.call("map", "--at=-60,-120").succeeded().stdout
    world.check({"from": "sea", "time": EDGES[2:], "group": {"degrees": 4}, "compute": {"heat": "sum(sea.heat)"}})


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        ("split --trixel 130", "--time"),
        ("split --trixel 5 --time 2016-01-01", "Not an HTM id"),
        ("split --at 91,0 --time 2016-01-01", "latitude"),
        ("split --trixel 130 --time 2016-01-01 --levels 5", "256"),
        ("split --trixel 130 --time 2016-01-01 --parts 1", "from 2"),
        ("split --trixel 8 --time 2000-01-01 2016-01-01", "smaller place"),
        ("map --time 2016-01-02 2016-01-01", "later end"),
        ("splitting --split-floor lots", "not a size"),
    ],
)
def test_bad_requests_are_refused_with_advice(mirror, arguments, advice):
    assert advice in mirror.cluster.call(*arguments.split(), json=True).failed()
