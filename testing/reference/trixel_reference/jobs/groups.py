"""Groupings. Each has `dimensions` with their coordinates, and `assign`, which numbers the cells' groups."""

import re

import numpy as np

from ..calendars import DAY, HOUR, from_noleap, parse_duration, to_noleap
from ..errors import require
from ..geometry.htm import trixel_ids
from ..geometry.polygons import contains, read_regions
from ..geometry.sphere import HALF_TURN, POLE, TURN, microdegrees
from .fields import mapping, number, whole
from .grid_groups import Kept, parse_grid
from .regridding import parse_regrid

_PERIODS = ("hour", "day", "month", "season", "year")
_CYCLES = {"hour_of_day": range(24), "day_of_year": range(1, 367), "month_of_year": range(1, 13)}


def parse_groups(document, time, driver, region, folder, find_dataset):
    """Returns the groupings in time and in space."""
    mapping(
        document, "group", optional=("time", "degrees", "trixel", "cells", "regions", "grid", "keep", "by", "regrid")
    )
    require(len(document.keys() - {"time", "keep", "by", "regrid"}) <= 1, "there can be only one grouping in space")
    if "regrid" in document:
        in_space = parse_regrid(document, driver, region, folder, find_dataset)
    elif "grid" in document:
        in_space = parse_grid(document["grid"], driver, region, find_dataset)
    elif "cells" in document:
        require(document["cells"] == "each", "cells must be 'each'")
        require(driver.geometry == "swath" and "time" not in document, "only a swath groups by cells, and not by time")
        in_space = SwathCells()
    else:
        in_space = _in_space(document, region, folder)
    in_time = parse_time_groups(document.get("time"), time, driver)
    return in_time, Kept(in_space, document["keep"]) if "keep" in document else in_space


def parse_time_groups(name, time, driver):
    if name is None:
        return AllTimes()
    require(time, "a timeless driver has no time groups")
    if name == "step":
        require(driver.geometry != "swath", "a swath has no steps")
        return Steps(*time)
    if re.fullmatch(r"0*[1-9]\d*[hd]", str(name)):
        return EvenPeriods(parse_duration(name), *time, driver.noleap)
    require(name in (*_PERIODS, *_CYCLES), f"there is no time grouping {name!r}")
    return Periods(name, driver.calendar, *time) if name in _PERIODS else Cycle(name, driver.calendar)


def _in_space(document, region, folder):
    if "degrees" in document:
        size = int(microdegrees(number(document["degrees"], "degrees")))
        require(size > 0, "degrees must be positive")
        return Degrees(size, region)
    if "trixel" in document:
        return Trixels(whole(document["trixel"], "trixel", 0, 20))
    return Regions(read_regions(document["regions"], folder)) if "regions" in document else Everywhere()


class AllTimes:
    dimensions = {}

    def assign(self, times):
        return 0


class Periods:
    def __init__(self, name, calendar, start, end):
        self.name, self.calendar = name, calendar
        self.first = self._number(start)
        self.last_end = int(self._start(self._number(end - 1) + 1))
        self.dimensions = {"time": self._start(np.arange(self.first, self._number(end - 1) + 1))}

    def assign(self, times):
        return self._number(times) - self.first

    def _number(self, times):
        if self.name in ("hour", "day"):
            return times // (HOUR if self.name == "hour" else DAY)
        year, month, _ = self.calendar.date(times // DAY)
        if self.name == "season":
            return 4 * year + month // 3
        return year if self.name == "year" else 12 * year + month - 1

    def _start(self, numbers):
        if self.name in ("hour", "day"):
            return numbers * (HOUR if self.name == "hour" else DAY)
        if self.name == "season":
            is_winter = numbers % 4 == 0
            return self.calendar.days(numbers // 4 - is_winter, np.where(is_winter, 12, numbers % 4 * 3), 1) * DAY
        year, month = (numbers, 1) if self.name == "year" else (numbers // 12, numbers % 12 + 1)
        return self.calendar.days(year, month, 1) * DAY


class EvenPeriods:
    def __init__(self, length, start, end, noleap):
        edges = np.arange(start, end + length + 1, length)
        if noleap and (DAY % length or start % length):
            edges = np.append(start, from_noleap(edges[1:] - start + to_noleap(start)))
        self.dimensions = {"time": edges[edges < end]}
        self.last_end = int(edges[edges >= end][0])

    def assign(self, times):
        return np.searchsorted(self.dimensions["time"], times, side="right") - 1


class Steps:
    """Its coordinate is known only once the snapshot is."""

    def __init__(self, start, end):
        self.start, self.end = start, end
        self.dimensions = {"time": np.arange(0)}

    def find(self, shifts):
        times = [stamp for stamp, shift in shifts.items() if self.start <= stamp - shift < self.end]
        self.dimensions = {"time": np.array(sorted(times), np.int64)}

    def assign(self, times):
        return np.searchsorted(self.dimensions["time"], times)


class Cycle:
    def __init__(self, name, calendar):
        self.name, self.calendar = name, calendar
        self.dimensions = {name: np.array(_CYCLES[name])}

    def assign(self, times):
        if self.name == "hour_of_day":
            return times % DAY // HOUR
        year, month, _ = self.calendar.date(times // DAY)
        return month - 1 if self.name == "month_of_year" else times // DAY - self.calendar.days(year, 1, 1)


# In space a cell may be in no group or in several, so `assign` returns pairs: cells, and their groups.
# One that has `by_index` takes the cells' numbers in place of their positions. Under `regrid`, weights follow.


class Everywhere:
    dimensions = {}

    def assign(self, positions):
        return np.arange(len(positions)), np.zeros(len(positions), np.int64)


class Degrees:
    def __init__(self, size, region):
        self.size = size
        self.rows = np.arange(self._row(region.south), self._row(region.north - 1) + 1)
        self.round_the_globe = self._column(HALF_TURN - 1) + 1
        if region.west < region.east:
            before, past = self._columns(region.west, region.east), np.arange(0)
        else:
            before = self._columns(region.west, HALF_TURN)
            past = np.setdiff1d(self._columns(-HALF_TURN, region.east), before)
        self.columns = np.concatenate([before, past])
        longitudes = np.concatenate([(before + 0.5) * size, (past + 0.5) * size + TURN]) - HALF_TURN
        self.dimensions = {"lat": ((self.rows + 0.5) * size - POLE) / 1e6, "lon": longitudes / 1e6}

    def assign(self, positions):
        row = self._row(np.minimum(positions.latitude, POLE - 1)) - self.rows[0]
        column = (self._column(positions.longitude) - self.columns[:1].sum()) % self.round_the_globe
        return np.arange(len(positions)), row * len(self.columns) + column

    def extents(self, name):
        require(HALF_TURN % self.size == 0 and self.size % 2 == 0, "these degrees cannot make a stage")
        centres = microdegrees(self.dimensions[name]).astype(np.int64)
        return centres, 2 * centres - self.size, 2 * centres + self.size

    def _row(self, latitude):
        return (latitude + POLE) // self.size

    def _column(self, longitude):
        return (longitude + HALF_TURN) // self.size

    def _columns(self, west, east):
        return np.arange(self._column(west), self._column(east - 1) + 1) if west < east else np.arange(0)


class Trixels:
    """Its groups are ids, and its coordinate is known only once the cells have been seen."""

    dimensions = {"trixel": None}

    def __init__(self, level):
        self.level = level

    def assign(self, positions):
        return np.arange(len(positions)), trixel_ids(positions, self.level)


class SwathCells:
    """Its groups are a granule's cells, by index. The scan tells granules apart."""

    dimensions = {"cell": None}
    by_index = True

    def assign(self, cells: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        return np.arange(len(cells)), cells


class Regions:
    def __init__(self, regions):
        require(regions, "the file has no features")
        self.regions = regions
        self.dimensions = {"region": np.arange(len(regions))}

    def assign(self, positions):
        groups, cells = np.nonzero([contains(region, positions) for region in self.regions])
        return cells, groups
