"""Takes a node's files out of Linux's page cache."""

import contextlib
import ctypes
import errno
import os
import sys
from pathlib import Path

PROCESS_MADVISE = 440
PAGE_OUT = 21
LIBC = ctypes.CDLL(None, use_errno=True)


def page_out_mappings(pid: int) -> None:
    """A page that a process has mapped would stay cached."""
    process = os.pidfd_open(pid)
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        if line.endswith(".segment"):
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            span = (ctypes.c_size_t * 2)(start, end - start)
            if LIBC.syscall(PROCESS_MADVISE, process, span, ctypes.c_size_t(1), PAGE_OUT, 0) < 0:
                # Any other failure is that of a segment which was unmapped meanwhile.
                if ctypes.get_errno() not in (errno.EPERM, errno.ENOSYS):
                    continue
                sys.exit("Paging out a node's mappings takes root, and Linux 5.10.")
    os.close(process)


def drop(folder: Path, pattern: str) -> int:
    """Returns the size of the files that match."""
    size = 0
    for path in folder.rglob(pattern):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            size += os.fstat(file.fileno()).st_size
    return size
