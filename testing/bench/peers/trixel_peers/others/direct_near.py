"""The peer to beat, under a mask that is matched by `nearest` or by `radius`. Its partners are found untimed."""

from collections.abc import Callable

import numba
import numpy as np

from .. import neighbours
from ..data import HOURS, Data
from ..jobs import Job
from .bands import BAND_ROWS, in_bands, on_dask
from .chunks import decode
from .dask_direct import MASK_COLUMNS, band_reader, read_mask
from .kernel import COLUMNS, SIDE, add_row, add_rows, column_buffers, fold


def start(data: Data, job: Job, cores: int) -> Callable[[], np.ndarray]:
    band, runs = band_reader(data, job), neighbours.radius_runs()

    def by_nearest(day: int, row: int, totals: np.ndarray) -> None:
        _reduce_by_nearest(*band(day, row), totals)

    def by_radius(day: int, row: int, totals: np.ndarray) -> None:
        _reduce_by_radius(*band(day, row)[:2], *(part[row : row + BAND_ROWS] for part in runs), totals)

    return in_bands(data.days, by_nearest if "nearest" in job.match else by_radius, on_dask(cores))


@numba.njit(nogil=True)
def _reduce_by_nearest(chunks: np.ndarray, mask_chunks: np.ndarray, rows: np.ndarray, totals: np.ndarray) -> None:
    """On these two grids the nearest cell is the one that holds the centre, except on a pole, where it is the first."""
    mask, mask_rows = read_mask(mask_chunks, rows)
    for row in mask_rows[rows % (neighbours.COARSE_ROWS - 1) == 0]:
        for hour in range(HOURS):
            mask[hour, row] = mask[hour, row, 0]
    values = np.empty((SIDE, COLUMNS), np.float32)
    sums, counts, clear = column_buffers()
    for group in range(chunks.shape[1]):
        for hour in range(HOURS):
            decode(chunks[hour, group], values)
            add_rows(values, mask[hour], mask_rows[group * SIDE : (group + 1) * SIDE], sums, counts, clear)
        fold(sums, counts, totals[:, group])


@numba.njit(nogil=True)
def _reduce_by_radius(
    chunks: np.ndarray,
    mask_chunks: np.ndarray,
    rows: np.ndarray,
    starts: np.ndarray,
    ends: np.ndarray,
    totals: np.ndarray,
) -> None:
    mask, mask_rows = read_mask(mask_chunks, rows.ravel())
    mask_rows = mask_rows.reshape(rows.shape)
    values, running = np.empty((SIDE, COLUMNS), np.float32), np.zeros((SIDE, 2 * MASK_COLUMNS + 1), np.int32)
    sums, counts, clear = column_buffers()
    for group in range(chunks.shape[1]):
        first, last = mask_rows[group * SIDE, 0], mask_rows[(group + 1) * SIDE - 1, -1]
        for hour in range(HOURS):
            decode(chunks[hour, group], values)
            for row in range(first, last + 1):
                _accumulate(mask[hour, row], running[row - first])
            for row in range(group * SIDE, (group + 1) * SIDE):
                south, own, north = mask_rows[row]
                _test_means(
                    running[south - first], running[own - first], running[north - first], starts[row], ends[row], clear
                )
                add_row(values[row % SIDE], clear, sums, counts)
        fold(sums, counts, totals[:, group])


@numba.njit(nogil=True)
def _accumulate(mask: np.ndarray, running: np.ndarray) -> None:
    """Twice round the globe. A mean is below 1 if the values, less 1 each, add up to less than 0."""
    total = np.int32(0)
    for column in range(MASK_COLUMNS):
        total += mask[column] - 1
        running[column + 1] = total
    for column in range(MASK_COLUMNS):
        running[MASK_COLUMNS + column + 1] = running[column + 1] + total


@numba.njit(nogil=True)
def _test_means(
    south: np.ndarray, own: np.ndarray, north: np.ndarray, starts: np.ndarray, ends: np.ndarray, fails: np.ndarray
) -> None:
    for column in range(COLUMNS):
        after = south[ends[0, column]] + own[ends[1, column]] + north[ends[2, column]]
        fails[column] = after >= south[starts[0, column]] + own[starts[1, column]] + north[starts[2, column]]
