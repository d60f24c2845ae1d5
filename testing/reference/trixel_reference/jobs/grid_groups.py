"""Groups that are the cells of a grid, and groups that merge rows or columns."""

from collections.abc import Callable
from typing import Any

import numpy as np

from ..cells import Schema
from ..errors import require
from ..geometry.grid import NOWHERE, Grid
from ..geometry.sphere import POLE, TURN, Positions, microdegrees, wrap
from .fields import mapping, number, whole
from .region import Region


def parse_grid(document: Any, driver: Schema, region: Region, find_dataset: Callable) -> "GridCells | OwnCells":
    if not isinstance(document, dict):
        dataset = find_dataset(str(document))
        if (schema := dataset.schema).grid:
            cells = GridCells(schema.grid, region)
            kept = dataset.job.space_groups.dimensions if hasattr(dataset, "job") else cells.dimensions
            cells.dimensions = {name: values for name, values in cells.dimensions.items() if name in kept}
            return cells
        are_alike = schema.geometry == driver.geometry == "curvilinear" and schema.positions == driver.positions
        require(are_alike, f"{document!r} is neither rectilinear nor the driver's own grid")
        return OwnCells(schema)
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

    def extents(self, name: str) -> tuple[np.ndarray, ...]:
        """The centres along an axis, in the result's order, and their doubled lower and upper edges."""
        grid = self.grid
        lines = np.array(list(dict.fromkeys(self.picked // grid.width if name == "lat" else self.picked % grid.width)))
        if name == "lat":
            return grid.rows[lines], grid.row_edges[lines], grid.row_ends[lines]
        return grid.columns[lines], grid.column_edges[lines], grid.column_ends[lines]

    def first_column(self) -> int:
        """The result's column with which a stage's grid begins."""
        lines = np.array(list(dict.fromkeys(self.picked % self.grid.width)))
        if len(lines) == self.grid.width:
            return int(np.argmin(lines))
        require(self.grid.closed or (np.diff(lines) == 1).all(), "the columns are in two pieces")
        return 0

    def contains(self, positions: Positions) -> np.ndarray:
        return self.group_of_cell[self.grid.locate(positions)] != NOWHERE

    def assign(self, positions: Positions) -> tuple[np.ndarray, np.ndarray]:
        return np.arange(len(positions)), self.group_of_cell[self.grid.locate(positions)]


class OwnCells:
    """Each cell of a curvilinear driver alone."""

    by_index = True

    def __init__(self, schema: Schema):
        self.places = np.flatnonzero(schema.placed)
        self.dimensions = {name: np.arange(size) for name, size in zip("yx", schema.placed.shape, strict=True)}
        self.positions = {name: np.full(schema.placed.shape, np.nan) for name in ("lat", "lon")}
        self.positions["lat"].flat[self.places] = schema.positions.latitude / 1e6
        self.positions["lon"].flat[self.places] = schema.positions.longitude / 1e6

    def assign(self, cells: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        return np.arange(len(cells)), self.places[cells]


class Kept:
    def __init__(self, groups: Any, name: str):
        require(hasattr(groups, "extents"), "'keep' needs a rectilinear grid, or degrees")
        require(name in ("lat", "lon"), "'keep' is lat or lon")
        self.groups, self.name = groups, name
        self.driving = getattr(groups, "driving", None)
        self.dimensions = {each: values for each, values in groups.dimensions.items() if each == name}
        self.extents, self.first_column = groups.extents, getattr(groups, "first_column", None)

    def assign(self, positions: Positions) -> tuple[np.ndarray, np.ndarray]:
        cells, groups = self.groups.assign(positions)
        rows, columns = np.divmod(groups, len(self.groups.dimensions.get("lon", [0])))
        return cells, rows if self.name == "lat" else columns
