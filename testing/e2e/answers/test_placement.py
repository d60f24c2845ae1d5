"""No answer depends on the size of the federation, the tile level or the bucket length."""

import pytest
import xarray as xr

from harness.cluster import Cluster
from harness.mirror import Mirror
from harness.random_jobs import assert_telling, random_jobs
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")
TILE_SIZE = "base"  # Larger and older datasets have these, and the jobs cross more edges.

SHAPES = [
    {"sites": 1, "nodes_per_site": 1, "tile_level": 0, "bucket": "365d"},
    {"sites": 3, "nodes_per_site": 2, "tile_level": 3, "bucket": "1d", "round_trip_ms": [4, 8, 12]},
    {"sites": 1, "nodes_per_site": 3, "tile_level": 1, "bucket": "90m"},
]
# Many of these cells are exactly on inner trixel edges. Their owner is the system's choice, but always the same one.
ON_EDGES = {
    "from": "lattice",
    "join": {"nodes": {"match": "trixel", "level": 4, "reduce": "sum", "within": "1h"}},
    "time": ["2015-12-01", "2016-04-01"],
    "group": {"trixel": 6},
    "compute": {"n": "count(lat)", "x": "sum(nodes.packed)"},
}


@pytest.fixture(scope="module")
def answers_on_edges():
    return []


@pytest.mark.parametrize(
    "shape", SHAPES, ids=lambda shape: "{sites}x{nodes_per_site}-{tile_level}-{bucket}".format(**shape)
)
def test_the_same_jobs_give_the_same_bits(tmp_path, seed, job_count, shape, answers_on_edges):
    with Cluster(tmp_path / "cluster", **shape) as cluster:
        mirror = Mirror(cluster, tmp_path)
        world = World(seed + 1000, tmp_path).with_grids().with_swaths().load(mirror)
        assert_telling(mirror.check_all(random_jobs(world, mirror.reference, job_count)))
        answer = xr.load_dataset(mirror.run(ON_EDGES)["output"])
    answers_on_edges.append(answer.isel(trixel=answer.n > 0))
    xr.testing.assert_equal(answers_on_edges[-1], answers_on_edges[0])
