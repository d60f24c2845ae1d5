"""Times and durations as the nodes count them: milliseconds, since 1970 in a dataset's own calendar."""

import datetime
import re
from calendar import isleap
from fractions import Fraction
from functools import cache
from typing import Any, TypeAlias

import cftime
import numpy as np
from numpy.typing import NDArray

from trixel.errors import bad_argument

Duration: TypeAlias = str | datetime.timedelta | np.timedelta64

STANDARD = "proleptic_gregorian"
SECOND, MINUTE, HOUR, DAY = 1000, 60_000, 3_600_000, 86_400_000
DATE_TYPES = (str, datetime.date, np.datetime64, cftime.datetime)

_MILLISECOND = datetime.timedelta(milliseconds=1)
_UNITS = {"d": DAY, "D": DAY, "h": HOUR, "m": MINUTE, "min": MINUTE, "s": SECOND}
_ISO = re.compile(
    r"(\d{4})(?:-(\d\d?)(?:-(\d\d?)(?:[T ](\d\d?)(?::(\d\d)(?::(\d\d)(?:\.(\d+))?)?)?(?:Z|([+-]\d\d):?(\d\d))?)?)?)?"
)


def duration_millis(duration: Duration) -> int:
    if isinstance(duration, np.timedelta64):
        duration = duration.astype("timedelta64[us]").item()
    if isinstance(duration, datetime.timedelta) and duration >= datetime.timedelta(0):
        return duration // _MILLISECOND
    if isinstance(duration, str) and (parts := re.fullmatch(r"(\d+(?:\.\d+)?) ?(s|m|min|h|d|D)", duration)):
        return int(Fraction(parts[1]) * _UNITS[parts[2]])
    raise bad_argument(
        f"{duration!r} is not a length of time. Give a timedelta, or text such as '30min', '6h' or '1d'."
    )


def duration_text(millis: int) -> str:
    whole = (f"{millis // size}{unit}" for unit, size in _UNITS.items() if millis and millis % size == 0)
    return next(whole, f"{millis / SECOND:.15g}s")


def date_of(millis: int, calendar: str) -> Any:
    return _date(calendar, 1970, 1, 1) + millis * _MILLISECOND


def iso(millis: int, calendar: str) -> str:
    """The shortest text that gives the whole time."""
    text: str = date_of(millis, calendar).isoformat(timespec="milliseconds")
    return text.removesuffix(".000").removesuffix("T00:00:00")


def month_start(year: int, month: int, calendar: str) -> int:
    """The month may lie outside 1 to 12, and so in another year."""
    return _millis(calendar, year + (month - 1) // 12, (month - 1) % 12 + 1, 1)


@cache
def _leap_days() -> NDArray[np.int64]:
    years = (year for year in range(1, 10_000) if isleap(year))
    return np.array([f"{year:04}-02-29" for year in years], "datetime64[ms]").astype(np.int64)


def without_leap_days(millis: int) -> int:
    """A time on a clock that stands still on 29 February, as a `noleap` model's does."""
    return millis - int(np.clip(millis - _leap_days(), 0, DAY).sum())


def in_noleap_calendar(millis: NDArray[np.int64]) -> NDArray[np.int64]:
    """The same dates, none of which is a 29 February, as that calendar counts them from its own 1970."""
    return millis - DAY * (_leap_days().searchsorted(millis, "right") - _leap_days().searchsorted(0))


def with_leap_days(millis: NDArray[np.int64]) -> NDArray[np.int64]:
    """The times that `without_leap_days` was given."""
    skipped = _leap_days() - DAY * np.arange(len(_leap_days()))
    return millis + DAY * skipped.searchsorted(millis, "right")


def millis_of(dates: Any) -> NDArray[np.int64]:
    """Of numpy's dates or cftime's. Those of `noleap` take the standard calendar's clock, as on the nodes."""
    if (dates := np.asarray(dates)).dtype.kind == "M" or not dates.size:
        return np.asarray(dates.astype("datetime64[ms]"), np.int64)
    millis = np.asarray(cftime.date2num(dates, "milliseconds since 1970-01-01"), np.int64)
    return with_leap_days(millis + without_leap_days(0)) if dates.flat[0].calendar == "noleap" else millis


def period_of(label: object, calendar: str) -> tuple[int, int]:
    """The start and the excluded end of what a label names: all of a partial date, or one millisecond of a datetime."""
    try:
        if isinstance(label, str) and (parts := _ISO.fullmatch(label.strip())):
            return _period_of_text(parts, calendar)
        date: Any = label.astype("datetime64[us]").item() if isinstance(label, np.datetime64) else label
        if isinstance(date, datetime.datetime) and date.tzinfo is not None:
            date = date.astimezone(datetime.UTC)
        if isinstance(date, datetime.datetime | cftime.datetime):
            fields = date.year, date.month, date.day, date.hour, date.minute, date.second
            start = _millis(calendar, *fields) + round(date.microsecond / 1000)
            return start, start + 1
        if isinstance(date, datetime.date):
            return period_of(date.isoformat(), calendar)
    except (ValueError, TypeError):
        raise bad_argument(f"{label!r} is not a time of the {calendar} calendar.") from None
    raise bad_argument(f"{label!r} is not a time. Give a datetime, or text such as '2015' or '2015-03-01T06:00'.")


def without_zone(label: Any, calendar: str) -> Any:
    """A time or a slice of times that names its zone, in UTC as stored times are. Anything else stays as it is."""
    if isinstance(label, slice):
        return slice(without_zone(label.start, calendar), without_zone(label.stop, calendar), label.step)
    if isinstance(label, datetime.datetime) and label.tzinfo is not None:
        return label.astimezone(datetime.UTC).replace(tzinfo=None)
    if isinstance(label, str) and (parts := _ISO.fullmatch(label.strip())):
        if not parts[8]:
            return label.strip().removesuffix("Z")
        start, end = period_of(label, calendar)
        unit = {HOUR: "hours", MINUTE: "minutes", SECOND: "seconds"}.get(end - start, "milliseconds")
        if start % (end - start) == 0:
            return date_of(start, calendar).isoformat(timespec=unit)
    return label


def _period_of_text(parts: re.Match[str], calendar: str) -> tuple[int, int]:
    fields = [int(field) for field in parts.groups()[:6] if field is not None]
    fraction, offset_hours, offset_minutes = parts.groups()[6:]
    start = _millis(calendar, *fields, *[1] * (3 - len(fields)))
    if len(fields) < 3:
        return start, month_start(fields[0], fields[1] + 1 if len(fields) == 2 else 13, calendar)
    if offset_hours:
        start -= int(offset_hours) * HOUR + int(offset_hours[0] + offset_minutes) * MINUTE
    if fraction:
        start += round(Fraction(f"0.{fraction}") * SECOND)
    return start, start + (1 if fraction else (DAY, HOUR, MINUTE, SECOND)[len(fields) - 3])


def _date(calendar: str, year: int, month: int, day: int, hour: int = 0, minute: int = 0, second: int = 0) -> Any:
    return cftime.datetime(year, month, day, hour, minute, second, calendar=calendar, has_year_zero=True)


def _millis(calendar: str, *fields: int) -> int:
    return int((_date(calendar, *fields) - _date(calendar, 1970, 1, 1)) // _MILLISECOND)
