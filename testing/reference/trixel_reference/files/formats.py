"""Opens each format as the same thing: named arrays of stored numbers, with attributes. Nothing is decoded here."""

import base64
import threading
from contextlib import contextmanager, nullcontext

import h5py
import netCDF4
import numpy as np
import scipy.io
import zarr

from ..errors import Refused
from .attribute_dates import group_attributes
from .conventions import in_cf_terms
from .grib import grib_variables, is_grib
from .stored import Stored
from .unwritten import without_unwritten

# The NetCDF and HDF5 libraries are not thread-safe. Other users of them in this process should hold the lock too.
LIBRARY_LOCK = threading.RLock()


@contextmanager
def open_file(path, accumulation=None, packing=None):
    """Yields the file's numeric variables; its other variables; and its global attributes."""
    try:
        with LIBRARY_LOCK, _open(path, accumulation) as variables:
            groups = {"": {}} if is_grib(path) else group_attributes(path)
            numeric = [variable for variable in variables if variable.dtype.kind in "iuf"]
            numeric = [in_cf_terms(variable, groups, packing) for variable in numeric]
            yield numeric, [variable for variable in variables if variable.dtype.kind not in "iuf"], groups[""]
    except (OSError, RuntimeError) as error:
        raise Refused(f"{path} is unreadable: {error}") from error


def _open(path, accumulation):
    if path.is_dir():
        return _zarr(path)
    with path.open("rb") as file:
        magic = file.read(4)
    if is_grib(path):
        return nullcontext(grib_variables(path, accumulation))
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
            yield Stored(
                name,
                variable.dimensions,
                variable.__dict__,
                np.dtype(variable.dtype),
                _netcdf_loader(path, variable),
                is_netcdf=True,
            )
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
            found.append(
                Stored(
                    name,
                    tuple(dimensions),
                    dict(node.attrs),
                    node.dtype,
                    lambda: without_unwritten(np.asarray(node[...]), node),
                )
            )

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
            dimensions = tuple(array.metadata.dimension_names or ())
        else:
            dimensions = tuple(attributes["_ARRAY_DIMENSIONS"])
            if array.metadata.fill_value not in (None, 0, 1):
                attributes.setdefault("_FillValue", array.metadata.fill_value)
        return Stored(name, dimensions, attributes, array.dtype, _loader(array), zarr_fill=array.metadata.fill_value)

    yield [stored(name, array) for name, array in zarr.open_group(path, mode="r").arrays()]


def _netcdf_loader(path, variable):
    def load():
        stored = np.asarray(variable[...])
        if not variable.group().data_model.startswith("NETCDF4"):
            return stored
        with h5py.File(path, "r", locking=False) as root:
            group = root[variable.group().path]
            return without_unwritten(stored, group.get(f"_nc4_non_coord_{variable.name}") or group[variable.name])

    return load


def _loader(array):
    return lambda: np.asarray(array[...])
