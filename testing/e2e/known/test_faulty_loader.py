"""Whatever a loader sends is refused, or gives the same right answer at every node."""

import contextlib

from harness import pieces
from harness.bare import BareClient, error_code, grpc, new_id
from harness.cluster import eventually
from harness.known import known_bug, only_number, promise

MINUTE = 60_000
TIME = ["2019-12-01", "2020-02-01"]


def is_committed(bare, request, **manifest):
    """False if the node refuses the piece or its manifest."""
    try:
        seal = bare.clients.Replicate(request).seal
        pieces.commit(bare, request.parcel.batch.ingest, request.cut.dataset, [seal], **manifest)
    except grpc.RpcError as error:
        assert error_code(error) not in ("CATALOG_UNAVAILABLE", "TOO_FEW_COPIES", "OVERLOADED", "UNAVAILABLE"), error
        return False
    return True


@known_bug("B26")
def test_two_pieces_under_one_key_do_not_give_two_answers(federation):
    mirror = federation(1, 3)
    cluster = mirror.cluster
    *others, lone = cluster.names()
    ingest = new_id()

    def four_cells_of(value):
        return pieces.replicate_request(ingest, "d", {pieces.HOME: pieces.piece(pieces.block(value))})

    with BareClient(cluster, lone) as bare:
        pieces.create(bare, "d")
        cluster.kill(*others)
        first = four_cells_of(999)
        first.timeout_millis = 2000

        def is_stored():
            # One copy is too few, but it stays.
            with contextlib.suppress(grpc.RpcError):
                bare.clients.Replicate(first)
            return cluster.segment_bytes() > 0

        eventually(is_stored, "one holder has the first piece")
    cluster.kill(lone)
    cluster.start(*others)
    with BareClient(cluster, others[0]) as bare:
        if not is_committed(bare, four_cells_of(5)):
            return
    cluster.start(lone)

    job = {"from": "d", "time": TIME, "compute": {"total": "sum(d.v)"}}
    for down in others * 2:
        cluster.await_full_replication()
        cluster.kill(down)
        total = only_number(mirror.run(job, ".csv", node=lone)["output"])
        promise(total == 20, f"without {down}, four cells of 5 sum to {total}")
        cluster.start(down)


@known_bug("B26")
def test_a_halo_that_is_left_out_loses_no_partner(federation):
    mirror = federation(1, 1)
    edge = pieces.PERIOD.end
    with BareClient(mirror.cluster) as bare:
        for name, time in [("early", edge - 10 * MINUTE), ("late", edge + 10 * MINUTE)]:
            pieces.create(bare, name)
            request = pieces.replicate_request(new_id(), name, {pieces.HOME: pieces.piece(pieces.block(5), time=time)})
            if time > edge:
                period = request.parcel.pieces[0].tile.period
                period.start, period.end = edge, edge + pieces.BUCKET
            if not is_committed(bare, request, steps=[time]):
                return

    join = {"early": {"match": "cell", "within": "30m"}}
    job = {"from": "late", "join": join, "time": TIME, "compute": {"partners": "count(early.v)"}}
    partners = only_number(mirror.run(job, ".csv")["output"])
    promise(partners == 4, f"four cells have a partner 20 minutes away, and {partners} found it")
