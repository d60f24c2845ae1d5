"""An array keeps the encoding of the file that it came from. Writing it by that must not change its values."""

import re
from typing import Any

import netCDF4
import numpy as np
import xarray as xr
from xarray.conventions import decode_cf_variable, encode_cf_variable

from trixel.ingest import marks, variables
from trixel.ingest.description import text_of

_NEUTRAL = {"scale_factor": 1.0, "add_offset": 0.0}
_ROUNDINGS = ("least_significant_digit", "significant_digits", "quantize_mode")
_RANGES = ("valid_range", "valid_min", "valid_max")
_MARK = re.compile("fillval(ues?)?|(code)?missingvalue|nodata(vals|values?)?|badvalue(scaled)?|undetect")
_LINKS = ("coordinates", "bounds", "grid_mapping")


def keep_values(variable: xr.Variable, *, roughly: bool) -> None:
    """Changes the variable's encoding and attributes, so that the reader finds in its file just the values that it has.

    `roughly` keeps a packing that merely changes their last digits: a sample is only asked about, and an axis must give
    its own file's grid.
    """
    variable.encoding = {key: value for key, value in variable.encoding.items() if key not in _ROUNDINGS}
    if variable.dtype.kind in "iuf":
        _apply_missing_value(variable)
        _apply_marks_that_would_be_lost(variable)
    if variable.encoding.get("_FillValue") is not None:
        # xarray writes only one of the two marks.
        variable.encoding.pop("missing_value", None)
    if variable.dtype.kind in "iuf" and not ((roughly or _is_unpacked_alike(variable)) and _survives(variable)):
        if packing := {key: variable.encoding[key] for key in _NEUTRAL if key in variable.encoding}:
            _apply_marks(variable)
            variable.attrs = _in_terms_of_values(variable, packing)
        variable.encoding = {key: value for key, value in variable.encoding.items() if key in _LINKS}
    elif variable.dtype.kind == "M" and variable.encoding.get("dtype") == np.float32 and not _survives(variable):
        variable.encoding["dtype"] = np.dtype(np.float64)


def _is_unpacked_alike(variable: xr.Variable) -> bool:
    """The reader unpacks in float64, and xarray in the type of the packing."""
    packing = [variable.encoding[key] for key in _NEUTRAL if key in variable.encoding]
    return all(np.asarray(each).dtype == variable.dtype == np.float64 for each in packing)


def _survives(variable: xr.Variable) -> bool:
    """Values may have been changed since they were read, or joined to those of a file with another encoding."""
    said = [variable.encoding.get(key) for key in ("_FillValue", "missing_value", "_Unsigned", *_NEUTRAL)]
    is_plain = all(each is None or str(each) == "nan" for each in said)
    if is_plain and variable.encoding.get("dtype", variable.dtype) == variable.dtype:
        return True
    try:
        read_back = decode_cf_variable("", encode_cf_variable(variable), decode_timedelta=False)
    except (OverflowError, ValueError):
        return False
    return xr.DataArray(read_back).equals(xr.DataArray(variable.to_base_variable()))


def _unpacked(numbers: Any, variable: xr.Variable) -> Any:
    how = {key: variable.encoding[key] for key in (*_NEUTRAL, "_Unsigned") if key in variable.encoding}
    stored = np.ravel(numbers)
    if (dtype := np.dtype(variable.encoding.get("dtype", variable.dtype))).kind != "f":
        stored = stored[np.abs(stored) < 256.0**dtype.itemsize].astype(np.int64)
    return decode_cf_variable("", xr.Variable("number", stored.astype(dtype), how)).values


def _numbers_in(mark: Any) -> Any:
    return np.array(re.findall(r"[-+]?\.?\d[\d.]*(?:[eE][-+]?\d+)?", text_of(mark)), np.float64)


def _apply_missing_value(variable: xr.Variable) -> None:
    if has_unapplied_mark(variable) and not isinstance(variable, xr.IndexVariable):
        array = xr.DataArray(variable)
        variable.data = array.where(
            ~array.isin(_unpacked(_numbers_in(variable.encoding["missing_value"]), variable))
        ).data


def _apply_marks_that_would_be_lost(variable: xr.Variable) -> None:
    """The file keeps a lone mark of floats that are not packed, and the reader then finds it in either precision."""
    is_kept = variable.encoding.keys().isdisjoint({"missing_value", *_NEUTRAL})
    if not (is_kept or isinstance(variable, xr.IndexVariable)) and (left := marks.left_in(variable)).size:
        array = xr.DataArray(variable)
        variable.data = array.where(~array.isin(left)).data


def has_unapplied_mark(array: xr.Variable | xr.DataArray) -> bool:
    """xarray takes every `missing_value` for applied, though it matches neither text nor the unsigned."""
    mark = array.encoding.get("missing_value", 0)
    return isinstance(mark, str) or ("_Unsigned" in array.encoding and bool(np.any(np.less(mark, 0))))


def _apply_marks(variable: xr.Variable) -> None:
    """Masks the cells that the reader would, by marks for packed numbers that xarray passes over."""
    stated = {key: _numbers_in(value) for key, value in variable.attrs.items() if _MARK.fullmatch(_letters_of(key))}
    # That no rain was detected is a measurement.
    hidden = [v for key in stated for v in _unpacked(stated[key], variable) if v or _letters_of(key) != "undetect"]
    dtype = np.dtype(variable.encoding.get("dtype", variable.dtype))
    if dtype.itemsize > 1 and not {"_FillValue", *_RANGES} & {*variable.encoding, *variable.attrs}:
        hidden += [*_unpacked(netCDF4.default_fillvals[dtype.str[1:]], variable)]
    if hidden and not isinstance(variable, xr.IndexVariable):
        array = xr.DataArray(variable)
        variable.data = (array := array.where(~array.isin(hidden))).data
        # The attributes stay, as part of the description, unless they would now mark sound values.
        variable.attrs = {k: v for k, v in variable.attrs.items() if k not in stated or not array.isin(stated[k]).any()}


def _in_terms_of_values(variable: xr.Variable, packing: dict[str, Any]) -> dict[Any, Any]:
    """Its attributes, in which a range was stated for the packed numbers."""
    attributes = {key: value for key, value in variable.attrs.items() if key not in _RANGES}
    for key, value in attributes.items():
        if re.fullmatch("valid(range|min|max)", _letters_of(key)) and np.asarray(value).dtype.kind in "iu":
            attributes[key] = _unpacked(value, variable)
    ends = zip(_RANGES[1:], variables.valid_range(variable), strict=True)
    return attributes | {key: end for key, end in ends if np.isfinite(end)} | {key: _NEUTRAL[key] for key in packing}


def _letters_of(name: object) -> str:
    return re.sub("[^a-z]", "", str(name).lower())
