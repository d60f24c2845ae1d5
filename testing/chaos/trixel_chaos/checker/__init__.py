"""Judges a finished run by its history and files alone."""

from pathlib import Path

from ..history import of_type, read
from . import contents, crowding, errors, liveness, order, reshaping, restoring, retention, reuse, saved, streaming


def check(folder, faults_file=None, processes=1):
    """Returns the events, and the violations among them. `faults_file` lists faults injected from outside."""
    folder = Path(folder)
    events = read(folder / "history.jsonl") + (_outside_faults(faults_file) if faults_file else [])
    commands = of_type(events, "command")
    return events, [
        *contents.violations(folder, commands, processes),
        *order.violations(commands),
        *saved.violations(events),
        *errors.violations(folder, commands),
        *liveness.violations(events),
        *reshaping.violations(events),
        *restoring.violations(events),
        *retention.violations(events),
        *reuse.violations(events),
        *crowding.violations(folder, events),
        *streaming.violations(folder, events),
    ]


def _outside_faults(path):
    defaults = {"event": "fault", "id": "outside", "nodes": [], "sites": [], "covered": True}
    return [defaults | {"injected": each["began"], "healing": each["ended"]} | each for each in read(path)]
