"""Reduces groups in one step, however many they are. xarray says which group each cell is in, unless that is lazy."""

from collections.abc import Callable, Hashable, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import xarray as xr
from xarray.core.groupby import GroupBy
from xarray.core.resample import Resample
from xarray.groupers import BinGrouper, Grouper, TimeResampler, UniqueGrouper

from trixel.errors import Refused
from trixel.labelled.methods import node_of, reduced_variable
from trixel.lazy import cellwise, graph
from trixel.lazy.duck import Deferred
from trixel.lazy.graph import Key
from trixel.query.frames import CYCLES
from trixel.query.grouping import period_named

REDUCTIONS = ("count", "sum", "mean", "min", "max", "var", "std", "median", "quantile", "any", "all", "first", "last")
_MAX_CLASSES = 100_000


class Grouping(NamedTuple):
    """`codes` gives each cell's place among the `labels`."""

    labels: xr.Variable
    codes: xr.Variable
    period: str | None = None

    @property
    def name(self) -> Hashable:
        return self.labels.dims[0]


def of_xarray(groups: Any) -> list[Grouping]:
    found = []
    for each in groups.groupers:
        name = each.codes.dims[0] if isinstance(groups, Resample) else each.name
        labels = xr.Variable([name], each.full_index, each.unique_coord.attrs)
        found.append(Grouping(labels, each.codes.variable, _period(name, each.grouper)))
    return found


def _period(name: Hashable, grouper: Grouper) -> str | None:
    """A job's `group.time` that may have the same groups."""
    if isinstance(grouper, TimeResampler):
        with suppress(Refused):
            return period_named(str(grouper.freq))
    return next((cycle.dimension for cycle in CYCLES.values() if cycle.name == name), None)


class LazyGroups(NamedTuple):
    """Groups by keys of which at least one has lazy values, which xarray itself would compute first."""

    groupings: list[Grouping]


def of_lazy_keys(x: Any, method: str, arguments: Sequence[Any], options: dict[str, Any]) -> LazyGroups | None:
    """By `groupby` or `groupby_bins`."""
    group, *others = arguments or [options.get("group")]
    options = {name: each for name, each in options.items() if name != "group"}
    keys: list[tuple[Any, Any]]
    if method == "groupby_bins":
        names = "bins", "right", "labels", "precision", "include_lowest"
        keys = [(group, BinGrouper(**dict(zip(names, others, strict=False)), **options))]
    elif others or (options and group is not None) or not all(isinstance(each, Grouper) for each in options.values()):
        return None
    elif group is None or isinstance(group, Mapping):
        keys = list((group or options).items())
    else:
        keys = [(each, UniqueGrouper()) for each in (group if isinstance(group, list) else [group])]

    def lazy(key: Any) -> xr.DataArray | None:
        key = x[key] if isinstance(key, str) and key in (x if isinstance(x, xr.Dataset) else x.coords) else key
        return key if isinstance(key, xr.DataArray) and isinstance(key.data, Deferred) else None

    if all(lazy(key) is None for key, _ in keys):
        return None
    found = []
    for key, grouper in keys:
        if (values := lazy(key)) is not None:
            own = _of_lazy_key(x, values, grouper)
        else:
            own = of_xarray(x.groupby({key: grouper}))[0] if isinstance(key, str) else None
        if own is None:
            return None
        found.append(own)
    return LazyGroups(found)


def _of_lazy_key(x: Any, key: xr.DataArray, grouper: Any) -> Grouping | None:
    if key.dtype.kind not in "biuf" or {*key.dims} - {*x.dims}:
        return None
    xr.align(x, key, join="exact", copy=False)
    name, values = key.name or "group", key.variable
    if isinstance(grouper, BinGrouper) and not isinstance(grouper.bins, pd.IntervalIndex):
        if isinstance(grouper.bins, int | np.integer):
            ends = xr.Dataset({"low": values.min(), "high": values.max()}).compute().to_dataarray().values
            edges = pd.cut(ends, int(grouper.bins), right=grouper.right, retbins=True)[1]
        else:
            edges = np.asarray(grouper.bins, float)
            ends = np.nan_to_num((edges[1:] + edges[:-1]) / 2)
        sample = xr.DataArray(ends, name=name)
        labels = grouper.factorize(sample).full_index
        passes = np.greater if grouper.right else np.greater_equal
        tests = [
            cellwise.cellwise(passes, node_of(values), each)
            if np.isfinite(each)
            else node_of(values.notnull() & (each < 0))
            for each in edges
        ]
        if grouper.include_lowest and np.isfinite(edges[0]):
            tests[0] = node_of(values >= edges[0])
        passed = cellwise.balanced(np.add, [cellwise.astype(each, int) for each in tests])
        return Grouping(xr.Variable([f"{name}_bins"], labels, key.attrs), xr.Variable(key.dims, Deferred(passed)) - 1)
    if not isinstance(grouper, UniqueGrouper) or grouper.labels is not None:
        return None
    found = xr.Dataset(
        {"low": (1.0 * values).min(), "high": (1.0 * values).max(), "part": ((1.0 * values) % 1).max()}
    ).compute()
    if found.part != 0 or found.high - found.low >= _MAX_CLASSES:
        return None
    low, count = int(found.low), int(found.high - found.low) + 1
    held = np.flatnonzero(_cells_in([Grouping(xr.Variable([name], np.arange(count)), values - low)]).values)
    return Grouping(xr.Variable([name], (held + low).astype(key.dtype), key.attrs), _numbered(values - low, held))


def _numbered(codes: xr.Variable, held: Any) -> xr.Variable:
    """Closes the gaps between classes."""
    starts = np.flatnonzero(np.diff(held) > 1) + 1
    skipped = [node_of((codes >= held[each]) * (held[each] - held[each - 1] - 1)) for each in starts]
    return codes - xr.Variable(codes.dims, Deferred(cellwise.balanced(np.add, skipped))) if skipped else codes


def _keys(groupings: list[Grouping], sizes: Mapping[Any, int]) -> dict[Hashable, Key]:
    return {
        each.name: Key(node_of(each.codes.set_dims(dict(sizes))), each.labels.size, each.period) for each in groupings
    }


def _cells_in(groupings: list[Grouping]) -> xr.Variable:
    sizes = {name: length for each in groupings for name, length in each.codes.sizes.items()}
    keys = _keys(groupings, sizes)
    node = graph.reduced("count", [next(iter(keys.values())).codes], range(len(sizes)), int, list(keys.values()))
    counts = xr.Variable(list(keys), Deferred(node))
    if len(groupings) == 1 and not isinstance((codes := groupings[0].codes).data, Deferred):
        return counts.copy(data=np.bincount(codes.values[codes.values >= 0], minlength=counts.size))
    return counts


def are_xarrays(groups: Any) -> bool:
    """Whether they are groups whose keys are in memory, and no windows or weights."""
    return isinstance(groups, GroupBy)


def dimensions_of(groups: Any) -> frozenset[Any]:
    return frozenset(name for grouping in of_xarray(groups) for name in grouping.codes.dims)


def keeps_steps(groups: Any, name: str, arguments: Sequence[Any], options: dict[str, Any]) -> bool:
    """Whether a reduction of groups in time does not name `time`. xarray keeps it, where a job would pool it anyway."""
    options = dict(zip(("q", "dim") if name == "quantile" else ("dim",), arguments, strict=False)) | options
    if (dim := options.get("dim")) is None or dim is ... or not isinstance(groups, GroupBy):
        return False
    return "time" in dimensions_of(groups) and "time" not in ([dim] if isinstance(dim, str) else dim)


def reduced(
    x: Any,
    groupings: list[Grouping],
    name: str,
    arguments: Sequence[Any],
    options: dict[str, Any],
    reduce: Callable[..., Any] = reduced_variable,
) -> Any:
    if name in ("first", "last") and (arguments or any(each.labels.size >= each.codes.size for each in groupings)):
        return NotImplemented
    options = dict(zip(("q", "dim") if name == "quantile" else ("dim",), arguments, strict=False)) | options
    grouped, dim = list(dict.fromkeys(name for each in groupings for name in each.codes.dims)), options.pop("dim", None)
    dims = grouped if dim is None else list(x.dims) if dim is ... else [dim] if isinstance(dim, str) else list(dim)
    arrays = dict(x.data_vars) if isinstance(x, xr.Dataset) else {x.name: x}
    for each in groupings if isinstance(x, xr.Dataset) else ():
        arrays.pop(each.name, None)
    if not {*grouped} <= {*dims} <= {*x.dims} or not all({*grouped} <= {*each.dims} for each in arrays.values()):
        return NotImplemented
    if any(each.name in x.dims and each.name not in dims for each in groupings):
        return NotImplemented
    has_cells, keeps = _cells_in(groupings) > 0, options.get("keep_attrs") is not False
    coords = {key: each.variable for key, each in x.coords.items() if {*dims}.isdisjoint(each.dims)}
    coords |= {each.name: each.labels for each in groupings}
    if name == "quantile":
        options["q"] = np.asarray(options["q"], float)
        coords["quantile"] = xr.Variable(["quantile"] * options["q"].ndim, options["q"])
    found = {}
    for key, array in arrays.items():
        pooled = [each for each in array.dims if each in dims]
        own = reduce(name, array.variable, pooled, _keys(groupings, array.sizes), options)
        if own is NotImplemented:
            return own
        if isinstance(has_cells.data, Deferred) or not has_cells.all():
            own = own.where(has_cells)
        places = {dim: axis for axis, dim in enumerate(array.dims)}
        places |= {each.name: places[each.codes.dims[0]] for each in groupings if each.codes.ndim == 1}
        order = (
            [*(each.name for each in groupings), ...]
            if isinstance(x, xr.Dataset)
            else sorted(own.dims, key=lambda dim: places.get(dim, array.ndim + (dim != "quantile")))
        )
        found[key] = xr.Variable((own := own.transpose(*order)).dims, own.data, array.attrs if keeps else {})
    if isinstance(x, xr.Dataset):
        return xr.Dataset(found, coords, x.attrs if keeps else {})
    return xr.DataArray(found[x.name], coords, name=x.name)
