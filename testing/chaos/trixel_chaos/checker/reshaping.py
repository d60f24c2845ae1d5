"""Checks that the operators' commands did what they said, that all settled, and that there was any reshaping."""

from ..history import of_type, succeeded
from .violation import Violation, describe

_SEATS = 15


def violations(events):
    if not of_type(events, "reshaping"):
        return
    commands = of_type(events, "command")
    yield from _settles(events)
    yield from _members(events, commands)
    for what in _missing(events, commands):
        yield Violation("exercised", f"the run shows no {what}")


def _settles(events):
    if not of_type(events, "settling"):
        yield Violation("settles", "the run ended before it could settle")
    for each in of_type(events, "settling"):
        if not each["settled"]:
            yield Violation("settles", f"not so after {each['ended'] - each['began']:.0f} s: {each['what']}")


def _members(events, commands):
    statuses = succeeded(commands, "status")
    for status in statuses:
        if status["reply"]["promised"] != statuses[0]["reply"]["promised"]:
            yield Violation("members", f"{describe(status)} promises to survive {status['reply']['promised']}")
        if status["reply"].get("fully_replicated") and status["reply"]["survives"] != status["reply"]["promised"]:
            yield Violation("members", f"{describe(status)} says that it survives {status['reply']['survives']}")
        for node in status["reply"]["nodes"]:
            if node["name"] == status.get("drained") and (node["slots"] or node["voter"] or node.get("idle_seat")):
                yield Violation("members", f"{describe(status)} shows a drained node with slots or a seat: {node}")
    for each in of_type(events, "departure"):
        if not each["stopped"]:
            yield Violation("members", f"#{each['id']} {each['node']} runs on after its removal")
    if any(each["settled"] for each in of_type(events, "settling")):
        yield from _in_the_end(commands, statuses[0], statuses[-1])


def _in_the_end(commands, first, last):
    joined = {node["name"] for each in succeeded(commands, "cluster add-node") for node in each["reply"]["nodes"]}
    removed = {each["node"] for each in succeeded(commands, "member remove")}
    expected = ({node["name"] for node in first["reply"]["nodes"]} | joined) - removed
    nodes = last["reply"]["nodes"]
    if {node["name"] for node in nodes if node["state"] == "active" and node["slots"]} != expected:
        yield Violation("members", f"{describe(last)} does not show just {sorted(expected)} at work")
    if (voters := sum(node["voter"] for node in nodes)) != _SEATS:
        yield Violation("members", f"{describe(last)} shows {voters} voters")
    by_hand, tiles = len(succeeded(commands, "split")), succeeded(commands, "map")
    if tiles[-1]["reply"]["splits"] < max(by_hand, *(each["reply"]["splits"] for each in tiles)):
        yield Violation("split-for-good", f"{describe(tiles[-1])} shows fewer splits than there were")


def counts(commands):
    """How much of each kind of reshaping the replies show, at the least."""

    def most(kind, key):
        return max((each["reply"][key] for each in succeeded(commands, kind)), default=0)

    initial_members = [node["name"] for each in succeeded(commands, "status")[:1] for node in each["reply"]["nodes"]]
    nodes = [node for each in succeeded(commands, "status") for node in each["reply"]["nodes"]]
    filled = {node["name"] for node in nodes if node["slots"] and node["bytes_stored"]}
    return {
        "split by hand": len(succeeded(commands, "split")),
        "automatic split": max(0, most("map", "splits") - sum(each["kind"] == "split" for each in commands)),
        "move to a new node": len(filled - set(initial_members)),
        "removal": len(succeeded(commands, "member remove")),
        "compaction": most("compaction", "batches_made"),
    }


def _missing(events, commands):
    yield from (what for what, count in counts(commands).items() if not count)
    yield from missed_moments(events)


def missed_moments(events):
    for fault in of_type(events, "fault"):
        if "@" in fault["kind"] and fault["cue"] is None:
            yield f"moment for fault #{fault['id']} {fault['kind']}"
