"""Holds each node's share of the page cache to a part of its data: small_cache.py PART PID:FOLDER...

A node's segments are dropped from the cache at the start, and again whenever it has read that part of their size from
the disk. That is harsher than a limit on memory, under which the pages used most would stay. It takes Linux, and root,
to page out what a node has mapped. Ends when its standard input does.
"""

import select
import sys
from pathlib import Path

from machines.page_cache import drop, page_out_mappings

SECONDS_BETWEEN_LOOKS = 0.02


def bytes_read(pid):
    figures = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return int(figures["read_bytes"])


def main(part, *nodes):
    folders = dict(node.split(":", 1) for node in nodes)
    full_at = dict.fromkeys(folders, 0)
    while not select.select([sys.stdin], [], [], SECONDS_BETWEEN_LOOKS)[0]:
        for pid, folder in folders.items():
            if (read := bytes_read(pid)) >= full_at[pid]:
                page_out_mappings(int(pid))
                full_at[pid] = read + float(part) * drop(Path(folder), "*.segment")


if __name__ == "__main__":
    main(*sys.argv[1:])
