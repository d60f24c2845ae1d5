"""A move to a disk that has been full for two minutes is cancelled, so that a drain can go round it."""

import numpy as np

from harness.disks import SmallDisks
from harness.known import call_for, known_bug, load, promise, write_globe


@known_bug("B18", strict=False)
def test_a_drain_goes_round_a_disk_that_rebalancing_fills(federation, tmp_path):
    """Not strict: if the disk happens to fill right down to its reserve, the moves are cancelled as they should be."""
    cluster = federation(1, 6, splitting="off", tile_level=5, heap="1g").cluster
    drained, *_, small = cluster.names()
    cluster.call("member", "drain", small).succeeded()
    with SmallDisks(cluster, small) as disks:
        # The other four have room for all of it.
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 0.25, range(24), np.float64))
        cluster.call("member", "resume", small).succeeded()
        outcome = call_for(160, cluster, "member", "drain", drained, "--timeout", "10m")
        assert outcome.status in (0, None), str(outcome)
        promise(outcome.status == 0, f"{outcome} {small} has {disks.free(small)} bytes free.")
