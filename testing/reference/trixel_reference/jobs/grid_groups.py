"""Groups that are the cells of a grid, and groups that merge rows or columns."""

from collections.abc import Callable
from typing import Any

import numpy as np

from ..errors import require
from ..geometry.grid import NOWHERE, Grid
from ..geometry.sphere import POLE, TURN, Positions, microdegrees, wrap
from .fields import mapping, number, whole
from .region import Region


def parse_grid(document: Any, region: Region, find_dataset: Callable) -> "GridCells":
    if not isinstance(document, dict):
        grid = find_dataset(str(document)).schema.grid
        require(grid, f"{document!r} is not rectilinear")
        return GridCells(grid, region)
    mapping(document, "grid", required=("lat", "lon"), optional=())
    latitudes, longitudes = _centres(document["lat"]), _centres(document["lon"])
    require(np.abs(latitudes).max() <= POLE, "latitudes lie in [-90, 90]")
    require(longitudes[-1] - longitudes[0] < TURN, "longitudes span less than 360 degrees")
    return GridCells(Grid(latitudes, wrap(longitudes)), region)


def _centres(axis: Any) -> np.ndarray:
    mapping(axis, "an axis", required=("start", "step", "count"), optional=())
    start, step = (microdegrees(number(axis[key], key)) for key in ("start", "step"))
    require(step > 0, "the step must be positive")
    return start + np.arange(whole(axis["count"], "count", 2)) * step


class GridCells:
    """The region picks cells of the grid. `driving` takes its place in picking the driving cells."""

    def __init__(self, grid: Grid, region: Region):
        self.grid, self.driving = grid, self
        rows, columns = np.divmod(np.arange(grid.height * grid.width), grid.width)
        centres = Positions(grid.rows[rows], wrap(grid.columns[columns]))
        eastward = np.where(centres.longitude < region.west, centres.longitude + TURN, centres.longitude)
        picked = np.flatnonzero(region.contains(centres))
        require(len(picked), "the region picks no cell of the grid")
        self.picked = picked[np.lexsort([eastward[picked], centres.latitude[picked]])]
        self.dimensions = {"lat": np.unique(centres.latitude[picked]) / 1e6, "lon": np.unique(eastward[picked]) / 1e6}
        # The one more is for NOWHERE.
        self.group_of_cell = np.full(len(centres) + 1, NOWHERE)
        self.group_of_cell[self.picked] = np.arange(len(picked))

    def contains(self, positions: Positions) -> np.ndarray:
        return self.group_of_cell[self.grid.locate(positions)] != NOWHERE

    def assign(self, positions: Positions) -> tuple[np.ndarray, np.ndarray]:
        return np.arange(len(positions)), self.group_of_cell[self.grid.locate(positions)]


class Kept:
    def __init__(self, groups: Any, name: str):
        require(list(groups.dimensions) == ["lat", "lon"], "'keep' needs a rectilinear grid, or degrees")
        require(name in ("lat", "lon"), "'keep' is lat or lon")
        self.groups, self.name = groups, name
        self.driving = getattr(groups, "driving", None)
        self.dimensions = {name: groups.dimensions[name]}

    def assign(self, positions: Positions) -> tuple[np.ndarray, np.ndarray]:
        cells, groups = self.groups.assign(positions)
        rows, columns = np.divmod(groups, len(self.groups.dimensions["lon"]))
        return cells, rows if self.name == "lat" else columns
