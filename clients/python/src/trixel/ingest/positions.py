"""Finds where and when the cells of an `xarray.Dataset` are, and puts them in the order that the nodes take."""

import datetime
import hashlib
import math
import re
from collections.abc import Hashable, Mapping
from typing import Any, TypeAlias

import cftime
import numpy as np
import xarray as xr
from numpy.typing import NDArray

from trixel import times
from trixel.errors import Refused
from trixel.query.area import HALF_TURN, MICRO, POLE, TURN
from trixel.v1.model_pb2 import DatasetProto

Integers: TypeAlias = NDArray[np.int64]

_DROPPED = -(2**31)
_NO_TIME = -(2**63)
_JULIAN_DAY_OF_1970 = 2_440_588
DURATION_UNITS = re.compile(r"(millisecond|second|sec|minute|hour|day)s?|ms|s|h")
_OWN_CALENDARS = {"360_day": "DAY_360", "all_leap": "ALL_LEAP"}


def unfit(message: str) -> Refused:
    return Refused("BAD_FILE", f"The dataset cannot be ingested: {message}.")


class Positions:
    """`dimensions` are those of the cells: a grid's time, if it has one, and then rows and columns.

    `data` is the dataset, sorted along them. `schema` has the geometry, timing and calendar. `per_cell` has whatever
    positions and times are sent with each cell, by their fields in a slab.
    """

    def __init__(self, data: xr.Dataset, options: Mapping[str, Any], *, is_timeless: bool, is_swath: bool) -> None:
        self.latitude = options.get("latitude") or _position(data, "latitude", "lat", "north")
        self.longitude = options.get("longitude") or _position(data, "longitude", "lon", "east")
        self.time = None if is_timeless else options.get("time") or _time(data)
        self.names = {self.latitude, self.longitude, self.time} - {None}
        if absent := self.names - data.variables.keys():
            raise unfit(f"it has no variable '{absent.pop()}'")
        self.data = data
        self._ignored = str(options.get("ignore")).split(",")
        self.schema = DatasetProto(timing="TIMELESS" if is_timeless else "INSTANTS", calendar="STANDARD")
        self.schema.is_noleap = False
        self.space = tuple(dict.fromkeys(data[self.latitude].dims + data[self.longitude].dims))
        self.dimensions = self.space
        self.per_cell: dict[str, NDArray[Any]] = {}
        self.steps: Integers = np.zeros(1, np.int64)
        self.bounds: Integers = np.zeros(0, np.int64)
        self.cells_left_out = 0
        self.lost_bounds = ""
        self.stray_bounds = ""
        self.given_axes: dict[str, NDArray[Any]] = {}
        if self.time is not None:
            calendar = getattr(next(iter(data[self.time].values.flat), None), "calendar", "")
            self.schema.calendar = _OWN_CALENDARS.get(calendar, "STANDARD")
            self.schema.is_noleap = calendar == "noleap"
        if self.time is not None and (is_swath or {*data[self.time].dims} & {*self.space}):
            self._find_swath()
        else:
            self._find_grid()

    @property
    def rows_and_columns(self) -> tuple[int, int]:
        """A track has one column."""
        lengths = [self.data.sizes[name] for name in self.space]
        return (math.prod(lengths[:-1]), lengths[-1]) if len(lengths) > 1 else (math.prod(lengths), 1)

    @property
    def is_placed(self) -> NDArray[np.bool_]:
        """For each cell of a swath or a curvilinear grid. The others are dropped."""
        return np.asarray(self.per_cell["latitudes"] != _DROPPED)

    def keep_steps(self, is_kept: NDArray[np.bool_]) -> None:
        """The others' cells count as dropped."""
        self.cells_left_out += int((~is_kept).sum()) * math.prod(self.rows_and_columns)
        self.data = self.data.isel({self.dimensions[0]: is_kept})
        self.steps = self.steps[is_kept]
        self.bounds = self.bounds[is_kept] if self.bounds.size else self.bounds

    def _find_swath(self) -> None:
        self.space = self.dimensions = tuple(dict.fromkeys(self.space + self.data[self.time].dims))
        self.schema.swath.SetInParent()
        self.steps = self.steps[:0]
        cell_times = self._on_cells(self.time, _millis(self.data[self.time]))
        self.per_cell = self._cell_positions(cell_times != _NO_TIME) | {"times": cell_times.astype("<i8")}

    def _find_grid(self) -> None:
        if self.time is not None:
            self._find_steps()
        latitude, longitude = self.data[self.latitude], self.data[self.longitude]
        if latitude.ndim == longitude.ndim == 1 and len(self.space) == 2:
            rows, columns = _axis(latitude), (_axis(longitude) + HALF_TURN) % TURN - HALF_TURN
            if all(2 <= len(axis) == len(np.unique(axis)) for axis in (rows, columns)) and (abs(rows) <= POLE).all():
                self._sort_axes(rows, columns)
                return
        self.per_cell = self._cell_positions(np.True_)
        pairs = np.stack([self.per_cell["latitudes"], self.per_cell["longitudes"]], axis=-1).astype(">i4")
        if not self.is_placed.any():
            raise unfit("no cell of its grid has a position")
        grid = self.schema.curvilinear
        grid.rows, grid.columns = self.rows_and_columns
        grid.positions_sha256 = hashlib.sha256(pairs.tobytes()).hexdigest()

    def _sort_axes(self, rows: Integers, columns: Integers) -> None:
        """Northward, and eastward from the widest gap."""
        self.given_axes = {"lat": self.data[self.latitude].values, "lon": self.data[self.longitude].values}
        northward, eastward = np.argsort(rows), np.argsort(columns)
        eastward = np.roll(eastward, -np.argmax((columns[eastward] - np.roll(columns[eastward], 1)) % TURN))
        self._reorder(self.space[0], northward)
        self._reorder(self.space[1], eastward)
        self.schema.rectilinear.latitudes.extend(rows[northward].tolist())
        self.schema.rectilinear.longitudes.extend(columns[eastward].tolist())
        self.schema.rectilinear.row_bounds.extend(self._offsets(self.data[self.latitude]))
        self.schema.rectilinear.column_bounds.extend(self._offsets(self.data[self.longitude]))

    def _offsets(self, axis: xr.DataArray) -> list[int]:
        """Each centre's lower and upper bound, less itself. Bounds that cannot be read so are `stray_bounds`."""
        name = bounds_name(axis)
        if name not in self.data.variables or name in self._ignored:
            return []
        bounds = self.data[name]
        # xarray repeats them along any dimension by which it joins files.
        others = [each for each in bounds.dims if each not in axis.dims]
        sides = [each for each in others if bounds.sizes[each] == 2 and each not in self.dimensions][-1:]
        first = bounds.isel({each: 0 for each in others if each not in sides}, drop=True)
        if not (sides and axis.dims[0] in bounds.dims and bounds.variable.broadcast_equals(first.variable)):
            self.stray_bounds = str(name)
            return []
        bounds = first.transpose(*axis.dims, ...)
        if not (abs(np.diff(bounds.values)) > 0).any():
            return []
        offsets = np.sort((_axis(bounds.fillna(0)) - _axis(axis)[:, None] + HALF_TURN) % TURN - HALF_TURN)
        lower, upper = offsets.T
        if bounds.isnull().any() or ((lower == upper) | (lower > 0) | (upper < 0)).any():
            self.stray_bounds = str(name)
            return []
        return [int(offset) for offset in offsets.flat]

    def _find_steps(self) -> None:
        time = self.data[self.time]
        if time.ndim > 1:
            raise unfit(f"its times, '{self.time}', run along several dimensions. Select one series")
        self.dimensions = time.dims + self.space
        if time.dims:
            self._reorder(time.dims[0], np.argsort(_millis(time)))
        self.steps = _millis(self.data[self.time]).reshape(-1)
        if (bounds := bounds_name(time)) in self.data.variables:
            if self.data[bounds].transpose(*time.dims, ..., missing_dims="ignore").shape != (*time.shape, 2):
                raise unfit(f"its time bounds, '{bounds}', are not two dates for each step. Correct or remove them")
            self.names.add(bounds)
            self.schema.timing = "BOUNDED"
            self.bounds = np.sort(_millis(self.data[bounds].transpose(*time.dims, ...)))
        else:
            self.lost_bounds = bounds or ""
        if _NO_TIME in self.steps or _NO_TIME in self.bounds:
            raise unfit("a step has no time")
        if not np.diff(self.steps).all():
            raise unfit("it has a step twice")

    def _reorder(self, dimension: Hashable, order: Integers) -> None:
        if (np.diff(order) != 1).any():
            self.data = self.data.isel({dimension: order})

    def _on_cells(self, name: Hashable, values: NDArray[Any]) -> NDArray[Any]:
        own = xr.DataArray(values, dims=self.data[name].dims)
        lacking = {dimension: self.data.sizes[dimension] for dimension in self.space if dimension not in own.dims}
        return own.expand_dims(lacking).transpose(*self.space).values

    def _cell_positions(self, has_time: Any) -> dict[str, NDArray[Any]]:
        latitudes, longitudes = (
            self._on_cells(name, self.data[name].values.astype(np.float64)) for name in (self.latitude, self.longitude)
        )
        is_placed = has_time & (abs(latitudes) <= 90) & np.isfinite(longitudes)
        eastward = (np.rint(np.where(is_placed, longitudes, 0) * MICRO) + HALF_TURN) % TURN
        return {
            "latitudes": np.where(is_placed, np.rint(latitudes * MICRO), _DROPPED).astype("<i4"),
            "longitudes": (eastward - HALF_TURN).astype("<i4"),
        }


def with_bare_positions_as_coordinates(data: xr.Dataset, options: Mapping[str, Any]) -> xr.Dataset:
    """In a file, only coordinates are positions by their names alone. A table's columns are no coordinates."""
    for role, short_name, direction in ("latitude", "lat", "north"), ("longitude", "lon", "east"):
        names = [] if options.get(role) else _candidates(data, role, short_name, direction)
        if len(names) == 1 and not data[names[0]].attrs.keys() & {"units", "standard_name"}:
            data = data.set_coords(names)
    return data


def bounds_name(coordinate: xr.DataArray | xr.Variable) -> Any:
    return coordinate.attrs.get("bounds", coordinate.encoding.get("bounds"))


def has_latitudes(data: xr.Dataset) -> bool:
    return bool(_candidates(data, "latitude", "lat", "north"))


def _position(data: xr.Dataset, role: str, short_name: str, direction: str) -> Hashable:
    return _only(data, _candidates(data, role, short_name, direction), role)


def _candidates(data: xr.Dataset, role: str, short_name: str, direction: str) -> list[Hashable]:
    units = (f"degrees_{direction}", f"degree_{direction}", f"degrees_{direction[0]}", f"degree_{direction[0]}")
    declared = [
        name
        for name, each in data.variables.items()
        if each.attrs.get("standard_name") == role or str(each.attrs.get("units")).lower() in units
    ]
    return declared or [name for name in data.variables if str(name).lower() in (role, short_name)]


def _time(data: xr.Dataset) -> Hashable:
    dates = [name for name in data.variables if _holds_dates(data[name])]
    if "valid_time" in dates:
        return "valid_time"
    if not dates:
        raise unfit("it has no dates. If its cells hold at every time, give timeless=True")
    for name, each in data.variables.items():
        is_duration = each.dtype.kind == "m" or DURATION_UNITS.fullmatch(str(each.attrs.get("units")))
        if is_duration and (name in data.coords or "time" in str(name).lower()):
            raise unfit(f"'{name}' may be an offset from its times. Add it if so, and name the times with time=")
    declared = [name for name in dates if data[name].attrs.get("standard_name") == "time"]
    return _only(data, declared or dates, "time")


def _only(data: xr.Dataset, candidates: list[Hashable], role: str) -> Hashable:
    bounds = {bounds_name(each) for each in data.variables.values()}
    if len(names := [name for name in candidates if name not in bounds]) != 1:
        raise unfit(f"it has {' and '.join(map(repr, names)) or 'nothing'} for its {role}s. Name one with {role}=")
    return names[0]


def _holds_dates(array: xr.DataArray) -> bool:
    return array.dtype.kind == "M" or (
        array.dtype == object and isinstance(next(iter(array.values.flat), None), cftime.datetime | datetime.datetime)
    )


def _millis(dates: xr.DataArray) -> Integers:
    if not _holds_dates(dates):
        raise unfit(f"'{dates.name}' does not hold dates")
    values = np.asarray(dates.values)
    if values.dtype != object:
        whole = values.astype("datetime64[ms]")
        return np.asarray(whole.astype(np.int64) + (values - whole >= np.timedelta64(500, "us")))
    # The dates of the other calendars stand for the same dates of the standard one.
    own = getattr(values.flat[0], "calendar", "")
    if own == "julian" and ((values.min().year, values.min().month) < (1900, 3) or values.max().year > 2099):
        raise unfit("Julian dates are taken only from March 1900 to 2099")
    calendar = own if own in _OWN_CALENDARS else times.STANDARD
    # But the standard calendar's own are Julian until its reform, and keep their instants.
    is_mixed = own == "standard"
    millis = [_instant_of(date) if is_mixed else times.period_of(date, calendar)[0] for date in values.flat]
    return np.array(millis, np.int64).reshape(values.shape)


def _instant_of(date: cftime.datetime) -> int:
    seconds = 3600 * date.hour + 60 * date.minute + date.second
    return int((date.toordinal() - _JULIAN_DAY_OF_1970) * times.DAY + 1000 * seconds + round(date.microsecond / 1000))


def _axis(axis: xr.DataArray) -> Integers:
    """A float32 is read as its shortest decimal: 30.05, and not 30.049999."""
    degrees = (axis.values.astype(str) if axis.dtype == np.float32 else axis.values).astype(np.float64)
    if "scale_factor" in axis.encoding and np.dtype(axis.encoding.get("dtype", float)).kind in "iu":
        # The reader unpacks in float64, and xarray in the type of the scale.
        scale, offset = float(axis.encoding["scale_factor"]), float(axis.encoding.get("add_offset", 0))
        exact = np.rint((degrees - offset) / scale) * scale + offset
        if np.allclose(exact, degrees, rtol=2e-7, atol=2e-7 * abs(offset)):
            degrees = exact
    if not np.isfinite(degrees).all():
        raise unfit(f"its axis '{axis.name}' has missing values")
    return np.asarray(np.rint(degrees * MICRO), np.int64)
