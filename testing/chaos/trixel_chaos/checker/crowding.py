"""Checks answers on the bulk grid, which is too big for the reference, and that the federation was crowded at all."""

from functools import cache

import netCDF4
import numpy as np

from ..history import error_of, of_type, of_unknown_outcome, overlap, succeeded, version_of
from .reshaping import missed_moments
from .violation import Violation, describe

_FINEST_DEGREES = 0.5


def violations(folder, events):
    if not of_type(events, "crowding"):
        return
    yield from wrong_answers(folder, of_type(events, "command"))
    for what in [*(what for what, count in counts(events).items() if not count), *missed_moments(events)]:
        yield Violation("exercised", f"the run shows no {what}")


def wrong_answers(folder, commands):
    commands = [each for each in commands if each.get("bulk")]
    writes, unknown = sorted(succeeded(commands, "ingest"), key=version_of), of_unknown_outcome(commands)
    steps = cache(lambda file: _read_steps(folder / file))
    for job in succeeded(commands, "run"):
        held = [each for each in writes if version_of(each) <= version_of(job)]
        # The one write of unknown outcome was the last, and may be in or out.
        choices = [held] + [
            [*held, each] for each in unknown if len(held) == len(writes) and overlap(each, _until(job))
        ]
        differences = [_difference(folder, job, _steps_of(each, steps)) for each in choices]
        if all(differences):
            yield Violation("exact", f"{describe(job)} at snapshot {version_of(job)}: {differences[0]}")


def counts(events):
    commands, faults = of_type(events, "command"), of_type(events, "fault")
    faults = [{"began": each["injected"], "ended": each["healing"]} for each in faults]
    struck = [each for each in commands if any(overlap(each, fault) for fault in faults)]
    writes = succeeded(commands, "ingest", "delete")

    def runs(shape):
        return [each["reply"] for each in succeeded(struck, "run") if each.get("shape") == shape]

    def races(is_in):
        racers = (each for each in succeeded(commands, "run") if "racing" in each)
        pairs = ((run, write) for run in racers for write in writes if write["dataset"] == run["racing"])
        return sum(overlap(run, write) and (version_of(write) <= version_of(run)) == is_in for run, write in pairs)

    return {
        "large job spilled in a fault": sum(each["bytes"]["cross_site"]["result"] > 0 for each in runs("large_job")),
        "small job spread in a fault": sum(it["bytes"]["cross_site"]["partial"] > 0 for it in runs("heavy_small_job")),
        "map retried in a fault": sum(each["retried_tasks"] > 0 for each in runs("large_map")),
        "OVERLOADED in a fault": sum(error_of(each).get("code") == "OVERLOADED" for each in struck),
        "racing write that was in": races(True),
        "racing write that was out": races(False),
        "ingest at a lagging site": sum("lagging" in each for each in writes),
    }


def _until(job):
    return {"began": 0, "ended": job["ended"]}


def _read_steps(path):
    """For each hour, its number of cells, and the counts and totals of its finest groups."""
    with netCDF4.Dataset(path) as file:
        file.set_auto_mask(False)
        steps = zip(file["time"][:], file["v"][:], strict=True)
    return {
        int(hour): (step.size, np.uint8([_add_up(each, _FINEST_DEGREES) for each in (step >= 0, step.clip(0))]))
        for hour, step in steps
    }


def _steps_of(writes, steps):
    return {hour: step for write in writes for hour, step in steps(write["files"][0]).items()}


def _add_up(values, degrees):
    *leading, rows, columns = values.shape
    side = round(rows * degrees / 180)
    return values.reshape(*leading, rows // side, side, columns // side, side).sum((-3, -1))


def _difference(folder, job, steps):
    sizes, groups = zip(*(steps[hour] for hour in range(*job["hours"])), strict=True)
    if job["reply"]["cells_scanned"] != sum(sizes) or any(job["reply"]["unmatched"].values()):
        return f"cells_scanned should be {sum(sizes)} with none unmatched, but the reply is {job['reply']}"
    days = np.array([np.sum(groups[first : first + 24], 0, np.int32) for first in range(0, len(groups), 24)])
    n, total = _add_up(days, job["degrees"]).swapaxes(0, 1)
    with netCDF4.Dataset(folder / job["output"]) as file:
        file.set_auto_mask(False)
        if str(file.snapshot) != str(version_of(job)):
            return f"the file says snapshot {file.snapshot}"
        for name, expected in (("n", n), ("total", np.where(n, total, np.nan))):
            if not np.array_equal(file[name][:], expected, equal_nan=True):
                return f"{name} differs, and adds up to {np.nansum(file[name][:])}, not {np.nansum(expected)}"
    return None
