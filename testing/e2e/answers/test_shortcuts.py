"""The scans' shortcuts, which the small data of other tests seldom reaches, with the vector loops on from the start."""

import os

import numpy as np
import pytest

from harness.cluster import Cluster
from harness.everyday_jobs import EverydayJobs
from harness.files import write_grid
from harness.landscape import Landscape, instant
from harness.mirror import Mirror

pytestmark = pytest.mark.usefixtures("one_jvm")

# Left alone, a node would use plain loops for far longer than these tests take.
NODE_OPTIONS = "-Dtrixel.vectors=always -Dtrixel.cellsBeforeCompiling=1 -Dtrixel.differences=true"


@pytest.fixture(scope="module")
def summary_bytes():
    return "0"


@pytest.fixture(scope="module")
def mirror(tmp_path_factory):
    """One node, so that a repeated job meets what the first left behind. The user's own options come last, and win."""
    folder = tmp_path_factory.mktemp("federation")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("JAVA_TOOL_OPTIONS", f"{NODE_OPTIONS} {os.environ.get('JAVA_TOOL_OPTIONS', '')}")
        with Cluster(folder / "cluster", sites=1, nodes_per_site=1, heap="1g") as cluster:
            patch.undo()
            assert cluster.times_logged(NODE_OPTIONS), "the options did not reach the node"
            yield Mirror(cluster, folder)


@pytest.fixture(scope="module")
def landscape(mirror, seed):
    return Landscape(mirror, seed, rows=96, steps=40).with_grids().with_swaths(scans=96)


def assert_most_found_something(reports):
    found = [any(np.nan_to_num(values).any() for values in report["expected"].values.values()) for report in reports]
    assert sum(found) >= len(found) / 3


def test_grids_with_replaced_and_deleted_steps(mirror, landscape, seed, job_count):
    landscape.change_grid("fine", ingests=2)
    jobs = EverydayJobs(landscape, seed)
    assert_most_found_something(mirror.check_all([jobs.of_grids() for _ in range(job_count)]))


def test_status_says_that_the_vector_loops_are_in_use(mirror, landscape):
    times = [instant(0), instant(1000)]
    mirror.check({"from": "sounder", "time": times, "group": {"degrees": 1}, "compute": {"x": "sum(sounder.packed)"}})
    if mirror.cluster.times_logged("this processor's vectors have"):
        pytest.skip("this processor's vectors are too narrow")
    if "trixel.vectors=never" in os.environ.get("JAVA_TOOL_OPTIONS", ""):
        pytest.skip("the vector loops were switched off")
    assert [node["vector_loops"] for node in mirror.cluster.status()["nodes"]] == ["in_use"]
    assert "in use on 1 node" in mirror.cluster.call("status").stdout
    assert mirror.cluster.times_logged("Vector loops have begun to take over") == 1


def test_swaths(mirror, landscape, seed, job_count):
    jobs = EverydayJobs(landscape, seed)
    assert_most_found_something(mirror.check_all([jobs.of_swaths() for _ in range(job_count // 3)]))


def test_a_repeated_nearest_join_follows_the_granules(mirror, landscape):
    job = {
        "from": "imager",
        "join": {"sounder": {"match": "nearest", "km": 7, "within": "3h"}},
        "time": [instant(0), instant(1000)],
        "group": {"degrees": 1},
        "compute": {"total": "sum(sounder.packed)"},
    }
    first = mirror.check(job)
    for how in ("positions", "copy", "delete"):
        landscape.change_swath("sounder", how)
        mirror.check(job)
    assert_most_found_something([mirror.check(job, snapshot=first["snapshot"])])


def test_sums_that_just_outgrow_a_double(mirror, tmp_path, random):
    """Each band of rows needs one more bit than the last. Later steps undo the large values, to lay bare the rest."""
    shape = (32, 24, 32, 128)  # steps, bands, rows, columns
    small = (1 + random.random(shape)) * 2.0 ** -np.arange(10, 34)[:, None, None]
    early = np.where(random.random(shape) < 0.03, small, 2 - random.random(shape) / 64).astype(np.float32)
    dense = np.concatenate([early, np.where(early > 1, -early, early)]).reshape(64, -1, 128)
    sparse = np.where(random.random(dense.shape[1:]) < 0.2, dense, 0)
    bands = dense.reshape(64, *shape[1:])
    lat, lon = (np.arange(24 * 32) + 0.5) / 32, (np.arange(128) + 0.5) / 32 + 20
    mirror.load(
        "brim", write_grid(tmp_path / "brim.nc", lat, lon, np.arange(64) - 24, {"dense": dense, "sparse": sparse})
    )
    job = {"from": "brim", "time": [instant(-24), instant(40)], "group": {"degrees": 1}}
    reports = mirror.check_all(job | {"compute": {"total": f"sum(brim.{name})"}} for name in ("dense", "sparse"))

    naive = bands.sum(axis=0, dtype=np.float64).reshape(24, 32, 4, 32).sum(axis=(1, 3))
    wrong = naive != reports[0]["expected"].values["total"][90:114, 200:204]
    assert not wrong[0].any() and wrong[-1].any(), "plain sums should be right in the first band, and wrong in the last"
