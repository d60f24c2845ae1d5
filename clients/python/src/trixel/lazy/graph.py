"""numpy's steps on arrays without labels, as a graph. xarray keeps the labels, and aligns and broadcasts by them.

Every way to select, transpose, broadcast or shift is one operation, `take`. It is pushed down at once, so a graph is
formulas of `View`s, each of which says which cell of its source stands at each place.

An array here is *compact*: it has length 1 along each axis on which it does not depend.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

Values: TypeAlias = NDArray[Any]
Shape: TypeAlias = tuple[int, ...]
# For each axis of a source, the compact positions along it. `UNUSED` stands where the value cannot matter.
Index: TypeAlias = tuple[NDArray[np.intp], ...]
UNUSED = -1
# A local array is written out for further places only up to so many values.
MAX_WRITTEN_OUT = 2**18
_FEW_VALUES = 256
# Each takes the value so far and the next, and has a start.
SCANS: dict[str, tuple[Callable[..., Any], float]] = {
    "cumsum": (np.add, 0),
    "cumprod": (np.multiply, 1),
    "cummin": (np.fmin, np.nan),
    "cummax": (np.fmax, np.nan),
    "ffill": (lambda so_far, x: np.where(np.isnan(x), so_far, x), np.nan),
}

# What the user called, by which a refusal names the step that the nodes lack.
operation: ContextVar[str | None] = ContextVar("operation", default=None)


@contextmanager
def named(name: str | None) -> Iterator[None]:
    token = operation.set(operation.get() or name)
    try:
        yield
    finally:
        operation.reset(token)


@dataclass(frozen=True, eq=False)
class Node:
    shape: Shape
    dtype: np.dtype[Any]
    operation: str | None = field(default_factory=operation.get, kw_only=True)

    @property
    def inputs(self) -> tuple[Node, ...]:
        return ()

    @property
    def size(self) -> int:
        return math.prod(self.shape)


@dataclass(frozen=True, eq=False)
class Local(Node):
    values: Values


class Slice(NamedTuple):
    """The ends that the user gave: milliseconds without the last, or microdegrees. None is an omitted one."""

    name: str
    low: int | None
    high: int | None


@dataclass(frozen=True, eq=False)
class View(Node):
    """It was selected by `slices`, whose ends may lie beyond its first and last cells. They change no value."""

    source: Node
    index: Index
    slices: frozenset[Slice] = frozenset()

    @property
    def inputs(self) -> tuple[Node, ...]:
        return (self.source,)


@dataclass(frozen=True, eq=False)
class Step(Node):
    arguments: tuple[Node, ...]

    @property
    def inputs(self) -> tuple[Node, ...]:
        return self.arguments


@dataclass(frozen=True, eq=False)
class Cellwise(Step):
    """A function of single cells. Its arguments have its own shape."""

    function: Callable[..., Any]


@dataclass(frozen=True, eq=False)
class Scanned(Step):
    """One of `SCANS` along an axis. It starts again at each of the positions in `restarts`."""

    function: str
    axis: int
    restarts: tuple[int, ...] = ()


@dataclass(frozen=True, eq=False)
class Windowed(Step):
    """A job's aggregate of each place with so many before and after it. It skips NaN.

    Unless it `needs_ends`, its value does not matter where the window is cut short.
    """

    function: str
    axis: int
    before: int
    after: int
    needs_ends: bool


class Key(NamedTuple):
    """Each cell's group, from 0 to before `groups`. A cell with any other code is in none.

    `period` is a job's `group.time` that may have the same groups.
    """

    codes: Node
    groups: int
    period: str | None = None


@dataclass(frozen=True, eq=False)
class Reduced(Step):
    """Pools some axes, on which alone the keys depend. Its own are the others, and then one for each key.

    It skips NaN in any argument. `function` is a job's aggregate, and `options` are numpy's.
    With the option `empty`, the position of an extreme among no values is 0, and no error.
    """

    function: str
    axes: tuple[int, ...]
    keys: tuple[Key, ...]
    options: dict[str, Any]

    @property
    def inputs(self) -> tuple[Node, ...]:
        return (*self.arguments, *(key.codes for key in self.keys))

    @property
    def kept(self) -> list[int]:
        return [axis for axis in range(len(self.arguments[0].shape)) if axis not in self.axes]


@dataclass(frozen=True, eq=False)
class Opaque(Step):
    """Any other function, of whole arrays. Only numpy can compute it."""

    function: Callable[..., Any]


def local(values: Any) -> Local:
    values = np.asarray(values)
    compact = values[(*(slice(None if stride else 1) for stride in values.strides), ...)]
    for axis in varying(compact) if compact.size and compact.dtype.kind in "biuf" else ():
        # xarray writes some masks out in full.
        first = compact.take([0], axis)
        if (compact.take([-1], axis) == first).all() and (compact == first).all():
            compact = first
    # A copy, since the user may go on to change theirs.
    return Local(values.shape, values.dtype, np.array(compact))


def cast(values: Values) -> Values:
    """Every `Cellwise` has its type, so this need do nothing."""
    return values


def along(values: Any, axis: int, ndim: int) -> Values:
    return np.reshape(values, [-1 if each == axis else 1 for each in range(ndim)])


def identity(shape: Shape) -> Index:
    return tuple(along(np.arange(length), axis, len(shape)) for axis, length in enumerate(shape))


def whole(source: Node) -> View:
    return View(source.shape, source.dtype, source, identity(source.shape))


def varying(compact: Values) -> list[int]:
    return [axis for axis, length in enumerate(compact.shape) if length != 1]


def gathered(compact: Values, index: Index, ndim: int, unused: Any = None) -> Values:
    """Some places of a compact array, as a compact array of `ndim` axes."""
    if not (axes := varying(compact)):
        return compact.reshape((1,) * ndim)
    found = compact[tuple(index[axis] if axis in axes else 0 for axis in range(compact.ndim))]
    for axis in axes if unused is not None else ():
        if (index[axis] == UNUSED).any():
            found = np.where(index[axis] == UNUSED, unused, found)
    return np.asarray(found)


def take(node: Node, index: Index, shape: Shape) -> Node:
    if shape == node.shape and all(map(np.array_equal, index, identity(shape))):
        return node
    if math.prod(shape) and not node.size:
        return local(np.broadcast_to(np.zeros((), node.dtype), shape))
    done: dict[Node, Node] = {}

    def taken(node: Node) -> Node:
        if node not in done:
            done[node] = _taken(node, index, shape, taken)
        return done[node]

    return taken(node)


def _taken(node: Node, index: Index, shape: Shape, taken: Callable[[Node], Node]) -> Node:
    match node:
        case Local() if _stays_small(node.values, index):
            return replace(node, shape=shape, values=gathered(node.values, index, len(shape)))
        case View():
            own = tuple(gathered(each, index, len(shape), UNUSED) for each in node.index)
            if isinstance(node.source, Local):
                return _taken(node.source, own, shape, taken)
            return _narrowed(replace(node, shape=shape, index=own))
        case Cellwise(function=np.where, arguments=[Local() as test, value, other]) if (
            value.dtype == other.dtype == node.dtype
            and _stays_small(test.values, index)
            and len(used := np.unique(gathered(test.values, index, len(shape)))) == 1
        ):
            # All these places lie in one part of a concatenation, so the others need not be computed.
            return taken(value if used[0] else other)
        case Cellwise():
            return replace(node, shape=shape, arguments=tuple(map(taken, node.arguments)))
        case Scanned() if len(axes := varying(index[node.axis])) == 1:
            is_whole = np.array_equal(index[node.axis].ravel(), np.arange(node.shape[node.axis]))
            if is_whole and sum(axes[0] in varying(each) for each in index) == 1:
                return replace(node, shape=shape, arguments=tuple(map(taken, node.arguments)), axis=axes[0])
    return View(shape, node.dtype, node, index)


def _stays_small(compact: Values, index: Index) -> bool:
    shape = np.broadcast_shapes(*(index[axis].shape for axis in varying(compact)))
    return math.prod(shape) <= max(compact.size, MAX_WRITTEN_OUT, *shape)


def _narrowed(view: View) -> View:
    """A small part of a reduction needs only its own cells. A larger one still shares the whole with other views."""
    if not isinstance(source := view.source, Reduced):
        return view
    index, argument = list(view.index), source.arguments[0]
    wanted = [np.arange(length) for length in argument.shape]
    for own, axis in enumerate(source.kept):
        used = np.unique(index[own][index[own] != UNUSED])
        if 0 < 2 * len(used) <= source.shape[own]:
            wanted[axis], index[own] = used, np.where(index[own] == UNUSED, UNUSED, used.searchsorted(index[own]))
    if (shape := tuple(map(len, wanted))) == argument.shape:
        return view
    part = np.ix_(*wanted)
    source = replace(
        source,
        shape=(*(shape[axis] for axis in source.kept), *(key.groups for key in source.keys)),
        arguments=tuple(take(each, part, shape) for each in source.arguments),
        keys=tuple(key._replace(codes=take(key.codes, part, shape)) for key in source.keys),
    )
    return replace(view, source=source, index=tuple(index))


def broadcast(node: Node, shape: Shape) -> Node:
    own = identity(shape)[len(shape) - len(node.shape) :]
    first = np.zeros((1,) * len(shape), np.intp)
    index = tuple(first if length == 1 else each for length, each in zip(node.shape, own, strict=True))
    return node if shape == node.shape else take(node, index, shape)


def take_along(node: Node, positions: Any, axis: int) -> Node:
    shape = (*node.shape[:axis], len(positions), *node.shape[axis + 1 :])
    index = list(identity(shape))
    index[axis] = along(positions, axis, len(shape))
    return take(node, tuple(index), shape)


def stays_a_formula(shapes: Sequence[Shape]) -> bool:
    """Whether local arrays of these shapes are left apart. The nodes may know `lat` and `lon`, and not `lat * lon`."""
    shape = np.broadcast_shapes(*shapes)
    is_wide = sum(length > 1 for length in shape) > 1 and math.prod(shape) > _FEW_VALUES
    return is_wide and sum(math.prod(each) > 1 for each in shapes) > 1


def cellwise(function: Callable[..., Any], dtype: Any, arguments: Sequence[Node]) -> Node:
    shape = np.broadcast_shapes(*(each.shape for each in arguments))
    arguments = [broadcast(each, shape) for each in arguments]
    known = [each.values for each in arguments if isinstance(each, Local)]
    if len(known) == len(arguments) and not stays_a_formula([each.shape for each in known]):
        with np.errstate(all="ignore"):
            return Local(shape, np.dtype(dtype), np.asarray(function(*known), dtype))
    return Cellwise(shape, np.dtype(dtype), tuple(arguments), function)


def reduced(
    function: str, arguments: Sequence[Node], axes: Sequence[int], dtype: Any, keys: Sequence[Key] = (), **options: Any
) -> View:
    whole_shape = np.broadcast_shapes(*(each.shape for each in arguments))
    shape = (*(length for axis, length in enumerate(whole_shape) if axis not in axes), *(key.groups for key in keys))
    keys = tuple(key._replace(codes=broadcast(key.codes, whole_shape)) for key in keys)
    arguments = tuple(broadcast(each, whole_shape) for each in arguments)
    return whole(Reduced(shape, np.dtype(dtype), arguments, function, tuple(sorted(axes)), keys, options))


def each_alone(node: Node) -> Reduced:
    """The same values, with each cell as a group of its own."""
    argument = whole(node) if isinstance(node, Windowed) else node
    return Reduced(node.shape, node.dtype, (argument,), "max", (), (), {}, operation=node.operation)


def walk(*roots: Node, into: Callable[[Node], bool] = lambda _: True) -> Iterator[Node]:
    """Each node once, parents first."""
    seen, waiting = set(), list(reversed(roots))
    while waiting:
        if (node := waiting.pop()) not in seen:
            seen.add(node)
            yield node
            waiting.extend(reversed(node.inputs) if into(node) else ())
