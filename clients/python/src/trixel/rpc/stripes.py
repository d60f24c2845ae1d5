"""Fetches the parts of a large result from many nodes at once."""

import threading
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, Future, ThreadPoolExecutor, wait
from contextlib import closing

from trixel.errors import Error
from trixel.rpc.node import Node
from trixel.rpc.trust import Trust
from trixel.v1.fetch_pb2 import FetchRequest, ResultFrame, Stripe

_MAX_AT_ONCE = 32


class Stripes:
    """A stripe whose node fails or cannot be reached is given up. The download's last call gets its chunks."""

    def __init__(
        self, trust: Trust, receiver: Callable[[], Callable[[ResultFrame], None]], check: Callable[[], None]
    ) -> None:
        self._trust, self._receiver, self._check = trust, receiver, check
        self._pool = ThreadPoolExecutor(_MAX_AT_ONCE, "trixel-stripe")
        self._outcomes: list[Future[bool]] = []
        self._is_closed = threading.Event()

    def open(self, stripe: Stripe, request: FetchRequest) -> None:
        host = f"[{stripe.host}]" if ":" in stripe.host else stripe.host
        self._outcomes.append(self._pool.submit(self._fetch, Node(f"{host}:{stripe.port}", self._trust), request))

    def outcomes(self) -> list[bool]:
        """Waits for all, and tells which came whole."""
        return [outcome.result() for outcome in wait(self._outcomes, return_when=FIRST_EXCEPTION).done]

    def close(self) -> None:
        """Returns once no more frames will be handed on."""
        self._is_closed.set()
        self._pool.shutdown(cancel_futures=True)

    def _fetch(self, node: Node, request: FetchRequest) -> bool:
        def check() -> None:
            if self._is_closed.is_set():
                raise Error("CANCELLED", "The download has ended.")
            self._check()

        def accept(frame: ResultFrame) -> None:
            receive(frame)
            check()

        receive = self._receiver()
        try:
            with closing(node):
                node.stream("Fetch", request, ResultFrame, accept, check)
        except Error:
            return False
        return True
