"""One way of timing for everyone: on the same cores, warmed up, and every timed answer checked."""

import os
import statistics
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from . import check

MIN_WARM_UPS = 2
# A job of some milliseconds is timed more often than was asked, or its median would be noise.
MIN_TIMED_SECONDS = 1.5
MAX_EXTRA_REPEATS = 25


@dataclass(frozen=True)
class Method:
    cpus: tuple[int, ...]
    repeats: int
    warm_up_seconds: float

    def pinned(self, command):
        return ["taskset", "--cpu-list", ",".join(map(str, self.cpus)), *command]

    def measure(self, run, processes, cells, expected):
        """`run()` gives its seconds, and a function that gives its answer. `expected` is None if it has none."""
        warm_ups, start = 0, time.perf_counter()
        while warm_ups < MIN_WARM_UPS or time.perf_counter() - start < self.warm_up_seconds:
            run()
            warm_ups += 1
        seconds, checks, cpu_seconds = [], [], 0
        while self._wants_more(seconds):
            before = processor_time(processes)
            elapsed, fetch = run()
            cpu_seconds += processor_time(processes) - before
            seconds.append(elapsed)
            if expected is not None:
                checks.append(check.compare(fetch(), expected))
        median = statistics.median(seconds)
        return {
            "cells": cells,
            "seconds": seconds,
            "median_seconds": median,
            "cells_per_second_per_core": cells / median / len(self.cpus),
            "cpu_seconds": cpu_seconds / len(seconds),
            **check.worst(checks),
        }

    def _wants_more(self, seconds):
        extra = len(seconds) - self.repeats
        return extra < 0 or (extra < MAX_EXTRA_REPEATS and sum(seconds) < MIN_TIMED_SECONDS)


def processor_time(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def idlest_cpus(count):
    """Each on a core of its own where the machine says which share one, and as far as there are enough."""
    busy = psutil.cpu_percent(0.5, percpu=True)
    order = sorted(os.sched_getaffinity(0), key=lambda cpu: (not _is_first_thread(cpu), busy[cpu] // 25, cpu))
    return tuple(sorted(order[:count]))


def _is_first_thread(cpu):
    with suppress(OSError):
        siblings = Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list").read_text()
        return int(siblings.replace("-", ",").split(",")[0]) == cpu
    return True
