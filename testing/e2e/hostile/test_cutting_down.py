"""Cutting pieces down to a split tile's leaves stays within a node's memory, however much larger they become."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import xarray as xr

from harness.bare import BareClient, error_code, grpc, refusal, tile_map
from harness.cluster import Cluster, concurrently
from harness.costly import STEPS, create, create_dense, split_request, stage_dense
from harness.mirror import Mirror
from harness.pieces import BUCKET, PERIOD, TIMEOUT_MILLIS
from harness.streams import Stream, grid_source, slab

SIDE = 700
SLAB_CELLS = 200_000


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": "1g"}


def ingest(bare, dataset, bucket, values):
    """One step, in the middle of the bucket."""
    with Stream.in_turn(bare, dataset) as stream:
        slabs = [slab(values[start : start + SLAB_CELLS]) for start in range(0, len(values), SLAB_CELLS)]
        stream.stage(grid_source(dataset, [PERIOD.start + bucket * BUCKET + BUCKET // 2]), *slabs)
        stream.commit()


def count_and_max(mirror, name):
    compute = {"cells": f"count({name}.v)", "most": f"max({name}.v)"}
    job = {"from": name, "time": ["2019-12-01", "2021-01-01"], "compute": compute}
    result = xr.load_dataset(mirror.run(job)["output"])
    return result["cells"].item(), result["most"].item()


@pytest.fixture(scope="module")
def dense(tmp_path_factory, seed):
    """A node of 1 GiB that holds pieces too large to cut.

    Only a node with a large heap makes one batch of all that `stage_dense` sends, so it had one until then.
    The same piece went to buckets 0 and 5, which are whole, and to 7, which was split before the commit.
    """
    folder = tmp_path_factory.mktemp("dense")
    shape = {"sites": 1, "nodes_per_site": 1}
    with Cluster(folder / "cluster", **shape, heap="8g") as cluster, BareClient(cluster) as bare:
        dataset = create_dense(bare, "dense")
        for bucket in (0, 5, 7):
            with Stream(bare, dataset) as stream:
                stage_dense(stream, dataset, bucket, seed)
                if bucket == 7:
                    list(bare.clients.SplitTiles(split_request(bucket, levels=4)))
                stream.commit()
        assert cluster.times_logged("OutOfMemoryError") == 0

    with Cluster(folder / "cluster", **shape, heap="1g") as cluster:
        yield Mirror(cluster, folder)
        assert all(map(cluster.is_running, cluster.names())) and cluster.times_logged("OutOfMemoryError") == 0


def test_a_piece_too_large_once_cut_cancels_its_split(dense):
    with BareClient(dense.cluster) as bare:
        code, message = refusal(bare.clients.SplitTiles, split_request(0, levels=4))
    assert code == "DATA_UNAVAILABLE" and "cancelled" in message


def test_a_piece_too_large_once_cut_is_read_though_its_split_overtook_its_commit(dense):
    def totals(*days):
        compute = {"n": "count(dense.v)", "sum": "sum(dense.v)"}
        job = {"from": "dense", "time": list(days), "select": {"dense": {"level": 200}}, "compute": compute}
        result = xr.load_dataset(dense.run(job)["output"])
        return result["n"].item(), result["sum"].item()

    whole = totals("2020-01-21", "2020-01-22")
    assert whole[0] == STEPS * 32 * 64
    assert totals("2020-01-29", "2020-01-30") == whole
    dense.cluster.await_full_replication()
    assert totals("2020-01-29", "2020-01-30") == whole


def test_a_piece_too_large_once_cut_is_refused_after_a_split(bare, seed, assert_healthy):
    dataset = create_dense(bare, "dense")
    list(bare.clients.SplitTiles(split_request(3, levels=4)))

    def refused(_):
        with Stream.in_turn(bare, dataset) as stream, pytest.raises(grpc.RpcError) as error:
            stage_dense(stream, dataset, 3, seed)
        return error.value

    for error in concurrently(refused, range(6), 6):
        assert error_code(error) == "LIMIT_EXCEEDED" and "fewer --variables" in error.details()
    assert_healthy()


def test_ingests_that_every_leaf_has_in_its_halo_are_cut_in_parts(bare, mirror, random, assert_healthy):
    """The split comes first, so nothing refuses it. The leaves' pieces are together 1.3 GB."""
    list(bare.clients.SplitTiles(split_request(10, parts=128)))
    values = random.random(SIDE * SIDE)
    datasets = [create(bare, f"wide{index}", SIDE, SIDE, 100, halo_hours=48) for index in range(3)]
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda dataset: ingest(bare, dataset, 10, values), datasets))
    for dataset in datasets:
        assert count_and_max(mirror, dataset.name) == (len(values), values.max())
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
