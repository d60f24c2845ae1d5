"""Direct I/O for the whole pages of each large write, as the command's `DirectFile` does, and for the same reason."""

import mmap
import os
import threading
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

_PAGE_BYTES = 4096
# A direct write waits for the disk, which a small one does not repay.
_MIN_DIRECT_BYTES = 256 << 10
_BUFFER_BYTES = 4 << 20
# A smaller file stays in the page cache, for whoever reads it next.
_CACHED_BYTES = 32 << 20


class DirectFile:
    """The rest goes through the page cache, and so does everything once the system has refused a direct write."""

    def __init__(self, path: Path, cached_bytes: float = _CACHED_BYTES) -> None:
        self._path = path
        self._bytes_left_to_cache = cached_bytes
        self._cached = path.open("r+b", buffering=0)
        self._direct: int | None = None
        self._of_thread = threading.local()
        # The two ways are coherent only if they take turns.
        self._turn = threading.Lock()

    def write(self, position: int, content: NDArray[np.uint8]) -> None:
        """For any thread."""
        done = -position % _PAGE_BYTES
        self._write_cached(position, content[:done])
        while self._bytes_left_to_cache <= 0 and len(content) - done >= _MIN_DIRECT_BYTES:
            size = min(_BUFFER_BYTES, (len(content) - done) // _PAGE_BYTES * _PAGE_BYTES)
            done += self._write_direct(position + done, content[done : done + size])
        self._write_cached(position + done, content[done:])

    def close(self) -> None:
        with self._cached:
            if self._direct is not None:
                os.close(self._direct)

    def _write_direct(self, position: int, pages: NDArray[np.uint8]) -> int:
        """What it leaves is written through the cache, which then reports any fault that is the disk's."""
        if not hasattr(self._of_thread, "buffer"):
            self._of_thread.buffer = np.frombuffer(mmap.mmap(-1, _BUFFER_BYTES), np.uint8)
        aligned = self._of_thread.buffer[: len(pages)]
        aligned[:] = pages
        with self._turn:
            try:
                if self._direct is None:
                    self._direct = os.open(self._path, os.O_WRONLY | os.O_DIRECT)
                return os.pwrite(self._direct, aligned.data, position)
            # Only Linux has the flag.
            except (OSError, AttributeError):
                self._bytes_left_to_cache = float("inf")
                return 0

    def _write_cached(self, position: int, content: NDArray[np.uint8]) -> None:
        if len(content):
            with self._turn:
                self._bytes_left_to_cache -= len(content)
                self._cached.seek(position)
                while len(content):
                    content = content[self._cached.write(content.data) :]
