"""Which forecast run each step is of, in the words of the class ForecastRuns."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


@dataclass
class _Cycle:
    """Runs that start at even intervals, each with the steps from the first lead time to the last."""

    start: int
    leads: tuple[int, int]
    count: int = 1
    every: int = 0

    def __str__(self) -> str:
        start = str(np.datetime64(self.start, "ms")).removesuffix(".000")
        every, first, last = (np.format_float_positional(each / 3.6e6, trim="-") for each in (self.every, *self.leads))
        return f"{self.count} from {start}Z every {every}h at {first}h to {last}h"


def describe(starts: NDArray[np.int64], steps: NDArray[np.int64]) -> str:
    """Empty if the steps have one start or one lead time, since that says as much."""
    order = np.lexsort((starts.ravel(), steps.ravel()))
    starts, leads = starts.ravel()[order], (steps - starts).ravel()[order]
    if min(np.unique(starts).size, np.unique(leads).size) <= 1:
        return ""
    firsts = np.r_[0, 1 + np.flatnonzero(np.diff(starts))]
    lasts = np.r_[firsts[1:], starts.size] - 1
    cycles: list[_Cycle] = []
    for start, first, last in np.c_[starts[firsts], leads[firsts], leads[lasts]].tolist():
        cycle = cycles[-1] if cycles else None
        is_alike = cycle and cycle.leads == (first, last) and start > cycle.start
        if cycle and is_alike and (cycle.count == 1 or start == cycle.start + cycle.count * cycle.every):
            cycle.every = (start - cycle.start) // cycle.count
            cycle.count += 1
        else:
            cycles.append(_Cycle(start, (first, last)))
    return "; ".join(map(str, cycles))
