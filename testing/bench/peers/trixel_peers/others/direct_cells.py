"""The peer to beat, on groups that are cells or polygons. It keeps a sum for each cell of ten rows, in the cache.

The polygons are turned into a label for each cell beforehand, untimed, as its other index maps are.
"""

from collections.abc import Callable

import numba
import numpy as np

from .. import regions
from ..data import HOURS, Data
from ..jobs import Job
from .bands import BAND_ROWS, on_dask
from .chunks import decode
from .dask_direct import band_reader, read_mask
from .kernel import ANY_ORDER, COLUMNS, ROWS, SIDE, add_row, expand, finish

BANDS = range(0, ROWS, BAND_ROWS)


def start(data: Data, job: Job, cores: int) -> Callable[[], np.ndarray]:
    band, run_all = band_reader(data, job), on_dask(cores)

    def by_cell() -> np.ndarray:
        totals = np.zeros((2, ROWS, COLUMNS))

        def task(row: int) -> None:
            part = totals[:, row : row + BAND_ROWS]
            for day in range(data.days):
                _reduce_to_cells(*band(day, row), part[0], part[1])
            finish(part)

        run_all(task, [(row,) for row in BANDS])
        return totals

    def by_polygon() -> np.ndarray:
        # The last is for the cells in no polygon.
        totals = np.zeros((len(BANDS), 2, data.days, job.polygons + 1))

        def task(day: int, row: int) -> None:
            _reduce_to_polygons(*band(day, row), labels[row : row + BAND_ROWS], totals[row // BAND_ROWS, :, day])

        run_all(task, [(day, row) for day in range(data.days) for row in BANDS])
        return finish(totals.sum(axis=0)[..., :-1])

    labels = regions.labels(job.polygons) if job.polygons else None
    return by_polygon if job.polygons else by_cell


@numba.njit(nogil=True)
def _reduce_to_cells(
    chunks: np.ndarray, mask_chunks: np.ndarray, coarse_rows: np.ndarray, sums: np.ndarray, counts: np.ndarray
) -> None:
    mask, mask_rows = read_mask(mask_chunks, coarse_rows)
    for group in range(chunks.shape[1]):
        rows = slice(group * SIDE, (group + 1) * SIDE)
        _add_day(chunks[:, group], mask, mask_rows[rows], sums[rows], counts[rows])


@numba.njit(nogil=True, fastmath=ANY_ORDER)
def _reduce_to_polygons(
    chunks: np.ndarray, mask_chunks: np.ndarray, coarse_rows: np.ndarray, labels: np.ndarray, totals: np.ndarray
) -> None:
    mask, mask_rows = read_mask(mask_chunks, coarse_rows)
    for group in range(chunks.shape[1]):
        sums, counts = np.zeros((SIDE, COLUMNS)), np.zeros((SIDE, COLUMNS), np.int8)
        _add_day(chunks[:, group], mask, mask_rows[group * SIDE : (group + 1) * SIDE], sums, counts)
        for row in range(SIDE):
            of_row, total, count = labels[group * SIDE + row], 0.0, 0
            for column in range(COLUMNS):
                total += sums[row, column]
                count += counts[row, column]
                if column == COLUMNS - 1 or of_row[column + 1] != of_row[column]:
                    totals[0, of_row[column]] += total
                    totals[1, of_row[column]] += count
                    total, count = 0.0, 0


@numba.njit(nogil=True)
def _add_day(chunks: np.ndarray, mask: np.ndarray, rows: np.ndarray, sums: np.ndarray, counts: np.ndarray) -> None:
    values, clear = np.empty((SIDE, COLUMNS), np.float32), np.empty(COLUMNS, np.int8)
    for hour in range(HOURS):
        decode(chunks[hour], values)
        for row in range(SIDE):
            if row == 0 or rows[row] != rows[row - 1]:
                expand(mask[hour, rows[row]], clear)
            add_row(values[row], clear, sums[row], counts[row])
