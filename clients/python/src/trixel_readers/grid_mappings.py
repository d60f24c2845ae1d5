"""Places a row of a CF grid mapping's cells, for the class ProjRows."""

import base64
import functools

import numpy as np
import pyproj

from trixel_readers import positions
from trixel_readers.arrays import Unreadable


def place(crs: str, in_feet: bool, middle: list[float], extent: list[float], eastings: str, northing: float) -> bytes:
    """The eastings are big-endian, and so are the latitudes and longitudes that it gives in turn."""
    x = np.frombuffer(base64.b64decode(eastings), ">f8").astype(float)[None]
    north, east = _locator(crs, in_feet, *middle, *extent).locate(x, np.full_like(x, northing))
    return np.stack([north, east], axis=-1).astype(">f8").tobytes()


@functools.lru_cache(8)
def _locator(text: str, in_feet: bool, x: float, y: float, west: float, east: float) -> positions.Locator:
    try:
        crs = pyproj.CRS(text).to_2d()
        unit = crs.axis_info[0].unit_name
        if not crs.is_projected or not ("foot" in unit.lower() if in_feet else unit == "metre"):
            raise Unreadable(f"its axes are not in the unit of its grid mapping, the {unit}. Correct their units")
        return positions.Locator(crs, positions.datum_for(crs, np.array([x]), np.array([y])), (west, east))
    except pyproj.exceptions.ProjError as failure:
        raise Unreadable(
            f"PROJ does not know its grid mapping ({failure!s:.200}). Give that a sound crs_wkt"
        ) from failure
