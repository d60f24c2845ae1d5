"""The record of a run, one JSON object a line: all that the workload, the faults and the checker share."""

import json
import threading
import time
from pathlib import Path

WRITES = ("ingest", "delete", "dataset drop", "dataset restore")
ANSWERS = ("run", "result")

# Clients' `--timeout`, as by default. So it is also how long a covered fault may stop all progress.
PATIENT_SECONDS = 60

_EPOCH = time.time() - time.monotonic()


def now():
    """Seconds since 1970, on a clock that never steps back."""
    return _EPOCH + time.monotonic()


class History:
    """Appends to `history.jsonl` in a folder. Safe to use from several threads."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self._events, self._open, self._count = [], {}, 0
        self._lock = threading.Lock()

    def begin(self, event):
        """Numbers and times an event. It is written when it ends."""
        with self._lock:
            self._count += 1
            event = {"id": self._count, **event, "began": now()}
            self._open[event["id"]] = event
            return event

    def end(self, event, **outcome):
        with self._lock, (self.folder / "history.jsonl").open("a") as file:
            event = self._open.pop(event["id"]) | outcome | {"ended": now()}
            self._events.append(event)
            file.write(json.dumps(event) + "\n")
            return event

    def note(self, event):
        return self.end(self.begin(event))

    def commands(self):
        with self._lock:
            return of_type(self._events, "command")

    def commands_in_flight(self):
        with self._lock:
            return of_type(self._open.values(), "command")


def read(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines() if line.strip()]


def of_type(events, name):
    return [event for event in events if event["event"] == name]


def succeeded(commands, *kinds):
    return [each for each in commands if each["status"] == 0 and each["kind"] in kinds and each["reply"] is not None]


def version_of(command):
    """The version that a command's reply shows to exist, or None."""
    reply = command["reply"] if command["status"] == 0 and command["reply"] else {}
    return reply.get("snapshot", reply.get("version"))


def has_expired(command):
    """Whether a job was refused where retention is short. `checker/retention` judges if it was old enough."""
    return command["status"] == 2 and command.get("may_expire", False) and not command["bad"]


def error_of(command):
    return (command["reply"] or {}).get("error", {})


def was_cancelled(command):
    """Whether a widening failed as it should, once its own client had asked to cancel it."""
    return command.get("may_be_cancelled", False) and error_of(command).get("code") == "WIDENING_CANCELLED"


def of_unknown_outcome(commands):
    """The writes that may or may not have committed. One that was refused must have changed nothing."""
    return [each for each in commands if each["kind"] in WRITES and each["status"] not in (0, 2) and not each["bad"]]


def unclaimed_versions(commands):
    """The versions, up to the highest that any client saw, that no acknowledgement named."""
    seen = [version for version in map(version_of, commands) if version is not None]
    claimed = {version_of(each) for each in succeeded(commands, *WRITES)}
    return [version for version in range(min(seen) + 1, max(seen) + 1) if version not in claimed] if seen else []


def must_succeed(command, faults):
    """Whether a command was owed success: it was patient, and no fault went too far or took the client's own site.

    One that `waits` for the map to change is owed it only without faults, since the copy rule may hold it up.
    """
    if command["bad"] or command["timeout"] < PATIENT_SECONDS or command.get("kill_after"):
        return False
    meanwhile = [fault for fault in faults if overlap(command, fault)]
    if meanwhile and command.get("waits"):
        return False
    return all(fault["covered"] and command["site"] not in fault["sites"] for fault in meanwhile)


def overlap(one, other):
    """An event without an end is still going on."""
    return one["began"] <= other.get("ended", float("inf")) and other["began"] <= one.get("ended", float("inf"))


def made_progress(commands, start, end):
    """Whether both a job and an ingest began and succeeded between two times."""
    within = [each for each in commands if start <= each["began"] and each["ended"] <= end]
    return bool(succeeded(within, "run")) and bool(succeeded(within, "ingest"))
