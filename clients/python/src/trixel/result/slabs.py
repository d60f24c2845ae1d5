"""Gathers a result's blocks into whole slabs, since a file's library takes long over each write of any size."""

import math
import threading
from collections.abc import Sequence

import numpy as np

from trixel.boxes import box_shape
from trixel.result.assembly import Table
from trixel.result.header import Header, Values

SLAB_GROUPS = 1 << 17
_MAX_WAITING_BYTES = 256 << 20
_LOCKS = 64


class _Slab:
    def __init__(self, first: int, size: int, entries: int) -> None:
        self.first = first
        self.values = np.empty((entries, size), "<f8")
        self.has_come = bytearray(size)


class SlabTable:
    """Slabs are the boxes of `SLAB_GROUPS`. If too many are incomplete, the oldest is written in parts.

    The target gets writes from several threads, but for one slab only one at a time.
    """

    def __init__(self, target: Table, max_waiting_bytes: int = _MAX_WAITING_BYTES) -> None:
        self._target = target
        self._max_waiting_bytes = max_waiting_bytes
        self._waiting: dict[int, _Slab] = {}
        self._lock = threading.Lock()
        self._write_locks = [threading.Lock() for _ in range(_LOCKS)]

    def begin(self, header: Header) -> None:
        self._target.begin(header)
        sides = box_shape(header.shape, SLAB_GROUPS)
        self._size = math.prod(sides)
        # Slabs divide each stretch of this many groups, and the last of them may be short.
        cut = [axis for axis, side in enumerate(sides) if side < header.shape[axis]]
        self._stretch = math.prod(header.shape[max(cut, default=0) :])
        self._max_waiting = self._max_waiting_bytes // (8 * self._size * len(header.entries))

    def write(self, first_group: int, entries: Sequence[Values]) -> None:
        done = 0
        while done < len(entries[0]):
            within = (first_group + done) % self._stretch
            offset = within % self._size
            size = min(self._size, self._stretch - within + offset)
            count = min(size - offset, len(entries[0]) - done)
            parts = [each[done : done + count] for each in entries]
            if count == size:
                with self._write_lock(first_group + done):
                    self._target.write(first_group + done, parts)
            elif due := self._add(first_group + done - offset, size, offset, parts):
                self._write(due)
            done += count

    def finish(self) -> None:
        """Writes the rest of the slabs that were written in parts."""
        while self._waiting:
            self._write(self._waiting.popitem()[1])

    def _add(self, first: int, size: int, offset: int, parts: Sequence[Values]) -> _Slab | None:
        """Returns a slab that is now to be written."""
        with self._lock:
            slab = self._waiting.pop(first, None) or _Slab(first, size, len(parts))
            place = slice(offset, offset + len(parts[0]))
            # numpy would hand over the interpreter's lock, to threads that then only queue for this one.
            for whole, part in zip(slab.values, parts, strict=True):
                whole[place].data.cast("B")[:] = part.data.cast("B")
            slab.has_come[place] = b"\1" * len(parts[0])
            if 0 not in slab.has_come:
                return slab
            self._waiting[first] = slab
            return self._waiting.pop(next(iter(self._waiting))) if len(self._waiting) > self._max_waiting else None

    def _write(self, slab: _Slab) -> None:
        edges = np.flatnonzero(np.diff(np.frombuffer(slab.has_come, bool), prepend=False, append=False))
        with self._write_lock(slab.first):
            for start, end in edges.reshape(-1, 2).tolist():
                self._target.write(slab.first + start, list(slab.values[:, start:end]))

    def _write_lock(self, first: int) -> threading.Lock:
        return self._write_locks[first // self._size % _LOCKS]
