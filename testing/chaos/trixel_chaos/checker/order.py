"""Checks the order of versions and snapshots against real time."""

from bisect import bisect_left
from itertools import accumulate

from ..history import ANSWERS, WRITES, succeeded, version_of
from .violation import Violation, describe


class Sightings:
    """Which versions clients had been told of, and when."""

    def __init__(self, commands):
        self._all = sorted((each for each in commands if version_of(each) is not None), key=lambda each: each["ended"])
        self._times = [each["ended"] for each in self._all]
        self._highest = list(accumulate(self._all, lambda best, each: max(best, each, key=version_of)))

    def highest_before(self, command):
        """The command with the highest version, of those that ended before this one began."""
        count = bisect_left(self._times, command["began"])
        return self._highest[count - 1] if count else None

    def allow(self, write, version):
        earlier = self.highest_before(write)
        return earlier is None or version_of(earlier) < version


def violations(commands):
    sightings = Sightings(commands)
    owners = {}
    for write in succeeded(commands, *WRITES):
        version = version_of(write)
        if owners.setdefault(version, write) is not write:
            yield Violation("unique-versions", f"{describe(write)} and {describe(owners[version])} both got {version}")
        if not sightings.allow(write, version):
            yield Violation("rising-versions", _went_back(write, sightings.highest_before(write)))
    for job in succeeded(commands, "submit", *ANSWERS):
        if job["bad"]:
            continue
        earlier = sightings.highest_before(job)
        if job["snapshot"] is None and earlier and version_of(job) < version_of(earlier):
            yield Violation("fresh-snapshot", _went_back(job, earlier))
        if job["snapshot"] not in (None, version_of(job)):
            yield Violation("fixed-snapshot", f"{describe(job)} read {version_of(job)}, not {job['snapshot']}")


def _went_back(command, earlier):
    gap = command["began"] - earlier["ended"]
    return (
        f"{describe(command)} got {version_of(command)}, "
        f"though {describe(earlier)} had got {version_of(earlier)}, {gap:.3f} s before it began"
    )
