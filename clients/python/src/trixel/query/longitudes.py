"""The labels of longitudes. A job's `lon` runs from -180, but a file's may run from 0, or from anywhere."""

from collections.abc import Iterator

from trixel.query.area import HALF_TURN, MICRO, TURN, Arc, Area, Box
from trixel.query.expression import Expression, Number, Text, call
from trixel.query.frames import Cells, Grid, Reduction, Stage
from trixel.query.limits import Coverage, box_of


def labels(cells: Cells, coverage: Coverage) -> Expression:
    """Whole microdegrees are added, so that a label equals the number that the file has."""
    if (first := first_label(cells, coverage)) == -HALF_TURN:
        return Text("lon")
    microdegrees = call("floor", call("+", call("*", Text("lon"), Number(MICRO)), Number(0.5)))
    eastward = call("mod", call("-", microdegrees, Number(first)), Number(TURN))
    return call("/", call("+", eastward, Number(first)), Number(MICRO))


def first_label(cells: Cells, coverage: Coverage) -> int:
    """Labels run east from it, as the file's do. Across the end of those, they run from the selection's west edge."""
    shape = cells.source.shape
    first = -HALF_TURN if shape.first_longitude is None else shape.first_longitude
    if shape.first_longitude is None and shape.axes:
        arc = box_of(cells.source, cells.area.bounded(), coverage).arc
    else:
        arc = Area(longitudes=frozenset(_closed_slices(cells))).box(Box, None).arc
    return arc.west if arc != Arc() and 0 < (first - arc.west) % TURN <= arc.width else first


def completed(cells: Cells, west: int | None, east: int | None, coverage: Coverage) -> tuple[int | None, int | None]:
    """A slice of a grid, with the least or the greatest label in place of an omitted end, if the file's are known."""
    shape = cells.source.shape
    if shape.first_longitude is None or not shape.axes or (west is None) == (east is None):
        return west, east
    first, arc = first_label(cells, coverage), box_of(cells.source, cells.area.bounded(), coverage).arc
    known = [first + (each - first) % TURN for each in shape.axes.longitudes if arc.holds(each)]
    inside = [each for each in known if (west is None or west <= each) and (east is None or each <= east)]
    is_labelled_so = all(first <= end <= first + TURN for end in (west, east) if end is not None)
    if not (inside and is_labelled_so):
        return west, east
    return (min(inside), east) if west is None else (west, max(inside))


def _closed_slices(cells: Cells) -> Iterator[tuple[int | None, int | None]]:
    yield from (each for each in cells.area.longitudes if None not in each)
    if isinstance(cells.source, Stage) and isinstance(stage := cells.source.reduction, Reduction):
        if isinstance(stage.space, Grid):
            yield from _closed_slices(Cells(stage.space.source, area=stage.cells.area.within(stage.space.area)))
