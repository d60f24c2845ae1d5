"""A job's `time` and `region`: the selection, with the driver's coverage in place of each omitted limit."""

from collections.abc import Collection
from dataclasses import replace
from functools import cache
from typing import Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from trixel import times
from trixel.errors import bad_job
from trixel.query.area import HALF_TURN, MICRO, TURN, Arc, Area, Box, wrapped
from trixel.query.expression import Expression, Level, Number, Text, call, walk
from trixel.query.frames import (
    MAP,
    Cells,
    Degrees,
    Grid,
    NewGrid,
    Reduction,
    SavedPeriods,
    Source,
    Stage,
    Stored,
    Variable,
    WrittenJob,
)
from trixel.query.regions import Regions

Limits: TypeAlias = tuple[int | None, int | None]
Times: TypeAlias = NDArray[np.int64]

_LONG_AGO = 100


class Coverage(Protocol):
    """What datasets cover at the snapshot of the job that is being compiled."""

    def times(self, dataset: Stored, read: Collection[str]) -> tuple[int, int] | None: ...

    def steps(self, grid: Stored, read: Collection[str]) -> Times:
        """The times by which a job that reads those variables selects its steps."""

    def extremes(self, swath: Stored, start: int, end: int, box: Box) -> list[int]:
        """The times of its first and last cell in a range and a box, if it has any there."""

    def counts(self, swath: Stored, start: int, end: int, box: Box, by: str) -> NDArray[np.float64]:
        """Its cells in each group of a job's `group.time`."""

    def saved_origin(self, reduction: Reduction) -> int | None:
        """Where the first save's periods begin, if the job is a further save of these."""

    def levels(self, dataset: Stored) -> dict[str, Level]: ...

    def box(self, dataset: Stored) -> Box | None: ...

    def widened(self, swath: Stored, area: Area, box: Box, size: int | None) -> Box:
        """A box with the same cells as this one of an area, whose omitted edges may lie further out.

        `size` is that of the job's groups by `degrees`, if it has those.
        """

    def step(self, dataset: Stored, stamp: int) -> tuple[int, int]:
        """The shortest `time` of a job that takes in the step with this stamp."""

    def saved_periods(self, dataset: Stored) -> SavedPeriods | None:
        """None unless this client saved it from periods."""


def variables_read(cells: Cells, *formulas: Expression) -> list[str]:
    """Those that decide whether a job takes steps as before their stamps: the driver's, or else its self-joins'."""
    variables = [node for node in walk(*formulas) if isinstance(node, Variable)]
    own = [each for each in variables if not each.join]
    own = own or [each for each in variables if each.join and each.join.source == cells.source]
    return [each.content for each in own if isinstance(each.content, str)]


def stage_formulas(formulas: Collection[Expression]) -> list[Expression]:
    """Those of the driving stage that these read."""
    variables = (node for node in walk(*formulas) if isinstance(node, Variable) and not node.join)
    return [each.content for each in variables if not isinstance(each.content, str)]


def time_of(cells: Cells, coverage: Coverage, read: Collection[str]) -> list[str] | None:
    shape = cells.source.shape
    if not shape.has_time or (isinstance(cells.source, Stage) and cells.start is None and cells.end is None):
        return None
    return [times.iso(time, shape.calendar) for time in range_of(cells, coverage, read)]


def shared_times(one: Limits, other: Limits, calendar: str) -> Limits:
    start = max((time for time in (one[0], other[0]) if time is not None), default=None)
    end = min((time for time in (one[1], other[1]) if time is not None), default=None)
    if start is not None and end is not None and start >= end:
        raise bad_job(f"No time is selected: {times.iso(start, calendar)} is not before {times.iso(end, calendar)}.")
    return start, end


def range_of(cells: Cells, coverage: Coverage, read: Collection[str] = ()) -> tuple[int, int]:
    start, end = cells.start, cells.end
    if cells.is_picked and start is not None:
        step = _instant(cells.source, start, coverage)
        start, end = shared_times(step, cells.picked_from, cells.source.shape.calendar)
    if start is not None and end is not None:
        return start, end
    first, last = _covered_times(cells.source, coverage, read)
    # A limit beyond the coverage still gives a job, which scans nothing, and warns of that.
    if start is not None:
        return start, max(last, start + 1)
    if end is not None:
        return min(first, _midnight(end - 1)), end
    return first, last


def _instant(source: Source, stamp: int, coverage: Coverage) -> tuple[int, int]:
    """It names the step with that stamp, which a job takes as earlier if it is stamped at the end of its bounds."""
    if isinstance(source, Stored):
        return coverage.step(source, stamp) if source.has_bounds else (stamp, stamp + 1)
    if isinstance(source.reduction, Reduction) and source.reduction.time == "step":
        return _instant(source.reduction.cells.source, stamp, coverage)
    return stamp, stamp + 1


def _midnight(time: int) -> int:
    return time - time % times.DAY


def _covered_times(source: Source, coverage: Coverage, read: Collection[str]) -> tuple[int, int]:
    if isinstance(source, Stored):
        if (covered := coverage.times(source, read)) is None:
            raise bad_job(f"Dataset '{source.name}' has no cells at this snapshot. Ingest some, or select a time.")
        return _midnight(covered[0]), covered[1]
    if isinstance(source.reduction, WrittenJob):
        raise bad_job("Give both ends of a slice of the times of store.query.")
    start, end = range_of(source.reduction.cells, coverage)
    # A stage's first step is the start of its first period.
    edges = period_edges(source.reduction, (), coverage) if source.reduction.has_multiples else None
    return int(np.min(() if edges is None else edges, initial=period_around(start, source.reduction)[0])), end


def steps_in(cells: Cells, formulas: Collection[Expression], coverage: Coverage) -> Times | None:
    """The selected times that xarray would have; of a swath, only the first and last. None behind a written job."""
    source, read = cells.source, variables_read(cells, *formulas)
    if isinstance(source, Stage):
        if isinstance(stage := source.reduction, WrittenJob):
            return None
        own = stage_formulas(formulas)
        steps = period_edges(stage, own, coverage) if stage.has_periods else steps_in(stage.cells, own, coverage)
        if steps is None:
            return None
        steps = steps[:-1] if stage.has_periods else steps
    elif source.shape.is_swath:
        return _extremes(cells, source, coverage)
    else:
        steps = coverage.steps(source, read)
        steps = _between(steps, *periods.span) if (periods := coverage.saved_periods(source)) else steps
    return _between(steps, *range_of(cells, coverage, read))


def _between(steps: Times, start: int, end: int) -> Times:
    return steps[(start <= steps) & (steps < end)]


def _extremes(cells: Cells, swath: Stored, coverage: Coverage) -> Times:
    (start, end), box = range_of(cells, coverage), box_of(swath, cells.area, coverage)
    if (held := coverage.times(swath, ())) is None or held[1] <= start or end <= held[0]:
        return np.empty(0, np.int64)
    is_whole = box == Box() and start <= held[0] and held[1] <= end
    return np.array([held[0], held[1] - 1] if is_whole else coverage.extremes(swath, start, end, box), np.int64)


def even_edges(reduction: Reduction, origin: int, first: int, last: int) -> Times:
    """Of the periods of days or hours, counted from an origin, that hold the times from `first` to `last`."""
    length = times.duration_millis({"day": "1d", "hour": "1h"}.get(period := str(reduction.time), period))
    if is_noleap := reduction.shape.is_noleap:
        origin, first, last = map(times.without_leap_days, (origin, first, last))
    edges = np.arange(first - (first - origin) % length, last + length + 1, length)
    return times.with_leap_days(edges) if is_noleap else edges


def period_edges(reduction: Reduction, formulas: Collection[Expression], coverage: Coverage) -> Times | None:
    """Of xarray's periods, which run from the first step's to the last's. Multiples count from the first's midnight."""
    if (steps := steps_in(reduction.cells, formulas, coverage)) is None or not len(steps):
        return steps
    first, last = int(steps[0]), int(steps[-1])
    if reduction.has_multiples or reduction.time in ("day", "hour"):
        origin = coverage.saved_origin(reduction) if reduction.has_multiples else None
        return even_edges(reduction, _midnight(first) if origin is None else origin, first, last)
    edges = list(period_around(first, reduction))
    while edges[-1] <= last:
        edges.append(period_around(edges[-1], reduction)[1])
    return np.array(edges)


def period_around(time: int, reduction: Reduction) -> tuple[int, int]:
    """Only the time itself, unless the periods are the calendar's."""
    calendar = reduction.shape.calendar
    date = times.date_of(time, calendar)
    months = {"year": (1, 12), "season": (date.month // 3 * 3, 3), "month": (date.month, 1)}
    if (period := reduction.time) in months:
        first, count = months[period]
        return times.month_start(date.year, first, calendar), times.month_start(date.year, first + count, calendar)
    length = {"day": times.DAY, "hour": times.HOUR}.get(period or "", 1)
    return time - time % length, time - time % length + length


def period_long_before(start: int, reduction: Reduction) -> tuple[int, int]:
    """A range cannot be empty. A stage that is to have no periods gets this one, which no reader selects."""
    time = times.month_start(_LONG_AGO, 1, reduction.shape.calendar)
    if reduction.has_multiples:
        first, last = even_edges(reduction, start, time, time).tolist()
        return first, last
    return period_around(time, reduction)


def in_whole_periods(stage: Reduction, reader: Cells, coverage: Coverage) -> Reduction:
    """A save takes only whole periods. An omitted limit takes in the rest of its period, if the reader selects that."""
    cells, root = stage.cells, stage.cells.source
    while isinstance(root, Stage):
        if isinstance(root.reduction, WrittenJob):
            return stage
        root = root.reduction.cells.source
    first, last = range_of(cells, coverage)
    start, end = period_around(first, stage)[0], period_around(last - 1, stage)[1]
    if cells.start is None and reader.start is not None and reader.start <= start < first:
        cells = replace(cells, start=start)
    if cells.end is None and reader.end is not None and last < end <= reader.end:
        cells = replace(cells, end=end)
    return replace(stage, cells=cells)


def region_of(reduction: Reduction, coverage: Coverage) -> dict[str, float] | None:
    """None where the whole globe gives the same result."""
    (source, area), space = _picking(reduction), reduction.space
    # The coverage keeps empty boxes out of a result, and a grid that crosses the antimeridian in one piece.
    is_map = isinstance(space, Degrees) or (isinstance(space, Grid) and (isinstance(source, Stage) or source.box))
    box = _box_of_job(reduction, coverage, is_map=bool(is_map))
    if area != Area() or not is_map:
        is_whole = box == Box()
    elif isinstance(space, Degrees):
        is_whole = box.group_centres(space.microdegrees) == Box().group_centres(space.microdegrees)
    else:
        is_whole = box.arc.east < HALF_TURN
    is_of_points = isinstance(space, Regions) and reduction.regrid is not None
    return None if is_whole else box.region(None if is_of_points else source.shape.axes)


def box_of(source: Source, area: Area, coverage: Coverage) -> Box:
    return area.box(cache(lambda: _covered_box(source, coverage)), source.shape.axes)


def _box_of_job(reduction: Reduction, coverage: Coverage, *, is_map: bool) -> Box:
    (source, area), space = _picking(reduction), reduction.space
    area = area.bounded() if is_map else area
    box = box_of(source, area, coverage)
    if isinstance(source, Stored) and source.shape.is_swath:
        return coverage.widened(source, area, box, space.microdegrees if isinstance(space, Degrees) else None)
    return box


def earlier_selections(source: Source, coverage: Coverage) -> list[Expression]:
    """A curvilinear stage has its whole grid. These conditions leave out the cells that were not selected for it."""
    if not isinstance(source, Stage) or not source.shape.is_curvilinear:
        return []
    if isinstance(reduction := source.reduction, WrittenJob):
        return _inside(reduction.box())
    return _inside(box_of(*_picking(reduction), coverage)) + earlier_selections(reduction.cells.source, coverage)


def _inside(box: Box) -> list[Expression]:
    def between(name: str, first: int, last: int) -> Expression:
        sides = call(">=", Text(name), Number(first / MICRO)), call("<=", Text(name), Number(last / MICRO))
        return call("and" if first <= last else "or", *sides)

    rows = [between("lat", box.south, box.north)] if Box(box.south, box.north) != Box() else []
    return rows + ([between("lon", box.arc.west, wrapped(box.arc.east))] if box.arc.width < TURN else [])


def _picking(reduction: Reduction) -> tuple[Source, Area]:
    """Beside `grid`, a region picks the cells of that grid, and not the driver's."""
    cells, space = reduction.cells, reduction.space
    return (space.source, cells.area.within(space.area)) if isinstance(space, Grid) else (cells.source, cells.area)


def _covered_box(source: Source, coverage: Coverage) -> Box:
    if isinstance(source, Stored):
        return source.box or coverage.box(source) or Box()
    if not source.shape.space:
        return Box()
    reduction = source.reduction
    box = reduction.box() if isinstance(reduction, WrittenJob) else _box_of_groups(reduction, coverage)
    return {("lat",): Box(box.south, box.north), ("lon",): Box(arc=box.arc), MAP: box}[source.shape.space]


def _box_of_groups(reduction: Reduction, coverage: Coverage) -> Box:
    if isinstance(space := reduction.space, NewGrid):
        return Box(space.latitudes[0], space.latitudes[-1], Arc.between(space.longitudes[0], space.longitudes[-1]))
    box = _box_of_job(reduction, coverage, is_map=True)
    if isinstance(reduction.space, Degrees):
        return box.group_centres(reduction.space.microdegrees)
    return box.around(reduction.shape.axes) if reduction.shape.axes else box
