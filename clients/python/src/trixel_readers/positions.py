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


def of_map(
    crs: pyproj.CRS, placement: Placement, shape: tuple[int, int], dimensions: tuple[str, str], suffix: str = ""
) -> list[Array]:
    """Two axes if the map's rows are parallels and its columns meridians, and otherwise two arrays of its shape."""
    rows, columns = np.arange(shape[0]), np.arange(shape[1])
    target = _datum_for(crs, *placement.centres(rows[[shape[0] // 2]], columns[[shape[1] // 2]]))
    names = f"latitude{suffix}", f"longitude{suffix}"
    if crs.equals(target, ignore_axis_order=True) and placement.x_per_row == placement.y_per_column == 0:
        return [
            Array.of(names[0], dimensions[:1], placement.centres(rows, columns[:1])[1], NORTH),
            Array.of(names[1], dimensions[1:], placement.centres(rows[:1], columns)[0], EAST),
        ]
    # PROJ would wrap the corners of a sinusoidal map, which are off the Earth, round to its other side.
    is_sinusoidal = "Sinusoidal" in crs.to_wkt()
    transformer = pyproj.Transformer.from_crs(crs, target, always_xy=True, force_over=is_sinusoidal)

    @functools.lru_cache(4)
    def locate(top: int, bottom: int, left: int, right: int) -> tuple[Numbers, Numbers]:
        x, y = placement.centres(rows[top:bottom, None], columns[None, left:right])
        east, north = in_threads(transformer.transform, x, y)
        return np.where(is_sinusoidal & (np.abs(east) > 180), np.nan, north), east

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


def _datum_for(crs: pyproj.CRS, x: Numbers, y: Numbers) -> pyproj.CRS:
    own, wgs84 = crs.geodetic_crs, pyproj.CRS(4326)
    if own is None or not own.is_geographic:
        raise Unreadable(f"its coordinate system, {crs.name}, is not tied to the Earth. Give it one that is")
    there, here = (pyproj.Transformer.from_crs(crs, each, always_xy=True).transform(x, y) for each in (own, wgs84))
    return own if np.allclose(there, here, rtol=0, atol=_SAME_DATUM_DEGREES) else wgs84
