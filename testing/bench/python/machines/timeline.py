"""Records what one machine does during a step, ten times a second, and how quick its processor is."""

import collections
import contextlib
import hashlib
import json
import os
import re
import time
from pathlib import Path
from typing import NamedTuple

from machines import usage

SECONDS_BETWEEN_TICKS = 0.1


class Tick(NamedTuple):
    """Totals so far. All but the first three are the whole machine's."""

    time: float
    node_seconds: float
    read_bytes: float
    sent_bytes: float
    busy_seconds: float
    disk_wait_seconds: float
    idle_seconds: float
    stolen_seconds: float


def name_and_seconds(task: Path) -> tuple[str, float]:
    name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
    return name, sum(map(int, rest.split()[11:13])) / os.sysconf("SC_CLK_TCK")


def tick(process: Path) -> Tick:
    counts = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, idle, disk, interrupts, soft, stolen = (int(n) / os.sysconf("SC_CLK_TCK") for n in counts)
    return Tick(
        time=time.time(),
        node_seconds=name_and_seconds(process)[1],
        read_bytes=usage.field((process / "io").read_text(), "read_bytes"),
        sent_bytes=usage.sent_bytes(),
        busy_seconds=user + nice + system + interrupts + soft,
        disk_wait_seconds=disk,
        idle_seconds=idle,
        stolen_seconds=stolen,
    )


def threads_of(process: Path) -> dict[str, tuple[str, float]]:
    threads = {}
    for task in (process / "task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            threads[task.name] = name_and_seconds(task)
    return threads


def fixed_loop_seconds() -> float:
    """The same work on every machine, which tells a slow host from one with more to do."""
    began, block = time.thread_time(), bytes(1 << 20)
    for _ in range(20):
        hashlib.blake2b(block)
    return time.thread_time() - began


def record(pid: int, seconds: float, file: Path) -> None:
    process = Path(f"/proc/{pid}")
    loop_seconds, before, ticks = fixed_loop_seconds(), threads_of(process), [tick(process)]
    while ticks[-1].time < ticks[0].time + seconds:
        time.sleep(SECONDS_BETWEEN_TICKS)
        ticks.append(tick(process))
    by_kind: dict[str, float] = collections.defaultdict(float)
    for thread, (name, used) in threads_of(process).items():
        by_kind[re.sub(r"[-#\d]+$", "", name)] += used - before.get(thread, (name, 0))[1]
    rows = [[round(value, 2) for value in each] for each in ticks]
    file.write_text(json.dumps({"loop_seconds": loop_seconds, "threads": by_kind, "ticks": rows}))
