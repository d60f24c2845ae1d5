"""What `status` says as seats are lost, and `recover` once most of them are."""

from harness.cluster import Cluster


def voters(status):
    return {node["name"] for node in status["nodes"] if node["voter"]}


def test_status_counts_only_the_seats_that_vote(tmp_path):
    with Cluster(tmp_path / "cluster", nodes_per_site=1) as cluster:
        first, second, third = cluster.names()
        cluster.await_full_replication()
        assert cluster.status()["survives"] == "the loss of one whole site"

        cluster.wipe(first)
        status = cluster.status()
        assert status["promised"] == "the loss of one whole site"
        assert "whole site" not in status["survives"]

        cluster.wipe(second)
        cluster.start(first, second)
        for node in cluster.names():
            status = cluster.status(node=node)
            assert voters(status) <= {third}
            assert status["survives"].startswith("no further loss")
