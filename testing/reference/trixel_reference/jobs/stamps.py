"""Means and sums that are stamped with the end of their bounds, which a job takes as a millisecond earlier."""

from typing import Any

import numpy as np

from ..calendars import DAY, STANDARD
from ..cells import Unit
from ..errors import require


def shifts_of(driver: Any, read: list[str], aggregated: list[list[str]]) -> tuple[int, ...]:
    """(0,) or (1,) for the variables that a job reads, or both if some are instantaneous and some are not."""
    methods = {name: variable.sampling.get("method", []) for name, variable in driver.schema.variables.items()}
    unstated_are_sums = bool(driver.accumulation) and all(method[-1:] != ["sum"] for method in methods.values())
    moves = {name: method != ["point"] if method else unstated_are_sums for name, method in methods.items()}
    if not any(moves[name] for name in read or methods):
        return (0,)
    has_instants = any(methods[name] == ["point"] for name in read)
    has_instants |= any(names and not any(moves[name] for name in names) for names in aggregated)
    return (0, 1) if has_instants else (1,)


def shift_of(job: Any, unit: Unit) -> int:
    if not (unit.bounds and unit.bounds[0] < unit.bounds[1] == unit.key):
        return 0
    shifts = [shift + DAY if shift and _passes_leap_day(job, unit) else shift for shift in job.shifts]
    times = [unit.key - shift for shift in shifts]
    periods = {_period(job, time) for time in times}
    joins_by_bounds = periods != {None} and any(join.by_bounds for join in job.joins.values())
    require(len(times if joins_by_bounds else periods) == 1, "instants and means of one step lie apart")
    return shifts[-1]


def _passes_leap_day(job: Any, unit: Unit) -> bool:
    """A `noleap` model's 28 February ends on 1 March, which in a leap year is a day later."""
    start, end = (STANDARD.date(np.int64(time // DAY))[1:] for time in (unit.bounds[0], unit.key - 1))
    lacks_it = job.driver.schema.noleap or start == (2, 28)
    return job.driver.schema.calendar is STANDARD and lacks_it and end == (2, 29) and unit.key % DAY == 0


def _period(job: Any, time: int) -> tuple[int, ...] | None:
    if not job.time[0] <= time < job.time[1]:
        return None
    return tuple(int(np.ravel(each.assign(np.array([time])))[0]) for each in (job.time_groups, job.running.restarts))
