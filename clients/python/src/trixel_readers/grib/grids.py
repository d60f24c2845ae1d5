"""The shape and the positions of a field's grid."""

from dataclasses import dataclass, field

import eccodes
import numpy as np

from trixel_readers.arrays import EAST, NORTH, Array, Numbers, Unreadable
from trixel_readers.grib.keys import Keys

_WESTWARD, _NORTHWARD, _BY_COLUMN, _ALTERNATING, _STAGGERED = 0x80, 0x40, 0x20, 0x10, 0x0F
_PROJECTED = {"lambert", "lambert_lam", "polar_stereographic", "mercator", "lambert_azimuthal_equal_area"}
_MAX_POINTS = 1 << 28

# An archive's files share a grid, whose positions cost more than a field's values.
_last_positions: dict[str, list[Numbers]] = {}


@dataclass
class Grid:
    """Its dimensions are in the order in which the values are stored."""

    suffix: str
    dimensions: tuple[str, ...]
    shape: tuple[int, ...]
    positions: list[Array] = field(default_factory=list)
    alternates: bool = False
    refusal: str = ""

    def arrange(self, values: Numbers) -> Numbers:
        values = values.reshape(self.shape)
        if self.alternates:
            values[1::2] = values[1::2, ::-1]
        return values


def grid_of(keys: Keys, suffix: str) -> Grid:
    """The suffix tells its dimensions and positions from those of the file's other grids."""
    kind, scanning, points = keys.text("gridType"), keys.get("scanningMode"), keys["numberOfDataPoints"]
    if not 0 < points <= _MAX_POINTS:
        raise Unreadable(f"its grid of {points} points is damaged, or too large")
    grid = Grid(suffix, (f"point{suffix}",), (points,))
    if keys.get("Ni") * keys.get("Nj") == points:
        order = -1 if scanning & _BY_COLUMN else 1
        plane = f"y{suffix}", f"x{suffix}"
        grid = Grid(suffix, plane[::order], (keys["Nj"], keys["Ni"])[::order], [], bool(scanning & _ALTERNATING))
    names = f"latitude{suffix}", f"longitude{suffix}"
    if scanning & _STAGGERED or (scanning & _ALTERNATING and len(grid.shape) == 1):
        grid.refusal = f"its points are staggered (scanning mode {scanning}). Regrid it, with wgrib2 for example"
    elif kind in ("regular_ll", "regular_gg") and len(grid.shape) == 2:
        north, east = _axes(keys)
        grid.positions = [Array.of(names[0], plane[:1], north, NORTH), Array.of(names[1], plane[1:], east, EAST)]
    else:
        try:
            north, east = (each.reshape(grid.shape) for each in _remembered_points(keys))
            grid.positions = [
                Array.of(names[0], grid.dimensions, north, NORTH),
                Array.of(names[1], grid.dimensions, east, EAST),
            ]
        except eccodes.CodesInternalError:
            grid.refusal = _no_positions(kind)
    return grid


def _no_positions(kind: str) -> str:
    if kind.endswith("sh"):
        return "it holds spherical harmonics, and not cells. Put it on a grid, with `cdo sp2gp` for example"
    return (
        f"its grid, of the type {kind}, does not say where its points lie. Add the model's fields of geographical"
        " latitude and longitude (ICON's CLAT and CLON) to the file with `cat`, or regrid it with CDO"
    )


def _axes(keys: Keys) -> tuple[Numbers, Numbers]:
    """From the corners, since the stated increments are rounded."""
    west, east = (keys.real(f"longitudeOf{end}GridPointInDegrees") for end in ("First", "Last"))
    turn = -360 if keys["scanningMode"] & _WESTWARD else 360
    longitudes = _spaced(west, east + turn if (east - west) * turn <= 0 else east, keys["Ni"])
    first, last = (keys.real(f"latitudeOf{end}GridPointInDegrees") for end in ("First", "Last"))
    if keys.text("gridType") == "regular_gg":
        return np.sort(keys.array("distinctLatitudes"))[:: 1 if first < last else -1], longitudes
    return _spaced(first, last, keys["Nj"]), longitudes


def _spaced(first: float, last: float, count: int) -> Numbers:
    return first + (last - first) * np.arange(count) / max(1, count - 1)


def _remembered_points(keys: Keys) -> list[Numbers]:
    digest = keys.text("md5GridSection") + keys.text("shapeOfTheEarth")
    if digest not in _last_positions:
        _last_positions.clear()
        _last_positions[digest] = _points(keys)
    return _last_positions[digest]


def _points(keys: Keys) -> list[Numbers]:
    """ecCodes lays out a projected grid from the south-west, and a view from the north-west, however it is scanned."""
    kind, scanning = keys.text("gridType"), keys.get("scanningMode")
    if kind == "space_view":
        rows = _view_from_space(keys)
    elif kind in _PROJECTED and (scanning & ~_ALTERNATING != _NORTHWARD or keys.get("earthIsOblate")):
        rows = _projected(keys)
    else:
        return [keys.array("latitudes"), keys.array("longitudes")]
    return [each.T if scanning & _BY_COLUMN else each for each in rows]


def _view_from_space(keys: Keys) -> list[Numbers]:
    north, east = (keys.array(key).reshape(keys["Nj"], keys["Ni"]) for key in ("latitudes", "longitudes"))
    # ecCodes puts what is off the Earth at 0, 0. A pixel that does lie there has neighbours that do not.
    is_off = (north == 0) & (east == 0)
    is_off[:, 1:-1] &= is_off[:, :-2] | is_off[:, 2:]
    north[is_off] = np.nan
    scanning = keys["scanningMode"]
    return [each[:: -1 if scanning & _NORTHWARD else 1, :: -1 if scanning & _WESTWARD else 1] for each in (north, east)]


def _projected(keys: Keys) -> list[Numbers]:
    import pyproj  # It takes a tenth of a second, and most files do without it.

    definition = keys.text("projString")
    if "+proj=stere" in definition and "+lat_0=-90" in definition:
        # PROJ takes the pole from this sign, which GRIB often leaves out.
        definition = definition.replace("+lat_ts=-", "+lat_ts=").replace("+lat_ts=", "+lat_ts=-")
    projection = pyproj.Proj(definition)
    x, y = projection(keys.real("longitudeOfFirstGridPointInDegrees"), keys.real("latitudeOfFirstGridPointInDegrees"))
    if "xDirectionGridLengthInMetres" in keys:
        lengths = "xDirectionGridLengthInMetres", "yDirectionGridLengthInMetres"
    else:
        lengths = ("DxInMetres", "DyInMetres") if "DxInMetres" in keys else ("DiInMetres", "DjInMetres")
    across = keys.real(lengths[0]) * (-1 if keys["scanningMode"] & _WESTWARD else 1)
    up = keys.real(lengths[1]) * (1 if keys["scanningMode"] & _NORTHWARD else -1)
    eastings, northings = np.meshgrid(x + across * np.arange(keys["Ni"]), y + up * np.arange(keys["Nj"]))
    east, north = projection(eastings, northings, inverse=True)
    return [north, east]
