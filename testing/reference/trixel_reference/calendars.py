"""Times are whole milliseconds since 1970-01-01 of a calendar, without leap seconds."""

import re
from fractions import Fraction

import cftime
import numpy as np

from .errors import require

SECOND, MINUTE, HOUR, DAY = 1000, 60_000, 3_600_000, 86_400_000


class Standard:
    name = "standard"

    def days(self, year, month, day):
        months = np.asarray((year - 1970) * 12 + month - 1).astype("datetime64[M]")
        return months.astype("datetime64[D]").astype(np.int64) + day - 1

    def date(self, days):
        months = np.asarray(days).astype("datetime64[D]").astype("datetime64[M]").astype(np.int64)
        year, month = 1970 + months // 12, months % 12 + 1
        return year, month, days - self.days(year, month, 1) + 1


class EqualYears:
    """A model calendar: every year has the same months."""

    def __init__(self, name, month_lengths):
        self.name = name
        self.starts = np.cumsum([0, *month_lengths])

    def days(self, year, month, day):
        return (year - 1970) * self.starts[12] + self.starts[month - 1] + day - 1

    def date(self, days):
        years, day_of_year = np.divmod(days, self.starts[12])
        month = np.searchsorted(self.starts, day_of_year, side="right")
        return 1970 + years, month, day_of_year - self.starts[month - 1] + 1


STANDARD = Standard()
NOLEAP = EqualYears("noleap", [31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31])
ALL_LEAP = EqualYears("all_leap", [31, 29, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31])
DAYS_360 = EqualYears("360_day", [30] * 12)

_CALENDARS = {
    **dict.fromkeys(["standard", "gregorian", "proleptic_gregorian", "julian"], STANDARD),
    **dict.fromkeys(["noleap", "365_day"], NOLEAP),
    **dict.fromkeys(["all_leap", "366_day"], ALL_LEAP),
    "360_day": DAYS_360,
}
_UNITS = {
    **dict.fromkeys(["nanosecond", "ns"], 1e-6),
    **dict.fromkeys(["microsecond", "us"], 1e-3),
    **dict.fromkeys(["millisecond", "msec", "ms"], 1),
    **dict.fromkeys(["second", "sec", "s"], SECOND),
    **dict.fromkeys(["minute", "min"], MINUTE),
    **dict.fromkeys(["hour", "hr", "h"], HOUR),
    **dict.fromkeys(["day", "d"], DAY),
}
_INSTANT = re.compile(
    r"(\d{1,4})-(\d\d?)-(\d\d?)(?:[T ](\d\d?)(?::(\d\d?)(?::(\d\d?(?:\.\d*)?))?)?)?"
    r"\s*(?:Z|UTC|GMT|([+-]|(?<= ))(\d\d?):?(\d\d)?)?"
)


def to_noleap(times: np.ndarray | int) -> np.ndarray:
    """Standard times on the scale of the noleap calendar. All of a 29 February gives the start of 1 March."""
    year, month, day = STANDARD.date(times // DAY)
    return NOLEAP.days(year, month, day) * DAY + np.where((month == 2) & (day == 29), 0, times % DAY)


def from_noleap(times: np.ndarray) -> np.ndarray:
    return STANDARD.days(*NOLEAP.date(times // DAY)) * DAY + times % DAY


def parse_duration(text):
    match = re.fullmatch(r"(\d+(?:\.\d+)?)([smhd])", str(text))
    require(match, f"{text!r} is not a duration such as 30m")
    return round(Fraction(match[1]) * {"s": SECOND, "m": MINUTE, "h": HOUR, "d": DAY}[match[2]])


def parse_instant(text, calendar):
    date, time_of_day = _split_instant(text)
    require(1 <= date[1] <= 12, f"{text!r} has no such month")
    days = calendar.days(*date)
    require(calendar.date(days) == date, f"{text!r} is not in the {calendar.name} calendar")
    return int(days) * DAY + time_of_day


def unit_milliseconds(name):
    """None unless it names a unit of fixed length."""
    return _UNITS.get(name.lower(), _UNITS.get(name.lower().removesuffix("s")))


def decode_times(values, units, calendar_name):
    """Returns the times of finite CF values, and the calendar that a dataset keeps them in."""
    calendar_name = calendar_name.lower()
    require(calendar_name in _CALENDARS, f"unknown calendar {calendar_name!r}")
    calendar = _CALENDARS[calendar_name]
    unit, epoch_text = re.split(r"\s+since\s+", units.strip(), maxsplit=1, flags=re.IGNORECASE)
    unit = unit_milliseconds(unit)
    require(unit, f"{units!r} has no fixed length")
    times = _epoch(epoch_text, calendar_name) + np.rint(np.asarray(values, np.float64) * unit).astype(np.int64)
    if calendar_name == "julian":
        require(np.all(times >= STANDARD.days(1900, 3, 1) * DAY), "julian dates must be from March 1900")
        require(np.all(times < STANDARD.days(2100, 1, 1) * DAY), "julian dates must be before 2100")
    if calendar is NOLEAP:
        return from_noleap(times), STANDARD
    return times, calendar


def _epoch(text, calendar_name):
    date, time_of_day = _split_instant(text)
    if calendar_name in ("standard", "gregorian") and date < (1582, 10, 15):
        # CF's standard calendar is Julian before the reform.
        return (cftime.DatetimeGregorian(*date) - cftime.DatetimeGregorian(1970, 1, 1)).days * DAY + time_of_day
    if calendar_name == "julian":
        return (cftime.DatetimeJulian(*date) - cftime.DatetimeJulian(1970, 1, 1)).days * DAY + time_of_day
    return parse_instant(text, _CALENDARS[calendar_name])


def _split_instant(text):
    match = _INSTANT.fullmatch(str(text).strip())
    require(match, f"{text!r} is not an ISO 8601 time")
    year, month, day, hour, minute, second, sign, zone_hours, zone_minutes = match.groups("0")
    require(int(hour) < 24 and int(minute) < 60 and float(second) < 60, f"{text!r} has no such time of day")
    zone = (int(zone_hours) * HOUR + int(zone_minutes) * MINUTE) * (-1 if sign == "-" else 1)
    time_of_day = int(hour) * HOUR + int(minute) * MINUTE + round(Fraction(second) * SECOND) - zone
    return (int(year), int(month), int(day)), time_of_day
