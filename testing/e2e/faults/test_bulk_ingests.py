"""An ingest that many nodes cut is whole or absent, whichever of them die, and leaves nothing behind."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.bare import BareClient, client, error_code, grpc, ingest, new_id
from harness.cluster import PATIENCE_SECONDS, eventually
from harness.files import write_grid
from harness.streams import Request, Stream, describe, grid_source, slab

# So many steps make five parts of several pages each, however small the grid is.
HOURS = 60_000
LAT, LON = [10.0, 11.0], [20.0, 21.0]
HOUR_MILLIS = 3_600_000


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 3, "nodes_per_site": 3, "processors": 2, "bucket": "30d", "sweep_after": "8s"}


def job_of(name):
    times = ["1970-01-01", "2030-01-01"]
    return {"from": name, "time": times, "group": {"time": "year"}, "compute": {"total": f"sum({name}.v)"}}


def create(mirror, name, random):
    values = random.random((HOURS, 2, 2), np.float32)
    file = write_grid(mirror.folder / f"{name}.nc", LAT, LON, np.arange(HOURS), {"v": values})
    mirror.create(name, file)
    mirror.cluster.await_full_replication()
    return file


def store_part(bare, dataset, bulk, hours):
    with Stream.in_turn(bare, dataset, bulk_ingest=bulk) as stream:
        values = np.ones(4 * len(hours), np.float32)
        stream.send(grid_source(dataset, np.asarray(hours) * HOUR_MILLIS), slab(values), Request(end=Request.End()))
        return stream.receive().stored.part


def parts_request(bare, dataset, bulk, parts):
    version = bare.clients.Ping(client.Empty(), timeout=PATIENCE_SECONDS).version
    return ingest.PartsRequest(
        bulk_ingest=bulk, dataset=dataset.name, parts=parts, seen_version=version, timeout_millis=60_000
    )


def test_a_commit_of_days_does_not_replace_hours_that_came_meanwhile(mirror):
    cluster, edges = mirror.cluster, np.arange(49)
    values, bounds = {"v": np.ones((48, 2, 2), np.float32)}, np.c_[edges[:-1], edges[1:]]
    file = write_grid(
        mirror.folder / "hours.nc", LAT, LON, edges[:-1], values, units="hours since 1970-01-01", bounds=bounds
    )
    cluster.json("dataset", "create", "raced", like=file)
    with BareClient(cluster) as bare:
        dataset, bulk, days = describe(bare, "raced"), new_id(), 24 * HOUR_MILLIS * np.arange(3, dtype="<i8")
        source = grid_source(dataset, days[:-1])
        source.source.bounds = np.c_[days[:-1], days[1:]].tobytes()
        with Stream.in_turn(bare, dataset, bulk_ingest=bulk) as stream:
            stream.send(source, slab(np.ones(8, np.float32)), Request(end=Request.End()))
            part = stream.receive().stored.part
        cluster.json("ingest", "raced", file)
        with pytest.raises(grpc.RpcError) as refusal:
            bare.clients.CommitParts(parts_request(bare, dataset, bulk, [part]), timeout=PATIENCE_SECONDS)
    assert error_code(refusal.value) == "SCHEMA_MISMATCH"


def test_a_killed_clients_parts_are_never_seen_and_are_swept(mirror, random):
    cluster = mirror.cluster
    create(mirror, "abandoned", random)
    before, version = cluster.segment_bytes(), cluster.status()["version"]
    with BareClient(cluster) as bare:
        dataset, bulk = describe(bare, "abandoned"), new_id()
        parts = [store_part(bare, dataset, bulk, range(first, first + 8000)) for first in (0, 8000)]
        stored = cluster.segment_bytes() - before
        assert mirror.check(job_of("abandoned"))["cells_scanned"] == 0

        eventually(lambda: cluster.segment_bytes() - before < stored / 10, "the parts are swept")
        with pytest.raises(grpc.RpcError) as refusal:
            bare.clients.CommitParts(parts_request(bare, dataset, bulk, parts), timeout=PATIENCE_SECONDS)
    assert error_code(refusal.value) == "STALE_INGEST"
    assert cluster.status()["version"] == version


@pytest.mark.parametrize("lost", ["lane", "site"])
def test_an_ingest_outlives_the_nodes_that_cut_it(mirror, random, lost):
    cluster = mirror.cluster
    file = create(mirror, lost, random)
    home = cluster.names(cluster.sites()[0])
    victims = home if lost == "site" else home[1:2]
    before, version = cluster.segment_bytes(), cluster.status()["version"]

    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(mirror.ingest, lost, file)
        # A third of the values, in six copies.
        third = HOURS * 4 * 4 * 6 / 3
        eventually(lambda: load.done() or cluster.segment_bytes() - before > third, "some parts are stored", pause=0.01)
        cluster.kill(*victims)
        assert not load.done()
        committed = load.result()

    assert version < committed == cluster.status()["version"]
    mirror.check(job_of(lost))
    cluster.start(*victims)
    cluster.await_full_replication()
    mirror.check(job_of(lost), node=victims[0])


def test_only_whole_parts_with_distinct_steps_commit_and_any_node_can_finish(mirror, random):
    cluster = mirror.cluster
    create(mirror, "bare", random)
    first, second = cluster.names()[0], cluster.names()[-1]
    with BareClient(cluster, first) as bare, BareClient(cluster, second) as other:
        dataset, bulk, unknown = describe(bare, "bare"), new_id(), new_id()
        parts = [store_part(bare, dataset, bulk, range(start, start + 8000)) for start in range(0, 24_000, 8000)]
        overlapping = store_part(other, dataset, bulk, [7999])

        def commit(node, chosen):
            return node.clients.CommitParts.future(parts_request(node, dataset, bulk, chosen), PATIENCE_SECONDS)

        # An open lane renews the lease. The two commands below may take longer than it lasts.
        with Stream.in_turn(other, dataset, bulk_ingest=bulk):
            assert commit(bare, [*parts, unknown]).result().lacking == [unknown]
            assert error_code(commit(bare, [*parts, overlapping]).exception()) == "BAD_ARGUMENT"
            version = cluster.status()["version"]

            lost = commit(bare, parts)
            time.sleep(random.uniform(0, 0.3))
            cluster.kill(first)
            lost.cancel()
            assert mirror.run(job_of("bare"))["cells_scanned"] in (0, 4 * 24_000)
            assert commit(other, parts).result().committed.version == version + 1
        assert other.clients.AbortParts(parts_request(other, dataset, bulk, [])).committed.version == version + 1
    assert mirror.run(job_of("bare"))["cells_scanned"] == 4 * 24_000
    cluster.start(first)
