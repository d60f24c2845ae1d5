"""A duck array, which records numpy's steps in a graph, and the chunk manager by which xarray computes it."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from types import SimpleNamespace
from typing import Any

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from xarray.core.indexing import ExplicitlyIndexed, IndexCallable
from xarray.namedarray.parallelcompat import ChunkManagerEntrypoint, list_chunkmanagers

from trixel.lazy import by_stamps, cellwise, evaluation, functions, graph, moves, plans
from trixel.lazy.graph import Node, Opaque, Values, View
from trixel.lazy.places import Source


class Deferred(NDArrayOperatorsMixin):
    """To xarray it is a chunked array of one chunk, so nothing is computed before `compute` or `values`.

    As in numpy, a slice shares its values with the whole. As with a file, one of stored cells does not.
    """

    # The array that `values` last gave, and its digest.
    lent: tuple[Values, int] | None = None
    _whole: tuple[Deferred, Any, Node] | None = None

    def __init__(self, node: Node) -> None:
        self._node = node

    @property
    def node(self) -> Node:
        if self._whole and (now := self._whole[0].node) is not self._whole[2]:
            self._node, self._whole = moves.indexed(now, self._whole[1]), (*self._whole[:2], now)
        return self._node

    @node.setter
    def node(self, node: Node) -> None:
        self._node, self.lent = node, None
        if self._whole:
            whole, key, _ = self._whole
            whole[key] = Deferred(node)
            self._whole = whole, key, whole.node

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.node,)

    shape = property(lambda self: self.node.shape)
    dtype = property(lambda self: self.node.dtype)
    ndim = property(lambda self: len(self.node.shape))
    size = property(lambda self: self.node.size)
    nbytes = property(lambda self: self.size * self.dtype.itemsize)
    chunks = property(lambda self: tuple((length,) for length in self.shape))
    real = property(lambda self: self if self.dtype.kind != "c" else np.asarray(self).real)
    imag = property(lambda self: np.zeros_like(self) if self.dtype.kind != "c" else np.asarray(self).imag)
    T = property(np.transpose)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Values:
        return np.asarray(_computed([self.node], "what these values are read for")[0], dtype)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *operands: Any, **options: Any) -> Any:
        if any(hasattr(each, "dims") for each in operands):
            return NotImplemented
        by_stamps.check()
        if method == "__call__" and ufunc.nout == 1 and not ufunc.signature and options.keys() <= {"out"}:
            (target,) = options.get("out", [None])
            if target is None or isinstance(target, Deferred):
                result = cellwise.cellwise(ufunc, *_recorded(operands))
                if target is None:
                    return Deferred(result)
                target.node = cellwise.astype(result, target.dtype)
                return target
        if method == "__call__" and (found := functions.of_numbagg(ufunc, _recorded(operands), options)):
            return Deferred(found)
        return _at_once(ufunc if method == "__call__" else getattr(ufunc, method), operands, options)

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: dict[str, Any]) -> Any:
        if known := functions.BY_NUMPYS.get(function):
            result = known(*_recorded(arguments), **{name: _recorded(each) for name, each in options.items()})
            if result is not NotImplemented:
                return Deferred(result) if isinstance(result, Node) else result
        return _at_once(function, arguments, options)

    def __getitem__(self, key: Any) -> Deferred:
        by_stamps.check()
        key, node = key if isinstance(key, tuple) else (key,), self.node
        part = Deferred(moves.indexed(node, _recorded(key)))
        is_stored = isinstance(node, View) and isinstance(node.source, Source) and node.source.fetch
        if (
            part.ndim
            and not is_stored
            and all(each is ... or isinstance(each, slice | int | np.integer) for each in key)
        ):
            part._whole = self, key, node
        return part

    def __setitem__(self, key: Any, value: Any) -> None:
        key = _replaced(key, np.asarray)

        def assigned(values: Values, value: Values) -> Values:
            (values := values.copy())[key] = value
            return values

        self.node = Opaque(self.shape, self.dtype, (self.node, cellwise.node_of(_recorded(value))), assigned)

    def astype(self, dtype: Any, **_: Any) -> Deferred:
        return Deferred(cellwise.astype(self.node, dtype))

    def reshape(self, *shape: Any, order: Any = None) -> Any:
        if order is None:
            return np.reshape(self, shape[0] if len(shape) == 1 else shape)
        by_stamps.check()
        # xarray never gives an order. flox does, as its first step, and goes on to work in place.
        return _computed([self.node], "flox's groups (which tx.Array(x) does not need)")[0].reshape(*shape, order=order)

    def transpose(self, *axes: Any) -> Any:
        return np.transpose(self, axes[0] if len(axes) == 1 else axes or None)

    def conj(self) -> Any:
        return np.conj(self) if self.dtype.kind == "c" else self.copy()

    conjugate = conj

    def copy(self, *_: Any) -> Deferred:
        return Deferred(self.node)

    __copy__ = __deepcopy__ = copy

    def rechunk(self, *_: Any, **__: Any) -> Deferred:
        return self

    def __getattr__(self, name: str) -> Any:
        if name in ("all", "any", "clip", "cumsum", "max", "mean", "min", "ravel", "round", "squeeze", "std", "sum"):
            return partial(getattr(np, name), self)
        if name.startswith("_") or not callable(getattr(np.ndarray, name, None)):
            raise AttributeError(name)
        return lambda *arguments, **options: getattr(np.asarray(self), name)(*arguments, **options)

    def __len__(self) -> int:
        return len(np.broadcast_to(0, self.shape))

    def __iter__(self) -> Iterator[Any]:
        return iter(np.asarray(self))

    def __bool__(self) -> bool:
        return bool(np.broadcast_to(0, self.shape) if self.size != 1 else np.asarray(self))

    def __float__(self) -> float:
        return float(np.asarray(self))

    def __int__(self) -> int:
        return int(np.asarray(self))

    def __format__(self, spec: str) -> str:
        return format(np.asarray(self), spec) if spec else repr(self)

    def __repr__(self) -> str:
        return self._repr_inline_(0)

    def _repr_inline_(self, width: int) -> str:
        return f"<lazy values{plans.origin_of(self.node)}>"


def _computed(nodes: list[Node], otherwise: str | None = None) -> list[Values]:
    """Within one of xarray's methods, cells are wanted only to be computed on, unless it is there to give them."""
    operation = graph.operation.get() or otherwise
    is_answer = operation is None or operation.startswith(("to_", "as_numpy", "item", "values"))
    return evaluation.computed(nodes, None if is_answer else operation)


class Lookup(Deferred, ExplicitlyIndexed):
    """xarray picks from an array by lazy positions only if it does its own indexing, as for `idxmax`."""

    @property
    def vindex(self) -> IndexCallable:
        return IndexCallable(lambda key: self[key.tuple])

    @property
    def oindex(self) -> IndexCallable:
        """Of labels, which have one axis."""
        assert self.ndim == 1
        return self.vindex


def _replaced(value: Any, change: Callable[[Any], Any]) -> Any:
    if type(value) in (list, tuple):
        return type(value)(_replaced(each, change) for each in value)
    return change(value) if isinstance(value, Deferred) else value


def _recorded(value: Any) -> Any:
    return _replaced(value, lambda each: each.node)


def _at_once(function: Any, arguments: Sequence[Any], options: dict[str, Any]) -> Any:
    """Only numpy knows the shape of what any other function gives, so it is called here and now."""
    nodes: list[Node] = []
    _replaced([*arguments, *options.values()], lambda each: nodes.append(each.node))
    lacking = graph.operation.get() or f"numpy.{function.__name__}"
    values = dict(zip(nodes, evaluation.computed(nodes, lacking=lacking), strict=True))
    loaded = partial(_replaced, change=lambda each: values[each.node])
    return function(*loaded(arguments), **{name: loaded(each) for name, each in options.items()})


class _Manager(ChunkManagerEntrypoint[Any]):
    def __init__(self) -> None:
        self.array_cls = Deferred

    def chunks(self, data: Any) -> Any:
        return data.chunks

    def normalize_chunks(self, chunks: Any, shape: Any = None, *_: Any, **__: Any) -> Any:
        return tuple((length,) for length in shape)

    def from_array(self, data: Any, chunks: Any, **_: Any) -> Deferred:
        return Lookup(cellwise.node_of(data))

    def compute(self, *data: Any, **_: Any) -> tuple[Any, ...]:
        values = iter(_computed([each.node for each in data if isinstance(each, Deferred)]))
        return tuple(next(values) if isinstance(each, Deferred) else each for each in data)

    persist = compute

    @property
    def array_api(self) -> Any:
        def full(shape: Any, value: Any, dtype: Any, **_: Any) -> Deferred:
            return Deferred(graph.local(np.broadcast_to(np.array(value, dtype), shape)))

        return SimpleNamespace(full=full)

    def reduction(self, arr: Any, func: Any, *_: Any, axis: Any = None, dtype: Any = None, **__: Any) -> Any:
        shape = tuple(np.delete(arr.shape, axis).tolist())
        return Deferred(Opaque(shape, np.dtype(dtype), (arr.node,), partial(func, axis=axis, keepdims=False)))

    def store(self, sources: Any, targets: Any, regions: Any = None, **_: Any) -> None:
        for values, target, region in zip(
            self.compute(*sources), targets, regions or [None] * len(targets), strict=True
        ):
            target[region or ...] = values

    def map_blocks(self, func: Any, *arguments: Any, dtype: Any = None, **options: Any) -> Any:
        if dtype is None or options:
            options = {name: each for name, each in options.items() if name not in ("chunks", "drop_axis", "new_axis")}
            return _at_once(func, arguments, options)
        first, *others = arguments
        return Deferred(Opaque(first.shape, np.dtype(dtype), (first.node,), lambda values: func(values, *others)))

    def apply_gufunc(self, func: Any, signature: str, *arguments: Any, **options: Any) -> Any:
        results = tuple(map(Deferred, functions.generalized(func, signature, _recorded(arguments), **options)))
        return results if len(results) > 1 else results[0]


# An entry point would serve only an installed package, and not its source.
list_chunkmanagers()["trixel"] = _Manager()
