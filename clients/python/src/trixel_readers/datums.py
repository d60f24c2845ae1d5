"""Moves positions from the datum of a CF grid mapping to WGS 84, for the class DatumShift."""

import base64
import functools
import json

import numpy as np
import pyproj

from trixel_readers.arrays import Unreadable


def shift(mapping: str, points: str) -> bytes:
    """`mapping` has the attributes, in JSON. The points are big-endian latitudes and longitudes, in turn."""
    north, east = np.frombuffer(base64.b64decode(points), ">f8").astype(float).reshape(-1, 2).T
    east, north = _transformer(mapping).transform(east, north)
    moved = np.column_stack([north, east])
    return np.where(np.isfinite(moved), moved, np.nan).astype(">f8").tobytes()


@functools.lru_cache(8)
def _transformer(mapping: str) -> pyproj.Transformer:
    try:
        crs = pyproj.CRS.from_cf(json.loads(mapping) | {"grid_mapping_name": "latitude_longitude"})
        crs = crs.sub_crs_list[0] if crs.sub_crs_list else crs
        own = crs.geodetic_crs
        if crs.is_bound:
            own = pyproj.crs.BoundCRS(own, crs.target_crs, crs.coordinate_operation)
        if own is None or own.prime_meridian is None or own.prime_meridian.longitude != 0:
            raise Unreadable("its grid mapping has a meridian of its own. Convert its positions to WGS 84")
        return pyproj.Transformer.from_crs(own, 4326, always_xy=True)
    except pyproj.exceptions.ProjError as failure:
        raise Unreadable(
            f"PROJ does not know the datum of its grid mapping ({failure!s:.200}). Give that a sound crs_wkt"
        ) from failure
