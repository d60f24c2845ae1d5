"""GeoJSON regions, with edges straight in latitude and longitude and vertices in whole microdegrees."""

import json

import numpy as np

from ..errors import Refused, require
from .sphere import microdegrees


def read_regions(source, folder):
    """The source is GeoJSON, or a file's name. A region is a list of polygons, and a polygon a list of rings."""
    try:
        document = source if isinstance(source, dict) else json.loads((folder / source).read_text())
        features = [document] if document["type"] == "Feature" else document["features"]
        return [_polygons(feature["geometry"]) for feature in features]
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise Refused(f"{source} is not a GeoJSON file of features: {error}") from error


def contains(region, positions):
    inside = np.zeros(len(positions), bool)
    for outline, *holes in region:
        in_polygon = _in_ring(outline, positions)
        for hole in holes:
            in_polygon &= ~_in_ring(hole, positions)
        inside |= in_polygon
    return inside


def _polygons(geometry):
    require(geometry["type"] in ("Polygon", "MultiPolygon"), f"a {geometry['type']} has no inside")
    polygons = [geometry["coordinates"]] if geometry["type"] == "Polygon" else geometry["coordinates"]
    return [[_ring(corners) for corners in polygon] for polygon in polygons]


def _ring(corners: list[list[float]]) -> np.ndarray:
    ring = microdegrees(corners)[:, :2].astype(np.int64)
    spans = abs(ring[:, 0] - np.roll(ring[:, 0], 1))
    require(not ((spans > 180_000_000) & (spans < 360_000_000)).any(), "an edge may go either way round")
    return ring


def _in_ring(ring, positions):
    """Counts the edges to the west. One that the point is on counts too, which gives the point to its east side."""
    x, y = positions.longitude, positions.latitude
    inside = np.zeros(len(positions), bool)
    for ends in zip(ring, np.roll(ring, -1, axis=0), strict=True):
        (x0, y0), (x1, y1) = sorted(ends, key=lambda vertex: vertex[1])
        is_beside = np.where(y == 90_000_000, (y0 < y) & (y <= y1), (y0 <= y) & (y < y1))
        inside ^= is_beside & ((x - x0) * (y1 - y0) >= (y - y0) * (x1 - x0))
    return inside
