"""A move to a disk that has been full for 45 s is cancelled, so that a drain can go round it."""

import numpy as np
import pytest

from harness.cluster import Cluster
from harness.disks import SmallDisks
from harness.known import call_for, load, write_globe


@pytest.fixture
def cluster(tmp_path):
    shape = {"sites": 1, "nodes_per_site": 6, "processors": 2, "heap": "1g"}
    with Cluster(tmp_path / "cluster", splitting="off", tile_level=5, **shape) as cluster:
        yield cluster


def test_a_drain_goes_round_a_disk_that_rebalancing_fills(cluster, tmp_path):
    drained, *_, small = cluster.names()
    cluster.call("member", "drain", small).succeeded()
    with SmallDisks(cluster, small) as disks:
        # The other four have room for all of it.
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 0.25, range(24), np.float64))
        cluster.call("member", "resume", small).succeeded()
        outcome = call_for(160, cluster, "member", "drain", drained, "--timeout", "10m")
        assert outcome.status == 0, f"{outcome} {small} has {disks.free(small)} bytes free."
        assert cluster.times_logged("Cancelling") <= 1, "the drain waited for that disk only once"
