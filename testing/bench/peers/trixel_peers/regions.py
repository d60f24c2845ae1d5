"""Polygons that tile most of the globe with ragged borders, as districts or catchments do, and the cells in each."""

import json
import math

import numba
import numpy as np

from .data import FINE

SOUTH, NORTH, WEST, EAST = -80_000_000, 80_000_000, -179_000_000, 179_000_000
# Along each side of the globe, shared among its polygons.
CORNERS = 500
ORIGIN_LATITUDE, ORIGIN_LONGITUDE, STEP = int(FINE.latitudes[0]), int(FINE.longitudes[0]), FINE.step


def outlines(count: int) -> np.ndarray:
    """By polygon and corner, the longitude and latitude in microdegrees. The count must be a square."""
    across = math.isqrt(count)
    side = CORNERS // across
    shares = np.stack(np.meshgrid(*[np.arange(across * side + 1)] * 2), axis=-1)
    shares = (shares + np.random.default_rng(count).uniform(-0.4, 0.4, shares.shape)) / (across * side)
    points = (shares * (EAST - WEST, NORTH - SOUTH) + (WEST, SOUTH)).astype("i8")
    squares = (points[y * side :, x * side :][: side + 1, : side + 1] for y in range(across) for x in range(across))
    return np.array([np.concatenate([s[0, :-1], s[:-1, -1], s[-1, :0:-1], s[::-1, 0]]) for s in squares])


def geojson(count: int) -> str:
    polygons = ({"type": "Polygon", "coordinates": [(ring / 1e6).tolist()]} for ring in outlines(count))
    features = [{"type": "Feature", "properties": {}, "geometry": polygon} for polygon in polygons]
    return json.dumps({"type": "FeatureCollection", "features": features}, separators=(",", ":"))


def labels(count: int) -> np.ndarray:
    """The polygon that each cell of the fine grid lies in, or -1."""
    changes = np.zeros(FINE.shape, "i4")
    _mark_edges(outlines(count), changes)
    return changes.cumsum(axis=1, dtype="i4") - 1


@numba.njit
def _mark_edges(rings: np.ndarray, changes: np.ndarray) -> None:
    """The rings run anticlockwise. A centre on an edge belongs to the side east of it, or north if it is level."""
    for number, ring in enumerate(rings):
        for corner in range(len(ring) - 1):
            rises = ring[corner + 1, 1] > ring[corner, 1]
            (x0, y0), (x1, y1) = (ring[corner], ring[corner + 1]) if rises else (ring[corner + 1], ring[corner])
            for row in range(-((ORIGIN_LATITUDE - y0) // STEP), -((ORIGIN_LATITUDE - y1) // STEP)):
                scaled = (x0 - ORIGIN_LONGITUDE) * (y1 - y0) + (ORIGIN_LATITUDE + row * STEP - y0) * (x1 - x0)
                changes[row, -(-scaled // (STEP * (y1 - y0)))] += -(number + 1) if rises else number + 1
