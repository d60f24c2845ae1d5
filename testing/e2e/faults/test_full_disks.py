"""Full disks cost no more than they must, and are named as the cause."""

import json

import numpy as np
import pytest

from harness.bare import BareClient, client
from harness.cluster import Cluster, concurrently, eventually
from harness.disks import MIB, SmallDisks, small_disk
from harness.files import write_grid
from harness.known import load, only_number, submit_padded, total_of, write_globe
from harness.mirror import Mirror

RESERVE = SmallDisks.SIZE // 4


@pytest.fixture
def cluster(request, tmp_path):
    """One site, of one node unless the test asks for more."""
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=getattr(request, "param", 1), processors=2) as cluster:
        yield cluster


def await_refusals(cluster):
    """Until the voters have reported their full disks, and the catalog refuses large jobs."""
    with BareClient(cluster) as bare:
        eventually(lambda: submit_padded(bare, 40_000) == "DISK_FULL", "the catalog knows that it is full", pause=1)


def test_a_widening_that_does_not_fit_leaves_room_for_ingests(cluster, tmp_path):
    with SmallDisks(cluster):
        small = write_globe(tmp_path / "small.nc", 2, range(24))
        cluster.call("dataset", "create", "other", like=small).succeeded()
        # 15 MB, of which the wider halo takes six more copies.
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 0.5, range(8), np.float64))
        before = cluster.segment_bytes()
        widening = cluster.call("dataset", "alter", "rain", halo_time="12d", json=True)
        widening.failed(3)
        assert json.loads(widening.stdout)["error"]["code"] == "DISK_FULL"
        cluster.call("ingest", "other", small, timeout="15s").succeeded()
        eventually(lambda: cluster.segment_bytes() < before + 4 * MIB, "the widening's room is back")
        cluster.await_full_replication()


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_a_widening_goes_round_a_disk_that_was_full_already(cluster, tmp_path):
    mirror, full = Mirror(cluster, tmp_path), cluster.names()[-1]
    near = {"near": {"dataset": "rain", "match": "radius", "km": 600, "reduce": "sum"}}
    job = total_of("rain") | {"join": near, "compute": {"total": "sum(near.v)"}}
    with SmallDisks(cluster, full) as disks:
        mirror.load("rain", write_globe(tmp_path / "rain.nc", 5))
        disks.fill(full, leave=RESERVE - 4 * MIB)
        mirror.alter("rain", halo_km=600)
        mirror.check(job, node=full)
        disks.empty(full)
        cluster.await_full_replication()


def test_a_widening_can_be_cancelled_on_full_disks(cluster, tmp_path):
    with SmallDisks(cluster) as disks, BareClient(cluster) as bare:
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 5, range(12)))

        def halos():
            dataset = bare.clients.DescribeDatasets(client.DescribeRequest(timeout_millis=60_000)).datasets[0].dataset
            return dataset.halo.millimetres, dataset.ingest_halo.millimetres

        # Gathering the halo supplements takes far longer than hanging up.
        wide = 15_000 * 10**6
        request = client.AlterRequest(dataset="rain", halo_millimetres=wide, force=True, timeout_millis=60_000)
        call = bare.clients.AlterDataset(request)
        eventually(lambda: halos()[1] == wide, "the widening has begun", pause=0.001)
        call.cancel()
        disks.fill(*cluster.names(), leave=RESERVE - 4 * MIB)
        await_refusals(cluster)
        assert halos() == (0, wide)

        outcome = cluster.call("dataset", "alter", "rain", cancel=True, timeout="5s")
        outcome.succeeded()


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_a_widening_on_full_disks_blames_them(cluster, tmp_path):
    with SmallDisks(cluster) as disks:
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
        disks.fill(*cluster.names(), leave=RESERVE - 4 * MIB)
        await_refusals(cluster)
        # The last try of a command decides what it blames, so one command proves little.
        for attempt in range(40):
            outcome = cluster.call("dataset", "alter", "rain", halo_km=5, timeout=f"{2 + attempt % 3}s", json=True)
            outcome.failed(3)
            assert json.loads(outcome.stdout)["error"]["code"] == "DISK_FULL", f"{attempt}: {outcome}"


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_jobs_do_not_stop_the_vote_of_one_full_node(cluster, tmp_path):
    with SmallDisks(cluster) as disks, BareClient(cluster) as bare:
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
        disks.fill(cluster.names()[-1], leave=RESERVE - MIB)
        eventually(lambda: cluster.status()["disks_full"] == 1, "the node knows that it is full")
        for number in range(2 * RESERVE // 100_000):
            code = submit_padded(bare, 100_000)
            assert not cluster.times_logged("It will not vote"), f"a voter stopped after {number} jobs"
            assert code in (None, "DISK_FULL")


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_a_used_up_reserve_costs_no_request_and_its_node_returns_unaided(cluster, tmp_path):
    mirror, (other, *_, full) = Mirror(cluster, tmp_path), cluster.names()
    with SmallDisks(cluster, full) as disks, BareClient(cluster) as bare:
        mirror.load("rain", write_globe(tmp_path / "rain.nc", 90))
        cluster.await_full_replication()
        disks.fill(full, leave=3 * MIB)
        for _ in range(RESERVE // (3400 * 200)):
            assert "DISK_FULL" not in concurrently(lambda _: submit_padded(bare, 3400), range(200), threads=16)
            if cluster.times_logged("It will not vote"):
                break
        eventually(lambda: not cluster.status(node=other)["nodes"][-1]["voter"], "status shows that it does not vote")
        mirror.ingest("rain", write_globe(tmp_path / "later.nc", 90, [1]))
        job = mirror.write(total_of("rain"))
        submitted = cluster.json("submit", job)

        disks.empty(full)
        cluster.await_full_replication()
        eventually(lambda: cluster.status()["nodes"][-1]["voter"], "it votes again")
        output = tmp_path / "submitted.nc"
        fetched = cluster.json("result", submitted["job"], "-o", output, node=full)
        mirror.verify(fetched | {"job_file": job, "output": output})


def test_a_holder_that_lacks_a_declared_halo_does_not_refuse_the_job(tmp_path, random):
    """Each join would fetch 8 MB, and all of them more than a scan may have."""
    joins = {f"m{k}": {"dataset": "fine", "match": "cell", "within": f"{300 + k}m"} for k in range(8)}
    job = total_of("few") | {"time": ["2016-01-01", "2016-01-09"], "join": joins, "reuse": False}
    job["compute"] = {"total": f"sum({' + '.join(f'{alias}.v' for alias in joins)})"}
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=1, heap="256m", processors=2, bucket="1d") as cluster:
        mirror, full = Mirror(cluster, tmp_path), cluster.names()[-1]
        with SmallDisks(cluster, full) as disks:
            for name, size, hour in ("few", 2, 24), ("fine", 1000, 20):
                axis, values = np.linspace(10, 10.999, size), {"v": random.random((1, size, size))}
                mirror.load(name, write_grid(tmp_path / f"{name}.nc", axis, axis - 5, [hour], values))
            cluster.await_full_replication()
            cluster.kill(full)
            mirror.alter("fine", halo_time="6h")
            disks.fill(full, leave=RESERVE - 4 * MIB)
            cluster.start(full)
            mirror.check(job, node=full)


def test_full_disks_for_pieces_refuse_no_stage(tmp_path):
    with (
        small_disk(tmp_path / "disk") as disk,
        Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1, processors=2) as cluster,
    ):
        (name,) = cluster.names()
        cluster.stop(name)
        config = cluster.folder / "config" / f"{name}.yaml"
        config.write_text(f"{config.read_text()}\ndisks: [{disk}]\n")
        cluster.start(name)
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 2))
        (disk / "filler").write_bytes(bytes(SmallDisks.SIZE - RESERVE // 2))
        eventually(lambda: cluster.status()["nodes"][0]["disk_full"], "the disk is full", pause=1)

        maps = total_of("rain") | {"group": {"grid": "rain", "time": "day"}}
        job = tmp_path / "job.json"
        job.write_text(json.dumps({"with": {"maps": maps}, "from": "maps", "compute": {"n": "count(maps.total)"}}))
        cluster.call("run", job, "-o", tmp_path / "n.csv", timeout="10s").succeeded()
        assert only_number(tmp_path / "n.csv") == 90 * 180
