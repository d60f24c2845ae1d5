"""Finds the partners of some driving cells, by position and time alone."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from ..calendars import DAY, to_noleap
from ..cells import Unit
from ..geometry.grid import NOWHERE
from ..geometry.htm import trixel_ids
from ..geometry.sphere import distance, pairs_within
from ..numerics.aggregates import aggregate

_NONE = np.arange(0)


@dataclass
class Drivers:
    """The cells of one unit that are in the job's time and region."""

    unit: Unit
    cells: np.ndarray
    shift: int = 0  # the job takes them as so many milliseconds earlier than their stamp

    def times_for(self, join):
        return self.times - self.shift if join.by_bounds else self.times

    @cached_property
    def positions(self):
        return self.unit.positions[self.cells]

    @cached_property
    def times(self):
        return np.zeros(len(self.cells), np.int64) if self.unit.times is None else self.unit.times[self.cells]


@dataclass
class Pairs:
    """Partners within one unit: drivers[i], an index into `Drivers.cells`, is paired with the unit's cells[i]."""

    unit: Unit
    drivers: np.ndarray
    cells: np.ndarray

    def __getitem__(self, kept):
        return Pairs(self.unit, self.drivers[kept], self.cells[kept])

    @property
    def times(self):
        return np.zeros(len(self.cells), np.int64) if self.unit.times is None else self.unit.times[self.cells]


class Partners:
    def __init__(self, join, drivers, units):
        self.reduce, self.size = join.reduce, len(drivers.cells)
        candidates = (_near_in_space(join, drivers, unit) for unit in units if _may_be_eligible(join, drivers, unit))
        self.pairs = [pairs[_eligible(join, drivers, pairs)] for pairs in candidates]
        if join.match == "nearest" or (join.match == "cell" and len(self.pairs) > 1):
            self.pairs = _best(join, drivers, self.pairs)
        self.drivers = np.concatenate([_NONE, *(pairs.drivers for pairs in self.pairs)])

    def unmatched(self):
        return int((np.bincount(self.drivers, minlength=self.size) == 0).sum())

    def values(self, name, levels):
        """`levels` has each driving cell's index along each further dimension, or -1."""
        found = [np.empty(0)]
        found += [values_at(each.unit, name, each.cells, [at[each.drivers] for at in levels]) for each in self.pairs]
        found = np.concatenate(found)
        if self.reduce:
            return aggregate(self.reduce, self.drivers, self.size, found)
        values = np.full(self.size, np.nan)
        values[self.drivers] = found
        return values


def values_at(unit, name, cells, levels):
    """Of a variable; or, if there is none of that name, of the cells' own `lat`, `lon` or `time`."""
    if name not in unit.values and name == "time":
        return unit.times[cells] / DAY
    if name not in unit.values:
        return (unit.positions.latitude if name == "lat" else unit.positions.longitude)[cells] / 1e6
    values = unit.values[name][cells, *levels]
    return np.where(np.min(levels, axis=0) < 0, np.nan, values) if levels else values


def _may_be_eligible(join, drivers, unit):
    """Only saves time: `_eligible` decides."""
    if unit.times is None:
        return True
    if join.by_bounds and not unit.bounds:
        return False
    if join.noleap:
        return True
    first, last = unit.bounds if join.by_bounds else (unit.span[0] - join.within, unit.span[1] + join.within)
    return first <= drivers.unit.span[1] and drivers.unit.span[0] - drivers.shift <= last


def _eligible(join, drivers, pairs):
    if pairs.unit.times is None:
        return slice(None)
    driving = drivers.times_for(join)[pairs.drivers]
    if join.by_bounds:
        return (pairs.unit.bounds[0] <= driving) & (driving < pairs.unit.bounds[1])
    later = _later(join, driving, pairs.times)
    return (-join.within <= later) & (later <= (0 if join.backward else join.within))


def _later(join, driving, times):
    return to_noleap(times) - to_noleap(driving) if join.noleap else times - driving


def _near_in_space(join, drivers, unit):
    if join.match in ("nearest", "radius"):
        return Pairs(unit, *pairs_within(drivers.positions, unit.positions, join.millimetres))
    if join.match == "trixel":
        ids = trixel_ids(drivers.positions, join.level), trixel_ids(unit.positions, join.level)
        return Pairs(unit, *_equal_pairs(*ids))
    grid = join.dataset.schema.grid
    if join.match == "cell":
        cells = grid.locate(drivers.positions) if grid else drivers.cells
    else:
        cells = np.concatenate([grid.shifted(drivers.cells, *shift) for shift in join.shifts])
    return Pairs(unit, np.arange(len(cells)) % len(drivers.cells), cells)[cells != NOWHERE]


def _equal_pairs(a, b):
    """Every (i, j) with a[i] == b[j]."""
    order = np.argsort(b)
    starts = np.searchsorted(b[order], a, "left")
    lengths = np.searchsorted(b[order], a, "right") - starts
    i = np.repeat(np.arange(len(a)), lengths)
    rank = np.arange(len(i)) - (np.cumsum(lengths) - lengths)[i]
    return i, order[starts[i] + rank]


def _best(join, drivers, candidates):
    """Keeps each driver's first pair in order of preference. Units come sorted, so granules are in order of name."""

    def preferences(unit_number, pairs):
        in_time = [np.abs(_later(join, drivers.times_for(join)[pairs.drivers], pairs.times)), pairs.times]
        if join.match == "cell":
            return [pairs.drivers, *in_time]
        partners = pairs.unit.positions[pairs.cells]
        apart = distance(drivers.positions[pairs.drivers], partners)
        in_files = [np.full(len(partners), unit_number), pairs.cells]
        return [pairs.drivers, apart, *in_time, partners.latitude, partners.longitude, *in_files]

    if not candidates:
        return []
    keys = np.concatenate([preferences(*each) for each in enumerate(candidates)], axis=1)
    order = np.lexsort(keys[::-1])
    is_best = np.zeros(len(order), bool)
    is_best[order[np.unique(keys[0][order], return_index=True)[1]]] = True
    ends = np.cumsum([len(pairs.cells) for pairs in candidates])
    return [pairs[best] for pairs, best in zip(candidates, np.split(is_best, ends[:-1]), strict=True)]
