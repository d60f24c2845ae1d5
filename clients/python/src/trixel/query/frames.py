"""What values lie on: the selected cells of a dataset or of a stage, or the groups of a reduction.

Operands combine only if their frames are equal.
"""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

from trixel.errors import Refused, bad_job
from trixel.query.area import HALF_TURN, POLE, Area, Axes, Box, wrapped
from trixel.query.expression import Branch, Expression, Level
from trixel.query.regions import Regions


class Cycle(NamedTuple):
    """`name` is xarray's, `dimension` a job's, and `field` the time field that gives a cell's value."""

    name: str
    dimension: str
    field: str
    values: range


CYCLES = {
    cycle.dimension: cycle
    for cycle in (
        Cycle("month", "month_of_year", "month", range(1, 13)),
        Cycle("dayofyear", "day_of_year", "day_of_year", range(1, 367)),
        Cycle("hour", "hour_of_day", "hour", range(24)),
    )
}
# A job's own cycle counts 29 February, so this one is classes of its field.
NOLEAP_DAYS = CYCLES["day_of_year"]._replace(field="day_of_365", values=range(1, 366))
MAP = ("lat", "lon")
# The dimension of a swath's cells.
ROW = "obs"
SAME_CELL = (("match", "cell"),)
TWIN_SUFFIX = "__or_gap"


def public_name(dimension: str) -> str:
    return CYCLES[dimension].name if dimension in CYCLES else dimension


class Shape(NamedTuple):
    """`space` is those of `lat` and `lon` that it has. `axes` is None unless they are rectilinear, and known.

    The file labelled its longitudes eastward from `first_longitude`, if that is known.
    """

    calendar: str
    has_time: bool
    space: tuple[str, ...] = MAP
    axes: Axes | None = None
    is_swath: bool = False
    is_curvilinear: bool = False
    first_longitude: int | None = None
    is_noleap: bool = False


class SavedPeriods(NamedTuple):
    """What a stage's formulas would tell of the periods that were saved from it.

    `span` runs from the first to the last with cells. Only the variables in `filled` may have values in the others.
    `runs` has the stretches of those with cells, or is None if they are not known.
    Unless it `is_sure`, there may be empty ones at an end of the span.
    """

    span: tuple[int, int]
    filled: frozenset[str]
    runs: tuple[tuple[int, int], ...] | None = None
    is_sure: bool = True


@dataclass(frozen=True)
class Stored:
    """A dataset. It has a `box` if that is the same at every snapshot, as a rectilinear grid's is.

    `generation` tells it from other datasets that have had its name.
    Each saved variable in `twinned` is read from its twin, named with `TWIN_SUFFIX`, which is missing in periods
    without cells. Release 0.3.0 saved counts so.
    """

    name: str
    shape: Shape = field(compare=False)
    box: Box | None = field(compare=False, default=None)
    has_bounds: bool = field(compare=False, default=False)
    generation: int = 0
    may_be_saved: bool = field(compare=False, default=False)
    twinned: frozenset[str] = field(compare=False, default=frozenset())
    # Whether it is rectilinear, and its cells end midway between their centres.
    has_midway_edges: bool = field(compare=False, default=False)

    def replaced(self) -> Refused:
        message = f"Dataset '{self.name}' has been dropped, and another has its name. Take that one from the store."
        return Refused("UNKNOWN_DATASET", message)


class WrittenJob(ABC):
    """A job that the user wrote, as a dict or a file."""

    @property
    @abstractmethod
    def shape(self) -> Shape: ...

    @abstractmethod
    def document(self) -> dict[str, Any]:
        """A fresh copy, with the GeoJSON in place of the names of its files."""

    @abstractmethod
    def box(self) -> Box:
        """Holds the centres of its groups."""

    @abstractmethod
    def levels(self, kept: tuple[Level, ...]) -> tuple[Level, ...]: ...

    @abstractmethod
    def datasets(self) -> list[Stored]:
        """Those from which its dimensions have been taken."""

    def stage(self) -> Stage:
        return Stage(self)


@dataclass(frozen=True)
class Stage:
    """A reduction read as a dataset. Its variables are known only once the whole job has been compiled.

    The compiler then sets the other fields, which tell its `Parts` apart. A part reads only those of less `depth`.
    """

    reduction: Reduction | WrittenJob
    kept: tuple[Level, ...] = ()
    pooled: frozenset[Level] = frozenset()
    depth: int = 0

    @property
    def shape(self) -> Shape:
        return self.reduction.shape


Source: TypeAlias = Stored | Stage


@dataclass(frozen=True)
class Join:
    source: Source
    options: tuple[tuple[str, str | float], ...]


@dataclass(frozen=True)
class Variable(Branch):
    """A variable of the driver, or of a partner. Its arguments pick along its further dimensions.

    `content` is its name in a dataset, or its formula in a stage.
    """

    dimensions: tuple[str, ...]
    content: str | Expression
    join: Join | None = None


def variable(content: str | Expression, levels: Iterable[Level]) -> Variable:
    picks = tuple(levels)
    return Variable(picks, tuple(level.dimension for level in picks), content)


@dataclass(frozen=True)
class Cells:
    """The driving cells. The end of their times is excluded, and None is an omitted limit.

    If it `is_picked`, its start is the stamp of one step. A job may take that step as earlier, which only the catalog
    can tell, so the limits of its other selections are kept apart, as `picked_from`.

    `dropped` has each of time, `lat` and `lon` that a single label has selected, with that label. It is no dimension of
    the values any more, so every reduction pools it.
    """

    source: Source
    start: int | None = None
    end: int | None = None
    area: Area = Area()
    is_picked: bool = False
    picked_from: tuple[int | None, int | None] = field(compare=False, default=(None, None))
    dropped: frozenset[tuple[str, int]] = frozenset()


@dataclass(frozen=True)
class Degrees:
    microdegrees: int

    def axes(self) -> Axes:
        size = self.microdegrees
        return Axes(range(size // 2 - POLE, POLE, size), range(size // 2 - HALF_TURN, HALF_TURN, size))


@dataclass(frozen=True)
class NewGrid:
    """Even centres, in microdegrees. The longitudes may run on past 180 degrees."""

    latitudes: range
    longitudes: range

    def axes(self) -> Axes:
        return Axes(self.latitudes, tuple(map(wrapped, self.longitudes)))


@dataclass(frozen=True)
class Trixels:
    level: int


@dataclass(frozen=True)
class EachCell:
    """Of a swath."""


@dataclass(frozen=True)
class Grid:
    source: Source
    area: Area = Area()


@dataclass(frozen=True)
class Classes:
    """An entry of `by`. `kind` is `values` or `bins`."""

    name: str
    of: Expression
    kind: str
    members: tuple[float, ...] | range

    def level(self) -> Level:
        return Level(self.name, self.members[:-1] if self.kind == "bins" else self.members)


Space: TypeAlias = NewGrid | Degrees | Trixels | EachCell | Grid | Regions


@dataclass(frozen=True)
class Reduction:
    """Cells, and their job's `group`."""

    cells: Cells
    time: str | None = None
    space: Space | None = None
    keep: str | None = None
    regrid: str | None = None
    classes: tuple[Classes, ...] = ()

    @property
    def shape(self) -> Shape:
        shape = Shape(self.cells.source.shape.calendar, self.time is not None and self.time not in CYCLES, ())
        if isinstance(self.space, Grid):
            grid = self.space.source.shape
            shape = grid._replace(calendar=shape.calendar, has_time=shape.has_time, is_swath=False)
        elif isinstance(self.space, Degrees | NewGrid):
            shape = shape._replace(space=MAP, axes=self.space.axes())
        shape = shape._replace(is_noleap=self.cells.source.shape.is_noleap)
        return shape._replace(space=(self.keep,)) if self.keep else shape

    @property
    def is_by_time_alone(self) -> bool:
        """Whether xarray has these groups too. It has no boxes, regions or classes."""
        keeps_space = not self.regrid and self.space in (None, Grid(self.cells.source))
        return keeps_space and all(classes.name in CYCLES for classes in self.classes)

    @property
    def is_xarrays(self) -> bool:
        """Whether xarray has these groups, and those of every stage that drives them."""
        stage = source.reduction if isinstance(source := self.cells.source, Stage) else None
        return self.is_by_time_alone and (stage is None or (isinstance(stage, Reduction) and stage.is_xarrays))

    @property
    def has_cycles(self) -> bool:
        return self.time in CYCLES or any(classes.name in CYCLES for classes in self.classes)

    @property
    def has_periods(self) -> bool:
        return self.time not in (None, "step", *CYCLES)

    @property
    def has_multiples(self) -> bool:
        """Whether its periods, such as those of 5 days, count from an origin."""
        return bool(self.time and self.time[0].isdigit())

    def levels(self, kept: tuple[Level, ...]) -> tuple[Level, ...]:
        """Its further dimensions as a stage, in the order of its result."""
        cycle = [Level(self.time, CYCLES[self.time].values)] if self.time in CYCLES else []
        space = self.space
        region = [Level("region", range(len(space.labels())), space)] if isinstance(space, Regions) else []
        return (*cycle, *kept, *(classes.level() for classes in self.classes), *region)

    def stage(self) -> Stage:
        if isinstance(self.space, Trixels):
            raise bad_job("A result by trixels cannot be reduced, selected or matched again. Group by tx.degrees.")
        return Stage(self)
