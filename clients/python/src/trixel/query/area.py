"""Selections of latitudes and longitudes, in microdegrees, and the `region` that they give."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import reduce
from typing import NamedTuple, Self

from trixel.errors import bad_job

MICRO = 1_000_000
POLE, HALF_TURN, TURN = 90 * MICRO, 180 * MICRO, 360 * MICRO
# A dataset has this attribute if its first file's longitudes pass 180 or -180, or may cross the antimeridian.
FIRST_LONGITUDE = "first_longitude"


def wrapped(longitude: int) -> int:
    return (longitude + HALF_TURN) % TURN - HALF_TURN


class Axes(NamedTuple):
    """The centres of a rectilinear grid. Longitudes are wrapped."""

    latitudes: Sequence[int]
    longitudes: Sequence[int]


class Arc(NamedTuple):
    """Longitudes from `west` eastward, both ends included."""

    west: int = -HALF_TURN
    width: int = TURN

    @classmethod
    def between(cls, west: int, east: int) -> "Arc":
        return Arc() if abs(east - west) >= TURN else Arc(wrapped(west), (east - west) % TURN)

    @property
    def east(self) -> int:
        """It may lie past 180 degrees."""
        return self.west + self.width

    def holds(self, longitude: int) -> bool:
        return (longitude - self.west) % TURN <= self.width

    def encloses(self, other: "Arc") -> bool:
        return self.width >= min((other.west - self.west) % TURN + other.width, TURN)

    def extended(self, westward: int, eastward: int) -> "Arc":
        width = westward + self.width + eastward
        return Arc(wrapped(self.west - westward), width) if width < TURN - 1 else Arc()

    def overlap(self, other: "Arc") -> "Arc":
        if TURN in (self.width, other.width):
            return min(self, other, key=lambda arc: arc.width)
        parts = {
            Arc(inner.west, min(inner.width, outer.width - (inner.west - outer.west) % TURN))
            for outer, inner in ((self, other), (other, self))
            if outer.holds(inner.west)
        }
        if len(parts) != 1:
            raise bad_job("The selected longitudes overlap in no single range. Select them once.")
        return parts.pop()

    def completed(self, west: int | None, east: int | None, axes: Axes | None = None) -> "Arc":
        """A slice of these longitudes, with their own end in place of an omitted one."""
        if west is not None and east is not None:
            return Arc.between(west, east)
        first = self.west if west is None else west if west == -HALF_TURN else self._numbered(west, axes)
        last = self.east if east is None else east if east in (HALF_TURN, TURN) else self._numbered(east, axes)
        if first > last:
            raise bad_job(f"No longitude is selected: {self._described()}. Give both ends of the slice.")
        return Arc.between(first, last)

    def _numbered(self, longitude: int, axes: Axes | None) -> int:
        """The same meridian, counted as `west` and `east` are."""
        if self.west <= longitude <= self.east:
            return longitude
        if not self.holds(longitude):
            return longitude - TURN if self.east <= 0 and longitude >= HALF_TURN else longitude
        if self.width + (1.5 * self.width / max(1, len(axes.longitudes) - 1) if axes else 1) >= TURN:
            raise bad_job(
                f"The globe has no end beside {longitude / MICRO:g}: {self._described()}. Give both ends of the slice."
            )
        return self.west + (longitude - self.west) % TURN

    def _described(self) -> str:
        return f"the longitudes run from {self.west / MICRO:g} to {self.east / MICRO:g}"


class Box(NamedTuple):
    """All four edges are included."""

    south: int = -POLE
    north: int = POLE
    arc: Arc = Arc()

    def region(self, axes: Axes | None) -> dict[str, float]:
        """A job excludes its north and east edges, so they move out a hair wherever a centre may lie on them."""
        north = min(POLE, self.north + (axes is None or self.north in axes.latitudes))
        south = min(self.south, POLE - 1)
        west, east = self.arc.west, self.arc.east + (axes is None or wrapped(self.arc.east) in axes.longitudes)
        if south >= north or west == east:
            raise bad_job("The grid has no centre at the selected latitude or longitude. Select a slice around it.")
        if east - west >= TURN:
            west, east = -HALF_TURN, HALF_TURN
        edges = {"south": south, "north": north, "west": west, "east": east if east <= HALF_TURN else east - TURN}
        return {name: edge // MICRO if edge % MICRO == 0 else edge / MICRO for name, edge in edges.items()}

    def encloses(self, other: "Box") -> bool:
        return self.south <= other.south and other.north <= self.north and self.arc.encloses(other.arc)

    def with_margin(self, margin: int) -> "Box":
        """It ends at the antimeridian; or, if this box crosses that, at the prime meridian."""
        first = -HALF_TURN if self.arc.east < HALF_TURN else 0
        west = min(self.arc.west, max(first, self.arc.west - margin))
        east = max(self.arc.east, min(first + TURN - 1, self.arc.east + margin))
        return Box(max(-POLE, self.south - margin), min(POLE, self.north + margin), Arc.between(west, east))

    def around(self, axes: Axes) -> "Box":
        """The least box that holds the same centres of a grid."""
        rows = [row for row in axes.latitudes if self.south <= row <= self.north]
        columns = [(column - self.arc.west) % TURN for column in axes.longitudes if self.arc.holds(column)]
        if not rows or not columns:
            return self
        return Box(min(rows), max(rows), Arc.between(self.arc.west + min(columns), self.arc.west + max(columns)))

    def whole_groups(self, size: int) -> "Box":
        """Reaches to the edges of those groups of `degrees` that this one overlaps."""
        centres, before, after = self.group_centres(size), size // 2, (size - 1) // 2
        arc = centres.arc.extended(before, after)
        north = centres.north + after
        return Box(centres.south - before, north if north < POLE - 1 else POLE, arc if TURN % size == 0 else self.arc)

    def group_centres(self, size: int) -> "Box":
        """The box round the centres of those groups of `degrees` that this one overlaps."""

        def centre(position: int, origin: int) -> int:
            return position - (position - origin) % size + size // 2

        east = min(self.arc.east, self.arc.west + TURN - 1)
        arc = Arc.between(
            centre(self.arc.west, -HALF_TURN), centre(east, HALF_TURN if east >= HALF_TURN else -HALF_TURN)
        )
        return Box(centre(min(self.south, POLE - 1), -POLE), centre(min(self.north, POLE - 1), -POLE), arc)


@dataclass(frozen=True)
class Area:
    """Every slice that has been selected. None is an omitted limit."""

    latitudes: frozenset[tuple[int | None, int | None]] = frozenset()
    longitudes: frozenset[tuple[int | None, int | None]] = frozenset()

    def with_latitudes(self, south: int | None, north: int | None) -> Self:
        if south is not None and north is not None and south > north:
            south, north = north, south
        return replace(self, latitudes=self.latitudes | {(south, north)} - {(None, None)})

    def with_longitudes(self, west: int | None, east: int | None) -> Self:
        if west is not None and east is not None:
            arc = Arc.between(west, east)
            west, east = arc.west, arc.east
        elif (west, east) != (None, None):
            earlier = _overlap(Arc().completed(*each) for each in self.longitudes if None not in each)
            if earlier != Arc():
                arc = earlier.overlap(earlier.completed(west, east))
                west, east = arc.west, arc.east
        return replace(self, longitudes=self.longitudes | {(west, east)} - {(None, None)})

    def within(self, other: "Area") -> "Area":
        return Area(self.latitudes | other.latitudes, self.longitudes | other.longitudes)

    def bounded(self) -> "Area":
        """Makes an axis that was never selected end with the coverage too, rather than with the globe."""
        omitted = frozenset({(None, None)})
        return Area(self.latitudes or omitted, self.longitudes or omitted)

    def box(self, coverage: Callable[[], Box], axes: Axes | None) -> Box:
        south = max([-POLE, *(coverage().south if edge is None else edge for edge, _ in self.latitudes)])
        north = min([POLE, *(coverage().north if edge is None else edge for _, edge in self.latitudes)])
        if south > north:
            raise bad_job("No latitude of the dataset lies in the selection.")
        arcs = ((coverage().arc if None in each else Arc()).completed(*each, axes) for each in self.longitudes)
        return Box(south, north, _overlap(arcs))

    def widened(self, box: Box, covered: Arc, target: Box | None = None) -> Box:
        """Moves the omitted edges of its box out to the target's, or as far as they take in no further cell."""
        limits, wanted = Area(self.latitudes).box(Box, None), target or Box()
        has_west, has_east = (any(each[end] is not None for each in self.longitudes) for end in (0, 1))
        westward = eastward = gap = max(0, TURN - 1 - covered.width)
        if target:
            westward = min(gap, (covered.west - target.arc.west) % TURN)
            eastward = min(gap, (min(target.arc.east, target.arc.west + TURN - 1) - covered.east) % TURN)
        if has_west or has_east or not self.longitudes:
            arc = box.arc.extended(0 if has_west else westward, 0 if has_east else eastward)
        else:
            arc = wanted.arc
        south, north = max(limits.south, wanted.south), min(limits.north, wanted.north)
        return Box(min(box.south, south), max(box.north, north), arc)


def _overlap(arcs: Iterable[Arc]) -> Arc:
    return reduce(Arc.overlap, sorted(arcs, key=lambda arc: arc.width), Arc())
