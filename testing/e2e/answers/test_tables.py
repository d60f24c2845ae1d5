"""Jobs that group by cells, whose results are tables of a swath's cells with their partners."""

import numpy as np
import pytest
import yaml

from harness.files import Stored, write_swath
from harness.known import load
from harness.random_jobs import assert_telling, random_jobs
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")

ALWAYS = ["2015-12-01", "2016-04-01"]
EACH = {"cells": "each"}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 2}


@pytest.fixture(scope="module")
def world(mirror, seed):
    return World(seed, mirror.folder).with_swaths().load(mirror)


def test_random_jobs(mirror, world):
    jobs = [yaml.safe_load(text) for text in random_jobs(world, mirror.reference, 12, groups=("degrees",))]
    of_swaths = [job | {"group": EACH} for job in jobs if job["from"] in ("orbit", "ship", "lattice")]
    assert_telling(mirror.check_all(of_swaths))


@pytest.mark.parametrize("suffix", [".nc", ".zarr", ".csv"])
def test_each_kind_of_file_has_the_rows_that_pass(mirror, world, suffix):
    join = {"ship": {"match": "nearest", "km": 60, "within": "1h"}}
    compute = {"lat": "max(lat)", "time": "max(time)", "theirs": "max(ship.packed)", "apart": "max(ship.time - time)"}
    job = {"from": "orbit", "time": ALWAYS, "join": join, "group": EACH, "compute": compute}
    counts = [
        len(mirror.check(job | {"where": where}, suffix)["expected"].dimensions["cell"])
        for where in ("1 == 1", "not missing(ship.time)", "lat > 90")
    ]
    assert counts[0] > counts[1] > counts[2] == 1


def test_a_row_may_have_no_values_or_several_of_each(mirror, world):
    job = {"from": "ship", "time": ALWAYS, "group": EACH, "compute": {"x": "max(if(lat > 0, lat, null))"}}
    levels = {"for_each": {"k": [1, 2, 3]}, "where": "k * lat < 60", "group": EACH | {"by": {"k": "each"}}}
    mirror.check_all([job, job | levels, job | {"time": ["1990-01-01", "1991-01-01"]}])


def test_stations_that_share_a_place_and_a_time_keep_their_rows_when_a_chunk_is_halved(mirror, tmp_path, random):
    """Twenty quantiles leave room for under 2,000 rows in a chunk. Most cells of the second file have no position."""
    files = []
    for name, hours, share in ("c", 0, 1), ("a", 200, 0.2), ("b", 100, 1):
        count = 4000 if name == "c" else round(2500 / share)
        lat = np.where(np.arange(count) >= (1 - share) * count, random.integers(3, size=count), np.nan)
        times, values = hours + random.integers(2, size=count), {"x": random.random(count)}
        files.append(write_swath(tmp_path / f"{name}.nc", lat, np.zeros(count), times, values))
    mirror.load("buoys", *files)
    compute = {f"q{n}": f"quantile(buoys.x + {n}, 0.5)" for n in range(20)}
    report = mirror.check({"from": "buoys", "time": ALWAYS, "group": EACH, "compute": compute})
    assert len(report["expected"].dimensions["cell"]) > 8900


def test_what_has_no_rows_is_refused(mirror, world):
    job = {"from": "ship", "time": ALWAYS, "group": EACH, "compute": {"n": "count(1)"}}
    assert "is a grid" in mirror.refuses(job | {"from": "mosaic"})
    assert "one time" in mirror.refuses(job | {"group": EACH | {"time": "day"}})
    assert "stage cannot" in mirror.refuses({"with": {"rows": job}, "from": "rows", "compute": {"n": "count(1)"}})


def test_a_table_with_levels_is_sized_by_its_cells(mirror, tmp_path):
    scan, ray = np.mgrid[:20, :5]
    profiles = {"dbz": Stored(np.ones((*scan.shape, 176), "f4"), {}, ("scan", "pixel", "bin"))}
    times = np.arange(20) / 86400
    granule = write_swath(
        tmp_path / "ku.nc", scan * 0.03, scan * 0.02 + ray * 0.05, times, profiles, units="days since 2000-01-01"
    )
    load(mirror.cluster, "ku", granule, tiles=None)
    job = {"from": "ku", "time": ["2000-01-01", "2000-01-02"], "for_each": {"bin": "0..175"}}
    job |= {"group": EACH | {"by": {"bin": "each"}}, "compute": {"dbz": "max(ku.dbz)"}}
    assert mirror.cluster.json("explain", mirror.write(job))["bytes"]["result"] == 100 * 176 * 8
