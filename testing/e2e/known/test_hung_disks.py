"""A disk that hangs is a lost disk, though its node still answers pings.

On a loaded machine a node may be passed over for being slow, which hides these bugs. So each fault is tried thrice.
"""

from pathlib import Path

from harness.failing_disks import FailingDisks, hung_reads
from harness.known import call_for, known_bug, load, promise, total_of, within, write_globe


def leader_and_others(cluster):
    cluster.await_full_replication()
    nodes = sorted(cluster.status()["nodes"], key=lambda node: not node["leader"])
    return [node["name"] for node in nodes]


@known_bug("B13")
def test_jobs_go_on_when_the_leaders_disk_hangs(federation, tmp_path):
    mirror = federation(3, 1)
    cluster = mirror.cluster
    with FailingDisks(cluster) as disks:
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
        job = mirror.write(total_of("rain"))
        for _ in range(3):
            leader, other, _ = leader_and_others(cluster)
            with disks.hung(leader):
                outcome = cluster.call("run", job, "-o", tmp_path / "out.csv", node=other, timeout="30s")
            promise(outcome.status == 0, outcome)


@known_bug("B14")
def test_ingests_go_on_when_a_holders_disk_hangs(federation, tmp_path):
    cluster = federation(3, 1).cluster
    with FailingDisks(cluster) as disks:
        file = write_globe(tmp_path / "rain.nc", 2)
        load(cluster, "rain", file)
        for _ in range(3):
            leader, _, holder = leader_and_others(cluster)
            with disks.hung(holder):
                outcome = call_for(30, cluster, "ingest", "rain", file, "--timeout", "20s", node=leader)
            promise(outcome.status == 0, outcome)


@known_bug("B15")
def test_repair_passes_over_a_source_whose_reads_hang(federation, tmp_path):
    cluster = federation(3, 1).cluster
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
            promise(is_whole, f"the new disk has {stored()} of {whole} bytes")
