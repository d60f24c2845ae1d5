"""A pytest plugin that divides the tests into units, starts the longest first, and reports how well that went.

A unit goes to one worker. It is a test that needs only its own folder, or else all the other tests of a file.
A few short files are chained into one unit, and a long one is divided.
"""

import os
import zlib
from collections import defaultdict
from collections.abc import Generator
from itertools import groupby
from pathlib import Path

import pytest
from xdist.remote import Producer
from xdist.scheduler import LoadGroupScheduling
from xdist.workermanage import WorkerController

from . import processor_time, room, warm
from .cluster import REPOSITORY
from .parts import PARTS, part_of

ORDER = REPOSITORY / "testing" / "e2e" / "order.txt"
SHORTEST_REPORTED_SECONDS = 10
# Every module has these, and they hold nothing that its tests share.
SETTING_FIXTURES = {"summary_bytes", "summary_limit", "tile_size"}
# Long files whose tests do not depend on each other, and into how many units they are dealt.
DIVIDED = {"testing/e2e/python/test_analyses.py": 3}

processor_seconds_reported = 0.0


class LateScheduling(LoadGroupScheduling):
    """Gives a worker its next unit as late as it can, which is before the last test that the worker has."""

    def _reschedule(self, node: WorkerController) -> None:
        if not self.workqueue or self._pending_of(self.assigned_work[node]) <= 1:
            if self.workqueue and [len(unit) for unit in self.assigned_work[node].values()] == [1]:
                # This unit must wait for the whole of the worker's first, which is among the longest.
                self.workqueue.move_to_end(next(reversed(self.workqueue)), last=False)
            super()._reschedule(node)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--part", choices=PARTS, help="run only the tests of this part (testing/e2e/harness/parts.py)")


def pytest_xdist_make_scheduler(config: pytest.Config, log: Producer) -> LateScheduling | None:
    return LateScheduling(config, log) if config.option.dist == "loadgroup" else None


def pytest_configure(config: pytest.Config) -> None:
    if not hasattr(config, "workerinput"):
        return
    # Linux may divide the cores among sessions (its autogroups), and each node of a `Cluster` leads one. In a single
    # session, the clients, Java tests and other processes of all workers would together get as much as one node.
    os.setsid()
    if shares := os.environ.get("TRIXEL_TEST_SHARES"):
        locks = Path(config.option.basetemp).parent / "shares"
        room.shared = room.Room(os.open(locks, os.O_CREAT | os.O_RDWR, 0o600), int(shares))


def unit_of(test: pytest.Function) -> str:
    fixtures = test._fixtureinfo.name2fixturedefs
    is_alone = "tmp_path" in fixtures and all(
        fixture.scope in ("function", "session")
        for name in fixtures.keys() - SETTING_FIXTURES
        for fixture in fixtures[name]
    )
    file = test.nodeid.partition("::")[0]
    if file in DIVIDED:
        return f"{file}::share-{zlib.crc32(test.name.encode()) % DIVIDED[file] + 1}"
    return warm.chain_of(file) or (test.nodeid if is_alone else file)


def recorded_seconds() -> dict[str, float]:
    entries = [line.split(maxsplit=2) for line in ORDER.read_text().splitlines() if not line.startswith("#")]
    return {unit: float(seconds) for seconds, _, unit in entries}


def expected_seconds(units: list[str]) -> dict[str, float]:
    """An unrecorded unit may be long, so it goes early. Those of one file are spread out, as they are equally heavy."""
    recorded, expected = recorded_seconds(), {}
    for file, group in groupby(units, key=lambda unit: unit.partition("::")[0]):
        siblings = list(group)
        for place, unit in enumerate(siblings):
            expected[unit] = recorded.get(unit, max(100, recorded.get(file, 0) * (1 - place / len(siblings))))
    return expected


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    """Keeps the order within each unit."""
    if part := config.getoption("part"):
        config.hook.pytest_deselected(items=[test for test in items if part_of(test) != part])
        items[:] = [test for test in items if part_of(test) == part]
    if not hasattr(config, "workerinput"):
        return
    units = list(dict.fromkeys(map(unit_of, items)))
    expected = expected_seconds(units)
    ranks = {unit: rank for rank, unit in enumerate(sorted(units, key=lambda unit: -expected[unit]))}
    items.sort(key=lambda test: ranks[unit_of(test)])
    for test in items:
        test.add_marker(pytest.mark.xdist_group(str(ranks[unit_of(test)])))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_teardown(item: pytest.Item, nextitem: pytest.Item | None) -> Generator[None, None, None]:
    try:
        return (yield)
    finally:
        if nextitem is None or warm.chain_of(nextitem.nodeid) != warm.chain_of(item.nodeid):
            warm.end()


def pytest_sessionfinish() -> None:
    warm.end()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    global processor_seconds_reported
    report = yield
    report.processor_seconds = processor_time.seconds() - processor_seconds_reported
    processor_seconds_reported += report.processor_seconds
    report.unit, report.waited = unit_of(item), 0
    if room.shared:
        report.waited, room.shared.seconds_waited = room.shared.seconds_waited, 0
        report.duration -= report.waited
    return report


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    reports = [report for some in terminalreporter.stats.values() for report in some]
    if reports := [report for report in reports if hasattr(report, "worker_id") and hasattr(report, "unit")]:
        terminalreporter.section("schedule")
        terminalreporter.write_line("\n".join(describe(reports, terminalreporter.config.getoption("part"))))


def describe(reports: list[pytest.TestReport], part: str | None) -> list[str]:
    """Saves the times of a part's units for `./trixel test order`, and describes the long ones."""
    began = min(report.start for report in reports)
    seconds, used, waits, starts, ends = defaultdict(float), defaultdict(float), defaultdict(float), {}, {}
    for report in sorted(reports, key=lambda report: report.start):
        seconds[report.unit] += report.duration
        used[report.unit] += report.processor_seconds
        waits[report.unit] += report.waited
        starts.setdefault(report.unit, report.start - began)
        ends[report.worker_id] = report.stop - began
    units = sorted(seconds, key=lambda unit: -seconds[unit])
    java_tests = sum(dict(report.user_properties).get("java_tests", 0) for report in reports if report.when == "call")
    if part:
        lines = [f"{seconds[unit]:4.0f} {used[unit]:4.0f}  {unit}\n" for unit in units]
        (REPOSITORY / ".build").mkdir(exist_ok=True)
        (REPOSITORY / ".build" / f"order-{part}.txt").write_text("".join(lines))
    return [
        "  took    cpu   from  waited for room",
        *(
            f"{seconds[unit]:4.0f} s {used[unit]:4.0f} s {starts[unit]:4.0f} s {waits[unit]:4.0f} s  {unit}"
            for unit in units
            if seconds[unit] >= SHORTEST_REPORTED_SECONDS
        ),
        f"The workers ended after {', '.join(f'{end:.0f}' for end in sorted(ends.values()))} s.",
        f"Together, the tests took {sum(seconds.values()):.0f} s, and waited {sum(waits.values()):.0f} s for room.",
        f"They used {sum(used.values()):.0f} s of processor time.",
        *([f"The Java modules that passed ran {java_tests} tests."] if java_tests else []),
    ]
