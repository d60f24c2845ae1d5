"""Reads a swath's cells as rows: granule after granule in order of name, and within each in the order of its file."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from trixel.cells.axes import dates_of
from trixel.cells.export import Export, concurrently, window_of
from trixel.cells.positions import degrees_east
from trixel.cells.selection import Indices
from trixel.errors import Error
from trixel.query.area import MICRO
from trixel.query.frames import Shape
from trixel.result.header import Values
from trixel.v1.cells_pb2 import CellRows
from trixel.v1.export_pb2 import ExportWindow

_CELLS_A_REQUEST = 1 << 20
_GRANULES_A_REQUEST = 256
_LAYERS_A_REQUEST = 1024


class Granule(NamedTuple):
    """`cells` is exact only in the window of everything, and for a granule from format 8 or later."""

    name: str
    start: int
    end: int
    cells: int


class Rows(NamedTuple):
    """`values` are by layer, and `granules` are places in the list that was asked for."""

    granules: Indices
    latitudes: NDArray[np.int32]
    longitudes: NDArray[np.int32]
    times: Indices
    values: Values

    @classmethod
    def joined(cls, parts: Sequence["Rows"], layers: int) -> "Rows":
        empty = [*(np.empty(0, kind) for kind in ("i8", "i4", "i4", "i8")), np.empty((layers, 0))]
        return (
            parts[0]
            if len(parts) == 1
            else cls(*(np.concatenate(each, -1) for each in zip(empty, *parts, strict=True)))
        )

    def coordinate(self, name: str, shape: Shape, at: Any = slice(None)) -> NDArray[Any]:
        if name == "time":
            return dates_of(self.times[at], shape)
        return self.latitudes[at] / MICRO if name == "lat" else degrees_east(self.longitudes[at], shape.first_longitude)


def granules_in(export: Export, window: ExportWindow) -> list[Granule]:
    found: dict[str, Granule] = {}
    for unit in export.units(window):
        known = found.get(unit.granule, Granule(unit.granule, unit.times.start, unit.times.end, 0))
        found[unit.granule] = known._replace(end=unit.times.end, cells=known.cells + unit.cells)
    return sorted(found.values())


def fetch(export: Export, window: ExportWindow, granules: Sequence[Granule], layers: Sequence[int]) -> Rows:
    groups: list[list[int]] = []
    room = 0
    for number, granule in enumerate(granules):
        if granule.cells > room or len(groups[-1] if groups else ()) in (0, _GRANULES_A_REQUEST):
            groups.append([])
            room = _CELLS_A_REQUEST
        groups[-1].append(number)
        room -= granule.cells
    parts: dict[int, Rows] = {}

    def fetch_group(group: list[int]) -> None:
        own = [granules[number] for number in group]
        region = window.south, window.north, window.west, window.east
        narrowed = window_of((min(each.start for each in own), max(each.end for each in own)), region)
        firsts = range(0, max(1, len(layers)), _LAYERS_A_REQUEST)
        some = [layers[first : first + _LAYERS_A_REQUEST] for first in firsts]
        found = [_in_order(export.rows(narrowed, each, [one.name for one in own]), len(each)) for each in some]
        values = found[0].values if len(found) == 1 else np.concatenate([each.values for each in found])
        parts[group[0]] = found[0]._replace(granules=found[0].granules + group[0], values=values)

    concurrently(fetch_group, groups)
    return Rows.joined([parts[first] for first in sorted(parts)], len(layers))


def _in_order(replies: list[CellRows], layers: int) -> Rows:
    def column(name: str, kind: str) -> NDArray[Any]:
        return np.frombuffer(b"".join(getattr(each, name) for each in replies), kind)

    counts = [len(each.latitudes) // 4 for each in replies]
    granules = np.repeat(np.array([each.granule for each in replies], np.int64), counts)
    indexes = column("indexes", "<i8")
    order = np.argsort(granules * (indexes.max(initial=0) + 1) + indexes, kind="stable")
    values = [np.frombuffer(each.values, "<f8").reshape(layers, n) for each, n in zip(replies, counts, strict=True)]
    columns = granules, column("latitudes", "<i4"), column("longitudes", "<i4"), column("times", "<i8")
    return Rows._make(each.take(order, -1) for each in (*columns, np.concatenate([np.empty((layers, 0)), *values], 1)))


class Granules:
    """All of a swath's, numbered as one run of rows. Thread-safe."""

    def __init__(self, export: Export, listed: Sequence[Granule]) -> None:
        self._export, self._listed = export, listed
        self.counts = np.array([each.cells for each in listed], np.int64)
        self._ends = self.counts.cumsum()
        # Positions come with every read, and are mostly wanted next.
        self._latest: tuple[list[int], Rows] | None = None

    def read(self, rows: Indices, layers: Sequence[int]) -> tuple[Rows, Indices]:
        """The granules that have these rows, and where the rows are in those."""
        owners = self._ends.searchsorted(rows, "right")
        numbers = np.flatnonzero(np.bincount(owners.ravel(), minlength=len(self.counts)))
        if not layers and (latest := self._latest) and latest[0] == numbers.tolist():
            found = latest[1]
        else:
            found = fetch(self._export, window_of(), [self._listed[number] for number in numbers.tolist()], layers)
            if not np.array_equal(np.bincount(found.granules, minlength=len(numbers)), self.counts[numbers]):
                raise Error(
                    "UNKNOWN_SIZE",
                    f"The catalog has only estimates of the cells in some granules of '{self._export.dataset}', so they"
                    " cannot be numbered before they are read. Use store.rows(), which needs no numbers.",
                )
            self._latest = numbers.tolist(), found._replace(values=np.empty((0, 0)))
        shifts = np.zeros(len(self.counts), np.int64)
        shifts[numbers] = self._ends[numbers] - self.counts[numbers].cumsum()
        return found, rows - shifts[owners]

    def __reduce__(self) -> tuple[Any, ...]:
        return Granules, (self._export, self._listed)


@dataclass(frozen=True, eq=False)
class RowReader:
    """One variable, by row and by its levels."""

    granules: Granules
    first_layer: int
    levels: tuple[int, ...]

    dtype = np.dtype(np.float64)

    @property
    def shape(self) -> tuple[int, ...]:
        return int(self.granules.counts.sum()), *self.levels

    def read(self, indices: Sequence[Indices]) -> Values:
        asked = np.ravel_multi_index(tuple(indices[1:]), self.levels) if self.levels else np.zeros((), np.int64)
        layers, inverse = np.unique(asked, return_inverse=True)
        found, places = self.granules.read(indices[0], (self.first_layer + layers).tolist())
        return np.asarray(found.values[inverse.reshape(np.shape(asked)), places])


@dataclass(frozen=True, eq=False)
class CoordinateReader:
    """A swath's `time`, `lat` or `lon`."""

    granules: Granules
    name: str
    of: Shape
    dtype: np.dtype[Any]

    @property
    def shape(self) -> tuple[int, ...]:
        return (int(self.granules.counts.sum()),)

    def read(self, indices: Sequence[Indices]) -> NDArray[Any]:
        found, places = self.granules.read(indices[0], [])
        return found.coordinate(self.name, self.of, places)
