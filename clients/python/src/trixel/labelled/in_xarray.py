"""Takes a step on plain xarray objects with lazy values."""

import operator
from collections.abc import Callable, Sequence
from functools import cache
from importlib.util import find_spec
from typing import Any, cast

import numpy as np
import xarray as xr
from xarray.computation.rolling import Coarsen, Rolling
from xarray.computation.weighted import Weighted
from xarray.core import duck_array_ops
from xarray.core.groupby import GroupBy

from trixel.errors import Error, Refused, bad_job
from trixel.labelled import clock, groups, methods, pairing, premises, selections, sources
from trixel.lazy import graph
from trixel.lazy.duck import Deferred
from trixel.lazy.moves import LazyMaskError

GROUPS = GroupBy, Rolling, Coarsen, Weighted, groups.LazyGroups
ERRORS = TypeError, KeyError, IndexError, OverflowError, ValueError
_OF_WINDOWS = "sum mean min max var std median".split()
_OF_GROUPS = {name: name for name in (*_OF_WINDOWS, "count", "prod", "cumsum", "cumprod")}
_OF_GROUPS |= {"all": "array_all", "any": "array_any"}
# Their operands are labels, positions or things to compare, and are not aligned.
_UNALIGNED = set("sel isel [] drop_sel interp interp_like assign_coords equals identical broadcast_equals copy".split())


def mapped(change: Callable[[Any], Any], value: Any) -> Any:
    if type(value) is dict:
        return {name: mapped(change, each) for name, each in value.items()}
    return type(value)(mapped(change, each) for each in value) if type(value) in (list, tuple) else change(value)


def taken(name: str, take: Callable[..., Any], arguments: Sequence[Any], options: dict[str, Any]) -> Any:
    def by_stamps(arguments: Sequence[Any], options: dict[str, Any]) -> Any:
        return _taken(name, take, *_with_paired_labels(name, arguments, options))

    return premises.noted(lambda: clock.taken(name, by_stamps, arguments, options))


def _taken(name: str, take: Callable[..., Any], arguments: Sequence[Any], options: dict[str, Any]) -> Any:
    if any(isinstance(each, GroupBy) for each in arguments):
        # In arithmetic on chunked groups, xarray would give the other operand to Dask.
        arguments = [_deferred(each) for each in arguments]
    first, *others = arguments
    if name in ("to_netcdf", "to_zarr"):
        arguments = first, *others = [fit_for_files(first), *others]
    if name in ("isel", "[]"):
        # xarray would take one lazy position for an array of them.
        others, options = mapped(
            lambda each: loaded(each) if getattr(each, "dims", None) == () else each, [others, options]
        )
        arguments = [first, *others]
    if name == "sel" and isinstance(first, xr.DataArray | xr.Dataset):
        others, options = mapped(loaded, [others, options])
        arguments = [first, *others]
        if len(others) < 2 and not options.keys() & {"method", "tolerance"}:
            settings = {key: options.pop(key) for key in options.keys() & {"drop"}}
            indexers = options.pop("indexers", None) or next(iter(others), None) or {}
            first, labels = selections.selected(first, {**indexers, **options})
            arguments, others, options = [first, labels], [labels], settings
    if name in ("groupby", "groupby_bins") and (grouping := groups.of_lazy_keys(first, name, others, options)):
        return grouping
    if isinstance(first, xr.DataArray | xr.Dataset) and sources.nodes_in(first):
        if (result := methods.replaced(name, arguments, options)) is not NotImplemented:
            return result
    if isinstance(first, GroupBy) and name in ("prod", "cumsum", "cumprod"):
        return _without_libraries(first, name, others, options)
    if _is_a_large_broadcast(name, arguments):
        arguments = first, *others = [_deferred(each) for each in arguments]
    # xarray cannot do some things with chunked arrays. Keys and indexers are then computed first, or else all.
    attempts: tuple[Callable[[], Any], ...] = (
        lambda: take(*arguments, **options),
        lambda: take(first, *mapped(loaded, others), **mapped(loaded, options)),
        lambda: take(*mapped(loaded, arguments), **mapped(loaded, options)),
    )
    for attempt in attempts:
        try:
            result = attempt()
            break
        except (*ERRORS, NotImplementedError) as error:
            is_of_chunks = any(each in str(error).lower() for each in ("chunk", "dask"))
            is_final = isinstance(error, Error) and not isinstance(error, LazyMaskError)
            if is_final or attempt is attempts[-1] or not is_of_chunks:
                raise
    _check_overlap(result, arguments)
    return result


def _with_paired_labels(name: str, arguments: Sequence[Any], options: dict[str, Any]) -> Any:
    if name in _UNALIGNED or (name.startswith("reindex") and (options.get("method") or len(arguments) > 2)):
        return arguments, options
    first, *others = arguments
    if name == "reindex":
        labels = {**(options.get("indexers") or next(iter(others), None) or {}), **options}
        like = xr.Dataset(
            coords={key: np.asarray(labels[key]) for key in first.dims if np.ndim(labels.get(key, 0)) == 1}
        )
        return [pairing.paired([like, first])[1], *others], options
    operands: list[Any] = []
    mapped(operands.append, [arguments, options])
    # These two give the labels of the result, whichever place they have.
    leading = [each._original_obj for each in operands if isinstance(each, GroupBy)]
    leading += [*others, options.get("other")][: name == "reindex_like"]
    own = [each for each in operands if isinstance(each, xr.DataArray | xr.Dataset)]
    if len(leading) + len(own) < 2:
        return arguments, options
    found = dict(zip(map(id, own), pairing.paired([*leading, *own])[len(leading) :], strict=True))
    return mapped(lambda each: found.get(id(each), each), [arguments, options])


def _is_a_large_broadcast(name: str, operands: Sequence[Any]) -> bool:
    """A formula of labels, such as `dayofyear * lat * lon`, can be as large as all the cells."""
    arrays = [each for each in operands if isinstance(each, xr.DataArray)]
    is_cellwise = hasattr(operator, f"__{name}__") or name.startswith("numpy.") or name == "where"
    if not is_cellwise or any(map(sources.nodes_in, arrays)):
        return False
    sizes = {dim: length for each in arrays for dim, length in each.sizes.items()}
    shapes = [tuple(length if dim in each.dims else 1 for dim, length in sizes.items()) for each in arrays]
    return all(each.dtype.kind in "biuf" for each in arrays) and graph.stays_a_formula(shapes)


def _deferred(x: Any) -> Any:
    if isinstance(x, xr.Dataset):
        return x.map(_deferred, keep_attrs=True)
    return x.copy(data=Deferred(methods.node_of(x))) if isinstance(x, xr.DataArray) else x


def fit_for_files(x: Any) -> Any:
    """Without those attributes of a stored dataset that a NetCDF file cannot hold."""
    x = x.copy(deep=False)
    x.attrs = {
        name: each
        for name, each in x.attrs.items()
        if not (name in ("resolution", "gaps") and isinstance(each, dict | list))
    }
    return x


def loaded(x: Any) -> Any:
    if isinstance(x, xr.Dataset):
        return x.map(loaded, keep_attrs=True)
    return x.copy(data=x.values) if isinstance(x, xr.DataArray) and isinstance(x.data, Deferred) else x


def _check_overlap(result: Any, operands: Sequence[Any]) -> None:
    operands = [each._original_obj if isinstance(each, GroupBy) else each for each in operands]
    grids = [each for each in operands if isinstance(each, xr.DataArray | xr.Dataset)]
    for name in result.dims if isinstance(result, xr.DataArray | xr.Dataset) else ():
        lengths = [each.sizes[name] for each in grids if name in each.indexes and name in each.dims]
        if result.sizes[name] == 0 and len(lengths) > 1 and all(lengths):
            raise bad_job(
                f"The operands differ along '{name}', and share no label there. Only equal labels align. Put one on"
                " the other's cells, as in b.match_cell(a, within='1h') or b.regrid(a, 'bilinear')."
            )


def reduced(
    x: Any, grouped: Any, plain: Callable[[], Any], name: str, arguments: Sequence[Any], options: dict[str, Any]
) -> Any:
    """`grouped` is xarray's groups or windows of `x`, or `LazyGroups`, of which `plain` gives xarray's."""
    # It has the premises of its keys.
    x = grouped._original_obj if isinstance(grouped, GroupBy) else x
    return premises.noted(lambda: _reduced(x, grouped, plain, name, arguments, options))


def _reduced(
    x: Any, grouped: Any, plain: Callable[[], Any], name: str, arguments: Sequence[Any], options: dict[str, Any]
) -> Any:
    if isinstance(grouped, groups.LazyGroups) or (isinstance(grouped, GroupBy) and sources.nodes_in(x)):
        groupings = grouped.groupings if isinstance(grouped, groups.LazyGroups) else groups.of_xarray(grouped)
        if (result := groups.reduced(x, groupings, name, arguments, options)) is not NotImplemented:
            return result
    if isinstance(grouped, Weighted) and name == "mean":
        if (result := methods.weighted_mean(x, grouped.weights, *arguments, **options)) is not NotImplemented:
            return result
    if isinstance(grouped, Rolling) and not arguments and sources.nodes_in(x):
        if (result := methods.rolled(grouped, name, options)) is not NotImplemented:
            return result
    result = _without_libraries(plain(), name, arguments, options)
    if isinstance(grouped, Coarsen) and not arguments:
        return methods.coarsened(result, grouped, name, options)
    return result


def _without_libraries(grouped: Any, name: str, arguments: Sequence[Any], options: dict[str, Any]) -> Any:
    """flox, numbagg and bottleneck would need the cells. xarray's options could avoid them only for all threads."""
    if isinstance(grouped, Rolling) and name in _OF_WINDOWS and not arguments and sources.nodes_in(grouped.obj):
        if options.keys() <= {"keep_attrs", "ddof"}:
            return cast(Any, grouped).reduce(getattr(np, f"nan{name}"), **options)
    if isinstance(grouped, GroupBy) and name in _OF_GROUPS and find_spec("flox") and sources.nodes_in(grouped._obj):
        if isinstance(grouped._obj, xr.Dataset):
            options = {"numeric_only": name not in ("count", "all", "any", "min", "max")} | options
        found = grouped.reduce(getattr(duck_array_ops, _OF_GROUPS[name]), *arguments, **options)
        return found.assign_coords(grouped._obj.coords) if name.startswith("cum") else found
    return getattr(grouped, name)(*arguments, **options)


@cache
def refusal_like(kind: type[Exception]) -> type[Refused]:
    """Whoever catches xarray's kind of error, or this package's, catches it."""
    return type("Refused", (Refused, kind), {"__module__": Refused.__module__})


def as_refusal(error: Exception, of_job: Refused | None) -> Exception:
    if isinstance(error, Error):
        return error
    kind = refusal_like(next(each for each in ERRORS if isinstance(error, each)))
    return kind(of_job.code, f"{of_job.message} xarray says: {error}") if of_job else kind("BAD_JOB", str(error))
