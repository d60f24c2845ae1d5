"""Whether a grid's steps are instants or statistics, and of which period: "One series" in docs/reference/files.md."""

import re

from ..calendars import DAY, HOUR
from .series import STATISTICS, has_length, is_sum, joined_text

# Each usual period, with its spellings in attributes.
_PERIODS = {
    HOUR // 2: "30min",
    HOUR: "1hr hour hourly",
    3 * HOUR: "3hr",
    6 * HOUR: "6hr",
    DAY: "day daily",
    30 * DAY: "mon month monthly",
    365 * DAY: "yr year yearly annual",
}


def time_sampling(variable, times, global_attributes):
    """Its `method` and its `period`, each only if the file leaves no doubt of it."""
    names = "|".join(re.escape(name) for name in ["time", *times.dimensions, *(v.name for v in times.sources)])
    methods = re.findall(rf"\b(?:{names}):\s*(?:\w+:\s*)*(\w+)", variable.text("cell_methods"))
    statistics = [method for method in dict.fromkeys(methods) if method in STATISTICS | {"mean", "sum"}]
    if "point" in methods and not statistics:
        return {"method": ["point"]}
    is_over_bounds = (statistics or not times.sources) and times.bounds is not None and not is_sum(variable)
    period = (is_over_bounds and _period_of_bounds(times)) or _stated_period(global_attributes)
    return {key: value for key, value in {"method": statistics, "period": period}.items() if value}


def _period_of_bounds(times):
    bounds = [sorted(map(int, ends)) for ends in times.bounds if ends[0] != ends[1]]
    fitting = (period for period in _PERIODS if all(has_length(period, *ends, times.calendar) for ends in bounds))
    return bounds and next(fitting, None)


def _stated_period(global_attributes):
    stated = [joined_text(global_attributes.get(name, "")).lower() for name in ("frequency", "temporal_range")]
    return next((period for text in stated for period, words in _PERIODS.items() if text in words.split()), None)
