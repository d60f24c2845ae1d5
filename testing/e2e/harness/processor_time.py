"""Counts the processor time of this process, its children and its clusters' nodes, which are nobody's children."""

import contextlib
import os
from pathlib import Path

_of_nodes: dict[int, float] = {}


def note_node(pid: int) -> None:
    """Call it before the node ends. Only Linux tells."""
    with contextlib.suppress(OSError, ValueError):
        user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        _of_nodes[pid] = (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def seconds() -> float:
    """A child counts once it has ended."""
    return sum(os.times()[:4]) + sum(list(_of_nodes.values()))
