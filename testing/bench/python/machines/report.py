"""Joins the logs of all machines into one report: each step's figures, and what the nodes used during it."""

import csv
import json
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from statistics import median
from typing import Any

from machines import phases, usage
from machines.percentiles import percentile
from machines.usage import Sample

SMALL_KINDS = {"regional_map", "series", "swath_cell", "swath_nearest"}

Step = dict[str, Any]

COLUMNS: dict[str, Callable[[Sample], float]] = {
    "node's CPU %": lambda used: 100 * used.cpu_seconds / used.time,
    "machine's CPU %": lambda used: 100 * used.machine_cpu_seconds / used.time,
    "CPU % taken by its host": lambda used: 100 * used.machine_stolen_seconds / used.time,
    "disk busy %": lambda used: 100 * used.machine_disk_seconds / used.time,
    "read MB": lambda used: used.read_bytes / 1e6,
    "written MB": lambda used: used.written_bytes / 1e6,
    "sent MB": lambda used: used.machine_sent_bytes / 1e6,
    "memory MB": lambda used: used.resident_bytes / 1e6,
    "threads": lambda used: used.threads,
    "sockets": lambda used: used.sockets,
}


def figures_of(parts: list[Step], key: str) -> list[Any]:
    return [part["output"][key] for part in parts if isinstance(part["output"], dict) and part["output"].get(key)]


def timed_span(parts: list[Step]) -> tuple[float, float]:
    """Leaves out a benchmark's start and its checks, where it says when they were."""
    spans = figures_of(parts, "mix") or figures_of(parts, "main") or parts
    return min(span["start"] for span in spans), max(span["end"] for span in spans)


def describe_load(parts: list[Step]) -> Iterator[str]:
    by_dataset = defaultdict(list)
    for loads in figures_of(parts, "load"):
        for load in loads:
            by_dataset[load["dataset"]].append(load)
    for dataset, loads in by_dataset.items():
        cells, seconds = sum(load["cells"] for load in loads), max(load["seconds"] for load in loads)
        size = max(load["bytes"] for load in loads) / 1e9
        yield f"{dataset}: {cells:.3g} cells in {seconds:.0f} s; {size:.1f} GB a copy."


def describe_jobs(parts: list[Step]) -> Iterator[str]:
    for main in figures_of(parts, "main"):
        times = ", ".join(f"{seconds:.2f}" for seconds in main["seconds"])
        yield f"The main job's {main['cells']:.3g} cells: {times} s; {main['cross_site_bytes']:,} bytes between sites."
    for point in figures_of(parts, "point"):
        yield f"A point's {point['steps']:,} hours: {', '.join(f'{seconds:.2f}' for seconds in point['seconds'])} s."
    for check in figures_of(parts, "check"):
        yield f"{check['groups_compared']:,} groups were checked by the reference. Wrong: {check['wrong'] or 'none'}."
    for error in figures_of(parts, "error"):
        yield f"Failed: {error['message']}"


def describe_mix(parts: list[Step]) -> Iterator[str]:
    mixes = figures_of(parts, "mix")
    if not mixes:
        return
    start, end = timed_span(parts)
    waits = defaultdict(list)
    for log in (log for part in parts for log in part["folder"].glob("jobs-*.csv")):
        for job in csv.DictReader(log.read_text().splitlines()):
            if start <= float(job["start"]) < end and (job["kind"] in SMALL_KINDS or job["kind"] == "ingest"):
                waits[job["kind"]].append(float(job["seconds"]))
    small = [seconds for kind in SMALL_KINDS for seconds in waits[kind]]
    for kind, times in [("all small jobs", small), *sorted(waits.items())]:
        p50, p99, slowest = (percentile(times, share) for share in (0.5, 0.99, 1))
        yield f"{kind}: {len(times):,}, p50 {p50:.2f} s, p99 {p99:.2f} s, slowest {slowest:.2f} s."
    finished, by_work = (
        sum(mix[key] for mix in mixes) for key in ("large_jobs_per_hour", "large_jobs_per_hour_by_work")
    )
    rate = sum(mix["cells_per_second_per_core"] for mix in mixes) / len(mixes)
    yield f"Large jobs an hour: {finished:,.0f} finished, {by_work:,.0f} by the work done."
    yield f"They scanned {rate / 1e6:.0f} million cells a second on each core."
    yield f"Jobs sent {sum(mix['cross_site_bytes'] for mix in mixes):,} bytes between sites."
    failures = [failure for mix in mixes for failure in mix["failures"]]
    yield f"{len(failures)} failed, such as: {failures[0]}" if failures else "Nothing failed."


def describe_usage(samples: dict[str, list[Sample]], start: float, end: float) -> Iterator[str]:
    used = {name: total for name, log in samples.items() if (total := usage.between(log, start, end))}
    if not used:
        return
    yield f"\n| of {len(used)} nodes | median | most | at |\n|---|---|---|---|"
    for title, figure in COLUMNS.items():
        values = {name: figure(total) for name, total in used.items()}
        most = max(values, key=values.__getitem__)
        yield f"| {title} | {median(values.values()):,.1f} | {values[most]:,.1f} | {most} |"


def lines(logs: Path) -> Iterator[str]:
    """In Markdown. The logs may lie in any folders under this one."""
    samples = {log.name.removesuffix(".usage.csv"): usage.read(log) for log in logs.rglob("*.usage.csv")}
    steps = defaultdict(list)
    for path in logs.rglob("*.step.json"):
        part = json.loads(path.read_text()) | {"folder": path.with_name(path.name.removesuffix(".step.json"))}
        steps[part["name"]].append(part)
    for name, parts in sorted(steps.items(), key=lambda step: timed_span(step[1])):
        start, end = timed_span(parts)
        failed = [part["site"] for part in parts if part["status"]]
        yield f"\n## {name}: {end - start:.1f} s" + (f", FAILED at {', '.join(failed)}" if failed else "") + "\n"
        for describe in (describe_load, describe_mix, describe_jobs):
            yield from (f"- {line}" for line in describe(parts))
        yield from describe_usage(samples, start, end)
        yield from phases.describe(list(logs.rglob(f"{name}.*.timeline.json")), start, end)
