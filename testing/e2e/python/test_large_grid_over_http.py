"""The requests of one reader for the chunks of a large map do not refuse each other."""

import numpy as np
import pytest
import xarray as xr

from harness.files import write_grid
from harness.known import load, total_of


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": "1g", "processors": 4}


def test_xarray_reads_a_curvilinear_map_of_two_million_cells(mirror):
    y, x = np.mgrid[:1059, :1799] / 1799
    values = np.float32([x + y, x - y])
    load(
        mirror.cluster, "big", write_grid(mirror.folder / "big.nc", 20 + 45 * y + x, 55 * x + y, [0, 24], {"v": values})
    )
    job = total_of("big", "2016-01-03") | {"group": {"grid": "big", "time": "day"}}
    submitted = mirror.cluster.json("submit", mirror.write(job))
    mirror.cluster.call("result", submitted["job"], "-o", mirror.folder / "out.nc").succeeded()

    assert np.array_equal(xr.open_zarr(submitted["zarr_url"], chunks=None).total, values)
