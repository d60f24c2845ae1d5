"""Lazy indexing. xarray's own keeps an index along every dimension for every value, once points are selected."""

import math
from collections.abc import Sequence
from typing import Any, Protocol, Self, TypeAlias

import numpy as np
from numpy.typing import NDArray
from xarray.core import indexing

Indices: TypeAlias = NDArray[np.int64]


class Reader(Protocol):
    """A stored array. It must pickle, and equal pickles must mean equal values."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    @property
    def dtype(self) -> np.dtype[Any]: ...

    def read(self, indices: Sequence[Indices]) -> NDArray[Any]:
        """As numpy's `array[*indices]`. They are not empty, and all have as many axes."""


class Selection(indexing.ExplicitlyIndexedNDArrayMixin):
    """Some values of a reader: an array of indices for each of its dimensions, which broadcast to `shape`."""

    __slots__ = ("_indices", "_reader", "_shape")

    def __init__(self, reader: Reader, indices: Sequence[Indices], shape: Sequence[int]) -> None:
        self._reader, self._indices, self._shape = reader, tuple(indices), tuple(shape)

    @classmethod
    def of(cls, reader: Reader) -> Self:
        return cls(reader, np.ix_(*map(np.arange, reader.shape)), reader.shape)

    @property
    def shape(self) -> tuple[int, ...]:
        return self._shape

    @property
    def dtype(self) -> np.dtype[Any]:
        return self._reader.dtype

    def get_duck_array(self) -> NDArray[Any]:
        if not math.prod(self.shape):
            return np.empty(self.shape, self.dtype)
        values = np.asarray(self._reader.read(self._indices))
        return values if values.shape == self.shape else np.broadcast_to(values, self.shape).copy()

    def transpose(self, order: Sequence[int]) -> "Selection":
        indices = [each.transpose(order) for each in self._indices]
        return Selection(self._reader, indices, [self.shape[axis] for axis in order])

    def __getitem__(self, indexer: Any) -> "Selection":
        self._check_and_raise_if_non_basic_indexer(indexer)
        return self._oindex_get(indexer)

    def _oindex_get(self, indexer: indexing.ExplicitIndexer) -> "Selection":
        keys = indexer.tuple
        indices, shape = list(self._indices), list(self.shape)
        for axis, key in reversed(list(enumerate(keys))):
            lengths = np.broadcast_to(0, shape[axis])[key].shape
            shape[axis : axis + 1] = lengths
            before, unvaried = (slice(None),) * axis, slice(None) if lengths else 0
            indices = [each[*before, unvaried if each.shape[axis] == 1 else key, ...] for each in indices]
        return Selection(self._reader, indices, shape)

    def _vindex_get(self, indexer: indexing.VectorizedIndexer) -> "Selection":
        """The axes of the slices come after those of the arrays."""
        slices = [axis for axis, key in enumerate(indexer.tuple) if isinstance(key, slice)]
        keys = [
            np.arange(length)[key] if isinstance(key, slice) else np.asarray(key)
            for key, length in zip(indexer.tuple, self.shape, strict=True)
        ]
        for axis, (key, length) in enumerate(zip(keys, self.shape, strict=True)):
            if key.size and not -length <= key.min() <= key.max() < length:
                raise IndexError(f"An index is out of bounds for axis {axis} with size {length}.")
            after = len(slices) - (slices.index(axis) + 1 if axis in slices else 0)
            keys[axis] = key.reshape(key.shape + (1,) * after)
        shape = np.broadcast_shapes(*(key.shape for key in keys))
        unvaried = np.zeros((1,) * len(shape), np.int64)
        indices = [
            each[*(unvaried if length == 1 else key for key, length in zip(keys, each.shape, strict=True))]
            for each in self._indices
        ]
        return Selection(
            self._reader, [each.reshape((1,) * (len(shape) - each.ndim) + each.shape) for each in indices], shape
        )

    def __reduce__(self) -> tuple[Any, ...]:
        return Selection, (self._reader, self._indices, self._shape)

    def __deepcopy__(self, _: object) -> Self:
        return self

    def __repr__(self) -> str:
        return f"<trixel cells of shape {self.shape}>"
