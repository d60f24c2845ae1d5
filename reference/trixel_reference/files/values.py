"""From stored numbers to float64 values, with NaN for missing."""

import numpy as np

DEFAULT_FLOAT_FILL = 9.9692099683868690e36


def decode(variable):
    stored = variable.load()
    stored = stored.astype(stored.dtype.newbyteorder("="))
    if stored.dtype.kind == "i" and variable.text("_Unsigned").lower() == "true":
        stored = stored.view(f"u{stored.dtype.itemsize}")
    with np.errstate(all="ignore"):
        values = stored.astype(np.float64)
        if "scale_factor" in variable.attributes:
            values = values * _number(variable.attributes["scale_factor"])
        if "add_offset" in variable.attributes:
            values = values + _number(variable.attributes["add_offset"])
        return np.where(_marked_missing(stored, variable.attributes) | ~np.isfinite(values), np.nan, values)


def _marked_missing(stored, attributes):
    def marks(name):
        return np.ravel(attributes.get(name, [])).astype(stored.dtype)

    missing = np.isin(stored, marks("_FillValue")) | np.isin(stored, marks("missing_value"))
    if stored.dtype.kind == "f" and "_FillValue" not in attributes:
        missing |= stored == stored.dtype.type(DEFAULT_FLOAT_FILL)
    for least in [*marks("valid_range")[:1], *marks("valid_min")]:
        missing |= stored < least
    for greatest in [*marks("valid_range")[1:], *marks("valid_max")]:
        missing |= stored > greatest
    return missing


def _number(attribute):
    return np.float64(np.ravel(attribute)[0])
