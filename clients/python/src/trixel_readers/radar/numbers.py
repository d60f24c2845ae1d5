"""What a radar's stored numbers mean, by their marks, packing and units."""

import math
import re
from typing import Any

import netCDF4
import numpy as np
import xarray as xr

from trixel_readers.arrays import Numbers, Unreadable, text

PACKING = ("scale_factor", "add_offset", "_Unsigned", "valid_range", "valid_min", "valid_max")
MARKS = ("_FillValue", "missing_value", "_Undetect")

_SILENT = r"(1|-|none|unknown|(unit|dimension)less)?$"
_DEGREES = {r"deg\w*[_ ](w(est)?|s(outh)?)$": -1.0, "rad": 180 / math.pi, f"(decimal.)?deg|°|{_SILENT}": 1.0}
_METRES = {r"km\b|kilomet": 1000.0, r"f(ee|oo)?t\b": 0.3048, rf"m(?![a-z])|met(er|re)|m\.?a?\.?m?sl|{_SILENT}": 1.0}
_ANGLES = ("azimuth", "elevation", "azimuth_deg", "elevation_deg", "latitude", "longitude")
_LENGTHS = ("range", "range_m", "altitude")
_TIMES = ("time", "time_us")
# Beyond two turns, a number is a flag such as -9999.
_MAX_DEGREES = 720


def unpacked(array: xr.DataArray) -> Numbers:
    stored, given = array.values, array.attrs
    counts = stored.view(f"u{stored.itemsize}") if text(given.get("_Unsigned")) == "true" else stored
    values: Numbers = counts.astype(np.float64)
    values *= float(given.get("scale_factor", 1))
    values += float(given.get("add_offset", 0))
    for mark in set(MARKS) & {key for key in given if given[key] is not None}:
        numbers = np.asarray(given[mark])
        is_marked = np.isin(stored, numbers[numbers == numbers].astype(stored.dtype))
        values[is_marked & ((mark != "_Undetect") | (values != 0))] = np.nan
    return values


def default_fill(dtype: np.dtype[Any]) -> Any:
    """NetCDF's. Bytes have none that counts."""
    return netCDF4.default_fillvals.get(dtype.str[1:]) if dtype.itemsize > 1 else None


def metres(array: xr.DataArray) -> Numbers:
    return np.asarray(_written(array) * _factor(array, _METRES, "metres"))


def plain_geometry(data: xr.Dataset) -> dict[str, xr.Variable]:
    """Those arrays of angles, lengths and times whose stored numbers are not plain degrees, metres or times."""
    plain = {}
    for name in (*_ANGLES, *_LENGTHS, *_TIMES):
        if name not in data.variables or data[name].dtype.kind not in "iuf":
            continue
        array = data[name]
        if name in _ANGLES:
            values, units = _degrees(array), "degrees"
        elif name in _LENGTHS:
            values, units = metres(array), "meters"
        else:
            values, units = _written(array), array.attrs.get("units", "")
        if not np.array_equal(values, array.values, equal_nan=True):
            rest = {key: value for key, value in array.attrs.items() if key not in PACKING + MARKS}
            plain[name] = xr.Variable(array.dims, values, rest | {"units": units})
    return plain


def _written(array: xr.DataArray) -> Numbers:
    # xarray gives every float a fill of NaN, and leaves the default one where it found it.
    has_fill = not np.isnan(array.attrs.get("_FillValue", np.nan)).all()
    return unpacked(array if has_fill else array.assign_attrs(_FillValue=default_fill(array.dtype)))


def _degrees(array: xr.DataArray) -> Numbers:
    values = _written(array) * _factor(array, _DEGREES, "degrees")
    return np.where(abs(values) > _MAX_DEGREES, np.nan, values)


def _factor(array: xr.DataArray, factors: dict[str, float], wanted: str) -> float:
    units = text(array.attrs.get("units", "")).strip()
    for pattern, factor in factors.items():
        if re.match(pattern, units, re.IGNORECASE):
            return factor
    raise Unreadable(f"its {array.name} is in '{units}'. Convert that to {wanted}, and give it those units")
