"""What nobody needs leaves the disks, and a full disk costs ingests but no answer and no data."""

import base64
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import yaml

from harness.bare import BareClient, client, error_code, grpc, new_id
from harness.cluster import REPOSITORY, Cluster, eventually
from harness.disks import MIB, SmallDisks
from harness.mirror import Mirror
from harness.weather import MAIN_JOB

SWEEP_AFTER_SECONDS = 8


@pytest.fixture
def federation(request, tmp_path):
    """Full-size; or one site of five on small disks, for a test that asks for `disks`."""
    shape = {"sites": 1, "nodes_per_site": 5} if "disks" in request.fixturenames else {}
    with Cluster(tmp_path / "cluster", bucket="6h", sweep_after=f"{SWEEP_AFTER_SECONDS}s", **shape) as cluster:
        yield Mirror(cluster, tmp_path)


@pytest.fixture
def disks(federation):
    with SmallDisks(federation.cluster) as disks:
        yield disks


def test_a_killed_clients_pieces_are_never_seen_and_are_swept(federation, weather):
    cluster = federation.cluster
    home, *others = cluster.sites()
    away = [name for site in others for name in cluster.names(site)]
    before, version = cluster.segment_bytes(), cluster.status()["version"]
    files = [weather.rain(day) for day in range(40)]

    command = [REPOSITORY / "trixel", "ingest", "rain", *files]
    with subprocess.Popen(command, env=os.environ | cluster.env(home), stderr=subprocess.DEVNULL) as client:
        try:
            eventually(lambda: cluster.segment_bytes() > before, "the first pieces are stored", pause=0.005)
            # Without its other sites the ingest cannot commit, however long the next lines take.
            cluster.freeze(*away)
            eventually(lambda: cluster.segment_bytes() > 2 * before, "many pieces are stored")
        finally:
            client.kill()
    cluster.thaw(*away)

    assert federation.check(MAIN_JOB)["snapshot"] == version
    eventually(lambda: cluster.segment_bytes() == before, "the space is back")
    assert sum(node["bytes_stored"] for node in cluster.status()["nodes"]) == before
    assert federation.check(MAIN_JOB)["snapshot"] == version


def test_hinted_copies_go_once_the_holders_have_their_copies(federation, weather):
    cluster = federation.cluster
    first, second, third = cluster.sites()
    # Only segments of up to 8 MiB are rid of every dead byte, so more days would spoil the exact counts.
    files = [weather.rain(day) for day in range(2)]
    before = cluster.segment_bytes()
    federation.ingest("rain", *files)
    six_copies = cluster.segment_bytes() - before

    cluster.kill(*cluster.names(third))
    federation.ingest("rain", *files, site=first)
    assert cluster.segment_bytes() >= before + 2 * six_copies, "every copy is there by the acknowledgement"
    # A site that is asked for a third copy stores the first two again, which leaves dead bytes for a moment.
    eventually(lambda: cluster.segment_bytes() == before + 2 * six_copies, "two sites have three copies each")
    cluster.start(*cluster.names(third))
    cluster.await_full_replication()
    # The holders have their six now, so without a handoff there would be eight.
    eventually(lambda: cluster.segment_bytes() == before + 2 * six_copies, "the handoff nodes' space is back")

    cluster.wipe(*cluster.names(first), *cluster.names(second)[:2])
    federation.check(MAIN_JOB, site=second)


def test_full_disks_refuse_ingests_until_there_is_room(federation, disks, weather):
    cluster = federation.cluster
    names = cluster.names()
    disks.fill(names[0], leave=20 * MIB)
    federation.ingest("rain", weather.rain(day=1))
    federation.check(MAIN_JOB)
    status = cluster.status()
    assert status["disks_full"] == 1
    assert [node["name"] for node in status["nodes"] if node["disk_full"]] == names[:1]
    assert cluster.call("status").stdout.count("DISK FULL") == 1

    disks.fill(*names[1:3], leave=20 * MIB)
    before = cluster.segment_bytes()
    files = [weather.rain(day) for day in range(8)]
    message = cluster.call("ingest", "rain", *files, timeout="10s", json=True).failed(3)
    assert f"The disks of [{', '.join(names[:3])}] are full" in message
    federation.check(MAIN_JOB)
    eventually(lambda: cluster.segment_bytes() == before, "the refused ingest's space is back")

    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(federation.ingest, "rain", weather.rain(day=0), timeout="10m")
        time.sleep(2 * SWEEP_AFTER_SECONDS)
        assert not waiting.done()
        disks.empty(*names[:3])
        waiting.result()
    assert not cluster.times_logged("Proposing to abort"), (
        "one client abandoned its ingest, and the other kept its lease"
    )
    federation.check(MAIN_JOB)
    cluster.await_full_replication()


def test_jobs_cannot_use_up_the_reserve_of_full_disks(federation, disks, weather, seed):
    cluster = federation.cluster
    noise = random.Random(seed)

    def padded(size):
        return f"# {base64.b64encode(noise.randbytes(size * 3 // 4)).decode()}\n{yaml.safe_dump(MAIN_JOB)}"

    def submit_until_refused(size):
        with BareClient(cluster) as bare, pytest.raises(grpc.RpcError) as refused:
            for _ in range(SmallDisks.SIZE // size):
                bare.clients.Submit(client.SubmitRequest(id=new_id(), text=padded(size), timeout_millis=60_000))
                # Voters take a moment to report a full disk, and a real reserve is 40 times as large as this one.
                time.sleep(size / MIB)
        assert not cluster.times_logged("It will not vote")
        assert error_code(refused.value) == "DISK_FULL"

    disks.fill(*cluster.names(), leave=SmallDisks.SIZE // 4)
    submit_until_refused(100_000)
    assert "Delete or drop" in cluster.call("submit", federation.write(padded(100_000)), timeout="1s").failed(3)
    federation.check(MAIN_JOB)

    submit_until_refused(30_000)
    federation.delete("rain", time=["2016-01-05", "2016-01-06"])

    disks.empty(*cluster.names())
    federation.check(padded(100_000))


def test_disks_that_another_program_fills_to_the_last_byte(federation, disks, weather):
    cluster = federation.cluster
    names = cluster.names()
    disks.fill(*names)
    federation.check(MAIN_JOB)
    eventually(lambda: all(map(disks.free, names)), "the nodes have dropped their ballast")
    assert not cluster.times_logged("It will not vote"), "a voter carries on in the room of its ballast"

    # Now the other program also takes the room that two of the nodes have made for themselves.
    disks.fill(*names[:2])
    # Ratis frees some more as it stops. It has nothing to free if it was just starting again, after a failed write.
    eventually(
        lambda: all(
            cluster.times_logged(f"The disk of {name} is full") and not disks.has_preallocated_log(name)
            for name in names[:2]
        ),
        "they have stopped voting",
    )
    disks.fill(*names[:2])
    cluster.call("ingest", "rain", weather.rain(day=1), timeout="1s").failed(3)
    for _ in range(4):
        federation.delete("rain", time=["2016-01-05", "2016-01-06"])
        federation.check(MAIN_JOB)

    # Those entries may all have fitted into a page that was in use already.
    federation.check(f"# {'x' * 10_000}\n{yaml.safe_dump(MAIN_JOB)}")
    eventually(
        lambda: cluster.times_logged(f"{names[1]}/catalog/state/"), "a write to the catalog's state has failed", 60
    )

    cluster.kill(names[0])
    disks.fill(names[0])
    cluster.start(names[0])
    federation.check(MAIN_JOB, node=names[0])

    # With no room anywhere no job can be confirmed, but no voter may lose its seat over that.
    disks.fill(*names)
    eventually(
        lambda: all(cluster.times_logged(f"The disk of {name} is full") for name in names), "the voters have stopped"
    )
    cluster.call("submit", federation.write(MAIN_JOB), timeout="5s").failed(3)

    disks.empty(*names)
    federation.ingest("rain", weather.rain(day=1), node=names[1])
    cluster.await_full_replication()
    assert cluster.status()["disks_full"] == 0
    cluster.kill(*names[3:])
    federation.check(MAIN_JOB, node=names[1])


def test_disks_that_fill_while_ratis_starts_again_cost_no_seat(federation, disks, weather):
    cluster = federation.cluster
    filled, others = cluster.names()[:3], cluster.names()[3:]

    def seats():
        return [seat.name for name in filled for seat in disks.folders[name].glob("catalog/raft/*")]

    cluster.await_full_replication()
    before = seats()
    # They are a majority, so each start is followed by an election. Each time they get a little further.
    for tenths in range(1, 16):
        for _ in range(10):
            disks.fill(*filled)
            time.sleep(0.1)
        disks.empty(*filled)
        time.sleep(tenths / 10)

    cluster.kill(*others)
    federation.delete("rain", time=["2016-01-05", "2016-01-06"])
    assert seats() == before
    cluster.start(*others)
    federation.check(MAIN_JOB)
    cluster.await_full_replication()
