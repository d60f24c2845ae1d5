"""Failover over the listed nodes. Every request of the protocol is safe to repeat, at the same node or at another."""

import os
import random
import threading
import time
from collections.abc import Callable, Container, Iterator, Sequence, Set
from contextlib import contextmanager, suppress
from functools import cache, partial
from typing import Any, TypeVar

from google.protobuf.message import Message

from trixel.errors import Error, Refused, Unavailable, after_last_attempt, bad_argument
from trixel.rpc import formats
from trixel.rpc.budget import RetryBudget
from trixel.rpc.node import Node, Reply
from trixel.rpc.search import HEDGE_SECONDS, SAMPLE, hedged_pings, in_order, prompt_answers
from trixel.rpc.trust import Trust
from trixel.rpc.vetting import Witnesses
from trixel.v1.job_pb2 import SubmitRequest

T = TypeVar("T")

_NODES_OWN = {"NODE_UNREACHABLE", "OVERLOADED", "STALE_INGEST"}
# A node that answers, but cannot reach the others, is likely cut off along with its whole site.
_SITES_OWN = {"CATALOG_UNAVAILABLE", "TOO_FEW_COPIES", "DISK_FULL"}
_NONE: Set[str] = frozenset()
_HURRIED_HEDGE_SECONDS = 0.2
# Those of about four clients. A lone client keeps to the node that it lists first.
_CROWDED_CONNECTIONS = 8
_MAX_ALTERNATIVES, _ALTERNATIVES_ASKED = 6, 2
_SECONDS_BETWEEN_MOVES = 2
_PAUSE_SECONDS = 0.2
_SLOW_FAILURE_SECONDS = 2
_MIN_TRY_SECONDS, _MAX_TRY_SECONDS = 4, 10
_FAILBACK_SECONDS = 60
# Its own, since users seed the module's, and their clients would then all draw alike.
_random = random.SystemRandom()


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
    """Stays with one node for as long as it answers, and prefers those listed first.

    If that node is crowded or overloaded, the least crowded of it and two others of its site is taken. Thread-safe.
    """

    def __init__(self, urls: Sequence[str], token: str, timeout_seconds: float, user: str) -> None:
        self.trust = Trust(token)
        self.nodes = [Node(url, self.trust) for url in urls]
        self._timeout_seconds = timeout_seconds
        self._this_thread = threading.local()
        self.user = user
        self._choosing = threading.Lock()
        self._current: Node | None = None
        self._chosen_at = 0.0
        self._first = 0
        self._avoided_site: str | None = None
        self._is_closed = False
        self._alternatives: dict[str, list[Node]] = {}
        self._until_next_move = IdleTimeout(0)
        self._budget = RetryBudget()
        witnesses = Witnesses(self.nodes, self.trust)
        for node in self.nodes:
            if len(self.nodes) > 1:
                node.ask_witnesses = partial(witnesses.ask_about, node)
            node.is_replaced = partial(self._replace_silent, node)
            node.is_left_for_neighbour = partial(self._move_beside, node)

    @property
    def timeout_seconds(self) -> float:
        return getattr(self._this_thread, "timeout_seconds", None) or self._timeout_seconds

    @contextmanager
    def timeout(self, seconds: float | None) -> Iterator[None]:
        """Gives all of this thread's requests another timeout meanwhile."""
        self._this_thread.timeout_seconds = seconds
        try:
            yield
        finally:
            self._this_thread.timeout_seconds = None

    def call(self, method: str, request: Callable[[int], Message], reply: type[Reply]) -> Reply:
        """`request` is made anew for each try, from the milliseconds that the node may wait."""
        timeout, began = IdleTimeout(self.timeout_seconds), time.monotonic()

        def ask(node: Node) -> Reply:
            message = request(timeout.millis_for_try(node))
            if isinstance(message, SubmitRequest):
                message.age_millis = int(1000 * (time.monotonic() - began))
            formats.check_is_known(message, node)
            return node.call(method, message, reply)

        return self.attempt(ask, timeout)

    def attempt(
        self, work: Callable[[Node], T], timeout: IdleTimeout, final: Container[str] = (), sites_own: Set[str] = _NONE
    ) -> T:
        """Repeats the work at one node after another, for as long as its failures may be that node's own.

        `final` has codes that, for this work, no other node would mend, and `sites_own` those that another site might.
        """
        sites_own = _SITES_OWN | sites_own
        most_telling: Error | None = None
        may_have_written = False
        pardons, refusals = max(3, min(len(self.nodes), SAMPLE)), 0
        while True:
            node, began = None, time.monotonic()
            try:
                node = self._choose()
                if most_telling is None:
                    timeout.progressed()
                outcome = work(node)
                self._budget.succeeded()
                return outcome
            except Error as error:
                if may_have_written and error.code in ("BAD_TOKEN", "FORBIDDEN"):
                    # A refusal would say that nothing was changed.
                    doubt = "The change may or may not have been made: its reply was lost, and its repeat was refused."
                    raise Unavailable("CATALOG_UNAVAILABLE", f"{doubt} {error}") from None
                if error.code in final or error.code not in _NODES_OWN | sites_own:
                    raise
                may_have_written |= error.may_have_written
                if node and error.retry_after is not None:
                    self._wait_out(error, node, timeout, error.retry_after if refusals else 0)
                    most_telling, refusals = error, refusals + 1
                    continue
                was_slow = time.monotonic() - began > _SLOW_FAILURE_SECONDS
                if most_telling is None or _tells_more(error, most_telling, was_slow):
                    most_telling = error
                # The time that a node wastes by freezing is not held against the others.
                if node and error.code == "NODE_UNREACHABLE" and was_slow and (pardons := pardons - 1) >= 0:
                    timeout.progressed()
                has_next_node = node is not None and self._current not in (None, node)
                self._leave(node, error.code in sites_own)
                if timeout.left() <= 0:
                    raise after_last_attempt(most_telling) from None
            time.sleep(0 if has_next_node else _PAUSE_SECONDS)

    def is_cut_off(self, node: Node) -> bool:
        """Whether this node cannot reach the catalog, while another can."""
        pings = hedged_pings(in_order(self.nodes, 0))
        others = (ping.result() for ping in pings if ping and not ping.exception())
        return node.ping().pong.lacks_catalog and any(map(_is_sound, others)) and node.ping().pong.lacks_catalog

    def close(self) -> None:
        self._is_closed = True
        for node in self.nodes:
            node.close()

    def __reduce__(self) -> tuple[Any, ...]:
        """The pickle holds the token."""
        return _unpickled, (
            tuple(node.address for node in self.nodes),
            self.trust.token,
            self._timeout_seconds,
            self.user,
        )

    def _wait_out(self, refusal: Error, node: Node, timeout: IdleTimeout, seconds: float) -> None:
        """Raises the refusal if there is no time or budget to retry. The jitter keeps retries from coming together."""
        pause = max(_PAUSE_SECONDS, seconds * _random.uniform(1, 1.5))
        if pause >= timeout.left() or not self._budget.try_retry():
            raise refusal from None
        self._move_beside(node, lambda: True)
        time.sleep(pause)

    def _move_beside(self, node: Node, is_still_so: Callable[[], bool]) -> bool:
        """Under overload every node refuses or is late, so the client moves only now and then, and within its site."""
        with self._choosing:
            if node is self._current and self._until_next_move.left() <= 0:
                other = min(self._others_beside(node), key=_crowding, default=node)
                self._current = other if is_still_so() else node
                self._until_next_move = IdleTimeout(_SECONDS_BETWEEN_MOVES)
            return self._current not in (None, node)

    def _replace_silent(self, node: Node) -> bool:
        """The silent node is asked first, so it keeps its place if it answers before another does."""
        with self._choosing:
            if node is self._current and len(self.nodes) > 1:
                # If none answers, the call's own ping decides.
                with suppress(Error):
                    found = self._best_to_answer(self.nodes.index(node), _HURRIED_HEDGE_SECONDS)
                    self._current, self._chosen_at = self._spread_from(found), time.monotonic()
            return self._current not in (None, node)

    def _spread_from(self, node: Node) -> Node:
        is_crowded = _crowding(node) >= _CROWDED_CONNECTIONS
        return min([node, *self._others_beside(node)], key=_crowding) if is_crowded else node

    def _others_beside(self, node: Node) -> list[Node]:
        """Asks two nodes that are listed where those of this node's site would be, of a few that are drawn once."""
        site = node.pong.site
        if site not in self._alternatives:
            start = max(0, self.nodes.index(node) - node.pong.place_in_site)
            near = self.nodes[start : start + node.pong.site_size]
            self._alternatives[site] = _random.sample(near, min(len(near), _MAX_ALTERNATIVES))
        others = [other for other in self._alternatives[site] if other is not node]
        asked = _random.sample(others, min(len(others), _ALTERNATIVES_ASKED))
        return [other for other in prompt_answers(asked) if _is_sound(other) and other.pong.site == site]

    def _leave(self, node: Node | None, with_its_site: bool) -> None:
        with self._choosing:
            if node and node is self._current:
                self._current, self._first = None, self.nodes.index(node) + 1
                self._avoided_site = node.pong.site if with_its_site else self._avoided_site

    def _choose(self) -> Node:
        with self._choosing:
            if self._is_closed:
                raise bad_argument("The store has been closed. Connect again.")
            if self._current not in (None, self.nodes[0]) and time.monotonic() - self._chosen_at > _FAILBACK_SECONDS:
                self._current, self._first, self._avoided_site = None, 0, None
            if self._current is None:
                self._current, self._chosen_at = self._spread_from(self._best_to_answer(self._first)), time.monotonic()
            return self._current

    def _best_to_answer(self, first: int, hedge_seconds: float = HEDGE_SECONDS) -> Node:
        passed_over: list[Node] = []
        failures: list[Error] = []
        for ping in hedged_pings(in_order(self.nodes, first), hedge_seconds):
            if ping is None:
                if passed_over and hedge_seconds < HEDGE_SECONDS:
                    break
                continue
            try:
                node = ping.result()
            except Error as error:
                failures.append(error)
                continue
            if _is_sound(node) and node.pong.site != self._avoided_site:
                return node
            passed_over.append(node)
        # Nodes that are cut off still take a revoked token. A few refusals may be from nodes of another federation.
        refusals = [error for error in failures if error.code == "BAD_TOKEN"]
        if len(refusals) > len(passed_over) and not any(map(_is_sound, passed_over)):
            raise refusals[0]
        if passed_over:
            return max(passed_over, key=lambda node: (_is_sound(node), node.pong.ready))
        message = f"None of the {len(self.nodes)} nodes answers. {failures[0]} Check that the federation is running."
        raise next((e for e in failures if isinstance(e, Refused)), Unavailable("NODE_UNREACHABLE", message))


def _unpickled(*arguments: Any) -> Federation:
    """A process's tasks share their connections, which it must not take over from its parent."""
    return _shared(os.getpid(), *arguments)


@cache
def _shared(_process: int, urls: tuple[str, ...], token: str, timeout_seconds: float, user: str) -> Federation:
    return Federation(urls, token, timeout_seconds, user)


def _crowding(node: Node) -> int:
    """A node that its own site asks last is worse than any crowd."""
    return 2**31 if node.pong.is_asked_last else node.pong.client_connections


def _tells_more(latest: Error, earlier: Error, was_slow: bool) -> bool:
    """The last try may leave the catalog only a moment to answer in. That must not hide an earlier cause."""
    was_hurried = latest.code == "CATALOG_UNAVAILABLE" and not was_slow
    return latest.code != "NODE_UNREACHABLE" and (not was_hurried or earlier.code == "NODE_UNREACHABLE")


def _is_sound(node: Node) -> bool:
    return node.pong.ready and not node.pong.lacks_catalog
