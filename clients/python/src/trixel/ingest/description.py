"""All that an `xarray.Dataset` says of itself, as its file would say it. The node judges what is harmless."""

import hashlib
import re
from collections.abc import Hashable, Iterable
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray
from xarray.conventions import encode_cf_variable

from trixel.ingest import runs
from trixel.ingest.positions import Positions, _millis

_MAX_LETTERS = 100
_MAX_LETTERS_OF_LIST = 2000
_LETTERS_SHOWN = 80
_LIST = "the list "
_RUNS = "the runs of "
_MAX_IDS = 100_000
_NAME_OF_IDS = re.compile(
    r"(?i)(station|stn|site|platform|buoy|drifter|traj|trajectory)s?|call_?sign|(station|stn|site|platform|buoy"
    r"|drifter|traj|trajectory|track|profile|float|ship|flight|storm|wmo)_?(id|name|number|code)s?"
)
_START_OF_RUN = re.compile(r"(forecast_)?(ref(erence)?|init(ial)?)_?time\d*", re.IGNORECASE)
_START_AS_ATTRIBUTE = re.compile(
    r"(?i)(forecast_|model_)?(ref(erence)?|init(ial(i[sz]ation)?)?|base|analysis|run|issue|cycle)_?(time|date)"
)
_LEAD_TIME = re.compile(r"step|lead(_?time)?|forecast_?(period|hour|time)|prediction_?timedelta", re.IGNORECASE)
_DURATION = re.compile(r"(day|hour|minute|(milli|micro|nano)?second)s?|hr|min|sec|[dhs]", re.IGNORECASE)
_NOT_OF_A_COORDINATE = {"units", "calendar", "dtype", "bounds", "NAME", "CLASS"}


def facts_of(positions: Positions, names: Iterable[str]) -> dict[str, str]:
    """`names` are the variables that are stored."""
    data = positions.data
    facts = {f":{key}": text_of(value) for key, value in data.attrs.items()}
    stored = [data[name] for name in names]
    facts |= {f"{array.name}:{key}": text_of(value) for array in stored for key, value in array.attrs.items()}
    further = {dimension for array in stored for dimension in array.dims} - {*positions.dimensions}
    for name, each in data.variables.items():
        is_single = each.size == 1 and name not in positions.names and not {*each.dims} & {*positions.dimensions}
        if (is_single or name in further) and "grid_mapping_name" not in each.attrs:
            facts |= {f"{name}:{key}": text_of(each.attrs[key]) for key in each.attrs.keys() - _NOT_OF_A_COORDINATE}
            if is_single:
                facts[str(name)] = _single_value(each)
        if not is_single and _holds_ids(data[name], stored, positions):
            facts[f"{_LIST}{name}"] = _list_of(each)
    if positions.time is not None and not positions.schema.HasField("swath"):
        facts = _facts_of_run(data, positions.time) | facts
    return {place: _abbreviated(place, value) for place, value in facts.items()}


def text_of(value: Any) -> str:
    """A number is its shortest decimal, so that it is the same in every type."""
    if isinstance(value, np.ndarray | list | tuple):
        return " ".join(map(text_of, value.ravel() if isinstance(value, np.ndarray) else value))
    if isinstance(value, float | np.floating):
        digits = np.format_float_positional(value + 0, trim="-")
        return digits.replace("nan", "NaN").replace("inf", "Infinity")
    given = value if isinstance(value, bytes) else str(value).encode(errors="surrogateescape")
    return given.decode(errors="backslashreplace").strip()


def is_named_as_ids(array: xr.DataArray) -> bool:
    names = (array.name, array.attrs.get("standard_name"))
    return "cf_role" in array.attrs or any(_NAME_OF_IDS.fullmatch(str(name)) for name in names)


def _holds_ids(array: xr.DataArray, stored: list[xr.DataArray], positions: Positions) -> bool:
    is_bare = str(array.name).lower() == "id" and all(each.name != array.name for each in stored)
    return "cf_role" in array.attrs or (
        positions.schema.HasField("swath") and array.ndim == 1 and (is_named_as_ids(array) or is_bare)
    )


def _list_of(ids: xr.Variable) -> str:
    distinct = pd.unique(ids.values.ravel())
    distinct = distinct[pd.notna(distinct)]
    if ids.dtype.kind in "iuf":
        lowest = [text_of(each) for each in np.sort(distinct)[:_MAX_IDS].tolist()]
    else:
        lowest = sorted({*map(text_of, distinct)} - {""})[:_MAX_IDS]
    return ", ".join(re.sub(", +", ",", each) for each in lowest)


def _single_value(variable: xr.Variable) -> str:
    if variable.dtype.kind in "Mm" or hasattr(variable.values.flat[0], "calendar"):
        variable = encode_cf_variable(variable.compute())
    units = re.sub("[ T]00:00:00$", "", str(variable.attrs.get("units", "")))
    return f"{text_of(variable.values)} {units}".strip()


def _facts_of_run(data: xr.Dataset, time_name: Hashable) -> dict[str, str]:
    """wgrib2 keeps the start among the time's attributes. Its types 1 and 2 are analyses, which belong to no run."""
    time = data.variables[time_name]
    stated = {} if text_of(time.attrs.get("reference_time_type")) in ("1", "2") else time.attrs
    facts = {f"{time_name}:{key}": text_of(stated[key]) for key in stated if _START_AS_ATTRIBUTE.fullmatch(str(key))}
    of_steps = {str(name): each for name, each in data.variables.items() if {*each.dims} <= {*time.dims}}
    starts = {name: each for name, each in of_steps.items() if _is_start(name, each)}
    for name, each in (starts or of_steps).items():
        if each.dims == time.dims and (starts or _is_lead(name, each)):
            steps = _millis(xr.DataArray(time))
            begun = _millis(xr.DataArray(each)) if starts else steps - _lead_millis(each)
            facts[name], facts[f"{_RUNS}{name}"] = _run_of(begun, steps), runs.describe(begun, steps)
    return facts


def _is_start(name: str, array: xr.Variable) -> bool:
    is_named = array.attrs.get("standard_name") == "forecast_reference_time" or _START_OF_RUN.fullmatch(name)
    return bool(is_named) and (array.dtype.kind == "M" or hasattr(array.values.flat[0], "calendar"))


def _is_lead(name: str, array: xr.Variable) -> bool:
    is_named = array.attrs.get("standard_name") == "forecast_period" or _LEAD_TIME.fullmatch(name)
    return bool(is_named and (array.dtype.kind == "m" or _DURATION.fullmatch(str(array.attrs.get("units")))))


def _lead_millis(lead: xr.Variable) -> NDArray[np.int64]:
    unit = 1 if lead.dtype.kind == "m" else pd.Timedelta(f"1 {lead.attrs['units'].lower()}").as_unit("ns").to_numpy()
    millis: NDArray[np.int64] = np.rint(np.nan_to_num(lead.values * unit / np.timedelta64(1, "ms"))).astype(np.int64)
    return millis


def _run_of(starts: NDArray[np.int64], steps: NDArray[np.int64]) -> str:
    """Runs overlap in time. Data of one is known by its start, and of several by its lead times."""
    leads = np.unique(steps - starts)
    if not leads.any():
        return ""
    if np.unique(starts).size == 1:
        return f"{text_of(np.unique(starts) / 3.6e6)} hours since 1970-01-01"
    return f"{text_of(leads / 3.6e6)} hours earlier"


def _abbreviated(place: str, text: str) -> str:
    """As the node would, so that a long attribute need not be sent."""
    if len(text) <= (_MAX_LETTERS_OF_LIST if place.startswith((_LIST, _RUNS)) else _MAX_LETTERS):
        return text
    return f"{text[:_LETTERS_SHOWN]}... #{hashlib.sha256(text.encode()).hexdigest()[:12]}"
