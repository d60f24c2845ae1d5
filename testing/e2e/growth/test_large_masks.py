"""Joins with a mask and a monthly field that are too large to lie on every node, before and after their tiles split."""

import numpy as np
import pytest

from harness.files import write_grid
from harness.web import await_fit_site

# It lies across a corner of four base tiles, at the equator and 90 degrees east.
LAT, LON = (np.arange(2900) + 0.5) / 200 - 4, (np.arange(2900) + 0.5) / 200 + 86
DAYS = ["2016-01-01", "2016-02-10"]
CORNER = {"south": -0.3, "north": 0.3, "west": 89.7, "east": 90.3}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 5}


@pytest.fixture(scope="module")
def mask_bytes(mirror, seed):
    random, folder = np.random.default_rng(seed), mirror.folder

    def load(name, lat, lon, hours, **layout):
        shape = (lat.size, lon.size) if hours is None else (len(hours), lat.size, lon.size)
        values = {"v": random.integers(0, 100, shape).astype(np.float32)}
        path = write_grid(folder / f"{name}.nc", lat, lon, hours, values, **layout)
        mirror.load(name, path, **({"timeless": True} if hours is None else {}))

    load("mask", LAT, LON, None)
    load("small", LAT[::50], LON[::50], None)
    load("rain", LAT[::97], LON[::97], np.arange(0, 960, 24))
    load("monthly", LAT[::5], LON[::5], [372, 1092], bounds=[[0, 744], [744, 1440]])
    return mirror.cluster.json("dataset", "show", "mask")["bytes"]


def joined(partner, **join):
    return {
        "from": "rain",
        "time": DAYS,
        "join": {"p": {"dataset": partner, "match": "cell"} | join},
        "group": {"degrees": 1, "time": "day"},
        "compute": {"x": "sum(rain.v * p.v)", "n": "count(p.v)"},
    }


def carried(job):
    """Running values keep a scan at its driver's holders."""
    return job | {"running": {"s": {"start": 0, "next": "s + p.v"}}, "compute": {"x": "sum(s)"}}


def raw_bytes(report):
    return report["bytes"]["within_site"]["raw"]


def test_the_light_driver_moves_and_not_the_mask(mirror, mask_bytes):
    for report in mirror.check_all([joined("mask"), joined("monthly", within="bounds")]):
        assert 0 < raw_bytes(report) < mask_bytes / 10


def test_a_node_reads_a_mask_only_once(mirror, mask_bytes):
    """Two of the five nodes lack each tile. The running values count as raw too."""
    await_fit_site(mirror.cluster, mirror.cluster.names()[0])
    first, second = (raw_bytes(mirror.check(carried(joined("mask")))) for _ in range(2))
    assert second < mask_bytes / 4 < first - second < 2.1 * mask_bytes


def test_splits_of_timeless_tiles_change_no_answer(mirror, mask_bytes):
    cluster = mirror.cluster
    assert "only in space" in cluster.call("split", "--at=1,91", timeless=True, parts=2).failed()
    for position, levels in [("1,91", 2), ("0.1,90.1", 1), ("-1,89", 1)]:
        assert cluster.json("split", f"--at={position}", timeless=True, levels=levels)["split"]
    assert cluster.json("split", "--at=1,91", "--time", "2016-01-05", levels=1, parts=2)["split"]
    assert cluster.json("split", "--at=-1,89", "--time", "2016-01-05", levels=2)["split"]
    tiles = cluster.json("map", timeless=True, limit=500)["tiles"]
    assert len(tiles) == 128 + 15 + 3 + 3 and max(tile["level"] for tile in tiles) == 5

    near = {"match": "radius", "km": 4, "reduce": "sum", "halo": "exchange"}
    driven = {"join": {"small": {"match": "cell"}}, "region": CORNER, "compute": {"x": "sum(mask.v * small.v)"}}
    jobs = [
        joined("mask"),
        carried(joined("mask")),
        joined("small"),
        joined("monthly", within="bounds"),
        joined("monthly", within="bounds", **near),
        joined("small", match="trixel", level=1, reduce="sum"),
        driven | {"from": "mask"},
        driven | {"from": "small", "join": {"mask": {"match": "cell"}}},
    ]
    assert raw_bytes(mirror.check_all(jobs)[0]) < mask_bytes / 4
    for name in ("mask", "small", "monthly"):
        mirror.ingest(name, mirror.folder / f"{name}.nc")
    mirror.check_all(jobs)
    cluster.await_full_replication()
