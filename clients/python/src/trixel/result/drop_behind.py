"""A large file that leaves the page cache as it reaches its disk, as the command's `DropBehind` arranges."""

import mmap
import os
import threading
from pathlib import Path

_BYTES_BETWEEN_SYNCS = 64 << 20
# A writer that is further ahead of its disk would only take fresh pages.
_MAX_UNSYNCED_BYTES = 4 * _BYTES_BETWEEN_SYNCS


class DropBehindFile:
    """Thread-safe. A writer that finds a sync due does it, while the others go on."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("r+b", buffering=0)
        self._writing, self._syncing = threading.Lock(), threading.Lock()
        # Only these are dropped. A page that is partly written stays, or it would be read back for its other part.
        self._unsynced: list[tuple[int, int]] = []
        self._unsynced_bytes = 0

    def write(self, position: int, content: memoryview) -> None:
        with self._writing:
            self._file.seek(position)
            done = 0
            while done < len(content):
                done += self._file.write(content[done:])
            if done >= mmap.PAGESIZE:
                self._unsynced.append((position, done))
            self._unsynced_bytes = due = self._unsynced_bytes + done
        if due >= _BYTES_BETWEEN_SYNCS and self._syncing.acquire(blocking=due >= _MAX_UNSYNCED_BYTES):
            try:
                self._sync_and_drop()
            finally:
                self._syncing.release()

    def _sync_and_drop(self) -> None:
        with self._writing:
            if self._unsynced_bytes < _BYTES_BETWEEN_SYNCS:
                return
            ranges, self._unsynced, self._unsynced_bytes = self._unsynced, [], 0
        os.fsync(self._file)
        # macOS has no such call.
        if hasattr(os, "posix_fadvise"):
            for start, length in ranges:
                os.posix_fadvise(self._file.fileno(), start, length, os.POSIX_FADV_DONTNEED)

    def close(self) -> None:
        self._file.close()
