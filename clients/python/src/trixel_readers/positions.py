"""The latitudes and longitudes of cells on a map, from pyproj."""

import functools
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np
import pyproj

from trixel_readers.arrays import EAST, NORTH, Array, Box, Numbers, Unreadable

# About 5 m. PROJ's shift from a datum so near to WGS 84 depends on its version, and a grid's positions must not.
_SAME_DATUM_DEGREES = 5e-5
# In the map's units. PROJ's inverses err by a metre or so at most, and one that wraps or clamps by far more.
_ROUND_TRIP_ERROR = 10
_THREAD_COUNT = min(8, os.cpu_count() or 1)
_THREADS = ThreadPoolExecutor(_THREAD_COUNT)


class Placement(NamedTuple):
    """The affine map from a column and a row, counted from the first cell's outer corner, to x and y."""

    x_per_column: float
    x_per_row: float
    x: float
    y_per_column: float
    y_per_row: float
    y: float

    def centres(self, rows: Numbers, columns: Numbers) -> tuple[Numbers, Numbers]:
        return (
            self.x_per_column * (columns + 0.5) + self.x_per_row * (rows + 0.5) + self.x,
            self.y_per_column * (columns + 0.5) + self.y_per_row * (rows + 0.5) + self.y,
        )


class Locator:
    """Places the points of a map whose x runs over `extent`. A point off the Earth gets NaN for its latitude.

    Many inverse projections wrap or clamp such a point onto the Earth. Projected again, it lands elsewhere.
    """

    def __init__(self, crs: pyproj.CRS, target: pyproj.CRS, extent: tuple[float, float]) -> None:
        self._to_target = pyproj.Transformer.from_crs(crs, target, always_xy=True)
        # A shift of datum is left out of the round trip, since PROJ may choose another for the way back.
        self._crs = (crs.is_bound and crs.source_crs) or crs
        self._to_own = pyproj.Transformer.from_crs(self._crs, self._crs.geodetic_crs, always_xy=True)
        self._extent = extent

    def locate(self, x: Numbers, y: Numbers) -> tuple[Numbers, Numbers]:
        """The latitudes and longitudes of a block of rows and columns."""
        east, north = in_threads(self._to_target.transform, x, y)
        # What is off the Earth reaches to the edge of the plane, so a block with a sound outline has none of it.
        outline = (np.hstack([each[0], each[-1], each[:, 0], each[:, -1]]) for each in (x, y))
        return north if self._are_on_earth(*outline).all() else np.where(self._are_on_earth(x, y), north, np.nan), east

    def _are_on_earth(self, x: Numbers, y: Numbers) -> Numbers:
        if not self._crs.is_projected:
            # The latitudes about a rotated pole end at 90 degrees too.
            return np.asarray((abs(y) <= 90) | (not self._crs.is_derived))
        project = functools.partial(self._to_own.transform, direction="INVERSE")
        east, north = in_threads(self._to_own.transform, x, y)
        back_x, back_y = in_threads(project, east, north)
        with np.errstate(invalid="ignore"):
            is_same_x, is_same_y = (abs(error) <= _ROUND_TRIP_ERROR for error in (back_x - x, back_y - y))
            if (wraps := is_same_y & ~is_same_x & ((back_x < self._extent[0]) | (back_x > self._extent[1]))).any():
                # A cylinder has no edge, so its map may run on past 180 degrees, to places that it has nowhere else.
                low, high = (project(east[wraps], np.full(wraps.sum(), latitude))[0] for latitude in (0.0, 60.0))
                is_same_x[wraps] = abs(low - high) < 1e-3
        return np.asarray(is_same_x & is_same_y)


def of_map(
    crs: pyproj.CRS, placement: Placement, shape: tuple[int, int], dimensions: tuple[str, str], suffix: str = ""
) -> list[Array]:
    """Two axes if the map's rows are parallels and its columns meridians, and otherwise two arrays of its shape."""
    rows, columns = np.arange(shape[0]), np.arange(shape[1])
    target = datum_for(crs, *placement.centres(rows[[shape[0] // 2]], columns[[shape[1] // 2]]))
    names = f"latitude{suffix}", f"longitude{suffix}"
    if crs.equals(target, ignore_axis_order=True) and placement.x_per_row == placement.y_per_column == 0:
        return [
            Array.of(names[0], dimensions[:1], placement.centres(rows, columns[:1])[1], NORTH),
            Array.of(names[1], dimensions[1:], placement.centres(rows[:1], columns)[0], EAST),
        ]
    corners, _ = placement.centres(np.array([[-0.5], [shape[0] - 0.5]]), np.array([-0.5, shape[1] - 0.5]))
    locator = Locator(crs, target, (corners.min(), corners.max()))

    @functools.lru_cache(4)
    def locate(top: int, bottom: int, left: int, right: int) -> tuple[Numbers, Numbers]:
        return locator.locate(*placement.centres(rows[top:bottom, None], columns[None, left:right]))

    def read(which: int, box: Box) -> Numbers:
        return locate(box[0].start, box[0].stop, box[1].start, box[1].stop)[which]

    return [
        Array(names[which], dimensions, shape, np.dtype(np.float64), functools.partial(read, which), dict(attributes))
        for which, attributes in enumerate([NORTH, EAST])
    ]


def in_threads(function: Callable[..., Any], *arguments: Numbers) -> list[Numbers]:
    """Applies one of pyproj's functions of points, which release the interpreter's lock."""
    parts = _THREADS.map(function, *(np.array_split(each.ravel(), _THREAD_COUNT) for each in arguments))
    return [np.hstack(result).reshape(arguments[0].shape) for result in zip(*parts, strict=True)]


def datum_for(crs: pyproj.CRS, x: Numbers, y: Numbers) -> pyproj.CRS:
    own, wgs84 = crs.geodetic_crs, pyproj.CRS(4326)
    if own is None or not own.is_geographic:
        raise Unreadable(f"its coordinate system, {crs.name}, is not tied to the Earth. Give it one that is")
    there, here = (pyproj.Transformer.from_crs(crs, each, always_xy=True).transform(x, y) for each in (own, wgs84))
    return own if np.allclose(there, here, rtol=0, atol=_SAME_DATUM_DEGREES) else wgs84
