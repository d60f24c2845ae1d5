"""Cutting pieces down to a split tile's leaves stays within a node's memory, however much larger they become."""

import numpy as np
import pytest
import xarray as xr

from harness.bare import BareClient, error_code, grpc, refusal, tile_map
from harness.cluster import Cluster
from harness.costly import create, split_request
from harness.mirror import Mirror
from harness.pieces import BUCKET, PERIOD, T0, TIMEOUT_MILLIS, create_grid
from harness.streams import Stream, describe, grid_source, slab

SIDE = 700
LEVELS, STEPS = 240, 32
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


@pytest.fixture(scope="module")
def roomy(tmp_path_factory):
    """Only a node with a large heap makes batches of as many values as `stage_dense` sends."""
    folder = tmp_path_factory.mktemp("roomy")
    with Cluster(folder / "cluster", sites=1, nodes_per_site=1, heap="8g") as cluster, BareClient(cluster) as bare:
        latitudes = [degrees * 10**6 + 100 * row for degrees in (10, 12) for row in range(16)]
        variable = {"name": "v", "dimensions": [{"name": "level", "values": range(LEVELS)}]}
        for name in ("dense", "overtaken"):
            create_grid(bare, name, latitudes, range(20_000_000, 20_006_400, 100), [variable])
        yield Mirror(cluster, folder), bare
        assert cluster.times_logged("OutOfMemoryError") == 0


def stage_dense(stream, dataset, bucket, seed):
    """Half of the rows are constant, and half have a short period, so together they compress a hundredfold.

    The leaf that gets only the second half takes it for noise.
    """
    random = np.random.default_rng(seed)

    def step():
        return slab(*(np.r_[np.ones(1024), np.resize(1 + random.random(61), 1024)] for _ in range(LEVELS)))

    stream.stage(grid_source(dataset, T0 + bucket * BUCKET + np.arange(STEPS)), *(step() for _ in range(STEPS)))


def test_a_piece_too_large_once_cut_cancels_its_split_and_is_refused_after_one(roomy, seed):
    _, bare = roomy
    dense = describe(bare, "dense")
    with Stream(bare, dense) as stream:
        stage_dense(stream, dense, 0, seed)
        stream.commit()
    code, message = refusal(bare.clients.SplitTiles, split_request(0, levels=4))
    assert code == "DATA_UNAVAILABLE" and "cancelled" in message

    list(bare.clients.SplitTiles(split_request(3, levels=4)))
    with Stream(bare, dense) as stream, pytest.raises(grpc.RpcError) as refused:
        stage_dense(stream, dense, 3, seed)
    assert error_code(refused.value) == "LIMIT_EXCEEDED" and "fewer --variables" in refused.value.details()


def test_a_piece_too_large_once_cut_is_read_though_its_split_overtook_its_commit(roomy, seed):
    """The same piece goes to a bucket that is not split, and one that is split before the commit."""
    mirror, bare = roomy
    dataset = describe(bare, "overtaken")
    for bucket in (5, 7):
        with Stream(bare, dataset) as stream:
            stage_dense(stream, dataset, bucket, seed)
            if bucket == 7:
                list(bare.clients.SplitTiles(split_request(bucket, levels=4)))
            stream.commit()

    def totals(*days):
        compute = {"n": "count(overtaken.v)", "sum": "sum(overtaken.v)"}
        job = {"from": "overtaken", "time": list(days), "select": {"overtaken": {"level": 200}}, "compute": compute}
        result = xr.load_dataset(mirror.run(job)["output"])
        return result["n"].item(), result["sum"].item()

    whole = totals("2020-01-21", "2020-01-22")
    assert whole[0] == STEPS * 32 * 64
    assert totals("2020-01-29", "2020-01-30") == whole
    mirror.cluster.await_full_replication()
    assert totals("2020-01-29", "2020-01-30") == whole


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
