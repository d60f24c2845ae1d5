"""GeoJSON regions, with edges straight in latitude and longitude and vertices in whole microdegrees."""

import json

import numpy as np

from ..errors import Refused, require
from .sphere import microdegrees


def read_regions(path):
    """A region is a list of polygons, and a polygon a list of rings."""
    try:
        document = json.loads(path.read_text())
        features = [document] if document["type"] == "Feature" else document["features"]
        return [_polygons(feature["geometry"]) for feature in features]
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise Refused(f"{path} is not a GeoJSON file of features: {error}") from error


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
    return [[microdegrees(ring)[:, :2].astype(np.int64) for ring in polygon] for polygon in polygons]


def _in_ring(ring, positions):
    """Counts the edges to the west. One that the point is on counts too, which gives the point to its east side."""
    x, y = positions.longitude, positions.latitude
    inside = np.zeros(len(positions), bool)
    for ends in zip(ring, np.roll(ring, -1, axis=0), strict=True):
        (x0, y0), (x1, y1) = sorted(ends, key=lambda vertex: vertex[1])
        inside ^= (y0 <= y) & (y < y1) & ((x - x0) * (y1 - y0) >= (y - y0) * (x1 - x0))
    return inside
