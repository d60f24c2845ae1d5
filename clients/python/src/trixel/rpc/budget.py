"""A token bucket for retries of requests that a busy node has refused, as in the Java client's RetryBudget."""

import threading
import time

_BURST = 256
_TOKENS_A_SUCCESS = 0.5
_TOKENS_A_SECOND = 2


class RetryBudget:
    """A burst is retried in full. A program that keeps asking for more than it gets is told at once. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._tokens = float(_BURST)
        self._filled_at = time.monotonic()

    def succeeded(self) -> None:
        with self._lock:
            self._tokens = min(_BURST, self._tokens + _TOKENS_A_SUCCESS)

    def try_retry(self) -> bool:
        with self._lock:
            now = time.monotonic()
            self._tokens = min(_BURST, self._tokens + _TOKENS_A_SECOND * (now - self._filled_at))
            self._filled_at = now
            if self._tokens < 1:
                return False
            self._tokens -= 1
            return True
