"""What `status` says as seats are lost, and `recover` once most of them are."""

from harness.cluster import Cluster
from harness.weather import MAIN_JOB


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


def test_a_machine_and_then_a_site_and_two_more_are_lost(federation, weather):
    cluster = federation.cluster
    first, second, third = cluster.sites()
    early, absent = cluster.names(first)[-1], cluster.names(third)[0]
    cluster.kill(early)
    federation.ingest("rain", weather.rain(day=1))
    submitted = cluster.json("submit", federation.write(MAIN_JOB))
    assert "two more" not in cluster.status()["survives"]

    # The early machine's disk will turn up again, and another machine is never replaced.
    replaced = [*cluster.names(second), cluster.names(third)[1]]
    cluster.wipe(*replaced, absent)
    cluster.start(*replaced)
    assert "trixel recover" in cluster.call("submit", federation.write(MAIN_JOB), timeout="3s").failed(3)
    user = {"TRIXEL_OPERATOR_TOKEN": ""}
    assert "TRIXEL_OPERATOR_TOKEN" in cluster.call("recover", "--lost", early, absent, env=user).failed()
    assert early in cluster.call("recover", "--lost", absent).failed()

    recovered = cluster.json("recover", "--lost", early, absent, site=second)
    assert recovered["version"] == submitted["snapshot"]
    assert set(recovered["voters"]) == set(cluster.names()) - {early, absent}
    assert "has a leader" in cluster.call("recover", "--lost", early, absent).failed()
    output = federation.folder / "submitted.nc"
    fetched = cluster.json("result", submitted["job"], "-o", output)
    federation.verify(fetched | {"job_file": federation.write(MAIN_JOB), "output": output})

    federation.ingest("rain", weather.rain(day=0))
    cluster.start(early, absent)
    assert federation.check(MAIN_JOB, node=early)["snapshot"] == recovered["next_version"]
    cluster.await_full_replication()
    assert voters(cluster.status()) == set(cluster.names())
    federation.check(MAIN_JOB, snapshot=recovered["version"])
