"""A job's cycle has all its months, days or hours. xarray's has only those that occur."""

from calendar import isleap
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
    if frame.has_periods or not frame.is_by_time_alone:
        return level
    # Classes go by a step's stamp, whatever the job reads.
    found = _members(level.dimension, frame, formulas if level.dimension == frame.time else (), coverage)
    values = tuple(each for each in level.values if each in found)
    return replace(level, values=values) if 0 < len(values) < len(level.values) else level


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
