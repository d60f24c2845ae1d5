from dataclasses import dataclass, field

import numpy as np


@dataclass
class Result:
    """A job's answer. Times are milliseconds since 1970-01-01 of `calendar`; regions are numbered from 0."""

    dimensions: dict[str, np.ndarray]  # in order, with their coordinates
    values: dict[str, np.ndarray]  # float64; missing is NaN
    empty: dict[str, float]  # what each entry gives for a group without cells
    calendar: object
    snapshot: int
    cells_scanned: int
    unmatched: dict[str, int]
    positions: dict[str, np.ndarray] | None = None  # the 2-D lat and lon of a curvilinear result
    meanings: dict[str, str | list[str]] = field(default_factory=dict)  # dimensions' units, or their labels' text
