"""GDAL's Zarr driver takes a chunk at a dead node for an absent one."""

import json

import numpy as np
import rasterio

from harness.known import known_bug, load, promise, total_of, write_globe


@known_bug("B296")
def test_gdal_reports_the_death_of_the_node_that_serves_its_zarr(federation, tmp_path):
    cluster = federation(1, 1).cluster
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
    (tmp_path / "job.json").write_text(json.dumps(total_of("rain") | {"group": {"degrees": 10}}))
    url = cluster.json("submit", tmp_path / "job.json")["zarr_url"]
    with rasterio.open(f'ZARR:"/vsicurl/{url}":/total') as raster:
        cluster.kill(*cluster.names())
        try:
            missing = np.isnan(raster.read(1)).sum()
        except rasterio.RasterioIOError:
            missing = 0
    promise(missing == 0, f"{missing} values are missing, with no error")
