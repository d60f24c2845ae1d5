"""Every group's exact answer, as docs/jobs.md defines it."""

import math
from fractions import Fraction
from functools import cached_property

import numba
import numpy as np

from trixel_reference.numerics.trigonometry import cos

from .data import CLOUD, COARSE_COLUMN, COARSE_ROW, FINE, HOURS, TEMPERATURE, in_parallel

COSINES = np.array([[cos(latitude / 1e6 * (math.pi / 180))] for latitude in FINE.latitudes.tolist()])


class Hour:
    """One step of a job's datasets, each on the driver's grid."""

    cosine_of_latitude = COSINES

    def __init__(self, job, days, hour):
        self._steps = {field: values[hour // HOURS][hour % HOURS] for field, values in days.items()}
        self.driver = self._steps[job.driver].astype("f8")

    @cached_property
    def cloud(self):
        return self._steps[CLOUD][:, COARSE_COLUMN][COARSE_ROW]

    @cached_property
    def temperature(self):
        return self._steps[TEMPERATURE].astype("f8")[:, COARSE_COLUMN][COARSE_ROW]


def answer(data, job):
    """The job's `value` and `samples`, stacked, each by period, row and column."""
    name = f"exact-{job.name}-{data.days}d.npy"
    return np.load(data.prepared(name, lambda path: np.save(path, _compute(data, job))))


def _compute(data, job):
    days = {field: data.mapped(field) for field in (job.driver, *job.partners)}
    length = job.hours_in_period(data.days)
    periods = [range(first, first + length) for first in range(0, data.days * HOURS, length)]
    return np.stack(in_parallel(lambda hours: _period(job, days, hours), periods), axis=1)


def _period(job, days, hours):
    side = round(job.degrees * 1e6 / FINE.step)
    is_spread = job.aggregate.startswith("std")
    first, second, counts = np.zeros((3, FINE.shape[0] // side, FINE.shape[1] // side, 2))
    for hour in (Hour(job, days, number) for number in hours):
        keep = job.keep(hour) & ~np.isnan(hour.driver)
        terms, weights = job.term(hour), np.broadcast_to(job.weight(hour), keep.shape)
        _add(first, terms * weights, keep, side)
        # The square of a float32 is exact in a float64.
        _add(second, terms * terms if is_spread else weights, keep, side)
        _add(counts, np.broadcast_to(1.0, keep.shape), keep, side)
    counts = counts.sum(axis=2)
    with np.errstate(invalid="ignore"):
        values = _spreads(first, second, counts) if is_spread else first.sum(axis=2) / second.sum(axis=2)
    return np.stack([values, counts])


def _spreads(sums, squares, counts):
    spreads = np.full(counts.shape, np.nan)
    for group in zip(*np.nonzero(counts), strict=True):
        mean, mean_square = (sum(map(Fraction, pair[group])) / int(counts[group]) for pair in (sums, squares))
        spreads[group] = math.sqrt(mean_square - mean * mean)
    return spreads


@numba.njit(nogil=True)
def _add(sums, terms, keep, side):
    """Each sum is a pair of doubles whose true sum is exact. Data that a pair cannot hold is refused."""
    for row in range(keep.shape[0]):
        for column in range(keep.shape[1]):
            if keep[row, column]:
                y, x = row // side, column // side
                sums[y, x, 0], error = _two_sum(sums[y, x, 0], terms[row, column])
                sums[y, x, 1], lost = _two_sum(sums[y, x, 1], error)
                if lost != 0:
                    raise ArithmeticError("A sum does not fit in two doubles")


@numba.njit
def _two_sum(a, b):
    total = a + b
    part = total - a
    return total, (a - (total - part)) + (b - part)
