"""Values that are written past the NetCDF library, in any order, are those that it reads. No federation is needed."""

import math
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest
import xarray as xr

from trixel.result.direct_file import DirectFile
from trixel.result.header import Header
from trixel.result.netcdf import NetcdfTable


def pieces(random, length, count):
    edges = np.unique([0, length, *random.integers(0, length + 1, count)]).tolist()
    return random.permutation(list(zip(edges, edges[1:], strict=False))).tolist()


@pytest.mark.parametrize("shape", [(), (1,), (0, 3), (7, 3), (40, 7), (3, 100, 301)])
@pytest.mark.parametrize("entries", [1, 3, 40])
def test_each_value_is_read_where_it_was_written(tmp_path, shape, entries):
    random = np.random.default_rng(entries)
    sizes = dict(zip("xyz", shape, strict=False))
    names = [f"v{index}" for index in range(entries)]
    coordinates = {name: xr.Variable(name, np.arange(length) / 2) for name, length in sizes.items()}
    values = random.normal(size=(entries, math.prod(shape)))

    with closing(NetcdfTable(tmp_path / "a.nc")) as table:
        table.begin(Header(sizes, coordinates, {name: {"units": name} for name in names}, [], {"title": "a"}))
        for start, end in pieces(random, math.prod(shape), 5):
            table.write(start, list(values[:, start:end]))

    expected = {
        name: (list(sizes), own.reshape(shape), {"units": name}) for name, own in zip(names, values, strict=True)
    }
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "a.nc"), xr.Dataset(expected, coordinates, {"title": "a"}))


@pytest.mark.parametrize("system", ["allows", "refuses", "lacks"])
def test_large_writes_change_just_their_own_bytes(tmp_path, monkeypatch, system):
    random = np.random.default_rng(1)
    before, after = random.integers(0, 256, (2, 20_000_003), np.uint8)
    (path := tmp_path / "file").write_bytes(before)
    written = pieces(random, len(before), 9)[1:]
    if system == "lacks":
        monkeypatch.delattr(os, "O_DIRECT", raising=False)

    with closing(DirectFile(path, cached_bytes=0)) as file, ThreadPoolExecutor(3) as threads:
        if system == "refuses":
            path = path.rename(tmp_path / "moved")
        list(threads.map(lambda piece: file.write(piece[0], after[slice(*piece)]), written))

    for start, end in written:
        before[start:end] = after[start:end]
    assert np.array_equal(np.fromfile(path, np.uint8), before)
