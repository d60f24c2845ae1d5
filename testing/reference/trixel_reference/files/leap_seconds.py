"""Time variables that count leap seconds, as TAI93 and GPS time do."""

import re

import numpy as np

from ..calendars import SECOND, STANDARD, decode_times
from ..errors import require

# The months that began just after a leap second, from the IERS's Bulletin C.
_MONTHS = """
    1972-07 1973-01 1974-01 1975-01 1976-01 1977-01 1978-01 1979-01 1980-01 1981-07 1982-07 1983-07 1985-07 1988-01
    1990-01 1991-01 1992-07 1993-07 1994-07 1996-01 1997-07 1999-01 2006-01 2009-01 2012-07 2015-07 2017-01
"""
_MIDNIGHTS = np.array(_MONTHS.split(), "datetime64[ms]").astype(np.int64)
TAI93 = "seconds since 1993-01-01"


def words(name):
    return {word.lower() for word in re.findall(r"[A-Z]+(?![a-z])|[A-Z]?[a-z]+", name)}


def is_hdf_eos_time(variable):
    return bool(re.fullmatch(r"HDFEOS/SWATHS/[^/]+/Geolocation Fields/Time", variable.path))


def counts_leap_seconds(time, units, is_swath):
    title = words(f"{time.name} {time.text('long_name')} {time.text('Title')}")
    first_two = _first_two(units, time.text("calendar", "standard"))
    if first_two == _first_two(TAI93, "standard"):
        if is_hdf_eos_time(time) or "tai" in title | words(f"{time.text('description')} {time.text('comment')}"):
            return True
        require(time.text("calendar") or not is_swath, f"{time.name} may or may not count leap seconds")
    if "gps" in title and ("elapsed" in title or first_two[0] == np.datetime64("1980-01-06", "ms").astype(np.int64)):
        return True
    require("utc" in title or not title & {"tai", "gps"}, f"{time.name} may not be UTC")
    return False


def without_leap_seconds(times, units, calendar):
    """From epoch plus elapsed time, to UTC. A time within a leap second runs into the next minute."""
    require(calendar is STANDARD, "only the standard calendar has leap seconds")
    before_epoch = np.count_nonzero(_MIDNIGHTS <= _first_two(units, "standard")[0])
    counted_midnights = _MIDNIGHTS + (np.arange(1, len(_MIDNIGHTS) + 1) - before_epoch) * SECOND
    return times - (np.searchsorted(counted_midnights, times, side="right") - before_epoch) * SECOND


def _first_two(units, calendar):
    # A julian epoch may lie before the dates that are read.
    return [None, None] if calendar.lower() == "julian" else decode_times([0, 1], units, calendar)[0].tolist()
