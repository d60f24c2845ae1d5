"""Writes small CF NetCDF files."""

from dataclasses import dataclass, field

import netCDF4
import numpy as np

from trixel_reference.files.formats import LIBRARY_LOCK

HOURS = "hours since 2016-01-01 00:00:00"


@dataclass
class Stored:
    """Numbers exactly as they go into the file. Dimensions default to those of the cells."""

    values: np.ndarray
    attributes: dict = field(default_factory=dict)
    dimensions: tuple[str, ...] | None = None


def write_grid(
    path, lat, lon, times, variables, *, units=HOURS, calendar="standard", bounds=None, cell_bounds=(), **layout
):
    """Rectilinear if lat and lon are 1-D, else curvilinear; timeless if times is None. Values are (time, y, x)."""
    y, x = (("lat",), ("lon",)) if np.ndim(lat) == 1 else (("y", "x"), ("y", "x"))
    dimensions = tuple(dict.fromkeys(y + x))
    coordinates = _positions(lat, y, lon, x)
    if times is not None:
        dimensions = ("time", *dimensions)
        coordinates["time"] = _time(times, ("time",), units, calendar)
    if bounds is not None:
        coordinates["time"].attributes["bounds"] = "time_bounds"
        coordinates["time_bounds"] = Stored(np.asarray(bounds, np.float64), {}, ("time", "end"))
    for name, pairs in dict(cell_bounds).items():
        coordinates[name].attributes["bounds"] = f"{name}_bnds"
        coordinates[f"{name}_bnds"] = Stored(_floats(pairs), {}, (name, "end"))
    return _write(path, coordinates, variables, dimensions, **layout)


def write_swath(path, lat, lon, times, variables, *, units=HOURS, calendar="standard", **layout):
    """A track if lat and lon are 1-D. Times are given for each scan or for each cell."""
    dimensions = ("scan", "pixel")[: np.ndim(lat)]
    coordinates = _positions(lat, dimensions, lon, dimensions)
    coordinates["time"] = _time(times, dimensions[: np.ndim(times)], units, calendar)
    return _write(path, coordinates, variables, dimensions, **layout)


def _positions(lat, lat_dimensions, lon, lon_dimensions):
    return {
        "lat": Stored(_floats(lat), {"units": "degrees_north", "standard_name": "latitude"}, lat_dimensions),
        "lon": Stored(_floats(lon), {"units": "degrees_east", "standard_name": "longitude"}, lon_dimensions),
    }


def _time(times, dimensions, units, calendar):
    return Stored(_floats(times), {"units": units, "calendar": calendar, "standard_name": "time"}, dimensions)


def _floats(values):
    values = np.asarray(values)
    return values if values.dtype.kind == "f" else values.astype(np.float64)


def _write(path, coordinates, variables, dimensions, *, format="NETCDF4", order=None, levels=None):
    """`order` lists the dimensions in the order to store them; `levels` gives further dimensions' coordinates."""
    auxiliary = " ".join(
        name for name in ("time", "lat", "lon") if name in coordinates and coordinates[name].dimensions != (name,)
    )
    coordinates |= {name: Stored(np.asarray(values), {}, (name,)) for name, values in (levels or {}).items()}
    path.parent.mkdir(parents=True, exist_ok=True)
    with LIBRARY_LOCK, netCDF4.Dataset(path, "w", format=format) as file:
        file.Conventions = "CF-1.8"
        for name, stored in coordinates.items():
            _add(file, name, stored.values, stored.dimensions, stored.attributes)
        for name, stored in variables.items():
            stored = stored if isinstance(stored, Stored) else Stored(np.asarray(stored))
            given = stored.dimensions or dimensions
            wanted = [name for name in order or given if name in given]
            values = stored.values.transpose([given.index(name) for name in wanted])
            _add(file, name, values, wanted, stored.attributes | ({"coordinates": auxiliary} if auxiliary else {}))
    return path


def _add(file, name, values, dimensions, attributes):
    for dimension, size in zip(dimensions, values.shape, strict=True):
        if dimension not in file.dimensions:
            file.createDimension(dimension, size)
    variable = file.createVariable(name, values.dtype, dimensions, zlib=True, fill_value=attributes.get("_FillValue"))
    variable.set_auto_maskandscale(False)
    variable.setncatts({key: value for key, value in attributes.items() if key != "_FillValue"})
    variable[...] = values
