"""HDF-EOS's structural metadata, which names the fields' dimensions and places its grids on the Earth."""

import functools
import math
import re
from collections.abc import Mapping
from typing import Any

import pvl
import pyproj

from trixel_readers import positions
from trixel_readers.arrays import Array, Unreadable, identifier

_ELLIPSOIDS = {0: "clrk66", 8: "GRS80", 12: "WGS84"}
_RADII = {19: 6370997.0, 20: 6371228.0, 21: 6371007.181}


def objects(metadata: str, kind: str) -> dict[str, Mapping[str, Any]]:
    """Each "Swath" or "Grid", by its name."""
    if f"{kind}Name" not in metadata:
        return {}
    return {each[f"{kind}Name"]: each for each in _parse(metadata)[f"{kind}Structure"].values()}


def fields(owner: Mapping[str, Any]) -> dict[str, tuple[str, ...]]:
    """The dimensions of each field of a swath or a grid."""
    return {
        each[f"{kind}Name"]: tuple(each["DimList"])
        for kind in ("GeoField", "DataField")
        for each in owner.get(kind, {}).values()
    }


def dimension(name: str, owner: str, owner_count: int) -> str:
    """Each swath and grid has dimensions of its own, often under the same names."""
    return identifier(f"{name}_{owner}" if owner and owner_count > 1 else name)


def place(grid: Mapping[str, Any], arrays: list[Array], owner_count: int) -> list[Array]:
    """Returns the grid's positions, and makes the arrays that lie along it list them."""
    name = grid["GridName"]
    plane = dimension("YDim", name, owner_count), dimension("XDim", name, owner_count)
    own = [array for array in arrays if set(plane) <= set(array.dimensions)]
    try:
        suffix = identifier(f"_{name}") if owner_count > 1 else ""
        found = positions.of_map(_crs(grid), _placement(grid), (grid["YDim"], grid["XDim"]), plane, suffix)
    except Unreadable as refusal:
        for array in own:
            array.refusal = f"{refusal}. Convert it to GeoTIFF, with `gdal_translate` for example"
        return []
    for array in own:
        array.attributes["coordinates"] = " ".join(each.name for each in found)
    return found


def name_apart(arrays: list[Array], metadata: str) -> None:
    """Adds its swath's or grid's name to each field whose own name another has too."""
    suffixes = [identifier(f"_{owner}") for owner in re.findall(r'\b(?:Swath|Grid)Name\s*=\s*"([^"]*)"', metadata)]
    by_name: dict[str, list[Array]] = {}
    for array in arrays:
        by_name.setdefault(array.name, []).append(array)
    for name, namesakes in by_name.items():
        if len(namesakes) > 1:
            namesakes[-1].attributes["/former_name"] = name
            for array in namesakes:
                array.name += max(filter("".join(array.dimensions).endswith, suffixes), key=len, default="")


@functools.lru_cache(16)
def _parse(metadata: str) -> Any:
    return pvl.loads(metadata)


def _projection(grid: Mapping[str, Any]) -> str:
    return str(grid["Projection"]).removeprefix("HE5_").removeprefix("GCTP_")


def _placement(grid: Mapping[str, Any]) -> positions.Placement:
    if not grid.get("GridOrigin", "UL").endswith("UL"):
        raise Unreadable(f"its grid's origin is {grid['GridOrigin']}, which products mean in different ways")
    first, last = grid["UpperLeftPointMtrs"], grid["LowerRightMtrs"]
    if "DEFAULT" in (first, last):
        raise Unreadable("its grid does not state its corners")
    corners = [*first, *last]
    # Some products write plain degrees, which as packed ones would make a grid of a few hundred metres.
    if _projection(grid) == "GEO" and max(map(abs, corners)) > 360:
        corners = [_degrees(corner) for corner in corners]
    left, top, right, bottom = corners
    across, down = (right - left) / grid["XDim"], (bottom - top) / grid["YDim"]
    shift = 0.5 if grid.get("PixelRegistration", "").endswith("CORNER") else 0
    return positions.Placement(across, 0, left - shift * across, 0, down, top - shift * down)


def _crs(grid: Mapping[str, Any]) -> pyproj.CRS:
    """From the parameters of the General Cartographic Transformation Package."""
    kind, given = _projection(grid), [*grid.get("ProjParams", []), *[0] * 8]
    if kind == "GEO":
        return pyproj.CRS(4326)
    if kind == "UTM" and grid.get("ZoneCode"):
        zone = {"proj": "utm", "zone": abs(grid["ZoneCode"]), "south": grid["ZoneCode"] < 0}
        return pyproj.CRS(zone | _earth(0, 0, grid.get("SphereCode", 0)))
    first, second, longitude, latitude = map(_degrees, given[2:6])
    projections: dict[str, dict[str, Any]] = {
        "SNSOID": {"proj": "sinu"},
        "PS": {"proj": "stere", "lat_0": math.copysign(90, latitude), "lat_ts": latitude},
        "LAMAZ": {"proj": "laea", "lat_0": latitude},
        "CEA": {"proj": "cea", "lat_ts": latitude},
        "ALBERS": {"proj": "aea", "lat_0": latitude, "lat_1": first, "lat_2": second},
        "LAMCC": {"proj": "lcc", "lat_0": latitude, "lat_1": first, "lat_2": second},
    }
    if kind not in projections:
        raise Unreadable(f"its grid's projection, {kind}, is not understood")
    origin = {"lon_0": longitude, "x_0": given[6], "y_0": given[7]}
    return pyproj.CRS(projections[kind] | origin | _earth(given[0], abs(given[1]), grid.get("SphereCode", 0)))


def _earth(major: float, minor: float, code: int) -> dict[str, Any]:
    if major > 0:
        return {"R": major} if minor == 0 else {"a": major, "b" if minor > 1 else "es": minor}
    if code not in _RADII and code not in _ELLIPSOIDS:
        raise Unreadable(f"its grid's figure of the Earth, number {code}, is not understood")
    return {"R": _RADII[code]} if code in _RADII else {"ellps": _ELLIPSOIDS[code]}


def _degrees(packed: float) -> float:
    """From DDDMMMSSS.SS."""
    degrees, rest = divmod(abs(packed), 1_000_000)
    return math.copysign(degrees + rest // 1000 / 60 + rest % 1000 / 3600, packed)
