"""A job's cycle has all its months, days or hours. xarray's has only those that occur."""

from collections.abc import Collection
from dataclasses import replace

import numpy as np

from trixel import times
from trixel.query import limits
from trixel.query.expression import Expression, Level
from trixel.query.frames import CYCLES, Reduction, Stage, Stored
from trixel.query.limits import Coverage


def occurring(level: Level, frame: Reduction, formulas: Collection[Expression], coverage: Coverage) -> Level:
    """A dimension of this reduction or of a stage behind it, less the members that no step of its cycle falls in."""
    if level.dimension not in CYCLES:
        return level
    if level.dimension not in (frame.time, *(classes.name for classes in frame.classes)):
        source = frame.cells.source
        if isinstance(source, Stage) and isinstance(source.reduction, Reduction):
            return occurring(level, source.reduction, limits.stage_formulas(formulas), coverage)
        return level
    if frame.time not in CYCLES or not frame.is_by_time_alone:
        return level
    found = _members(level.dimension, frame, formulas, coverage)
    values = tuple(each for each in level.values if each in found)
    return replace(level, values=values) if 0 < len(values) < len(level.values) else level


def _members(dimension: str, frame: Reduction, formulas: Collection[Expression], coverage: Coverage) -> set[int]:
    cells, cycle = frame.cells, CYCLES[dimension]
    if isinstance(cells.source, Stored) and cells.source.shape.is_swath:
        box = limits.box_of(cells.source, cells.area, coverage)
        counts = coverage.counts(cells.source, *limits.range_of(cells, coverage), box, dimension)
        return {cycle.values[place] for place in np.flatnonzero(counts)}
    if (steps := limits.steps_in(cells, formulas, coverage)) is None:
        return set()
    if cycle.name == "hour":
        return set(np.unique(steps % times.DAY // times.HOUR).tolist())
    found: set[int] = set()
    for day in np.unique(steps // times.DAY).tolist():
        date = times.date_of(day * times.DAY, cells.source.shape.calendar)
        found.add(date.month if cycle.name == "month" else date.dayofyr)
        if len(found) == len(cycle.values):
            break
    return found
