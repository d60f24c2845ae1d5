"""What a scientist writes: select the nearest mask cell, mask, and coarsen."""

import dask
import xarray as xr

from ..data import CLOUD, COARSE_COLUMN, COARSE_ROW, HOURS
from .stores import zarr_store

CHUNK_ROWS = 90
MASK_CHUNK_ROWS = 36


def stores(data, field):
    return zarr_store(data, field, CHUNK_ROWS), zarr_store(data, CLOUD, MASK_CHUNK_ROWS)


def clear_sky(data, field):
    """By index, since `sel(method="nearest")` does not wrap round the globe and gives wrong answers there."""
    values, cloud = (xr.open_zarr(store, mask_and_scale=False) for store in stores(data, field))
    clear = (cloud.mask == 0).isel(lat=COARSE_ROW, lon=COARSE_COLUMN).assign_coords(lat=values.lat, lon=values.lon)
    return values[field.variable].where(clear.chunk(values.chunks))


def start(data, field, cores):
    masked = clear_sky(data, field)

    def compute():
        groups = masked.astype("f8").coarsen(time=HOURS, lat=10, lon=10)
        total, count = dask.compute(groups.sum(), groups.count(), num_workers=cores)
        return (total / count).values, count.values

    return compute
