"""A node's clock is wrong, or runs on while the node is frozen."""

import glob
import time

import pytest

from harness.cluster import trixel
from harness.known import chance, connect, known_bug, load, promise, write_globe
from harness.users import User


@known_bug("B1300")
def test_an_expired_token_changes_nothing_at_a_node_whose_clock_is_slow(federation, tmp_path):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or pytest.skip("this needs libfaketime")
    cluster = federation(3, 1).cluster
    right, _, slow = cluster.names()
    load(cluster, "obs", write_globe(tmp_path / "obs.nc", 30))
    cluster.kill(slow)
    clock = {"LD_PRELOAD": libraries[0], "FAKETIME": "-40d", "NO_FAKE_STAT": "1"}
    clock |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    trixel("cluster", "start-node", slow, dir=cluster.folder, env=clock).succeeded()
    eve = User.add(cluster, "eve", role="write", expires="3s", node=right)
    cluster.json("dataset", "grant", "obs", "eve", "write", node=right)
    time.sleep(4)
    eve.call("dataset", "list", node=right).failed()
    deletion = eve.call("delete", "obs", "--time", "2016-01-01", "2016-01-02", node=slow)
    promise(deletion.status != 0, deletion)


@known_bug("B1005", strict=False)
def test_a_version_does_not_age_while_the_catalog_is_frozen(federation, tmp_path):
    cluster = federation(1, 1, keep_jobs="10s", keep_versions="10s").cluster
    load(cluster, "obs", file := write_globe(tmp_path / "obs.nc", 30))
    store = connect(cluster)
    first, began = store.version, time.monotonic()
    store["obs"].v.sum().submit()
    cluster.json("ingest", "obs", file)
    cluster.freeze(*cluster.names())
    time.sleep(20)
    cluster.thaw(*cluster.names())
    assert store.version > first
    time.sleep(3)
    outcome = cluster.call("dataset", "show", "obs", snapshot=first)
    chance(time.monotonic() - began < 30, "the catalog had worked for under 10 s")
    promise(outcome.status == 0, outcome)
