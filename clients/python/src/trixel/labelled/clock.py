"""Counts a mean or sum that is stamped at its end in the period that it covers, where xarray would go by the stamp.

The labels stay the stamps. Their `encoding` says that they are such, so it lasts for just as long as they do: periods,
and labels that the user has assigned, count as they stand.
"""

import copy
import datetime
from collections.abc import Callable, Hashable, Mapping, Sequence
from contextlib import suppress
from typing import Any, Never

import numpy as np
import pandas as pd
import xarray as xr
from xarray.computation.rolling import Coarsen
from xarray.groupers import Grouper, Resampler, TimeResampler, UniqueGrouper

from trixel import times
from trixel.errors import Refused, bad_job
from trixel.labelled.selections import sliced
from trixel.labelled.sources import nodes_in
from trixel.lazy import plans
from trixel.lazy.clocks import AS_STAMPED, END_STAMPS, Clock, name_in
from trixel.lazy.graph import Values

Step = Callable[[Sequence[Any], dict[str, Any]], Any]

# Of a dataset with both means and instants: the steps that only the others had in a slice, by whether these move.
_SURPLUS = "trixel_surplus"
_ORDERINGS = {"lt", "le", "gt", "ge", "numpy.less", "numpy.less_equal", "numpy.greater", "numpy.greater_equal"}
_RELABELLING = {"assign_coords", "interp", "interp_like", "reindex_like"}
_UPSAMPLING = "asfreq ffill pad bfill backfill nearest interpolate".split()


def is_marked(x: Any) -> bool:
    """Whether it has end stamps, as its labels or as its values."""
    return _labels(x) is not None or (isinstance(x, xr.DataArray) and END_STAMPS in x.encoding)


def _labels(x: Any) -> xr.Variable | None:
    own = x.coords.variables.get(name_in(x)) if isinstance(x, xr.DataArray | xr.Dataset) else None
    return own if own is not None and END_STAMPS in own.encoding else None


def _is_timed(x: xr.DataArray) -> bool:
    return name_in(x) in x.coords and bool(x[name_in(x)].ndim)


def _clock(x: xr.DataArray, *, is_alone: bool = False) -> Clock:
    """It may be of several datasets. Unless it `is_alone`, it may be an instant that shares its labels with means."""
    if (labels := _labels(x)) is None:
        return AS_STAMPED
    own = [each.clock for each in plans.sources_of(*nodes_in(x)) if each.steps]
    return Clock.joined([*own, labels.encoding[END_STAMPS]] if is_alone or not own else own)


def _clocks(x: xr.DataArray | xr.Dataset) -> dict[bool, Clock]:
    """By whether they move any step."""
    arrays = [each for each in x.data_vars.values() if _is_timed(each)] if isinstance(x, xr.Dataset) else []
    found = list(map(_clock, arrays)) or [_clock(x if isinstance(x, xr.DataArray) else x[name_in(x)], is_alone=True)]
    return {moves: Clock.joined([each for each in found if bool(each) == moves]) for moves in map(bool, found)}


def dates(x: Any) -> Any:
    """If its values are end stamps, the times that they count as."""
    if not (isinstance(x, xr.DataArray) and END_STAMPS in x.encoding and x.dtype.kind in "MO"):
        return x
    moved = xr.Variable(x.dims, x.encoding[END_STAMPS].dates(x.values), x.attrs)
    return xr.DataArray(moved, x.coords, name=x.name)


def item(x: Any, key: str) -> Any:
    """`x[key]`, with the clock of its own variable."""
    found, time = x[key], name_in(x)
    if (labels := _labels(x)) is None or _labels(found) is None:
        return found
    if key in x.coords or key not in getattr(x, "data_vars", ()):
        found = _marked(found, clock := _clocks(x).get(True, AS_STAMPED))
        if key in x.coords or not key.startswith(f"{time}."):
            return found.coords[time] if key == time else found
        return getattr(dates(found.coords[time]).dt, key.removeprefix(f"{time}.")) if clock else found
    clock, surplus = _clock(found), labels.encoding.get(_SURPLUS)
    if surplus and time in found.dims:
        found = found.isel({time: ~np.isin(times.millis_of(found[time]), surplus[bool(clock)])})
    return _marked(found, clock) if surplus or not clock else found


def _marked(x: Any, clock: Clock, time: str | None = None, **others: Any) -> Any:
    x = x.copy(deep=False)
    labels = x.coords.variables[time or name_in(x)]
    kept = {name: each for name, each in labels.encoding.items() if name not in (END_STAMPS, _SURPLUS)}
    labels.encoding = kept | ({END_STAMPS: clock, **others} if clock else {})
    return x


def taken(name: str, step: Step, arguments: Sequence[Any], options: dict[str, Any]) -> Any:
    """Takes any step. `step` does so by the stamps."""
    first, *others = arguments
    is_labelled = isinstance(first, xr.DataArray | xr.Dataset)
    if is_labelled and name in ("sel", "reindex", "reindex_like") and _labels(first) is None:
        if options.get("method") in ("ffill", "pad"):
            return _by_holding_period(name, step, first, others, options)
    if is_labelled and name == "sel":
        return _selected(step, first, others, options)
    if name in _ORDERINGS:
        return step([dates(each) for each in arguments], options)
    if (labels := _labels(first)) is not None and labels.ndim and name in ("resample", "groupby", "groupby_bins"):
        return _grouped(name, step, first, others, options)
    result = step(arguments, options)
    if name in ("idxmin", "idxmax") and labels is not None and name_in(first) not in result.dims:
        for key, each in result.items() if isinstance(result, xr.Dataset) else [(None, result)]:
            if each.dtype.kind in "MO" and (clock := _clock(first if key is None else first[key])):
                each.encoding[END_STAMPS] = clock
    return _as_operands_are_marked(name, result, [*arguments, *options.values()])


def _as_operands_are_marked(name: str, result: Any, operands: Sequence[Any]) -> Any:
    """xarray keeps the encoding of the first operand's labels, and also that of labels which are no stamps any more."""
    if not isinstance(result, xr.DataArray | xr.Dataset):
        return result
    # Windows have their values as `obj`.
    operands = [each.obj if isinstance(each, Coarsen) else each for each in operands]
    if name in _RELABELLING:
        operands, time = operands[:1], name_in(result)
        if name == "reindex_like" and (labels := _labels(operands[0])) is not None:
            return _marked(result, labels.encoding[END_STAMPS], name_in(operands[0]))
        result = _marked(result, AS_STAMPED) if time in result.coords else result
    for x in operands if _labels(result) is None else ():
        if (labels := _labels(x)) is None or (time := name_in(x)) not in result.coords:
            continue
        own, stamps = result[time].values.ravel(), labels.values.ravel()
        if name in _RELABELLING:
            is_kept = pd.Index(own).equals(pd.Index(stamps))
        elif name == "convert_calendar":
            if not (is_kept := bool(np.isin(times.millis_of(own), times.millis_of(stamps)).all())):
                _refuse_relabelling()
        else:
            is_kept = bool(pd.Index(own).dropna().isin(stamps).all())
        if is_kept:
            return _marked(result, labels.encoding[END_STAMPS], time)
    return result


def _by_holding_period(name: str, step: Step, x: Any, others: Sequence[Any], options: dict[str, Any]) -> Any:
    """Each end stamp meets the last label before it, which is the start of its own period."""
    given: Any = others[0] if others else options.get("indexers") or options.get("other") or {}
    wanted: Any = options.get("time", given.get("time") if isinstance(given, dict) else getattr(given, "time", None))
    wanted = item(given, "time") if name == "reindex_like" and _labels(given) is not None else wanted
    if (moved := dates(wanted)) is wanted:
        return step([x, *others], options)
    rest = {key: each for key, each in options.items() if key not in ("indexers", "other", "time")}
    if name == "reindex_like":
        result = step([x, given.assign_coords(time=moved.values)], rest)
    else:
        result = step([x], {**given, **rest, "time": moved.variable if name == "sel" else moved.values})
    return result if name == "sel" else result.assign_coords(time=wanted.variable)


def _selected(step: Step, x: Any, others: Sequence[Any], options: dict[str, Any]) -> Any:
    settings, time = {key: each for key, each in options.items() if key == "drop"}, name_in(x)
    labels = dict(options.get("indexers") or next(iter(others), None) or {})
    labels |= {key: each for key, each in options.items() if key not in ("drop", "indexers")}
    label = times.without_zone(given := labels.pop(time, None), _calendar_of(x, time))
    is_plain = len(others) < 2 and labels.keys().isdisjoint({"method", "tolerance"})
    if is_plain and isinstance(label, slice | str) and (own := _labels(x)) is not None and not own.ndim:
        # A step that was picked has no index, so xarray would make one of its stamp.
        with suppress(KeyError):
            if np.size(_positions(own.values[None], _clock(x[time], is_alone=True), label)):
                return step([x, labels], settings) if labels else x
        raise bad_job(f"No time is selected: the step that was picked counts in another period than {label!r}.")
    if not (is_plain and isinstance(label, slice | str) and time in x.indexes and time in x.dims):
        if label is given or len(others) > 1:
            return step([x, *others], options)
        return step([x], {**settings, **labels, time: label})
    if isinstance(label, slice):
        label = slice(_as_end(label.start), _as_end(label.stop), label.step)
    if _labels(x) is None:
        x = step([x, {time: label}], settings)
    else:
        x = _in_periods(x, label, drop=bool(settings.get("drop")))
    if "time" in x.dims and (ends := _ends(x, label)):
        x = sliced(x, "time", *ends)
    return step([x, labels], settings) if labels else x


def _as_end(label: Any) -> Any:
    """One that was taken from an array's own stamps stands for that step."""
    return dates(label).values[()] if isinstance(label, xr.DataArray) and not label.ndim else label


def _calendar_of(x: Any, time: Hashable) -> str:
    """The one in which a job counts these times."""
    calendar: str = getattr(x.indexes.get(time), "calendar", times.STANDARD)
    return calendar if calendar in ("360_day", "all_leap") else times.STANDARD


def _ends(x: Any, label: slice | str) -> tuple[int | None, int | None] | None:
    def period(end: Any) -> tuple[int, int] | tuple[None, None]:
        # To xarray a date is its midnight.
        end = datetime.datetime.combine(end, datetime.time()) if type(end) is datetime.date else end
        return (None, None) if end is None else times.period_of(end, calendar)

    calendar = _calendar_of(x, "time")
    first, last = (label.start, label.stop) if isinstance(label, slice) else (label, label)
    with suppress(Refused):
        return period(first)[0], period(last)[1]
    return None


def _in_periods(x: Any, label: slice | str, *, drop: bool) -> Any:
    stamps, clocks = x[time := name_in(x)].values, _clocks(x)
    found = {moves: _positions(stamps, clock, label) for moves, clock in clocks.items()}
    if len(found) == 1 or np.array_equal(found[True], found[False]):
        return x.isel({time: next(iter(found.values()))}, drop=drop)
    if not all(map(np.ndim, found.values())):
        return xr.Dataset(
            {name: _in_periods(item(x, name), label, drop=True) if time in x[name].dims else x[name] for name in x},
            attrs=x.attrs,
        )
    # Means and instants have different steps in it, so each is missing at the others'.
    x = x.isel({time: (positions := np.union1d(found[True], found[False]))})
    is_own = {moves: xr.Variable([time], np.isin(positions, each)) for moves, each in found.items()}
    x = x.assign({name: each.where(is_own[bool(_clock(each))]) for name, each in x.items() if time in each.dims})
    earlier = x[time].encoding.get(_SURPLUS, {True: [], False: []})
    surplus = {
        moves: np.append(earlier[moves], times.millis_of(x[time])[~each.values]) for moves, each in is_own.items()
    }
    return _marked(x, clocks[True], time, **{_SURPLUS: surplus})


def _positions(stamps: Values, clock: Clock, label: slice | str) -> Values:
    def among(labels: Values) -> Values:
        return xr.DataArray(np.arange(len(labels)), {"time": labels}, ["time"]).sel(time=label).values

    moved = clock.dates(stamps)
    if isinstance(label, slice):
        is_an_instant = isinstance(label.start, times.DATE_TYPES[1:]) and label.start == label.stop
        return among(stamps) if is_an_instant and len(among(stamps)) else among(moved)
    start, end = _ends(xr.Dataset(coords={"time": stamps}), label) or (None, None)
    if start is None or end is None or not clock:
        return among(stamps)
    millis = times.millis_of(moved)
    if len(inside := np.flatnonzero((start <= millis) & (millis < end))):
        # As in pandas, text names one step unless some stamp has a finer time.
        is_exact = stamps.dtype.kind == "M" and end - start <= times.DAY and len(inside) == 1
        return inside[0] if is_exact and not (times.millis_of(stamps) % (end - start)).any() else inside
    if end - start < times.DAY:
        return among(stamps)
    raise KeyError(
        f"No step lies in {label!r}, since means that are stamped at their end count in the time before the stamp."
        " Name the period that one covers, or give a datetime to pick it by its stamp."
    )


def _grouped(name: str, step: Step, x: Any, others: Sequence[Any], options: dict[str, Any]) -> Any:
    clocks = _clocks(x)
    found = [_grouped_by(name, step, _marked(x, clock), others, options) for clock in clocks.values()]
    if len(found) > 1 and not _are_alike(*found):
        raise bad_job(
            "This dataset has both instants and means that are stamped at their end, and they would fall in different"
            " groups. Group the variables of each kind alone."
        )
    return found[list(clocks).index(True in clocks)]


def _are_alike(one: Any, other: Any) -> bool:
    pairs = zip(*(getattr(each, "groupers", None) or each.groupings for each in (one, other)), strict=True)
    return all(
        bool(a.codes.chunks) or np.array_equal(a.codes, b.codes) and np.array_equal(_keys(a), _keys(b))
        for a, b in pairs
    )


def _keys(grouping: Any) -> Any:
    return grouping.full_index if hasattr(grouping, "full_index") else grouping.labels


def _grouped_by(name: str, step: Step, x: Any, others: Sequence[Any], options: dict[str, Any]) -> Any:
    if _labels(x) is None:
        return step([x, *others], options)
    moved = dates(x[time := name_in(x)])

    def is_field(key: Any) -> bool:
        return isinstance(key, str) and key.startswith(f"{time}.") and key not in x.coords

    def field(key: str) -> xr.DataArray:
        found: xr.DataArray = getattr(moved.dt, key.removeprefix(f"{time}."))
        return found

    def by_periods(key: Hashable, grouper: Any) -> Any:
        if key != time or not isinstance(grouper, Grouper) or isinstance(grouper, UniqueGrouper):
            return grouper
        own: Any = copy.copy(grouper)
        own.factorize = lambda group: grouper.factorize(group.copy(data=moved.values))
        return own

    if name == "resample":
        settings = {key: options[key] for key in options.keys() & {"closed", "label", "origin", "offset"}}
        rest = {key: each for key, each in options.items() if key not in (*settings, "indexer", time)}
        given = {**(options.get("indexer") or next(iter(others), None) or {}), **options}.get(time)
        if given is None:
            return step([x, *others], options)
        resampler = given if isinstance(given, Resampler) else TimeResampler(given, **settings)
        groups = step([x], rest | {time: by_periods(time, resampler)})
        for each in _UPSAMPLING:
            setattr(groups, each, _refuse_relabelling)
        return groups
    group, *others = others or [options.get("group")]
    options = {key: each for key, each in options.items() if key != "group"}
    if group is None:
        group = {key: options.pop(key) for key in list(options) if isinstance(options[key], Grouper)}
    if isinstance(group, Mapping | list | tuple):
        fields = {key: field(key) for key in group if is_field(key)}
        x = x.assign_coords({each.name: each.variable for each in fields.values()})
        keys = [fields[key].name if is_field(key) else key for key in group]
        group = (
            dict(zip(keys, map(by_periods, group, group.values()), strict=True)) if isinstance(group, Mapping) else keys
        )
    elif is_field(group):
        group = field(group)
    elif name == "groupby_bins" and isinstance(group, str) and group == time:
        group = moved
    return step([x, group or None if isinstance(group, dict) else group, *others], options)


def _refuse_relabelling(*_: Any, **__: Any) -> Never:
    raise bad_job(
        "These means are stamped at their end, so this would put each in the next period."
        " Label them by their own periods first, as with resample(time='MS').mean()."
    )
