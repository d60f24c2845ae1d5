"""The peer to beat, on quantiles of float32 values that are not negative, under the mask.

It lists each group's values for ten rows at a time, counts zeros without listing them, and then runs a quickselect.
"""

import math
from collections.abc import Callable

import numba
import numpy as np

from ..data import HOURS, Data
from ..jobs import Job
from .bands import BAND_ROWS, on_dask
from .chunks import decode
from .dask_direct import band_reader, read_mask
from .kernel import COLUMNS, ROWS, SIDE, expand


def start(data: Data, job: Job, cores: int) -> Callable[[], np.ndarray]:
    band, run_all = band_reader(data, job), on_dask(cores)
    side, days = round(job.degrees * SIDE), job.hours_in_period(data.days) // HOURS

    def compute() -> np.ndarray:
        totals = np.empty((2, data.days // days, ROWS // side, COLUMNS // side))

        def task(period: int, row: int) -> None:
            chunks, masks, rows = zip(*(band(period * days + day, row) for day in range(days)), strict=True)
            part = totals[:, period, row // side : (row + BAND_ROWS) // side]
            _reduce(np.stack(chunks), np.stack(masks), rows[0], side, job.quantile, part)

        run_all(task, [(period, row) for period in range(totals.shape[1]) for row in range(0, ROWS, BAND_ROWS)])
        return totals

    return compute


@numba.njit(nogil=True)
def _reduce(
    chunks: np.ndarray, mask_chunks: np.ndarray, coarse_rows: np.ndarray, side: int, share: float, totals: np.ndarray
) -> None:
    masks = [read_mask(of_day, coarse_rows) for of_day in mask_chunks]
    values, clear = np.empty((SIDE, COLUMNS), np.float32), np.empty(COLUMNS, np.int8)
    listed, down = np.empty(COLUMNS, np.int8), SIDE // side
    lists = np.empty((down, COLUMNS // side, side * side * len(chunks) * HOURS + 1), np.float32)
    groups = (np.arange(COLUMNS) // side).astype(np.uint32)
    for strip in range(chunks.shape[2]):
        lengths, counts = np.zeros(lists.shape[:2], np.uint32), np.zeros((down, COLUMNS), np.int32)
        for day, (mask, mask_rows) in enumerate(masks):
            for hour in range(HOURS):
                decode(chunks[day, hour, strip], values)
                for row in range(SIDE):
                    if row == 0 or mask_rows[strip * SIDE + row] != mask_rows[strip * SIDE + row - 1]:
                        expand(mask[hour, mask_rows[strip * SIDE + row]], clear)
                    _count(values[row], clear, counts[row // side], listed)
                    _append(values[row], listed, groups, lists[row // side], lengths[row // side])
        for row in range(down):
            for group in range(COLUMNS // side):
                count = 0
                for column in range(group * side, (group + 1) * side):
                    count += counts[row, column]
                totals[1, strip * down + row, group] = count
                totals[0, strip * down + row, group] = _quantile(lists[row, group], lengths[row, group], count, share)


@numba.njit(nogil=True)
def _count(values: np.ndarray, clear: np.ndarray, counts: np.ndarray, listed: np.ndarray) -> None:
    for column in range(COLUMNS):
        counts[column] += (clear[column] == 0) & (values[column] == values[column])
        listed[column] = (clear[column] == 0) & (values[column] > 0)


@numba.njit(nogil=True)
def _append(values: np.ndarray, listed: np.ndarray, groups: np.ndarray, lists: np.ndarray, lengths: np.ndarray) -> None:
    """Skips eight columns at a time where it can, and has no other branch."""
    for first, eight in enumerate(listed.view(np.int64)):
        if eight:
            for column in range(np.uint32(8 * first), np.uint32(8 * first + 8)):
                lists[groups[column], lengths[groups[column]]] = values[column]
                lengths[groups[column]] += listed[column]


@numba.njit(nogil=True)
def _quantile(values: np.ndarray, length: int, count: int, share: float) -> float:
    first, end = 0, np.int64(length)
    place = max(1, math.ceil(share * count)) - 1 - (count - end)
    if count == 0 or place < 0:
        return 0.0 if count else np.nan
    while first <= place:
        pivot = values[place]
        middle = _partition(values, first, end, pivot, False)
        if place < middle:
            end = middle
        elif middle > first:
            first = middle
        else:
            first = _partition(values, first, end, pivot, True)
    return values[place]


@numba.njit(nogil=True)
def _partition(values: np.ndarray, first: int, end: int, pivot: float, takes_equals: bool) -> int:
    """Moves the lesser values to the front, without a branch, and returns where they end."""
    middle = np.uint64(first)
    for place in range(np.uint64(first), np.uint64(end)):
        value = values[place]
        values[place], values[middle] = values[middle], value
        middle += np.uint64(value <= pivot if takes_equals else value < pivot)
    return np.int64(middle)
