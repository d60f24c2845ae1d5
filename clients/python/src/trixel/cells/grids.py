"""Reads a grid's values: works out which cells some indices name, and fetches those in requests of a bounded size."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from trixel.cells.export import Export, concurrently, window_of
from trixel.cells.positions import Positions
from trixel.cells.selection import Indices
from trixel.result.header import Values
from trixel.v1.cells_pb2 import CellSelectionProto

_VALUES_A_REQUEST = 1 << 20
# The nodes take twice as many.
_POINTS_A_REQUEST = 1 << 15
# The least and the greatest side of a request. A stored patch has up to 32 steps, 32 rows and 64 columns.
_SIDES = {
    "layers": (1, 1 << 10),
    "steps": (32, 1 << 11),
    "rows": (64, 1 << 15),
    "columns": (128, 1 << 15),
    "points": (_POINTS_A_REQUEST, _POINTS_A_REQUEST),
    "track": (_POINTS_A_REQUEST, _POINTS_A_REQUEST),
}


class _Axis(NamedTuple):
    """`wanted` rises, but may begin again once. It is the indices that were asked for, in their order or backwards;
    or else `inverse` says where each of those is in it."""

    wanted: Indices
    is_backwards: bool
    inverse: Indices | None

    @classmethod
    def of(cls, indices: Indices) -> "_Axis":
        asked = indices.ravel()
        for is_backwards, wanted in enumerate((asked, asked[::-1])):
            if (np.diff(wanted) <= 0).sum() < min(2, max(1, len(asked) // 16)):
                return cls(wanted, bool(is_backwards), None)
        wanted, inverse = np.unique(asked, return_inverse=True)
        return cls(wanted, False, inverse)

    def cut(self, side: int) -> list[slice]:
        """Into rising parts. Neighbouring indices are cut at multiples of the side, where patches end too."""
        ends = [0, *(np.flatnonzero(np.diff(self.wanted) <= 0) + 1).tolist(), len(self.wanted)]
        starts = [
            max(start, at)
            for start, end in itertools.pairwise(ends)
            for at in range(start - (int(self.wanted[start]) % side if end - start > side else 0), end, side)
        ]
        return [slice(*each) for each in itertools.pairwise([*starts, len(self.wanted)])]


@dataclass(frozen=True, eq=False)
class GridReader:
    """One variable, by any time, its levels, and any rows and columns. Thread-safe."""

    export: Export
    steps: Indices | None
    first_layer: int
    levels: tuple[int, ...]
    positions: Positions

    dtype = np.dtype(np.float64)

    @property
    def shape(self) -> tuple[int, ...]:
        return (*(() if self.steps is None else self.steps.shape), *self.levels, *self.positions.shape)

    def read(self, indices: Sequence[Indices]) -> Values:
        asked = self._by_kind(indices)
        axes = {kind: _Axis.of(each) for kind, each in asked.items()}
        block = self._fetch(axes)
        own_axes = [axis for each in asked.values() for axis in _varying(each)]
        if len(set(own_axes)) < len(own_axes):
            places = [np.arange(len(each.wanted)) if each.inverse is None else each.inverse for each in axes.values()]
            return np.asarray(block[*(at.reshape(each.shape) for at, each in zip(places, asked.values(), strict=True))])
        for number, axis in enumerate(axes.values()):
            block = block if axis.inverse is None else block.take(axis.inverse, number)
        shape = np.broadcast_shapes(*(each.shape for each in asked.values()))
        return block.reshape([shape[axis] for axis in own_axes]).transpose(np.argsort(own_axes)).reshape(shape)

    def _by_kind(self, indices: Sequence[Indices]) -> dict[str, Indices]:
        """Rows and columns that vary together are points. If the steps vary with them, they are a track."""
        zero = np.zeros((1,) * (indices[0].ndim if indices else 0), np.int64)
        step, *rest = (zero, *indices) if self.steps is None else indices
        layer = zero
        for length, level in zip(self.levels, rest, strict=False):
            layer = layer * length + level
        row, column = self.positions.stored(rest[len(self.levels) :], zero)
        if {*_varying(step)} & {*_varying(row), *_varying(column)}:
            rows, columns = self.positions.stored_shape
            return {"layers": layer, "track": (step * rows + row) * columns + column}
        if {*_varying(row)} & {*_varying(column)}:
            return {"steps": step, "layers": layer, "points": row * self.positions.stored_shape[1] + column}
        return {"steps": step, "layers": layer, "rows": row, "columns": column}

    def _fetch(self, axes: dict[str, _Axis]) -> Values:
        block = np.empty([len(each.wanted) for each in axes.values()])
        rising = np.flip(block, tuple(number for number, each in enumerate(axes.values()) if each.is_backwards))

        def fetch(box: tuple[slice, ...]) -> None:
            wanted = {kind: axis.wanted[part] for (kind, axis), part in zip(axes.items(), box, strict=True)}
            rising[box] = self._request(wanted, block.size)

        sides = _sides(dict(zip(axes, block.shape, strict=True)))
        concurrently(fetch, itertools.product(*(axis.cut(sides[kind]) for kind, axis in axes.items())))
        return block

    def _request(self, wanted: dict[str, Indices], planned: int) -> NDArray[np.floating]:
        parts = wanted | {"layers": self.first_layer + wanted["layers"]}
        if "track" in wanted:
            step, point = np.divmod(parts.pop("track"), math.prod(self.positions.stored_shape))
            order = np.argsort(point, kind="stable")
            parts["points"] = point[order]
            parts["steps"], parts["point_steps"] = np.unique(step[order], return_inverse=True)
        parts["steps"] = parts["steps"] if self.steps is None else self.steps[parts["steps"]]
        if "points" in parts:
            places = np.divmod(parts["points"], self.positions.stored_shape[1])
        else:
            places = parts["rows"][:, None], parts["columns"]
        window = window_of((parts["steps"][0], parts["steps"][-1] + 1), self.positions.region_of(*places))
        selection = CellSelectionProto(**{kind: each.tolist() for kind, each in parts.items()})
        values = self.export.values(window, selection, planned)
        if "track" in wanted:
            return values.reshape(-1, len(order))[:, np.argsort(order)]
        steps, layers, *others = map(len, wanted.values())
        return values.reshape(layers, steps, *others).swapaxes(0, 1)


def _varying(indices: Any) -> list[int]:
    return [axis for axis, length in enumerate(np.shape(indices)) if length > 1]


def _sides(lengths: dict[str, int]) -> dict[str, int]:
    """A request grows by layers first, which share their pieces, and by steps last."""
    sides = {kind: _SIDES[kind][0] for kind in lengths}

    def size(of: dict[str, int]) -> int:
        return math.prod(min(lengths[kind], side) for kind, side in of.items())

    for kinds in ("layers",), ("columns", "rows"), ("steps",):
        for kind in kinds * 16:
            if kind in sides and sides[kind] < _SIDES[kind][1]:
                doubled = sides | {kind: 2 * sides[kind]}
                sides = doubled if size(doubled) <= _VALUES_A_REQUEST else sides
    return sides
