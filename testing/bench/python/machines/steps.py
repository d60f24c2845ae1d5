"""Runs one step of a benchmark as a client at one site, and keeps its times and output."""

import json
import subprocess
import time
from pathlib import Path

from machines.federation import LAUNCHER, Driver

SECONDS_BETWEEN_LOOKS = 2


def record(name: str, driver: Driver, logs: Path, start: float, status: int, output: object) -> None:
    step = {"name": name, "site": driver.name, "start": start, "end": time.time(), "status": status, "output": output}
    (logs / f"{name}.{driver.name}.step.json").write_text(json.dumps(step))
    print(f"{name} at {driver.name}: status {status} after {time.time() - start:.1f} s", flush=True)


def call(driver: Driver, arguments: list[str], errors: Path) -> tuple[int, object]:
    with errors.open("a") as file:
        done = subprocess.run(
            [LAUNCHER, *arguments, "--json"],
            env=driver.environment(),
            stdout=subprocess.PIPE,
            stderr=file,
            text=True,
            check=False,
        )
    return done.returncode, json.loads(done.stdout or "null")


def run(driver: Driver, logs: Path, name: str, arguments: list[str]) -> int:
    """Runs a command of `trixel`. A benchmark gets a folder of its own for its log of jobs."""
    folder = ["--output", str(logs / f"{name}.{driver.name}")] if arguments[0] == "bench" else []
    start = time.time()
    status, output = call(driver, arguments + folder, logs / f"{name}.{driver.name}.err")
    record(name, driver, logs, start, status, output)
    return status


def settle(driver: Driver, logs: Path, name: str, seconds: float) -> int:
    """Waits until every node is up, and all data has all its copies."""
    start = time.time()
    while True:
        _, output = call(driver, ["status"], logs / f"{name}.{driver.name}.err")
        is_whole = (
            isinstance(output, dict)
            and output.get("fully_replicated", False)
            and all(node["up"] for node in output["nodes"])
        )
        if is_whole or time.time() > start + seconds:
            record(name, driver, logs, start, int(not is_whole), output)
            return int(not is_whole)
        time.sleep(SECONDS_BETWEEN_LOOKS)


def idle(driver: Driver, logs: Path, name: str, seconds: float) -> int:
    """Asks nothing, so that the report shows what idle nodes use."""
    start = time.time()
    time.sleep(seconds)
    record(name, driver, logs, start, 0, None)
    return 0
