"""xarray and pandas mute warnings for a moment, in a list that all threads share.

Two threads that do so at once put back each other's list, which would leave warnings muted for good.
"""

import threading
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

_lock = threading.Lock()
_inside: list[None] = []
_state: dict[str, Any] = {}


@contextmanager
def kept() -> Iterator[None]:
    """If several threads have been within it at once, the last to leave puts back the list that the first found."""
    with _lock:
        _state.update({"has_overlapped": True} if _inside else {"has_overlapped": False, "filters": warnings.filters})
        _inside.append(None)
    try:
        yield
    finally:
        with _lock:
            _inside.pop()
            if not _inside and _state["has_overlapped"]:
                warnings.filters = _state["filters"]
