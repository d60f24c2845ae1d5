"""What makes files one series: the same scalar coordinates, and accumulations of one length."""

import re
from collections import Counter

import numpy as np

from ..calendars import DAY, MINUTE
from ..errors import require
from .attribute_dates import TIME_WORDS
from .leap_seconds import words
from .signs import numbers_of, says, strings_of, text_of
from .values import decode

_MEMBER = {"realization", "member", "ens", "ensemble", "perturbation"}
_LEVEL = {"lev", "plev", "level", "height", "altitude", "depth", "isobaric", "band", "channel", "wavelength"}
_OF_ONE_FILE = {"time", "reftime", "leadtime", "date", "year", "month", "day", "doy", "hour", "season", "step", "lead"}
_OF_ONE_FILE |= {"forecast", "init", "orbit", "rev", "revolution", "cycle", "pass", "granule", "scan", "file"}
_OF_ONE_FILE |= {"filename", "expver", "satellite", "spacecraft", "platform", "crs", "latitude", "longitude"}
_OF_ONE_FILE |= {"dayofyear", "weekofyear", "dayofweek", "week", "quarter"}
_MEMBER_ATTRIBUTES = "variant_label driving_variant_label driving_model_ensemble_member realization ensemble_member"
_MEMBER_ATTRIBUTES += " ensemble_member_id member_id"
_MEMBER_INDICES = "realization_index initialization_index physics_index forcing_index"
_OF_A_MEMBER = "initialization_method physics_version frequency"
_MODEL = "source_id model_id driving_source_id driving_model_id cmip6_source_id"
_EXPERIMENT = "experiment_id driving_experiment_id driving_experiment_name scenario"
STATISTICS = {"maximum", "minimum", "median", "mode", "range", "variance", "standard_deviation"}
_SPELLINGS = dict.fromkeys(["hpa", "mb", "mbar", "millibar", "millibars"], "hPa")
_SPELLINGS |= dict.fromkeys(["meter", "meters", "metre", "metres"], "m")
_LEVEL_WORDS = (
    "[pmz]?lev(el)?s?|lvl|z|layers?|heights?|altitudes?|depths?|pres(sure)?s?|isobaric|sigma|hybrid|theta|vertical"
    "|isentrop[a-z]*|bands?|channels?|wavelengths?|members?"
)
NO_LEVEL = "processing|product|data|quality|confidence|compression|deflate|min|max|minimum|maximum|mean|range|bits?"
NO_LEVEL += "|average|std|deviation|total|distance|radius|sun|solar|satellite|spacecraft|platform"
_LEVEL_UNITS = "(?i)[hk]?pa|mb|[md]?bars?|millibars?|[kcn]?m|um|(kilo|centi)?met(er|re)s?|ft|feet|[gm]hz"
_INDEX_UNITS = "(?i)|1|-|none|n/a|(level|layer|index|count|number)s?"
_MONTH = 365.25 * DAY / 12


def scalar_coordinates(variable, others, global_attributes, time_sources, *, is_swath, has_bounds):
    """`others` are the file's arrays, of text too, that run along neither time nor the positions."""
    listed = [*variable.text("coordinates").split(), *variable.dimensions]
    is_unbounded_sum = not has_bounds and is_sum(variable)
    found = _from_attributes(variable, global_attributes)
    for other in others:
        is_number = other.dtype.kind in "iuf"
        if is_number and other.name in variable.dimensions:
            continue
        named = _words(other)
        is_vertical = other.text("axis") == "Z" or "positive" in other.attributes
        if named & _MEMBER or other.name == "number":
            counts = True
        elif other in time_sources or _is_of_one_file(other):
            counts = is_unbounded_sum and other.name in listed and named & {"step", "period"}
        elif other.name in listed:
            counts = not is_swath or is_vertical or named & _LEVEL or other.text("units") in ("Pa", "hPa")
        else:
            counts = not is_swath and (is_vertical or other.name in _LEVEL)
        if counts and (value := _number(other) if is_number else _text(other)):
            found.add((other.text("standard_name") or other.name, value))
    if is_unbounded_sum:
        found |= {("interval", each) for each in re.findall(r"sum \(interval: (.+?)\)", variable.text("cell_methods"))}
    return frozenset(found)


def other_levels(variable, others, further, steps, global_attributes, *, is_swath):
    """Auxiliary coordinates, unlisted scalars and attributes. `others` are the arrays not along the positions."""
    listed, found = variable.text("coordinates").split(), set()
    others = [v for v in others if " since " not in v.text("units") and (_is_level(v) or not _is_of_one_file(v))]
    others = [v for v in others if v.name in [*listed, *further] or not _is_measured(v)]
    for name in further:
        own = [v for v in others if v.name == name and (v.dimensions == (name,) or v.dtype == "S1")]
        is_counted = all(re.fullmatch(_INDEX_UNITS, axis.text("units")) for axis in own)
        for other in (v for v in others if name in v.dimensions and v not in own):
            is_plain = not is_swath and (other.dtype == "S1" or len(other.dimensions) == 1)
            if is_counted or is_plain if other.name in listed else is_counted and (is_plain or _may_be_level(other)):
                found.add((name, other.text("standard_name") or other.name, _level_values(other, steps)))
    for other in () if is_swath else filter(_may_be_level, others):
        is_of_steps = other.dimensions and set(other.dimensions) <= set(steps)
        is_meant = other.name in listed or re.fullmatch("(?i)p?lev(el)?", other.name)
        if other.dtype.kind in "iuf" and (is_meant if is_of_steps else not other.dimensions):
            found.add((other.text("standard_name") or other.name, _level_values(other, steps)))
    for name, value in [*({} if is_swath else global_attributes).items(), *variable.attributes.items()]:
        takes_text = name in variable.attributes or re.fullmatch(_LEVEL_WORDS, name.lower())
        if (
            says(name, _LEVEL_WORDS)
            and not says(name, NO_LEVEL)
            and re.match("." if takes_text else r"-?\d", text_of(value))
        ):
            found.add((name, _rounded(numbers_of(value)) or text_of(value)))
    if pressures := re.findall(r"(?i)(\d+(?:\.\d+)?)[- ]?(?:hpa|mb|mbar)\b", variable.text("long_name")):
        found.add(("long_name", *pressures))
    return found


def _is_level(variable):
    is_vertical = variable.text("axis") == "Z" or "positive" in variable.attributes
    return is_vertical or _words(variable) & _LEVEL or variable.text("units") in ("Pa", "hPa")


def _may_be_level(variable):
    return _is_level(variable) or says(variable, _LEVEL_WORDS) or re.fullmatch(_LEVEL_UNITS, variable.text("units"))


def _is_measured(variable):
    return "cell_methods" in variable.attributes or says(variable.name, NO_LEVEL)


def _level_values(variable, steps):
    if variable.dtype.kind not in "iuf":
        return tuple(strings_of(variable))
    axes = [axis for axis, name in enumerate(variable.dimensions) if name in steps]
    values = np.moveaxis(decode(variable), axes, range(len(axes)))
    by_step = {_rounded(step.ravel()) for step in values.reshape(-1, *values.shape[len(axes) :], 1)}
    require(len(by_step) == 1, f"the levels {variable.name} change from step to step")
    units = variable.text("units")
    return by_step.pop(), "" if units == "1" else _SPELLINGS.get(units.lower(), units)


def _rounded(numbers):
    return tuple(str(float(each) if float(each).is_integer() else float(np.float32(each))) for each in numbers)


def dimension_meanings(variable, dimensions, numeric, texts):
    """For each dimension that has them, the units of its coordinate, or else its labels."""
    listed = [v for v in texts if v.name in variable.text("coordinates").split() and not _is_of_one_file(v)]
    meanings = {}
    for name in dimensions:
        labels = [v for v in [v for v in texts if v.name == name] + listed if v.dimensions[:1] == (name,)]
        if axis := next((v for v in numeric if v.name == name and v.dimensions == (name,)), None):
            meanings[name] = _SPELLINGS.get(axis.text("units").lower(), axis.text("units"))
        elif labels:
            meanings[name] = [joined_text(row) for row in labels[0].load()]
    return {name: meaning for name, meaning in meanings.items() if meaning}


def experiment_of(global_attributes):
    """None if the file names none."""
    *names, start = (
        joined_text(global_attributes.get(name, "")).lower() for name in [*_EXPERIMENT.split(), "sub_experiment_id"]
    )
    return next((name if start in ("", "none") else f"{name} {start}" for name in names if name), None)


def may_replace(experiment, other):
    """A historical run and its scenarios are one series, even where they overlap."""
    pair = {experiment, other}
    if None in pair or len(pair) == 1:
        return True
    has_history = pair & {"historical", "esm-hist", "esmhist", "esm-historical", "esmhistorical"}
    return bool(has_history) and any(re.match("(esm-?)?(ssp|rcp)", name) for name in pair)


def _from_attributes(variable, global_attributes):
    def present(names):
        return [name for name in names.split() if name in global_attributes]

    names = present(_MEMBER_ATTRIBUTES)[:1] or present(_MEMBER_INDICES)
    names += present(_OF_A_MEMBER) if names else []
    names += present(_MODEL) if names or experiment_of(global_attributes) else []
    found = {(name, joined_text(global_attributes[name])) for name in names}
    for name in variable.attributes:
        if name == "GRIB_perturbationNumber" or (name.startswith("NETCDF_DIM_") and not words(name) & TIME_WORDS):
            found.add((name, variable.text(name)))
    found |= {("statistic", method) for method in _methods_in_time(variable)[-1:] if method in STATISTICS}
    if step_type := re.match("avg|(max|min|sd)$", variable.text("GRIB_stepType")):
        found.add(("GRIB_stepType", step_type[0]))
    return found


def _words(variable):
    return set(f"{variable.name}_{variable.text('standard_name')}".lower().split("_"))


def _is_of_one_file(variable):
    is_mapping = "grid_mapping_name" in variable.attributes or variable.name == "spatial_ref"
    return not _words(variable) & _MEMBER and (
        _words(variable) & _OF_ONE_FILE or " since " in variable.text("units") or is_mapping
    )


def _methods_in_time(variable):
    return re.findall(r"\btime:\s*(?:\w+:\s*)*(\w+)\b(?!\s+within)", variable.text("cell_methods"))


def is_sum(variable):
    if "Grib_Statistical_Interval_Type" in variable.attributes or variable.text("GRIB_stepType") == "accum":
        return True
    if methods := _methods_in_time(variable):
        return methods[-1] == "sum" or methods[-1].startswith("acc")
    names = f"{variable.name} {variable.text('standard_name')} {variable.text('long_name')}".lower()
    return bool(re.search("(precipitation|rainfall|snowfall)_amount|_wrt_time|accumulat", names))


def usual_length(units, calendar):
    """Of a file's sums, in milliseconds; None if their bounds are all empty."""
    lengths = Counter(sorted(end - start for start, end in (unit.bounds for unit in units) if start < end))
    length = lengths.most_common(1)[0][0] if lengths else None
    require_length(length, units, calendar)
    return length


def require_length(length, units, calendar):
    for unit in units if length else ():
        require(unit.bounds and has_length(length, *unit.bounds, calendar), "another length of accumulation")


def has_length(length, start, end, calendar):
    rounding = min(MINUTE, length // 100)
    year, _, day = (int(each) for each in calendar.date(end // DAY))
    leap_day = (int(calendar.days(year, 2, 28)) + 1) * DAY
    holds_leap_day = start <= leap_day < end and int(calendar.date(leap_day // DAY)[2]) == 29
    ends_month = day == 1 and end % DAY == 0 and min(length, end - start) >= 3 * DAY
    return (
        abs(end - start - length) <= (3 * DAY if ends_month else rounding)
        or (holds_leap_day and abs(end - start - DAY - length) <= rounding)
        or 0 < _months(length) == _months(end - start)
    )


def _months(length):
    months = round(length / _MONTH)
    return months if abs(length - months * _MONTH) <= 3 * DAY else 0


def _number(variable):
    if variable.load().size != 1:
        return None
    value = decode(variable).astype(np.float32 if variable.dtype == np.float32 else np.float64).ravel()[0]
    units = variable.text("units")
    return f"{float(str(value))} {'' if units == '1' else units}"


def _text(variable):
    """Labels along a longer dimension are no scalar."""
    text = variable.load()
    is_single = text.size == 1 or (text.dtype == "S1" and text.size == text.shape[-1])
    return joined_text(text) if is_single else None


def joined_text(text):
    parts = np.ravel(text).tolist()
    return "".join(part.decode() if isinstance(part, bytes) else str(part) for part in parts).strip("\0 ")
