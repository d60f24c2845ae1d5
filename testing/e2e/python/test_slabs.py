"""A file gets every group in its place, however the blocks are cut, ordered and repeated. No federation is needed."""

import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import zarr

from trixel.result.header import Header
from trixel.result.slabs import SlabTable
from trixel.result.zarr_store import ZarrTable


@pytest.mark.parametrize("waiting_bytes", [0, 5 << 20, 1 << 30])
@pytest.mark.parametrize("shape", [(), (7, 180, 360), (2, 701, 300), (2, 1, 150_001)], ids=str)
def test_blocks_may_come_in_any_order_and_twice(shape, waiting_bytes, tmp_path):
    random, count = np.random.default_rng(len(shape)), math.prod(shape)
    values = random.random((2, count))
    runs = []
    for _ in range(2):
        edges = np.unique([0, count, *random.integers(count, size=9)]).tolist()
        runs += zip(edges, edges[1:], strict=False)
    sizes = {f"axis{axis}": length for axis, length in enumerate(shape)}
    table = SlabTable(ZarrTable(tmp_path), waiting_bytes)

    table.begin(Header(sizes, {}, {"a": {}, "b": {}}, [], {}))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda run: table.write(run[0], list(values[:, slice(*run)])), random.permutation(runs).tolist()))
    table.finish()

    group = zarr.open_group(tmp_path, mode="r")
    np.testing.assert_array_equal([np.ravel(group[name][...]) for name in "ab"], values)
