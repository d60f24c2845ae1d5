"""Shows where a step's time went, from the machines' timelines: when each phase ended, and who was last."""

import json
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median

from machines.percentiles import percentile
from machines.timeline import Tick

# A machine has begun at the first share of what it does in the step, and has finished at the second. Idle nodes work a
# little too, so neither can be exact.
BEGUN, FINISHED = 0.03, 0.97
PHASES = {
    "begins": ("node_seconds", BEGUN),
    "has read": ("read_bytes", FINISHED),
    "has computed": ("node_seconds", FINISHED),
    "has sent": ("sent_bytes", FINISHED),
}
STATES = {
    "the node computing": "node_seconds",
    "the whole machine computing": "busy_seconds",
    "waiting for the disk": "disk_wait_seconds",
    "waiting for others": "idle_seconds",
    "taken by its host": "stolen_seconds",
}
LAST_SHOWN = 5


@dataclass(frozen=True)
class Timeline:
    node: str
    loop_seconds: float
    threads: dict[str, float]
    ticks: list[Tick]

    def growth(self, counter: str, until: float = float("inf")) -> float:
        last = [tick for tick in self.ticks if tick.time <= until][-1:] or self.ticks[:1]
        return float(getattr(last[0], counter) - getattr(self.ticks[0], counter))

    def reaches(self, counter: str, share: float) -> float:
        goal = getattr(self.ticks[0], counter) + share * self.growth(counter)
        return next(tick.time for tick in self.ticks if getattr(tick, counter) >= goal)


def read(file: Path, start: float, end: float) -> Timeline:
    """Times count from the step's start."""
    recorded = json.loads(file.read_text())
    ticks = [Tick(row[0] - start, *row[1:]) for row in recorded["ticks"] if start <= row[0] <= end]
    return Timeline(file.name.split(".")[-3], recorded["loop_seconds"], recorded["threads"], ticks)


def describe_phases(timelines: list[Timeline]) -> Iterator[str]:
    yield f"\n| seconds until each of {len(timelines)} nodes | half | 90% | the last |\n|---|---|---|---|"
    for phase, (counter, share) in PHASES.items():
        times = [timeline.reaches(counter, share) for timeline in timelines]
        yield f"| {phase} | {' | '.join(f'{percentile(times, part):.1f}' for part in (0.5, 0.9, 1))} |"


def describe_states(timelines: list[Timeline], until: float) -> Iterator[str]:
    yield f"\n| in the first {until:.1f} s | mean seconds | most |\n|---|---|---|"
    for state, counter in STATES.items():
        seconds = [timeline.growth(counter, until) for timeline in timelines]
        yield f"| {state} | {mean(seconds):.2f} | {max(seconds):.2f} |"
    threads: Counter[str] = Counter()
    for timeline in timelines:
        threads.update(timeline.threads)
    means = ", ".join(f"{kind} {seconds / len(timelines):.2f}" for kind, seconds in threads.most_common(10))
    yield f"\nA node's mean seconds by threads, over its whole timeline: {means}."


def describe_last(in_order: list[Timeline]) -> Iterator[str]:
    def figures(timeline: Timeline) -> list[float]:
        return [
            timeline.reaches("node_seconds", FINISHED),
            1000 * timeline.loop_seconds,
            *(timeline.growth(counter) for counter in STATES.values()),
            *(timeline.growth(counter) / 1e6 for counter in ("read_bytes", "sent_bytes")),
        ]

    titles = ["has computed", "a fixed loop, ms", *STATES, "read MB", "sent MB"]
    yield f"\n| the last nodes | {' | '.join(titles)} |\n|{'---|' * (len(titles) + 1)}"
    rows = {timeline.node: figures(timeline) for timeline in in_order[-LAST_SHOWN:]}
    rows["the median"] = [median(column) for column in zip(*map(figures, in_order), strict=True)]
    for name, row in rows.items():
        yield f"| {name} | {' | '.join(f'{figure:.1f}' for figure in row)} |"


def describe(files: list[Path], start: float, end: float) -> Iterator[str]:
    timelines = [timeline for file in files if (timeline := read(file, start, end)).ticks]
    if not timelines:
        return
    timelines.sort(key=lambda timeline: timeline.reaches("node_seconds", FINISHED))
    yield from describe_phases(timelines)
    yield from describe_states(
        timelines, percentile([each.reaches("node_seconds", FINISHED) for each in timelines], 0.9)
    )
    yield from describe_last(timelines)
