"""The extents that a file's CF bounds give an axis. Edges are doubled microdegrees."""

import numpy as np

from .sphere import POLE, TURN

ROUNDING = 120
Edges = tuple[np.ndarray, np.ndarray]


def edges_by_bounds(centres: np.ndarray, offsets: np.ndarray, name: str) -> Edges:
    lower, upper = 2 * (centres + offsets[:, 0]), 2 * (centres + offsets[:, 1])
    starts, ends, slack = lower.copy(), np.maximum(upper, 2 * centres + 1), _slack(upper - lower)
    for before in range(len(centres) - (name == "lat")):
        after = (before + 1) % len(centres)
        turn = 0 if after else 2 * TURN
        start, end, one, other = lower[after] + turn, upper[before], 2 * centres[before], 2 * centres[after] + turn
        if abs(start - end) <= min(slack[before], slack[after]):
            edge = (start + end) // 2
        elif start < end:
            edge = np.clip((one + other) // 2, start, end)
        else:
            continue
        ends[before] = np.clip(edge, one + 1, other)
        starts[after] = ends[before] - turn
    if name == "lat" and starts[0] + 2 * POLE <= slack[0]:
        starts[0] = -2 * POLE
    if name == "lat" and 2 * POLE - ends[-1] <= slack[-1]:
        ends[-1] = 2 * POLE
    return starts, ends


def are_about(one: Edges, other: Edges) -> bool:
    return bool((np.abs(np.subtract(one, other)) <= _slack(one[1] - one[0])).all())


def _slack(widths: np.ndarray) -> np.ndarray:
    return np.minimum(2 * ROUNDING, widths // 4)
