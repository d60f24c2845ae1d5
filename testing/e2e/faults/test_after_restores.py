"""Work that must go on after a dataset or a catalog has been restored."""

import os
import time
from pathlib import Path

from harness.cluster import concurrently, eventually
from harness.known import load, within, write_globe


def test_a_restored_dataset_is_compacted(start_federation, tmp_path):
    cluster = start_federation(1, 1).cluster
    cluster.json("compaction", quiet="1h")
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 30))
    for hour in range(1, 12):
        cluster.json("ingest", "rain", write_globe(tmp_path / "rain.nc", 30, [hour]))
    cluster.json("dataset", "drop", "rain", yes=True)
    time.sleep(8)
    cluster.json("dataset", "restore", "rain")
    cluster.json("compaction", quiet="1s")
    assert within(20, lambda: cluster.json("compaction")["batches_replaced"]), "Nothing was compacted."


def test_a_recovery_is_not_refused_for_a_leader_that_has_just_died(start_federation):
    cluster = start_federation(1, 3, heap="384m").cluster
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
        assert "has a leader" not in outcome.stderr, outcome
        cluster.kill(leader)
        cluster.start(leader)
