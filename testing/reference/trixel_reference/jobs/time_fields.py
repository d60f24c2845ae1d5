"""The numbers that an expression can read off a time."""

from typing import Any

import numpy as np

from ..calendars import DAY, HOUR, MINUTE

TIME_FIELDS = ("year", "month", "day", "hour", "minute", "day_of_year", "days_in_month", "day_of_365", "time")


def time_field(name: str, times: np.ndarray, calendar: Any, noleap: bool = False) -> np.ndarray:
    year, month, day = calendar.date(times // DAY)
    day_of_year = times // DAY - calendar.days(year, 1, 1) + 1
    has_366_days = calendar.days(year + 1, 1, 1) - calendar.days(year, 1, 1) == 366
    fields = {
        "year": year,
        "month": month,
        "day": day,
        "hour": times % DAY // HOUR,
        "minute": times % HOUR // MINUTE,
        "day_of_year": day_of_year,
        "days_in_month": calendar.days(year + month // 12, month % 12 + 1, 1) - calendar.days(year, month, 1),
        "day_of_365": day_of_year - (has_366_days & (100 * month + day >= 229)),
        "time": times / DAY,
    }
    if noleap:
        fields["days_in_month"] = np.where(month == 2, 28, fields["days_in_month"])
    return fields[name].astype(np.float64)
