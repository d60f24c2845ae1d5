"""What attributes other than CF's say of a variable's values, by the section "Values" of docs/datasets.md."""

import re
from dataclasses import replace

import numpy as np

from ..errors import Refused, require

_MISSING = ("fillvalue", "missingvalue", "codemissingvalue", "nodata", "nodatavalue", "badvalue", "badvaluescaled")
_SPELLINGS = {"units": "units", "unit": "units", "validrange": "valid_range"}
_SPELLINGS |= {"validmin": "valid_min", "validmax": "valid_max"}
_AMBIGUOUS_SCALES = ("scale", "scaling", "scalingfactor", "factor", "slope", "gain")
_AMBIGUOUS_SCALES += ("radiancescales", "reflectancescales")
_MODIS_ATMOSPHERE = {"slopeandoffsetusage", "geolocationpointer", "cellalongswathsampling", "derivedfromleveldataset"}
_GPM_NO_RAIN = -1111.1
_HDF4 = {"calibratednt", "scalefactorerr", "hdfeosversion"}


def in_cf_terms(variable, groups):
    """A variable whose attributes are ambiguous comes back with a `refusal`."""
    try:
        restated = _restated(variable, {_letters(name) for attributes in groups.values() for name in attributes})
        return _with_calendar(restated, groups[""])
    except Refused as refusal:
        return replace(variable, refusal=str(refusal))


def integrated(units):
    """The units of a rate or flux, once it has been accumulated over time."""
    if units.startswith("W "):
        return "J" + units[1:]
    if units in ("N m-2", "N m**-2"):
        return units + " s"
    return units.removesuffix(" s-1").removesuffix(" s**-1").removesuffix("/s")


def _with_calendar(variable, global_attributes):
    if "calendar" in variable.attributes or " since " not in variable.text("units").lower():
        return variable
    name = variable.attributes.get("calendar_type", global_attributes.get("calendar", ""))
    name = (name.decode() if isinstance(name, bytes) else str(name)).lower().replace("thirty_day_months", "360_day")
    is_default = name in ("", "standard", "gregorian")
    return variable if is_default else replace(variable, attributes=variable.attributes | {"calendar": name})


def _restated(variable, file_marks):
    foreign = {_letters(name): value for name, value in variable.attributes.items()}
    attributes = {name: foreign[spelling] for spelling, name in _SPELLINGS.items() if spelling in foreign}
    attributes |= variable.attributes
    subtracted = 0.0
    if not {"scale_factor", "add_offset"} & set(attributes):
        attributes |= _foreign_packing(variable, foreign)
    elif _number(foreign, "addoffset", 0) or _number(foreign, "scalefactor", 1) >= 100:
        marks = set() if "orig_scale_factor" in attributes else file_marks | set(foreign)
        if marks & _MODIS_ATMOSPHERE:
            subtracted = _number(foreign, "addoffset", 0)
            attributes = {"scale_factor": 1.0} | attributes | {"add_offset": -0.0}
        else:
            require(not marks & _HDF4, "HDF4's products unpack in different ways")

    missing = [_numbers(value) for name, value in variable.attributes.items() if _letters(name) in _MISSING]
    no_echo = _number(foreign, "undetect", None)
    if no_echo is not None and no_echo * attributes.get("scale_factor", 1) + attributes.get("add_offset", 0):
        missing.append(np.array([no_echo]))
    if "CodeMissingValue" in attributes and re.search("(^|[/_])CSF[/_]", variable.path):
        missing.append(np.array([_GPM_NO_RAIN]))
    if variable.text("GRIB_stepType") == "accum":
        attributes["units"] = integrated(variable.text("units"))
    return replace(variable, attributes=attributes, missing=tuple(missing), subtracted=subtracted)


def _foreign_packing(variable, foreign):
    if "gain" in foreign and "offset" in variable.attributes:
        return {"scale_factor": _number(foreign, "gain", 1), "add_offset": _number(foreign, "offset", 0)}
    require(not re.match(r"dataset\d+/(data|quality)\d+/", variable.path), "ODIM's bins have no positions")
    is_integer = variable.dtype.kind != "f"
    if is_integer or "scalefactor" in foreign:
        require(not any(_number(foreign, name, 0) for name in ("offset", "addoffset", "intercept")), "a foreign offset")
    if is_integer:
        require(all(_number(foreign, name, 1) == 1 for name in _AMBIGUOUS_SCALES), "a foreign scale")
    scale = _number(foreign, "scalefactor", 1)
    return {} if scale == 1 else {"scale_factor": scale}


def _letters(name):
    return re.sub("[^a-z]", "", name.lower())


def _numbers(value):
    """Numbers keep their type, so that large integers stay exact. Text counts if it is a number."""
    array = np.ravel(value)
    try:
        return array if array.dtype.kind in "iuf" else array.astype(np.float64)
    except ValueError:
        return np.array([])


def _number(attributes, name, default):
    return next(map(float, _numbers(attributes.get(name, []))), default)
