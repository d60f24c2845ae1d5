"""Finds a job's own periods or cycle in the groups that xarray has made of some steps. Those are the quickest."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from trixel import times
from trixel.lazy.graph import Values
from trixel.lazy.places import used
from trixel.lazy.tables import Dates
from trixel.query import limits
from trixel.query.frames import CYCLES, Reduction
from trixel.query.limits import Coverage


def recognised(
    coverage: Coverage, frame: Reduction, stamps: Values, codes: Values, groups: int
) -> tuple[Reduction, str, Values, Values | None] | None:
    """The reduction by them, their dimension, the label of each group, and the edges of periods."""
    is_in = ~np.isnan(stamps) & (codes >= 0) & (codes < groups)
    stamps, codes = stamps[is_in], codes[is_in].astype(int)
    for grouped, name, own, edges in _groupings(coverage, frame, stamps, codes) if len(codes) else ():
        labels = np.full(groups, np.nan)
        labels[codes] = own
        if np.array_equal(labels[codes], own) and len(used(labels)) == len(np.unique(codes)) > 1:
            return grouped, name, labels, edges
    return None


def _groupings(
    coverage: Coverage, frame: Reduction, stamps: Values, codes: Values
) -> Iterator[tuple[Reduction, str, Values, Values | None]]:
    shape, firsts = frame.shape, np.sort(stamps[np.unique(codes, return_index=True)[1]])
    if len(np.unique(codes)) == 1 + np.count_nonzero(np.diff(codes[np.argsort(stamps)])):
        hours = int(np.median(np.diff(firsts))) // times.HOUR if len(firsts) > 1 else 0
        lengths = {"year": (365, 366), "season": (90, 92), "month": (28, 31)}
        periods = [name for name, (low, high) in lengths.items() if len(firsts) < 4 or 0.9 * low <= hours / 24 <= high]
        periods += [{1: "hour", 24: "day"}.get(hours, f"{hours}h")] if hours else []
        for period in periods:
            edges = limits.period_edges(grouped := replace(frame, time=period), (), coverage)
            if edges is not None and len(edges) and edges[0] <= stamps.min() and stamps.max() < edges[-1]:
                yield (
                    grouped,
                    "time",
                    edges[edges.searchsorted(stamps, "right") - 1].astype(float),
                    edges.astype(float),
                )
    parts = Dates(stamps, shape.calendar, is_noleap=shape.is_noleap).parts
    for cycle in CYCLES.values():
        yield replace(frame, time=cycle.dimension), cycle.dimension, parts[cycle.field], None
