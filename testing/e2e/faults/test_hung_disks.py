"""A disk that hangs is a lost disk, though its node still answers pings.

On a loaded machine a node may be passed over for being slow, which hides these bugs. So each fault is tried thrice.
"""

import contextlib
from pathlib import Path

from harness.failing_disks import FailingDisks, hung_reads
from harness.known import call_for, load, total_of, within, write_globe


def leader_and_others(cluster):
    cluster.await_full_replication()
    nodes = sorted(cluster.status()["nodes"], key=lambda node: not node["leader"])
    return [node["name"] for node in nodes]


def test_jobs_go_on_when_the_leaders_disk_hangs(start_federation, tmp_path):
    mirror = start_federation(3, 1)
    cluster = mirror.cluster
    with FailingDisks(cluster) as disks:
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
        job = mirror.write(total_of("rain"))
        for _ in range(3):
            leader, other, _ = leader_and_others(cluster)
            with disks.hung(leader):
                # One that gives its id needs a leader.
                outcome = cluster.call("run", job, "-o", tmp_path / "out.csv", node=other, timeout="30s", json=True)
            assert outcome.status == 0, outcome


def test_ingests_go_on_when_a_holders_disk_hangs(start_federation, tmp_path):
    cluster = start_federation(3, 1).cluster
    with FailingDisks(cluster) as disks:
        file = write_globe(tmp_path / "rain.nc", 2)
        load(cluster, "rain", file)
        for _ in range(3):
            leader, _, holder = leader_and_others(cluster)
            with disks.hung(holder):
                outcome = call_for(30, cluster, "ingest", "rain", file, "--timeout", "20s", node=leader)
            assert outcome.status == 0, outcome


def test_repair_passes_over_a_source_whose_reads_hang(start_federation, tmp_path):
    cluster = start_federation(3, 1).cluster
    _, sick, replaced = cluster.names()
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 2))

    def stored():
        return sum(file.stat().st_size for file in Path(cluster.node(replaced)["dir"]).glob("pieces/segments/*"))

    for _ in range(3):
        cluster.await_full_replication()
        whole = stored()
        with hung_reads(cluster, sick):
            cluster.wipe(replaced)
            cluster.start(replaced)
            is_whole = within(30, lambda whole=whole: stored() >= whole)
            assert is_whole, f"the new disk has {stored()} of {whole} bytes"


def test_nothing_is_lost_if_all_disks_hang_at_once(start_federation, tmp_path):
    mirror = start_federation(3, 1)
    cluster = mirror.cluster
    with FailingDisks(cluster) as disks:
        file = write_globe(tmp_path / "rain.nc", 10)
        load(cluster, "rain", file)
        job = mirror.write(total_of("rain"))
        cluster.call("run", job, "-o", tmp_path / "before.csv").succeeded()
        with contextlib.ExitStack() as hangs:
            for name in cluster.names():
                hangs.enter_context(disks.hung(name))
            outcome = call_for(120, cluster, "ingest", "rain", file, "--timeout", "20s")
            assert outcome.status == 3, outcome
        cluster.await_full_replication()
        cluster.call("run", job, "-o", tmp_path / "after.csv").succeeded()
        assert (tmp_path / "after.csv").read_text() == (tmp_path / "before.csv").read_text()
