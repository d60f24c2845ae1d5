"""A move to a disk that has been full for two minutes is cancelled, so that a drain can go round it."""

import time

import numpy as np
import pytest

from harness.cluster import PATIENCE_SECONDS, Cluster
from harness.disks import SmallDisks
from harness.known import load, running, write_globe

MAX_IDLE_SECONDS = 160


@pytest.fixture
def cluster(tmp_path):
    shape = {"sites": 1, "nodes_per_site": 6, "processors": 2, "heap": "1g"}
    with Cluster(tmp_path / "cluster", splitting="off", tile_level=5, **shape) as cluster:
        yield cluster


def await_end(cluster, drain):
    """Only the seconds in which no disk changes count, since the others depend on the machine."""
    idle, before = 0, None
    for _ in range(PATIENCE_SECONDS):
        time.sleep(1)
        if drain.poll() is not None:
            break
        stored = cluster.segment_bytes()
        idle += stored == before
        before = stored
        assert idle < MAX_IDLE_SECONDS, "the drain waits too long"
    assert drain.poll() == 0


def test_a_drain_goes_round_a_disk_that_rebalancing_fills(cluster, tmp_path):
    drained, *_, small = cluster.names()
    cluster.call("member", "drain", small).succeeded()
    with SmallDisks(cluster, small):
        # The other four have room for all of it.
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 0.25, range(24), np.float64))
        cluster.call("member", "resume", small).succeeded()
        with running(cluster, "member", "drain", drained, "--timeout", "10m") as drain:
            await_end(cluster, drain)
        assert cluster.times_logged("Cancelling") <= 1, "the drain waited for that disk only once"
