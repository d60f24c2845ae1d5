"""`sel` along a map's axes and along levels, where a label may mean more than it does to xarray."""

from collections.abc import Hashable, Mapping
from numbers import Real
from typing import Any

import numpy as np
import xarray as xr

from trixel.cells.axes import microdegrees
from trixel.labels import Meaning
from trixel.lazy.graph import Values
from trixel.lazy.places import positions_in
from trixel.query.area import TURN
from trixel.query.frames import MAP


def selected(x: Any, labels: Mapping[Hashable, Any]) -> tuple[Any, dict[Hashable, Any]]:
    """Takes the slices of `lat` and `lon`, and gives the other labels as the axes have them.

    Latitudes come in either order, and longitudes run eastward modulo 360. The cells keep their labels.
    """
    rest = dict(labels)
    for name, label in labels.items():
        if name not in x.indexes or x[name].dims != (name,) or x[name].dtype.kind not in "iuf" or not x[name].size:
            continue
        if name not in MAP:
            rest[name] = _as_amounts(x[name], label)
        elif not isinstance(label, slice):
            rest[name] = _as_on_axis(x[name], label)
        elif (positions := _between(x[name], label)) is not None:
            x = x.isel({name: positions})
            del rest[name]
    return x, rest


def _between(axis: xr.DataArray, label: slice) -> Values | None:
    """None if xarray's own meaning stands."""
    ends = [each if each is None else np.asarray(each)[()] for each in (label.start, label.stop)]
    if label.step is not None or not all(
        each is None or (isinstance(each, Real) and np.isfinite(each)) for each in ends
    ):
        return None
    own, index = microdegrees(axis.values), axis.to_index()
    is_falling = len(own) > 1 and index.is_monotonic_decreasing
    is_ordered = is_falling or index.is_monotonic_increasing
    is_circular = axis.name == "lon" and np.ptp(own) < TURN
    if not (is_ordered or is_circular):
        return None
    start, stop = (own[at] if each is None else _end(each, axis) for at, each in zip((0, -1), ends, strict=True))
    is_open = any(each is None for each in ends)
    if is_ordered and (is_open or not is_circular):
        low, high = (stop, start) if (is_falling if is_open else start > stop) else (start, stop)
        return np.flatnonzero((low <= own) & (own <= high))
    west, east = (stop, start) if is_falling and start > stop else (start, stop)
    if east - west >= TURN:
        return np.arange(len(own))
    eastward = (own - west) % TURN
    inside = np.flatnonzero(eastward <= (east - west) % TURN)
    return inside[np.argsort(-eastward[inside] if is_falling else eastward[inside])]


def _end(label: Any, axis: xr.DataArray) -> float:
    """A number that is one of a float32 axis's labels stands for that."""
    narrow = np.float32(label)
    return float(microdegrees(narrow if axis.dtype == np.float32 and narrow in axis.values else label))


def _as_on_axis(axis: xr.DataArray, label: Any) -> Any:
    """Labels that are the axis's but for rounding, or for 360 degrees."""
    wanted = np.asarray(label)
    if wanted.dtype.kind not in "iuf" or np.isin(wanted, axis.values).all():
        return label
    own, asked = microdegrees(axis.values), microdegrees(wanted)
    found = positions_in(own % TURN, asked % TURN) if axis.name == "lon" else positions_in(own, asked)
    if np.isnan(found).any():
        return label
    return _like(label, np.where(np.isin(wanted, axis.values), wanted, axis.values[found.astype(int)]))


def _as_amounts(axis: xr.DataArray, label: Any) -> Any:
    """Durations, in the units of leads that are stored as numbers. xarray would cast them to nanoseconds."""
    if isinstance(label, slice):
        return slice(_as_amounts(axis, label.start), _as_amounts(axis, label.stop), label.step)
    wanted = np.asarray(label)
    if label is None or wanted.dtype.kind not in "mMOU":
        return label
    amounts = [Meaning(str(axis.attrs.get("units", ""))).number_of(each) for each in wanted.flat]
    if any(isinstance(each, np.timedelta64) or not isinstance(each, Real) for each in amounts):
        raise KeyError(f"The labels of '{axis.name}' are bare numbers, so none is {label!r}.")
    return _like(label, np.reshape(amounts, wanted.shape))


def _like(label: Any, values: Values) -> Any:
    return label.copy(data=values) if isinstance(label, xr.DataArray) and label.dims else values[()]
