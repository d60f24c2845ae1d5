"""Where the data began and ended among a save's periods. A comment in its job says so, and makes it no other job."""

import json
import re
import zlib
from collections.abc import Iterable
from typing import NamedTuple

from trixel.query.frames import SavedPeriods
from trixel.v1.datasets_pb2 import MadeBy

_MARK = "\n# The periods with data: "
_NOTE = re.compile(rf"{_MARK}(\d+) (\d+) (.*)")
# A line of its own, before that one, where release 0.3.0 passes over it.
_RUNS_MARK = "\n# The stretches of periods with cells: "
_MAX_RUNS = 2000


def note(text: str, snapshot: int, periods: SavedPeriods) -> str:
    """To follow that text. It has the snapshot and a checksum, since a job may be copied, edited and run again."""
    has_runs = periods.runs is not None and len(periods.runs) <= _MAX_RUNS
    runs = _RUNS_MARK + json.dumps(periods.runs, separators=(",", ":")) if has_runs else ""
    said = json.dumps([periods.span, sorted(periods.filled), []], separators=(",", ":"))
    return f"{runs}{_MARK}{snapshot} {zlib.crc32((text + runs + said).encode())} {said}"


class _Stretch(NamedTuple):
    """Periods with cells. Those of a save that noted only its span may have gaps, so a cut end is not sure."""

    start: int
    end: int
    has_no_gaps: bool
    is_start_sure: bool = True
    is_end_sure: bool = True

    def without(self, start: int, end: int) -> list["_Stretch"]:
        if end <= self.start or self.end <= start:
            return [self]
        before = self._replace(end=start, is_end_sure=self.has_no_gaps)
        after = self._replace(start=end, is_start_sure=self.has_no_gaps)
        return [each for each in (before, after) if each.start < each.end]


def combined(saves: Iterable[MadeBy]) -> SavedPeriods | None:
    """Of a dataset's saves, oldest first. One without a valid note has data in all its range. None if all are such."""
    found = None
    held: list[_Stretch] = []
    for save in saves:
        start, end, noted = save.time.start, save.time.end, _noted(save)
        runs = [(start, end)] if noted is None else [noted.span] if noted.runs is None else noted.runs
        has_no_gaps = noted is None or noted.runs is not None
        own = [_Stretch(max(a, start), min(b, end), has_no_gaps) for a, b in runs if max(a, start) < min(b, end)]
        if held and start < held[-1].end:
            held = sorted([*(part for each in held for part in each.without(start, end)), *own])
        else:
            held += own
        found = noted or found
    if found is None or not held:
        return found and found._replace(span=(0, 0), runs=())
    return found._replace(
        span=(held[0].start, held[-1].end),
        runs=tuple((each.start, each.end) for each in held) if all(each.has_no_gaps for each in held) else None,
        is_sure=held[0].is_start_sure and held[-1].is_end_sure,
    )


def _noted(save: MadeBy) -> SavedPeriods | None:
    if not (found := _NOTE.search(save.job)):
        return None
    before = save.job[: found.start()]
    if found.group(1, 2) != (str(save.snapshot), str(zlib.crc32((before + found[3]).encode()))):
        return None
    (first, last), filled, _ = json.loads(found[3])
    _, has_runs, runs = before.rpartition(_RUNS_MARK)
    return SavedPeriods((first, last), frozenset(filled), tuple(map(tuple, json.loads(runs))) if has_runs else None)
