"""`sel`: narrows a query's time, area and further dimensions by their labels."""

import datetime
import math
import numbers
from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import Any

import numpy as np
import pandas as pd

from trixel import times
from trixel.errors import bad_job
from trixel.query import limits, longitudes
from trixel.query.area import MICRO, wrapped
from trixel.query.expression import Level, narrow
from trixel.query.frames import Cells, Shape, Stored, public_name
from trixel.query.limits import Coverage, shared_times
from trixel.query.model import Query


def check_dimensions(names: Iterable[str], known: Iterable[str]) -> None:
    if unknown := [name for name in names if name not in known]:
        raise bad_job(f"There is no dimension {unknown[0]!r}. There are: {', '.join(known) or 'none'}.")


def select(query: Query, labels: Mapping[str, Any], coverage: Coverage) -> Query:
    check_dimensions(labels, [*query.dimensions(), *query.dropped()])
    for name, label in labels.items():
        cells, query = query.on_cells()
        if name == "time":
            first, last = _limits(name, label)
            selected = _select_times(
                cells, first, _end_of_slice(cells, last, coverage) if isinstance(label, slice) else last
            )
            single = None if isinstance(label, slice) else _single_time(cells, _unwrapped(label), coverage)
        elif name in ("lat", "lon"):
            low, high = (None if end is None else _microdegrees(name, end, query.shape) for end in _limits(name, label))
            if name == "lat":
                selected = replace(cells, area=cells.area.with_latitudes(low, high))
            else:
                ends = longitudes.completed(cells, low, high, coverage)
                selected = replace(cells, area=cells.area.with_longitudes(*ends))
            single = None if isinstance(label, slice) or query.shape.is_curvilinear else low
        else:
            query = _select_levels(query, query.levels()[name], label)
            continue
        if single is not None and not query.shape.is_swath and name not in query.dropped():
            selected = replace(selected, dropped=cells.dropped | {(name, single)})
        query = replace(query, frame=selected)
    return query


def _end_of_slice(cells: Cells, label: Any, coverage: Coverage) -> Any:
    """pandas ends at a date's midnight. If every step is at one, the whole day is the same, and can be saved."""
    if type(label) is datetime.date and not _has_only_multiples(cells, times.DAY, coverage):
        return datetime.datetime.combine(label, datetime.time())
    return label


def _single_time(cells: Cells, label: Any, coverage: Coverage) -> int | None:
    """The time of the one step that a label names. As in pandas, text is a slice if any step has a finer time."""
    shape = cells.source.shape
    start, end = times.period_of(label, shape.calendar)
    if not isinstance(label, str):
        return start if end == start + 1 else None
    if shape.is_noleap or shape.calendar != times.STANDARD or end - start > times.DAY:
        return None
    return start if _has_only_multiples(cells, end - start, coverage) else None


def _has_only_multiples(cells: Cells, millis: int, coverage: Coverage) -> bool:
    """Whether it has steps, and each is at a multiple of so long a time."""
    if cells.source.shape.is_swath or (isinstance(cells.source, Stored) and not len(coverage.steps(cells.source, ()))):
        return False
    steps = limits.steps_in(cells, (), coverage)
    return steps is not None and not (steps % millis).any()


def _unwrapped(label: Any) -> Any:
    """A label that was taken from a coordinate is an array of no dimensions."""
    return np.asarray(label)[()] if getattr(label, "ndim", None) == 0 else label


def _is_list(label: Any) -> bool:
    return isinstance(label, Iterable) and not isinstance(label, str) and getattr(label, "ndim", 1) > 0


def _limits(name: str, label: Any) -> tuple[Any, Any]:
    if _is_list(label) or (isinstance(label, slice) and label.step is not None):
        raise bad_job(f"Select '{name}' by one label, or by a slice without a step.")
    first, last = (label.start, label.stop) if isinstance(label, slice) else (label, label)
    return _unwrapped(first), _unwrapped(last)


def _select_times(cells: Cells, first: Any, last: Any) -> Cells:
    calendar = cells.source.shape.calendar
    start = None if first is None else times.period_of(first, calendar)[0]
    end = None if last is None else times.period_of(last, calendar)[1]
    is_stamp = start is not None and end == start + 1
    if is_stamp and not cells.is_picked:
        return replace(cells, start=start, end=end, is_picked=True, picked_from=(cells.start, cells.end))
    if cells.is_picked and not is_stamp:
        return replace(cells, picked_from=shared_times(cells.picked_from, (start, end), calendar))
    start, end = shared_times((cells.start, cells.end), (start, end), calendar)
    return replace(cells, start=start, end=end)


def _number(name: str, label: Any) -> float:
    if not isinstance(label, numbers.Real) or isinstance(label, np.timedelta64) or not math.isfinite(label):
        raise bad_job(f"{label!r} is no label of '{name}'. Give a number.")
    return float(label)


def _microdegrees(name: str, label: Any, shape: Shape) -> int:
    """A float32 axis was stored as its shortest decimals, so a label that comes from one is read likewise."""
    exact = round((degrees := _number(name, label)) * MICRO)
    if shape.is_swath or shape.is_curvilinear or float(np.float32(degrees)) != degrees:
        return exact
    shortest = round(float(str(np.float32(degrees))) * MICRO)
    centres = () if shape.axes is None else shape.axes.latitudes if name == "lat" else shape.axes.longitudes
    return shortest if isinstance(label, np.float32) or wrapped(shortest) in centres else exact


def _select_levels(query: Query, level: Level, label: Any) -> Query:
    if isinstance(label, slice):
        values = _values_between(level, *_limits(level.dimension, label))
    else:
        values = [_value_of(level, _unwrapped(each)) for each in (label if _is_list(label) else [label])]
    wanted, is_single = _narrowed(level, values), not (isinstance(label, slice) or _is_list(label))
    return query.map(lambda entry: narrow(entry, wanted, is_single=is_single))


def _values_between(level: Level, first: Any, last: Any) -> list[float]:
    """As in xarray, a slice runs in the order of the labels."""
    labels, name = _labels_like(level, last if first is None else first), public_name(level.dimension)
    ends = [
        end
        if end is None or level.regions or level.meaning.is_own_label(end)
        else _as_stored(_number(name, level.meaning.number_of(end)), labels)
        for end in (first, last)
    ]
    try:
        values = level.values[pd.Index(labels).slice_indexer(*ends)]
    except (KeyError, TypeError, ValueError):
        values = ()
    if not values:
        raise bad_job(
            f"'{name}' has no values from {first!r} to {last!r}. Give a list, or a slice in the order of its"
            f" labels: {_listed(labels_of(level))}."
        )
    return list(values)


def _narrowed(level: Level, values: list[float]) -> Level:
    if not values or len(set(values)) < len(values):
        raise bad_job(f"Select at least one value of '{public_name(level.dimension)}', and none twice.")
    return replace(level, values=tuple(values))


def _value_of(level: Level, label: Any) -> float:
    labels, wanted = _labels_like(level, label), level.meaning.number_of(label)
    if isinstance(label, str) and level.meaning.is_of_dates:
        wanted = next((each for each in labels if str(each) in (label, f"{label} 00:00:00")), label)
    if isinstance(wanted, np.timedelta64) or labels.count(wanted := _as_stored(wanted, labels)) != 1:
        name, listed = public_name(level.dimension), _listed(labels_of(level))
        raise bad_job(f"'{name}' has no single value {label!r}. It has: {listed}.")
    return float(level.values[labels.index(wanted)])


def _labels_like(level: Level, label: Any) -> list[Any]:
    """Those among which to seek a label. A bare number is one of the dataset's own, whatever those stand for."""
    return labels_of(level) if level.regions or level.meaning.is_own_label(label) else list(level.values)


def _as_stored(label: Any, labels: list[Any]) -> Any:
    """The file may have kept its levels as float32."""
    is_rounded = isinstance(label, float) and label not in labels and float(np.float32(label)) in labels
    return float(np.float32(label)) if is_rounded else label


def _listed(labels: list[Any]) -> str:
    return ", ".join(map(repr, labels[:40])) + (", ..." if len(labels) > 40 else "")


def labels_of(level: Level) -> list[Any]:
    if level.regions is None:
        return list(level.meaning.coordinate(level.dimension, level.values).to_index())
    names = level.regions.labels()
    return [names[int(value)] for value in level.values]
