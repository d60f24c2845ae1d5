"""Opens each format as the same thing: named arrays of stored numbers, with attributes. Nothing is decoded here."""

import base64
import threading
from collections.abc import Callable
from contextlib import contextmanager
from dataclasses import dataclass

import h5py
import netCDF4
import numpy as np
import scipy.io
import zarr

from ..errors import Refused, require

# The NetCDF and HDF5 libraries are not thread-safe. Other users of them in this process should hold the lock too.
LIBRARY_LOCK = threading.RLock()


@dataclass(eq=False)
class Stored:
    path: str
    dimensions: tuple[str, ...]
    attributes: dict
    dtype: np.dtype
    load: Callable[[], np.ndarray]

    @property
    def name(self):
        return self.path.rsplit("/", 1)[-1]

    def text(self, attribute, default=""):
        value = self.attributes.get(attribute, default)
        return value.decode() if isinstance(value, bytes) else str(value)


@contextmanager
def open_variables(path, accumulation=None):
    """Yields the file's numeric variables, from all its groups."""
    try:
        with LIBRARY_LOCK, _open(path, accumulation) as variables:
            yield [variable for variable in variables if variable.dtype.kind in "iuf"]
    except (OSError, RuntimeError) as error:
        raise Refused(f"{path} is unreadable: {error}") from error


def _open(path, accumulation):
    if path.is_dir():
        return _zarr(path)
    with path.open("rb") as file:
        magic = file.read(4)
    if magic == b"GRIB":
        return _grib(path, accumulation)
    if magic in (b"CDF\x01", b"CDF\x02"):
        _require_whole(path)
    return _hdf5(path) if path.suffix.lower() in (".h5", ".hdf5", ".he5") else _netcdf(path)


def _require_whole(path):
    """netCDF4 reads zeros past the end of a truncated classic file; scipy notices."""
    try:
        with path.open("rb") as file:
            scipy.io.netcdf_file(file, mmap=False).close()
    except (ValueError, IndexError, TypeError) as error:
        raise Refused(f"{path} is truncated") from error


@contextmanager
def _netcdf(path):
    def walk(group):
        for variable in group.variables.values():
            variable.set_auto_maskandscale(False)
            name = f"{group.path}/{variable.name}".lstrip("/")
            yield Stored(name, variable.dimensions, variable.__dict__, np.dtype(variable.dtype), _loader(variable))
        for child in group.groups.values():
            yield from walk(child)

    with netCDF4.Dataset(path) as root:
        yield list(walk(root))


@contextmanager
def _hdf5(path):
    def visit(name, node):
        if isinstance(node, h5py.Dataset):
            named = node.attrs.get("DimensionNames")
            dimensions = named.decode().split(",") if named else [f"{i}:{n}" for i, n in enumerate(node.shape)]
            found.append(Stored(name, tuple(dimensions), dict(node.attrs), node.dtype, _loader(node)))

    found = []
    with h5py.File(path, "r") as root:
        root.visititems(visit)
        yield found


@contextmanager
def _zarr(path):
    def stored(name, array):
        attributes = dict(array.attrs)
        if array.metadata.zarr_format == 3:
            if isinstance(attributes.get("_FillValue"), str):  # how xarray writes a float
                attributes["_FillValue"] = np.frombuffer(base64.b64decode(attributes["_FillValue"]), "<f8")
            return Stored(name, tuple(array.metadata.dimension_names or ()), attributes, array.dtype, _loader(array))
        if array.metadata.fill_value is not None:
            attributes.setdefault("_FillValue", array.metadata.fill_value)
        return Stored(name, tuple(attributes["_ARRAY_DIMENSIONS"]), attributes, array.dtype, _loader(array))

    yield [stored(name, array) for name, array in zarr.open_group(path, mode="r").arrays()]


@contextmanager
def _grib(path, accumulation):
    """A regular grid's accumulations of one length, stamped at their end, in float32 as cfgrib gives them."""
    from cfgrib.messages import FileStream  # slow to load, and seldom needed

    def in_memory(name, dimensions, values, **attributes):
        return Stored(name, dimensions, attributes, values.dtype, lambda: values)

    require(accumulation, "choose an accumulation length")
    hours = accumulation / 3_600_000
    messages = [m for _, m in FileStream(str(path)).items() if m["endStep"] - m["startStep"] == hours]
    require(messages, "no accumulation has that length")
    first = messages[0]
    shape = first["Nj"], first["Ni"]
    date, time = str(first["dataDate"]), f"{first['dataTime']:04}"
    since = f"hours since {date[:4]}-{date[4:6]}-{date[6:]} {time[:2]}:{time[2:]}"
    bounds = np.array([[m["startStep"], m["endStep"]] for m in messages])
    values = np.array([np.reshape(m["values"], shape) for m in messages], np.float32)
    name = first["name"].lower().replace(" ", "_")
    fill = {"_FillValue": first["missingValue"]} if first["bitmapPresent"] else {}
    yield [
        in_memory("lat", ("lat",), np.reshape(first["latitudes"], shape)[:, 0], units="degrees_north"),
        in_memory("lon", ("lon",), np.reshape(first["longitudes"], shape)[0], units="degrees_east"),
        in_memory("time", ("time",), bounds[:, 1], units=since, bounds="bounds"),
        in_memory("bounds", ("time", "end"), bounds),
        in_memory(name, ("time", "lat", "lon"), values, units=first["units"], **fill),
    ]


def _loader(array):
    return lambda: np.asarray(array[...])
