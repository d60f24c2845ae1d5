"""Values that each position carries from one step to the next."""

from dataclasses import dataclass
from typing import Any

from ..cells import Schema
from ..errors import require
from .expressions import Variable, leaves, parse_expression
from .fields import mapping
from .groups import AllTimes, EvenPeriods, Periods, parse_time_groups
from .loops import check_name


@dataclass
class Running:
    starts: dict[str, Any]
    nexts: dict[str, Any]
    restarts: AllTimes | EvenPeriods | Periods


def parse_running(job: dict, time: tuple[int, int] | None, driver: Schema, loops: dict) -> Running:
    values = mapping(job.get("running", {}), "running")
    require(len(values) <= 64, "there are more than 64 running values")
    require(not values or (time and driver.geometry != "swath"), "running values need a grid with steps")
    require(values or "restart" not in job, "there is nothing to restart")
    for name, formulas in values.items():
        check_name(name)
        require(name not in loops, f"{name!r} is a loop variable")
        mapping(formulas, name, required=("start", "next"), optional=())
    starts, nexts = (
        {name: parse_expression(each[key], driver.calendar) for name, each in values.items()}
        for key in ("start", "next")
    )
    used = {leaf for start in starts.values() for leaf in leaves(start)}
    require(not used & {Variable(None, name) for name in values}, "a start has a running value")
    restarts = parse_time_groups(job.get("restart"), time, driver)
    require(isinstance(restarts, AllTimes | EvenPeriods | Periods), "restart must be a period")
    return Running(starts, nexts, restarts)
