"""Those of xarray's methods that hand their work to a library, which would need the cells.

Each is here in numpy's steps. xarray still gives the labels. Each takes only the forms that it lists, and gives
`NotImplemented` for any other, which is left to xarray.
"""

import inspect
from collections.abc import Callable, Hashable, Mapping, Sequence
from functools import partial
from numbers import Integral
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from trixel.lazy import cellwise, graph, reductions
from trixel.lazy.duck import Deferred, Lookup
from trixel.lazy.graph import Key, Node, Reduced, View
from trixel.lazy.windows import Span, rolling_reduction
from trixel.query.aggregates import METHODS

_SPARE = "__spare__"


def node_of(x: xr.DataArray | xr.Variable) -> Node:
    return x.data.node if isinstance(x.data, Deferred) else cellwise.node_of(x.data)


def _each(method: Callable[..., Any]) -> Callable[..., Any]:
    """The method is given xarray's own lazy result and one variable, and gives that variable's values."""

    def of_each(x: Any, /, *arguments: Any, **options: Any) -> Any:
        result = getattr(x, method.__name__.lstrip("_"))(*arguments, **options)
        return with_values(result, x, lambda own, old: method(own, old, *arguments, **options))

    return of_each


def with_values(result: Any, x: Any, values: Callable[[xr.DataArray, xr.DataArray], Any]) -> Any:
    if isinstance(x, xr.Dataset):
        return result.assign({name: with_values(result[name], x[name], values) for name in x if name in result})
    if not isinstance(x.data, Deferred) or x.dtype.kind not in "biuf" or (found := values(result, x)) is NotImplemented:
        return result
    return result.copy(data=found.transpose(*result.dims).data)


def reduced_variable(
    name: str, x: xr.Variable, dims: list[Hashable], keys: Mapping[Hashable, Key], options: dict[str, Any]
) -> Any:
    """By xarray's name and options. Its dimensions are any `quantile`, those that remain, and those of the keys."""
    options = {key: each for key, each in options.items() if key != "keep_attrs" and each is not None}
    skips, least = options.pop("skipna", True), options.pop("min_count", 0)
    node, axes = node_of(x), x.get_axis_num(dims)
    function = name if name in ("count", "any", "all") or not skips else f"nan{name}"
    reduction: Any = reductions.quantiles if name == "quantile" else reductions.reduction
    if name in ("first", "last"):
        reduction = reductions.ends if skips else lambda *_, **__: NotImplemented
    if (found := reduction(function, node, axis=axes, keys=list(keys.values()), **options)) is NotImplemented:
        return found
    if least and skips and node.dtype.kind == "f":
        count = reductions.reduction("count", node, axes, keys=list(keys.values()))
        found = cellwise.where(cellwise.cellwise(np.less, count, least), np.nan, found)
    first = ["quantile"] * np.ndim(options.get("q", 0))
    return xr.Variable([*first, *(each for each in x.dims if each not in dims), *keys], Deferred(found))


@_each
def _quantile(result: xr.DataArray, x: xr.DataArray, q: Any, dim: Any = None, **options: Any) -> Any:
    dims = [each for each in x.dims if each not in result.dims]
    if (
        not dims
        or options.keys() - {"method", "skipna", "keep_attrs"}
        or options.get("method", "linear") not in METHODS
    ):
        return NotImplemented
    return reduced_variable("quantile", x.variable, dims, {}, options | {"q": np.asarray(q, float)})


def _filled(x: Any, dim: Hashable, limit: int | None, step: int) -> Any:
    if isinstance(x, xr.Dataset):
        found = {name: _filled(each, dim, limit, step) for name, each in x.items() if dim in each.dims}
        return NotImplemented if any(each is NotImplemented for each in found.values()) else x.assign(found)
    if x.dtype.kind != "f" or dim not in x.dims or not (limit is None or (isinstance(limit, Integral) and limit > 0)):
        return x.copy() if x.dtype.kind in "biu" and dim in x.dims else NotImplemented
    ordered = x.variable.isel({dim: slice(None, None, step)})

    def forward(own: xr.Variable) -> xr.Variable:
        return xr.Variable(own.dims, Deferred(reductions.scan("ffill", node_of(own), own.dims.index(dim))))

    result = forward(ordered)
    if limit is not None:
        places = xr.Variable([dim], np.arange(x.sizes[dim], dtype=float))
        result = result.where(places - forward(places.where(ordered.notnull()).transpose(*x.dims)) <= limit)
    return x.copy(data=result.isel({dim: slice(None, None, step)}).data)


def as_numbers(labels: Any, origin: Any = None) -> Any:
    """As xarray has them for interpolating and fitting: dates are nanoseconds, since 1970 or another origin."""
    labels = np.asarray(labels)
    if _kind(labels) == "O":
        epoch = labels.flat[0].replace(year=1970, month=1, day=1, hour=0, minute=0, second=0, microsecond=0)
        labels = np.asarray(labels - (origin or epoch), "timedelta64[us]")
    elif labels.dtype.kind == "M":
        labels = labels - (np.datetime64("1970") if origin is None else origin)
    if labels.dtype.kind != "m":
        return labels.astype(float)
    # Whole nanoseconds reach only 292 years.
    tick = np.timedelta64(1, np.datetime_data(labels.dtype)[0])  # type: ignore[call-overload]
    return labels / tick * (tick / np.timedelta64(1, "ns"))


def _kind(labels: Any) -> str:
    """Of labels that lie on a line: "f" for any numbers, "O" for cftime's dates, "M" or "m". Otherwise it is empty."""
    own = np.asarray(labels)
    if own.dtype.kind == "O":
        return "O" * bool(own.size and all(hasattr(each, "calendar") for each in own.flat))
    return "f" if own.dtype.kind in "iuf" else own.dtype.kind * (own.dtype.kind in "Mm")


@_each
def _interp(
    result: xr.DataArray,
    x: xr.DataArray,
    /,
    coords: Any = None,
    method: str = "linear",
    assume_sorted: bool = False,
    kwargs: Any = None,
    **targets: Any,
) -> Any:
    given = {**(coords or {}), **targets}
    names = given.keys() & {*x.dims}
    if (
        method not in ("linear", "nearest")
        or kwargs
        or x.dtype.kind == "b"
        or x.ndim < 2
        or not all(name in x.indexes and x.indexes[name].is_unique and x.sizes[name] > 1 for name in names)
    ):
        return NotImplemented
    # xarray has parsed bare targets, but labels its result with an array's own coordinate in place of its values.
    arrays = {name: given[name] if isinstance(given[name], xr.DataArray) else result[name] for name in names}
    wanted = {name: xr.Variable(arrays[name].dims, arrays[name].values) for name in x.dims if name in names}
    if not all(_kind(each.values) == _kind(x[name].values) != "" for name, each in wanted.items()):
        return NotImplemented
    own = [dim for each in wanted.values() for dim in each.dims]
    if not {*own}.isdisjoint({*x.dims} - names):
        return NotImplemented

    def between(name: Hashable, target: xr.Variable) -> tuple[xr.Variable, ...]:
        order = np.argsort(x[name].values)
        known, at = (as_numbers(each, x[name].values[order[0]]) for each in (x[name].values[order], target.values))
        # At a centre itself, scipy's two interpolators take different neighbours, and a gap in those spreads.
        upper = known.searchsorted(at, "right" if any(own.count(dim) > 1 for dim in target.dims) else "left").clip(
            1, len(known) - 1
        )
        share = (at - known[upper - 1]) / (known[upper] - known[upper - 1])
        share = np.where((known[0] <= at) & (at <= known[-1]), share, np.nan)
        return tuple(xr.Variable(target.dims, each) for each in (order[upper - 1], order[upper], share))

    def interpolated(picks: dict[Hashable, xr.Variable], rest: list[Hashable]) -> Any:
        if not rest:
            return x.variable.isel(picks)
        *sides, share = neighbours[rest[0]]
        if method == "nearest":
            return interpolated({**picks, rest[0]: sides[0].where(share <= 0.5, sides[1])}, rest[1:]).where(
                share.notnull()
            )
        low, high = (interpolated({**picks, rest[0]: each}, rest[1:]) for each in sides)
        return low + (high - low) * share

    neighbours = {name: between(name, target) for name, target in wanted.items()}
    return interpolated({}, list(wanted))


def _interp_like(x: Any, other: Any, method: str = "linear", **options: Any) -> Any:
    coords = {name: other[name] for name in x.dims if name in other.indexes}
    if options or any(each.dtype.kind not in "iufM" for each in coords.values()):
        return NotImplemented
    return _interp(x, coords, method)


def weighted_mean(
    x: Any, weights: xr.DataArray, dim: Any = None, *, skipna: bool | None = None, keep_attrs: bool | None = None
) -> Any:
    """xarray's own is a ratio of two sums, which a job would add up apart."""

    def values(own: xr.DataArray, array: xr.DataArray) -> Any:
        array, aligned = xr.align(array, weights, copy=False)
        if skipna is False or not {*aligned.dims} <= {*array.dims} or own.dims == array.dims:
            return NotImplemented
        axes = [axis for axis, each in enumerate(array.dims) if each not in own.dims]
        node = graph.reduced("mean", [node_of(array), node_of(aligned.variable.set_dims(array.sizes))], axes, float)
        return xr.Variable([each for each in array.dims if each in own.dims], Deferred(node))

    return with_values(x.weighted(weights).mean(dim, skipna=skipna, keep_attrs=keep_attrs), x, values)


def _polyfit(x: Any, dim: Hashable, deg: int, skipna: bool | None = None, **options: Any) -> Any:
    arrays = dict(x.data_vars) if isinstance(x, xr.Dataset) else {None: x}
    if (
        deg != 1
        or skipna is False
        or options
        or dim not in x.indexes
        or not (_kind(x[dim].values) in ("f", "M", "O") or x[dim].dtype == "timedelta64[ns]")
        or any(dim not in each.dims or each.dtype.kind not in "iuf" for each in arrays.values())
    ):
        return NotImplemented
    labels, found = xr.Variable([dim], as_numbers(x[dim].values)), {}
    for name, array in arrays.items():
        y = array.variable.astype(float)
        at = labels.where(y.notnull()).transpose(*y.dims)
        node = graph.reduced("slope", [node_of(y), node_of(at)], [y.get_axis_num(dim)], float)
        slope = xr.Variable([each for each in y.dims if each != dim], Deferred(node))
        mean, centre = y.mean([dim]), at.mean([dim])
        # Of the lines through a lone value, xarray gives the shortest once it has scaled its columns.
        slope = slope.fillna(mean * centre / (centre**2 + (labels.values**2).mean()))
        both = xr.Variable.concat([slope, mean - slope * centre], "degree")
        found[f"{name}_polyfit_coefficients" if name else "polyfit_coefficients"] = both
    coords = {name: each for name, each in x.coords.items() if name in x.dims and name != dim}
    return xr.Dataset(found, coords | {"degree": [1, 0]}, x.attrs)


def _label_of_extreme(name: str, x: Any, dim: Any = None, **options: Any) -> Any:
    """xarray's own first fills the series that have no value, which would take a stage and a second scan."""
    if dim is None and len(x.dims) != 1:
        return NotImplemented

    def values(own: xr.DataArray, array: xr.DataArray) -> Any:
        if array.dtype.kind != "f" or dim not in array.dims or not array.size or options.keys() - {"keep_attrs"}:
            return NotImplemented
        node = graph.reduced(name.replace("idx", "arg"), [node_of(array)], [array.dims.index(dim)], int, empty=0)
        positions = xr.Variable([each for each in array.dims if each != dim], Deferred(node))
        labels = xr.Variable([dim], Lookup(graph.local(array[dim].values)))
        return labels[(positions,)].where(array.variable.count([dim]) > 0).astype(own.dtype)

    # xarray cannot pick by one lazy position, so a series needs a further dimension.
    dim, x = dim or next(iter(x.dims)), x.expand_dims(_SPARE)
    return with_values(getattr(x, name)(dim, **options), x, values).squeeze(_SPARE)


def _at_extreme(x: Any, /, indexers: Any = None, **others: Any) -> Any:
    """`isel` by an `argmax` or `argmin`: the one value that is left when all other positions are masked."""
    if not isinstance(x, xr.DataArray) or x.dtype.kind != "f" or len(picks := {**(indexers or {}), **others}) != 1:
        return NotImplemented
    ((dim, positions),) = picks.items()
    if not isinstance(positions, xr.DataArray) or dim not in x.dims or {*positions.dims} - ({*x.dims} - {dim}):
        return NotImplemented
    match node_of(positions):
        case View(source=Reduced(function="argmin" | "argmax", arguments=[values], axes=[axis])):
            along = {name: each.variable for name, each in x.coords.items() if dim in each.dims}
            if values.shape[axis] != x.sizes[dim] or any(each.ndim > 1 for each in along.values()):
                return NotImplemented
        case _:
            return NotImplemented
    like = x.isel({dim: positions.copy(data=np.zeros(positions.shape, int))}).drop_vars(along)
    is_picked = xr.Variable([dim], np.arange(x.sizes[dim])) == positions.variable
    result = like.copy(data=x.variable.where(is_picked).max([dim]).transpose(*like.dims).data)
    lookups = {name: xr.Variable([dim], Lookup(graph.local(each.values)), each.attrs) for name, each in along.items()}
    return result.assign_coords({name: each[(positions.variable,)] for name, each in lookups.items()})


def _where(x: Any, cond: Any, *others: Any, drop: bool = False, **options: Any) -> Any:
    if not (drop and isinstance(cond, xr.DataArray | xr.Dataset)):
        return NotImplemented
    x, cond = xr.align(x, cond)
    tests = list(cond.data_vars.values()) if isinstance(cond, xr.Dataset) else [cond]
    kept = {
        dim: np.any([each.any({*each.dims} - {dim}).values for each in tests if dim in each.dims], axis=0)
        for dim in cond.dims
    }
    return x.isel(kept, missing_dims="ignore").where(cond.isel(kept), *others, **options)


def coarsened(result: Any, coarsen: Any, name: str, options: dict[str, Any]) -> Any:
    def values(_: xr.DataArray, x: xr.DataArray) -> Any:
        keys = {}
        for dim, width in ((dim, width) for dim, width in coarsen.windows.items() if dim in x.dims):
            count, length = result.sizes[dim], x.sizes[dim]
            is_right = (coarsen.side[dim] if isinstance(coarsen.side, Mapping) else coarsen.side) == "right"
            codes = (np.arange(length) + is_right * (count * width - length)) // width
            keys[dim] = Key(graph.local(graph.along(codes, x.dims.index(dim), x.ndim)), count)
            if count * width > length and (x.dtype.kind != "f" or options.get("skipna") is False):
                return NotImplemented
        return reduced_variable(name, x.variable, list(keys), keys, options) if keys else NotImplemented

    return with_values(result, coarsen.obj, values)


def rolled(rolling: Any, name: str, options: dict[str, Any]) -> Any:
    x, keeps = rolling.obj, options.get("keep_attrs") is not False
    arrays = dict(x.data_vars) if isinstance(x, xr.Dataset) else {None: x}
    if name not in reductions.OF_TERMS or options.keys() - {"keep_attrs", "ddof"}:
        return NotImplemented
    found = {}
    for key, each in arrays.items():
        if each.dtype.kind not in "biuf" or {*rolling.dim} - {*each.dims}:
            return NotImplemented
        sizes = zip(rolling.dim, rolling.window, rolling.center, strict=True)
        spans = [
            Span(each.dims.index(dim), width // 2 if is_centred else width - 1, (width - 1) // 2 * is_centred)
            for dim, width, is_centred in sizes
        ]
        node = rolling_reduction(
            name, node_of(each), spans, rolling.min_periods, options.get("ddof", 0), is_of_time=rolling.dim == ["time"]
        )
        if node is None:
            return NotImplemented
        found[key] = Deferred(node)
    result = x.copy(data=found if isinstance(x, xr.Dataset) else found[None])
    return result if keeps else result.drop_attrs(deep=False)


def _gaps_interpolated(
    x: Any, dim: Any = None, method: str = "linear", limit: int | None = None, *, max_gap: Any = None, **options: Any
) -> Any:
    if method != "linear" or options.keys() - {"keep_attrs"} or not isinstance(x, xr.DataArray) or x.dtype.kind != "f":
        return NotImplemented
    if dim not in x.indexes or not (x.indexes[dim].is_monotonic_increasing and x.indexes[dim].is_unique):
        return NotImplemented
    if _kind(x[dim].values) not in ("f", "M", "O") or not (
        limit is None or (isinstance(limit, Integral) and limit > 0)
    ):
        return NotImplemented
    at = xr.DataArray(as_numbers(x[dim].values, x[dim].values[0]), dims=[dim])
    known = at.where(x.notnull()).transpose(*x.dims)
    low, high, start, end = (_filled(each, dim, None, step) for each in (x, known) for step in (1, -1))
    between = low + (high - low) / (end - start) * (at - start)
    if limit is not None:
        between = between.where(_filled(x, dim, limit, 1).notnull())
    if max_gap is not None:
        if (x[dim].dtype.kind in "MO") == isinstance(max_gap, int | float | np.floating | np.int64):
            return NotImplemented
        between = between.where(end - start <= (max_gap if x[dim].dtype.kind in "iuf" else pd.Timedelta(max_gap).value))
    return x.copy(data=x.where(x.notnull(), between).data)


def replaced(name: str, arguments: Sequence[Any], options: dict[str, Any]) -> Any:
    """A method of the first argument, if it is one of these and is called as they expect."""
    if name not in _BY_NAME:
        return NotImplemented
    try:
        inspect.signature(_BY_NAME[name]).bind(*arguments, **options)
    except TypeError:
        return NotImplemented
    return _BY_NAME[name](*arguments, **options)


_BY_NAME: dict[str, Callable[..., Any]] = {
    "quantile": _quantile,
    "ffill": lambda x, dim, limit=None: _filled(x, dim, limit, 1),
    "bfill": lambda x, dim, limit=None: _filled(x, dim, limit, -1),
    **{name: partial(_label_of_extreme, name) for name in ("idxmin", "idxmax")},
    "isel": _at_extreme,
    "interp": _interp,
    "interp_like": _interp_like,
    "interpolate_na": _gaps_interpolated,
    "polyfit": _polyfit,
    "where": _where,
    "chunk": lambda x, /, *_, **__: x.copy(deep=False),
}
