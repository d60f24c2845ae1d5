"""What the frames of a download add up to."""

import itertools
from typing import Any

from trixel.v1.fetch_pb2 import ResultFrame
from trixel.v1.result_pb2 import ChunkDone, Traffic, Usage

_WAYS = ("cross_site", "within_site")
_KINDS = [field.name for field in Traffic.DESCRIPTOR.fields]


class Tally:
    """A chunk may come twice, and counts once."""

    def __init__(self) -> None:
        self.done_chunks: set[int] = set()
        self.counts = ChunkDone()
        self.resumptions = 0
        self._warnings: list[str] = []
        self._usage = Usage()

    def add(self, frame: ResultFrame) -> None:
        self._warnings = self._warnings or list(frame.warnings)
        for alias in frame.joins:
            self.counts.unmatched[alias] += 0
        if frame.HasField("total"):
            self._raise_usage(frame.total)
        if frame.HasField("done") and frame.done.chunk not in self.done_chunks:
            self._add_chunk(frame.done)

    def as_json(self) -> dict[str, Any]:
        return {
            "cells_scanned": self.counts.cells_scanned,
            "cells_reused": min(self.counts.cells_scanned, self._usage.cells_reused),
            "bytes_read": self._usage.bytes_read,
            "unmatched": dict(sorted(self.counts.unmatched.items())),
            "retried_tasks": self._usage.retried_tasks + self.resumptions,
            "bytes": {way: {kind: getattr(getattr(self._usage, way), kind) for kind in _KINDS} for way in _WAYS},
            "warnings": self._warnings,
        }

    def _raise_usage(self, so_far: Usage) -> None:
        for way, kind in itertools.product(_WAYS, _KINDS):
            own = getattr(self._usage, way)
            setattr(own, kind, max(getattr(own, kind), getattr(getattr(so_far, way), kind)))
        self._usage.retried_tasks = max(self._usage.retried_tasks, so_far.retried_tasks)
        self._usage.bytes_read = max(self._usage.bytes_read, so_far.bytes_read)
        self._usage.cells_reused = max(self._usage.cells_reused, so_far.cells_reused)

    def _add_chunk(self, done: ChunkDone) -> None:
        self.done_chunks.add(done.chunk)
        self.counts.cells_scanned += done.cells_scanned
        for alias, cells in done.unmatched.items():
            self.counts.unmatched[alias] += cells
        pairs = itertools.zip_longest(self.counts.occupied_regions, done.occupied_regions, fillvalue=0)
        self.counts.occupied_regions = bytes(one | other for one, other in pairs)
