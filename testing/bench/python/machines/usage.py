"""What a node uses, as Linux counts it: a log of samples, and the totals between two times."""

import contextlib
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

SECONDS_BETWEEN_SAMPLES = 2


class Sample(NamedTuple):
    """Those before `resident_bytes` only grow. Those named `machine_` are the whole machine's."""

    time: float
    cpu_seconds: float
    machine_cpu_seconds: float
    read_bytes: float
    written_bytes: float
    machine_sent_bytes: float
    machine_stolen_seconds: float
    machine_disk_seconds: float
    resident_bytes: float
    threads: float
    sockets: float
    pid: float


def field(text: str, name: str) -> int:
    return int(re.findall(rf"^{name}:\s*(\d+)", text, re.MULTILINE)[0])


def sockets(process: Path) -> Iterator[Path]:
    for descriptor in (process / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(descriptor).startswith("socket:"):
                yield descriptor


def sent_bytes() -> int:
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's bytes show on two interfaces.
    return max(int(interface[9]) for interface in interfaces)


def sample(pid: int) -> Sample:
    process = Path(f"/proc/{pid}")
    ticks = os.sysconf("SC_CLK_TCK")
    own = (process / "stat").read_text().rpartition(")")[2].split()
    user, nice, system, _, _, interrupts, soft_interrupts, stolen = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    io, status = (process / "io").read_text(), (process / "status").read_text()
    return Sample(
        time=round(time.time(), 2),
        cpu_seconds=(int(own[11]) + int(own[12])) / ticks,
        machine_cpu_seconds=(user + nice + system + interrupts + soft_interrupts) / ticks,
        read_bytes=field(io, "read_bytes"),
        written_bytes=field(io, "write_bytes"),
        machine_sent_bytes=sent_bytes(),
        machine_stolen_seconds=stolen / ticks,
        machine_disk_seconds=max((int(disk[12]) for disk in disks), default=0) / 1000,
        resident_bytes=1024 * field(status, "RssAnon"),
        threads=field(status, "Threads"),
        sockets=sum(1 for _ in sockets(process)),
        pid=pid,
    )


def watch(pid: int, log: Path) -> None:
    """Appends samples until the process has ended."""
    with log.open("a", buffering=1) as file, contextlib.suppress(FileNotFoundError, ProcessLookupError, IndexError):
        while True:
            print(*sample(pid), sep=",", file=file)
            time.sleep(SECONDS_BETWEEN_SAMPLES)


def read(log: Path) -> list[Sample]:
    # A loss of power may have cut a line short.
    rows = [line.split(",") for line in log.read_text().splitlines() if re.fullmatch(r"[\d.,]+\d", line)]
    return [Sample(*map(float, row)) for row in rows if len(row) == len(Sample._fields)]


def between(samples: list[Sample], start: float, end: float) -> Sample | None:
    """The growth of the counters and the peak of the others, over the samples that enclose the time.

    It is None for a node that did not run all that time.
    """
    earlier = [index for index, each in enumerate(samples) if each.time <= start]
    later = [index for index, each in enumerate(samples) if each.time >= end]
    if not earlier or not later or samples[earlier[-1]].pid != samples[later[0]].pid:
        return None
    span = samples[earlier[-1] : later[0] + 1]
    counters = Sample._fields.index("resident_bytes")
    growth = [last - first for first, last in zip(span[0][:counters], span[-1][:counters], strict=True)]
    return Sample(*growth, *[max(column) for column in zip(*span, strict=True)][counters:])
