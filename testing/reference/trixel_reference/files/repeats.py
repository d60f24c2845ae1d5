"""Positions that a grid's file repeats: at every step, or in its outer rows and columns."""

from dataclasses import replace

import numpy as np

from ..errors import require
from .stored import Stored

Line = tuple[int, int]  # an axis, and an index along it


def at_first_step(position: Stored, steps: list[str]) -> Stored | None:
    """None if it moves."""
    if not steps:
        return position
    values = position.load()
    first = values[tuple(slice(1 if name in steps else None) for name in position.dimensions)]
    if not np.array_equal(np.broadcast_to(first, values.shape), values, equal_nan=True):
        return None
    first = first[tuple(0 if name in steps else slice(None) for name in position.dimensions)]
    dimensions = tuple(name for name in position.dimensions if name not in steps)
    return replace(position, dimensions=dimensions, load=lambda: first)


def without_repeats(cells: np.ndarray, placed: np.ndarray, given: list[Line] | None) -> tuple[list[Line], np.ndarray]:
    """The lines that go, and whether each cell stays. `cells` has a row for each: its position, then its values."""
    contents = [cell.tobytes() for cell in np.where(np.isnan(cells), np.inf, cells + 0.0)]

    def distinct(kept: np.ndarray) -> set[bytes]:
        return {contents[cell] for cell in np.flatnonzero(kept)}

    outer = [(axis, index) for index in (-1, 0, -2, 1) for axis in (0, 1)] if min(placed.shape) >= 4 else []
    everything, gone = distinct(placed), []
    for axis, index in outer if given is None else given:
        fewer = placed.copy()
        np.moveaxis(fewer, axis, 0)[index] = False
        if fewer.sum() < placed.sum() and distinct(fewer) == everything:
            placed, gone = fewer, [*gone, (axis, index)]
    require(given is None or gone == given, "its outer rows or columns have cells of their own")
    return gone, placed.ravel()
