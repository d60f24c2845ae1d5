"""The peer to beat, on a packed field. It adds the stored integers, and applies the scale and offset to the sums."""

from collections.abc import Callable

import numba
import numpy as np

from ..data import HOURS, PACKED_FILL, Data
from ..jobs import Job
from .bands import in_bands, on_dask
from .chunks import decode
from .dask_direct import band_reader, read_mask
from .kernel import COLUMNS, SIDE, expand, fold


def start(data: Data, job: Job, cores: int) -> Callable[[], np.ndarray]:
    band, (scale, offset) = band_reader(data, job), job.driver.packing

    def reduce_band(day: int, row: int, totals: np.ndarray) -> None:
        _reduce(*band(day, row), totals)
        totals[0] = totals[0] * scale + totals[1] * offset

    return in_bands(data.days, reduce_band, on_dask(cores))


@numba.njit(nogil=True)
def _reduce(chunks: np.ndarray, mask_chunks: np.ndarray, coarse_rows: np.ndarray, totals: np.ndarray) -> None:
    mask, mask_rows = read_mask(mask_chunks, coarse_rows)
    values = np.empty((SIDE, COLUMNS), np.int16)
    sums, counts, clear = np.zeros(COLUMNS, np.int32), np.zeros(COLUMNS, np.int16), np.empty(COLUMNS, np.int8)
    for group in range(chunks.shape[1]):
        rows = mask_rows[group * SIDE :]
        for hour in range(HOURS):
            decode(chunks[hour, group], values)
            for row in range(SIDE):
                if row == 0 or rows[row] != rows[row - 1]:
                    expand(mask[hour, rows[row]], clear)
                _add_row(values[row], clear, sums, counts)
        fold(sums, counts, totals[:, group])


@numba.njit(nogil=True)
def _add_row(values: np.ndarray, clear: np.ndarray, sums: np.ndarray, counts: np.ndarray) -> None:
    for column in range(COLUMNS):
        keep = (clear[column] == 0) & (values[column] != PACKED_FILL)
        sums[column] += values[column] if keep else np.int16(0)
        counts[column] += keep
