"""What some of NASA's products mean, and their files do not say."""

import re
from collections.abc import Mapping
from typing import Any

import numpy as np

from trixel_readers.arrays import EAST, NORTH, Array, text

_SHORT_NAME = re.compile(r'\bOBJECT\s*=\s*SHORTNAME\b[^"]*"(\w+)"')
_TRMM_MISSING = {"float32": -9999.9, "float64": -9999.9, "int32": -9999, "int16": -9999, "int8": -99}


def restate_packing(arrays: list[Array], of_file: Mapping[str, Any]) -> None:
    """The land products of MODIS and VIIRS use CF's names by several rules. `orig_scale_factor` marks CF's own."""
    found = _SHORT_NAME.search(text(of_file.get("CoreMetadata.0", "")))
    product = found[1] if found else text(of_file.get("ShortName", ""))
    for array in arrays:
        if "scale_factor" not in array.attributes or np.asarray(array.attributes["scale_factor"]).dtype.kind in "SU":
            continue
        scale, offset = (float(np.ravel(array.attributes.get(name, 0))[0]) for name in ("scale_factor", "add_offset"))
        is_index, is_reflectance = re.match("(M[OY]D|VNP|VJ1)13", product), re.match("M[OY]D09", product)
        if offset == 0 and ((is_index and scale > 1) or (is_reflectance and scale >= 100)):
            array.attributes |= {"scale_factor": 1 / scale, "orig_scale_factor": scale}
        elif re.match("M[OY]D[12]1", product):
            array.attributes["orig_scale_factor"] = scale


def declare_unsigned(arrays: list[Array]) -> None:
    """MODIS stores its flags as signed bytes, with the range 0 to 255, which then reads as 0 to -1."""
    for array in arrays:
        if array.dtype == np.int8 and np.array_equal(array.attributes.get("valid_range", ()), [0, -1]):
            array.attributes |= {"_Unsigned": "true", "valid_range": np.array([0, -1], np.int8)}


def place_trmm_grid(arrays: list[Array], of_file: Mapping[str, Any]) -> list[Array]:
    """Returns the axes that the attribute GridHeader describes, and declares the arrays' marks for missing values."""
    header = dict(re.findall(r"(\w+)=([^;]*);", text(of_file.get("GridHeader", ""))))
    if (header.get("Registration"), header.get("Origin")) != ("CENTER", "SOUTHWEST"):
        return []
    for array in arrays:
        array.attributes.setdefault("missing_value", _TRMM_MISSING.get(array.dtype.name))

    def axis(name: str, low: str, high: str, resolution: str, attributes: Mapping[str, str]) -> Array:
        first, last = float(header[f"{low}BoundingCoordinate"]), float(header[f"{high}BoundingCoordinate"])
        step = float(header[resolution])
        return Array.of(name, (name,), first + step * (np.arange(round((last - first) / step)) + 0.5), attributes)

    return [
        axis("nlat", "South", "North", "LatitudeResolution", NORTH),
        axis("nlon", "West", "East", "LongitudeResolution", EAST),
    ]
