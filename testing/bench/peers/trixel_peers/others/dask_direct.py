"""The peer to beat: Dask with the hand-written kernel, on Zarr chunks that it decodes itself, in the core's cache.

A task is one compiled call, so it never waits for Python's global lock between chunks.
"""

import numba
import numpy as np

from ..data import COARSE, COARSE_ROW, HOURS
from .bands import BAND_ROWS, in_bands, on_dask
from .chunks import MappedChunks, decode
from .kernel import COLUMNS, SIDE, add_rows, column_buffers, fold
from .stores import sharded_store

MASK_CHUNK_ROWS = 12
MASK_COLUMNS = COARSE.shape[1]


def start(data, job, cores):
    band = band_reader(data, job)

    def reduce_band(day, row, totals):
        _reduce(*band(day, row), totals if totals.ndim == 4 else totals[:, None])

    return in_bands(data.days, reduce_band, on_dask(cores), HOURS // job.hours_in_period(data.days))


def band_reader(data, job):
    """Gives a function from a day and a first row to the band's chunks, the mask's chunks, and its rows there."""
    values = MappedChunks(sharded_store(data, job.driver, SIDE))
    masks = MappedChunks(sharded_store(data, job.partners[0], MASK_CHUNK_ROWS))

    def band(day, row):
        hours = slice(day * HOURS, (day + 1) * HOURS)
        chunks = values.addresses[hours, row // SIDE : (row + BAND_ROWS) // SIDE]
        return chunks, masks.addresses[hours], COARSE_ROW[row : row + BAND_ROWS]

    return band


@numba.njit(nogil=True)
def _reduce(chunks, mask_chunks, coarse_rows, totals):
    mask, mask_rows = read_mask(mask_chunks, coarse_rows)
    values = np.empty((SIDE, COLUMNS), np.float32)
    sums, counts, clear = column_buffers()
    length = HOURS // totals.shape[1]
    for group in range(chunks.shape[1]):
        for hour in range(HOURS):
            decode(chunks[hour, group], values)
            add_rows(values, mask[hour], mask_rows[group * SIDE : (group + 1) * SIDE], sums, counts, clear)
            if (hour + 1) % length == 0:
                fold(sums, counts, totals[:, hour // length, group])


@numba.njit(nogil=True)
def read_mask(chunks, rows):
    """The chunks that hold some rows, and each row's index among theirs."""
    first, count = rows[0] // MASK_CHUNK_ROWS, rows[-1] // MASK_CHUNK_ROWS + 1 - rows[0] // MASK_CHUNK_ROWS
    mask = np.empty((HOURS, count * MASK_CHUNK_ROWS, MASK_COLUMNS), np.int8)
    for hour in range(HOURS):
        for chunk in range(count):
            decode(chunks[hour, first + chunk], mask[hour, chunk * MASK_CHUNK_ROWS : (chunk + 1) * MASK_CHUNK_ROWS])
    return mask, rows - first * MASK_CHUNK_ROWS
