"""What attributes other than CF's say of a variable's values, by the section "Values" of docs/reference/files.md."""

import re
from dataclasses import replace

import numpy as np

from ..errors import Refused, require
from . import packings
from .packings import numbers

_MISSING = ("fillvalue", "missingvalue", "codemissingvalue", "nodata", "nodatavalue", "badvalue", "badvaluescaled")
_SPELLINGS = {"units": "units", "unit": "units", "validrange": "valid_range"}
_SPELLINGS |= {"validmin": "valid_min", "validmax": "valid_max", "unsigned": "_Unsigned"}
_BOUNDS = ("valid_range", "valid_min", "valid_max")
_MODIS_ATMOSPHERE = {"slopeandoffsetusage", "geolocationpointer", "cellalongswathsampling", "derivedfromleveldataset"}
_GPM_NO_RAIN = -1111.1
_HDF4 = {"calibratednt", "scalefactorerr", "hdfeosversion"}


def in_cf_terms(variable, groups, packing=None):
    """A variable whose attributes cannot be followed comes back with a `refusal`."""
    try:
        return _with_calendar(_restated(variable, groups, packing), groups[""])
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
    own, of_file = (
        [value for wanted in ("calendar", "calendartype") for key, value in each.items() if _letters(key) == wanted]
        for each in (variable.attributes, global_attributes)
    )
    require(own or "month_lengths" not in variable.attributes, "its calendar has no name")
    name = [*own, *of_file, ""][0]
    name = (name.decode() if isinstance(name, bytes) else str(name)).lower().replace("thirty_day_months", "360_day")
    is_default = name in ("", "standard", "gregorian")
    return variable if is_default else replace(variable, attributes=variable.attributes | {"calendar": name})


def _restated(variable, groups, packing):
    foreign = {_letters(name): value for name, value in variable.attributes.items()}
    attributes = {name: foreign[spelling] for spelling, name in _SPELLINGS.items() if spelling in foreign}
    attributes |= variable.attributes
    attributes |= {name: _bound(name, attributes[name]) for name in _BOUNDS if name in attributes}
    inherits = variable.dtype.kind != "f" and len(variable.dimensions) > 1 and "scale_factor" not in attributes
    visible = (groups[""] if inherits else {}) | variable.attributes
    names = [] if packing in (None, "usual") else packing.split(",")
    chosen = {own: name for own, name in zip(("scale_factor", "add_offset"), names, strict=False) if name}
    chosen = chosen if set(chosen.values()) <= set(visible) else {}
    usual, subtracted = ({}, 0.0) if len(chosen) == 2 else _usual_packing(variable, foreign, groups)
    attributes |= usual | {own: numbers(visible[name]) for own, name in chosen.items()}
    _settle_range(variable, attributes)

    missing = [numbers(_listed(value)) for name, value in variable.attributes.items() if _letters(name) in _MISSING]
    no_echo = _number(foreign, "undetect", None)
    if no_echo is not None and no_echo * attributes.get("scale_factor", 1) + attributes.get("add_offset", 0):
        missing.append(np.array([no_echo]))
    if "CodeMissingValue" in attributes and re.search("(^|[/_])CSF[/_]", variable.path):
        missing.append(np.array([_GPM_NO_RAIN]))
    if variable.text("GRIB_stepType") == "accum":
        attributes["units"] = integrated(variable.text("units"))
    return replace(variable, attributes=attributes, missing=tuple(missing), subtracted=subtracted)


def _bound(name, value):
    if isinstance(value, str) and re.match(r"\d{4}-\d\d-\d\d", value):
        return value
    is_pair = name == "valid_range" and isinstance(value, str) and value.count(",") == 1
    return _listed(value.replace(",", " ") if is_pair else value)


def _listed(value):
    """Text that lists numbers, as one text for each."""
    if not isinstance(value, str) or not re.search(r"\d", value):
        return value
    require(not re.search(r"\d,\d", value), "that comma may be a decimal one")
    words = [word for word in re.findall(r"[^\s,;()\[\]]+", value.lower()) if word not in ("to", "-")]
    words = [word.rstrip("fd").replace("d", "e") if word[-2:] != "nf" else word for word in words]
    require(len(numbers(words)) == len(words), f"{value} is not plain numbers")
    return np.array(words)


def _settle_range(variable, attributes):
    dtype = variable.dtype
    if dtype.kind != "f":
        if variable.text("signedness").lower() == "unsigned" or packings.shows_unsigned_bytes(attributes, dtype):
            attributes.setdefault("_Unsigned", "true")
        dtype = packings.integer_type(attributes, dtype)
    for low, high in packings.valid_ends(attributes, dtype):
        require(low is None or high is None or not low > high, "no value is valid")


def _usual_packing(variable, foreign, groups):
    """CF's attributes for it, and what to subtract from the stored number first."""
    own = variable.attributes
    if not {"scale_factor", "add_offset"} & set(own):
        return _foreign_packing(variable, foreign), 0.0
    scale, offset = _number(own, "scale_factor", 1), _number(own, "add_offset", 0)
    if (offset or scale >= 100) and "orig_scale_factor" not in own:
        marks = {_letters(name) for attributes in groups.values() for name in attributes} | set(foreign)
        if marks & _MODIS_ATMOSPHERE:
            return {"scale_factor": scale, "add_offset": -0.0}, offset
        require(not marks & _HDF4, "HDF4's products unpack in different ways")
    return {}, 0.0


def _foreign_packing(variable, foreign):
    if "gain" in foreign and "offset" in variable.attributes:
        return {"scale_factor": _number(foreign, "gain", 1), "add_offset": _number(foreign, "offset", 0)}
    require(not re.match(r"dataset\d+/(data|quality)\d+/", variable.path), "ODIM's bins have no positions")
    scale = _number(foreign, "scalefactor", 1)
    return {} if scale == 1 else {"scale_factor": scale}


def _letters(name):
    return re.sub("[^a-z]", "", name.lower())


def _number(attributes, name, default):
    return next(map(float, numbers(attributes.get(name, []))), default)
