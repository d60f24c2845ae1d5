"""Dask with the hand-written kernel on the uncompressed input files, mapped into memory: no codec, and no copy."""

from ..data import CLOUD, COARSE_ROW
from .bands import BAND_ROWS, in_bands, on_dask
from .kernel import reduce_block


def band_reducer(data, field):
    values, masks = data.mapped(field), data.mapped(CLOUD)
    return lambda day, row, totals: reduce_block(
        values[day], row, masks[day], COARSE_ROW[row : row + BAND_ROWS], totals
    )


def start(data, field, cores):
    return in_bands(data.days, band_reducer(data, field), on_dask(cores))
