"""The peer to beat: Dask with the hand-written kernel, on Zarr chunks that it decodes itself, in the core's cache."""

import numcodecs
import numpy as np

from ..data import CLOUD, COARSE, HOURS
from .bands import BAND_ROWS, in_bands, on_dask
from .kernel import COLUMNS, SIDE, coarse_rows, reduce_block
from .stores import CODECS, zarr_store

CHUNK_ROWS = 10
MASK_CHUNK_ROWS = 12


def start(data, field, cores):
    numcodecs.blosc.use_threads = False
    values = zarr_store(data, field, CHUNK_ROWS) / field.variable
    masks = zarr_store(data, CLOUD, MASK_CHUNK_ROWS) / CLOUD.variable

    def read_mask(day, needed):
        first, last = needed.start // MASK_CHUNK_ROWS, (needed.stop - 1) // MASK_CHUNK_ROWS
        chunks = np.empty((last + 1 - first, HOURS, MASK_CHUNK_ROWS, COARSE.shape[1]), CLOUD.dtype)
        for index, chunk in enumerate(chunks, first):
            CODECS[CLOUD].decode((masks / f"{day}.{index}.0").read_bytes(), chunk)
        return np.concatenate(chunks, axis=1), needed.start - first * MASK_CHUNK_ROWS

    def reduce_band(day, first_row, totals):
        needed, mask_rows = coarse_rows(first_row, BAND_ROWS)
        mask, offset = read_mask(day, needed)
        chunk = np.empty((HOURS, CHUNK_ROWS, COLUMNS), field.dtype)
        for row in range(0, BAND_ROWS, CHUNK_ROWS):
            CODECS[field].decode((values / f"{day}.{(first_row + row) // CHUNK_ROWS}.0").read_bytes(), chunk)
            reduce_block(chunk, 0, mask, mask_rows[row : row + CHUNK_ROWS] + offset, totals[:, row // SIDE :])

    return in_bands(data.days, reduce_band, on_dask(cores))
