"""The hand-written kernel. It sums in plain doubles, in any order, so it is exact only if the data is kind."""

import numba
import numpy as np

from ..data import COARSE_COLUMN, COARSE_ROW, FINE

SIDE = 10
ROWS, COLUMNS = FINE.shape
GROUP_ROWS, GROUP_COLUMNS = ROWS // SIDE, COLUMNS // SIDE
MASK_COLUMN = COARSE_COLUMN.astype("u4")
ANY_ORDER = {"reassoc", "nsz"}


def coarse_rows(first, count):
    """The mask's rows that some fine rows need, and each fine row's index among them."""
    rows = COARSE_ROW[first : first + count]
    return slice(rows[0], rows[-1] + 1), rows - rows[0]


def finish(totals):
    """From sums and counts, stacked, to means and counts, in place."""
    with np.errstate(invalid="ignore"):
        totals[0] /= totals[1]
    return totals


@numba.njit(nogil=True, fastmath=ANY_ORDER)
def reduce_block(values, first_row, mask, mask_rows, totals):
    """Adds rows of `values` from `first_row` on to the sums and counts in `totals`, a degree at a time.

    Columns are summed on their own and folded last, and a mask row is expanded once for all the rows that share it,
    so that the inner loop is all vector instructions.
    """
    sums, counts, clear = column_buffers()
    for group in range(len(mask_rows) // SIDE):
        row = group * SIDE
        for hour in range(values.shape[0]):
            add_rows(values[hour, first_row + row :], mask[hour], mask_rows[row : row + SIDE], sums, counts, clear)
        fold(sums, counts, totals[:, group])


@numba.njit(nogil=True)
def column_buffers():
    return np.zeros(COLUMNS, np.float64), np.zeros(COLUMNS, np.int32), np.empty(COLUMNS, np.int8)


@numba.njit(nogil=True, fastmath=ANY_ORDER)
def add_rows(values, mask, mask_rows, sums, counts, clear):
    expanded = -1
    for row in range(len(mask_rows)):
        if mask_rows[row] != expanded:
            expanded = mask_rows[row]
            expand(mask[expanded], clear)
        add_row(values[row], clear, sums, counts)


@numba.njit(nogil=True, fastmath=ANY_ORDER)
def fold(sums, counts, totals):
    """Moves the columns' sums and counts into their groups'."""
    for group in range(GROUP_COLUMNS):
        total, count = 0.0, 0
        for column in range(SIDE):
            total += sums[np.uint32(group * SIDE + column)]
            count += counts[np.uint32(group * SIDE + column)]
        totals[0, group] += total
        totals[1, group] += count
    sums[:] = 0
    counts[:] = 0


@numba.njit(nogil=True)
def expand(mask, clear):
    for column in range(COLUMNS):
        clear[column] = mask[MASK_COLUMN[column]]


@numba.njit(nogil=True)
def add_row(values, clear, sums, counts):
    for column in range(COLUMNS):
        value = values[column]
        keep = (clear[column] == 0) & (value == value)
        sums[column] += value if keep else np.float32(0)
        counts[column] += keep
