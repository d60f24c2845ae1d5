"""Dask with the hand-written kernel, reading through the Zarr library."""

import numpy as np
import zarr

from ..data import CLOUD, HOURS
from .bands import BAND_ROWS, in_bands, on_dask
from .idiomatic import stores
from .kernel import coarse_rows, reduce_block


def start(data, field, cores):
    values_store, mask_store = stores(data, field)
    values, mask = zarr.open_array(values_store / field.variable), zarr.open_array(mask_store / CLOUD.variable)

    def reduce_band(day, row, totals):
        hours = slice(day * HOURS, (day + 1) * HOURS)
        needed, mask_rows = coarse_rows(row, BAND_ROWS)
        block = np.ascontiguousarray(values[hours, row : row + BAND_ROWS])
        reduce_block(block, 0, np.ascontiguousarray(mask[hours, needed]), mask_rows, totals)

    return in_bands(data.days, reduce_band, on_dask(cores))
