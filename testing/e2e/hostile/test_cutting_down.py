"""Cutting pieces down to a split tile's leaves stays within a node's memory, however much larger they become."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr

from harness import pieces
from harness.bare import new_id, refusal, tile_map
from harness.costly import compressed_block, create, split_request
from harness.pieces import BUCKET, HOME, PERIOD, T0, TIMEOUT_MILLIS
from harness.streams import Stream, grid_source, slab

SIDE = 700
SLAB_CELLS = 200_000


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": "1g"}


def ingest(bare, dataset, bucket, values):
    """One step, in the middle of the bucket."""
    with Stream(bare, dataset) as stream:
        slabs = [slab(values[start : start + SLAB_CELLS]) for start in range(0, len(values), SLAB_CELLS)]
        stream.stage(grid_source(dataset, [PERIOD.start + bucket * BUCKET + BUCKET // 2]), *slabs)
        stream.commit()


def count_and_max(mirror, name):
    compute = {"cells": f"count({name}.v)", "most": f"max({name}.v)"}
    job = {"from": name, "time": ["2019-12-01", "2021-01-01"], "compute": compute}
    result = xr.load_dataset(mirror.run(job)["output"])
    return result["cells"].item(), result["most"].item()


def test_a_piece_too_large_once_cut_cancels_its_split_and_is_refused_after_one(bare, random, assert_healthy):
    create(bare, "dense", 32, 64, 20_000, levels=(256, 256))
    block = compressed_block(random)

    def replicate_request(bucket):
        piece = pieces.piece(block, rows=32, columns=64, time=T0 + bucket * BUCKET, layers=256 * 256)
        request = pieces.replicate_request(new_id(), "dense", {HOME: piece})
        request.parcel.pieces[0].tile.CopyFrom(split_request(bucket).tiles[0])
        return request

    request = replicate_request(0)
    pieces.commit(bare, request.parcel.batch.ingest, "dense", [bare.clients.Replicate(request).seal])
    code, message = refusal(bare.clients.SplitTiles, split_request(0, levels=4))
    assert code == "DATA_UNAVAILABLE" and "cancelled" in message

    list(bare.clients.SplitTiles(split_request(3, levels=4)))
    with ThreadPoolExecutor(6) as pool:
        refusals = list(pool.map(lambda _: refusal(bare.clients.Replicate, replicate_request(3)), range(6)))
    assert all(code == "LIMIT_EXCEEDED" and "fewer --variables" in message for code, message in refusals)
    assert_healthy()


def test_a_piece_too_large_once_cut_is_read_though_its_split_overtook_its_commit(bare, mirror, random, assert_healthy):
    """The same piece goes to a bucket that is not split, and one that is split before the commit."""
    create(bare, "overtaken", 32, 64, 20_000, levels=(256, 256))
    block = compressed_block(random)
    for bucket in (5, 7):
        time = T0 + bucket * BUCKET
        piece = pieces.piece(block, rows=32, columns=64, time=time, layers=256 * 256)
        request = pieces.replicate_request(new_id(), "overtaken", {HOME: piece})
        request.parcel.pieces[0].tile.CopyFrom(split_request(bucket).tiles[0])
        seal = bare.clients.Replicate(request).seal
        if bucket == 7:
            list(bare.clients.SplitTiles(split_request(bucket, levels=4)))
        pieces.commit(bare, request.parcel.batch.ingest, "overtaken", [seal], steps=[time])

    def totals(*days):
        compute = {"n": "count(overtaken.v)", "sum": "sum(overtaken.v)"}
        job = {
            "from": "overtaken",
            "time": list(days),
            "select": {"overtaken": {"d0": 3, "d1": 200}},
            "compute": compute,
        }
        result = xr.load_dataset(mirror.run(job)["output"])
        return result["n"].item(), result["sum"].item()

    whole = totals("2020-01-21", "2020-01-22")
    assert whole[0] == 32 * 64
    assert totals("2020-01-29", "2020-01-30") == whole
    mirror.cluster.await_full_replication()
    assert totals("2020-01-29", "2020-01-30") == whole
    assert_healthy()


def test_ingests_that_every_leaf_has_in_its_halo_are_cut_in_parts(bare, mirror, random, assert_healthy):
    """The split comes first, so nothing refuses it. The leaves' pieces are together 1.3 GB."""
    list(bare.clients.SplitTiles(split_request(10, parts=128)))
    values = random.random(SIDE * SIDE)
    for name in ["wide0", "wide1", "wide2"]:
        ingest(bare, create(bare, name, SIDE, SIDE, 100, halo_hours=48), 10, values)
        assert count_and_max(mirror, name) == (len(values), values.max())
    assert_healthy()


def test_a_split_that_would_multiply_halos_is_refused(bare, random):
    dataset = create(bare, "widest", SIDE, SIDE, 100, halo_hours=96)
    code, message = refusal(bare.clients.SplitTiles, split_request(20, parts=256))
    assert code == "LIMIT_EXCEEDED" and "over 256 times" in message and "--parts" in message

    ingest(bare, dataset, 20, random.random(SIDE * SIDE))
    code, message = refusal(bare.clients.SplitTiles, split_request(20, parts=120))
    assert code == "LIMIT_EXCEEDED" and "8 times as much" in message
    list(bare.clients.SplitTiles(split_request(20, parts=4)))


def test_empty_tiles_are_split_only_while_their_bucket_has_few_leaves(bare):
    def request(trixels):
        some = split_request(30, levels=4)
        tiles = [{"trixel": trixel, "period": some.tiles[0].period} for trixel in trixels]
        return tile_map.SplitRequest(tiles=tiles, shape=some.shape, timeout_millis=TIMEOUT_MILLIS)

    list(bare.clients.SplitTiles(request(range(128, 144))))
    code, message = refusal(bare.clients.SplitTiles, request([144]))
    assert code == "LIMIT_EXCEEDED" and "fewer children" in message
