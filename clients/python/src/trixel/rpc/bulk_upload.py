"""The client's end of a bulk ingest, whose parts go to many nodes at once. See docs/guide/streaming-ingest.md."""

import os
import queue
import threading
import uuid
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from trixel.errors import Error, Refused, Unavailable, after_last_attempt
from trixel.rpc.cut_off import CutOffWatch
from trixel.rpc.failover import Federation, IdleTimeout
from trixel.rpc.node import Node
from trixel.v1.common_pb2 import Empty
from trixel.v1.ingest_pb2 import IngestReply, IngestRequest, Lanes, PartsReply, PartsRequest
from trixel.v1.model_pb2 import DatasetProto

# Gives a source and its slabs.
Part = Callable[[], Iterator[IngestRequest]]

MIN_PART_VALUES = 32 << 20
MAX_PART_STEPS = 1 << 14
_MAX_PART_VALUES = 2 << 30
_PARTS_A_LANE = 3
_MAX_ROUNDS = 5
_MAX_ATTEMPTS = 3
_ABORT_SECONDS = 2
_BASE_BUCKETS = {DatasetProto.BASE: 1, DatasetProto.LONG: 16, DatasetProto.LONGEST: 256}


def list_lanes(federation: Federation) -> Lanes:
    """There are none unless the federation takes bulk ingests."""

    def ask(node: Node) -> Lanes:
        return node.call("ListLanes", Empty(), Lanes)

    return federation.attempt(ask, IdleTimeout(federation.timeout_seconds))


def divide(steps: NDArray[np.int64], values_of_step: int, lanes: Lanes, dataset: DatasetProto) -> list[slice]:
    """Cuts ascending steps into runs of whole buckets, unless a bucket has too many."""
    share = len(steps) * values_of_step // (_PARTS_A_LANE * len(lanes.lanes))
    wanted = -(-min(max(share, MIN_PART_VALUES), _MAX_PART_VALUES) // values_of_step)
    buckets = steps // (lanes.bucket_millis * _BASE_BUCKETS[dataset.tile_size])
    parts, first = [], 0
    while first < len(steps):
        end = int(np.searchsorted(buckets, buckets[min(first + wanted, len(steps)) - 1], "right"))
        parts.append(slice(first, min(end, first + MAX_PART_STEPS)))
        first = parts[-1].stop
    return parts


class _Advance(IdleTimeout):
    """A try makes progress once it has sent more than any before it."""

    def __init__(self, whole: IdleTimeout) -> None:
        """`whole` runs while no part of the ingest makes progress."""
        super().__init__(whole.seconds)
        self._whole = whole
        self._most_sent = 0
        self._lost = 0.0

    def left(self) -> float:
        return super().left() - self._lost

    def lane_failed(self, code: str) -> None:
        """What the lane has waited still counts. The rest of its silence was work, such as copying over a slow link."""
        longest = {"NODE_UNREACHABLE": 0, "TOO_FEW_COPIES": self.seconds / 2}.get(code, self.seconds)
        self._lost = min(self._lost + min(longest, self.seconds - super().left()), self.seconds - self._whole.left())
        self.progressed()

    def reached(self, count: int) -> None:
        if count > self._most_sent:
            self._most_sent, self._lost = count, 0
            self._whole.progressed()
            self.progressed()


class BulkUpload:
    """Serves one ingest. A lane that fails is given up, and once none is left, parts go through the listed nodes."""

    def __init__(
        self,
        federation: Federation,
        dataset: DatasetProto,
        seconds: float | None,
        lanes: Lanes,
        *,
        replace: bool = False,
    ) -> None:
        self._federation = federation
        self._seconds = seconds or federation.timeout_seconds
        self._names: dict[str, Any] = {
            "dataset": dataset.name,
            "generation": dataset.generation,
            "replace": replace,
        }
        self._idle = IdleTimeout(self._seconds)
        self._first_lanes = lanes
        self._without_lane = threading.Lock()
        self._has_failed = threading.Event()

    def run(self, parts: Sequence[Part]) -> dict[str, Any]:
        """Returns what `trixel ingest --json` would print."""
        stored: dict[int, IngestReply.Stored] = {}
        self._begin(self._first_lanes)
        for attempt in range(1, _MAX_ATTEMPTS + 1):
            try:
                committed = self._send_and_commit(parts, stored)
                break
            except BaseException as failure:
                if not isinstance(failure, Error) or failure.code != "STALE_INGEST" or attempt == _MAX_ATTEMPTS:
                    with suppress(Error):
                        # Otherwise its lease runs out.
                        self._end("AbortParts", PartsRequest(**self._names), _ABORT_SECONDS)
                    if isinstance(failure, Error):
                        raise after_last_attempt(failure) from failure.__cause__
                    raise
            # This attempt must be known to be aborted before the next begins, or both could take effect.
            ended = self._end("AbortParts", PartsRequest(**self._names), self._seconds)
            if ended.HasField("committed"):
                committed = ended.committed
                break
            self._begin(list_lanes(self._federation))
        counts = {"cells": sum(p.cells for p in stored.values()), "dropped": sum(p.dropped for p in stored.values())}
        counts |= {"stored_bytes": sum(p.bytes for p in stored.values()), "file_bytes": 0}
        return {"version": committed.version, **counts, "replaced": committed.replaced, "out_of_range": 0}

    def _begin(self, lanes: Lanes) -> None:
        self._names["bulk_ingest"] = str(uuid.uuid4())
        self._lanes: queue.SimpleQueue[str] = queue.SimpleQueue()
        for lane in lanes.lanes:
            self._lanes.put(f"[{lane.host}]:{lane.port}" if ":" in lane.host else f"{lane.host}:{lane.port}")
        self._width = min(len(lanes.lanes) or 1, os.cpu_count() or 1)
        self._failure: Error | None = None
        self._has_failed.clear()

    def _send_and_commit(self, parts: Sequence[Part], stored: dict[int, IngestReply.Stored]) -> IngestReply.Committed:
        to_send = list(range(len(parts)))
        for _ in range(_MAX_ROUNDS):
            with ThreadPoolExecutor(self._width, "trixel-lane") as pool:
                try:
                    stored.update(zip(to_send, pool.map(lambda part: self._send(parts[part]), to_send), strict=True))
                except BaseException:
                    self._has_failed.set()
                    raise
            reply = self._commit([part.part for part in stored.values()])
            if reply.HasField("committed"):
                return reply.committed
            to_send = [number for number, part in stored.items() if part.part in reply.lacking]
        raise Unavailable("TOO_FEW_COPIES", "Nodes keep failing, and with them the copies. Nothing was ingested.")

    def _send(self, part: Part) -> IngestReply.Stored:
        advance = _Advance(self._idle)
        with suppress(queue.Empty):
            while advance.left() > 0:
                lane = self._lanes.get_nowait()
                try:
                    with closing(Node(lane, self._federation.trust)) as node:
                        outcome = self._stream(node, part, advance)
                except Error as error:
                    self._check()
                    advance.lane_failed(error.code)
                    if isinstance(error, Refused):
                        # Its address may lead to another federation from here, so only the listed nodes can refuse.
                        break
                    if error.code in ("TOO_FEW_COPIES", "CATALOG_UNAVAILABLE"):
                        # Their site may be cut off, and each further lane would take as long to say so.
                        self._lanes = queue.SimpleQueue()
                    elif self._idle.left() <= 0:
                        # Each silent lane takes seconds to show that. The listed nodes are asked several at once.
                        break
                else:
                    self._lanes.put(lane)
                    return outcome
        with self._without_lane:
            self._check()
            try:
                return self._federation.attempt(lambda node: self._stream(node, part, advance), advance)
            except Error as error:
                # Or each part that waits for this lock would take a timeout of its own.
                self._failure = self._failure or error
                self._has_failed.set()
                raise

    def _stream(self, node: Node, part: Part, advance: _Advance) -> IngestReply.Stored:
        def check() -> None:
            self._check()
            cut_off.check(node)

        cut_off = CutOffWatch(self._federation, advance)
        self._check()
        start = IngestRequest.Start(**self._names, timeout_millis=int(1000 * self._seconds), user=self._federation.user)
        start.reader = IngestRequest.CHECKED
        start.waited_millis = int(1000 * min(self._seconds, self._seconds - advance.left()))
        replies: list[IngestReply] = []
        failures: list[Exception] = []

        def requests() -> Iterator[IngestRequest]:
            yield IngestRequest(start=start)
            try:
                for count, request in enumerate(part()):
                    yield request
                    advance.reached(count)
                yield IngestRequest(end=IngestRequest.End())
            except Exception as failure:
                # Without its end, the node discards the part.
                failures.append(failure)

        try:
            node.stream("Ingest", requests(), IngestReply, replies.append, check)
        except Error:
            if not failures:
                raise
        if failures:
            raise failures[0]
        return replies[-1].stored

    def _check(self) -> None:
        if self._has_failed.is_set():
            raise self._failure or Error("CANCELLED", "The ingest has ended.")

    def _commit(self, parts: list[str]) -> PartsReply:
        """Only a client that still waits reads the version again, so a late commit overwrites nothing newer."""
        conflicts = IdleTimeout(self._seconds)
        while True:
            version = self._federation.attempt(Node.ping, IdleTimeout(self._seconds)).pong.version
            request = PartsRequest(**self._names, parts=parts, seen_version=version)
            try:
                return self._end("CommitParts", request, self._seconds)
            except Error as error:
                if error.code != "WRITE_CONFLICT" or conflicts.left() <= 0:
                    raise

    def _end(self, method: str, request: PartsRequest, seconds: float) -> PartsReply:
        timeout = IdleTimeout(seconds)

        def call(node: Node) -> PartsReply:
            request.timeout_millis = timeout.millis_for_try(node)
            return node.call(method, request, PartsReply)

        return self._federation.attempt(call, timeout, final=["STALE_INGEST"])
