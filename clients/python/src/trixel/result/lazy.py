"""A result that xarray reads lazily. Each read fetches the chunks that it touches, which any node can compute."""

import itertools
import math
import threading
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Self, TypeAlias

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from trixel.result.blocks import groups_in, values_of
from trixel.result.header import Header, Values
from trixel.v1.fetch_pb2 import Chunking
from trixel.v1.result_pb2 import BlockProto, LayoutProto

Indices: TypeAlias = NDArray[np.int64]
Fetch: TypeAlias = Callable[[Sequence[int], Callable[[Sequence[BlockProto]], None]], None]

_CACHED_BYTES = 256 << 20
_CHUNKS_AT_ONCE = 32
_PERIODS, _CATEGORIES, _SPACE = range(3)
_SIDES = {"time": _PERIODS, "instants": _PERIODS, "cycle": _PERIODS, "values": _CATEGORIES}


def lazy_dataset(layout: LayoutProto, chunking: Chunking, fetch: Fetch) -> xr.Dataset:
    header = Header.of(layout)
    sides = [_SIDES.get(str(axis.WhichOneof("kind")), _SPACE) for axis in layout.axes]
    if layout.axes and layout.axes[-1].HasField("curvilinear"):
        # The grid's rows come as a cycle.
        sides[-2] = _SPACE
    chunks = _Chunks(header, sides + [_SPACE] * (len(header.shape) - len(sides)), chunking, fetch)
    return header.decoded(
        {name: indexing.LazilyIndexedArray(_Entry(chunks, i)) for i, name in enumerate(header.entries)}
    )


class _Chunks:
    """The nodes see a result as periods by categories by places, and a chunk is a box in that. Thread-safe."""

    def __init__(self, header: Header, sides: list[int], chunking: Chunking, fetch: Fetch) -> None:
        self.shape, self._header = header.shape, header
        self._entries = len(header.entries)
        self._fetch = fetch
        self._axes = [[axis for axis, own in enumerate(sides) if own == side] for side in range(3)]
        self._lengths = [math.prod(self.shape[axis] for axis in axes) for axes in self._axes]
        starts = chunking.period_starts, chunking.category_starts, chunking.space_starts
        self._edges = [np.array([*each, length]) for each, length in zip(starts, self._lengths, strict=True)]
        self._counts = [len(each) for each in starts]
        self._lock = threading.Lock()
        self._cache: OrderedDict[int, Values] = OrderedDict()
        self._cached_bytes = 0

    def read(self, entry: int, wanted: Sequence[Indices]) -> Values:
        """The values at every combination of some indices along each dimension."""
        flat = [self._flattened(axes, wanted) for axes in self._axes]
        result = np.empty([len(each) for each in flat])
        pieces = {
            int(np.ravel_multi_index(stretches, self._counts)): (_box(places), _box(offsets))
            for parts in itertools.product(*map(_divided, flat, self._edges))
            for stretches, places, offsets in [zip(*parts, strict=True)]
        }
        for index, chunk in self._each_of(list(pieces)):
            target, source = pieces[index]
            result[target] = chunk[entry][source]
        return result.reshape([len(each) for each in wanted])

    def _flattened(self, axes: list[int], wanted: Sequence[Indices]) -> Indices:
        flat = np.zeros(1, np.int64)
        for axis in axes:
            flat = np.add.outer(flat * self.shape[axis], wanted[axis]).ravel()
        return flat

    def _each_of(self, indices: list[int]) -> Iterator[tuple[int, Values]]:
        with self._lock:
            known = {index: self._cache[index] for index in indices if index in self._cache}
            for index in known:
                self._cache.move_to_end(index)
        yield from known.items()
        missing = [index for index in indices if index not in known]
        for first in range(0, len(missing), _CHUNKS_AT_ONCE):
            fetched = self._fetched(missing[first : first + _CHUNKS_AT_ONCE])
            self._remember(fetched)
            yield from fetched.items()

    def _fetched(self, indices: list[int]) -> dict[int, Values]:
        def extent(index: int) -> list[int]:
            place = np.unravel_index(index, self._counts)
            return [edges[i + 1] - edges[i] for edges, i in zip(self._edges, place, strict=True)]

        def accept(blocks: Sequence[BlockProto]) -> None:
            entries, sizes = values_of(blocks), [groups_in(block) for block in blocks]
            for block, size, end in zip(blocks, sizes, itertools.accumulate(sizes), strict=True):
                put(block.first_group, [values[end - size : end] for values in entries])

        def put(first_group: int, entries: list[Values]) -> None:
            group = np.unravel_index(first_group, self._lengths)
            place = [edges.searchsorted(at, "right") - 1 for edges, at in zip(self._edges, group, strict=True)]
            chunk = chunks[int(np.ravel_multi_index(place, self._counts))]
            within = [at - edges[i] for edges, i, at in zip(self._edges, place, group, strict=True)]
            start = np.ravel_multi_index(within, chunk.shape[1:])
            for whole, part in zip(chunk, entries, strict=True):
                whole.reshape(-1)[start : start + len(part)] = part

        chunks = {index: np.empty((self._entries, *extent(index))) for index in indices}
        self._fetch(indices, accept)
        self._header.check(chunks.values())
        return chunks

    def _remember(self, chunks: dict[int, Values]) -> None:
        with self._lock:
            self._cached_bytes += sum(chunk.nbytes for index, chunk in chunks.items() if index not in self._cache)
            self._cache.update(chunks)
            while self._cached_bytes > _CACHED_BYTES:
                self._cached_bytes -= self._cache.popitem(last=False)[1].nbytes


def _divided(wanted: Indices, edges: Indices) -> list[tuple[int, Indices, Indices]]:
    """For each stretch that has some wanted indices: its number, their places in the list, and in the stretch."""
    stretches = edges.searchsorted(wanted, "right") - 1
    order = np.argsort(stretches, kind="stable")
    numbers, starts = np.unique(stretches[order], return_index=True)
    parts = zip(numbers.tolist(), np.split(order, starts[1:]), strict=False)
    return [(number, places, wanted[places] - edges[number]) for number, places in parts]


def _box(indices: Sequence[Indices]) -> Any:
    """Slices where they will do, since numpy copies those several times as fast."""
    if all((np.diff(each) == 1).all() for each in indices):
        return tuple(slice(each[0], each[-1] + 1) for each in indices)
    return np.ix_(*indices)


class _Entry(BackendArray):
    def __init__(self, chunks: _Chunks, entry: int) -> None:
        self._chunks, self._entry = chunks, entry
        self.shape, self.dtype = chunks.shape, np.dtype(np.float64)

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER, self._read)

    def __deepcopy__(self, _: object) -> Self:
        return self

    def _read(self, key: tuple[Any, ...]) -> Values:
        wanted = [np.arange(length)[index] for length, index in zip(self.shape, key, strict=True)]
        values = self._chunks.read(self._entry, [np.atleast_1d(each) for each in wanted])
        return values.reshape([len(each) for each in wanted if each.ndim])
