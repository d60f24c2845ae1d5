"""The steps of a graph that are left to this machine."""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from trixel.lazy import graph
from trixel.lazy.graph import Cellwise, Index, Local, Node, Opaque, Reduced, Scanned, Values, View, Windowed

_OF_REPEATS = ("count", "sum", "mean", "min", "max")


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
    return list(map(_whole, _compact(roots, known), roots))


def _compact(roots: Sequence[Node], known: dict[Node, Values]) -> list[Values]:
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
    return [known[each] for each in roots]


def is_small_and_local(node: Node) -> bool:
    steps = list(graph.walk(node))
    shape = np.broadcast_shapes(*(each.values.shape for each in steps if isinstance(each, Local)))
    return all(isinstance(each, Cellwise | Local) for each in steps) and math.prod(shape) <= graph.MAX_WRITTEN_OUT


def as_local(node: Node) -> Local:
    """For one that `is_small_and_local`."""
    return Local(node.shape, node.dtype, _compact([node], {})[0])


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
            if len(inputs) == 1 and inputs[0].size < node.arguments[0].size and node.function in _OF_REPEATS:
                # It need not be written out along the axes on which it is the same.
                copies = math.prod(node.arguments[0].shape[axis] for axis in node.axes if inputs[0].shape[axis] == 1)
                return _reduced(node, inputs, []) * (copies if node.function in ("count", "sum") else 1)
            count = len(node.arguments)
            arguments = [np.broadcast_to(each, node.arguments[0].shape) for each in inputs[:count]]
            return _reduced(node, arguments, inputs[count:])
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


def _reduced(node: Reduced, arguments: list[Values], keys: list[Values]) -> Any:
    lengths = [length if axis in node.axes else 1 for axis, length in enumerate(arguments[0].shape)]
    shape = (*(arguments[0].shape[axis] for axis in node.kept), math.prod(lengths))
    rows = [each.transpose(*node.kept, *node.axes).reshape(shape) for each in arguments]
    if not keys:
        return _pooled(node, *rows)
    codes = np.zeros(math.prod(lengths))
    for own, key in zip(keys, node.keys, strict=True):
        own = np.broadcast_to(own, lengths).ravel()
        codes = np.where((own >= 0) & (own < key.groups) & (own % 1 == 0), codes * key.groups + own, np.nan)
    order = np.argsort(codes, kind="stable")[: np.count_nonzero(~np.isnan(codes))]
    empty = np.nan if node.dtype.kind == "f" and node.function not in ("count", "sum") else 0
    result = np.full((*shape[:-1], math.prod(key.groups for key in node.keys)), empty, node.dtype)
    for members in np.split(order, np.flatnonzero(np.diff(codes[order])) + 1) if len(order) else ():
        result[..., int(codes[members[0]])] = _pooled(node, *(each[..., members] for each in rows))
    return result.reshape(node.shape)


def _pooled(node: Reduced, rows: Values, other: Values | None = None) -> Any:
    """Along the last axis. numpy would warn of rows with too few values, and only the whole process could mute that."""
    function, is_nan = node.function, np.isnan(rows)
    if function == "count":
        return np.count_nonzero(~is_nan, axis=-1)
    if function in ("at_min", "at_max"):
        # The other is each value's position.
        ordered = rows if function == "at_min" else rows[..., ::-1]
        return np.take_along_axis(ordered, np.isnan(ordered).argmin(-1, keepdims=True), -1)[..., 0]
    if other is not None:
        return _of_pairs(node, rows, other)
    if function in ("var", "std"):
        variance = _of_pairs(replace(node, function="cov"), rows, rows)
        return np.sqrt(variance) if function == "std" else variance
    if function == "mean":
        return _total(rows, ~is_nan).astype(float) / np.count_nonzero(~is_nan, axis=-1)
    if function == "sum" and rows.dtype.kind == "f":
        return _total(rows, ~is_nan)
    if function == "sum" or (function.startswith("arg") and not node.options):
        return getattr(np, f"nan{function}")(rows, axis=-1)
    is_empty = np.asarray(is_nan.all(-1))
    rows = np.where(is_empty[..., None], 0, rows) if is_empty.any() else rows
    if function.startswith("arg"):
        return getattr(np, f"nan{function}")(rows, axis=-1)
    found = getattr(np, f"nan{function}")(
        rows.astype(float) if function == "quantile" else rows, axis=-1, **node.options
    )
    return np.where(is_empty, np.nan, found) if is_empty.any() else found


def _total(rows: Values, is_counted: Values) -> Values:
    """With further digits, so that it nearly always rounds as the nodes' exact sum does."""
    return np.asarray(np.sum(rows, -1, np.longdouble, where=is_counted))


def _of_pairs(node: Reduced, y: Values, x: Values) -> Any:
    is_pair = ~(np.isnan(y) | np.isnan(x))
    count = np.count_nonzero(is_pair, axis=-1)

    def total(values: Values) -> Values:
        return _total(values, is_pair).astype(float)

    if node.function == "mean":
        return np.where(total(x) == 0, np.nan, total(y * x) / total(x))
    y, x = (each - (total(each) / count)[..., None] for each in (y, x))
    if node.function == "cov":
        freedom = count - node.options.get("ddof", 0)
        return np.where((freedom > 0) & (count > 0), total(x * y) / freedom, np.nan)
    return total(x * y) / (total(x * x) if node.function == "slope" else np.sqrt(total(x * x) * total(y * y)))
