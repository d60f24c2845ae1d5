"""Checks each answer against the reference at its snapshot, and its counters."""

import netCDF4

from trixel_reference import Mismatch, Refused, compare

from ..history import ANSWERS, succeeded, version_of
from .violation import Violation, describe


def violations(folder, commands, timeline):
    for command in succeeded(commands, *ANSWERS):
        if command["bad"]:
            continue
        name = f"{describe(command)} at snapshot {version_of(command)}"
        if raw := command["reply"]["bytes"]["cross_site"]["raw"]:
            yield Violation("no-raw-across-sites", f"{name} sent {raw} raw bytes")
        if command.get("bulk"):
            continue
        try:
            _compare(folder / command["output"], command, timeline.answer(command["job"], version_of(command)))
        except (Mismatch, OSError, Refused) as difference:
            yield Violation("exact", f"{name}: {difference}")


def _compare(output, command, expected):
    with netCDF4.Dataset(output) as file:
        labelled = getattr(file, "snapshot", None)
    if str(labelled) != str(version_of(command)):
        raise Mismatch(f"the file says snapshot {labelled}")
    compare(output, expected)
    for counter in ("cells_scanned", "unmatched"):
        if command["reply"][counter] != getattr(expected, counter):
            raise Mismatch(f"{counter} is {command['reply'][counter]}, but should be {getattr(expected, counter)}")
