"""Checks that every acknowledged ingest was read back after the last fault. `answers` judges what was read."""

import math

from ..history import WRITES, has_expired, of_type, succeeded, unclaimed_versions, version_of
from .violation import Violation, describe


def violations(events):
    commands = of_type(events, "command")
    # A transient dataset is dropped before the audit. Its own client reads it back.
    lasting = [each for each in commands if not each.get("transient")]
    if not of_type(events, "audit"):
        yield Violation("saved", "the run ended without its audit")
        return
    read = {(each["census"], version_of(each)) for each in succeeded(commands, "run") if "census" in each}
    read |= expired_censuses(commands)
    writes = succeeded(commands, *WRITES)
    for ingest in succeeded(lasting, "ingest"):
        snapshots = [snapshot for dataset, snapshot in read if dataset == ingest["dataset"]]
        lifetimes = [(version_of(ingest), _superseded(ingest, unit, writes)) for unit in ingest["units"]]
        if not all(any(start <= snapshot < end for snapshot in snapshots) for start, end in lifetimes):
            yield Violation("saved", f"{describe(ingest)}, version {version_of(ingest)}, could not be read back")
    for version in unclaimed_versions(commands):
        if any((each["dataset"], version) not in read for each in succeeded(lasting, "dataset create")):
            yield Violation("saved", f"version {version} could not be read back")


def expired_censuses(commands):
    """The datasets and versions that the audit came too late for."""
    refused = (each for each in commands if "census" in each and has_expired(each))
    return {(each["census"], each["snapshot"]) for each in refused if each["snapshot"] is not None}


def _superseded(ingest, unit, writes):
    same_unit = (each for each in writes if each["dataset"] == ingest["dataset"] and unit in each["units"])
    return min((version for version in map(version_of, same_unit) if version > version_of(ingest)), default=math.inf)
