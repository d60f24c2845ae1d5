"""Turns the blocks of a result, which come in any order and perhaps twice, into writes of consecutive groups."""

import math
import os
import tempfile
import threading
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from typing import IO, Protocol

import numpy as np
from numpy.typing import NDArray

from trixel.errors import Refused
from trixel.result.blocks import runs_of, values_of
from trixel.result.header import Header, Values
from trixel.v1.result_pb2 import BlockProto, LayoutProto

_WRITERS = min(8, os.cpu_count() or 1)
_KEPT_BYTES = 16 << 20


class Table(Protocol):
    """Where the values go. Groups are numbered in the result's row-major order. Several threads may write at once."""

    def begin(self, header: Header) -> None: ...

    def write(self, first_group: int, entries: Sequence[Values]) -> None: ...


class MemoryTable:
    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes

    def begin(self, header: Header) -> None:
        if (size := 8 * len(header.entries) * math.prod(header.shape)) > self._max_bytes:
            message = (
                f"The result takes {size:,} bytes, and max_bytes is {self._max_bytes:,}. Raise that, or use download()."
            )
            raise Refused("LIMIT_EXCEEDED", message)
        self.header = header
        self.values = {name: np.empty(header.shape) for name in header.entries}

    def write(self, first_group: int, entries: Sequence[Values]) -> None:
        for whole, part in zip(self.values.values(), entries, strict=True):
            whole.reshape(-1)[first_group : first_group + len(part)] = part


class NoTable:
    """For a result that is only to be checked."""

    def begin(self, header: Header) -> None:
        pass

    def write(self, first_group: int, entries: Sequence[Values]) -> None:
        pass


class _Checked:
    def __init__(self, table: Table, lacking: Mapping[str, Collection[str]]) -> None:
        self._table, self._lacking = table, lacking
        self._header: Header | None = None

    def begin(self, header: Header) -> None:
        self._header = header
        self._table.begin(replace(header, lacking=self._lacking))

    def write(self, first_group: int, entries: Sequence[Values]) -> None:
        if self._header:
            self._header.check(entries)
        self._table.write(first_group, entries)


def is_sparse(layout: LayoutProto) -> bool:
    return any(axis.WhichOneof("kind") in ("trixel_level", "cells") for axis in layout.axes)


class Assembly(ExitStack):
    """Use it in `with`, which ends its threads and removes what it had to keep on disk."""

    def __init__(
        self, table: Table, scratch: str | None = None, lacking: Mapping[str, Collection[str]] | None = None
    ) -> None:
        super().__init__()
        self._table = _Checked(table, lacking or {})
        self._scratch = scratch
        self._sparse: _SparseGroups | None = None
        self._writers = ThreadPoolExecutor(_WRITERS, "trixel-writer")
        self._room = threading.Semaphore(2 * _WRITERS)
        self._failure: BaseException | None = None
        self.callback(self._writers.shutdown)
        # Once glibc has freed this much at once, it keeps smaller buffers for the next batch. Otherwise each batch
        # faults in fresh pages, which was half of the kernel's time (journal/decisions/drop-behind.md).
        np.empty(_KEPT_BYTES, np.uint8)

    def begin(self, layout: LayoutProto) -> None:
        if is_sparse(layout):
            self._sparse = _SparseGroups(layout, self.enter_context(tempfile.TemporaryFile(dir=self._scratch)))
        else:
            self._table.begin(Header.of(layout))

    def accept(self, blocks: Sequence[BlockProto]) -> None:
        """For any thread. It waits while the writers are behind, and raises the failure of any earlier write."""
        if self._sparse:
            for block in blocks:
                self._sparse.add(block)
        else:
            self._raise_failure()
            self._room.acquire()
            self._writers.submit(self._write, blocks)

    def finish(self) -> None:
        self._writers.shutdown()
        self._raise_failure()
        if self._sparse:
            self._sparse.write_to(self._table)

    def _write(self, blocks: Sequence[BlockProto]) -> None:
        try:
            for first_group, entries in runs_of(blocks):
                self._table.write(first_group, entries)
        except BaseException as failure:
            self._failure = failure
        finally:
            self._room.release()

    def _raise_failure(self) -> None:
        if self._failure:
            raise self._failure


class _SparseGroups:
    """Sparse groups wait on disk until all their ids are known. Only the ids, and then one period, are in memory."""

    def __init__(self, layout: LayoutProto, file: IO[bytes]) -> None:
        self._layout = layout
        self._file = file
        self._lock = threading.Lock()
        self._record = np.dtype([("id", np.int64), ("values", np.float64, (len(layout.entries),))])
        self._runs: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
        self._ids = [np.empty(0, np.int64)]

    def add(self, block: BlockProto) -> None:
        groups = np.empty(len(block.trixels), self._record)
        groups["id"], groups["values"] = np.array(block.trixels), np.transpose(values_of([block]))
        periods = np.array(block.periods)
        order = np.argsort(periods, kind="stable")
        numbers, starts = np.unique(periods[order], return_index=True)
        with self._lock:
            for period, run in zip(numbers.tolist(), np.split(groups[order], starts[1:]), strict=True):
                self._runs[period].append((self._file.tell(), run.nbytes))
                self._file.write(run.tobytes())
            self._ids.append(groups["id"].copy())
            if sum(map(len, self._ids)) > 2 * len(self._ids[0]):
                self._ids = [_distinct(self._ids)]

    def write_to(self, table: Table) -> None:
        # A file cannot have an empty dimension, so a result without groups lists an empty one.
        axis = self._layout.axes[-1]
        may_be_empty = axis.cells and isinstance(table, MemoryTable)
        ids = _distinct(self._ids) if self._runs or may_be_empty else np.array([8 << 2 * axis.trixel_level])
        table.begin(header := Header.of(self._layout).with_last(np.arange(len(ids)) if axis.cells else ids))
        when_empty = np.array([[entry.when_empty] for entry in self._layout.entries])
        for period in range(math.prod(header.shape[:-1])):
            values = when_empty.repeat(len(ids), axis=1)
            for offset, length in self._runs[period]:
                self._file.seek(offset)
                run = np.frombuffer(self._file.read(length), self._record)
                values[:, np.searchsorted(ids, run["id"])] = run["values"].T
            table.write(period * len(ids), list(values))


def _distinct(runs: Sequence[NDArray[np.int64]]) -> NDArray[np.int64]:
    """Each run is in order already. `numpy.unique` would hash them first, which takes many times as long."""
    ids = np.sort(np.concatenate(runs), kind="stable")
    return ids.compress(np.diff(ids, prepend=-1) != 0)
