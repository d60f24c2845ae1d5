"""Finds a join by `cell` in values that xarray has picked by `method="nearest"`. It is checked against every label."""

import numpy as np

from trixel import times
from trixel.lazy.graph import Values
from trixel.lazy.places import Placed, are_alike, eastward, wrapped
from trixel.query.area import TURN
from trixel.query.frames import MAP, SAME_CELL, Grid, Join, Reduction, Stage, Stored, Variable
from trixel.query.limits import Coverage


def join_of(placed: Placed, home: Placed, visited: dict[str, Values], coverage: Coverage) -> Join | None:
    """One that gives a view's values to the `visited` cells of the driver, which is `home`."""
    cells, query = placed.query.on_cells()
    (entry,), grid = query.entries.values(), cells.source
    while isinstance(grid, Stage) and isinstance(stage := grid.reduction, Reduction) and not stage.keep:
        if stage.space != Grid(stage.cells.source):
            return None
        grid = stage.cells.source
    if not (isinstance(entry, Variable) and not entry.join and isinstance(grid, Stored) and grid.has_midway_edges):
        return None
    if home.is_curved or not {*MAP} <= placed.domain.keys() <= visited.keys():
        return None
    pairs = {}
    for name in placed.domain:
        if not are_alike(placed.labels[name], visited[name]):
            return None
        own, at = np.broadcast_arrays(placed.labels[name], visited[name])
        pairs[name] = own[is_known := ~np.isnan(own + at)], at[is_known]
    assert grid.shape.axes
    for name, axis in zip(MAP, grid.shape.axes, strict=True):
        if not np.array_equal(pairs[name][0], _holders(name, np.array(axis, float), pairs[name][1])):
            return None
    if "time" not in pairs or np.array_equal(*pairs["time"]):
        return Join(cells.source, SAME_CELL)
    if cells.source != grid or placed.may_move or home.may_move:
        return None
    options = _closest_steps(
        coverage.steps(grid, ()), *pairs["time"], grid.shape.is_noleap or home.query.shape.is_noleap
    )
    return Join(grid, (*SAME_CELL, *options.items(), ("halo", "exchange"))) if options else None


def _holders(name: str, axis: Values, places: Values) -> Values:
    """The centre whose extent holds each place. NaN outside the grid, and where the rounding of an edge decides."""
    if len(axis) < 2:
        return np.full(places.shape, np.nan)
    centres = eastward(wrapped(axis)) if name == "lon" else np.sort(axis)
    rising = centres[0] + (centres - centres[0]) % TURN
    edges = np.array([3 * rising[0] - rising[1], *(rising[1:] + rising[:-1]), 3 * rising[-1] - rising[-2]]) / 2
    places = edges[0] + (places - edges[0]) % TURN if name == "lon" else places
    below, above = (edges.searchsorted(places + margin, "right") for margin in (-0.5, 0.5))
    is_on_edge = np.isin(places, edges[1:-1]) | (places == edges[0])
    is_sure = is_on_edge | ((below == above) & ~np.isin(places - 0.5, edges))
    return np.where(is_sure, np.array([np.nan, *centres, np.nan])[above], np.nan)


def _closest_steps(steps: Values, wanted: Values, stamps: Values, is_noleap: bool) -> dict[str, str] | None:
    """The options by which a join finds the `wanted` steps."""
    options = {"within": times.duration_text(int(abs(wanted - stamps).max()))}
    padded = np.array([-np.inf, *steps, np.inf])
    before, after = (padded[padded.searchsorted(stamps, "right") + each] for each in (-1, 0))
    # Within a day, it does not matter how a join counts 29 February.
    if np.array_equal(wanted, before) and not (is_noleap and (wanted // times.DAY != stamps // times.DAY).any()):
        return options | {"direction": "backward"}
    closest = np.where(stamps - before <= after - stamps, before, after)
    return options if np.array_equal(wanted, closest) and not is_noleap else None
