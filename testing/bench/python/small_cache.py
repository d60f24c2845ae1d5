"""Holds each node's share of the page cache to a part of its data: small_cache.py PART PID:FOLDER...

A node's segments are dropped from the cache at the start, and again whenever it has read that part of their size from
the disk. That is harsher than a limit on memory, under which the pages used most would stay. It takes Linux, and root,
to page out what a node has mapped. Ends when its standard input does.
"""

import contextlib
import ctypes
import errno
import os
import select
import sys
from pathlib import Path

SECONDS_BETWEEN_LOOKS = 0.02
PROCESS_MADVISE = 440
PAGE_OUT = 21
LIBC = ctypes.CDLL(None, use_errno=True)


def bytes_read(pid):
    figures = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return int(figures["read_bytes"])


def page_out_mappings(pid):
    process = os.pidfd_open(int(pid))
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


def drop(folder):
    """Returns the size of the segments."""
    size = 0
    for segment in Path(folder).rglob("*.segment"):
        with contextlib.suppress(FileNotFoundError), segment.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            size += os.fstat(file.fileno()).st_size
    return size


def main(part, *nodes):
    folders = dict(node.split(":", 1) for node in nodes)
    full_at = dict.fromkeys(folders, 0)
    while not select.select([sys.stdin], [], [], SECONDS_BETWEEN_LOOKS)[0]:
        for pid, folder in folders.items():
            if (read := bytes_read(pid)) >= full_at[pid]:
                page_out_mappings(pid)
                full_at[pid] = read + float(part) * drop(folder)


if __name__ == "__main__":
    main(*sys.argv[1:])
