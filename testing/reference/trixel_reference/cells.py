"""What is left of a file once it has been read."""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from .geometry.grid import Grid
from .geometry.sphere import Positions
from .units import is_of_time


@dataclass(eq=False)
class Unit:
    """What an ingest adds or replaces: a time step, a granule, or the whole of a timeless dataset."""

    key: int | str | None  # the step's time, the granule's name, or None
    positions: Positions
    times: np.ndarray | None  # one for each cell
    bounds: tuple[int, int] | None
    values: dict[str, np.ndarray]  # cells first, then further dimensions; missing is NaN
    experiment: str | None = None  # of a model's time step

    @cached_property
    def span(self):
        return int(self.times.min()), int(self.times.max())

    def is_namesake_of(self, stored: "Unit") -> bool:
        if not isinstance(self.key, str) or not len(stored.positions):
            return False
        if not len(self.positions):
            return True
        (first, last), (stored_first, stored_last) = self.span, stored.span
        common = min(last, stored_last) - max(first, stored_first) + 1
        return stored_first < first == stored_last or 10 * common < min(last - first, stored_last - stored_first) + 1


@dataclass
class Description:
    """A variable, apart from its values."""

    units: str | None
    further: dict[str, tuple]  # each further dimension's coordinate values
    scalars: frozenset = frozenset()  # the names and values of its scalar coordinates
    meanings: dict = field(default_factory=dict, compare=False)  # further dimensions' units or labels, where given
    sampling: dict = field(default_factory=dict, compare=False)  # the method and period of its steps, where given
    group: str | None = field(default=None, compare=False)  # None if it is not compared
    is_running_total: bool = False

    def contradicts(self, other):
        """What only one of the two states contradicts nothing, unless it is several levels' text or units of time."""
        for name, meaning in (self.meanings | other.meanings).items():
            is_needed = len(self.further.get(name, ())) > 1 and (isinstance(meaning, list) or is_of_time(meaning))
            if is_needed and (name in self.meanings) != (name in other.meanings):
                return True
        pairs = [(self.meanings, other.meanings), (self.sampling, other.sampling)]
        if None not in (self.group, other.group) and self.group != other.group:
            return True
        return any(own[key] != others[key] for own, others in pairs for key in own.keys() & others.keys())


@dataclass
class Schema:
    """What all the files of a dataset have in common."""

    geometry: str  # rectilinear, curvilinear or swath
    calendar: object  # None if timeless
    variables: dict[str, Description]
    grid: Grid | None = None  # if rectilinear
    positions: Positions | None = None  # unless a swath
    placed: np.ndarray | None = field(default=None, compare=False)  # if curvilinear, the file's cells that were kept
    noleap: bool = False  # whether its standard dates stand for those of the noleap calendar

    @property
    def timeless(self):
        return self.calendar is None


@dataclass
class Contents:
    schema: Schema
    units: list[Unit]
    dropped: int
    accumulation: int | None = None  # milliseconds, if its steps are sums over their bounds
