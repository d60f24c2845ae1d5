"""numpy's functions, in the few steps of a graph. One that gives `NotImplemented` leaves that use to numpy."""

import operator
import re
import warnings
from collections.abc import Callable, Sequence
from functools import partial, reduce
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from trixel.lazy import graph, joining
from trixel.lazy.graph import UNUSED, Cellwise, Key, Local, Node, Opaque, Scanned, Values, along, cast, take, take_along
from trixel.query.aggregates import METHODS

_MAX_MASKED_PARTS = 4
_MAX_CHOICES = 200
_MAX_WINDOW = 61


def node_of(value: Any) -> Node:
    if isinstance(value, Node):
        return value
    if hasattr(value, "chunks"):
        return Opaque(value.shape, value.dtype, (), partial(np.asarray, value))
    return graph.local(value)


def cellwise(function: Callable[..., Any], *operands: Any) -> Node:
    samples = [each if np.isscalar(each) else np.zeros(0, node_of(each).dtype) for each in operands]
    return graph.cellwise(function, function(*samples).dtype, list(map(node_of, operands)))


def astype(x: Node, dtype: Any, **_: Any) -> Node:
    dtype = np.zeros(0, x.dtype).astype(dtype).dtype
    return x if x.dtype == dtype else graph.cellwise(cast, dtype, [x])


def where(condition: Any, *choices: Any) -> Any:
    if not choices:
        return NotImplemented
    result, test = cellwise(np.where, condition, *choices), node_of(condition)
    if isinstance(test, Local) and (test.values.all() or not test.values.any()):
        return graph.broadcast(astype(node_of(choices[not test.values.all()]), result.dtype), result.shape)
    return result


def _in_blank(x: Node, function: Callable[..., Any], *others: Any, **options: Any) -> Node:
    """For a function that only moves values: what it does to each axis's positions."""
    positions = [function(np.broadcast_to(each, x.shape), *others, **options) for each in graph.identity(x.shape)]
    shape = function(np.broadcast_to(0, x.shape), *others, **options).shape
    return take(x, tuple(graph.local(each).values for each in positions), shape)


def indexed(x: Node, key: tuple[Any, ...]) -> Node:
    if any(isinstance(each, Node) for each in key):
        return _by_lazy_positions(x, key)
    key = tuple(np.asarray(each) if isinstance(each, list) else each for each in key)
    if not any(np.ndim(each) for each in key):
        return _in_blank(x, operator.getitem, (*key, ...) if ... not in key else key)
    key = tuple(part for each in key for part in (np.nonzero(each) if _is_mask(each) else [each]))
    arrays = [place for place, each in enumerate(key) if not (each is None or each is ... or isinstance(each, slice))]
    # As numpy has it: the arrays' axes stand in their place if they are adjacent, and otherwise first.
    kept = indexed(x, tuple(slice(None) if place in arrays else each for place, each in enumerate(key)))
    extra = len(kept.shape) - len(key)
    axes = [place + extra * any(each is ... for each in key[:place]) for place in arrays]
    picked = np.broadcast_shapes(*(np.shape(key[place]) for place in arrays))
    first = axes[0] if arrays == list(range(arrays[0], arrays[-1] + 1)) else 0
    others = [axis for axis in range(len(kept.shape)) if axis not in axes]
    lengths = [kept.shape[axis] for axis in others]
    shape = (*lengths[:first], *picked, *lengths[first:])
    own = graph.identity(shape)
    index = dict(zip(others, (*own[:first], *own[first + len(picked) :]), strict=True))
    for axis, place in zip(axes, arrays, strict=True):
        positions = np.arange(kept.shape[axis])[key[place]]
        before = first + len(picked) - positions.ndim
        index[axis] = positions.reshape((1,) * before + positions.shape + (1,) * (len(lengths) - first))
    return take(kept, tuple(index[axis] for axis in sorted(index)), shape)


def _is_mask(key: Any) -> bool:
    return isinstance(key, np.ndarray) and key.dtype == bool


def _by_lazy_positions(x: Node, key: tuple[Any, ...]) -> Node:
    lazy = [each for each in key if isinstance(each, Node)]
    if any(each.dtype == bool for each in lazy):
        raise NotImplementedError("A chunked mask must be computed before it can select.")

    def picked(values: Values, *positions: Values) -> Any:
        rest = iter(positions)
        return values[tuple(next(rest) if isinstance(each, Node) else each for each in key)]

    blanks = [np.broadcast_to(0, each.shape) for each in lazy]
    return Opaque(picked(np.broadcast_to(False, x.shape), *blanks).shape, x.dtype, (x, *lazy), picked)


def _reshape(x: Node, shape: Any, order: str = "C", **_: Any) -> Any:
    lengths = list(np.atleast_1d(shape).tolist())
    if order != "C" or not x.size:
        return NotImplemented
    if -1 in lengths:
        lengths[lengths.index(-1)] = x.size // -int(np.prod(lengths))
    if np.prod(lengths) != x.size:
        raise ValueError(f"cannot reshape array of size {x.size} into shape {shape}")
    # Runs of axes that hold the same cells before and after are counted on their own, and so stay compact.
    index, own, new, old = [], graph.identity(tuple(lengths)), 0, 0
    while old < len(x.shape):
        before, after, count = [x.shape[old]], 1, np.zeros((1,) * len(lengths), np.intp)
        while after != np.prod(before):
            if after < np.prod(before):
                after, count, new = after * lengths[new], count * lengths[new] + own[new], new + 1
            else:
                before.append(x.shape[old + len(before)])
        index += map(np.asarray, np.unravel_index(count, before))
        old += len(before)
    return take(x, tuple(index), tuple(lengths))


def _concatenate(arrays: Sequence[Any], axis: int = 0, **options: Any) -> Any:
    if axis is None or options:
        return NotImplemented
    parts = list(map(node_of, arrays))
    dtype, axis = np.result_type(*(each.dtype for each in parts)), normalize_axis_index(axis, len(parts[0].shape))
    blanks = [np.zeros((*each.shape[:axis], 0, *each.shape[axis + 1 :])) for each in parts]
    shape = list(np.concatenate(blanks, axis).shape)
    shape[axis] = sum(each.shape[axis] for each in parts)
    parts = [astype(each, dtype) for each in parts if each.shape[axis]] or parts[:1]
    if joined := joining.joined(parts, axis):
        return joined
    if len(parts) > _MAX_MASKED_PARTS:
        return Opaque(tuple(shape), dtype, tuple(parts), lambda *values: np.concatenate(values, axis))
    result, positions = None, np.arange(shape[axis])
    for part in parts:
        inside = (positions >= 0) & (positions < part.shape[axis])
        placed = take_along(part, np.where(inside, positions, UNUSED), axis)
        result = placed if result is None else where(along(inside, axis, len(shape)), placed, result)
        positions = positions - part.shape[axis]
    return result


def _stack(arrays: Sequence[Any], axis: int = 0, **options: Any) -> Any:
    return _concatenate([_in_blank(node_of(each), np.expand_dims, axis) for each in arrays], axis, **options)


def shifted(x: Node, offset: int, axis: int, fill: Any = np.nan, length: int | None = None) -> Node:
    positions = np.arange(x.shape[axis] if length is None else length) - offset
    inside = (positions >= 0) & (positions < x.shape[axis])
    moved = take_along(x, np.where(inside, positions, UNUSED), axis)
    result: Node = where(along(inside, axis, len(x.shape)), moved, fill)
    return result


def _pad(x: Node, pad_width: Any, mode: str = "constant", constant_values: Any = 0, **options: Any) -> Any:
    if mode not in ("constant", "edge", "wrap", "reflect", "symmetric") or any(options.values()):
        return NotImplemented
    widths, fills = (np.broadcast_to(each, (len(x.shape), 2)) for each in (pad_width, constant_values))
    for axis, (before, after) in enumerate(widths.tolist()):
        length = before + x.shape[axis] + after
        if mode != "constant":
            x = take_along(x, np.pad(np.arange(x.shape[axis]), (before, after), mode), axis)  # type: ignore[call-overload]
        elif before or after:
            ends = np.where(np.arange(length) < before, *fills[axis].astype(x.dtype))
            is_even = np.array_equal(*fills[axis], equal_nan=x.dtype.kind == "f")
            x = shifted(x, before, axis, ends[:1].reshape(()) if is_even else along(ends, axis, len(x.shape)), length)
    return x


def _full_like(x: Node, fill_value: Any, dtype: Any = None, shape: Any = None, **_: Any) -> Node:
    value = astype(node_of(fill_value), x.dtype if dtype is None else dtype)
    return graph.broadcast(value, x.shape if shape is None else np.broadcast_shapes(shape))


def _clip(x: Node, low: Any = None, high: Any = None, **options: Any) -> Any:
    low, high = options.get("min", options.get("a_min", low)), options.get("max", options.get("a_max", high))
    x = x if low is None else cellwise(np.maximum, x, low)
    return x if high is None else cellwise(np.minimum, x, high)


def _round(x: Node, decimals: int = 0, out: None = None) -> Any:
    if x.dtype.kind != "f" or decimals < 0:
        return graph.cellwise(partial(np.round, decimals=decimals), x.dtype, [x])
    scale = 10.0**decimals
    return cellwise(np.divide, cellwise(np.rint, cellwise(np.multiply, x, scale)), scale)


def balanced(function: Callable[..., Any], terms: Sequence[Node]) -> Node:
    half = len(terms) // 2
    return cellwise(function, balanced(function, terms[:half]), balanced(function, terms[half:])) if half else terms[0]


def _isin(x: Any, choices: Any, **options: Any) -> Any:
    if options or isinstance(choices, Node) or not 0 < np.size(choices) <= _MAX_CHOICES:
        return NotImplemented
    return balanced(np.logical_or, [cellwise(np.equal, x, each) for each in np.ravel(choices)])


def _gradient(x: Node, *spacing: Any, axis: Any = None, edge_order: int = 1) -> Any:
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


def _einsum(subscripts: str, *operands: Any, **_: Any) -> Any:
    if not (parts := re.fullmatch(r"((?:\.\.\.[a-z]*,?)+)->\.\.\.([a-z]*)", subscripts)):
        return NotImplemented
    inputs, output = [each[3:] for each in parts[1].split(",")], parts[2]
    letters = [*output, *sorted({*"".join(inputs)} - {*output})]
    factors = []
    for own, x in zip(inputs, map(node_of, operands), strict=True):
        x = indexed(x, (..., *[None] * (len(letters) - len(own))))
        order = [*own, *(each for each in letters if each not in own)]
        places = [letters.index(each) - len(letters) for each in order]
        factors.append(_in_blank(x, np.moveaxis, range(-len(letters), 0), places))
    product = reduce(partial(cellwise, np.multiply), factors)
    return reduction("any" if product.dtype == bool else "sum", product, tuple(range(len(output) - len(letters), 0)))


def is_ever_nan(x: Node) -> bool:
    """Short of an infinity."""
    match x:
        case _ if x.dtype.kind != "f":
            return False
        case Local():
            return not np.isfinite(x.values).all()
        case Cellwise(function=np.where, arguments=[Cellwise(arguments=[Cellwise() as test]) as known, value, other]):
            is_filled = (known.function, test.function, test.arguments[0]) == (np.logical_not, np.isnan, value)
            return not is_filled or is_ever_nan(other)
        case Cellwise(function=graph.cast | np.multiply | np.add | np.subtract):
            return any(map(is_ever_nan, x.arguments))
    return True


def _without_zeros_for_nan(x: Node) -> Node | None:
    """xarray's sum puts zeros in the gaps first."""
    match x:
        case Cellwise(function=np.where, arguments=[Cellwise(function=np.isnan) as test, Local() as zero, value]):
            return value if test.arguments[0] is value and not zero.values.any() else None
    return None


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
    with warnings.catch_warnings(action="ignore"):
        sample = 0 if function == "count" else getattr(np, function)(np.zeros(1, x.dtype), **options)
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


def _unrolled(function: str, x: Node, axes: tuple[int, ...], dtype: Any, ddof: float = 0, **_: Any) -> Node | None:
    """A reduction of short windows is a formula of shifted views."""
    steps = graph.walk(x, into=lambda each: isinstance(each, Cellwise))
    spans = [{*graph.varying(own)} for each in steps if isinstance(each, graph.View) for own in each.index]
    lengths = [x.shape[axis] for axis in axes]
    is_sliding = axes and all(any(axis in each and each - {*axes} for each in spans) for axis in axes)
    if (
        not is_sliding
        or np.prod(lengths) > _MAX_WINDOW
        or function not in ("count", "sum", "mean", "min", "max", "var", "std")
    ):
        return None
    picks = (dict(zip(axes, each, strict=True)) for each in np.ndindex(*lengths))
    terms = [indexed(x, tuple(pick.get(axis, slice(None)) for axis in range(len(x.shape)))) for pick in picks]
    if function in ("min", "max"):
        return balanced(np.fmin if function == "min" else np.fmax, terms)

    def total(terms: list[Node]) -> Node:
        known = [where(cellwise(np.isnan, each), 0, each) if is_ever_nan(each) else each for each in terms]
        return balanced(np.add, [astype(each, float) for each in known])

    count = total([cellwise(np.logical_not, cellwise(np.isnan, each)) for each in terms])
    result = count if function == "count" else total(terms)
    if function not in ("count", "sum"):
        result = cellwise(np.divide, result, count)
    if function in ("var", "std"):
        squares = total([cellwise(np.square, cellwise(np.subtract, each, result)) for each in terms])
        result = where(
            cellwise(np.greater, count, ddof), cellwise(np.divide, squares, cellwise(np.subtract, count, ddof)), np.nan
        )
    return astype(cellwise(np.sqrt, result) if function == "std" else result, dtype)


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


def _cumsum(name: str, x: Node, axis: Any = None, dtype: Any = None) -> Any:
    if axis is None or x.dtype.kind not in "biuf":
        return NotImplemented
    dtype = np.cumsum(np.zeros(0, x.dtype), dtype=dtype).dtype
    return Scanned(x.shape, dtype, (x,), name, normalize_axis_index(axis, len(x.shape)))


def generalized(function: Any, signature: str, operands: Sequence[Any], **options: Any) -> list[Node]:
    """The results of a generalized ufunc. Its function is given whole arrays."""
    inputs, outputs = (
        [re.findall(r"\w+", each) for each in re.findall(r"\(.*?\)", side)] for side in signature.split("->")
    )
    arguments, sizes, loops = tuple(map(node_of, operands)), {}, []
    for x, core in zip(arguments, inputs, strict=True):
        loops.append(x.shape[: len(x.shape) - len(core)])
        sizes |= dict(zip(core, x.shape[len(loops[-1]) :], strict=True))
    sizes |= options.get("output_sizes") or {}
    if options.get("vectorize"):
        function = np.vectorize(function, signature=signature)
    if (dtypes := options.get("output_dtypes")) is None:
        with warnings.catch_warnings(action="ignore"):
            cores = [
                np.ones([1] * len(loop) + list(x.shape[len(loop) :]), x.dtype)
                for x, loop in zip(arguments, loops, strict=True)
            ]
            samples = function(*cores)
        dtypes = [np.asarray(each).dtype for each in (samples if len(outputs) > 1 else [samples])]
    dtypes = dtypes if isinstance(dtypes, list | tuple) else [dtypes]

    def boxed(*values: Values) -> Values:
        (box := np.empty((), object))[()] = function(*values) if len(outputs) > 1 else [function(*values)]
        return box

    every = Opaque((), np.dtype(object), arguments, boxed, operation=graph.operation.get() or "apply_ufunc")
    shapes = [(*np.broadcast_shapes(*loops), *(sizes[name] for name in core)) for core in outputs]
    return [
        Opaque(
            shape,
            np.dtype(dtype),
            (every,),
            partial(lambda box, place: box[()][place], place=place),
            operation=every.operation,
        )
        for place, (shape, dtype) in enumerate(zip(shapes, dtypes, strict=True))
    ]


_REDUCTIONS = "sum mean min max var std median argmin argmax".split()
_MOVES = np.transpose, np.moveaxis, np.swapaxes, np.expand_dims, np.squeeze, np.flip, np.broadcast_to

BY_NUMPYS: dict[Any, Callable[..., Any]] = {
    **{getattr(np, name): partial(reduction, name) for each in _REDUCTIONS for name in (each, f"nan{each}")},
    **{getattr(np, name): partial(reduction, name) for name in ("any", "all")},
    **{getattr(np, name): partial(quantiles, name) for name in ("quantile", "nanquantile")},
    **{getattr(np, name): partial(_cumsum, name) for name in ("cumsum", "nancumsum")},
    **{each: partial(lambda f, x, *a, **k: _in_blank(x, f, *a, **k), each) for each in _MOVES},
    np.lib.stride_tricks.sliding_window_view: lambda x, window_shape, axis=None, **_: _windows(x, window_shape, axis),
    np.where: where,
    np.reshape: _reshape,
    np.ravel: lambda x: _reshape(x, -1),
    np.concatenate: _concatenate,
    np.stack: _stack,
    np.pad: _pad,
    np.full_like: _full_like,
    np.zeros_like: partial(_full_like, fill_value=0),
    np.empty_like: partial(_full_like, fill_value=0),
    np.ones_like: partial(_full_like, fill_value=1),
    np.clip: _clip,
    np.round: _round,
    np.around: _round,
    np.isin: _isin,
    np.gradient: _gradient,
    np.einsum: _einsum,
    np.shape: lambda x: x.shape,
    np.ndim: lambda x: len(x.shape),
    np.size: lambda x, axis=None: x.size if axis is None else x.shape[axis],
    np.iscomplexobj: lambda x: x.dtype.kind == "c",
    np.result_type: lambda *each: np.result_type(*(x.dtype if isinstance(x, Node) else x for x in each)),
}


def _windows(x: Node, lengths: Any, axes: Any) -> Node:
    axes = range(len(x.shape)) if axes is None else normalize_axis_tuple(axes, len(x.shape), allow_duplicate=True)
    shape = np.lib.stride_tricks.sliding_window_view(np.broadcast_to(0, x.shape), lengths, tuple(axes)).shape  # type: ignore[call-overload]
    index = list(graph.identity(shape))
    for place, axis in enumerate(axes):
        index[axis] = index[axis] + index[len(x.shape) + place]
    return take(x, tuple(index[: len(x.shape)]), shape)
