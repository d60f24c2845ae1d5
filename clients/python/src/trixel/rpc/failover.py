"""Failover over the listed nodes. Every request of the protocol is safe to repeat, at the same node or at another."""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import TypeVar

from google.protobuf.message import Message

from trixel.errors import Error, Refused, Unavailable, bad_argument
from trixel.rpc.node import Node, Reply
from trixel.rpc.trust import Trust

T = TypeVar("T")

_NODES_OWN = {"NODE_UNREACHABLE", "OVERLOADED", "STALE_INGEST"}
# A node that answers, but cannot reach the others, is likely cut off along with its whole site.
_SITES_OWN = {"CATALOG_UNAVAILABLE", "TOO_FEW_COPIES", "DISK_FULL"}
_HEDGE_SECONDS = 0.5
_PAUSE_SECONDS = 0.2
_SLOW_FAILURE_SECONDS = 2
_MIN_TRY_SECONDS, _MAX_TRY_SECONDS = 4, 10
_FAILBACK_SECONDS = 60


class IdleTimeout:
    """Bounds the time spent without progress."""

    def __init__(self, seconds: float) -> None:
        self.seconds = seconds
        self.progressed()

    def progressed(self) -> None:
        self._since = time.monotonic()

    def left(self) -> float:
        return self._since + self.seconds - time.monotonic()

    def millis_for_try(self, node: Node) -> int:
        """How long one node may wait for the catalog. It may be the one that is cut off."""
        seconds = min(max(self.seconds - self.left(), _MIN_TRY_SECONDS), _MAX_TRY_SECONDS) * node.stretch
        return max(1, int(1000 * min(seconds, self.left())))


class Federation:
    """Stays with one node for as long as it answers, and prefers those listed first. Thread-safe."""

    def __init__(self, urls: Sequence[str], token: str, timeout_seconds: float, user: str) -> None:
        self.trust = Trust(token)
        self.nodes = [Node(url, self.trust) for url in urls]
        self.timeout_seconds = timeout_seconds
        self.user = user
        self._choosing = threading.Lock()
        self._current: Node | None = None
        self._chosen_at = 0.0
        self._first = 0
        self._avoided_site: str | None = None
        self._is_closed = False

    def call(self, method: str, request: Callable[[int], Message], reply: type[Reply]) -> Reply:
        """`request` is made anew for each try, from the milliseconds that the node may wait."""
        timeout = IdleTimeout(self.timeout_seconds)
        return self.attempt(lambda node: node.call(method, request(timeout.millis_for_try(node)), reply), timeout)

    def attempt(self, work: Callable[[Node], T], timeout: IdleTimeout) -> T:
        """Repeats the work at one node after another, for as long as its failures may be that node's own."""
        most_telling: Error | None = None
        pardons = max(3, len(self.nodes))
        while True:
            node, began = None, time.monotonic()
            try:
                node = self._choose()
                if most_telling is None:
                    timeout.progressed()
                return work(node)
            except Error as error:
                if error.code not in _NODES_OWN | _SITES_OWN:
                    raise
                was_slow = time.monotonic() - began > _SLOW_FAILURE_SECONDS
                if most_telling is None or _tells_more(error, most_telling, was_slow):
                    most_telling = error
                # The time that a node wastes by freezing is not held against the others.
                if node and error.code == "NODE_UNREACHABLE" and was_slow and (pardons := pardons - 1) >= 0:
                    timeout.progressed()
                self._leave(node, error)
                if timeout.left() <= 0:
                    raise most_telling from None
            time.sleep(_PAUSE_SECONDS)

    def is_cut_off(self, node: Node) -> bool:
        """Whether this node cannot reach the catalog, while another can."""
        others = (ping.result() for ping in _hedged_pings(self.nodes) if not ping.exception())
        return node.ping().pong.lacks_catalog and any(map(_is_sound, others)) and node.ping().pong.lacks_catalog

    def close(self) -> None:
        self._is_closed = True
        for node in self.nodes:
            node.close()

    def _leave(self, node: Node | None, error: Error) -> None:
        with self._choosing:
            if node and node is self._current:
                self._current, self._first = None, self.nodes.index(node) + 1
                self._avoided_site = node.pong.site if error.code in _SITES_OWN else self._avoided_site

    def _choose(self) -> Node:
        with self._choosing:
            if self._is_closed:
                raise bad_argument("The store has been closed. Connect again.")
            if self._current not in (None, self.nodes[0]) and time.monotonic() - self._chosen_at > _FAILBACK_SECONDS:
                self._current, self._first, self._avoided_site = None, 0, None
            if self._current is None:
                self._current, self._chosen_at = self._best_to_answer(), time.monotonic()
            return self._current

    def _best_to_answer(self) -> Node:
        passed_over: list[Node] = []
        failures: list[Error] = []
        for ping in _hedged_pings(self.nodes[self._first :] + self.nodes[: self._first]):
            try:
                node = ping.result()
            except Error as error:
                failures.append(error)
                continue
            if _is_sound(node) and node.pong.site != self._avoided_site:
                return node
            passed_over.append(node)
        if passed_over:
            return max(passed_over, key=lambda node: (_is_sound(node), node.pong.ready))
        message = f"None of the {len(self.nodes)} nodes answers. {failures[0]} Check that the federation is running."
        raise next((e for e in failures if isinstance(e, Refused)), Unavailable("NODE_UNREACHABLE", message))


def _hedged_pings(nodes: list[Node]) -> Iterator[Future[Node]]:
    """Asks the nodes in order, and ever more at once while they are silent. Gives each ping as it ends."""
    pool = ThreadPoolExecutor(len(nodes), "trixel-ping")
    waiting: set[Future[Node]] = set()
    more = 1
    try:
        while nodes or waiting:
            waiting |= {pool.submit(node.ping) for node in nodes[:more]}
            nodes = nodes[more:]
            ended, waiting = wait(waiting, _HEDGE_SECONDS, FIRST_COMPLETED)
            more = len(ended) or 2 * len(waiting)
            yield from ended
    finally:
        pool.shutdown(wait=False)


def _tells_more(latest: Error, earlier: Error, was_slow: bool) -> bool:
    """The last try may leave the catalog only a moment to answer in. That must not hide an earlier cause."""
    was_hurried = latest.code == "CATALOG_UNAVAILABLE" and not was_slow
    return latest.code != "NODE_UNREACHABLE" and (not was_hurried or earlier.code == "NODE_UNREACHABLE")


def _is_sound(node: Node) -> bool:
    return node.pong.ready and not node.pong.lacks_catalog
