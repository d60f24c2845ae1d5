"""Checks that work goes on through covered faults, and that the federation mends itself."""

from ..history import (
    PATIENT_SECONDS,
    has_expired,
    made_progress,
    must_succeed,
    of_type,
    overlap,
    succeeded,
    was_cancelled,
)
from .errors import message
from .violation import Violation, describe


def violations(events):
    commands, faults = of_type(events, "command"), of_type(events, "fault")
    for command in commands:
        if (
            command["status"] != 0
            and must_succeed(command, faults)
            and not (_came_too_late(command) or was_cancelled(command))
        ):
            during = [fault["kind"] for fault in faults if overlap(command, fault)] or "no fault"
            yield Violation("goes-on", f"{describe(command)} failed during {during}: {message(command)}")
    for fault in faults:
        yield from _during(fault, commands)
    yield from _recoveries(events)


def _came_too_late(command):
    """A job at the newest version cannot: it is renewed for as long as it runs."""
    return has_expired(command) and command["snapshot"] is not None


def _during(fault, commands):
    start, end, name = fault["injected"], fault["healing"], f"fault #{fault['id']} {fault['kind']}"
    if fault["covered"] and end - start >= PATIENT_SECONDS and not made_progress(commands, start, end):
        yield Violation("goes-on", f"jobs or ingests stood still for all {end - start:.0f} s of {name}")
    if fault["kind"].startswith(("kill", "freeze", "wipe")):
        for status in succeeded(commands, "status"):
            down = status["reply"]["nodes_down"]
            victims = set(fault["nodes"]) - _removed(commands, status["ended"])
            if start < status["began"] and status["ended"] < end and down < len(victims):
                yield Violation("status", f"{describe(status)} counted only {down} nodes down during {name}")


def _removed(commands, time):
    """The nodes that may have left by then."""
    return {each["node"] for each in commands if each["kind"] == "member remove" and each["began"] < time}


def _recoveries(events):
    commands = of_type(events, "command")
    for each in of_type(events, "recovery"):
        if not each["recovered"]:
            seconds = each["ended"] - each["began"]
            yield Violation("recovers", f"not whole after {seconds:.0f} s; the last status is #{each['status']}")
    for each in of_type(events, "start"):
        if each["status"] != 0 and each["node"] not in _removed(commands, each["ended"]):
            yield Violation("recovers", f"#{each['id']} {each['node']} did not start: {each['stderr'][-300:]}")
    for each in of_type(events, "death"):
        if each["node"] not in _removed(commands, each["ended"]):
            yield Violation("recovers", f"#{each['id']} {each['node']} is dead, though no fault keeps it so")
