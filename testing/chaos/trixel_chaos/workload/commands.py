"""Runs one command as a user would, and records it."""

import json
import os
import re
import signal
import subprocess
from contextlib import suppress
from dataclasses import dataclass

from harness.cluster import REPOSITORY

from ..history import PATIENT_SECONDS, now

# A command that is still running this long after its timeout is killed, and recorded as hung.
GRACE_SECONDS = 120
# A queue that moves is progress, so a job gets this much more for each that may be ahead of it.
TURN_SECONDS = 2
# A drain may go on beyond that while it shows progress. It prints that only every 5 s.
PROGRESS_SLACK_SECONDS = 10


@dataclass(frozen=True)
class Route:
    """How a client reaches the federation. `site` is set if all its nodes are at that one."""

    urls: tuple[str, ...]
    site: str | None = None
    timeout: int = PATIENT_SECONDS


@dataclass
class Federation:
    token: str
    urls: list[str]
    sites: dict[str, list[str]]
    operator_token: str = ""

    def meet(self, nodes):
        """From now on clients know these nodes of `cluster.json`, and no others."""
        self.sites = {site: [node["url"] for node in nodes if node["site"] == site] for site in self.sites}
        self.urls = [node["url"] for node in nodes]

    def any_node(self, random):
        return Route(_shuffled(self.urls, random))

    def one_site(self, site, random):
        return Route(_shuffled(self.sites[site], random), site)

    def one_node(self, random, timeout=PATIENT_SECONDS):
        url = random.choice(self.urls)
        return Route((url,), next((site for site, urls in self.sites.items() if url in urls), None), timeout)


class Commands:
    def __init__(self, federation, history):
        self.federation, self.history = federation, history

    def call(self, route, kind, *arguments, **details):
        """Returns the record. `kind` is the command's name, and paths are relative to the history's folder.

        Details are recorded too. `bad` marks input that must be refused; `kill_after` kills the client; a
        `local` command takes no timeout; a job may be queued `behind` so many others.
        """
        timeout = [] if details.get("local") else ["--timeout", f"{route.timeout}s"]
        arguments = [*kind.split(), *map(str, arguments), *timeout, "--json"]
        sent = {"arguments": arguments, "urls": route.urls, "site": route.site, "timeout": route.timeout}
        event = self.history.begin({"event": "command", "kind": kind, **sent, "bad": False, **details})
        return self.history.end(event, **self.execute(event))

    def execute(self, command):
        kill_after = command.get("kill_after")
        tokens = {
            "TRIXEL_TOKEN": self.federation.token,
            "TRIXEL_OPERATOR_TOKEN": self.federation.operator_token,
        }
        process = subprocess.Popen(
            [REPOSITORY / "trixel", *command["arguments"]],
            env=os.environ | tokens | {"TRIXEL_URL": ",".join(command["urls"])},
            cwd=self.history.folder,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        try:
            stdout, stderr = _await_end(process, command)
            status = process.returncode
        except subprocess.TimeoutExpired:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            stdout, stderr = process.communicate()
            status = "killed" if kill_after else "hung"
        return {"status": status, "reply": _parsed(stdout), "stderr": stderr[-2000:]}


def _await_end(process, command):
    """A timeout bounds only the time without progress. A drain can outlast several faults, and prints how far it is."""
    seconds = command.get("kill_after") or command["timeout"] + GRACE_SECONDS + command.get("behind", 0) * TURN_SECONDS
    if command["kind"] != "member drain":
        return process.communicate(timeout=seconds)
    furthest, deadline = 0, now() + seconds
    while True:
        try:
            return process.communicate(timeout=1)
        except subprocess.TimeoutExpired as waiting:
            percent = max(map(int, re.findall(rb"(\d+)%", waiting.stderr or b"")), default=0)
            if percent > furthest:
                furthest = percent
                deadline = max(deadline, now() + command["timeout"] + PROGRESS_SLACK_SECONDS)
            elif now() > deadline:
                raise


def _shuffled(urls, random):
    return tuple(random.sample(urls, len(urls)))


def _parsed(stdout):
    try:
        return json.loads(stdout)
    except ValueError:
        return None
