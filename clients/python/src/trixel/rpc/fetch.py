"""The client's end of a job: streams its result, and resumes at another node with the chunks that are still missing."""

import threading
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from typing import Any, Self

from trixel.errors import Error, Unavailable
from trixel.result.blocks import groups_in
from trixel.rpc.cut_off import CutOffWatch
from trixel.rpc.failover import Federation, IdleTimeout
from trixel.rpc.node import Node
from trixel.rpc.run_submission import RunSubmission
from trixel.rpc.stripes import Stripes
from trixel.rpc.tally import Tally
from trixel.v1.common_pb2 import Obstacle
from trixel.v1.fetch_pb2 import Chunking, ChunkSet, FetchRequest, ResultFrame
from trixel.v1.job_pb2 import SubmitRequest
from trixel.v1.result_pb2 import BlockProto, LayoutProto

# Signs of progress come a second or two late, and a node's own error says more than the client's.
_GRACE_SECONDS = 5
_BATCH_VALUES = 1 << 19


class Download:
    """Serves one result, once. With a submission, the same call confirms the job, which saves a round trip."""

    def __init__(
        self,
        federation: Federation,
        job: str | SubmitRequest,
        *,
        only: Sequence[int] | None = None,
        on_layout: Callable[[LayoutProto], None] | None = None,
        on_blocks: Callable[[Sequence[BlockProto]], None] = lambda _: None,
        on_progress: Callable[[float], None] = lambda _: None,
    ) -> None:
        """`only` names the chunks that are wanted; None is all. Blocks come in any order, and perhaps twice."""
        self.chunking = Chunking()
        self._federation = federation
        self._job = job if isinstance(job, str) else job.id
        self._submission = None if isinstance(job, str) else RunSubmission(job)
        self._only = only
        self._on_layout, self._on_blocks, self._on_progress = on_layout, on_blocks, on_progress
        self._began = time.monotonic()
        # The first bounds the search for a node, and only new work restarts it. Any sign of life restarts the second.
        self._advance = IdleTimeout(federation.timeout_seconds)
        self._signs = IdleTimeout(federation.timeout_seconds)
        self._cut_off = CutOffWatch(federation, self._advance)
        self._may_have_begun = False
        self._fraction = 0.0
        self._obstacle: Obstacle | None = None
        self._layout: LayoutProto | None = None
        self._tally = Tally()
        self._chunk_count = 0
        self._lock = threading.Lock()

    def run(self) -> Self:
        self._federation.attempt(self._try, self._advance)
        return self

    def _try(self, node: Node) -> None:
        try:
            self._fetch(node)
        except Error as error:
            # A try that was turned away has sent no bytes that a tally would have to find.
            self._may_have_begun |= error.retry_after is None or self._chunk_count > 0
            if not (self._submission and self._submission.draw_second_id(error)):
                raise
            self._job = self._submission.id
            self._try(node)

    def _fetch(self, node: Node) -> None:
        def accept(frame: ResultFrame) -> None:
            receive(frame)
            for stripe in frame.stripes:
                request = self._request(node, part=FetchRequest.STRIPE, only=stripe.chunks, omit_layout=True)
                stripes.open(stripe, request)

        receive = self._receiver()
        with closing(Stripes(self._federation.trust, self._receiver, lambda: self._check_time(node))) as stripes:
            node.stream("Fetch", self._first_request(node), ResultFrame, accept, lambda: self._check(node))
            outcomes = stripes.outcomes()
        if outcomes:
            self._tally.resumptions += outcomes.count(False)
            last = self._request_for_rest(node, part=FetchRequest.LAST, omit_layout=True)
            node.stream("Fetch", last, ResultFrame, self._receiver(), lambda: self._check(node))

    def _first_request(self, node: Node) -> FetchRequest:
        request = self._request_for_rest(
            node,
            part=FetchRequest.FIRST if self._only is None else FetchRequest.WHOLE,
            submission=self._submission.if_unrecorded() if self._submission else None,
            only=None if self._only is None else ChunkSet(indices=self._only),
            omit_layout=self._only is not None and self._on_layout is None,
            wants_header=self._on_layout is not None and self._layout is None,
        )
        if request.HasField("submission"):
            request.submission.timeout_millis = request.catalog_timeout_millis
            request.submission.age_millis = int(1000 * (time.monotonic() - self._began))
        return request

    def _request_for_rest(self, node: Node, **fields: Any) -> FetchRequest:
        tally = self._tally
        return self._request(
            node, done_chunks=tally.done_chunks, counts=tally.counts, is_resumed=self._may_have_begun, **fields
        )

    def _request(self, node: Node, **fields: Any) -> FetchRequest:
        return FetchRequest(
            job=self._job,
            accepts_packed=True,
            accepts_float_planes=True,
            timeout_millis=int(1000 * self._federation.timeout_seconds),
            catalog_timeout_millis=self._advance.millis_for_try(node),
            age_millis=int(1000 * (time.monotonic() - self._began)),
            **fields,
        )

    def _receiver(self) -> Callable[[ResultFrame], None]:
        """Takes the frames of one call. Its blocks are handed on in batches, and before any chunk counts as done."""
        batch: list[BlockProto] = []
        values = 0

        def receive(frame: ResultFrame) -> None:
            nonlocal batch, values
            if frame.HasField("block"):
                batch.append(frame.block)
                values += groups_in(frame.block) * len(frame.block.values)
            if batch and (values >= _BATCH_VALUES or frame.HasField("done")):
                self._on_blocks(batch)
                batch, values = [], 0
            self._accept(frame)

        return receive

    def _accept(self, frame: ResultFrame) -> None:
        with self._lock:
            self._note(frame)

    def _note(self, frame: ResultFrame) -> None:
        reached = len(self._tally.done_chunks), self._fraction
        self._tally.add(frame)
        if self._submission and frame.HasField("layout"):
            self._submission.answered(frame)
        # A stripe tells only the fraction of its own chunks.
        self._chunk_count = frame.chunking.count if frame.stripes else self._chunk_count
        fraction = len(self._tally.done_chunks) / self._chunk_count if self._chunk_count else frame.progress.fraction
        self._fraction = max(self._fraction, fraction)
        if reached != (len(self._tally.done_chunks), self._fraction):
            self._advance.progressed()
        if frame.progress.HasField("obstacle"):
            self._obstacle = frame.progress.obstacle
        elif frame.HasField("layout") and self._layout:
            self._tally.resumptions += 1
        else:
            if frame.HasField("layout"):
                self._begin(frame)
            self._on_progress(self._fraction)
            self._signs.progressed()

    def _begin(self, frame: ResultFrame) -> None:
        self._layout, self.chunking = frame.layout, frame.chunking
        if self._on_layout:
            self._on_layout(frame.layout)
        self._advance.progressed()

    def _check(self, node: Node) -> None:
        if self._needs_other_nodes():
            self._cut_off.check(node)
        self._check_time(node)

    def _needs_other_nodes(self) -> bool:
        return self._obstacle is not None and self._obstacle.is_data

    def _check_time(self, node: Node) -> None:
        obstacle = self._obstacle
        if max(self._signs.left(), self._advance.left()) < -_GRACE_SECONDS * node.stretch:
            stalled = (
                f"The job has made no progress for {self._signs.seconds:g} s. Its nodes may be too busy, or hung:"
                " try again later, or connect with a longer timeout."
            )
            code = "DATA_UNAVAILABLE" if obstacle and obstacle.is_data else "OVERLOADED"
            raise Unavailable(code, obstacle.message if obstacle else stalled)

    def report(self) -> dict[str, Any]:
        """What `trixel run --json` would print. The id is not to be shown if the job might be recorded later."""
        assert self._layout is not None
        return {
            "job": self._job,
            "snapshot": self._layout.snapshot,
            "snapshot_id": self._layout.snapshot_id,
            "seconds": round(time.monotonic() - self._began, 3),
            **self._tally.as_json(),
        }
