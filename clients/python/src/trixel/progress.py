"""A progress bar, for terminals and notebooks."""

import sys
import threading
import time
from typing import Any

from tqdm import tqdm

_DELAY_SECONDS = 1


class ProgressBar:
    """Appears only once a job has taken a second, so a small one pays nothing for it. Thread-safe."""

    def __init__(self) -> None:
        is_watched = "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())
        self._due = time.monotonic() + _DELAY_SECONDS if is_watched else float("inf")
        self._lock = threading.Lock()
        self._bar: tqdm[Any] | None = None

    def reached(self, fraction: float) -> None:
        with self._lock:
            if self._bar is not None:
                self._bar.update(fraction - self._bar.n)
            elif time.monotonic() > self._due:
                shape = "Computing: {percentage:3.0f}%|{bar}| {elapsed}"
                self._bar = tqdm(total=1, initial=fraction, bar_format=shape, leave=False, miniters=0)

    def close(self) -> None:
        if self._bar is not None:
            self._bar.close()
