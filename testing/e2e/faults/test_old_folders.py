"""The operator's folder is as old as what the first node has left, and every later node is down."""

import shutil
from datetime import UTC, datetime, timedelta

import pytest

from harness.backup import Backup
from harness.cluster import Cluster, eventually, trixel


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1, heap="384m") as cluster:
        yield cluster


def grow_and_lose_the_newcomers(cluster):
    later = cluster.add("lima") + cluster.add("perth")
    eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]), "all three vote")
    cluster.kill(*later)


def check_that_it_leads_no_catalog(cluster, node, reason):
    def decided():
        status = cluster.status(node=node)
        assert not status["catalog_available"], "it leads alone"
        return reason in (status["nodes"][0]["waits_for"] or "")

    eventually(decided, "it waits for the later nodes")


def test_an_old_list_of_members_does_not_let_a_restored_node_lead(cluster, tmp_path):
    (first,) = cluster.names()
    old_folder = shutil.copytree(cluster.folder, tmp_path / "old", ignore=shutil.ignore_patterns("nodes"))
    backup = Backup(cluster, first)
    grow_and_lose_the_newcomers(cluster)
    backup.restore(reboot=True)
    cluster.start(first)
    trixel("resume", folder=old_folder)
    check_that_it_leads_no_catalog(cluster, first, "lima")


def test_an_old_permit_does_not_found_a_second_federation(cluster):
    (first,) = cluster.names()
    config = cluster.folder / "config" / f"{first}.yaml"
    as_first_written = config.read_text()
    grow_and_lose_the_newcomers(cluster)
    assert "has been founded" in trixel("found", config=config).failed()
    cluster.wipe(first)
    config.write_text(as_first_written)
    config.with_suffix(".may-found").write_text(f"{datetime.now(UTC) + timedelta(days=1):%Y-%m-%dT%H:%M:%SZ}")
    cluster.start(first)
    check_that_it_leads_no_catalog(cluster, first, "waits for one of them to call")

    trixel("found", config=config).succeeded()
    eventually(lambda: cluster.status(node=first)["catalog_available"], "it founds, now that it is told to")
