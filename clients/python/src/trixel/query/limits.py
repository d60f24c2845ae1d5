"""A job's `time` and `region`: the selection, with the driver's coverage in place of each omitted limit."""

from functools import cache
from typing import Protocol

from trixel import times
from trixel.errors import bad_job
from trixel.query.area import HALF_TURN, Area, Box
from trixel.query.frames import MAP, Cells, Degrees, Grid, Reduction, Source, Stage, Stored
from trixel.query.regions import Regions
from trixel.query.written import WrittenJob


class Coverage(Protocol):
    """What datasets cover at the snapshot of the job that is being compiled."""

    def times(self, dataset: str) -> tuple[int, int] | None: ...

    def box(self, dataset: str) -> Box | None: ...


def time_of(cells: Cells, coverage: Coverage) -> list[str] | None:
    shape = cells.source.shape
    if not shape.has_time or (isinstance(cells.source, Stage) and cells.start is None and cells.end is None):
        return None
    return [times.iso(time, shape.calendar) for time in _range(cells, coverage)]


def _range(cells: Cells, coverage: Coverage) -> tuple[int, int]:
    start, end = cells.start, cells.end
    if start is not None and end is not None:
        return start, end
    first, last = _covered_times(cells.source, coverage)
    # A limit beyond the coverage still gives a job, which scans nothing, and warns of that.
    if start is not None:
        return start, max(last, start + 1)
    if end is not None:
        return min(first, _midnight(end - 1)), end
    return first, last


def _midnight(time: int) -> int:
    return time - time % times.DAY


def _covered_times(source: Source, coverage: Coverage) -> tuple[int, int]:
    if isinstance(source, Stored):
        if (covered := coverage.times(source.name)) is None:
            raise bad_job(f"Dataset '{source.name}' has no cells at this snapshot. Ingest some, or select a time.")
        return _midnight(covered[0]), covered[1]
    if isinstance(source.reduction, WrittenJob):
        raise bad_job("Give both ends of a slice of the times of store.query.")
    start, end = _range(source.reduction.cells, coverage)
    # A stage's first step is the start of its first period.
    calendar = source.shape.calendar
    date = times.date_of(start, calendar)
    months = {"year": 1, "season": date.month // 3 * 3, "month": date.month}
    if (period := source.reduction.time) in months:
        return times.month_start(date.year, months[period], calendar), end
    return start - start % {"day": times.DAY, "hour": times.HOUR}.get(period or "", 1), end


def region_of(reduction: Reduction, coverage: Coverage) -> dict[str, float] | None:
    """None where the whole globe gives the same result."""
    (source, area), space = _picking(reduction), reduction.space
    # The coverage keeps empty boxes out of a result, and a grid that crosses the antimeridian in one piece.
    is_map = isinstance(space, Degrees) or (isinstance(space, Grid) and (isinstance(source, Stage) or source.box))
    box = box_of(source, area.bounded() if is_map else area, coverage)
    if area != Area() or not is_map:
        is_whole = box == Box()
    elif isinstance(space, Degrees):
        is_whole = box.group_centres(space.microdegrees) == Box().group_centres(space.microdegrees)
    else:
        is_whole = box.arc.east < HALF_TURN
    is_of_points = isinstance(space, Regions) and reduction.regrid is not None
    return None if is_whole else box.region(None if is_of_points else source.shape.axes)


def box_of(source: Source, area: Area, coverage: Coverage) -> Box:
    return area.box(cache(lambda: _covered_box(source, coverage)))


def _picking(reduction: Reduction) -> tuple[Source, Area]:
    """Beside `grid`, a region picks the cells of that grid, and not the driver's."""
    cells, space = reduction.cells, reduction.space
    return (space.source, cells.area.within(space.area)) if isinstance(space, Grid) else (cells.source, cells.area)


def _covered_box(source: Source, coverage: Coverage) -> Box:
    if isinstance(source, Stored):
        return source.box or coverage.box(source.name) or Box()
    if not source.shape.space:
        return Box()
    reduction = source.reduction
    box = reduction.box() if isinstance(reduction, WrittenJob) else _box_of_groups(reduction, coverage)
    return {("lat",): Box(box.south, box.north), ("lon",): Box(arc=box.arc), MAP: box}[source.shape.space]


def _box_of_groups(reduction: Reduction, coverage: Coverage) -> Box:
    picked_from, area = _picking(reduction)
    box = box_of(picked_from, area.bounded(), coverage)
    if isinstance(reduction.space, Degrees):
        return box.group_centres(reduction.space.microdegrees)
    return box.around(reduction.shape.axes) if reduction.shape.axes else box
