"""A pytest plugin that copies the nodes' logs of a failed test to target/failures, and prints their ends."""

import contextlib
import re
import shutil
from collections.abc import Generator
from pathlib import Path

import pytest

from . import cluster

KEPT = cluster.REPOSITORY / "target" / "failures"
LINES_OF_A_LOG = 15
MOST_LOGS_PRINTED = 20
LONGEST_LINE = 300


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--kept-logs", type=Path, default=KEPT, help="where the logs of failed tests are copied")


def tail_of(log: Path, lines: int = LINES_OF_A_LOG) -> str:
    """Without the frames of stack traces, which would crowd out all else."""
    with log.open("rb") as file:
        file.seek(max(0, log.stat().st_size - 100_000))
        text = file.read().decode(errors="replace")
    return "\n".join([line[:LONGEST_LINE] for line in text.splitlines() if not line.startswith("\t")][-lines:])


def logs_of(test: pytest.Item) -> list[Path]:
    """Of the clusters that are up, and of any in the test's own folder."""
    logs = {log for folder in list(cluster.folders_in_use) for log in folder.glob("logs/*.log")}
    if own := (getattr(test, "funcargs", None) or {}).get("tmp_path"):
        logs.update(own.glob("*/logs/*.log"), own.glob("*.log"))
    return sorted(logs)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        name = re.sub(r"[^\w.]+", "-", f"{item.path.stem}-{item.name}")[:200]
        kept = item.config.getoption("kept_logs") / name
        for number, log in enumerate(logs_of(item)):
            # The test's own failure matters more than a log that cannot be read.
            with contextlib.suppress(OSError):
                copy = kept / f"{log.parents[1].name}-{log.name}"
                if number < MOST_LOGS_PRINTED:
                    report.sections.append((f"Captured end of {copy}", tail_of(log)))
                kept.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(log, copy)
    return report
