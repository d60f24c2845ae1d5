"""Runs a job: visits the driving cells a unit at a time, keeps what the aggregates need, then aggregates it all."""

import math
from functools import cache

import numpy as np

from ..numerics.aggregates import aggregate
from .expressions import evaluate
from .functions import is_true
from .matching import Drivers, Partners
from .result import Result
from .stamps import shift_of


def execute(job, snapshot):
    scan = _Scan(job, snapshot)
    for unit in job.driver.units_at(snapshot):
        shift = shift_of(job, unit)
        cells = _driving_cells(job, unit, shift)
        if len(cells):
            scan.visit(Drivers(unit, cells, shift))
    dimensions, groups = scan.groups()
    shape = [len(coordinate) for coordinate in dimensions.values()]
    # One group more, which no cell is in, shows what an empty one gives.
    totals = {each: scan.total(each, groups, math.prod(shape) + 1) for each in job.aggregates}
    entries = {name: evaluate(entry, totals.get) + 0.0 for name, entry in job.entries.items()}
    values = {name: entry[:-1].reshape(shape) for name, entry in entries.items()}
    empty = {name: entry[-1] for name, entry in entries.items()}
    return Result(dimensions, values, empty, job.driver.schema.calendar, snapshot, scan.cells_scanned, scan.unmatched)


def _driving_cells(job, unit, shift):
    if job.time is None:
        return np.flatnonzero(job.region.contains(unit.positions))
    start, end = (time + shift for time in job.time)
    if unit.span[1] < start or end <= unit.span[0]:
        return []
    return np.flatnonzero(job.region.contains(unit.positions) & (start <= unit.times) & (unit.times < end))


class _Scan:
    def __init__(self, job, snapshot):
        self.job = job
        self.partner_units = {alias: join.dataset.units_at(snapshot) for alias, join in job.joins.items()}
        self.cells_scanned = 0
        self.unmatched = dict.fromkeys(job.joins, 0)
        self.time_groups, self.space_groups = [np.arange(0)], [np.arange(0)]
        self.arguments = {argument: [np.empty(0)] for each in job.aggregates for argument in each.arguments}

    def visit(self, drivers):
        job, size = self.job, len(drivers.cells)
        partners = {alias: Partners(join, drivers, self.partner_units[alias]) for alias, join in job.joins.items()}
        self.cells_scanned += size
        for alias, found in partners.items():
            self.unmatched[alias] += found.unmatched()

        @cache
        def lookup(variable):
            if variable.alias is None:
                return (drivers.positions.latitude if variable.name == "lat" else drivers.positions.longitude) / 1e6
            if variable.alias == job.driver_alias:
                return drivers.unit.values[variable.name][drivers.cells, *job.levels[variable]]
            return partners[variable.alias].values(variable.name, job.levels[variable])

        kept = np.flatnonzero(np.broadcast_to(is_true(evaluate(job.where, lookup)), size))
        members, groups = job.space_groups.assign(drivers.positions[kept])
        kept = kept[members]
        self.space_groups.append(groups)
        self.time_groups.append(np.broadcast_to(job.time_groups.assign(drivers.times[kept] - drivers.shift), len(kept)))
        for argument, collected in self.arguments.items():
            collected.append(np.broadcast_to(evaluate(argument, lookup), size)[kept])

    def groups(self):
        """Returns the result's dimensions, and each kept cell's row-major index in them."""
        space, in_space = dict(self.job.space_groups.dimensions), np.concatenate(self.space_groups)
        if "trixel" in space:
            space["trixel"], in_space = np.unique(in_space, return_inverse=True)
        groups = np.concatenate(self.time_groups) * math.prod(map(len, space.values())) + in_space
        return self.job.time_groups.dimensions | space, groups

    def total(self, each, groups, size):
        values, *extra = (np.concatenate(self.arguments[argument]) for argument in each.arguments)
        if each.name == "quantile":
            extra = [evaluate(each.arguments[1], None)]
        return aggregate(each.name, groups, size, values, *extra)
