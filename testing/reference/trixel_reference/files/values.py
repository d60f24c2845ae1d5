"""From stored numbers to float64 values, with NaN for missing."""

from dataclasses import replace

import netCDF4
import numpy as np

from .packings import integer_type, numbers, valid_ends
from .stored import Stored

DEFAULT_FLOAT_FILL = 9.9692099683868690e36


def decode(variable):
    stored = variable.load()
    stored = stored.astype(stored.dtype.newbyteorder("="))
    if stored.dtype.kind != "f":
        stored = stored.view(integer_type(variable.attributes, stored.dtype))
    with np.errstate(all="ignore"):
        values = stored.astype(np.float64) - variable.subtracted
        if "scale_factor" in variable.attributes:
            values = values * _number(variable.attributes["scale_factor"])
        if "add_offset" in variable.attributes:
            values = values + _number(variable.attributes["add_offset"])
        missing = _marked_missing(stored, variable) | _out_of_range(stored, values, variable.attributes)
        return np.where(missing | ~np.isfinite(values), np.nan, values)


def with_doubtful_marks(variable: Stored) -> Stored:
    """Its flags mean missing, and on packed integers a `missing_value` that is a float means an unpacked value."""
    attributes, missing = variable.attributes, variable.missing
    own = numbers(attributes.get("missing_value", []))
    if variable.dtype.kind != "f" and own.dtype.kind == "f" and {"scale_factor", "add_offset"} & set(attributes):
        packed = (own - _number(attributes.get("add_offset", 0))) / _number(attributes.get("scale_factor", 1))
        missing = (*(marks[~np.isin(marks, own)] for marks in missing), np.rint(packed))
    return replace(variable, missing=(*missing, numbers(attributes.get("flag_values", []))))


def _marked_missing(stored, variable):
    missing = np.zeros(stored.shape, bool)
    for marks in variable.missing:
        count = 256**stored.itemsize
        fitting = marks if stored.dtype.kind == "f" else marks[(marks >= -count // 2) & (marks < count)]
        missing |= _equals_in_either_precision(stored, fitting)
    if stored.dtype.kind == "f" and np.isnan(numbers(variable.attributes.get("_FillValue", []))).all():
        missing |= _equals_in_either_precision(stored, DEFAULT_FLOAT_FILL)
    elif variable.is_netcdf and stored.itemsize > 1 and "_FillValue" not in variable.attributes:
        missing |= np.isin(stored, _default_fill(variable, stored.dtype))
    return missing


def _equals_in_either_precision(stored: np.ndarray, marks: np.ndarray | float) -> np.ndarray:
    """A float64 also equals a mark that was rounded to float32, and the shortest decimal of a mark that is one."""
    wanted = list(np.ravel(marks).astype(stored.dtype))
    for mark in wanted.copy() if stored.dtype == np.float64 else ():
        if np.finfo(np.float32).tiny <= abs(single := np.float32(mark)) < np.inf:
            wanted.append(np.float64(str(single)) if single == mark else np.float64(single))
    return np.isin(stored, np.array(wanted, stored.dtype))


def _default_fill(variable: Stored, dtype: np.dtype) -> np.ndarray:
    """Of integers. It is empty if the flags include it, or a valid range that ends on its side."""
    attributes, code = variable.attributes, variable.dtype.str[1:]
    fill = np.array([netCDF4.default_fillvals[code]], code).view(dtype)
    flags, masks = (numbers(attributes.get(name, [])).astype(dtype) for name in ("flag_values", "flag_masks"))
    value = fill * _number(attributes.get("scale_factor", 1)) + _number(attributes.get("add_offset", 0))
    is_bounded = any(ends[int(fill[0] > 0)] is not None for ends in valid_ends(attributes, dtype))
    is_valid = is_bounded and not _out_of_range(fill, value, attributes)[0]
    return fill[:0] if is_valid or fill[0] in flags or not fill[0] & ~np.bitwise_or.reduce(masks) else fill


def _out_of_range(stored, values, attributes):
    of_stored, of_values = valid_ends(attributes, stored.dtype)
    spare = abs(_number(attributes.get("scale_factor", 1))) / 100
    outside = np.zeros(stored.shape, bool)
    for end, unpacked_end, beyond in zip(of_stored, of_values, (np.less, np.greater), strict=True):
        if unpacked_end is not None:
            outside |= beyond(values, np.float64(unpacked_end) + (spare if beyond is np.greater else -spare))
        elif end is not None and stored.dtype.kind == "f":
            outside |= beyond(stored, end.astype(stored.dtype)) & ~_equals_in_either_precision(stored, end)
        elif end is not None and np.iinfo(stored.dtype).min <= end <= np.iinfo(stored.dtype).max:
            outside |= beyond(stored, end)
    return outside


def _number(attribute):
    return np.float64(np.ravel(attribute)[0])
