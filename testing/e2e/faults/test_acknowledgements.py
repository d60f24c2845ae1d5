"""An acknowledgement rests on copies that exist when it is given, however long ago its write was committed."""

import numpy as np
import pytest

from harness.bare import BareClient, error_code, grpc, ingest, new_id
from harness.cluster import PATIENCE_SECONDS, eventually
from harness.files import write_swath
from harness.streams import Request, Stream, describe, slab, swath_source

NOON = 1_452_600_000_000


def one_cell(dataset):
    return swath_source(dataset, "one", 1), slab(np.ones(1), lat=[10_000_000], lon=[20_000_000], times=[NOON])


def single(bare, dataset):
    """Commits, and returns what asks again, as a client does whose reply was lost."""
    with Stream(bare, dataset) as stream:
        attempt = stream.stage(*one_cell(dataset)).attempt
        stream.commit()

    def ask(other):
        with Stream(other, dataset, earlier_attempt=attempt) as again:
            return again.receive().committed.version

    return ask


def bulk(bare, dataset):
    request = ingest.PartsRequest(dataset=dataset.name, bulk_ingest=new_id(), timeout_millis=60_000)
    with Stream(bare, dataset, bulk_ingest=request.bulk_ingest) as lane:
        lane.await_acceptance()
        lane.send(*one_cell(dataset), Request(end={}))
        request.parts.append(lane.receive().stored.part)

    def ask(other):
        return other.clients.CommitParts(request, timeout=PATIENCE_SECONDS).committed.version

    ask(bare)
    return ask


@pytest.mark.parametrize("write", [single, bulk])
def test_other_nodes_stand_in_for_holders_that_were_lost_before_the_acknowledgement(start_federation, write):
    federation = start_federation(1, 5)
    cluster = federation.cluster
    federation.create("track", write_swath(federation.folder / "like.nc", [10], [20], [0], {"v": np.ones(1)}))
    cluster.await_full_replication()

    def keepers():
        return [node["name"] for node in cluster.status()["nodes"] if node["up"] and node["bytes_stored"]]

    with BareClient(cluster) as bare:
        ask_again = write(bare, describe(bare, "track"))
    first, second, survivor = keepers()
    cluster.wipe(first, second)

    with BareClient(cluster, survivor) as bare:

        def acknowledgement():
            try:
                return ask_again(bare)
            except grpc.RpcError as error:
                assert error_code(error) in ("TOO_FEW_COPIES", "CATALOG_UNAVAILABLE"), error
                return None

        assert eventually(acknowledgement, "the ingest is acknowledged") == 1
    assert len(keepers()) == 3
