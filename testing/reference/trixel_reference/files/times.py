"""Finds when a file's cells were observed, by the section "Time" of docs/reference/files.md."""

from dataclasses import dataclass

import numpy as np

from ..calendars import DAY, HOUR, MINUTE, NOLEAP, SECOND, STANDARD, decode_times, unit_milliseconds
from ..errors import require
from . import attribute_dates, leap_seconds
from .coordinates import named, without_bounds
from .signs import plain
from .values import decode

_OFFSET_NAMES = {"sstdtime", "dtime", "deltatime", "timeoffset"}


@dataclass
class Times:
    dimensions: tuple[str, ...]
    milliseconds: np.ndarray  # float64, which holds them exactly, so that NaN can mean none
    calendar: object
    sources: list  # the variables that they came from
    bounds: np.ndarray | None = None
    offsets: object = None  # the variable that was added to them


class TimeFinder:
    def __init__(self, variables, texts, hints, latitude, longitude):
        self.texts, self.longitude = texts, longitude
        self.variables, self.hints, self.latitude = variables, hints, latitude
        self.cell_dimensions = {*latitude.dimensions, *longitude.dimensions}
        self.has_axes = len(latitude.dimensions) == len(longitude.dimensions) == 1 and len(self.cell_dimensions) == 2

    def from_variables(self):
        """None if no variable gives times."""
        if self.hints.dated_by_attributes:
            return None
        given = [named(self.variables, name) for name in self.hints.time or ()]
        if self.hints.timeless:
            require(not given, "a timeless dataset has no time")
            return None
        if len(given) > 2:
            return _from_fields(given)
        if len(given) == 2:
            return _plus(self._elapsed(given[0]), given[1])
        found = given or self._candidates()
        found = self._preferred(found) if len(found) > 1 else found
        require(len(found) <= 1, "the file has several candidates for time")
        return self._refined(self._elapsed(found[0])) if found else self._date_fields()

    def from_attributes(self, path, data):
        """For data without a time variable. None if nothing in the file gives a time."""
        groups = attribute_dates.group_attributes(path)
        periods = {attribute_dates.find_period(groups, variable) for variable in data}
        require(len(periods) == 1, "the variables have different dates")
        if periods == {None}:
            require(not self.hints.dated_by_attributes, "no attribute gives the time")
            return None
        start, end = periods.pop()
        bounds = np.array([[start, end]]) if start < end else None
        return Times((), np.array(float((start + end) // 2)), STANDARD, [], bounds)

    def single_steps(self):
        """The time dimensions of length 1, which are set aside where no variable gives the time."""
        axes = [v for v in self.variables if len(v.dimensions) == 1 and (_is_marked(v) or _has_epoch(v))]
        names = {"time", *(v.dimensions[0] for v in axes)} - self.cell_dimensions
        first_along = {name: next((v for v in self.variables if name in v.dimensions), None) for name in names}
        return [name for name, v in first_along.items() if v and v.load().shape[v.dimensions.index(name)] == 1]

    def require_single_step(self, data):
        times = {"time", *(v.dimensions[0] for v in self.variables if len(v.dimensions) == 1 and _has_epoch(v))}
        steps = times - self.cell_dimensions - set(self.single_steps())
        require(not any(steps & set(variable.dimensions) for variable in data), "no variable gives the steps' times")

    def _preferred(self, found):
        """First those that variables name; then a step's time on a plain grid, or else a cell's; then axes."""
        listed = {name for v in self.variables for name in v.text("coordinates").split()}

        def rank(time):
            is_axis = time.dimensions == (time.name,)
            is_of_cells = bool(self.cell_dimensions & set(time.dimensions))
            return is_axis or time.name in listed, is_of_cells != self.has_axes, is_axis

        return [time for time in found if rank(time) == max(map(rank, found))]

    def _candidates(self):
        found = [v for v in without_bounds(self.variables) if _has_epoch(v)]
        listed = {name for v in self.variables for name in v.text("coordinates").split()}
        beside = [v for v in self.variables if _group(v) == _group(self.latitude)]
        return (
            [v for v in found if v.text("standard_name") == "time"]
            or [v for v in found if _is_marked(v)]
            or [
                v
                for v in found
                if self.cell_dimensions & set(v.dimensions) or v.name in listed or v.name in v.dimensions
            ]
            or [v for v in beside if leap_seconds.is_hdf_eos_time(v)]
        )

    def _elapsed(self, time):
        units = (
            leap_seconds.TAI93 if leap_seconds.is_hdf_eos_time(time) and not _has_epoch(time) else time.text("units")
        )
        require(" since " in units.lower(), f"{time.name} has no epoch")
        if self.hints.leap_seconds:
            counts = self.hints.leap_seconds == "counted"
        else:
            counts = leap_seconds.counts_leap_seconds(time, units, self.cell_dimensions & set(time.dimensions))

        def read(variable):
            values = decode(variable)
            times, calendar = decode_times(np.nan_to_num(values), units, time.text("calendar", "standard"))
            times = leap_seconds.without_leap_seconds(times, units, calendar) if counts else times
            return np.where(np.isnan(values), np.nan, times), calendar

        bounds = [read(v)[0].reshape(-1, 2) for v in self.variables if v.name == time.text("bounds")]
        return Times(time.dimensions, *read(time), [time], *bounds[:1])

    def _refined(self, reference):
        periods = [v for v in self.variables if v.text("standard_name") == "forecast_period"]
        if periods and not self.hints.time and reference.sources[0].text("standard_name") == "forecast_reference_time":
            return _plus(reference, periods[0])
        if self.has_axes:
            return reference
        unresolved = self.cell_dimensions - set(reference.dimensions)
        finer = [v for v in without_bounds(self.variables) if unresolved & set(v.dimensions)]
        known = [v for v in finer if plain(v.name) in _OFFSET_NAMES]
        is_single = reference.milliseconds.size == 1
        if is_single and len(known) == 1:
            return self._elapsed(known[0]) if _has_epoch(known[0]) else _plus(reference, known[0])
        fields = self._date_fields() if is_single and not self.hints.time else None
        return fields if fields and fields.sources[0] in finer else reference

    def _date_fields(self):
        """Of several swaths' fields, those in the group nearest to the latitudes."""
        found = []
        for group in {_group(v) for v in self.variables}:
            by_name = {plain(v.name): v for v in self.variables if _group(v) == group}
            names = ["year", "month", "dayofmonth" if "dayofmonth" in by_name else "day", "hour", "minute", "second"]
            ordinal = ["year", "dayofyear" if "dayofyear" in by_name else "day", "msec"]
            if set(names) <= set(by_name):
                names += [name for name in by_name if name.startswith("milli") or name == "msec"][:1]
                found.append((group, _from_fields([by_name[name] for name in names])))
            elif set(ordinal) <= set(by_name) and not {"month", "hour", "second"} & set(by_name):
                found.append((group, _from_ordinal([by_name[name] for name in ordinal])))
        home = _group(self.latitude)
        return max(found, key=lambda each: sum(map(str.__eq__, each[0], home)), default=(None, None))[1]


def _group(variable):
    return tuple(variable.path.split("/")[:-1])


def _has_epoch(variable):
    return " since " in variable.text("units").lower()


def _is_marked(variable):
    return variable.text("standard_name") == "time" or variable.text("axis") == "T" or variable.name.lower() == "time"


def _spread(values, own, dimensions):
    values = np.transpose(values, [own.index(name) for name in dimensions if name in own])
    return np.expand_dims(values, [axis for axis, name in enumerate(dimensions) if name not in own])


def _plus(reference, offsets):
    unit = unit_milliseconds(offsets.text("units"))
    require(unit, f"{offsets.name} is not a duration")
    dimensions = tuple(dict.fromkeys(reference.dimensions + offsets.dimensions))

    start = _spread(reference.milliseconds, reference.dimensions, dimensions)
    times = start + _spread(np.rint(decode(offsets) * unit), offsets.dimensions, dimensions)
    if reference.sources[0].text("calendar").lower() in ("noleap", "365_day"):
        times = _after_without_leap_days(start, times - start)
    # A swath's offsets are one of its variables too.
    return Times(dimensions, times, reference.calendar, reference.sources, offsets=offsets)


def _after_without_leap_days(start, offsets):
    whole = np.nan_to_num(start).astype(np.int64)
    end = NOLEAP.days(*STANDARD.date(whole // DAY)) * DAY + whole % DAY + np.nan_to_num(offsets).astype(np.int64)
    return np.where(np.isnan(offsets), np.nan, STANDARD.days(*NOLEAP.date(end // DAY)) * DAY + end % DAY)


def _from_fields(fields):
    require(3 <= len(fields) <= 7, "a date has three to seven fields")
    values = np.array([decode(field) for field in fields])
    known = ~np.isnan(values).any(axis=0)
    year, month, day = np.where(known, values[:3], 1).astype(np.int64)
    of_day = sum(value * unit for value, unit in zip(values[3:], [HOUR, MINUTE, SECOND, 1], strict=False))
    times = STANDARD.days(year, month, day) * DAY + np.rint(of_day)
    return Times(fields[0].dimensions, np.where(known, times, np.nan), STANDARD, fields)


def _from_ordinal(fields):
    year, day, millisecond = (decode(field) for field in fields)
    times = (STANDARD.days(np.nan_to_num(year).astype(np.int64), 1, 1) + day - 1) * DAY + np.rint(millisecond)
    return Times(fields[0].dimensions, np.where(np.isnan(year), np.nan, times), STANDARD, fields)
