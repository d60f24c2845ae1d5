"""`sel` along a map's axes and along levels, where a label may mean more than it does to xarray."""

from collections.abc import Hashable, Mapping
from numbers import Real
from typing import Any

import numpy as np
import xarray as xr

from trixel.cells.axes import microdegrees
from trixel.labels import Meaning
from trixel.lazy.duck import Deferred
from trixel.lazy.graph import Values
from trixel.lazy.places import limited, positions_in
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
        elif found := _between(x[name], label):
            positions, low, high = found
            x = sliced(x.isel({name: positions}), str(name), low, high)
            del rest[name]
    return x, rest


def sliced(x: Any, name: str, low: int | None, high: int | None) -> Any:
    """The same values, which remember the ends of the slice that has just selected them."""

    def data(each: xr.Variable) -> Any:
        if name not in each.dims or not isinstance(each._data, Deferred):
            return each._data
        return Deferred(limited(each._data.node, each.dims.index(name), name, low, high))

    if isinstance(x, xr.Dataset):
        return x.copy(data={key: data(each) for key, each in x.data_vars.variables.items()})
    return x.copy(deep=False, data=data(x.variable))


def _between(axis: xr.DataArray, label: slice) -> tuple[Values, int | None, int | None] | None:
    """The positions, and the ends as they run north or east. None if xarray's own meaning stands."""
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
    start, stop = (None if each is None else _end(each, axis) for each in ends)
    if start is None or stop is None:
        if is_ordered:
            low, high = (stop, start) if is_falling else (start, stop)
            is_inside = (own >= (-np.inf if low is None else low)) & (own <= (np.inf if high is None else high))
            return np.flatnonzero(is_inside), low, high
        start, stop = int(own[0]) if start is None else start, int(own[-1]) if stop is None else stop
    if not is_circular:
        low, high = sorted((start, stop))
        return np.flatnonzero((low <= own) & (own <= high)), low, high
    west, east = (stop, start) if is_falling and start > stop else (start, stop)
    if east - west >= TURN:
        return np.arange(len(own)), west, east
    eastward = (own - west) % TURN
    inside = np.flatnonzero(eastward <= (east - west) % TURN)
    return inside[np.argsort(-eastward[inside] if is_falling else eastward[inside])], west, east


def _end(label: Any, axis: xr.DataArray) -> int:
    """A number that is one of a float32 axis's labels stands for that."""
    narrow = np.float32(label)
    return int(microdegrees(narrow if axis.dtype == np.float32 and narrow in axis.values else label))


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
