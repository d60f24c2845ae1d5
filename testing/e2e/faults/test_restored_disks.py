"""Disks and machines that come back from a backup. `RestoredDisksTest` has the finer cases, but no growth."""

import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

from harness.backup import Backup
from harness.cluster import REPOSITORY, Cluster, eventually, trixel
from harness.known import within
from harness.mirror import Mirror
from harness.weather import MAIN_JOB, Weather


@contextmanager
def loaded(tmp_path, seed, sites):
    with Cluster(tmp_path / "cluster", sites=sites, nodes_per_site=1, heap="384m") as cluster:
        mirror, weather = Mirror(cluster, tmp_path), Weather(np.random.default_rng(seed), tmp_path)
        mirror.load("cloud", weather.cloud(day=0), weather.cloud(day=1))
        mirror.load("rain", weather.rain(day=0))
        yield cluster, mirror, weather


def grow(cluster, mirror):
    """Ends with a delete, which only the catalog has. An ingest would have to wait for the rebalancing."""
    others = cluster.add("lima") + cluster.add("perth")
    eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]), "all three vote")
    mirror.delete("rain", time=["2016-01-01T00:00", "2016-01-01T06:00"])
    return others


def test_a_restored_voter_waits_for_the_witness_of_an_ingest_and_says_so(tmp_path, seed):
    with loaded(tmp_path, seed, sites=3) as (cluster, mirror, weather):
        witness, restored, behind = cluster.names()
        cluster.await_full_replication()
        backup = Backup(cluster, restored)
        cluster.kill(behind)
        mirror.ingest("rain", weather.rain(day=1))
        cluster.kill(witness)
        backup.restore(reboot=False)

        cluster.start(restored, behind)
        status = cluster.status(node=behind)
        assert not status["catalog_available"]
        assert witness in next(node["waits_for"] for node in status["nodes"] if node["name"] == restored)
        assert cluster.times_logged(f"It waits for {witness}")

        cluster.start(witness)
        mirror.check(MAIN_JOB, node=restored)
        cluster.await_full_replication()


@pytest.mark.parametrize("reboot", [False, True], ids=["files", "machine"])
def test_a_first_node_restored_from_before_the_others_joined_rejoins_them(tmp_path, seed, reboot):
    with loaded(tmp_path, seed, sites=1) as (cluster, mirror, _):
        (first,) = cluster.names()
        backup = Backup(cluster, first)
        grow(cluster, mirror)

        backup.restore(reboot=reboot)
        cluster.start(first)
        mirror.check(MAIN_JOB, node=first)
        cluster.await_full_replication()


def test_a_restored_machine_waits_for_the_later_nodes_that_its_configuration_names(tmp_path, seed):
    with loaded(tmp_path, seed, sites=1) as (cluster, mirror, _):
        (first,) = cluster.names()
        backup = Backup(cluster, first)
        others = grow(cluster, mirror)
        cluster.kill(*others)
        backup.settings = backup.config.read_text()
        backup.restore(reboot=True)
        cluster.start(first)
        eventually(lambda: others[0] in cluster.status(node=first)["nodes"][0]["waits_for"], "it says that it waits")
        assert not cluster.status(node=first)["catalog_available"]

        cluster.start(*others)
        mirror.check(MAIN_JOB, node=first)


def test_a_machine_restored_from_before_the_others_joined_does_not_lead_while_they_are_down(tmp_path, seed):
    with loaded(tmp_path, seed, sites=1) as (cluster, mirror, _):
        (first,) = cluster.names()
        backup = Backup(cluster, first)
        others = grow(cluster, mirror)
        cluster.kill(*others)
        backup.restore(reboot=True)

        cluster.start(first)

        assert f"lacks {others[0]}" in trixel("resume", folder=cluster.folder).failed()
        assert not within(90, lambda: cluster.status(node=first)["catalog_available"]), "it leads alone"
        status = cluster.status(node=first)
        assert not status["catalog_available"]
        assert others[0] in status["nodes"][0]["waits_for"]
        cluster.start(*others)
        mirror.check(MAIN_JOB, node=first)


def test_a_federation_from_a_cold_backup_is_resumed_and_then_gives_no_version_twice(tmp_path, seed):
    with loaded(tmp_path, seed, sites=3) as (cluster, mirror, weather):
        cluster.await_full_replication()
        backups = [Backup(cluster, name) for name in cluster.names()]
        forgotten = cluster.json("ingest", "rain", weather.rain(day=1))["version"]
        cluster.kill(*cluster.names())
        for backup in backups:
            backup.restore(reboot=True)

        trixel("cluster", "up", dir=cluster.folder).succeeded()

        assert "--restored" in cluster.call("recover", "--folder", cluster.folder).failed()
        recovered = cluster.json("recover", "--folder", cluster.folder, restored=True)
        assert recovered["version"] < forgotten < recovered["next_version"]
        mirror.check(MAIN_JOB)


def test_a_cluster_that_needs_a_recovery_is_left_running_and_then_refuses_the_lost_names(tmp_path, seed):
    with loaded(tmp_path, seed, sites=3) as (cluster, mirror, weather):
        cluster.await_full_replication()
        kept = mirror.check(MAIN_JOB)
        backups = [Backup(cluster, name) for name in cluster.names()]
        cluster.json("ingest", "rain", weather.rain(day=1))
        lost = mirror.run(MAIN_JOB)
        cluster.kill(*cluster.names())
        for backup in backups:
            backup.restore(reboot=False)

        assert "trixel recover" in trixel("cluster", "up", dir=cluster.folder).failed(3)

        cluster.json("recover", "--folder", cluster.folder, restored=True)
        mirror.ingest("rain", weather.rain(day=1))
        mirror.verify(mirror.run(MAIN_JOB, snapshot=kept["snapshot_id"]))
        assert "recovered" in cluster.call("submit", lost["job_file"], snapshot=lost["snapshot_id"]).failed()


def test_nodes_that_have_all_lost_the_catalog_keep_their_pieces_for_a_backup_of_it(tmp_path, seed):
    with loaded(tmp_path, seed, sites=3) as (cluster, mirror, _):
        cluster.await_full_replication()
        cluster.kill(*cluster.names())
        catalogs = {name: Path(cluster.node(name)["dir"], "catalog") for name in cluster.names()}
        for name, catalog in catalogs.items():
            catalog.rename(tmp_path / name)

        assert "hold pieces" in trixel("cluster", "up", dir=cluster.folder).failed(3)

        assert all("pieces" in node["waits_for"] for node in cluster.status()["nodes"])
        assert "The same holds for 2 other nodes" in cluster.call("status").stdout
        last = cluster.names()[-1]
        cluster.kill(last)
        shutil.rmtree(catalogs[last])
        (tmp_path / last).rename(catalogs[last])
        cluster.start(last)
        cluster.json("recover", "--folder", cluster.folder, restored=True)
        mirror.check(MAIN_JOB)


def test_a_first_node_that_has_led_alone_meanwhile_stops_when_the_others_return(tmp_path, seed):
    """Neither the restored machine nor its operator's old folder tells of the others, and they are silent."""
    with loaded(tmp_path, seed, sites=1) as (cluster, mirror, _):
        old_folder = shutil.copytree(cluster.folder, tmp_path / "old", ignore=shutil.ignore_patterns("nodes"))
        (first,) = cluster.names()
        backup = Backup(cluster, first)
        others = grow(cluster, mirror)
        cluster.freeze(*others)
        backup.restore(reboot=True)
        # `cluster start-node` would tell it of the others, and so would the machine that added them.
        command = [REPOSITORY / "trixel", "node", "--config", cluster.folder / "config" / f"{first}.yaml"]
        log = tmp_path / "first.log"
        with log.open("w") as output:
            node = subprocess.Popen(command, stdout=output, stderr=output, env=os.environ | {"TRIXEL_HEAP": "384m"})
        try:
            trixel("resume", folder=old_folder, env={"XDG_STATE_HOME": str(tmp_path / "elsewhere")}).succeeded()
            eventually(lambda: cluster.status(node=first)["catalog_available"], "it leads alone")

            cluster.thaw(*others)
            eventually(lambda: node.poll() is not None, "it has stopped")
        finally:
            node.kill()
            node.wait()
        assert "has led a catalog of its own" in log.read_text()
        eventually(lambda: cluster.status(node=others[0])["catalog_available"], "the others carry on")
        assert cluster.status(node=others[0])["version"] == mirror.reference.version


def test_a_folder_that_is_refused_is_left_as_it_was(tmp_path):
    """Another node's stands for another release's, whose index of pieces this one would rewrite."""
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=2, heap="384m") as cluster:
        own, other = (Path(cluster.node(name)["dir"]) for name in cluster.names())
        cluster.kill(*cluster.names())
        shutil.rmtree(own)
        other.rename(own)

        def files():
            return {path: path.stat().st_mtime_ns for path in own.rglob("*")}

        before = files()
        config = cluster.folder / "config" / f"{cluster.names()[0]}.yaml"
        assert "belongs to node" in trixel("node", config=config).failed()
        assert files() == before
