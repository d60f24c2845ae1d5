"""numpy's functions that only move values. Each is a `take`, or a choice between a few."""

import operator
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from trixel.errors import Refused
from trixel.lazy import graph, joining
from trixel.lazy.cellwise import astype, node_of, where
from trixel.lazy.graph import UNUSED, Node, Opaque, Values, along, take, take_along
from trixel.lazy.places import reads_cells

_MAX_MASKED_PARTS = 4
# Of those that each fill one place, as the models of an ensemble do. Each is a join, and a job has 64.
_MAX_STACKED_PARTS = 24


class LazyMaskError(Refused, NotImplementedError):
    """The result's shape would depend on values that have not been computed."""


def moved(x: Node, function: Callable[..., Any], *others: Any, **options: Any) -> Node:
    """For a function that only moves values: what it does to each axis's positions."""
    positions = [function(np.broadcast_to(each, x.shape), *others, **options) for each in graph.identity(x.shape)]
    shape = function(np.broadcast_to(0, x.shape), *others, **options).shape
    return take(x, tuple(graph.local(each).values for each in positions), shape)


def indexed(x: Node, key: tuple[Any, ...]) -> Node:
    if any(isinstance(each, Node) for each in key):
        return _by_lazy_positions(x, key)
    key = tuple(np.asarray(each) if isinstance(each, list) else each for each in key)
    if not any(np.ndim(each) for each in key):
        return moved(x, operator.getitem, (*key, ...) if ... not in key else key)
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
        raise LazyMaskError(
            "BAD_JOB",
            "A chunked mask must be computed before it can select. If these values come from a function such as"
            " xr.where, wrap them in tx.Array(...) first.",
        )

    def picked(values: Values, *positions: Values) -> Any:
        rest = iter(positions)
        return values[tuple(next(rest) if isinstance(each, Node) else each for each in key)]

    blanks = [np.broadcast_to(0, each.shape) for each in lazy]
    return Opaque(picked(np.broadcast_to(False, x.shape), *blanks).shape, x.dtype, (x, *lazy), picked)


def reshape(x: Node, shape: Any, order: str = "C", **_: Any) -> Any:
    lengths = list(np.atleast_1d(shape).tolist())
    if order != "C" or not x.size:
        return NotImplemented
    if -1 in lengths:
        lengths[lengths.index(-1)] = x.size // -int(np.prod(lengths))
    if np.prod(lengths) != x.size:
        raise ValueError(f"cannot reshape array of size {x.size} into shape {shape}")
    # Runs of axes that hold the same cells before and after are counted on their own, and so stay compact.
    index, own, new, old = list[Values](), graph.identity(tuple(lengths)), 0, 0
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


def concatenate(arrays: Sequence[Any], axis: int = 0, **options: Any) -> Any:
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
    is_a_stack = len(parts) == shape[axis] and all(map(reads_cells, parts))
    if len(parts) > (_MAX_STACKED_PARTS if is_a_stack else _MAX_MASKED_PARTS):
        with graph.named("concat of so many parts"):
            return Opaque(tuple(shape), dtype, tuple(parts), lambda *values: np.concatenate(values, axis))
    result, positions = None, np.arange(shape[axis])
    for part in parts:
        inside = (positions >= 0) & (positions < part.shape[axis])
        placed = take_along(part, np.where(inside, positions, UNUSED), axis)
        result = placed if result is None else where(along(inside, axis, len(shape)), placed, result)
        positions = positions - part.shape[axis]
    return result


def stack(arrays: Sequence[Any], axis: int = 0, **options: Any) -> Any:
    return concatenate([moved(node_of(each), np.expand_dims, axis) for each in arrays], axis, **options)


def shifted(x: Node, offset: int, axis: int, fill: Any = np.nan, length: int | None = None) -> Node:
    positions = np.arange(x.shape[axis] if length is None else length) - offset
    inside = (positions >= 0) & (positions < x.shape[axis])
    taken = take_along(x, np.where(inside, positions, UNUSED), axis)
    result: Node = where(along(inside, axis, len(x.shape)), taken, fill)
    return result


def pad(x: Node, pad_width: Any, mode: str = "constant", constant_values: Any = 0, **options: Any) -> Any:
    if mode not in ("constant", "edge", "wrap", "reflect", "symmetric") or any(options.values()):
        return NotImplemented
    widths, fills = (np.broadcast_to(each, (len(x.shape), 2)) for each in (pad_width, constant_values))
    for axis, (before, after) in enumerate(widths.tolist()):
        length = before + x.shape[axis] + after
        if mode != "constant":
            x = take_along(x, np.pad(np.arange(x.shape[axis]), (before, after), mode), axis)  # type: ignore[call-overload]
        elif before or after:
            ends = np.where(np.arange(length) < before, *fills[axis].astype(x.dtype))
            is_even = np.array_equal(fills[axis, 0], fills[axis, 1], equal_nan=x.dtype.kind == "f")
            x = shifted(x, before, axis, ends[:1].reshape(()) if is_even else along(ends, axis, len(x.shape)), length)
    return x


def windows(x: Node, lengths: Any, axes: Any) -> Node:
    axes = range(len(x.shape)) if axes is None else normalize_axis_tuple(axes, len(x.shape), allow_duplicate=True)
    shape = np.lib.stride_tricks.sliding_window_view(np.broadcast_to(0, x.shape), lengths, tuple(axes)).shape
    index = list(graph.identity(shape))
    for place, axis in enumerate(axes):
        index[axis] = index[axis] + index[len(x.shape) + place]
    return take(x, tuple(index[: len(x.shape)]), shape)
