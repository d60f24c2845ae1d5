"""Changes in place, which must reach every array that shares the values, as they do in numpy."""

import zlib
from typing import Any

import numpy as np
import xarray as xr

from trixel.lazy import graph
from trixel.lazy.duck import Deferred
from trixel.lazy.graph import Values


def _variables(x: Any) -> dict[Any, xr.Variable]:
    return dict(x.data_vars.variables) if isinstance(x, xr.Dataset) else {x.name: x.variable}


def _digest(values: Values) -> int:
    return zlib.crc32(values.tobytes() if values.dtype.kind in "OmM" else np.ascontiguousarray(values).data)


def state_of(x: Any) -> tuple[Any, ...]:
    """It stays equal for as long as nothing but attributes are changed in place."""
    values = [
        (name, each.dims, each._data.node if isinstance(each._data, Deferred) else _digest(each.values))
        for name, each in _variables(x).items()
    ]
    return values, {name: _Same(each._data) for name, each in x.coords.variables.items()}


class _Same:
    def __init__(self, value: object) -> None:
        self._value = value

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Same) and self._value is other._value


def lent(data: Deferred, values: Values) -> Values:
    """The array for `values` to give. The user may write into it, and `settle` then notices."""
    if not values.ndim or not values.flags.writeable:
        return values
    if not data.lent or data.lent[1] != _digest(values):
        data.lent = values, _digest(values)
    return data.lent[0]


def settle(x: Any) -> None:
    for each in _variables(x).values():
        if isinstance(data := each._data, Deferred) and data.lent and (digest := _digest(data.lent[0])) != data.lent[1]:
            values = data.lent[0]
            data.node, data.lent = graph.local(values), (values, digest)


def took_values(x: Any, result: Any) -> bool:
    """Gives it the values of an operator's result, unless that has other labels, or it is an axis."""
    if isinstance(x, xr.Dataset) != isinstance(result, xr.Dataset) or x.indexes.keys() != result.indexes.keys():
        return False
    pairs = list(zip(_variables(x).values(), _variables(result).values(), strict=False))
    if (isinstance(x, xr.Dataset) and [*x] != [*result]) or not all(
        own.dims == new.dims and own.shape == new.shape and not isinstance(own, xr.IndexVariable) for own, new in pairs
    ):
        return False
    if not all(x.indexes[name].equals(result.indexes[name]) for name in x.indexes):
        return False
    for own, new in pairs:
        if isinstance(own._data, Deferred) and isinstance(new._data, Deferred):
            own._data.node = new._data.node
        else:
            own.data = new._data
    return True
