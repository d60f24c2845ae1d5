"""The client's end of an ingest, as docs/guide/streaming-ingest.md describes it."""

import queue
from collections.abc import Callable, Iterator
from typing import Any

from trixel.errors import Error, Refused, Unavailable
from trixel.rpc.failover import Federation, IdleTimeout
from trixel.rpc.node import Node
from trixel.v1.ingest_pb2 import IngestReply, IngestRequest, Slab, SlabSourceProto
from trixel.v1.model_pb2 import DatasetProto


class Upload:
    """Serves one ingest. After a failure it sends all cells to another node, and still takes effect only once."""

    def __init__(
        self, federation: Federation, dataset: DatasetProto, seconds: float | None, *, may_replace_namesake: bool
    ) -> None:
        self._federation = federation
        self._timeout = IdleTimeout(seconds or federation.timeout_seconds)
        self._start = IngestRequest.Start(
            dataset=dataset.name,
            generation=dataset.generation,
            timeout_millis=int(1000 * self._timeout.seconds),
            user=federation.user,
            replace=may_replace_namesake,
            reader=IngestRequest.CHECKED,
        )
        self._most_slabs_sent = 0
        self._staged = IngestReply.Staged()

    def run(self, source: SlabSourceProto, slabs: Callable[[], Iterator[Slab]], cells: int) -> dict[str, Any]:
        """Returns what `trixel ingest --json` would print."""

        def send(max_cells: int) -> IngestReply.Committed:
            self._start.max_cells = max_cells
            return self._federation.attempt(lambda node: self._attempt(node, source, slabs()), self._timeout)

        try:
            committed = send(cells)
        except Refused as refusal:
            # A small ingest gets little memory, which may be too little for scattered cells or a wide halo.
            if refusal.code != "LIMIT_EXCEEDED":
                raise
            committed = send(0)
        counts = {"cells": self._staged.cells, "dropped": self._staged.dropped}
        counts |= {"stored_bytes": self._staged.bytes, "file_bytes": 0}
        return {"version": committed.version, **counts, "replaced": committed.replaced, "out_of_range": 0}

    def _attempt(self, node: Node, source: SlabSourceProto, slabs: Iterator[Slab]) -> IngestReply.Committed:
        self._start.earlier_attempt = self._staged.attempt
        self._start.waited_millis = int(1000 * (self._timeout.seconds - max(0, self._timeout.left())))
        start, outcome = IngestRequest(start=self._start), IngestReply.Committed()
        # The node's replies pass to gRPC's thread, which sends the requests. None ends them.
        replies: queue.SimpleQueue[IngestReply | None] = queue.SimpleQueue()
        failures: list[Exception] = []

        def requests() -> Iterator[IngestRequest]:
            yield start
            try:
                while reply := replies.get():
                    yield from self._answer(reply, source, slabs)
            except Exception as failure:
                # Without its end, the node aborts the ingest.
                failures.append(failure)

        def accept(reply: IngestReply) -> None:
            if reply.HasField("staged"):
                if reply.staged.attempt == self._staged.attempt and self._timeout.left() <= 0:
                    raise Unavailable("WRITE_CONFLICT", "Others keep changing the same steps. Nothing was ingested.")
                self._staged = reply.staged
            outcome.MergeFrom(reply.committed)
            replies.put(reply)

        try:
            node.stream("Ingest", requests(), IngestReply, accept)
        except Error as error:
            error.may_have_written = bool(self._staged.attempt)
            if not failures:
                raise
        finally:
            replies.put(None)
        if failures:
            raise failures[0]
        return outcome

    def _answer(self, reply: IngestReply, source: SlabSourceProto, slabs: Iterator[Slab]) -> Iterator[IngestRequest]:
        if reply.HasField("accepted"):
            yield IngestRequest(source=source)
            for count, slab in enumerate(slabs, 1):
                yield IngestRequest(slab=slab)
                if count > self._most_slabs_sent:
                    self._most_slabs_sent = count
                    self._timeout.progressed()
            yield IngestRequest(end=IngestRequest.End())
        elif reply.HasField("staged"):
            yield IngestRequest(commit=IngestRequest.Commit(seen_version=reply.staged.seen_version))
