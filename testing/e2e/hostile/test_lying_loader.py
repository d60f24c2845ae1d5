"""A client that cuts its own pieces, and lies. Each dataset is 2 x 2 cells at one step, so a right count is 4."""

import csv
import json

import pytest

from harness import pieces
from harness.bare import BareClient, client, grpc, model, new_id, refusal
from harness.cluster import concurrently
from harness.pieces import BUCKET, FAR, HOME, HOUR, T0, block, commit_request, piece, replicate_request

FIVES = {HOME: piece(block(5))}
OTHERS = {HOME: piece(block(999))}
ONE_LARGE = bytes([0, 0, 0, 200])

LYING_PIECES = {
    "wrong tile": ({FAR: piece(block(5))}, "outside its tile's trixel"),
    "owned twice": (FIVES | {FAR: piece(block(5))}, "outside its tile's trixel"),
    "no such tile": ({HOME * 4: piece(block(5))}, "no such base tile"),
    "wrong period": ({HOME: piece(block(5), time=T0 + BUCKET)}, "outside its tile's period"),
    "patch twice": ({HOME: piece(block(5), copies=2)}, "a cell twice"),
    "no patch": ({HOME: piece(block(5), copies=0)}, "no cell"),
    "no piece": ({}, "no piece"),
    "false top": ({HOME: piece(block(1, 8, ONE_LARGE, top=0))}, "above its frame's top"),
    "hidden zero": ({HOME: piece(block(0, 8, ONE_LARGE, top=200))}, "marked as non-zero is zero"),
    "bad checksum": ({HOME: piece(block(5)[:-6] + b"\1" + block(5)[-5:])}, "checksum"),
    "off the grid": ({HOME: piece(block(5), rows=8, columns=8)}, "outside its grid"),
    "two layers": ({HOME: piece(block(5), layers=2)}, "other layers"),
}


@pytest.fixture
def dataset(bare):
    name = "lied_" + new_id()[:8]
    pieces.create(bare, name)
    return name


@pytest.fixture
def count_and_sum(cluster, tmp_path):
    def run(dataset, *options, **where):
        compute = {name: f"{name}({dataset}.v)" for name in ("count", "sum")}
        job, result = tmp_path / "job.json", tmp_path / "result.csv"
        job.write_text(json.dumps({"from": dataset, "time": ["2020-01-01", "2020-01-02"], "compute": compute}))
        cluster.call("run", job, "-o", result, *options, **where).succeeded()
        (row,) = csv.DictReader(result.read_text().splitlines())
        return float(row["count"]), float(row["sum"])

    return run


def newest_version(bare):
    """As of now: describing datasets makes the node catch up."""
    return bare.clients.DescribeDatasets(client.DescribeRequest(timeout_millis=pieces.TIMEOUT_MILLIS)).version


def test_the_truth_is_taken_through_any_nodes(cluster, dataset, count_and_sum):
    ingest, true_top = new_id(), {HOME: piece(block(1, 8, ONE_LARGE, top=200))}
    first, second, third = cluster.names()
    with BareClient(cluster, first) as one, BareClient(cluster, second) as two, BareClient(cluster, third) as three:
        pieces.replicate(one, ingest, dataset, true_top)
        repeated = pieces.replicate(two, ingest, dataset, true_top)
        merged = one.clients.MergeSeals(client.SealList(seals=[repeated])).seals
        pieces.commit(three, ingest, dataset, merged)
    assert count_and_sum(dataset) == (4, 204)


def test_without_the_loaders_token_even_the_truth_is_refused(cluster, bare, dataset):
    ingest = new_id()
    seal = pieces.replicate(bare, ingest, dataset, FIVES)
    lease = client.LeaseRequest(ingest=ingest, timeout_millis=pieces.TIMEOUT_MILLIS)
    for loader_token in ("", cluster.env()["TRIXEL_TOKEN"]):
        with BareClient(cluster, loader_token=loader_token) as user:
            for method, request in [
                (user.clients.Replicate, replicate_request(new_id(), dataset, FIVES)),
                (user.clients.MergeSeals, client.SealList(seals=[seal])),
                (user.clients.Renew, lease),
                (user.clients.Abandon, lease),
                (user.clients.Commit, commit_request(ingest, dataset, [seal])),
            ]:
                code, message = refusal(method, request)
                assert code == "BAD_TOKEN" and "TRIXEL_LOADER_TOKEN" in message
    pieces.commit(bare, ingest, dataset, [seal])


@pytest.mark.parametrize("lie", LYING_PIECES)
def test_a_false_piece_is_refused(bare, dataset, lie):
    parcel, why = LYING_PIECES[lie]
    code, message = refusal(bare.clients.Replicate, replicate_request(new_id(), dataset, parcel))
    assert code == "BAD_PIECE" and why in message


def test_pieces_cannot_claim_a_wider_halo_than_the_dataset_asks_for(bare, dataset):
    request = replicate_request(new_id(), dataset, FIVES, halo=model.HaloProto(millimetres=10**9, millis=HOUR))
    assert refusal(bare.clients.Replicate, request)[0] == "STALE_INGEST"


def altered(seal, change):
    statement = client.SealStatement.FromString(seal.statement)
    change(statement)
    return client.Seal(batch=seal.batch, statement=statement.SerializeToString(), mac=seal.mac)


def test_a_false_manifest_replaces_nothing(cluster, bare, dataset, count_and_sum):
    honest = new_id()
    pieces.commit(bare, honest, dataset, [pieces.replicate(bare, honest, dataset, FIVES)])
    pieces.create(bare, dataset + "_too")
    ingest, empty = new_id(), new_id()
    seal, again, third = (pieces.replicate(bare, ingest, dataset, OTHERS, batch) for batch in range(3))
    late = pieces.replicate(bare, new_id(), dataset, {HOME: piece(block(9), time=T0 + 6 * HOUR)})
    renamed = client.Seal(batch={"ingest": empty}, statement=seal.statement, mac=seal.mac)
    batch = client.SealStatement.FromString(seal.statement).manifest
    version = newest_version(bare)

    def lie(why, ingest, seals, into=dataset, **fields):
        request = commit_request(ingest, into, seals, seen_version=version, **fields)
        code, message = refusal(bare.clients.Commit, request)
        assert code in ("BAD_MANIFEST", "BAD_PIECE") and why in message

    lie("only the nodes' seals", empty, [], batches=[batch])
    lie("own 0 cells", empty, [])
    lie("of another ingest", empty, [seal])
    lie("was altered", empty, [renamed])
    lie("was altered", ingest, [altered(seal, lambda statement: setattr(statement.manifest, "cells", 5))])
    lie("was altered", ingest, [altered(seal, lambda statement: statement.manifest.receipts.add(node="nobody"))])
    lie("another dataset", ingest, [seal], into=dataset + "_too")
    lie("another halo", ingest, [seal], halo={"millimetres": 10**9, "millis": HOUR})
    lie("as unit 0", late.batch.ingest, [late])
    lie("own 4 cells", ingest, [seal], steps=[T0, T0 + HOUR])
    lie("two pieces", ingest, [seal, seal])
    lie("own 8 cells", ingest, [seal, again])
    lie("no seal for batch 1", ingest, [seal, third])

    assert newest_version(bare) == version
    assert count_and_sum(dataset) == (4, 20)
    cluster.await_full_replication()


def test_an_ingest_that_sends_two_pieces_under_one_key_never_commits(cluster, bare, dataset):
    ingest = new_id()
    seal = pieces.replicate(bare, ingest, dataset, FIVES)
    with BareClient(cluster, cluster.names()[-1]) as elsewhere:
        code, message = refusal(elsewhere.clients.Replicate, replicate_request(ingest, dataset, OTHERS))
    assert code == "BAD_PIECE" and "write-once" in message
    assert refusal(bare.clients.Commit, commit_request(ingest, dataset, [seal]))[0] == "STALE_INGEST"


def test_pieces_that_race_through_different_nodes_are_never_both_sealed(cluster, dataset):
    with BareClient(cluster) as one, BareClient(cluster, cluster.names()[-1]) as other:

        def is_sealed(attempt):
            try:
                return bool(pieces.replicate(*attempt).mac)
            except grpc.RpcError as error:
                assert "write-once" in error.details()
                return False

        for ingest in [new_id() for _ in range(20)]:
            attempts = [(one, ingest, dataset, FIVES), (other, ingest, dataset, OTHERS)]
            assert not all(concurrently(is_sealed, attempts, threads=2))


def test_a_snapshot_cannot_be_rewritten_even_on_an_emptied_holder(cluster, bare, dataset, count_and_sum):
    ingest, emptied = new_id(), cluster.names()[-1]
    version = pieces.commit(bare, ingest, dataset, [pieces.replicate(bare, ingest, dataset, FIVES)])
    rewrite = replicate_request(ingest, dataset, OTHERS)
    assert refusal(bare.clients.Replicate, rewrite)[0] == "BAD_PIECE"

    cluster.wipe(emptied)
    cluster.start(emptied)
    with BareClient(cluster, emptied) as there:
        assert refusal(there.clients.Replicate, rewrite)[0] == "BAD_PIECE"
    cluster.await_full_replication()
    for node in cluster.names():
        assert count_and_sum(dataset, "--snapshot", version, node=node) == (4, 20)
