"""Values that are written past the NetCDF library, in any order, are those that it reads. No federation is needed."""

import math
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest
import xarray as xr

from trixel.result import drop_behind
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


def test_pages_are_dropped_once_synced_and_keep_their_bytes(tmp_path, monkeypatch):
    random = np.random.default_rng(1)
    content = random.bytes(3_000_003)
    (path := tmp_path / "file").touch()
    written, calls, advise = pieces(random, len(content), 40), [], os.posix_fadvise
    monkeypatch.setattr(drop_behind, "_BYTES_BETWEEN_SYNCS", 200_000)
    monkeypatch.setattr(os, "fsync", lambda _: calls.append("sync"))
    monkeypatch.setattr(os, "posix_fadvise", lambda *a: (calls.append([a[1], a[1] + a[2]]), advise(*a)))

    with closing(drop_behind.DropBehindFile(path)) as file, ThreadPoolExecutor(3) as threads:
        list(threads.map(lambda piece: file.write(piece[0], memoryview(content)[slice(*piece)]), written))

    assert path.read_bytes() == content
    assert calls[0] == "sync"
    assert (dropped := [call for call in calls if call != "sync"])
    assert all(piece in written for piece in dropped)
