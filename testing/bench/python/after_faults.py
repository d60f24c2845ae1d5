"""Prints how small jobs fared in the 30 s after each kind of fault.

    python testing/bench/python/after_faults.py bench-output/jobs-*.csv faults.jsonl

The faults are in the form that `testing/chaos/README.md` describes. A job counts for a fault if it was in flight
when the fault began, or arrived in the 30 s that followed.
"""

import csv
import json
import sys
from collections import defaultdict
from pathlib import Path

from machines.report import SMALL_KINDS, percentile

WINDOW_SECONDS = 30


def print_row(name, faults, jobs):
    seconds = [float(job["seconds"]) for job in jobs if job["kind"] in SMALL_KINDS and not job["error"]]
    failed = sum(1 for job in jobs if job["error"])
    p50, p99, slowest = (percentile(seconds, share) for share in (0.5, 0.99, 1))
    print(f"| {name} | {faults} | {len(seconds)} | {p50:.1f} | {p99:.1f} | {slowest:.1f} | {failed} |")


def main(*files):
    *logs, faults = files
    jobs = [job for log in logs for job in csv.DictReader(Path(log).read_text().splitlines()) if job["end"]]
    starts = defaultdict(list)
    for fault in map(json.loads, Path(faults).read_text().splitlines()):
        starts[fault["kind"]].append(fault["began"])

    def follows(job, times):
        return any(float(job["end"]) >= time and float(job["start"]) < time + WINDOW_SECONDS for time in times)

    print("| fault | times | small jobs | p50 s | p99 s | slowest s | failed jobs and ingests |\n" + "|---" * 7 + "|")
    for kind, times in starts.items():
        print_row(kind, len(times), [job for job in jobs if follows(job, times)])
    every = [time for times in starts.values() for time in times]
    print_row("none", 0, [job for job in jobs if not follows(job, every)])


if __name__ == "__main__":
    main(*sys.argv[1:])
