"""Runs a job: visits the driving cells a unit at a time, keeps what the aggregates need, then aggregates it all."""

import itertools
import math
from functools import cache

import numpy as np

from ..numerics.aggregates import aggregate
from .expressions import WEIGHT, Variable, evaluate
from .functions import is_true
from .groups import Steps, SwathCells
from .matching import Drivers, Partners, values_at
from .result import Result
from .stamps import shift_of
from .time_fields import time_field


def execute(job, snapshot):
    scan = _Scan(job, snapshot)
    if isinstance(job.time_groups, Steps):
        job.time_groups.find({unit.key: shift_of(job, unit) for unit in job.driver.units_at(snapshot)})
    units = job.driver.units_at(snapshot)
    for unit in sorted(units, key=lambda unit: unit.key) if isinstance(job.space_groups, SwathCells) else units:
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
    counts, positions = (scan.cells_scanned, scan.unmatched), getattr(job.space_groups, "positions", None)
    meanings = {name: by.meaning for name, by in job.by.items() if by.meaning}
    return Result(dimensions, values, empty, job.driver.schema.calendar, snapshot, *counts, positions, meanings)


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
        self.cells_scanned = self.earlier_cells = 0
        self.running, self.restart_period = {}, None
        self.unmatched = dict.fromkeys(job.joins, 0)
        self.outer_groups, self.space_groups = [np.arange(0)], [np.arange(0)]
        self.arguments = {argument: [np.empty(0)] for each in job.aggregates for argument in each.arguments}

    def visit(self, drivers):
        job, size = self.job, len(drivers.cells)
        partners = {alias: Partners(join, drivers, self.partner_units[alias]) for alias, join in job.joins.items()}
        self.cells_scanned += size
        for alias, found in partners.items():
            self.unmatched[alias] += found.unmatched()
        if job.running.nexts:
            period = np.ravel(job.running.restarts.assign(drivers.times - drivers.shift))[0]
            if period != self.restart_period:
                self.running, self.restart_period = {}, period
        for values in itertools.product(*(each.members.numbers for each in job.loops.values())):
            self._visit_once(drivers, partners, dict(zip(job.loops, values, strict=True)))
        self.earlier_cells += len(drivers.unit.positions)

    def _visit_once(self, drivers, partners, loop_values):
        job, size = self.job, len(drivers.cells)
        plain = loop_values | {"lat": drivers.positions.latitude / 1e6, "lon": drivers.positions.longitude / 1e6}

        def of_cells(expression):
            return np.broadcast_to(evaluate(expression, lookup), size)

        def all_of(formulas):
            return {Variable(None, name): of_cells(each) for name, each in formulas.items()}

        def level(coordinates, choice):
            equal = of_cells(choice)[:, None] == np.array(coordinates)
            return np.where(equal.any(axis=1), equal.argmax(axis=1), -1)

        def lookup(variable):
            return running[variable] if variable in running else fixed(variable)

        @cache
        def fixed(variable):
            if variable.alias is None and variable.name in plain:
                return plain[variable.name]
            if variable.alias is None:
                schema = job.driver.schema
                return time_field(variable.name, drivers.times - drivers.shift, schema.calendar, schema.noleap)
            levels = [level(*each) for each in job.levels.get(variable, [])]
            if variable.alias == job.driver_alias:
                return values_at(drivers.unit, variable.name, drivers.cells, levels)
            values = partners[variable.alias].values(variable.name, levels)
            # Under 'reduce: count' too.
            return np.where(np.min(levels, axis=0) < 0, np.nan, values) if levels else values

        running = self.running.setdefault(tuple(loop_values.values()), {})
        if not running:
            running |= all_of(job.running.starts)
        running |= all_of(job.running.nexts)
        is_kept = is_true(of_cells(job.where))
        times = drivers.times - (0 if isinstance(job.time_groups, Steps) else drivers.shift)
        outer = np.broadcast_to(job.time_groups.assign(times), size)
        for by in job.by.values():
            places = by.assign(of_cells(by.of))
            is_kept, outer = is_kept & (places >= 0), outer * len(by.labels) + places
        kept = np.flatnonzero(is_kept)
        by_index = getattr(job.space_groups, "by_index", False)
        members, groups, *weights = job.space_groups.assign((drivers.cells if by_index else drivers.positions)[kept])
        kept = kept[members]
        self.space_groups.append(groups + self.earlier_cells * isinstance(job.space_groups, SwathCells))
        self.outer_groups.append(outer[kept])

        def of_members(variable):
            return weights[0] if variable == WEIGHT else np.broadcast_to(lookup(variable), size)[kept]

        for argument, collected in self.arguments.items():
            collected.append(np.broadcast_to(evaluate(argument, of_members), len(kept)))

    def groups(self):
        """Returns the result's dimensions, and each kept cell's row-major index in them."""
        space, in_space = dict(self.job.space_groups.dimensions), np.concatenate(self.space_groups)
        if "trixel" in space:
            space["trixel"], in_space = np.unique(in_space, return_inverse=True)
        if "cell" in space:
            kept, in_space = np.unique(in_space, return_inverse=True)
            space["cell"] = np.arange(max(1, len(kept)))
        groups = np.concatenate(self.outer_groups) * math.prod(map(len, space.values())) + in_space
        return self.job.time_groups.dimensions | {name: by.labels for name, by in self.job.by.items()} | space, groups

    def total(self, each, groups, size):
        values, *extra = (np.concatenate(self.arguments[argument]) for argument in each.arguments)
        if each.name == "quantile":
            extra = [evaluate(each.arguments[1], None)]
        return aggregate(each.name, groups, size, values, *extra, method=each.method)
