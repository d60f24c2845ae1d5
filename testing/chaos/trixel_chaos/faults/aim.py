"""Waits for a step of a reshaping or of a job, as the clients' commands show it."""

import time
from contextlib import suppress
from functools import partial

from ..history import now, succeeded

# Several replacements of a node.
_MAX_WAIT_SECONDS = 240


def _reply(kind, shows=lambda _: True):
    def has_come(ended, _in_flight):
        return next(filter(shows, succeeded(ended, kind)), None)

    return has_come


def _split_begun(ended, in_flight):
    """A split says nothing until it ends. It has begun by the time that `map` would have had its answer."""
    seconds = min((each["ended"] - each["began"] for each in succeeded(ended, "map")[-3:]), default=float("inf"))
    splits = (each for each in in_flight if each["kind"] == "split")
    return next((each for each in splits if 0 < now() - each["began"] - seconds < 0.2), None)


def _drain_pending(ended, in_flight):
    if any(each["kind"] == "member drain" and each.get("waits") for each in in_flight):
        return _reply("map", lambda each: each["reply"]["pending_moves"] and _is_fresh(each))(ended, in_flight)
    return None


def _map_begun(folder, _ended, in_flight):
    """The client has begun to write, and has under a third of the file."""
    for command in (each for each in in_flight if each.get("shape") == "large_map"):
        with suppress(FileNotFoundError):
            for path in (folder / command["output"]).parent.glob(".trixel-partial-*/result"):
                if path.stat().st_blocks * 512 < path.stat().st_size / 3:
                    return command
    return None


def _mid_stream(_ended, in_flight):
    """A stream says little until it ends, so its client estimates when it will be under way."""
    streams = (each for each in in_flight if "under_way_after" in each)
    return next((each for each in streams if 0 < now() - each["began"] - each["under_way_after"] < 0.2), None)


def _is_fresh(command):
    return now() - command["ended"] < 0.2


MOMENTS = {
    "split-begun": _split_begun,
    "split-pending": _reply("map", lambda each: each["reply"]["pending_splits"] and _is_fresh(each)),
    "split-switched": _reply("split", _is_fresh),
    "joined": _reply("cluster add-node"),
    "drain-begun": _reply("member drain", lambda each: not each.get("waits") and _is_fresh(each)),
    "drain-pending": _drain_pending,
    "drain-switched": _reply("member drain", lambda each: each.get("waits") and _is_fresh(each)),
    "removed": _reply("member remove", _is_fresh),
    "mid-stream": _mid_stream,
}


def take_aim(history, moment, machines):
    """Returns with `machines` held. Gives the command that showed the moment, or None if none did."""
    moments = MOMENTS | {"map-begun": partial(_map_begun, history.folder)}
    start = now()
    while moment and now() < start + _MAX_WAIT_SECONDS:
        ended = [each for each in history.commands() if each["ended"] > start]
        cue = moments[moment](ended, history.commands_in_flight())
        if cue and machines.acquire(timeout=0.1):
            return cue
        time.sleep(0.01)
    machines.acquire()
    return None
