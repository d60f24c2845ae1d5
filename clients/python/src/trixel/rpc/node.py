"""Calls to one node. They have no deadline, since work may take any time: pings tell a frozen node from a busy one."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from operator import methodcaller
from typing import Any, TypeVar
from urllib.parse import urlsplit

import grpc
from google.protobuf.message import Message

from trixel.errors import Error, Refused, Unavailable, bad_argument, older_release
from trixel.rpc.trust import Trust
from trixel.v1.common_pb2 import Empty
from trixel.v1.status_pb2 import Pong

Reply = TypeVar("Reply", bound=Message)

_QUIET_SECONDS = 0.5
_PING_SECONDS = 4.0
# A ping that has waited for this long is seldom answered.
_SILENT_SECONDS = 1.0
# An older call has work to lose, and waits until its node is known to be lost.
_YOUNG_SECONDS = 10
# A job that is younger has next to nothing to lose.
_JUST_BEGUN_SECONDS = 2
_JOBS_TIMED = 8
_MIN_PATIENCE_SECONDS = 0.2
_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.max_metadata_size", 1 << 16),
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 200),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # A firewall may silence one connection, while the node answers on others. These are the Java client's times.
    ("grpc.keepalive_time_ms", 15_000),
    ("grpc.keepalive_timeout_ms", 45_000),
    ("grpc.http2.ping_timeout_ms", 45_000),
    ("grpc.http2.max_pings_without_data", 0),
    # Pings get a socket of their own, so that they do not queue behind megabytes on a slow link.
    ("grpc.use_local_subchannel_pool", 1),
]
# A call's own thread reads its replies, which halves their cost. A ping is not read to its end, so it cannot have this.
_WORK_OPTIONS = [*_OPTIONS, ("SingleThreadedUnaryStream", 1)]
_WRITES = {"CancelJob", "ChangeRights", "CommitParts", "CreateDataset", "Delete", "Save"}
_ERRORS = {
    grpc.StatusCode.INVALID_ARGUMENT: Refused,
    grpc.StatusCode.UNAUTHENTICATED: Refused,
    grpc.StatusCode.UNAVAILABLE: Unavailable,
}


def _host_and_port(url: str) -> tuple[str, int]:
    try:
        parts = urlsplit(url if "://" in url else f"https://{url}")
        if parts.scheme == "https" and parts.hostname and parts.port:
            return parts.hostname, parts.port
    except ValueError:
        pass
    raise bad_argument(f"'{url}' is not of the form https://HOST:PORT.")


def _is_connected(channel: Any) -> bool:
    """The public `subscribe` would take a thread for each channel, and tell late."""
    return bool(channel._channel.check_connectivity_state(False) == grpc.ChannelConnectivity.READY.value[0])


class Node:
    """Thread-safe. It connects when it is first called."""

    def __init__(self, url: str, trust: Trust) -> None:
        self._host, self._port = _host_and_port(url)
        self.address = f"[{self._host}]:{self._port}" if ":" in self._host else f"{self._host}:{self._port}"
        self.pong = Pong()
        # Says whether the client has found another node to go on at, now that this one is silent.
        self.is_replaced: Callable[[], bool] = lambda: False
        # Likewise, for a node that is only late. Its argument says whether that is still so.
        self.is_left_for_neighbour: Callable[[Callable[[], bool]], bool] = lambda _: False
        # Has the client ask other nodes who was removed. A node that is not listed was named by one that has passed.
        self.ask_witnesses: Callable[[], None] | None = None
        self._trust = trust
        self._channels: dict[bool, grpc.Channel] = {}
        self._abandoned: list[grpc.Channel] = []
        self._calls: set[object] = set()
        self._reply_seconds: deque[float] = deque(maxlen=_JOBS_TIMED)
        self._lock = threading.Lock()

    @property
    def stretch(self) -> float:
        """By how much a shortage of processors makes the node slower."""
        return max(1.0, self.pong.timeout_stretch)

    @property
    def patience_seconds(self) -> float | None:
        """The longest wait of the latest jobs for a first reply. None if they are too few, or too slow, to go by."""
        latest = self._reply_seconds.copy()
        is_known = len(latest) == _JOBS_TIMED and max(latest) < _SILENT_SECONDS
        return max(_MIN_PATIENCE_SECONDS, *latest) if is_known else None

    def ping(self) -> "Node":
        try:
            self.pong = next(self._start("Ping", Empty(), Pong, _PING_SECONDS * self.stretch))
        except grpc.RpcError as failure:
            if failure.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                self._abandon_channels()
            raise self._error(failure) from None
        if not self.pong.format:
            raise older_release()
        return self

    def call(self, method: str, request: Message, reply: type[Reply]) -> Reply:
        replies: list[Reply] = []
        self.stream(method, request, reply, replies.append)
        return replies[-1]

    def stream(
        self,
        method: str,
        request: Message | Iterator[Message],
        reply: type[Reply],
        accept: Callable[[Reply], None],
        check: Callable[[], None] = lambda: None,
    ) -> None:
        """Hands each reply to `accept`. Any exception, such as Ctrl-C's, cancels the call at the node too.

        Another thread runs `check` twice a second while this one waits. An error that it raises ends the call.
        """
        call = self._start(method, request, reply)
        began = time.monotonic() if method == "Fetch" else None
        patience = self.patience_seconds if began else None
        self._calls.add(watch := _Watch(self, call, check, isinstance(request, Message), patience))
        try:
            watch.start()
            for message in call:
                watch.waiting_since = None
                if began:
                    self._reply_seconds.append(time.monotonic() - began)
                    began = None
                accept(message)
                watch.waiting_since = time.monotonic()
        except grpc.RpcError as failure:
            error = watch.error or self._error(failure)
            error.may_have_written = method in _WRITES and isinstance(error, Unavailable) and error.retry_after is None
            raise error from None
        finally:
            watch.has_ended.set()
            call.cancel()
            self._calls.discard(watch)
            self._close_abandoned()

    def new_channel(self, options: Sequence[tuple[str, int]] = _OPTIONS) -> grpc.Channel:
        return grpc.secure_channel(
            self.address, self._trust.credentials(self._host, self._port, _PING_SECONDS), options
        )

    def close(self) -> None:
        self._calls.clear()
        self._abandon_channels()

    def _abandon_channels(self) -> None:
        """The silence may be the connections' own, so later calls make new ones. Calls under way may still end well."""
        with self._lock:
            while self._channels:
                self._abandoned.append(self._channels.popitem()[1])
        self._close_abandoned()

    def _close_abandoned(self) -> None:
        with self._lock:
            while self._abandoned and not self._calls:
                self._abandoned.pop().close()

    def _start(
        self, method: str, request: Message | Iterator[Message], reply: type[Reply], seconds: float | None = None
    ) -> Any:
        is_ping = method == "Ping"
        if (channel := self._channels.get(is_ping)) is None:
            channel = self._channels.setdefault(is_ping, self.new_channel(_OPTIONS if is_ping else _WORK_OPTIONS))
        try:
            # gRPC connects again by itself, to whoever has the address by then.
            if not any(map(_is_connected, list(self._channels.values()))):
                self._trust.refuse_if_removed(self._host, self._port, _PING_SECONDS * self.stretch, self.ask_witnesses)
            kind: Any = channel.unary_stream if isinstance(request, Message) else channel.stream_stream
            start = kind(f"/trixel.v1.Clients/{method}", methodcaller("SerializeToString"), reply.FromString)
            return start(request, timeout=seconds, metadata=(("authorization", f"Bearer {self._trust.token}"),))
        except ValueError:
            if self._channels.get(is_ping) is channel:
                raise
            raise Unavailable("NODE_UNREACHABLE", f"The connection to {self.address} has been closed.") from None

    def _error(self, failure: grpc.RpcError) -> Error:
        trailers = {entry.key: str(entry.value) for entry in failure.trailing_metadata() or ()}
        code = trailers.get("trixel-error", "")
        # A node cancels its work only when it stops, which is no reason for its caller to give up.
        if code not in ("", "CANCELLED"):
            error = _ERRORS.get(failure.code(), Error)(code, failure.details() or code)
            if millis := trailers.get("trixel-retry-after-millis"):
                error.retry_after = int(millis) / 1000
            return error
        if failure.code() == grpc.StatusCode.UNIMPLEMENTED:
            return older_release()
        if failure.code() == grpc.StatusCode.RESOURCE_EXHAUSTED:
            return Refused("LIMIT_EXCEEDED", f"A message to {self.address} is too large: {failure.details()}")
        return Unavailable("NODE_UNREACHABLE", f"Node {self.address} does not answer ({failure.details()}).")


class _Watch(threading.Thread):
    """Cancels a call whose node has stopped answering, or whose check fails."""

    def __init__(
        self, node: Node, call: grpc.RpcContext, check: Callable[[], None], may_leave: bool, patience: float | None
    ) -> None:
        super().__init__(name="trixel-watch", daemon=True)
        self._node, self._call, self._check = node, call, check
        self._young_until = time.monotonic() + (_YOUNG_SECONDS if may_leave else 0)
        self._patience, self._just_begun_until = patience, time.monotonic() + _JUST_BEGUN_SECONDS
        self.has_ended = threading.Event()
        self.waiting_since: float | None = time.monotonic()
        self.error: Error | None = None

    def run(self) -> None:
        try:
            quiet = min(self._patience or _QUIET_SECONDS, _QUIET_SECONDS)
            while not self.has_ended.wait(quiet):
                if (since := self.waiting_since) is not None:
                    self._check()
                    if time.monotonic() - since >= quiet:
                        self._ping(since)
                quiet = _QUIET_SECONDS
        except Error as error:
            self.error = error
            self._call.cancel()

    def _ping(self, since: float) -> None:
        pool = ThreadPoolExecutor(1, "trixel-ping")
        ping = pool.submit(self._node.ping)
        pool.shutdown(wait=False)
        patience = self._patience if self._patience and time.monotonic() < self._just_begun_until else 0

        def is_late() -> bool:
            return not ping.done() and self.waiting_since == since

        wait([ping], patience * self._node.stretch)
        if patience and is_late() and self._node.is_left_for_neighbour(is_late):
            raise Unavailable("NODE_UNREACHABLE", f"Node {self._node.address} has stopped answering.")
        answered, _ = wait([ping], (_SILENT_SECONDS - patience) * self._node.stretch)
        may_leave = not answered and self.waiting_since == since and time.monotonic() < self._young_until
        if may_leave and self._node.is_replaced():
            raise Unavailable("NODE_UNREACHABLE", f"Node {self._node.address} has stopped answering.")
        try:
            ping.result()
        except Error as error:
            # A node that refuses the token is alive, and may yet report a write that began in time.
            if self.waiting_since == since and error.code != "BAD_TOKEN":
                raise
