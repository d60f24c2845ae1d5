"""Checks the grid that long streams replace against plain sums of their files. The timeline counts their commits."""

from functools import cache

import netCDF4
import numpy as np

from ..history import of_type, of_unknown_outcome, succeeded, unclaimed_versions, version_of, was_cancelled
from .reshaping import missed_moments
from .violation import Violation, describe


def violations(folder, events):
    if not of_type(events, "streaming"):
        return
    yield from wrong_answers(folder, of_type(events, "command"))
    for what in [*(what for what, count in counts(events).items() if not count), *missed_moments(events)]:
        yield Violation("exercised", f"the run shows no {what}")


def wrong_answers(folder, commands):
    unclaimed, commands = unclaimed_versions(commands), [each for each in commands if each.get("bulk")]
    writes, unknown = sorted(succeeded(commands, "ingest"), key=version_of), of_unknown_outcome(commands)
    values = cache(lambda path: _read(folder / path, "v"))
    for write in writes:
        receipt = {"cells": values(write["files"][0]).size, "dropped": 0, "replaced": len(write["units"])}
        if write is writes[0]:
            receipt["replaced"] = write["reply"]["replaced"] if unknown else 0
        if any(write["reply"][key] != value for key, value in receipt.items()):
            yield Violation("receipt", f"{describe(write)} got {write['reply']}, not {receipt}")
    for job in succeeded(commands, "run"):
        snapshot, totals = version_of(job), _read(folder / job["output"], "total")
        last = max((each for each in writes if version_of(each) <= snapshot), key=version_of, default=None)
        if last is None or _agree(totals, values(last["files"][0])):
            continue
        name = f"{describe(job)} at snapshot {snapshot}"
        read = next((each for each in unknown if _agree(totals, values(each["files"][0]))), None)
        if not (read and any(version_of(last) < version <= snapshot for version in unclaimed)):
            yield Violation("exact", f"{name} holds neither {describe(last)} nor a later write")
        elif read["ended"] < last["began"]:
            yield Violation("late-write", f"{name} holds {describe(read)}, which ended before {describe(last)} began")


def counts(events):
    commands, faults = of_type(events, "command"), of_type(events, "fault")
    streams = [each for each in commands if "under_way_after" in each]
    return {
        "long stream in flight at a fault": sum(
            each["began"] < fault["injected"] < each["ended"] for each in streams for fault in faults
        ),
        "write that lost its connection and gave up": sum("tripped" in each for each in of_unknown_outcome(commands)),
        "cancelled widening": sum(map(was_cancelled, commands)),
    }


def _read(path, name):
    with netCDF4.Dataset(path) as file:
        file.set_auto_mask(False)
        return file[name][:]


def _agree(totals, values):
    steps, rows, columns = totals.shape
    side = values.shape[1] // rows
    return np.array_equal(totals, values.reshape(steps, rows, side, columns, side).sum((2, 4), np.int64))
