"""A lost piece that no version needs any more must not be wanted for ever."""

import numpy as np

from harness.cluster import Cluster, eventually
from harness.files import write_grid
from harness.known import known_bug, load, promise, total_of, within
from harness.mirror import Mirror


def write_hours(path, first):
    hours = list(range(first, 262))
    return write_grid(path, [20, 21], [20, 21], hours, {"v": np.ones((len(hours), 2, 2))})


@known_bug("B401")
def test_the_federation_is_whole_once_the_lost_steps_are_ingested_again(tmp_path):
    brief = {"keep_versions": "2s", "keep_jobs": "2s", "compact_after": "0s"}
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1, **brief) as cluster:
        load(cluster, "rain", write_hours(tmp_path / "all.nc", 2))
        cluster.kill(*cluster.names())
        (segment,) = cluster.folder.rglob("*.segment")
        stored = bytearray(segment.read_bytes())
        stored[stored.rindex(b"TXR1") + 96] ^= 1
        segment.write_bytes(stored)
        cluster.start(*cluster.names())
        job = Mirror(cluster, tmp_path).write(total_of("rain", end="2017-01-01") | {"reuse": False})
        assert cluster.call("run", job, "-o", tmp_path / "out.csv", timeout="4s").status != 0

        cluster.json("ingest", "rain", write_hours(tmp_path / "again.nc", 144))
        eventually(lambda: cluster.call("explain", job, snapshot=1).status == 2, "the first version has expired")
        promise(within(20, lambda: cluster.status()["fully_replicated"]), "the lost piece is still wanted")
