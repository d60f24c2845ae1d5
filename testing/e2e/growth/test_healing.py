"""A node that stays down is made up for within its site, and gets its share back when it returns."""

import numpy as np

from harness.cluster import Cluster, eventually
from harness.mirror import Mirror
from harness.weather import MAIN_JOB, Weather


def test_a_site_makes_up_for_a_node_and_then_survives_as_much_as_before(tmp_path, seed):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=6, bucket="6h", replace_after="3s") as cluster:
        mirror, weather = Mirror(cluster, tmp_path), Weather(np.random.default_rng(seed), tmp_path)
        mirror.load("cloud", weather.cloud(day=0), weather.cloud(day=1))
        mirror.load("rain", weather.rain(day=0))
        cluster.await_full_replication()

        def rows():
            return {node["name"]: node for node in cluster.status()["nodes"]}

        spare, first, second, *_ = (row["name"] for row in sorted(rows().values(), key=lambda row: row["voter"]))
        cluster.wipe(spare)
        cluster.await_full_replication()
        row = rows()[spare]
        assert (row["up"], row["absent"], row["slots"], row["state"]) == (False, True, 0, "active")
        assert "DOWN, made up for" in cluster.call("status").succeeded().stdout

        # Some tiles had all three copies on these.
        assert cluster.json("healing", off=True) == {"enabled": False, "replace_after": "3s"}
        cluster.wipe(first, second)
        mirror.check(MAIN_JOB)

        cluster.start(spare, first, second)
        eventually(lambda: rows()[spare]["slots"], "the node has slots again")
        assert not rows()[spare]["absent"]
        mirror.check(MAIN_JOB)
