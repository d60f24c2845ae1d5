"""A job's reductions of pairs, which xarray lacks as methods: `slope`, `cov`, `corr`, and a mean with `weights`."""

from collections.abc import Callable, Hashable, Mapping
from functools import partial
from typing import Any

import xarray as xr
from xarray.core.groupby import GroupBy

from trixel import times
from trixel.labelled import groups
from trixel.labelled.methods import node_of
from trixel.lazy import reductions
from trixel.lazy.duck import Deferred
from trixel.lazy.graph import Key
from trixel.query.grouping import Dimensions, names_in
from trixel.query.selection import check_dimensions


def _slope(values: Any, /, x: Any, dim: Dimensions = None) -> Any:
    return _reduced("slope", values, x, dim)


def _corr(values: Any, /, y: Any, dim: Dimensions = None) -> Any:
    return _reduced("corr", values, y, dim)


def _cov(values: Any, /, y: Any, dim: Dimensions = None, *, ddof: float = 1) -> Any:
    return _reduced("cov", values, y, dim, ddof)


def _mean(values: Any, /, dim: Dimensions = None, *, weights: Any) -> Any:
    return _reduced("mean", values, 1.0 if weights is None else weights, dim)


BY_NAME: dict[str, Callable[..., Any]] = {"slope": _slope, "corr": _corr, "cov": _cov, "mean": _mean}


def _reduced(function: str, values: Any, other: Any, dim: Dimensions, ddof: float = 1) -> Any:
    """Groups pool their own dimensions, and those in `dim`."""
    groupings = groups.of_xarray(values) if isinstance(values, GroupBy) else []
    y = values._original_obj if groupings else values
    other = other if isinstance(other, xr.DataArray | xr.Dataset) else xr.DataArray(other)
    y, other = xr.align(y, other, join="left" if groupings else "inner", copy=False)
    check_dimensions(named := names_in(dim) or (), [str(each) for each in {**y.sizes, **other.sizes}])
    is_whole = dim is ... or (dim is None and not groupings)

    def of_array(y: xr.DataArray, x: xr.DataArray) -> Any:
        y = y.expand_dims(
            {key: x[key].values if key in x.indexes else n for key, n in x.sizes.items() if key not in y.dims}
        )
        own = {*named, *(name for each in groupings for name in each.codes.dims)}
        dims = [each for each in y.dims if is_whole or each in own]
        reduce = partial(_of_variable, function, _as_numbers(x.variable), ddof)
        if groupings:
            return groups.reduced(y, groupings, function, [dims], {"keep_attrs": function == "mean"}, reduce)
        coords = {name: each.variable for name, each in y.coords.items() if {*dims}.isdisjoint(each.dims)}
        attributes = y.attrs if function == "mean" else {}
        return xr.DataArray(reduce(function, y.variable, dims, {}, {}), coords, name=y.name, attrs=attributes)

    if not isinstance(y, xr.Dataset) and not isinstance(other, xr.Dataset):
        return of_array(y, other)
    names = y if isinstance(y, xr.Dataset) else other
    return xr.Dataset(
        {
            name: of_array(*(each[name] if isinstance(each, xr.Dataset) else each for each in (y, other)))
            for name in names
        }
    )


def _as_numbers(x: xr.Variable) -> xr.Variable:
    """A time counts as days since 1970."""
    return xr.Variable(x.dims, times.millis_of(x.values) / times.DAY) if x.dtype.kind in "MO" else x


def _of_variable(
    function: str,
    x: xr.Variable,
    ddof: float,
    _: str,
    y: xr.Variable,
    dims: list[Hashable],
    keys: Mapping[Hashable, Key],
    __: Any,
) -> xr.Variable:
    both = node_of(_as_numbers(y)), node_of(x.to_base_variable().set_dims(dict(y.sizes)))
    node = reductions.paired(function, *both, y.get_axis_num(dims), list(keys.values()), ddof)
    return xr.Variable([*(each for each in y.dims if each not in dims), *keys], Deferred(node))
