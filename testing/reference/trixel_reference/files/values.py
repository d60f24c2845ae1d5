"""From stored numbers to float64 values, with NaN for missing."""

import numpy as np

DEFAULT_FLOAT_FILL = 9.9692099683868690e36


def decode(variable):
    stored = variable.load()
    stored = stored.astype(stored.dtype.newbyteorder("="))
    if stored.dtype.kind == "i" and variable.text("_Unsigned").lower() == "true":
        stored = stored.view(f"u{stored.dtype.itemsize}")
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
        missing |= np.isin(stored, marks.astype(stored.dtype))
    if stored.dtype.kind == "f" and "_FillValue" not in variable.attributes:
        missing |= stored == stored.dtype.type(DEFAULT_FLOAT_FILL)
    return missing


def _out_of_range(stored, values, attributes):
    is_packed_integer = stored.dtype.kind != "f" and {"scale_factor", "add_offset"} & set(attributes)
    if np.size(attributes.get("valid_range", [])) == 2:
        ends = np.ravel(attributes["valid_range"])
    else:
        ends = [next(iter(np.ravel(attributes.get(name, []))), None) for name in ("valid_min", "valid_max")]
    outside = np.zeros(stored.shape, bool)
    for end, beyond in zip(ends, (np.less, np.greater), strict=True):
        if end is not None and is_packed_integer and end.dtype.kind == "f":
            outside |= beyond(values, np.float64(end))
        elif end is not None:
            outside |= beyond(stored, end.astype(stored.dtype))
    return outside


def _number(attribute):
    return np.float64(np.ravel(attribute)[0])
