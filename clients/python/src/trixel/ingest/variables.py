"""Describes the variables of an `xarray.Dataset`, so that the nodes can refuse other units, levels or members."""

import re
from collections.abc import Hashable, Iterable, Mapping
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from trixel.ingest import dimensions, marks
from trixel.ingest.description import text_of
from trixel.ingest.positions import Positions, unfit
from trixel.v1.model_pb2 import DatasetProto

RUNNING_TOTAL = "running total"
_MAX_EXPERIMENT_LETTERS = 200
_DAY_MILLIS = 86_400_000
_OF_ONE_FILE = {"crs", "spatial_ref", "expver", "step", "year", "month", "day", "hour", "dayofyear", "season"}
_MEMBER = (
    "variant_label driving_variant_label driving_model_ensemble_member realization ensemble_member ensemble_member_id"
    " member_id"
).split()
_MEMBER_INDICES = ["realization_index", "initialization_index", "physics_index", "forcing_index"]
_OF_A_MEMBER = ["initialization_method", "physics_version", "frequency"]
_MODEL = ["source_id", "model_id", "driving_source_id", "driving_model_id", "cmip6_source_id"]
_EXPERIMENT = ["experiment_id", "driving_experiment_id", "driving_experiment_name", "scenario"]


def names_in(positions: Positions) -> list[str]:
    """Those that have a number for every cell."""
    return [str(name) for name in positions.data.data_vars if _is_field(positions, name)]


def _is_field(positions: Positions, name: Hashable) -> bool:
    array = positions.data[name]
    return name not in positions.names and array.dtype.kind in "biuf" and {*positions.dimensions} <= {*array.dims}


def schema_of(
    positions: Positions,
    names: Iterable[str],
    known: DatasetProto | None,
    totals: Mapping[str, str],
    stamps: str | None,
) -> DatasetProto:
    """`known` is the dataset that it is to join, if that exists. `totals` says which sums are running totals."""
    schema, usable = DatasetProto(), names_in(positions)
    schema.CopyFrom(positions.schema)
    stored = {each.name: each for each in known.variables} if known else {}
    # The command stores a numeric coordinate, such as each cell's station, like any variable.
    usable += [name for name in stored if name in positions.data.coords and _is_field(positions, name)]
    for name in names:
        if name not in usable:
            raise unfit(f"it has no variable '{name}' with a number for every cell. It has: {', '.join(usable)}")
        schema.variables.append(_variable(positions, name, stored.get(name), totals.get(name)))
    if stamps != "as-given":
        _check_stamps(positions, schema, stored)
    lengths = np.diff(positions.bounds).ravel()
    if lengths.any() and any(each.time_method.endswith("sum") for each in schema.variables):
        schema.accumulation_millis = int(np.median(lengths[lengths > 0]))
    return schema


def _check_stamps(positions: Positions, schema: DatasetProto, stored: Mapping[str, DatasetProto.Variable]) -> None:
    """A mean that is stamped at its end falls a period late, unless its dataset knows its bounds and its method."""
    remedy = "or to take its times as they are, give stamps='as-given'"
    for each in (each for each in schema.variables if each.time_method not in ("", "point", RUNNING_TOTAL)):
        if positions.lost_bounds and lie_on_edges(positions) and not stored:
            raise unfit(
                f"'{each.name}' may be stamped at its end, and lacks '{positions.lost_bounds}'. Add that, {remedy}"
            )
        ends_steps = positions.bounds.size and (np.diff(positions.bounds).ravel() > 0) & (
            positions.bounds[..., 1].ravel() == np.ravel(positions.steps)
        )
        is_known_sum = each.time_method.endswith("sum")
        if stored and not stored[each.name].time_method and not is_known_sum and np.any(ends_steps):
            raise unfit(
                f"'{each.name}' is a {each.time_method} that is stamped at its end, which the dataset's first data"
                f" did not say. Create the dataset from this, {remedy}"
            )


def lie_on_edges(positions: Positions) -> bool:
    """Whether all steps begin hours, days or months, whichever they seem to last. A step's middle needs no bounds."""
    times = positions.data[positions.time].dt
    gaps = np.diff(np.sort(np.ravel(positions.steps))).astype(np.float64)
    if not gaps.size:
        return bool(((times.minute == 0) & (times.hour != 12) & ~((times.hour == 0) & times.day.isin([15, 16]))).all())
    gap = max(1, int(np.median(gaps)))
    return not (positions.steps % min(gap, _DAY_MILLIS)).any() and (
        gap < 28 * _DAY_MILLIS or bool((times.day == 1).all())
    )


def methods_in_time(positions: Positions, array: xr.DataArray) -> list[str]:
    in_time = rf"\b(?:time|{re.escape(str(positions.time).lower())})\s*:\s*(?:\w+:\s*)*(\w+)"
    return re.findall(in_time, str(array.attrs.get("cell_methods", "")).lower())


def _variable(
    positions: Positions, name: str, stored: DatasetProto.Variable | None, totals: str | None
) -> DatasetProto.Variable:
    array = positions.data[name]
    variable = DatasetProto.Variable(name=name, units=str(array.attrs.get("units", "")).strip())
    for dimension in (each for each in array.dims if each not in positions.dimensions):
        variable.dimensions.append(dimensions.described(array, str(dimension), stored))
    methods = methods_in_time(positions, array)
    is_swath = positions.schema.HasField("swath")
    variable.time_method = "" if is_swath else " then ".join(dict.fromkeys(methods))
    is_sum = methods[-1:] == ["sum"] or array.attrs.get("GRIB_stepType") == "accum"
    if totals == "running" or (stored and stored.time_method == RUNNING_TOTAL):
        variable.time_method = RUNNING_TOTAL
    elif is_sum and positions.schema.timing == "INSTANTS" and not (is_swath or stored or totals == "per-step"):
        raise unfit(f"'{name}' is a sum without time bounds. Give totals={{'{name}': 'running'}}, or 'per-step'")
    stated = {**positions.data.attrs, **array.attrs} | ({"statistic": methods[-1]} if methods else {})
    if stored:
        # Which attributes identify the series was settled when the dataset was created.
        wanted = [each.name for each in stored.scalars]
    else:
        wanted = _of_the_series(positions.data.attrs)
        wanted += ["statistic"] if stated.get("statistic") not in ("mean", "sum", "point") else []
    found = {key: text_of(stated[key]) for key in wanted if key in stated and key != "long_name"}
    # A granule says all manner of things about itself, such as its orbit.
    found |= {key: value for key, value in _scalars(array, stored).items() if key in wanted or not is_swath}
    for key, value in found.items():
        variable.scalars.add(name=key, value=value)
    return variable


def experiment_of(attributes: Mapping[str, Any]) -> str:
    """A decadal prediction's includes its start."""
    name = next(filter(None, (text_of(attributes.get(key, "")) for key in _EXPERIMENT)), "")
    start = text_of(attributes.get("sub_experiment_id", ""))
    return name and f"{name} {start}".lower().removesuffix(" none").strip()[:_MAX_EXPERIMENT_LETTERS]


def _of_the_series(attributes: Mapping[str, Any]) -> list[str]:
    member = [key for key in _MEMBER if key in attributes][:1] or [key for key in _MEMBER_INDICES if key in attributes]
    if member:
        return member + _OF_A_MEMBER + _MODEL
    return [*_MODEL] if attributes.keys() & _EXPERIMENT else []


def _scalars(array: xr.DataArray, stored: DatasetProto.Variable | None) -> dict[str, str]:
    """Its scalar coordinates, such as a level or an ensemble member, as in {"height": "2 m"}."""
    found = {}
    for name, each in array.coords.items():
        is_of_one_file = name in _OF_ONE_FILE or "grid_mapping_name" in each.attrs
        if each.ndim or is_of_one_file:
            continue
        key, units = each.attrs.get("standard_name", str(name)), each.attrs.get("units", "1")
        # Release 0.2 recorded only numbers and numpy's own strings, so a dataset may lack the others.
        is_held = not stored or any(scalar.name == key for scalar in stored.scalars)
        if each.dtype.kind in "iufU" or (is_held and isinstance(each.values.item(), str | bytes | bool)):
            text = text_of(each.values.astype(int) if each.dtype == bool else each.values)
            found[key] = text if units == "1" else f"{text} {units}".strip()
    return found


def check_range(array: xr.DataArray, values: NDArray[Any]) -> None:
    """Refuses any of these, which are some of its values, that lies outside its valid range."""
    low, high = map(np.float64, valid_range(array))
    if (low, high) == (-np.inf, np.inf):
        return
    outside = values[((values < low) | (values > high)) & np.isfinite(values)]
    ends = [*marks.in_both_precisions(float(low)), *marks.in_both_precisions(float(high))]
    if (outside := outside[~np.isin(outside, [*ends, *marks.left_in(array)])]).size:
        raise unfit(
            f"'{array.name}' has the value {outside[0]}, outside its valid range of {low:g} to {high:g}."
            " Mask such values with where(), or remove the range from its attributes"
        )


def valid_range(array: xr.DataArray | xr.Variable) -> tuple[float, float]:
    """In the terms of its values. xarray unpacks those, and leaves a range that was stated for the packed integers."""
    stated = array.attrs.get("valid_range", (-np.inf, np.inf))
    low, high = np.ravel(re.split(r"[\s,]+", stated.strip("[]() ")) if isinstance(stated, str) else stated)[[0, -1]]
    scale, offset = float(array.encoding.get("scale_factor", 1)), float(array.encoding.get("add_offset", 0))
    low, high = array.attrs.get("valid_min", low), array.attrs.get("valid_max", high)
    is_of_packed = any(np.asarray(each).dtype.kind in "iu" for each in (low, high))

    def unpacked(limit: Any, slack: float) -> float:
        if str(array.encoding.get("_Unsigned")).lower() == "true" and np.asarray(limit).dtype.kind == "i" and limit < 0:
            limit = int(limit) + 256 ** np.dtype(array.encoding.get("dtype", np.asarray(limit).dtype)).itemsize
        if (scale, offset) == (1, 0):
            return float(np.float32(limit) if array.dtype == np.float32 else limit)
        if np.asarray(limit).dtype.kind in "iu" or (is_of_packed and np.isinf(float(limit))):
            return (float(limit) + slack) * scale + offset
        return float(limit) + slack * abs(scale)

    limits = unpacked(low, -0.5), unpacked(high, 0.5)
    return min(limits), max(limits)
