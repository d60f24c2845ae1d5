"""What goes wrong after something has been restored."""

import os
import shutil
import subprocess
import time
from pathlib import Path

from harness.backup import Backup, lose_marks, wipe_catalogs
from harness.cluster import REPOSITORY, Cluster, concurrently, eventually, trixel
from harness.known import known_bug, load, promise, within, write_globe
from upgrades.test_earlier_releases import own_marks, unpack  # noqa: F401


@known_bug("B1243")
def test_a_restored_dataset_is_compacted(federation, tmp_path):
    cluster = federation(1, 1).cluster
    cluster.json("compaction", quiet="1h")
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 30))
    for hour in range(1, 12):
        cluster.json("ingest", "rain", write_globe(tmp_path / "rain.nc", 30, [hour]))
    cluster.json("dataset", "drop", "rain", yes=True)
    time.sleep(8)
    cluster.json("dataset", "restore", "rain")
    cluster.json("compaction", quiet="1s")
    promise(within(20, lambda: cluster.json("compaction")["batches_replaced"]), "Nothing was compacted.")


@known_bug("B1101")
def test_a_node_with_a_rack_joins_a_catalog_from_before_racks(tmp_path):
    old = unpack("a0abe263", tmp_path / "old")
    with Cluster(old / "cluster", sites=1, nodes_per_site=4, heap="384m") as cluster:
        cluster.json("backup", "-o", tmp_path / "catalog.backup")
        cluster.json("upgrade", "finalize")
        (racked,) = cluster.add("tallgrass", rack="r2")
        wipe_catalogs(cluster, *cluster.names())
        cluster.call("recover", "--folder", cluster.folder, "--from", tmp_path / "catalog.backup").succeeded()
        promise(not within(30, lambda: not cluster.is_running(racked)), "The node has stopped.")


@known_bug("B1223", strict=False)
def test_a_recovery_is_not_refused_for_a_leader_that_has_just_died(federation):
    cluster = federation(1, 3, heap="384m").cluster
    for _ in range(3):
        cluster.await_full_replication()
        leader = eventually(
            lambda: [each["name"] for each in cluster.status()["nodes"] if each["leader"]], "one leads"
        )[0]
        asked = next(name for name in cluster.names() if name != leader)
        logs = list(Path(cluster.node(asked)["dir"]).glob("catalog/raft/*/*/current/log_inprogress_*"))

        def recover(asked=asked):
            return cluster.call("recover", "--folder", cluster.folder, restored=True, node=asked)

        def kill_at_the_next_entry(leader=leader, logs=logs):
            def contents():
                return [log.read_bytes() for log in logs if log.exists()]

            before, deadline = contents(), time.monotonic() + 30
            while contents() == before and time.monotonic() < deadline:
                time.sleep(0.005)
            time.sleep(0.06)
            os.kill(cluster.node(leader)["pid"], 9)

        outcome, _ = concurrently(lambda act: act(), [recover, kill_at_the_next_entry], 2)
        promise("has a leader" not in outcome.stderr, outcome)
        cluster.kill(leader)
        cluster.start(leader)


def restored_from_before_it_grew(cluster, tmp_path, *sites):
    """Returns the configuration and the operator's folder of that time. The later nodes are frozen."""
    (first,) = cluster.names()
    old_folder = shutil.copytree(cluster.folder, tmp_path / "old", ignore=shutil.ignore_patterns("nodes"))
    backup = Backup(cluster, first)
    later = [name for site in sites for name in cluster.add(site)]
    cluster.await_full_replication()
    cluster.freeze(*later)
    backup.restore(reboot=True)
    return backup.config, old_folder


def started_by_hand(config):
    """`cluster start-node` would tell it of the later nodes."""
    command, env = [REPOSITORY / "trixel", "node", "--config", config], os.environ | {"TRIXEL_HEAP": "384m"}
    return subprocess.Popen(command, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


@known_bug("K15")
def test_a_first_node_from_before_a_growth_does_not_lead_alone(federation, tmp_path):
    config, old_folder = restored_from_before_it_grew(federation(1, 1).cluster, tmp_path, "lima", "perth")
    with started_by_hand(config) as node:
        try:
            resumed = trixel("resume", folder=old_folder, env={"XDG_STATE_HOME": str(tmp_path / "elsewhere")})
        finally:
            node.kill()
    promise(resumed.status != 0, resumed)


@known_bug("B1241")
def test_resume_works_once_a_recovery_has_gone_on_without_a_node(federation, tmp_path):
    cluster = federation(1, 1).cluster
    (first,) = cluster.nodes()
    config, old_folder = restored_from_before_it_grew(cluster, tmp_path, first["site"])
    with started_by_hand(config) as node:
        try:
            recovery = ["recover", "--folder", old_folder, "--restored"]
            eventually(lambda: cluster.call(*recovery, node=first["name"]).status == 0, "it is recovered")
        finally:
            node.kill()
    lose_marks(Path(first["dir"]))
    with started_by_hand(config) as node:
        try:
            resumed = trixel("resume", folder=old_folder)
        finally:
            node.kill()
    promise(resumed.status == 0, resumed)
