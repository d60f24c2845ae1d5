"""The peer to beat, on the difference of two fields of one grid."""

from collections.abc import Callable

import numba
import numpy as np

from ..data import HOURS, Data
from ..jobs import Job
from .bands import BAND_ROWS, in_bands, on_dask
from .chunks import MappedChunks, decode
from .kernel import ANY_ORDER, COLUMNS, SIDE, column_buffers, fold
from .stores import sharded_store


def start(data: Data, job: Job, cores: int) -> Callable[[], np.ndarray]:
    fields = [MappedChunks(sharded_store(data, field, SIDE)) for field in (job.driver, *job.partners)]

    def reduce_band(day: int, row: int, totals: np.ndarray) -> None:
        band = np.s_[day * HOURS : (day + 1) * HOURS, row // SIDE : (row + BAND_ROWS) // SIDE]
        _reduce(*(field.addresses[band] for field in fields), totals)

    return in_bands(data.days, reduce_band, on_dask(cores))


@numba.njit(nogil=True)
def _reduce(first_chunks: np.ndarray, second_chunks: np.ndarray, totals: np.ndarray) -> None:
    firsts, seconds = np.empty((SIDE, COLUMNS), np.float32), np.empty((SIDE, COLUMNS), np.float32)
    sums, counts, _ = column_buffers()
    for group in range(first_chunks.shape[1]):
        for hour in range(HOURS):
            decode(first_chunks[hour, group], firsts)
            decode(second_chunks[hour, group], seconds)
            for row in range(SIDE):
                _add_row(firsts[row], seconds[row], sums, counts)
        fold(sums, counts, totals[:, group])


@numba.njit(nogil=True, fastmath=ANY_ORDER)
def _add_row(firsts: np.ndarray, seconds: np.ndarray, sums: np.ndarray, counts: np.ndarray) -> None:
    for column in range(COLUMNS):
        value = np.float64(firsts[column]) - np.float64(seconds[column])
        sums[column] += value if value == value else 0.0
        counts[column] += value == value
