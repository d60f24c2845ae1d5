"""The client's end of a job: streams its result, and resumes at another node with the chunks that are still missing."""

import itertools
import time
from collections.abc import Callable, Sequence
from typing import Any, Self

from trixel.errors import Unavailable
from trixel.rpc.failover import Federation, IdleTimeout
from trixel.rpc.node import Node
from trixel.v1.common_pb2 import Obstacle
from trixel.v1.fetch_pb2 import Chunking, ChunkSet, FetchRequest, ResultFrame
from trixel.v1.job_pb2 import SubmitRequest
from trixel.v1.result_pb2 import BlockProto, ChunkDone, LayoutProto, Traffic, Usage

# Signs of progress come a second or two late, and a node's own error says more than the client's.
_GRACE_SECONDS = 5
_CUT_OFF_CHECK_SECONDS = 3


class Download:
    """Serves one result, once. With a submission, the same call confirms the job, which saves a round trip."""

    def __init__(
        self,
        federation: Federation,
        job: str | SubmitRequest,
        *,
        only: Sequence[int] | None = None,
        on_layout: Callable[[LayoutProto], None] | None = None,
        on_block: Callable[[BlockProto], None] = lambda _: None,
        on_progress: Callable[[float], None] = lambda _: None,
    ) -> None:
        """`only` names the chunks that are wanted; None is all. Blocks come in any order, and perhaps twice."""
        self.chunking = Chunking()
        self._federation = federation
        self._job = job if isinstance(job, str) else job.id
        self._unconfirmed = None if isinstance(job, str) else job
        self._only = only
        self._on_layout, self._on_block, self._on_progress = on_layout, on_block, on_progress
        self._began = time.monotonic()
        # The first bounds the search for a node, and only new work restarts it. Any sign of life restarts the second.
        self._advance = IdleTimeout(federation.timeout_seconds)
        self._signs = IdleTimeout(federation.timeout_seconds)
        self._cut_off_check = IdleTimeout(_CUT_OFF_CHECK_SECONDS)
        self._tries = self._resumptions = 0
        self._fraction = 0.0
        self._obstacle: Obstacle | None = None
        self._layout: LayoutProto | None = None
        self._done: set[int] = set()
        self._counts = ChunkDone()
        self._warnings: list[str] = []
        self._usage = Usage()

    def run(self) -> Self:
        self._federation.attempt(self._fetch, self._advance)
        return self

    def _fetch(self, node: Node) -> None:
        request = FetchRequest(
            job=self._job,
            submission=self._unconfirmed,
            done_chunks=self._done,
            counts=self._counts,
            is_resumed=self._tries > 0,
            only=None if self._only is None else ChunkSet(indices=self._only),
            omit_layout=self._only is not None and self._on_layout is None,
            wants_header=self._on_layout is not None and self._layout is None,
            timeout_millis=int(1000 * self._federation.timeout_seconds),
            catalog_timeout_millis=self._advance.millis_for_try(node),
            age_millis=int(1000 * (time.monotonic() - self._began)),
        )
        if self._unconfirmed:
            request.submission.timeout_millis = request.catalog_timeout_millis
        self._tries += 1
        node.stream("Fetch", request, ResultFrame, self._accept, lambda: self._check(node))

    def _accept(self, frame: ResultFrame) -> None:
        if frame.HasField("total"):
            self._count(frame.total)
        self._warnings = self._warnings or list(frame.warnings)
        match frame.WhichOneof("content"):
            case "layout" if self._layout:
                self._resumptions += 1
                return
            case "layout":
                self._layout, self._unconfirmed = frame.layout, None
                self._advance.progressed()
                self.chunking = frame.chunking
                if self._on_layout:
                    self._on_layout(frame.layout)
            case "block":
                self._on_block(frame.block)
            case "done" if frame.done.chunk not in self._done:
                self._done.add(frame.done.chunk)
                _add(self._counts, frame.done)
                self._advance.progressed()
            case "progress" if frame.progress.HasField("obstacle"):
                self._obstacle = frame.progress.obstacle
                return
            case "progress" if frame.progress.fraction > self._fraction:
                self._fraction = frame.progress.fraction
                self._advance.progressed()
        self._on_progress(self._fraction)
        self._signs.progressed()

    def _check(self, node: Node) -> None:
        obstacle = self._obstacle
        if obstacle and obstacle.is_data and self._cut_off_check.left() <= 0:
            if self._federation.is_cut_off(node):
                # The wait so far was this node's fault, and another is known to do better.
                self._advance.progressed()
                raise Unavailable("CATALOG_UNAVAILABLE", f"Node {node.address} is cut off from the others. Try again.")
            self._cut_off_check.progressed()
        if max(self._signs.left(), self._advance.left()) < -_GRACE_SECONDS * node.stretch:
            stalled = (
                f"The job has made no progress for {self._signs.seconds:g} s. Its nodes may be too busy, or hung:"
                " try again later, or connect with a longer timeout."
            )
            code = "DATA_UNAVAILABLE" if obstacle and obstacle.is_data else "OVERLOADED"
            raise Unavailable(code, obstacle.message if obstacle else stalled)

    def _count(self, so_far: Usage) -> None:
        for way in ("cross_site", "within_site"):
            own, total = getattr(self._usage, way), getattr(so_far, way)
            for kind in Traffic.DESCRIPTOR.fields_by_name:
                setattr(own, kind, max(getattr(own, kind), getattr(total, kind)))
        self._usage.retried_tasks = max(self._usage.retried_tasks, so_far.retried_tasks)

    def report(self) -> dict[str, Any]:
        """What `trixel run --json` would print."""
        assert self._layout is not None
        return {
            "job": self._job,
            "snapshot": self._layout.snapshot,
            "snapshot_id": self._layout.snapshot_id,
            "seconds": round(time.monotonic() - self._began, 3),
            "cells_scanned": self._counts.cells_scanned,
            "unmatched": dict(sorted(self._counts.unmatched.items())),
            "warnings": self._warnings,
            "retried_tasks": self._usage.retried_tasks + self._resumptions,
            "bytes": {
                way: {kind.name: getattr(getattr(self._usage, way), kind.name) for kind in Traffic.DESCRIPTOR.fields}
                for way in ("cross_site", "within_site")
            },
        }


def _add(total: ChunkDone, part: ChunkDone) -> None:
    total.cells_scanned += part.cells_scanned
    for alias, cells in part.unmatched.items():
        total.unmatched[alias] += cells
    pairs = itertools.zip_longest(total.occupied_regions, part.occupied_regions, fillvalue=0)
    total.occupied_regions = bytes(one | other for one, other in pairs)
