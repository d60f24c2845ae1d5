"""Where a grid's cells are, and in which order its file had them."""

import threading
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from trixel.cells.export import WORLD, Export, window_of
from trixel.cells.selection import Indices
from trixel.query.area import HALF_TURN, MICRO, POLE, TURN
from trixel.result.header import Values

_NO_POSITION = -(2**31)


def degrees_east(microdegrees: NDArray[Any], first: int | None) -> Values:
    """As the file labelled them, if that is known."""
    first = -HALF_TURN if first is None else first
    return np.asarray((first + (microdegrees.astype(np.int64) - first) % TURN) / MICRO)


def _region(south: int, north: int, west: int, east: int) -> tuple[int, ...]:
    """From edges that are included."""
    return min(south, POLE - 1), min(north + 1, POLE), west, east + 1


@dataclass(frozen=True, eq=False)
class Axes:
    """A rectilinear grid. `orders` has, for `lat` and `lon` unless it lacks them, the stored index of each label."""

    latitudes: Indices
    longitudes: Indices
    orders: dict[str, Indices]

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(map(len, self.orders.values()))

    @property
    def stored_shape(self) -> tuple[int, int]:
        return len(self.latitudes), len(self.longitudes)

    def stored(self, indices: Sequence[Indices], zero: Indices) -> tuple[Indices, Indices]:
        found = {name: order[each] for (name, order), each in zip(self.orders.items(), indices, strict=True)}
        return found.get("lat", zero), found.get("lon", zero)

    def region_of(self, rows: Indices, columns: Indices) -> tuple[int, ...]:
        south, north = self.latitudes[[rows.min(), rows.max()]]
        west, east = self.longitudes[[columns.min(), columns.max()]]
        return WORLD if (east + 1 - west) % TURN == 0 else _region(south, north, west, east)


class Curves:
    """A curvilinear grid. Its positions are stored with its cells, so they are fetched, once, when they are needed."""

    def __init__(self, export: Export, shape: tuple[int, int], step: int | None) -> None:
        self.shape = self.stored_shape = shape
        self._export, self._step = export, step
        self._lock = threading.Lock()
        self._known: NDArray[np.int32] | None = None

    def stored(self, indices: Sequence[Indices], zero: Indices) -> tuple[Indices, Indices]:
        return indices[0], indices[1]

    def region_of(self, rows: Indices, columns: Indices) -> tuple[int, ...]:
        north, east = self.microdegrees()[:, rows, columns].astype(np.int64)
        if not (is_placed := north != _NO_POSITION).any():
            return _region(0, 0, 0, 0)
        north, east = north[is_placed], east[is_placed]
        narrowest = min(east, east % TURN, key=np.ptp)
        return _region(north.min(), north.max(), east[narrowest.argmin()], east[narrowest.argmax()])

    def microdegrees(self) -> NDArray[np.int32]:
        """Latitudes and longitudes, by row and column."""
        with self._lock:
            if self._known is None:
                self._known = self._fetched()
            return self._known

    def _fetched(self) -> NDArray[np.int32]:
        found = np.full((2, *self.shape), _NO_POSITION, np.int32)
        for part in [] if self._step is None else self._export.rows(window_of((self._step, self._step + 1)), [], []):
            places = [np.frombuffer(each, "<i4") for each in (part.latitudes, part.longitudes)]
            found.reshape(2, -1)[:, np.frombuffer(part.indexes, "<i8")] = places
        return found

    def __reduce__(self) -> tuple[Any, ...]:
        return _shared_curves, (self._export, self.shape, self._step)


@lru_cache(4)
def _shared_curves(export: Export, shape: tuple[int, int], step: int | None) -> Curves:
    """Dask's processes unpickle an array again for each task."""
    return Curves(export, shape, step)


Positions: TypeAlias = Axes | Curves


@dataclass(frozen=True, eq=False)
class CurveReader:
    """A curvilinear grid's `lat` or `lon`."""

    curves: Curves
    name: str
    first_longitude: int | None

    dtype = np.dtype(np.float64)

    @property
    def shape(self) -> tuple[int, ...]:
        return self.curves.shape

    def read(self, indices: Sequence[Indices]) -> Values:
        north, east = self.curves.microdegrees()[:, indices[0], indices[1]]
        degrees = north / MICRO if self.name == "lat" else degrees_east(east, self.first_longitude)
        return np.where(north == _NO_POSITION, np.nan, degrees)
