"""A large result comes packed, from many nodes and from every site, and is the same whichever of them fail."""

import json

import netCDF4
import numpy as np
import pytest
import zarr

from harness.cluster import Cluster, Outcome, eventually
from harness.files import write_grid
from harness.known import load, running
from harness.mirror import Mirror

DAYS = 20
VALUES = np.random.default_rng(0).random((DAYS, 360, 720), np.float32)
JOB = {
    "from": "rain",
    "time": ["2016-01-01", "2016-01-21"],
    "group": {"degrees": 0.5, "time": "day"},
    "compute": {"most": "max(rain.v)", "cells": "count(rain.v)"},
}


@pytest.fixture(scope="module")
def loaded(tmp_path_factory):
    folder = tmp_path_factory.mktemp("large")
    axes = np.arange(-89.75, 90, 0.5), np.arange(-179.75, 180, 0.5), [24 * day for day in range(DAYS)]
    options = {"sites": 3, "nodes_per_site": 2, "processors": 1, "round_trip_ms": [10, 10, 10]}
    with Cluster(folder / "cluster", no_compaction=True, **options) as cluster:
        load(cluster, "rain", write_grid(folder / "rain.nc", *axes, {"v": VALUES}))
        yield Mirror(cluster, folder)


@pytest.fixture
def mirror(loaded):
    loaded.cluster.await_full_replication()
    return loaded


def read(path, *names):
    with netCDF4.Dataset(path) as file:
        return [file[name][:].filled(np.nan) for name in names]


def check(report, output):
    most, cells = read(output, "most", "cells")
    np.testing.assert_array_equal(most, VALUES)
    assert (cells == 1).all() and report["cells_scanned"] == VALUES.size


def test_no_node_passes_on_the_blocks_of_another(mirror, tmp_path):
    cluster = mirror.cluster
    first, second = cluster.names()[:2]
    report = mirror.run(JOB, node=first)
    check(report, report["output"])
    assert report["bytes"]["within_site"]["result"] < VALUES.size < report["bytes"]["within_site"]["partial"]

    job = cluster.json("submit", mirror.write(JOB), node=first)["job"]
    cluster.call("result", job, "-o", tmp_path / "out.zarr", node=second).succeeded()
    np.testing.assert_array_equal(zarr.open_group(tmp_path / "out.zarr", mode="r")["most"][:], VALUES)


def test_chunks_without_cells_are_empty_and_the_warning_still_comes(mirror):
    more = {"middle": "quantile(rain.v, 0.5)", "more": "count(rain.v) + 2"}
    job = JOB | {"time": ["2016-01-20", "2016-01-30"], "compute": more}
    middle, more = read(mirror.run(job)["output"], "middle", "more")
    np.testing.assert_array_equal(middle[0], VALUES[-1])
    assert np.isnan(middle[1:]).all() and (more[0] == 3).all() and (more[1:] == 2).all()

    late = write_grid(mirror.folder / "late.nc", [0, 1], [0, 1], [24 * 100], {"v": np.ones((1, 2, 2))})
    load(mirror.cluster, "late", late)
    job = JOB | {"join": {"late": {"match": "cell"}}, "compute": JOB["compute"] | {"cells": "count(late.v)"}}
    (warning,) = mirror.run(job)["warnings"]
    assert f"{VALUES.size:,} of {VALUES.size:,} cells had no partner" in warning


@pytest.mark.parametrize("victim", [0, 1], ids=["the coordinator", "a stripe's node"])
def test_the_result_is_whole_though_a_node_freezes_midway(mirror, victim, tmp_path):
    cluster, output = mirror.cluster, tmp_path / "out.nc"
    name = cluster.names()[victim]
    try:
        with running(cluster, "run", mirror.write(JOB), "-o", output, "--json") as process:
            eventually(
                lambda: any(tmp_path.glob(".trixel-partial-*/*")) or process.poll() is not None,
                "the job is confirmed",
                pause=0.01,
            )
            cluster.freeze(name)
            stdout, stderr = process.communicate()
    finally:
        cluster.thaw(name)
    Outcome(process.args[1:], process.returncode, stdout, stderr).succeeded()
    check(json.loads(stdout), output)


@pytest.mark.parametrize("is_submitted", [False, True], ids=["run", "submitted"])
def test_a_long_job_uses_idle_sites_but_does_not_need_them(mirror, is_submitted, tmp_path):
    cluster, visits = mirror.cluster, 140
    job = JOB | {"for_each": {"k": f"1..{visits}"}, "group": {"degrees": 1, "time": "day"}}
    expected = VALUES.reshape(DAYS, 180, 2, 360, 2).max(axis=(2, 4))

    def run():
        node, output = cluster.names()[0], tmp_path / "out.nc"
        if is_submitted:
            submitted = cluster.json("submit", mirror.write(job), node=node)["job"]
            report = cluster.json("result", submitted, "-o", output, node=node)
        else:
            report = cluster.json("run", mirror.write(job), "-o", output, node=node)
        most, cells = read(output, "most", "cells")
        np.testing.assert_array_equal(most, expected)
        assert (cells == 4 * visits).all()
        return report["bytes"]["cross_site"]

    crossed = run()
    assert crossed["partial"] == crossed["raw"] == 0 < crossed["result"] < 4 * expected.size, crossed

    remote = cluster.names(cluster.sites()[-1])
    cluster.freeze(*remote)
    try:
        run()
    finally:
        cluster.thaw(*remote)
