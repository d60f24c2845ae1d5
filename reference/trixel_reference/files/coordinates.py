"""Finds a file's latitude, longitude and time."""

import re
from dataclasses import dataclass

import numpy as np

from ..calendars import DAY, HOUR, MINUTE, SECOND, STANDARD, decode_times
from ..errors import require
from .values import decode


@dataclass
class Times:
    dimensions: tuple[str, ...]
    milliseconds: np.ndarray  # float64, which holds them exactly, so that NaN can mean none
    calendar: object
    sources: list  # the variables that they came from
    bounds: np.ndarray | None = None


def named(variables, name):
    found = [v for v in variables if v.path == name.strip("/")] or [v for v in variables if v.name == name]
    require(len(found) == 1, f"the file has {len(found)} variables named {name!r}")
    return found[0]


def find_position(variables, hint, standard_name, direction):
    if hint:
        return named(variables, hint)
    units = re.compile(f"degrees?_?({direction}|{direction[0]})", re.IGNORECASE)
    found = [
        v
        for v in without_bounds(variables)
        if units.fullmatch(v.text("units")) or v.text("standard_name") == standard_name
    ]
    require(len(found) == 1, f"the file has {len(found)} candidates for {standard_name}")
    return found[0]


def find_times(variables, hint):
    """Returns None for a timeless file."""
    if hint and len(hint) > 1:
        return _from_fields([named(variables, name) for name in hint])
    found = [named(variables, hint[0])] if hint else _time_candidates(variables)
    if not found:
        return None
    require(len(found) == 1, "the file has several candidates for time")
    time = found[0]
    milliseconds, calendar = _decode(time, time)
    times = Times(time.dimensions, milliseconds, calendar, [time])
    for variable in variables:
        if variable.name == time.text("bounds"):
            times.bounds = _decode(variable, time)[0].reshape(-1, 2)
        if variable.name == "sst_dtime" and milliseconds.size == 1:
            # GHRSST swaths give each cell's time in seconds after the file's.
            times.dimensions = variable.dimensions
            times.milliseconds = milliseconds.item() + np.rint(decode(variable) * SECOND)
    return times


def without_bounds(variables):
    bounds = {v.text("bounds") for v in variables}
    return [v for v in variables if v.name not in bounds]


def _time_candidates(variables):
    found = [v for v in without_bounds(variables) if " since " in v.text("units").lower()]
    marked = [v for v in found if v.text("standard_name") == "time" or v.text("axis") == "T" or v.name == "time"]
    return marked or found


def _decode(variable, time):
    values = decode(variable)
    times, calendar = decode_times(np.nan_to_num(values), time.text("units"), time.text("calendar", "standard"))
    return np.where(np.isnan(values), np.nan, times), calendar


def _from_fields(fields):
    require(len(fields) == 7, "give one time variable, or seven from year to millisecond")
    values = np.array([decode(field) for field in fields])
    known = ~np.isnan(values).any(axis=0)
    year, month, day, hour, minute, second, millisecond = np.where(known, values, 1).astype(np.int64)
    times = STANDARD.days(year, month, day) * DAY + hour * HOUR + minute * MINUTE + second * SECOND + millisecond
    return Times(fields[0].dimensions, np.where(known, times, np.nan), STANDARD, fields)
