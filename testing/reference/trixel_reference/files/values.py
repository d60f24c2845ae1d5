"""From stored numbers to float64 values, with NaN for missing."""

import numpy as np

from .packings import integer_type, valid_ends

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


def _marked_missing(stored, variable):
    missing = np.zeros(stored.shape, bool)
    for marks in variable.missing:
        count = 256**stored.itemsize
        fitting = marks if stored.dtype.kind == "f" else marks[(marks >= -count // 2) & (marks < count)]
        missing |= np.isin(stored, fitting.astype(stored.dtype))
    if stored.dtype.kind == "f" and "_FillValue" not in variable.attributes:
        missing |= stored == stored.dtype.type(DEFAULT_FLOAT_FILL)
    return missing


def _out_of_range(stored, values, attributes):
    of_stored, of_values = valid_ends(attributes, stored.dtype)
    outside = np.zeros(stored.shape, bool)
    for end, unpacked_end, beyond in zip(of_stored, of_values, (np.less, np.greater), strict=True):
        if unpacked_end is not None:
            outside |= beyond(values, np.float64(unpacked_end))
        elif end is not None and stored.dtype.kind == "f":
            outside |= beyond(stored, end.astype(stored.dtype))
        elif end is not None and np.iinfo(stored.dtype).min <= end <= np.iinfo(stored.dtype).max:
            outside |= beyond(stored, end)
    return outside


def _number(attribute):
    return np.float64(np.ravel(attribute)[0])
