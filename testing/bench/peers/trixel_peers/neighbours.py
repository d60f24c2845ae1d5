"""The values of the joins that look past a cell, on the fine grid, each from one step of its partner."""

from functools import cache

import numpy as np

from .data import COARSE, COARSE_ROW, FINE

KM = 30
EARTH_RADIUS_KM = 6371.0088
# Five fine columns span two coarse ones, and then the distances repeat.
FINE_PERIOD, COARSE_PERIOD = 5, 2
ROWS_AROUND = np.arange(-1, 2)
COARSE_ROWS, COARSE_COLUMNS = COARSE.shape
PHASES = np.arange(FINE.shape[1]) % FINE_PERIOD
SHIFTS = np.arange(FINE.shape[1]) // FINE_PERIOD * COARSE_PERIOD


def window_means(values: np.ndarray) -> np.ndarray:
    """Of three rows and columns. Nine of the benchmark's values add up exactly in a float64."""
    with np.errstate(invalid="ignore"):
        return _window_sums(np.nan_to_num(values)) / _window_sums(1.0 - np.isnan(values))


def _window_sums(values: np.ndarray) -> np.ndarray:
    across = np.pad(np.roll(values, 1, axis=1) + values + np.roll(values, -1, axis=1), ((1, 1), (0, 0)))
    return across[:-2] + across[1:-1] + across[2:]


def north_east(values: np.ndarray) -> np.ndarray:
    return np.pad(np.roll(values, -1, axis=1)[1:], ((0, 1), (0, 0)), constant_values=np.nan)


def nearest(values: np.ndarray) -> np.ndarray:
    return values[nearest_cells()]


def radius_means(values: np.ndarray) -> np.ndarray:
    """The values must be small whole numbers, so that their running sums are exact."""
    rows, starts, ends = radius_runs()
    sums = np.cumsum(np.pad(np.tile(values, 2), ((0, 0), (1, 0))), axis=1)
    return (sums[rows[..., None], ends] - sums[rows[..., None], starts]).sum(axis=1) / (ends - starts).sum(axis=1)


@cache
def nearest_cells() -> tuple[np.ndarray, np.ndarray]:
    """The coarse row and column for each fine cell. All cells of a pole tie, and the first wins."""
    found = np.array([_distances(row).reshape(FINE_PERIOD, -1).argmin(axis=1) for row in range(FINE.shape[0])])
    rows = (COARSE_ROW[:, None] + ROWS_AROUND[found // COARSE_COLUMNS])[:, PHASES]
    return rows, np.where(rows % (COARSE_ROWS - 1) == 0, 0, (found[:, PHASES] + SHIFTS) % COARSE_COLUMNS)


@cache
def radius_runs() -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """For each fine row, three coarse ones; and for each fine column, where its run starts and ends in each of those.

    A run that crosses the antimeridian ends past the last column.
    """
    inside = np.array([_distances(row) <= KM for row in range(FINE.shape[0])]).swapaxes(1, 2)
    starts = ((inside & ~np.roll(inside, 1, axis=-1)).argmax(axis=-1)[..., PHASES] + SHIFTS) % COARSE_COLUMNS
    ends = starts + inside.sum(axis=-1)[..., PHASES]
    rows = np.clip(COARSE_ROW[:, None] + ROWS_AROUND, 0, COARSE_ROWS - 1)
    return rows, np.ascontiguousarray(starts, "u2"), np.ascontiguousarray(ends, "u2")


def _distances(row: int) -> np.ndarray:
    """In km, from the first few cells of a fine row to all those of the coarse rows around it."""
    rows = (COARSE_ROW[row] + ROWS_AROUND)[:, None]
    own, other = np.radians(FINE.latitudes[row] / 1e6), np.radians(COARSE.latitudes.take(rows, mode="clip") / 1e6)
    apart = np.radians((COARSE.longitudes - FINE.longitudes[:FINE_PERIOD, None, None]) / 1e6)
    haversines = np.sin((other - own) / 2) ** 2 + np.cos(own) * np.cos(other) * np.sin(apart / 2) ** 2
    distances = np.round(2 * EARTH_RADIUS_KM * np.arcsin(np.sqrt(haversines)), 6)
    return np.where((rows >= 0) & (rows < COARSE_ROWS), distances, np.inf)
