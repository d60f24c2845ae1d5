"""Stages: jobs whose results other jobs read as datasets."""

import math
import re
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np

from ..calendars import to_noleap
from ..cells import Description, Schema, Unit
from ..errors import require
from ..geometry.grid import Grid
from ..geometry.sphere import POLE, TURN, Positions, wrap
from .execution import execute
from .expressions import Aggregate, leaves
from .fields import mapping
from .groups import Steps
from .job import Job, aggregated_names, load, parse_job
from .stamps import shifts_of

# An axis's centres, and their doubled lower and upper edges.
_WHOLE = {"lat": np.array([[0], [-2 * POLE], [2 * POLE]]), "lon": np.array([[0], [-TURN], [TURN]])}


def parse_with_stages(source: dict | str | Path, find_dataset: Callable) -> Job:
    document = dict(mapping(load(source), "the job"))
    written = mapping(document.pop("with", {}), "with")
    require(len(written) <= 64, "there are more than 64 stages")
    folder = source.parent if isinstance(source, Path) else Path()
    stages: dict[str, Stage | None] = {}

    def find(name: str) -> Any:
        if name not in written:
            return find_dataset(name)
        if name not in stages:
            require(re.fullmatch(r"[A-Za-z_]\w*", name, re.ASCII), f"{name!r} is not a valid name")
            stages[name] = None
            stages[name] = Stage(parse_job(written[name], find, folder))
        require(stages[name], "the stages form a circle")
        return stages[name]

    job = parse_job(document, find, folder)
    require(stages.keys() == written.keys(), "nothing names a stage")
    return job


def _sampling(job: Job, entry: str) -> dict[str, list[str]]:
    if job.shifts == (0,):
        return {}
    aggregates = [leaf for leaf in leaves(job.entries[entry]) if isinstance(leaf, Aggregate)]
    selves = [name for name, join in job.joins.items() if join.dataset is job.driver]
    read = aggregated_names(aggregates, [job.driver_alias, *selves], job.levels)
    is_instant = isinstance(job.time_groups, Steps) and read and shifts_of(job.driver, read, []) == (0,)
    return {"method": ["point" if is_instant else "mean"]}


@dataclass
class Stage:
    """It has what a job needs of a dataset."""

    job: Job
    halo_millimetres: float = math.inf
    halo_milliseconds: float = math.inf
    accumulation: None = None
    computed: dict[int, list[Unit]] = field(default_factory=dict)

    def __post_init__(self) -> None:
        job, periods = self.job, self.job.time_groups.dimensions
        further = {name: tuple(values) for name, values in periods.items() if name != "time"}
        further |= {name: tuple(by.labels) for name, by in job.by.items()}
        further |= {name: tuple(values) for name, values in job.space_groups.dimensions.items() if name == "region"}
        meanings = {name: by.meaning for name, by in job.by.items() if by.meaning}
        variables = {
            name: Description(None, further, meanings=meanings, sampling=_sampling(job, name)) for name in job.entries
        }
        calendar = job.driver.schema.calendar if "time" in periods else None
        noleap = bool(calendar) and job.driver.schema.noleap
        if "x" in job.space_groups.dimensions:
            self.schema = replace(job.driver.schema, calendar=calendar, variables=variables, noleap=noleap)
            self.map_size, self.groups = self.schema.placed.size, np.flatnonzero(self.schema.placed)
        else:
            grid, order = _grid_of(job.space_groups)
            rows, columns = np.divmod(np.arange(grid.height * grid.width), grid.width)
            positions = Positions(grid.rows[rows], wrap(grid.columns[columns]))
            self.schema = Schema("rectilinear", calendar, variables, grid, positions, noleap=noleap)
            self.map_size, self.groups = len(rows), rows * grid.width + order[columns]
        by_step = isinstance(job.time_groups, Steps)
        self.has_bounds = job.driver.has_bounds if by_step else bool(calendar)
        self.default_time = calendar and (job.time if by_step else (int(periods["time"][0]), job.time[1]))

    def units_at(self, snapshot: int) -> list[Unit]:
        if snapshot not in self.computed:
            result, positions = execute(self.job, snapshot), self.schema.positions
            values = {
                name: self._by_step_and_cell(each, list(result.dimensions)) for name, each in result.values.items()
            }
            self.computed[snapshot] = [
                Unit(
                    time,
                    positions,
                    None if time is None else np.full(len(positions), time),
                    bounds,
                    {name: each[step] for name, each in values.items()},
                )
                for step, (time, bounds) in enumerate(self._steps(snapshot))
                if not self._is_leap_day(bounds)
            ]
        return self.computed[snapshot]

    def _by_step_and_cell(self, values: np.ndarray, dimensions: list[str]) -> np.ndarray:
        further = [size for name, size in zip(dimensions, values.shape, strict=True) if name in self._further()]
        values = values.reshape(len(values) if self.schema.calendar else 1, *further, self.map_size)
        return np.moveaxis(values[..., self.groups], -1, 1)

    def _is_leap_day(self, bounds: tuple | None) -> bool:
        is_period = self.schema.noleap and not isinstance(self.job.time_groups, Steps)
        return is_period and to_noleap(bounds[0]) == to_noleap(bounds[1])

    def _further(self) -> dict:
        return next(iter(self.schema.variables.values())).further

    def _steps(self, snapshot: int) -> list[tuple]:
        groups = self.job.time_groups
        if not self.schema.calendar:
            return [(None, None)]
        times = groups.dimensions["time"].tolist()
        if isinstance(groups, Steps):
            return [(unit.key, unit.bounds) for unit in self.job.driver.units_at(snapshot) if unit.key in times]
        return [(start, (start, end)) for start, end in zip(times, [*times[1:], groups.last_end], strict=True)]


def _grid_of(groups: Any) -> tuple[Grid, np.ndarray]:
    """Returns the grid, and for each of its columns that of the result."""
    require(not {"trixel", "cell"} & groups.dimensions.keys(), "these groups make no grid")
    (rows, south, north), (columns, west, east) = (
        groups.extents(name) if name in groups.dimensions else _WHOLE[name] for name in ("lat", "lon")
    )
    after_gaps = np.flatnonzero((west - np.roll(east, 1)) % (2 * TURN))
    if len(after_gaps) and getattr(groups, "first_column", None):
        first = groups.first_column()
    elif len(after_gaps):
        require(len(after_gaps) == 1, "the columns are in two pieces")
        first = after_gaps[0]
    else:
        first = np.lexsort([wrap(columns), -((columns - np.roll(columns, 1)) % TURN)])[0]
    order = np.roll(np.arange(len(columns)), -first)
    centres = wrap(columns[first]) + (columns[order] - columns[first]) % TURN
    west, east = (2 * centres + (edges - 2 * columns)[order] for edges in (west, east))
    return Grid.with_edges(rows, centres, south, north + (north == 2 * POLE), west, east), order
