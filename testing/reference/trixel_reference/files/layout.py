"""Recognises a file's geometry and cuts it into units."""

from dataclasses import dataclass, replace

import numpy as np

from ..calendars import parse_duration
from ..cells import Contents, Description, Schema, Unit
from ..errors import require
from ..geometry.bounds import ROUNDING
from ..geometry.grid import Grid
from ..geometry.sphere import TURN, Positions, microdegrees, wrap
from .coordinates import find_position, named, without_bounds
from .formats import open_file
from .grid_mappings import projected_positions, require_cell_positions, require_true_positions
from .repeats import at_first_step, without_repeats
from .sampling import time_sampling
from .series import (
    dimension_meanings,
    experiment_of,
    is_sum,
    joined_text,
    other_levels,
    scalar_coordinates,
    usual_length,
)
from .stored import Stored
from .times import TimeFinder
from .values import decode, with_doubtful_marks


@dataclass
class Hints:
    """The options of `dataset create` that say how to read a file."""

    variables: list[str] | None = None
    latitude: str | None = None
    longitude: str | None = None
    time: list[str] | None = None
    accumulation: str | None = None
    timeless: bool = False
    swath: bool = False
    leap_seconds: str | None = None
    packing: str | None = None
    ignore_levels: bool = False
    totals: str = ""  # this and the next three are a choice, or a list of `variable=choice`
    valid_range: str = ""
    zarr_fill: str = ""
    marks: str = ""
    round_times: str = "none"
    positions: str | None = None  # the sample file settles this and the next, if the user does not
    repeated: np.ndarray | str | None = None  # whether each cell stays, or "none"

    @property
    def dated_by_attributes(self):
        return self.time == ["attributes"]


def read_contents(path, hints):
    with open_file(path, hints.accumulation and parse_duration(hints.accumulation), hints.packing) as opened:
        layout = _Layout(path, *opened, hints)
        return layout.granule(path.name) if layout.is_swath else layout.steps()


class _Layout:
    """Arranges every array as (step, cell, further dimensions...), with the cells in the file's row-major order."""

    def __init__(self, path, variables, texts, global_attributes, hints):
        self.variables, self.texts, self.global_attributes = variables, texts, global_attributes
        self.latitude, self.longitude = (not hints.latitude and projected_positions(variables, texts)) or (
            find_position(variables, hints.latitude, "latitude", "north", hints.variables),
            find_position(variables, hints.longitude, "longitude", "east", hints.variables),
        )
        finder = TimeFinder(variables, texts, hints, self.latitude, self.longitude)
        self.times = finder.from_variables()
        for source in self.times.sources if self.times else ():
            require(not source.refusal, f"{source.name}: {source.refusal}")
        self.named_times = [named(variables, name) for name in hints.time or () if not hints.dated_by_attributes]
        self.hints = hints
        self.sizes = {}
        for position in (self.latitude, self.longitude):
            self.sizes.update(zip(position.dimensions, position.load().shape, strict=True))
        time_dimensions = self.times.dimensions if self.times else finder.single_steps()
        require_cell_positions(variables, self.latitude, self.longitude, time_dimensions, were_named=hints.latitude)
        steps = [name for name in time_dimensions if name in self.sizes]
        fixed = [at_first_step(position, steps) for position in (self.latitude, self.longitude)]
        looks_fixed = len(self.sizes) - len(steps) == 2 and any(self.sizes[name] > 1 for name in steps)
        if all(fixed) and not hints.swath and (hints.positions == "fixed" or (looks_fixed and not hints.positions)):
            self.variables = [v for v in variables if v not in (self.latitude, self.longitude)] + fixed
            self.latitude, self.longitude = fixed
            self.sizes = {name: size for name, size in self.sizes.items() if name not in steps}
        self.is_swath = any(name in self.sizes for name in time_dimensions)
        self.step_dimensions = [name for name in time_dimensions if name not in self.sizes]
        self.required_dimensions = {*self.sizes, *(self.step_dimensions if self.times else ())}
        self.data = [named(variables, name) for name in hints.variables or ()] or self._data_variables()
        require(self.data, "the file has no variable at its positions")
        for variable in self.data:
            require(not variable.refusal, f"{variable.name}: {variable.refusal}")
            require(self._spans_cells(variable), f"{variable.name} is not given for every cell")
            require_true_positions(variable, variables + texts, self.latitude, were_named=hints.latitude)
        if not self.times:
            finder.require_single_step(self.data)
            self.times = None if hints.timeless else finder.from_attributes(path, self.data)
        self.cell_dimensions = [name for name in self.data[0].dimensions if name in self.sizes]
        can_be_granule = self.times and self.times.milliseconds.size == 1 and not finder.has_axes
        require(not hints.swath or self.is_swath or can_be_granule, "it is a grid, or has no time")
        if can_be_granule and (hints.swath or (not self.times.sources and self._says_it_is_a_swath())):
            self.is_swath = True

    def granule(self, name):
        latitude, longitude = self._positions(decode)
        times = self._arrange(self.times.milliseconds, self.times.dimensions)
        require(len(times) == 1, "a swath has one time for each cell")
        kept = np.isfinite(latitude) & np.isfinite(longitude) & np.isfinite(times[0])
        values = {name: array[0][kept] for name, array in self._values().items()}
        positions = Positions(latitude[kept], longitude[kept])
        unit = Unit(name, positions, times[0][kept].astype(np.int64), None, values)
        schema = Schema("swath", self.times.calendar, self._descriptions(), noleap=self._is_noleap())
        return Contents(schema, [unit], int((~kept).sum()))

    def steps(self):
        grid = self._grid()
        latitude, longitude = self._positions(_decode_axis if grid else decode)
        placed = np.isfinite(latitude) & np.isfinite(longitude)
        values = self._values()
        if not grid and self.cell_dimensions and not isinstance(self.hints.repeated, str):
            shape = [self.sizes[name] for name in self.cell_dimensions]
            layers = [np.moveaxis(each, 1, 0).reshape(len(placed), -1) for each in values.values()]
            self.hints.repeated = placed = without_repeats(
                np.column_stack([latitude, longitude, *layers]), placed.reshape(shape), self.hints.repeated
            )
        # A rectilinear grid's cells are put in its own order, whatever the file's.
        cells = np.argsort(grid.locate(Positions(latitude, longitude))) if grid else np.flatnonzero(placed)
        positions = Positions(latitude[cells], longitude[cells])
        experiment = experiment_of(self.global_attributes) if self.times else None
        units = []
        steps = self._step_times()
        lacking = [
            step
            for step, (time, bounds) in enumerate(steps)
            if self._is_noleap() and all(map(_is_in_leap_day, (bounds[0], bounds[1] - 1) if bounds else (time,)))
        ]
        fills = {v.name: [0] if "count(" in v.text("long_name") else [] for v in self.data}
        is_empty = all((np.isnan(v[lacking]) | np.isin(v[lacking], fills[name])).all() for name, v in values.items())
        for step, (time, bounds) in enumerate(steps):
            if is_empty and step in lacking:
                continue
            times = None if time is None else np.broadcast_to(time, len(cells))
            of_step = {name: v[step][cells] for name, v in values.items()}
            units.append(Unit(time, positions, times, bounds, of_step, experiment))
        calendar = self.times.calendar if self.times else None
        schema = Schema("rectilinear" if grid else "curvilinear", calendar, self._descriptions(), grid, positions)
        schema.noleap = self._is_noleap() and is_empty
        sums = [v for v in self.data if is_sum(v) and not schema.variables[v.name].is_running_total]
        length = usual_length(units, calendar) if units[0].bounds and sums else None
        schema.placed = placed.reshape(self.sizes[self.cell_dimensions[0]] if self.cell_dimensions else 1, -1)
        return Contents(schema, units, placed.size * len(steps) - int(placed.sum()) * len(units), length)

    def _says_it_is_a_swath(self):
        kinds = {joined_text(self.global_attributes.get(name, "")).lower() for name in ("cdm_data_type", "featureType")}
        return kinds & {"swath", "trajectory", "trajectoryprofile"} or self.latitude.path.startswith("HDFEOS/SWATHS/")

    def _step_times(self):
        if not self.times:
            return [(None, None)]
        times, bounds = self.times.milliseconds.ravel(), self.times.bounds
        require(np.isfinite(times).all(), "a step has no time")
        if self.hints.round_times != "none":
            step = parse_duration(self.hints.round_times)
            times, bounds = (
                np.rint(times / step) * step,
                None if bounds is None else np.rint(bounds * 2 / step) * step / 2,
            )
        return [(int(t), None if bounds is None else tuple(sorted(map(int, bounds[i])))) for i, t in enumerate(times)]

    def _grid(self):
        if not (len(self.latitude.dimensions) == len(self.longitude.dimensions) == 1 and len(self.sizes) == 2):
            return None
        rows, columns = microdegrees(_decode_axis(self.latitude)), wrap(microdegrees(_decode_axis(self.longitude)))
        require(
            (np.abs(_decode_axis(self.latitude)) <= 90).all() and np.isfinite(columns).all(), "an axis leaves the globe"
        )
        distinct = all(2 <= len(axis) == len(set(axis)) for axis in (rows, columns))
        if not distinct:
            return None
        grid = Grid(rows.astype(np.int64), columns.astype(np.int64))
        self._take_bounds(grid, "lat", self.latitude, rows, np.argsort(rows))
        self._take_bounds(grid, "lon", self.longitude, columns, np.argsort((columns - grid.columns[0]) % TURN))
        return grid

    def _take_bounds(self, grid: Grid, name: str, axis: Stored, centres: np.ndarray, order: np.ndarray) -> None:
        found = [each for each in self.variables if each.name == axis.text("bounds") and len(each.dimensions) == 2]
        if not found or axis.dimensions[0] not in found[0].dimensions:
            return
        bounds = np.moveaxis(_decode_axis(found[0]), found[0].dimensions.index(axis.dimensions[0]), 0)
        if bounds.shape[1] == 2 and (np.abs(np.diff(bounds)) > 0).any():
            lower, upper = np.sort(wrap(microdegrees(bounds) - centres[:, None])).T
            require(((lower < upper) & (lower <= ROUNDING) & (upper >= -ROUNDING)).all(), "bounds miss their centre")
            grid.take_bounds(name, np.column_stack([lower.clip(max=0), upper.clip(min=0)]).astype(np.int64)[order])

    def _is_noleap(self) -> bool:
        sources = self.times.sources if self.times else ()
        return bool(sources) and (
            sources[0].text("calendar").lower() in ("noleap", "365_day")
            or sources[0].text("source_calendar") == "noleap"
        )

    def _positions(self, read):
        latitude, longitude = (self._arrange(read(v), v.dimensions)[0] for v in (self.latitude, self.longitude))
        return microdegrees(np.where(np.abs(latitude) <= 90, latitude, np.nan)), wrap(microdegrees(longitude))

    def _values(self):
        return {v.name: self._arrange(decode(self._as_chosen(v)), v.dimensions) for v in self.data}

    def _as_chosen(self, variable: Stored) -> Stored:
        if self._choice(self.hints.valid_range, variable) == "ignored":
            rest = {name: value for name, value in variable.attributes.items() if not name.startswith("valid_")}
            variable = replace(variable, attributes=rest)
        if fill := variable.zarr_fill is not None and self._choice(self.hints.zarr_fill, variable):
            others = [marks[marks != variable.zarr_fill] for marks in variable.missing]
            own = [np.array([variable.zarr_fill])] if fill == "missing" else []
            variable = replace(variable, missing=(*others, *own))
        if self._choice(self.hints.marks, variable) == "missing":
            variable = with_doubtful_marks(variable)
        return variable

    @staticmethod
    def _choice(option: str, variable: Stored) -> str | None:
        choices = dict(item.rpartition("=")[::2] for item in option.split(","))
        return choices.get(variable.name, choices.get(""))

    def _arrange(self, array, dimensions):
        further = self._further(dimensions)
        order = [*self.step_dimensions, *self.cell_dimensions, *further]
        sizes = dict(zip(dimensions, array.shape, strict=True))
        array = array.transpose([dimensions.index(name) for name in order if name in sizes])
        array = array.reshape([sizes.get(name, 1) for name in order])
        array = np.broadcast_to(array, [self.sizes.get(name, sizes.get(name, 1)) for name in order])
        return array.reshape(-1, int(np.prod(list(self.sizes.values()))), *(sizes[name] for name in further))

    def _further(self, dimensions):
        return [name for name in dimensions if name not in self.sizes and name not in self.step_dimensions]

    def _spans_cells(self, variable):
        return self.required_dimensions <= set(variable.dimensions)

    def _data_variables(self):
        coordinates = [self.latitude, self.longitude, *(self.times.sources if self.times else [])]
        usable = [v for v in without_bounds(self.variables) if not v.refusal]
        return [v for v in usable if v not in coordinates and self._spans_cells(v)]

    def _descriptions(self):
        return {
            v.name: Description(
                v.text("units") or None,
                {d: self._levels(v, d) for d in self._further(v.dimensions)},
                self._scalars(v),
                dimension_meanings(v, self._further(v.dimensions), self.variables, self.texts),
                time_sampling(v, self.times, self.global_attributes) if self.times and not self.is_swath else {},
                None if self.hints.ignore_levels else v.path.rpartition("/")[0],
                self._choice(self.hints.totals, v) == "running",
            )
            for v in self.data
        }

    def _scalars(self, variable):
        others = [v for v in self.variables + self.texts if self._further(v.dimensions) == list(v.dimensions)]
        others = [v for v in others if v not in (variable, self.latitude, self.longitude)]
        has_bounds = not self.is_swath and self.times is not None and self.times.bounds is not None
        scalars = scalar_coordinates(
            variable,
            others,
            self.global_attributes,
            self.named_times,
            is_swath=self.is_swath,
            has_bounds=has_bounds or self._choice(self.hints.totals, variable) == "running",
        )
        if self.hints.ignore_levels:
            return scalars
        others = [v for v in self.variables + self.texts if not set(v.dimensions) & set(self.sizes)]
        others = [v for v in others if v not in (variable, self.latitude, self.longitude)]
        further = self._further(variable.dimensions)
        return scalars | other_levels(
            variable, others, further, self.step_dimensions, self.global_attributes, is_swath=self.is_swath
        )

    def _levels(self, variable, dimension):
        """A dimension without a coordinate variable is counted from 0."""
        for candidate in self.variables:
            if candidate.name == dimension and candidate.dimensions == (dimension,):
                return tuple(_decode_axis(candidate).tolist())
        return tuple(range(variable.load().shape[variable.dimensions.index(dimension)]))


def _decode_axis(variable):
    """A float32 axis is read as its shortest decimals."""
    values = decode(variable)
    is_float32 = variable.dtype.kind == "f" and variable.dtype.itemsize == 4
    if is_float32 and not {"scale_factor", "add_offset"} & set(variable.attributes):
        return np.array([float(str(value)) for value in values.astype(np.float32).flat]).reshape(values.shape)
    return values


def _is_in_leap_day(time: int) -> bool:
    return str(np.datetime64(int(time), "ms").astype("M8[D]")).endswith("-02-29")
