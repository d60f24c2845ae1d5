"""Every group's exact answer, as docs/reference/jobs.md defines it."""

import math
from fractions import Fraction

import numba
import numpy as np

from trixel_reference.numerics.trigonometry import cos

from . import regions
from .data import FINE, HOURS, in_parallel
from .jobs import Job

COSINES = np.array([[cos(latitude / 1e6 * (math.pi / 180))] for latitude in FINE.latitudes.tolist()])


class Hour:
    """One step of a job's datasets, each on the driver's grid."""

    cosine_of_latitude = COSINES

    def __init__(self, job, days, hour):
        self._steps = {field: values[hour // HOURS][hour % HOURS] for field, values in days.items()}
        self._grid = job.driver.grid
        self.driver = self[job.driver]
        self.near = job.near and job.near(self._steps[job.partners[0]].astype("f8"))

    def __getitem__(self, field):
        values = self._steps[field].astype("f8")
        if field.packing:
            values = values * field.packing[0] + field.packing[1]
        if field.grid == self._grid:
            return values
        rows, columns = field.grid.holders(self._grid)
        return values[:, columns][rows]


def answer(data, job):
    """The job's `value` and `samples`, stacked, each by period and by group in space."""
    name = f"exact-{job.name}-{data.days}d.npy"
    return np.load(data.prepared(name, lambda path: np.save(path, _compute(data, job))))


def _compute(data, job):
    days = {field: data.mapped(field) for field in (job.driver, *job.partners)}
    length = job.hours_in_period(data.days)
    periods = [range(first, first + length) for first in range(0, data.days * HOURS, length)]
    groups = _groups(job)
    of_period = _period if job.quantile is None else _quantiles
    return np.stack(in_parallel(lambda hours: of_period(job, days, hours, *groups), periods), axis=1)


def _groups(job):
    """Each cell's group, or -1, and the shape of the groups."""
    if job.polygons:
        return regions.labels(job.polygons), (job.polygons,)
    size, grid = round(job.degrees * 1e6), job.driver.grid
    shape = 180_000_000 // size, 360_000_000 // size
    rows = np.minimum((grid.latitudes + 90_000_000) // size, shape[0] - 1)
    return rows[:, None] * shape[1] + (grid.longitudes + 180_000_000) // size, shape


def _period(job, days, hours, groups, shape):
    is_spread = job.aggregate.startswith("std")
    first, second, counts = np.zeros((3, *shape, 2))
    for hour in (Hour(job, days, number) for number in hours):
        keep = job.keep(hour) & ~np.isnan(hour.driver)
        terms, weights = job.term(hour), np.broadcast_to(job.weight(hour), keep.shape)
        _add(first, terms * weights, keep, groups)
        # The square of a float32 is exact in a float64.
        _add(second, terms * terms if is_spread else weights, keep, groups)
        _add(counts, np.broadcast_to(1.0, keep.shape), keep, groups)
    counts = counts.sum(axis=-1)
    with np.errstate(invalid="ignore"):
        values = _spreads(first, second, counts) if is_spread else first.sum(axis=-1) / second.sum(axis=-1)
    return np.stack([values, counts])


def _quantiles(job: Job, days: dict, hours: range, groups: np.ndarray, shape: tuple[int, ...]) -> np.ndarray:
    """Sorts the values with their groups. They must be float32, and none negative. Zeros are only counted."""
    counts, keys = np.zeros(math.prod(shape), "i8"), []
    for hour in (Hour(job, days, number) for number in hours):
        keep = job.keep(hour) & ~np.isnan(hour.driver)
        counts += np.bincount(groups[keep], minlength=len(counts))
        keep &= hour.driver != 0
        keys.append(groups[keep] << 32 | hour.driver[keep].astype("f4").view("u4"))
    keys = np.concatenate(keys)
    keys.sort()
    edges = np.searchsorted(keys, np.arange(len(counts) + 1) << 32)
    places = edges[1:] - 1 - counts + np.maximum(1, np.ceil(job.quantile * counts)).astype("i8")
    values = np.where(places < edges[:-1], 0, keys.take(places, mode="clip").astype("u4").view("f4"))
    return np.stack([np.where(counts > 0, values, np.nan), counts]).reshape(2, *shape)


def _spreads(sums, squares, counts):
    spreads = np.full(counts.shape, np.nan)
    for group in zip(*np.nonzero(counts), strict=True):
        mean, mean_square = (sum(map(Fraction, pair[group])) / int(counts[group]) for pair in (sums, squares))
        spreads[group] = math.sqrt(mean_square - mean * mean)
    return spreads


@numba.njit(nogil=True)
def _add(sums, terms, keep, groups):
    """Each sum is a pair of doubles whose true sum is exact. Data that a pair cannot hold is refused."""
    sums = sums.reshape(-1, 2)
    for row in range(keep.shape[0]):
        for column in range(keep.shape[1]):
            group = groups[row, column]
            if keep[row, column] and group >= 0:
                sums[group, 0], error = _two_sum(sums[group, 0], terms[row, column])
                sums[group, 1], lost = _two_sum(sums[group, 1], error)
                if lost != 0:
                    raise ArithmeticError("A sum does not fit in two doubles")


@numba.njit
def _two_sum(a, b):
    total = a + b
    part = total - a
    return total, (a - (total - part)) + (b - part)
