"""The peer to beat, on a window and on an offset, both of which are shifted rows.

It takes a band an hour at a time, so that only two chunks in nine are decoded a second time, for the band's edges.
"""

from collections.abc import Callable

import numba
import numpy as np

from ..data import HOURS, Data
from ..jobs import Job
from .bands import BAND_ROWS, in_bands, on_dask
from .chunks import MappedChunks, decode
from .kernel import COLUMNS, GROUP_COLUMNS, GROUP_ROWS, SIDE, fold
from .stores import sharded_store

GROUPS = BAND_ROWS // SIDE


def start(data: Data, job: Job, cores: int) -> Callable[[], np.ndarray]:
    chunks, is_window = MappedChunks(sharded_store(data, job.driver, SIDE)), "window" in job.match
    samples = np.empty((data.days, 1, GROUP_ROWS, GROUP_COLUMNS))

    def reduce_band(day: int, row: int, totals: np.ndarray) -> None:
        first = row // SIDE
        _reduce(chunks.addresses[day * HOURS : (day + 1) * HOURS], first, is_window, totals, samples[day, 0, first:])

    means = in_bands(data.days, reduce_band, on_dask(cores))
    return lambda: np.stack([means()[0], samples])


@numba.njit(nogil=True)
def _reduce(chunks: np.ndarray, first: int, is_window: bool, totals: np.ndarray, samples: np.ndarray) -> None:
    ring = np.empty((3, SIDE, COLUMNS), np.float32)
    rows = ring.reshape(3 * SIDE, COLUMNS)
    sums, counts = np.zeros((GROUPS, COLUMNS)), np.zeros((2, GROUPS, COLUMNS), np.int16)
    down, present = np.empty(COLUMNS + 2), np.empty(COLUMNS + 2, np.int8)
    for hour in range(HOURS):
        for group in range(-2, GROUPS):
            if 0 <= first + group + 1 < GROUP_ROWS:
                decode(chunks[hour, first + group + 1], ring[(group + 1) % 3])
            else:
                ring[(group + 1) % 3] = np.nan
            for row in range(max(0, group * SIDE), (group + 1) * SIDE):
                south, own, north = rows[(row - 1) % len(rows)], rows[row % len(rows)], rows[(row + 1) % len(rows)]
                if is_window:
                    _add_down(south, own, north, down, present)
                    _add_means(own, down, present, sums[group], counts[0, group])
                else:
                    _add_gaps(own, north[1:], sums[group], counts[0, group])
                    _add_gaps(own[-1:], north[:1], sums[group, -1:], counts[0, group, -1:])
                _count(own, counts[1, group])
    for group in range(GROUPS):
        fold(sums[group], counts[0, group], totals[:, group])
        samples[group] = counts[1, group].reshape(GROUP_COLUMNS, SIDE).sum(axis=1)


@numba.njit(nogil=True)
def _add_down(south: np.ndarray, own: np.ndarray, north: np.ndarray, down: np.ndarray, present: np.ndarray) -> None:
    for column in range(COLUMNS):
        a, b, c = south[column], own[column], north[column]
        down[column + 1] = (a if a == a else 0.0) + (b if b == b else 0.0) + (c if c == c else 0.0)
        present[column + 1] = (a == a) + (b == b) + (c == c)
    down[0], down[-1], present[0], present[-1] = down[-2], down[1], present[-2], present[1]


@numba.njit(nogil=True, error_model="numpy")
def _add_means(own: np.ndarray, down: np.ndarray, present: np.ndarray, sums: np.ndarray, counts: np.ndarray) -> None:
    for column in range(COLUMNS):
        count = np.int32(present[column] + present[column + 1] + present[column + 2])
        mean = (down[column] + down[column + 1] + down[column + 2]) / count
        sums[column] += mean if own[column] == own[column] else 0.0
        counts[column] += own[column] == own[column]


@numba.njit(nogil=True)
def _add_gaps(own: np.ndarray, others: np.ndarray, sums: np.ndarray, counts: np.ndarray) -> None:
    for column in range(len(others)):
        gap = abs(np.float64(others[column]) - np.float64(own[column]))
        sums[column] += gap if gap == gap else 0.0
        counts[column] += gap == gap


@numba.njit(nogil=True)
def _count(values: np.ndarray, counts: np.ndarray) -> None:
    for column in range(COLUMNS):
        counts[column] += values[column] == values[column]
