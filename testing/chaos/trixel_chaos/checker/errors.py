"""Checks that whatever fails does so clearly, with the right exit status, and leaves no output."""

import re

from ..history import error_of, has_expired, was_cancelled
from .violation import Violation, describe

# No job of any workload comes near a node's heap, and nodes die only of faults.
_BLAMES_THE_JOB = re.compile(r"LIMIT_EXCEEDED|out of memory")


def violations(folder, commands):
    for command in commands:
        if command["status"] == "killed":
            continue
        if problem := _wrong_status(command) or _unclear(command):
            yield Violation("clear-error", f"{describe(command)} {problem}: {message(command)}")
        if "job" in command and _BLAMES_THE_JOB.search(str(error_of(command))):
            yield Violation("innocent", f"{describe(command)} was blamed: {message(command)}")
        if command["status"] != 0 and "output" in command and _content(folder, command) != command["output_before"]:
            yield Violation("no-partial-output", f"{describe(command)} failed, but changed {command['output']}")
        if command.get("without_replicas") and command["status"] != 0 and (problem := _wrong_surrender(command)):
            yield Violation("no-replica", f"{describe(command)} {problem}: {message(command)}")


def message(command):
    return (command["reply"] or {}).get("error") or command["stderr"][-300:]


def _wrong_status(command):
    """Faults can only make something unreachable, which is status 3."""
    if command["status"] == "hung":
        return "ignored its timeout"
    if has_expired(command) or was_cancelled(command):
        return None
    if command["status"] not in (2 if command["bad"] else 0, 3):
        return f"exited with {command['status']} for {'bad' if command['bad'] else 'good'} input"
    return None


def _unclear(command):
    if command["reply"] is None:
        return "printed no JSON object"
    error = command["reply"].get("error", {})
    if command["status"] != 0 and not (error.get("code") and error.get("message")):
        return "gave no code and message"
    return "printed a stack trace" if "\tat " in command["stderr"] else None


def _wrong_surrender(command):
    text = str(message(command))
    if command["ended"] - command["began"] < command["timeout"]:
        return "gave up before its timeout"
    if not (re.search(r"trixel\D{0,10}\d", text, re.IGNORECASE) and re.search(r"\d{4}-\d\d-\d\d", text)):
        return "did not name the trixels and times"
    return None


def _content(folder, command):
    path = folder / command["output"]
    return path.read_text("latin-1") if path.exists() else None
