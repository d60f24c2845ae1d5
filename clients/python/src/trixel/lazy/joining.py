"""Concatenates graphs of the same form into one.

xarray reduces each group alone, and concatenates the results. Here they become one reduction with a key, and one job.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from trixel.lazy import graph
from trixel.lazy.graph import Cellwise, Key, Local, Node, Reduced, Scanned, Values, View


def joined(parts: Sequence[Node], axis: int) -> Node | None:
    return _Joiner().joined(tuple(parts), axis)


class _Joiner:
    def __init__(self) -> None:
        self._known: dict[tuple[tuple[Node, ...], int | None], Node | None] = {}

    def joined(self, parts: tuple[Node, ...], axis: int) -> Node | None:
        if (parts, axis) not in self._known:
            self._known[parts, axis] = parts[0] if len(parts) == 1 else self._joined(parts, axis)
        return self._known[parts, axis]

    def _joined(self, parts: tuple[Node, ...], axis: int) -> Node | None:
        first, lengths = parts[0], [each.shape[axis] for each in parts]
        shape = (*first.shape[:axis], sum(lengths), *first.shape[axis + 1 :])
        if len({(each.dtype, each.shape[:axis], each.shape[axis + 1 :]) for each in parts}) > 1:
            return None
        if len(known := [each.values for each in parts if isinstance(each, Local)]) == len(parts):
            return Local(shape, first.dtype, _compact(known, lengths, axis))
        if len(steps := [each for each in parts if isinstance(each, Cellwise)]) == len(parts):
            arguments = self._arguments(steps, axis)
            return replace(steps[0], shape=shape, arguments=arguments) if arguments else None
        if len(scans := [each for each in parts if isinstance(each, Scanned)]) == len(parts):
            if any(each.axis != axis or each.restarts for each in scans) or not (
                arguments := self._arguments(scans, axis)
            ):
                return None
            return replace(scans[0], shape=shape, arguments=arguments, restarts=tuple(np.cumsum(lengths[:-1]).tolist()))
        if len(views := [each for each in parts if isinstance(each, View)]) < len(parts):
            return None
        sources = tuple(each.source for each in views)
        if not (source := sources[0] if len({*sources}) == 1 else self._grouped(sources)):
            return None
        index = [_compact(each, lengths, axis) for each in zip(*(view.index for view in views), strict=True)]
        if source is not sources[0]:
            index.append(graph.along(np.repeat(np.arange(len(parts)), lengths), axis, len(shape)))
        return View(shape, first.dtype, source, tuple(index), frozenset.intersection(*(each.slices for each in views)))

    def _arguments(self, steps: Sequence[Cellwise | Reduced | Scanned], axis: int) -> tuple[Node, ...] | None:
        if any(each.function != steps[0].function for each in steps):
            return None
        found = [self.joined(each, axis) for each in zip(*(step.arguments for step in steps), strict=True)]
        return tuple(each for each in found if each) if all(found) else None

    def _grouped(self, sources: tuple[Node, ...]) -> Node | None:
        parts = [each for each in sources if isinstance(each, Reduced) and not each.keys]
        if len(parts) < len(sources) or any(
            (each.axes, each.options) != (parts[0].axes, parts[0].options) for each in parts
        ):
            return None
        if (sources, None) not in self._known:
            first, self._known[sources, None] = parts[0], None
            axis = next((axis for axis in first.axes if _differ_along(first, parts[1], axis)), None)
            if (
                axis is not None
                and not first.function.startswith("arg")
                and (arguments := self._arguments(parts, axis))
            ):
                codes = np.repeat(np.arange(len(parts)), [each.arguments[0].shape[axis] for each in parts])
                whole = arguments[0].shape
                key = Key(Local(whole, codes.dtype, graph.along(codes, axis, len(whole))), len(parts))
                shape = (*first.shape, len(parts))
                self._known[sources, None] = replace(first, shape=shape, arguments=arguments, keys=(key,))
        return self._known[sources, None]


def _differ_along(one: Reduced, other: Reduced, axis: int) -> bool:
    if one.arguments[0].shape[axis] != other.arguments[0].shape[axis]:
        return True
    views = [
        next((each for each in graph.walk(part.arguments[0]) if isinstance(each, View)), None) for part in (one, other)
    ]
    if not (views[0] and views[1]):
        return False
    pairs = zip(views[0].index, views[1].index, strict=False)
    return any(a.shape[axis] == views[0].shape[axis] and not np.array_equal(a, b) for a, b in pairs)


def _compact(parts: Sequence[Values], lengths: Sequence[int], axis: int) -> Values:
    first = parts[0]
    if all(each.shape[axis] == 1 and np.array_equal(each, first, equal_nan=first.dtype.kind == "f") for each in parts):
        return first
    rest = np.broadcast_shapes(*((*each.shape[:axis], 1, *each.shape[axis + 1 :]) for each in parts))
    shapes = [(*rest[:axis], length, *rest[axis + 1 :]) for length in lengths]
    return np.concatenate([np.broadcast_to(each, shape) for each, shape in zip(parts, shapes, strict=True)], axis)
