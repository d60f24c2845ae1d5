"""Positions that a grid's file repeats: at every step, or in several cells."""

from dataclasses import replace

import numpy as np

from ..errors import require
from .stored import Stored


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


def without_repeats(cells: np.ndarray, placed: np.ndarray, given: np.ndarray | None) -> np.ndarray:
    """Whether each cell stays. `cells` has a row for each: its position, then its values. `given` is the sample's."""
    contents = [cell.tobytes() for cell in np.where(np.isnan(cells), np.inf, cells + 0.0)]

    def distinct(kept: np.ndarray) -> set[bytes]:
        return {contents[cell] for cell in np.flatnonzero(kept)}

    everything = distinct(placed)
    if given is not None:
        require(given.size == placed.size, "it has another grid")
        require(distinct(given & placed.ravel()) == everything, "the cells that were repeats have values of their own")
        return given & placed.ravel()
    if placed.ndim == 2 and min(placed.shape) >= 4:
        for axis, index in [(axis, index) for index in (-1, 0, -2, 1) for axis in (0, 1)]:
            fewer = placed.copy()
            np.moveaxis(fewer, axis, 0)[index] = False
            if distinct(fewer) == everything:
                placed = fewer
    first_of_each = {contents[cell]: cell for cell in np.flatnonzero(placed)[::-1]}
    return np.isin(np.arange(placed.size), list(first_of_each.values()))
