"""A streamed ingest outlives the node that cuts it, and takes effect once."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from harness.bare import BareClient
from harness.cluster import PATIENCE_SECONDS, Outcome, eventually
from harness.files import write_grid, write_swath
from harness.known import running
from harness.streams import Stream, describe, slab, swath_source

JOB = {
    "from": "field",
    "time": ["2016-01-01", "2016-01-03"],
    "region": {"south": -3, "north": 3, "west": 175, "east": -175},
    "group": {"degrees": 1, "time": "hour"},
    "compute": {"total": "sum(field.v)"},
}


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_the_node_that_cuts_is_lost_in_mid_stream(federation, random, fault):
    cluster = federation.cluster
    lat, lon = np.arange(-89.875, 90, 0.25), np.arange(-179.875, 180, 0.25)
    values = random.random((24, len(lat), len(lon)), np.float32)
    file = write_grid(federation.folder / "field.nc", lat, lon, np.arange(24), {"v": values})
    federation.create("field", file)
    entry = cluster.names()[0]
    before = cluster.status()["version"]

    with ThreadPoolExecutor(1) as pool:
        ingest = pool.submit(federation.ingest, "field", file)
        # The pieces travel in a dozen parcels, so the first is stored long before the last is sent.
        eventually(lambda: ingest.done() or cluster.segment_bytes() > 1 << 20, "some pieces are stored", pause=0.02)
        getattr(cluster, fault)(entry)
        assert not ingest.done()
        version = ingest.result()

    if fault == "freeze":
        cluster.thaw(entry)
    else:
        cluster.start(entry)
    cluster.await_full_replication()
    assert version == cluster.status()["version"] == before + 1
    federation.check(JOB, node=entry)


def bytes_written(process):
    counters = dict(line.split(": ") for line in Path(f"/proc/{process.pid}/io").read_text().splitlines())
    return int(counters["wchar"])


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_the_node_that_cuts_is_lost_while_the_client_still_sends(federation, random, fault):
    """So many steps make several batches, and so few values make one stream."""
    cluster = federation.cluster
    lat, lon = np.arange(-89.75, 90, 0.5), np.arange(-179.75, 180, 0.5)
    values = random.random((128, len(lat), len(lon)), np.float32)
    file = write_grid(federation.folder / "field.nc", lat, lon, np.arange(128), {"v": values})
    federation.create("field", file)
    entry = cluster.names()[0]
    before = cluster.status()["version"]

    with running(cluster, "ingest", "field", file, "--json") as ingest:
        eventually(
            lambda: ingest.poll() is not None or cluster.segment_bytes() > 1 << 20, "some pieces are stored", pause=0.02
        )
        getattr(cluster, fault)(entry)
        # Each value has 24 random bits.
        assert bytes_written(ingest) < 3 * values.size, "the client has sent all its cells"
        stdout, stderr = ingest.communicate(timeout=PATIENCE_SECONDS)
    receipt = Outcome(ingest.args[1:], ingest.returncode, stdout, stderr).json()
    expected = federation.reference.ingest("field", file, version=receipt["version"])
    assert {key: receipt[key] for key in expected} == expected

    if fault == "freeze":
        cluster.thaw(entry)
    else:
        cluster.start(entry)
    cluster.await_full_replication()
    assert receipt["version"] == cluster.status()["version"] == before + 1
    federation.check(JOB | {"time": ["2016-01-01", "2016-01-07"]}, node=entry)


def test_the_receipts_of_nodes_that_died_before_the_commit_do_not_count(federation):
    cluster = federation.cluster
    federation.create("track", write_swath(federation.folder / "like.nc", [10], [20], [0], {"v": np.ones(1)}))
    cluster.await_full_replication()
    with BareClient(cluster) as bare:
        dataset = describe(bare, "track")
        cell = slab(np.ones(1), lat=[10_000_000], lon=[20_000_000], times=[0])
        with Stream(bare, dataset) as stream:
            stream.stage(swath_source(dataset, "one", 1), cell)
            cluster.kill(*cluster.names(cluster.sites()[-1]))
            stream.confirm()
            assert stream.failure()[0] == "STALE_INGEST"
        with Stream(bare, dataset) as again:
            again.stage(swath_source(dataset, "one", 1), cell)
            assert again.commit().version == 1
