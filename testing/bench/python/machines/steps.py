"""Runs one step of a benchmark as a client at one site, and keeps its times and output."""

import json
import subprocess
import time
from pathlib import Path

from machines.federation import LAUNCHER, client_environment

SECONDS_BETWEEN_LOOKS = 2


def record(name: str, site: str, logs: Path, start: float, status: int, output: object) -> None:
    step = {"name": name, "site": site, "start": start, "end": time.time(), "status": status, "output": output}
    (logs / f"{name}.{site}.step.json").write_text(json.dumps(step))
    print(f"{name} at {site}: status {status} after {time.time() - start:.1f} s", flush=True)


def call(federation: Path, site: str, arguments: list[str], errors: Path) -> tuple[int, object]:
    with errors.open("a") as file:
        done = subprocess.run(
            [LAUNCHER, *arguments, "--json"],
            env=client_environment(federation, site),
            stdout=subprocess.PIPE,
            stderr=file,
            text=True,
            check=False,
        )
    return done.returncode, json.loads(done.stdout or "null")


def run(federation: Path, site: str, logs: Path, name: str, arguments: list[str]) -> int:
    """Runs a command of `trixel`. A benchmark gets a folder of its own for its log of jobs."""
    folder = ["--output", str(logs / f"{name}.{site}")] if arguments[0] == "bench" else []
    start = time.time()
    status, output = call(federation, site, arguments + folder, logs / f"{name}.{site}.err")
    record(name, site, logs, start, status, output)
    return status


def settle(federation: Path, site: str, logs: Path, name: str, seconds: float) -> int:
    """Waits until every node is up, and all data has all its copies."""
    start = time.time()
    while True:
        _, output = call(federation, site, ["status"], logs / f"{name}.{site}.err")
        is_whole = (
            isinstance(output, dict)
            and output.get("fully_replicated", False)
            and all(node["up"] for node in output["nodes"])
        )
        if is_whole or time.time() > start + seconds:
            record(name, site, logs, start, int(not is_whole), output)
            return int(not is_whole)
        time.sleep(SECONDS_BETWEEN_LOOKS)


def idle(site: str, logs: Path, name: str, seconds: float) -> int:
    """Asks nothing, so that the report shows what idle nodes use."""
    start = time.time()
    time.sleep(seconds)
    record(name, site, logs, start, 0, None)
    return 0
