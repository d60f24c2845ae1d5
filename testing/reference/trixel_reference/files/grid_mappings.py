"""Positions from a CF grid mapping, by PROJ; and the positions that are not the cells'."""

import re
from typing import Any

import numpy as np

from ..errors import require
from .signs import says
from .stored import Stored
from .values import decode

_CYLINDERS = {"mercator", "lambert_cylindrical_equal_area"}
_COMPUTED = _CYLINDERS | {"geostationary", "lambert_conformal_conic", "albers_conical_equal_area", "sinusoidal"}
_COMPUTED |= {"polar_stereographic", "stereographic", "lambert_azimuthal_equal_area", "azimuthal_equidistant"}
_COMPUTED |= {"orthographic"}
_ROTATED = "rotated_latitude_longitude"
_TIME_OR_LEVEL = re.compile("time|lev|layer|depth|height|altitude|pressure", re.IGNORECASE)
_PLATFORM = re.compile(r"(?<![a-z])((sub)?sat(ellite)?|spacecraft|sc|platform|sub_?point|ssp|nadir)(?![a-z])")


def projected_positions(variables, texts):
    """Latitude and longitude, or None unless some variable has a grid mapping and no positions of its own."""
    by_name = {v.name: v for v in variables + texts}
    for variable in variables:
        mapping = by_name.get(variable.text("grid_mapping").split(":")[0])
        axes = {_map_axis(by_name[name]): by_name[name] for name in variable.dimensions if name in by_name}
        if mapping and {"x", "y"} <= set(axes):
            dimensions = (axes["y"].name, axes["x"].name)
            if any(v.text("units") == "degrees_north" and set(v.dimensions) == set(dimensions) for v in variables):
                return None
            longitudes, latitudes = _inverse(mapping.attributes, axes["x"], axes["y"])
            return [Stored.in_memory("", dimensions, degrees) for degrees in (latitudes, longitudes)]
    return None


def require_cell_positions(variables, latitude, longitude, time_dimensions, *, were_named):
    """Refuses a map's axes, and the position of a platform that sees cells elsewhere."""
    for position in (latitude, longitude):
        require(not _is_map_axis(position), f"{position.name} is an axis of a map")
        require(not re.fullmatch("k?m|rad.*", position.text("units")), f"{position.name} is not in degrees")
    own = {*latitude.dimensions, *longitude.dimensions}
    names = {v.name for v in variables}
    across = {v.name for v in variables if _is_map_axis(v)} | (
        {"range"} if "azimuth" in names and len(own) < 2 else set()
    )
    is_platform = len(own) < 2 and _PLATFORM.search(f"{latitude.name} {latitude.text('long_name')}".lower())
    if not were_named and len(latitude.dimensions) == len(longitude.dimensions) == 1 and len(own) == 2:
        require(
            not any(v.text("grid_mapping_name").startswith("rotated") for v in variables), "the axes may be rotated"
        )
    for variable in variables:
        further = set(variable.dimensions) - own - set(time_dimensions)
        sideways = {name for name in further if not _TIME_OR_LEVEL.search(name)}
        if own <= set(variable.dimensions) and variable.dimensions != (variable.name,):
            require(not further & across, f"{latitude.name} is only the platform's position")
            is_image = not own and len(sideways) > 1 and latitude.name not in variable.text("coordinates").split()
            require(were_named or not (is_image or (is_platform and sideways)), "that may be the platform's position")


def require_true_positions(variable, others, latitude, *, were_named):
    """Refuses longitudes from another meridian, and nominal axes in place of the positions that a variable lists."""
    by_name = {v.name: v for v in others}
    mapping = by_name.get(variable.text("grid_mapping").split(":")[0].rpartition("/")[2])
    if mapping and mapping.text("grid_mapping_name") == "latitude_longitude":
        require(not float(mapping.attributes.get("longitude_of_prime_meridian", 0)), "its meridian is not Greenwich")
    listed = [name.rpartition("/")[2] for name in variable.text("coordinates").replace(",", " ").split()]
    lacks_latitude = any("lat" in name.lower() and name not in by_name for name in listed)
    require(were_named or not (lacks_latitude and says(latitude, "nominal")), f"{latitude.name} is only nominal")


def _is_map_axis(variable):
    is_rotated = re.fullmatch("s?rl(at|on)", variable.name) or "rotated" in variable.text("long_name").lower()
    is_rotated = is_rotated and variable.dimensions == (variable.name,)
    return bool(is_rotated or re.fullmatch("projection_[xy]_.*|grid_l(at|ong)itude", variable.text("standard_name")))


def _map_axis(axis):
    if _is_map_axis(axis):
        return "y" if re.search("lat|_y_", axis.text("standard_name") or axis.name) else "x"
    return None if axis.text("standard_name") else (axis.text("axis") or axis.name).lower()


def _inverse(attributes, x, y):
    import pyproj  # slow to load, and seldom needed

    name = attributes.get("grid_mapping_name", "")
    wkt = attributes.get("crs_wkt", attributes.get("spatial_ref", ""))
    metres = {"km": 1000, "rad": attributes.get("perspective_point_height")}
    points = np.meshgrid(*(decode(axis) * metres.get(axis.text("units"), 1) for axis in (x, y)))
    if "PROJC" in wkt and name != "geostationary":
        crs = pyproj.CRS(wkt)
    else:
        unused = {"crs_wkt", "spatial_ref", "inverse_flattening" if "semi_minor_axis" in attributes else None}
        crs = pyproj.CRS.from_cf(
            {key: np.asarray(value).tolist() for key, value in attributes.items() if key not in unused}
        )
        _require_enough(name, attributes, crs.ellipsoid)
    true = crs.source_crs if name == _ROTATED else crs.geodetic_crs
    transformer = pyproj.Transformer.from_crs(crs, true, always_xy=True)
    longitudes, latitudes = transformer.transform(*points)
    with np.errstate(invalid="ignore"):
        back_x, back_y = transformer.transform(longitudes, latitudes, direction="INVERSE")
        half = np.ptp(points[0]) / max(1, points[0].shape[1] - 1) / 2
        is_nowhere_else = (back_x < points[0].min() - half) | (back_x > points[0].max() + half)
        is_same_x = (abs(back_x - points[0]) <= 10) | (is_nowhere_else & (name in _CYLINDERS))
        is_on_earth = abs(points[1]) <= 90 if name == _ROTATED else is_same_x & (abs(back_y - points[1]) <= 10)
    return longitudes, np.where(is_on_earth, latitudes, np.nan)


def _require_enough(name: str, attributes: dict[str, Any], earth: Any) -> None:
    """Refuses a mapping without WKT whose attributes leave its positions in doubt."""
    if name == _ROTATED:
        require(abs(attributes["grid_north_pole_latitude"]) < 90, "programs differ on such a pole")
        return
    require({"earth_radius", "semi_major_axis"} & set(attributes), "the mapping gives no figure of the Earth")
    is_scaled = attributes.get("scale_factor_at_projection_origin", 1) != 1
    may_be_scaled = name.endswith(("stereographic", "geostationary")) or name in _CYLINDERS
    require(may_be_scaled or not is_scaled, f"{name} is not computed to scale")
    axes = earth.semi_major_metre, earth.semi_minor_metre
    is_like_utm = axes[0] == axes[1] or np.allclose(axes, (6378137, 6356752.314), rtol=0, atol=0.5)
    require(name in _COMPUTED or (name == "transverse_mercator" and is_like_utm), f"{name} is not computed")
