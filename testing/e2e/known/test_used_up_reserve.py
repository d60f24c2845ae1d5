"""One voter's disk is down to its reserve, and the others have room."""

from harness.bare import BareClient
from harness.cluster import concurrently, eventually
from harness.disks import MIB, SmallDisks
from harness.known import known_bug, load, promise, submit_padded, write_globe

RESERVE = SmallDisks.SIZE // 4
# Just short of a long job, so that it takes fewer.
JOB_BYTES = 3400
AT_ONCE = 200


@known_bug("S3")
def test_ordinary_jobs_do_not_stop_the_vote_of_one_full_node(federation, tmp_path):
    cluster = federation(1, 3).cluster
    full = cluster.names()[-1]
    with SmallDisks(cluster, full) as disks, BareClient(cluster) as bare:
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 90))
        disks.fill(full, leave=RESERVE - MIB)
        eventually(lambda: cluster.status()["disks_full"] == 1, "the node knows that it is full")
        for number in range(0, 2 * RESERVE // JOB_BYTES, AT_ONCE):
            codes = concurrently(lambda _: submit_padded(bare, JOB_BYTES), range(AT_ONCE), threads=16)
            promise(not cluster.times_logged("It will not vote"), f"a voter stopped after {number} jobs")
            assert set(codes) <= {None, "DISK_FULL"}
