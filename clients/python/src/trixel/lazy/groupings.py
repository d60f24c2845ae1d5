"""Finds a job's own groups, which are the quickest, in those that xarray has made: periods, a cycle, or a grid."""

from collections.abc import Collection, Iterator
from dataclasses import replace

import numpy as np

from trixel import times
from trixel.lazy.graph import Key, Local, Values
from trixel.lazy.places import eastward, used
from trixel.lazy.tables import Dates
from trixel.query import limits
from trixel.query.area import POLE, TURN
from trixel.query.expression import Expression
from trixel.query.frames import CYCLES, Reduction
from trixel.query.limits import Coverage


def in_time(
    coverage: Coverage, frame: Reduction, read: Collection[Expression], moments: Values, key: Key
) -> tuple[Reduction, str, Values, Values | None] | None:
    """The reduction by a key's groups, their dimension, the label of each group, and the edges of periods.

    `moments` are the times that the steps count as, in a job that has these formulas.
    """
    assert isinstance(key.codes, Local)
    codes = np.broadcast_to(key.codes.values.ravel(), moments.shape)
    is_in = ~np.isnan(moments) & (codes >= 0) & (codes < key.groups)
    moments, codes = moments[is_in], codes[is_in].astype(int)
    if not len(codes):
        return None
    held = np.unique(codes)
    for name in dict.fromkeys([*filter(None, [key.period]), *(_guesses(moments, codes) if len(held) > 1 else ())]):
        grouped, edges, labels = replace(frame, time=name), None, np.full(key.groups, np.nan)
        if name in CYCLES:
            own = Dates(moments, frame.shape.calendar, is_noleap=frame.shape.is_noleap).parts[CYCLES[name].field]
        else:
            edges = limits.period_edges(grouped, read, coverage)
            if edges is None or not len(edges) or moments.min() < edges[0] or edges[-1] <= moments.max():
                continue
            edges = edges.astype(float)
            own = edges[places := edges.searchsorted(moments, "right") - 1]
            if np.ptp(places - codes) == 0:
                # The groups without steps are periods too, as far as the job has any.
                places = np.arange(key.groups) + places[0] - codes[0]
                labels = np.where((places >= 0) & (places < len(edges) - 1), edges.take(places, mode="clip"), np.nan)
        labels[codes] = own
        if np.array_equal(labels[codes], own) and len(used(labels[held])) == len(held):
            return grouped, name if edges is None else "time", labels, edges
    return None


def _guesses(moments: Values, codes: Values) -> Iterator[str]:
    if len(np.unique(codes)) == 1 + np.count_nonzero(np.diff(codes[np.argsort(moments)])):
        firsts = np.sort(moments[np.unique(codes, return_index=True)[1]])
        hours = int(np.median(np.diff(firsts))) // times.HOUR
        lengths = {"year": (365, 366), "season": (90, 92), "month": (28, 31)}
        yield from (name for name, (low, high) in lengths.items() if len(firsts) < 4 or 0.9 * low <= hours / 24 <= high)
        yield from [{1: "hour", 24: "day"}.get(hours, f"{hours}h")] if hours else []
    yield from CYCLES


def even_centres(name: str, microdegrees: Values, codes: Values, groups: int) -> tuple[range, Values] | None:
    """The axis of a new grid whose cells are these groups of rows or columns, and the centre of each group."""
    if groups < 2 or np.isnan(microdegrees).any() or not (is_in := (codes >= 0) & (codes < groups)).any():
        return None
    own, codes = microdegrees[is_in], codes[is_in].astype(int)
    if name == "lon":
        west = eastward(own[codes == codes[0]])[0]
        own = west + (own - west) % TURN
    if not (counts := np.bincount(codes, minlength=groups)).all():
        return None
    means = np.bincount(codes, own) / counts
    start, step, ranks = round(means.min()), round(np.ptp(means) / (groups - 1)), means.argsort().argsort()
    centres = range(start, start + step * groups, step or 1)
    is_even = step > 2 and (abs(own - start - step * ranks[codes]) < step / 2 - 1).all()
    fits = step * groups <= TURN if name == "lon" else -POLE <= start and start + step * (groups - 1) <= POLE
    return (centres, start + step * ranks.astype(float)) if is_even and fits else None
