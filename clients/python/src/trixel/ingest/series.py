"""What tells a variable's series from others: its level, member and period. The nodes refuse data that differs in them.

The command's reader decides if it can be asked. Otherwise the usual ones are found here, and spelled as it would.
"""

import re
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import xarray as xr

from trixel import command, times
from trixel.ingest.conventions import Unusual
from trixel.ingest.description import text_of
from trixel.ingest.positions import Positions
from trixel.ingest.products import says
from trixel.ingest.variables import RUNNING_TOTAL
from trixel.v1.model_pb2 import DatasetProto

_LEVEL = (
    "[pmz]?lev(el)?s?|lvl|z|layers?|heights?|altitudes?|depths?|pres(sure)?s?|isobaric|isentrop[a-z]*|sigma|hybrid"
    "|theta|vertical|bands?|channels?|wavelengths?|members?"
)
_MEMBER = "realization|ens|ensemble|perturbation"
_NO_LEVEL = (
    "processing|product|data|quality|confidence|compression|deflate|min|max|minimum|maximum|mean|range|bits?|average"
    "|std|deviation|total|distance|radius|sun|solar|satellite|spacecraft|platform|grib"
)
_PRESSURE = re.compile(r"(?i)(\d+(?:\.\d+)?)[- ]?(?:hpa|mb|mbar)\b")
# Each with its shortest and longest bounds, and its names as a `frequency`.
_PERIODS = {
    "30m": (30 * times.MINUTE, 30 * times.MINUTE, "30min"),
    "1h": (times.HOUR, times.HOUR, "1hr|hour|hourly"),
    "3h": (3 * times.HOUR, 3 * times.HOUR, "3hr"),
    "6h": (6 * times.HOUR, 6 * times.HOUR, "6hr"),
    "1d": (times.DAY, times.DAY, "day|daily"),
    "1 month": (28 * times.DAY, 31 * times.DAY, "mon|month|monthly"),
    "12 months": (360 * times.DAY, 366 * times.DAY, "yr|year|yearly|annual"),
}
_MAX_LETTERS = 200


def complete(
    schema: DatasetProto,
    positions: Positions,
    inspected: Mapping[str, Any] | None,
    known: DatasetProto | None,
    *,
    is_readers: bool,
) -> None:
    """`known` is the dataset that it joins. Unless that `is_readers`, it may lack scalars that its data had."""
    read = {each["name"]: each["series"] for each in inspected["variables"] if "series" in each} if inspected else {}
    stored = {each.name: {scalar.name for scalar in each.scalars} for each in known.variables} if known else {}
    for variable in schema.variables:
        held, array = stored.get(variable.name), positions.data[variable.name]
        if (series := read.get(variable.name)) and (held is None or is_readers):
            del variable.scalars[:]
            variable.MergeFrom(DatasetProto.Variable(scalars=series["scalars"], time_period=series["period"]))
        else:
            variable.time_period = _period(positions, variable.time_method)
            for name, value in _levels(positions, array):
                if (held is None or name in held) and all(name != each.name for each in variable.scalars):
                    variable.scalars.add(name=name, value=value[:_MAX_LETTERS])
        if held is not None and held != {each.name for each in variable.scalars} and command.is_installed():
            raise Unusual(f"'{variable.name}' may be of another level or member than the dataset")
    meanings = {each.meaning for variable in known.variables for each in variable.dimensions} if known else ()
    for dimension in (each for variable in schema.variables for each in variable.dimensions):
        dimension.meaning = dimension.meaning if dimension.meaning in meanings else _usual(dimension.meaning)


def _levels(positions: Positions, array: xr.DataArray) -> Iterator[tuple[str, str]]:
    data, is_swath = positions.data, positions.schema.HasField("swath")
    steps = {*positions.dimensions} - {*positions.space}
    others = {
        str(each.attrs.get("standard_name", name)): data[name]
        for name, each in data.variables.items()
        if name not in (*positions.names, *array.dims, array.name) and each.dtype.kind in "iuf" and not is_swath
    }
    for dimension in (each for each in array.dims if each not in positions.dimensions):
        along = [f"{name}: {_values(each)}" for name, each in others.items() if each.dims == (dimension,)]
        if along:
            yield str(dimension), "; ".join(sorted(along))
    for name, each in others.items():
        is_member = each.ndim and each.name in array.coords and (name == "number" or says(name, _MEMBER))
        is_member = is_member and not _is_count(each)
        if is_member and {*each.dims} <= steps and np.unique(each).size == 1 and not says(name, _NO_LEVEL):
            yield name, _values(each[dict.fromkeys(each.dims, 0)])
        elif {*each.dims} <= steps and (not each.ndim or each.name in array.coords) and _is_level(each.name):
            if np.unique(each).size > 1:
                raise Unusual(f"its levels, '{each.name}', may change from step to step")
            yield name, _values(each[dict.fromkeys(each.dims, 0)])
    stated = {key: each for key, each in data.attrs.items() if not is_swath and re.match(r"-?\d", text_of(each))}
    for key, value in (stated | array.attrs).items():
        is_statistic = key == "GRIB_stepType" and value in ("avg", "max", "min", "sd")
        if _is_level(key) or is_statistic or key == "GRIB_perturbationNumber":
            yield str(key), text_of(value)
    if pressures := _PRESSURE.findall(str(array.attrs.get("long_name"))):
        yield "long_name", ", ".join(f"{each} hPa" for each in pressures)


def _is_count(array: xr.DataArray) -> bool:
    title = f"{array.name} {array.attrs.get('long_name', '')}".replace("_", " ")
    return bool(re.search(r"(?i)^(n|num) ens|\b(size|count|number of [a-z ]*s)\b", title))


def _is_level(name: object) -> bool:
    return says(name, _LEVEL) and not says(name, _NO_LEVEL)


def _values(array: xr.DataArray) -> str:
    units = str(array.attrs.get("units", "1"))
    digits = ", ".join(map(text_of, array.values.astype(np.float32).ravel()))
    return digits if units == "1" else f"{digits} {_usual(units)}".strip()


def _usual(units: str) -> str:
    return re.sub("(?i)^met(er|re)s?$", "m", re.sub("(?i)^(hpa|mb|mbar|millibars?)$", "hPa", units))


def _period(positions: Positions, method: str) -> str:
    if positions.time is None or positions.schema.HasField("swath") or method in ("point", RUNNING_TOTAL):
        return ""
    lengths = np.diff(times.in_noleap_calendar(positions.bounds) if positions.schema.is_noleap else positions.bounds)
    lengths = lengths[(lengths > 0) & bool(method) & (not method.endswith("sum"))]
    said = [str(positions.data.attrs.get(key)).lower() for key in ("frequency", "temporal_range")]
    found = [
        name
        for name, (low, high, _) in _PERIODS.items()
        if lengths.size and low <= lengths.min() <= lengths.max() <= high
    ]
    found += [name for text in said for name, (_, _, names) in _PERIODS.items() if re.fullmatch(names, text)]
    # Several steps of one length cannot all be parts of longer periods.
    if lengths.size > 1 and not np.ptp(lengths) and int(lengths[0]) in range(0, 28 * times.DAY, times.DAY):
        found.append(f"{lengths[0] // times.DAY}d")
    return next(iter(found), "")
