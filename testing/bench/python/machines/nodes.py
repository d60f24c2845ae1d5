"""Starts, stops and chills the node of this machine."""

import contextlib
import os
import select
import signal
import subprocess
import sys
from pathlib import Path

from machines import page_cache, timeline, usage
from machines.federation import LAUNCHER, Node

SECONDS_TO_STOP = 30


def running_pid(node: Node, logs: Path) -> int | None:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        pid = int((logs / f"{node.name}.pid").read_text())
        # After a reboot, another process may have the number.
        if os.fsencode(node.config) in Path(f"/proc/{pid}/cmdline").read_bytes():
            return pid
    return None


def start(node: Node, logs: Path) -> None:
    """Leaves the node running, beside a process that logs what it uses."""
    if running_pid(node, logs):
        return
    with (logs / f"{node.name}.out").open("a") as output:
        pid = subprocess.Popen(
            [LAUNCHER, "node", "--config", node.config],
            env=os.environ | {"TRIXEL_LOG_FILE": str(logs / f"{node.name}.log")},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        ).pid
        (logs / f"{node.name}.pid").write_text(str(pid))
        if os.fork() == 0:
            os.setsid()
            for stream in (sys.stdout, sys.stderr):
                os.dup2(output.fileno(), stream.fileno())
            usage.watch(pid, logs / f"{node.name}.usage.csv")
            os._exit(0)


def stop(node: Node, logs: Path, *, at_once: bool) -> None:
    if pid := running_pid(node, logs):
        process = os.pidfd_open(pid)
        signal.pidfd_send_signal(process, signal.SIGKILL if at_once else signal.SIGTERM)
        if not select.select([process], [], [], SECONDS_TO_STOP)[0]:
            raise SystemExit(f"{node.name} has not stopped in {SECONDS_TO_STOP} s.")


def chill(node: Node, logs: Path) -> None:
    """Drops the node's files from the page cache. Its compiled code and its heap stay as they are."""
    if pid := running_pid(node, logs):
        page_cache.page_out_mappings(pid)
    page_cache.drop(node.data, "*")


def watch(node: Node, logs: Path, step: str, seconds: float) -> None:
    if pid := running_pid(node, logs):
        timeline.record(pid, seconds, logs / f"{step}.{node.name}.timeline.json")
