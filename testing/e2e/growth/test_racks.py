"""A site keeps its copies and its voters in different racks, however they came to be named."""

from collections import Counter

import numpy as np

from harness.cluster import Cluster, eventually
from harness.mirror import Mirror
from harness.weather import MAIN_JOB, Weather


def test_copies_and_seats_follow_the_racks_and_outlast_one(tmp_path, seed):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=6, racks=3, heap="384m", bucket="6h") as cluster:
        mirror, weather = Mirror(cluster, tmp_path), Weather(np.random.default_rng(seed), tmp_path)
        mirror.load("cloud", weather.cloud(day=0), weather.cloud(day=1))
        mirror.load("rain", weather.rain(day=0))

        def racks():
            return {node["name"]: node["rack"] for node in cluster.status()["nodes"]}

        def seats():
            return sorted(Counter(node["rack"] for node in cluster.status()["nodes"] if node["voter"]).values())

        def copies():
            rack = racks()
            tiles = cluster.json("map", limit=500)["tiles"]
            return {len({rack[name] for name in tile["holders"]}) for tile in tiles}

        assert racks() == {node["name"]: node["rack"] for node in cluster.nodes()}
        assert list(racks().values()) == ["rack1", "rack2", "rack3"] * 2
        assert (copies(), seats()) == ({3}, [1, 2, 2])

        # Four voters now share a rack, and the node without a seat has one beside the fifth.
        *large, voter, spare = cluster.names()
        cluster.json("member", "rack", ",".join(large), "large")
        cluster.json("member", "rack", f"{voter},{spare}", "small")
        eventually(lambda: seats() == [2, 3], "a seat has passed to the small rack")
        eventually(lambda: cluster.status()["rebalancing"]["copies_to_make"] == 0, "the copies have been parted")
        cluster.await_full_replication()
        assert copies() == {2}

        assert "64 printable" in cluster.call("member", "rack", spare, "r" * 65).failed()
        assert "--repair-mbit" in cluster.call("healing", repair_mbit=0).failed()
        assert cluster.json("healing", repair_mbit=5000)["repair_mbit"] == 5000
        assert "repair_mbit" not in cluster.json("healing", reset_repair_mbit=True)
        actions = Counter(event["action"] for event in cluster.json("audit")["events"])
        assert (actions["member rack"], actions["healing"]) == (2, 2)

        cluster.wipe(voter, spare)
        mirror.check(MAIN_JOB)
