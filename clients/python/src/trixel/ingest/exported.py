"""A file of `trixel export` that xarray has opened. Its note says what its dataset knew, so nothing is guessed."""

import json
import math
import re
from collections.abc import Callable, Hashable, Mapping
from typing import Any

import netCDF4
import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

from trixel.ingest import dimensions
from trixel.ingest.description import text_of
from trixel.ingest.doubts import pairs_of
from trixel.ingest.positions import Positions, unfit
from trixel.ingest.variables import RUNNING_TOTAL
from trixel.v1.model_pb2 import DatasetProto

_OF_NETCDF_4 = {"zlib", "chunksizes", "contiguous"}
_MAX_LETTERS = 200
_VALUES_AT_ONCE = 1 << 22


class Export:
    def __init__(self, data: xr.Dataset, note: Mapping[str, Any]) -> None:
        self._data, self._note = data, note
        self._series = {each["name"]: each for each in note["variables"] if each["array"] in data}
        self.names = list(self._series)
        self.constants = str(data.attrs.get("trixel_constants", ""))
        self.repeated = str(data.attrs.get("trixel_repeated", ""))
        self.facts = {
            "exported dataset": note["dataset"],
            "exported generation": str(note.get("generation", 0)),
            "exported snapshot": str(data.attrs.get("snapshot_id", "")),
            "exported window": note.get("window", ""),
        }

    @classmethod
    def of(cls, data: xr.Dataset) -> "Export | None":
        """None also for what was calculated from an export: that keeps its attributes, but not its arrays' sources."""
        try:
            note = json.loads(data.attrs["trixel_export"])
            time = note["coordinates"].get("time")
            needed = {*note["coordinates"].values()} | {*note["arrays"]} & {"time_bounds"}
            is_as_written = needed <= data.variables.keys() <= {*note["arrays"]} and "history" not in data.attrs
            if not (is_as_written and all(_is_exported(each, note) for each in data.variables.values())):
                return None
            if not all(data[name].ndim for name in needed - {time}):
                return None
            named = [each["array"] for each in note["variables"] if each["scalars"] and each["array"] in data]
            is_joined = any(_is_spliced(data[each], time, data.attrs) for each in named)
            if not is_joined and (time is None or _is_of_one_file(data[time])):
                return cls(data, note)
            if named:
                raise unfit(
                    "it seems joined from several exports, and keeps only the first one's level or member. Ingest"
                    " their paths, or each by itself; or to read it anew, delete its attribute trixel_export"
                )
            return None
        except (KeyError, TypeError, ValueError):
            return None

    def positions(self, options: Mapping[str, Any]) -> Positions:
        coordinates = self._note["coordinates"]
        data = xr.decode_cf(self._data, decode_timedelta=False)
        data = data.rename_vars({each["array"]: name for name, each in self._series.items()})
        positions = Positions(data, coordinates, is_timeless="time" not in coordinates, is_swath=False)
        schema = positions.schema
        running = self._running()
        if (
            any((kind == "running") != (name in running) for name, kind in options["totals"].items())
            or (options.get("stamps") == "end" and schema.timing != "BOUNDED")
            or (options.get("timeless") and schema.timing != "TIMELESS")
            or (options.get("swath") and not schema.HasField("swath"))
        ):
            raise unfit(
                "it was exported from a dataset whose steps mean something other than the options say. Leave those"
                " out; or to read it anew, delete its attribute trixel_export"
            )
        return positions

    def schema(self, positions: Positions, names: list[str], known: DatasetProto | None) -> DatasetProto:
        held = {each.name: list(each.scalars) for each in known.variables} if known else {}
        schema = DatasetProto(accumulation_millis=self._note["accumulationMillis"])
        schema.MergeFrom(positions.schema)
        for name in names:
            if name not in self._series or positions.data[name].dtype.kind != "f":
                raise unfit(f"it has no variable '{name}' with a number for every cell")
            series, array = self._series[name], positions.data[name]
            variable = schema.variables.add(name=name, units=array.attrs.get("units"), scalars=series["scalars"])
            variable.time_method, variable.time_period = series["method"], series["period"]
            _add_levels(variable, array, series["dimensions"], positions)
            # Release 0.2 kept only a picked level, and none of the note's scalars.
            if (picked := variable.scalars[len(series["scalars"]) :]) and picked == held.get(name):
                del variable.scalars[: len(series["scalars"])]
        return schema

    def totals(self, names: list[str]) -> dict[str, Any]:
        """The options that give a new dataset the running totals of the old."""
        totals = {name: "running" for name in self._running() if name in names}
        return {"totals": totals} | ({"restart": self._note["restart"]} if self._note["restart"] else {})

    def check_constants(self, reading: Mapping[str, str]) -> None:
        wanted, ignored = pairs_of(reading.get("constant", "")), reading.get("ignore", "").split(",")
        for place, value in () if reading.get("ignore-levels") == "true" else pairs_of(self.constants).items():
            if wanted.get(place, value) != value and (name := place.split(":", 1)[-1]) not in ignored:
                raise unfit(f"it was exported from a dataset whose {name} is {value}, and not {wanted[place]}")

    def _running(self) -> list[str]:
        return [name for name, each in self._series.items() if each["method"] == RUNNING_TOTAL]


def _add_levels(
    variable: DatasetProto.Variable, array: xr.DataArray, noted: list[dict[str, str]], positions: Positions
) -> None:
    """Axes may have been transposed, added or dropped. One that a value was picked from is a scalar."""

    def dimension_of(axis: Hashable) -> dict[str, str] | None:
        found = [each for each in noted if each["name"] == axis]
        found += [each for each in noted if _axis_name(each["name"]) == str(axis).rstrip("_")]
        return next(iter(found), None)

    for axis in (each for each in array.dims if each not in positions.dimensions):
        dimension = dimension_of(axis) or {"name": str(axis), "value": ""}
        variable.dimensions.append(dimensions.described(array, str(axis), None))
        added = variable.dimensions[-1]
        added.name = dimension["name"]
        if array[axis].dtype.kind in "iuf":
            added.meaning = dimension["value"]
    for axis, picked in array.coords.items():
        if not picked.ndim and axis not in positions.names and (known := dimension_of(axis)):
            units = "" if known["value"] == "1" or dimensions.is_text(picked) else known["value"]
            value = f"{text_of(picked.values)} {units}"
            variable.scalars.add(name=known["name"], value=value[:_MAX_LETTERS].strip())


def _axis_name(dimension: str) -> str:
    """As `export` spells it, but for the underscores that it adds to a name that is taken."""
    return "class" if dimension.lower() == "time" else re.sub(r"(?a)^[.@+-]|[^\w.@+-]", "_", dimension).rstrip("_")


def _is_exported(array: xr.Variable, note: Mapping[str, Any]) -> bool:
    """Whether it comes from a file as `export` wrote it, by the reader's test: NetCDF-3, with its arrays in order."""
    if "source" not in array.encoding or array.encoding.keys() & _OF_NETCDF_4:
        return False
    try:
        with NETCDF4_PYTHON_LOCK, netCDF4.Dataset(array.encoding["source"]) as file:
            is_replaced = json.loads(getattr(file, "trixel_export", "null")) != note
            return is_replaced or list(file.variables) == list(note["arrays"])
    except OSError:
        return True


def _is_spliced(array: xr.DataArray, time: str | None, attributes: Mapping[Any, Any]) -> bool:
    """Whether it has more cells than its file, or some steps, rows or columns have the file's values and others not."""
    if array.size > math.prod(array.encoding.get("original_shape", array.shape)):
        return True
    try:
        with xr.open_dataset(array.encoding["source"], cache=False) as file:
            if any(str(file.attrs.get(key)) != str(attributes.get(key)) for key in ("trixel_export", "snapshot_id")):
                return False
            labels = {each: array[each].values for each in array.coords if each in file.indexes}
            if any(_reach_beyond(values, file[each]) for each, values in labels.items()):
                return True
            written = file[array.name].sel(labels)
            return written.sizes == array.sizes and any(
                _is_spliced_along(each, array, written, _is_another_field if each == time else _is_another_line)
                for each in array.dims
                if array.sizes[each] > 1
            )
    except (OSError, KeyError):
        return False


def _reach_beyond(labels: NDArray[Any], axis: xr.DataArray) -> bool:
    """Whether some are the file's and others not. A longitude may have been given in another turn."""
    if axis.dtype.kind != "f":
        return False
    is_known = np.isin(np.round(labels % 360, 6), np.round(axis.values % 360, 6))
    return bool(is_known.any() and not is_known.all())


def _is_spliced_along(
    dimension: Hashable, array: xr.DataArray, written: xr.DataArray, differs: Callable[[Any, Any], bool]
) -> bool:
    verdicts: set[bool] = set()
    length = max(1, _VALUES_AT_ONCE * array.sizes[dimension] // max(1, array.size))
    for first in range(0, array.sizes[dimension], length):
        own, its = (each.variable[{dimension: slice(first, first + length)}].compute() for each in (array, written))
        own = own.transpose(dimension, ...)
        verdicts.update(map(differs, own.values, its.transpose(*own.dims).values))
    return len(verdicts) > 1


def _is_another_line(line: NDArray[Any], written: NDArray[Any]) -> bool:
    """A row or column is short, so all but its zeros must differ, and in more than one cell."""
    return bool(((line != written) & ~np.isnan(line)).sum() > 1 and not line[line == written].any())


def _is_another_field(step: NDArray[Any], written: NDArray[Any]) -> bool:
    """As opposed to a corrected one. Each value counts once, since two members may share all their zeros."""
    changed = np.unique(step[(step != written) & ~np.isnan(step)])
    return changed.size >= max(1, np.unique(step[step == written]).size)


def _is_of_one_file(time: xr.DataArray) -> bool:
    """Joined files have the attributes and encodings of the first."""
    if time.size > math.prod(time.encoding.get("original_shape", time.shape)):
        return False
    try:
        with xr.open_dataset(time.encoding["source"]) as file:
            return bool(time.isin(file[time.name].values).all())
    except OSError:
        return True
