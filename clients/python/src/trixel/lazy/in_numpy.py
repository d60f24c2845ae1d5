"""The steps of a graph that are left to this machine."""

import math
import warnings
from collections import Counter
from collections.abc import Sequence
from typing import Any

import numpy as np

from trixel.lazy import graph
from trixel.lazy.graph import Cellwise, Index, Local, Node, Opaque, Reduced, Scanned, Values, View, Windowed


def picked(compact: Values, index: Index, ndim: int) -> Values:
    """As `graph.gathered`, with no copy if the index is a block."""
    axes = [graph.varying(each) for each in index]
    moving = [own[0] for own, length in zip(axes, compact.shape, strict=True) if len(own) == 1 and length > 1]
    if any(len(own) > 1 for own in axes) or len({*moving}) < len(moving):
        return graph.gathered(compact, index, ndim)
    for axis, each in enumerate(index):
        positions = each.ravel() if compact.shape[axis] > 1 else np.zeros(1, np.intp)
        is_run = positions[0] >= 0 and (np.diff(positions) == 1).all()
        compact = compact[(slice(None),) * axis + (slice(positions[0], positions[-1] + 1) if is_run else positions,)]
    compact = compact.squeeze().transpose(np.argsort(moving))
    lengths = dict(zip(sorted(moving), compact.shape, strict=True))
    return compact.reshape([lengths.get(axis, 1) for axis in range(ndim)])


def values_of(roots: Sequence[Node], known: dict[Node, Values]) -> list[Values]:
    """An array is let go after its last use."""
    needed = list(graph.walk(*roots, into=lambda each: each not in known and bool(each.size)))
    uses = Counter([*roots, *(each for node in needed if node not in known for each in node.inputs)])
    waiting = list(roots)
    while waiting:
        node = waiting[-1]
        if node in known or not node.size:
            known.setdefault(waiting.pop(), np.zeros(0 if node.size else node.shape, node.dtype))
        elif absent := [each for each in node.inputs if each not in known]:
            waiting += absent
        else:
            with np.errstate(all="ignore"):
                known[node] = np.asarray(_step(node, [known[each] for each in node.inputs]), node.dtype)
            uses.subtract(node.inputs)
            for each in {each for each in node.inputs if not uses[each]}:
                known[each] = np.zeros(0)
    return [_whole(known[each], each) for each in roots]


def _whole(compact: Values, node: Node) -> Values:
    is_own = compact.shape == node.shape and compact.flags.writeable and not isinstance(node, Local | View)
    return compact if is_own else np.array(np.broadcast_to(compact, node.shape))


def _step(node: Node, inputs: list[Values]) -> Any:
    match node:
        case Local():
            return node.values
        case View():
            return picked(inputs[0], node.index, len(node.shape))
        case Cellwise():
            return node.function(*inputs)
        case Opaque():
            return node.function(
                *(np.array(np.broadcast_to(*each)) for each in zip(inputs, (x.shape for x in node.inputs), strict=True))
            )
        case Scanned():
            parts = np.split(np.broadcast_to(inputs[0], node.shape), node.restarts, node.axis)
            return np.concatenate([_scanned(node, each) for each in parts], node.axis)
        case Windowed():
            return _windowed(node, np.moveaxis(np.broadcast_to(inputs[0], node.shape), node.axis, 0))
        case Reduced():
            with warnings.catch_warnings(action="ignore", category=RuntimeWarning):
                if node.function == "mean" and len(node.arguments) == 2:
                    x, weights = (np.broadcast_to(each, node.arguments[0].shape) for each in inputs)
                    total = np.where(np.isnan(x), 0, weights).sum(node.axes)
                    return np.where(total == 0, np.nan, np.nansum(x * weights, node.axes) / total)
                if node.function == "slope":
                    y, x = (each - np.nanmean(each, node.axes, keepdims=True) for each in np.broadcast_arrays(*inputs))
                    return np.nansum(x * y, node.axes) / np.nansum(x * x, node.axes)
                return _reduced(
                    node, np.broadcast_to(inputs[0], node.arguments[0].shape), inputs[len(node.arguments) :]
                )
    raise AssertionError(node)


def _scanned(node: Scanned, values: Values) -> Any:
    if isinstance(function := graph.SCANS[node.function][0], np.ufunc):
        return function.accumulate(values, node.axis, node.dtype)
    last = np.where(np.isnan(values), 0, graph.identity(values.shape)[node.axis])
    return np.take_along_axis(values, np.maximum.accumulate(last, node.axis), node.axis)


def _windowed(node: Windowed, values: Values) -> Any:
    is_total, length = node.function in ("sum", "count"), len(values)
    values = (
        ~np.isnan(values) if node.function == "count" else np.where(np.isnan(values), 0, values) if is_total else values
    )
    result = np.full(values.shape, 0 if is_total else np.nan, float)
    for offset in range(-min(node.before, length), min(node.after, length) + 1):
        target = result[max(0, -offset) : length - max(0, offset)]
        (np.add if is_total else getattr(np, f"f{node.function}"))(
            target, values[max(0, offset) :][: len(target)], out=target
        )
    return np.moveaxis(result, 0, node.axis)


def _reduced(node: Reduced, values: Values, keys: list[Values]) -> Any:
    def pooled(rows: Values) -> Any:
        if node.function == "count":
            return np.count_nonzero(~np.isnan(rows), axis=-1)
        if node.function in ("at_min", "at_max"):
            # Its second argument is each value's position.
            ordered = rows if node.function == "at_min" else rows[..., ::-1]
            return np.take_along_axis(ordered, np.isnan(ordered).argmin(-1, keepdims=True), -1)[..., 0]
        if "empty" in node.options:
            return getattr(np, f"nan{node.function}")(np.where(np.isnan(rows).all(-1, keepdims=True), 0, rows), axis=-1)
        rows = rows.astype(float) if node.function == "quantile" else rows
        return getattr(np, f"nan{node.function}")(rows, axis=-1, **node.options)

    lengths = [length if axis in node.axes else 1 for axis, length in enumerate(values.shape)]
    rows = values.transpose(*node.kept, *node.axes).reshape(*node.shape[: len(node.kept)], -1)
    if not keys:
        return pooled(rows)
    codes = np.zeros(math.prod(lengths))
    for own, key in zip(keys, node.keys, strict=True):
        own = np.broadcast_to(own, lengths).ravel()
        codes = np.where((own >= 0) & (own < key.groups) & (own % 1 == 0), codes * key.groups + own, np.nan)
    order = np.argsort(codes, kind="stable")[: np.count_nonzero(~np.isnan(codes))]
    result = np.zeros((*rows.shape[:-1], math.prod(key.groups for key in node.keys)), node.dtype)
    for members in np.split(order, np.flatnonzero(np.diff(codes[order])) + 1) if len(order) else ():
        result[..., int(codes[members[0]])] = pooled(rows[..., members])
    return result.reshape(node.shape)
