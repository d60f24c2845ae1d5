"""A job's cycle has all its months, days or hours. xarray's has only those that occur."""

from calendar import isleap
from collections.abc import Collection
from dataclasses import replace

import numpy as np

from trixel import times
from trixel.query import limits
from trixel.query.expression import Expression, Level, all_levels, walk
from trixel.query.frames import CYCLES, Reduction, Source, Stage, Stored, Variable
from trixel.query.limits import Coverage


def occurring(level: Level, frame: Reduction, formulas: Collection[Expression], coverage: Coverage) -> Level:
    """A dimension of this reduction or of a stage behind it, less the members that no step of its cycle falls in."""
    if level.dimension not in CYCLES:
        return level
    if level.dimension not in (frame.time, *(classes.name for classes in frame.classes)):
        return _in_stages(level, frame, formulas, coverage)
    if frame.has_periods or not frame.is_by_time_alone:
        return level
    # Classes go by a step's stamp, whatever the job reads.
    found = _members(level.dimension, frame, formulas if level.dimension == frame.time else (), coverage)
    values = tuple(each for each in level.values if each in found)
    return replace(level, values=values) if 0 < len(values) < len(level.values) else level


def _in_stages(level: Level, frame: Reduction, formulas: Collection[Expression], coverage: Coverage) -> Level:
    """Those members that all the variables along it have, whether they drive the job or are partners."""
    read: dict[Source, list[Expression]] = {}
    for each in walk(*formulas):
        if isinstance(each, Variable) and not isinstance(each.content, str) and level.dimension in all_levels(each):
            read.setdefault(each.join.source if each.join else frame.cells.source, []).append(each.content)
    for source, own in (read or {frame.cells.source: limits.stage_formulas(formulas)}).items():
        if isinstance(source, Stage) and isinstance(source.reduction, Reduction):
            level = occurring(level, source.reduction, own, coverage)
    return level


def _members(dimension: str, frame: Reduction, formulas: Collection[Expression], coverage: Coverage) -> set[int]:
    cells, cycle, shape = frame.cells, CYCLES[dimension], frame.shape
    if isinstance(cells.source, Stored) and cells.source.shape.is_swath and not shape.is_noleap:
        box = limits.box_of(cells.source, cells.area, coverage)
        counts = coverage.counts(cells.source, *limits.range_of(cells, coverage), box, dimension)
        return {cycle.values[place] for place in np.flatnonzero(counts)}
    if cells.source.shape.is_swath or (steps := limits.steps_in(cells, formulas, coverage)) is None:
        return set()
    if cycle.name == "hour":
        return set(np.unique(steps % times.DAY // times.HOUR).tolist())
    found: set[int] = set()
    for day in np.unique(steps // times.DAY).tolist():
        date = times.date_of(day * times.DAY, shape.calendar)
        skipped = shape.is_noleap and date.month > 2 and isleap(date.year)
        found.add(date.month if cycle.name == "month" else date.dayofyr - skipped)
        if len(found) == len(cycle.values):
            break
    return found
