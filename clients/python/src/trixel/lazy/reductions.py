"""numpy's reductions and scans, and the sums that differences and products come to."""

import re
from collections.abc import Sequence
from functools import partial, reduce
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from trixel.lazy import graph
from trixel.lazy.cellwise import astype, balanced, cellwise, is_ever_nan, node_of, where
from trixel.lazy.graph import Cellwise, Key, Local, Node, Scanned, along
from trixel.lazy.moves import indexed, moved, shifted
from trixel.query.aggregates import METHODS

# A job has 64 running values, and 64 joins.
MAX_TERMS = 61
_MAX_TERMS_OF_A_SPREAD = 8
OF_TERMS = ("count", "sum", "mean", "min", "max", "var", "std")
_LARGEST = float(np.finfo(float).max)


def reduction(name: str, x: Node, axis: Any = None, *, keys: Sequence[Key] = (), **options: Any) -> Any:
    """By numpy's name, such as `nanmean`, or `count`."""
    function, skips = name.removeprefix("nan"), name.startswith("nan") or name == "count"
    axes = tuple(range(len(x.shape))) if axis is None else normalize_axis_tuple(axis, len(x.shape))
    options = {key: value for key, value in options.items() if value is not None and value is not False}
    wanted = options.pop("dtype", None)
    is_known = options.keys() <= {"ddof", "q", "method"} and options.get("method", "linear") in METHODS
    if not is_known or x.dtype.kind not in "biuf" or not x.size or (function.startswith("arg") and len(axes) != 1):
        return NotImplemented
    if function in ("any", "all"):
        return reduction("max" if function == "any" else "min", astype(x, bool), axes, keys=keys)
    if function == "sum" and (gappy := _without_zeros_for_nan(x)):
        x, skips = gappy, True
    sample = (
        0 if function == "count" else getattr(np, function)(np.zeros(1, x.dtype), *[0.5] * (function == "quantile"))
    )
    dtype = wanted or np.asarray(sample).dtype
    if function == "median":
        function, options = "quantile", {"q": 0.5}
    result = _unrolled(function, x, axes, dtype, **options) if not keys else None
    result = result or graph.reduced(function, [x], axes, dtype, keys, **options)
    if skips or not is_ever_nan(x):
        return result
    gaps = cellwise(np.isnan, x)
    instead = graph.reduced("argmax", [gaps], axes, dtype) if function.startswith("arg") else np.nan
    return where(reduction("any", gaps, axes, keys=keys), instead, result)


def _without_zeros_for_nan(x: Node) -> Node | None:
    """xarray's sum puts zeros in the gaps first."""
    match x:
        case Cellwise(function=np.where, arguments=[Cellwise(function=np.isnan) as test, Local() as zero, value]):
            return value if test.arguments[0] is value and not zero.values.any() else None
    return None


def _unrolled(function: str, x: Node, axes: tuple[int, ...], dtype: Any, ddof: float = 0, **_: Any) -> Node | None:
    """A reduction of short windows is a formula of shifted views."""
    steps = graph.walk(x, into=lambda each: isinstance(each, Cellwise))
    spans = [{*graph.varying(own)} for each in steps if isinstance(each, graph.View) for own in each.index]
    lengths = [x.shape[axis] for axis in axes]
    is_sliding = axes and all(any(axis in each and each - {*axes} for each in spans) for axis in axes)
    most = _MAX_TERMS_OF_A_SPREAD if function in ("var", "std") and len(axes) == 1 else MAX_TERMS
    if not is_sliding or np.prod(lengths) > most or function not in OF_TERMS:
        return None
    return astype(of_terms(function, terms_along(x, axes), ddof), dtype)


def terms_along(x: Node, axes: Sequence[int]) -> list[Node]:
    picks = (dict(zip(axes, each, strict=True)) for each in np.ndindex(*(x.shape[axis] for axis in axes)))
    return [indexed(x, tuple(pick.get(axis, slice(None)) for axis in range(len(x.shape)))) for pick in picks]


def of_terms(function: str, terms: Sequence[Node], ddof: float = 0, *, skips: bool = True) -> Node:
    """A reduction of a few arrays, cell by cell."""

    def combined(by: Any, terms: Sequence[Node], neutral: float = 0) -> Node:
        known = [where(cellwise(np.isnan, x), neutral, x) if skips and is_ever_nan(x) else x for x in terms]
        return balanced(by, [astype(each, float) for each in known])

    count: Any = len(terms)
    if function == "count" or (skips and any(map(is_ever_nan, terms))):
        count = cellwise(np.subtract, count, combined(np.add, [cellwise(np.isnan, each) for each in terms]))
    if function in ("min", "max"):
        found = combined(np.minimum, terms, _LARGEST) if function == "min" else combined(np.maximum, terms, -_LARGEST)
        result: Node = where(cellwise(np.greater, count, 0), found, np.nan)
        return result
    result = count if function == "count" else combined(np.add, terms)
    if function in ("mean", "var", "std"):
        result = cellwise(np.divide, result, count)
    if function in ("var", "std"):
        squares = combined(np.add, [cellwise(np.square, cellwise(np.subtract, each, result)) for each in terms])
        variance = cellwise(np.divide, squares, cellwise(np.subtract, count, ddof))
        result = where(cellwise(np.greater, count, ddof), variance, np.nan)
    return cellwise(np.sqrt, result) if function == "std" else result


def paired(function: str, y: Node, x: Node, axes: Sequence[int], keys: Sequence[Key] = (), ddof: float = 1) -> Node:
    """The `slope`, `cov` or `corr` of the pairs in which neither is NaN; or the `mean` with `x` as its weights."""
    options = {"ddof": ddof} if function == "cov" else {}
    return graph.reduced(function, [astype(y, float), astype(x, float)], axes, float, keys, **options)


def ends(name: str, x: Node, axis: Any, *, keys: Sequence[Key] = ()) -> Any:
    """`nanfirst` or `nanlast`."""
    if x.dtype.kind != "f" or len(axes := normalize_axis_tuple(axis, len(x.shape))) != 1:
        return NotImplemented
    positions = graph.local(graph.identity(x.shape)[axes[0]])
    return graph.reduced("at_min" if name == "nanfirst" else "at_max", [x, positions], axes, x.dtype, keys)


def product(name: str, x: Node, axis: Any = None, dtype: Any = None, out: None = None) -> Any:
    """The last of the running products."""
    axes = tuple(range(len(x.shape))) if axis is None else normalize_axis_tuple(axis, len(x.shape))
    if not x.size or x.dtype.kind not in "biuf":
        return NotImplemented
    for each in sorted(axes, reverse=True):
        if x.shape[each] > MAX_TERMS:
            x = indexed(scan(name.replace("prod", "cumprod"), x, each, dtype), (*[slice(None)] * each, -1))
        else:
            x = astype(x, dtype or np.prod(np.zeros(0, x.dtype)).dtype)
            x = where(cellwise(np.isnan, x), 1, x) if name == "nanprod" else x
            x = balanced(np.multiply, [indexed(x, (*[slice(None)] * each, place)) for place in range(x.shape[each])])
    return x


def quantiles(name: str, x: Node, q: Any, axis: Any = None, **options: Any) -> Any:
    found = [reduction(name, x, axis, q=each, **options) for each in np.ravel(q).tolist()]
    if np.ndim(q) > 1 or not found or found[0] is NotImplemented:
        return NotImplemented
    if not np.ndim(q):
        return found[0]
    place = along(np.arange(len(found)), 0, len(found[0].shape) + 1)
    result = graph.broadcast(found[0], (len(found), *found[0].shape))
    for number, each in list(enumerate(found))[1:]:
        result = where(place == number, each, result)
    return result


def scan(name: str, x: Node, axis: Any = None, dtype: Any = None) -> Any:
    """By numpy's name, such as `nancumsum`, or by another of `graph.SCANS`."""
    if axis is None or x.dtype.kind not in "biuf":
        return NotImplemented
    function, dtype = name.removeprefix("nan"), np.cumsum(np.zeros(0, x.dtype), dtype=dtype).dtype
    if name != function and is_ever_nan(x):
        x = where(cellwise(np.isnan, x), graph.SCANS[function][1], x)
    return Scanned(x.shape, dtype, (astype(x, dtype),), function, normalize_axis_index(axis, len(x.shape)))


def gradient(x: Node, *spacing: Any, axis: Any = None, edge_order: int = 1) -> Any:
    if not isinstance(axis, int) or edge_order != 1 or len(spacing) != 1 or np.ndim(spacing[0]) != 1:
        return NotImplemented
    axis = normalize_axis_index(axis, len(x.shape))
    positions, total = np.arange(x.shape[axis]), []
    # Of three neighbours, just one has each remainder, so numpy itself gives their weights.
    weights = np.array([np.gradient((positions % 3 == each) * 1.0, spacing[0]) for each in range(3)])
    for offset in (-1, 0, 1):
        weight = along(weights[(positions + offset) % 3, positions], axis, len(x.shape))
        term = cellwise(np.multiply, shifted(x, -offset, axis, 0.0), weight)
        total.append(term if offset or np.ptp(np.diff(spacing[0])) else where(weight != 0, term, 0.0))
    return balanced(np.add, total)


def einsum(subscripts: str, *operands: Any, **_: Any) -> Any:
    if not (parts := re.fullmatch(r"((?:\.\.\.[a-z]*,?)+)->\.\.\.([a-z]*)", subscripts)):
        return NotImplemented
    inputs, output = [each[3:] for each in parts[1].split(",")], parts[2]
    letters = [*output, *sorted({*"".join(inputs)} - {*output})]
    factors = []
    for own, x in zip(inputs, map(node_of, operands), strict=True):
        x = indexed(x, (..., *[None] * (len(letters) - len(own))))
        order = [*own, *(each for each in letters if each not in own)]
        places = [letters.index(each) - len(letters) for each in order]
        factors.append(moved(x, np.moveaxis, range(-len(letters), 0), places))
    product = reduce(partial(cellwise, np.multiply), factors)
    return reduction("any" if product.dtype == bool else "sum", product, tuple(range(len(output) - len(letters), 0)))
