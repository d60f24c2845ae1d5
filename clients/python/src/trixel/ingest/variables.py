"""Describes the variables of an `xarray.Dataset`, so that the nodes can refuse other units, levels or members."""

import re
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import xarray as xr

from trixel.ingest.positions import Positions, unfit
from trixel.v1.model_pb2 import DatasetProto

_RUNNING_TOTAL = "running total"
_DAY_MILLIS = 86_400_000
_OF_ONE_FILE = {"crs", "spatial_ref", "expver", "step", "year", "month", "day", "hour", "dayofyear", "season"}
_OF_A_SERIES = ("variant_label", "source_id", "frequency")


def names_in(positions: Positions) -> list[str]:
    """Those that have a number for every cell."""
    return [
        str(name)
        for name, each in positions.data.data_vars.items()
        if name not in positions.names and each.dtype.kind in "biuf" and {*positions.dimensions} <= {*each.dims}
    ]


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
    for each in (each for each in schema.variables if each.time_method not in ("", "point", _RUNNING_TOTAL)):
        if positions.lost_bounds and _lie_on_edges(positions) and not stored:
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


def _lie_on_edges(positions: Positions) -> bool:
    """Whether all steps begin hours, days or months, whichever they seem to last. A step's middle needs no bounds."""
    times = positions.data[positions.time].dt
    gaps = np.diff(np.sort(np.ravel(positions.steps))).astype(np.float64)
    if not gaps.size:
        return bool(((times.minute == 0) & (times.hour != 12) & ~((times.hour == 0) & times.day.isin([15, 16]))).all())
    gap = max(1, int(np.median(gaps)))
    return not (positions.steps % min(gap, _DAY_MILLIS)).any() and (
        gap < 28 * _DAY_MILLIS or bool((times.day == 1).all())
    )


def _variable(
    positions: Positions, name: str, stored: DatasetProto.Variable | None, totals: str | None
) -> DatasetProto.Variable:
    array = positions.data[name]
    variable = DatasetProto.Variable(name=name, units=str(array.attrs.get("units", "")).strip())
    for dimension in (each for each in array.dims if each not in positions.dimensions):
        axis = array[dimension]
        if axis.dtype.kind not in "iuf":
            raise unfit(f"the coordinate '{dimension}' does not hold numbers. Give it some, or select one value")
        variable.dimensions.add(name=str(dimension), values=axis.values.tolist(), meaning=axis.attrs.get("units"))
    in_time = rf"\b(?:time|{re.escape(str(positions.time))}): (?:\w+: )*(\w+)"
    methods = re.findall(in_time, array.attrs.get("cell_methods", ""))
    is_swath = positions.schema.HasField("swath")
    variable.time_method = "" if is_swath else " then ".join(dict.fromkeys(methods))
    is_sum = methods[-1:] == ["sum"] or array.attrs.get("GRIB_stepType") == "accum"
    if totals == "running" or (stored and stored.time_method == _RUNNING_TOTAL):
        variable.time_method = _RUNNING_TOTAL
    elif is_sum and positions.schema.timing == "INSTANTS" and not (is_swath or stored or totals == "per-step"):
        raise unfit(f"'{name}' is a sum without time bounds. Give totals={{'{name}': 'running'}}, or 'per-step'")
    stated = {**positions.data.attrs, **array.attrs} | ({"statistic": methods[-1]} if methods else {})
    if stored:
        # Which attributes identify the series was settled when the dataset was created.
        wanted = [each.name for each in stored.scalars]
    else:
        wanted = list(_OF_A_SERIES if _OF_A_SERIES[0] in stated else ())
        wanted += ["statistic"] if stated.get("statistic") not in ("mean", "sum", "point") else []
    found = {key: str(stated[key]) for key in wanted if key in stated}
    # A granule says all manner of things about itself, such as its orbit.
    found |= {key: value for key, value in _scalars(array).items() if key in wanted or not is_swath}
    for key, value in found.items():
        variable.scalars.add(name=key, value=value)
    return variable


def _scalars(array: xr.DataArray) -> dict[str, str]:
    """Its scalar coordinates, such as a level or an ensemble member, as in {"height": "2 m"}."""
    found = {}
    for name, each in array.coords.items():
        is_of_one_file = name in _OF_ONE_FILE or "grid_mapping_name" in each.attrs
        if each.ndim == 0 and each.dtype.kind in "iufU" and not is_of_one_file:
            value, units = each.values[()], each.attrs.get("units", "1")
            text = np.format_float_positional(value, trim="-") if each.dtype.kind == "f" else str(value)
            found[each.attrs.get("standard_name", str(name))] = text if units == "1" else f"{text} {units}".strip()
    return found


def valid_range(array: xr.DataArray) -> tuple[float, float]:
    """In the terms of its values. xarray unpacks those, and leaves a range that was stated for the packed integers."""
    low, high = np.ravel(array.attrs.get("valid_range", (-np.inf, np.inf)))[[0, -1]]
    scale, offset = float(array.encoding.get("scale_factor", 1)), float(array.encoding.get("add_offset", 0))

    def unpacked(limit: Any, slack: float) -> float:
        if (scale, offset) == (1, 0):
            return float(np.float32(limit) if array.dtype == np.float32 else limit)
        if np.asarray(limit).dtype.kind in "iu":
            return (float(limit) + slack) * scale + offset
        return float(limit) + slack * abs(scale)

    limits = unpacked(array.attrs.get("valid_min", low), -0.5), unpacked(array.attrs.get("valid_max", high), 0.5)
    return min(limits), max(limits)
