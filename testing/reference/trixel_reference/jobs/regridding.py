"""Groups under `regrid`. Shares are dense tables: a row for each target, and a column for each line of the driver."""

import json
from collections.abc import Callable
from pathlib import Path

import numpy as np
import scipy.sparse

from ..cells import Schema
from ..errors import require
from ..geometry.bounds import Edges
from ..geometry.grid import Grid
from ..geometry.sphere import TURN, Positions, microdegrees, wrap
from .functions import FUNCTIONS
from .grid_groups import GridCells, parse_grid
from .region import Region


def parse_regrid(group: dict, driver: Schema, region: Region, folder: Path, find_dataset: Callable) -> "Weighted":
    method, grid = group["regrid"], driver.grid
    require(grid and "keep" not in group, "'regrid' needs a rectilinear driver, and no 'keep'")
    if "regions" in group:
        require(method in ("nearest", "bilinear"), f"points cannot be regridded by {method!r}")
        points = _points(group["regions"], folder)
        rows, columns = _row_shares(method, grid, points.latitude), _column_shares(method, grid, points.longitude)
        weights = (region.contains(points)[:, None] * rows)[:, :, None] * columns[:, None, :]
        return Weighted(grid, {"region": np.arange(len(points))}, weights.reshape(len(points), -1))
    require("grid" in group and method in ("nearest", "bilinear", "conservative"), "there is no such regridding")
    target = parse_grid(group["grid"], driver, region, find_dataset)
    require(isinstance(target, GridCells), "'regrid' needs a rectilinear grid")
    rows = _row_shares(method, grid, target.grid.rows, target.grid.extents("lat"))
    columns = _column_shares(method, grid, target.grid.columns, target.grid.extents("lon"))
    groups = Weighted(grid, target.dimensions, scipy.sparse.kron(rows, columns, format="csr")[target.picked])
    groups.extents, groups.first_column = target.extents, target.first_column
    return groups


class Weighted:
    """`weights` has a row for each group, and a column for each cell of the driver."""

    by_index = True

    def __init__(self, grid: Grid, dimensions: dict, weights: np.ndarray):
        self.grid, self.dimensions, self.driving = grid, dimensions, self
        self.by_cell = scipy.sparse.csr_array(weights.T)
        self.by_cell.eliminate_zeros()

    def contains(self, positions: Positions) -> np.ndarray:
        return np.diff(self.by_cell.indptr)[self.grid.locate(positions)] > 0

    def assign(self, cells: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        found = self.by_cell[cells].tocoo()
        return found.row, found.col, found.data


def _points(source: dict | str, folder: Path) -> Positions:
    document = source if isinstance(source, dict) else json.loads((folder / source).read_text())
    shapes = [feature["geometry"] for feature in document.get("features", [document])]
    require(shapes and all(shape["type"] == "Point" for shape in shapes), "'regrid' needs only Points")
    longitudes, latitudes = microdegrees([shape["coordinates"][:2] for shape in shapes]).T
    return Positions(latitudes, wrap(longitudes))


def _row_shares(method: str, grid: Grid, centres: np.ndarray, edges: Edges | None = None) -> np.ndarray:
    if method == "nearest":
        return _holds((grid.row_edges[:-1], grid.row_ends), 2 * centres)
    if method == "bilinear":
        return _linear(grid.rows, centres, grid.touches_next("lat"))
    south, north = _overlaps(grid.extents("lat"), edges)
    sines = [FUNCTIONS["sin", 1](FUNCTIONS["radians", 1](edge / 2 / 1e6)) for edge in (south, north)]
    return np.where(south < north, np.maximum(sines[1] - sines[0], 0), 0)


def _column_shares(method: str, grid: Grid, centres: np.ndarray, edges: Edges | None = None) -> np.ndarray:
    turns = np.arange(-2, 3) * TURN
    if method == "nearest":
        return sum(_holds(grid.extents("lon"), 2 * (centres + turn)) for turn in turns)
    if method == "conservative":
        overlaps = (_overlaps(grid.extents("lon"), np.add(edges, 2 * turn)) for turn in turns)
        return sum(np.maximum(east - west, 0) for west, east in overlaps) / 2 / 1e6
    centres = grid.columns[0] + (centres - grid.columns[0]) % TURN
    if not grid.closed:
        return _linear(grid.columns, centres, grid.touches_next("lon"))
    shares = _linear(
        np.append(grid.columns, grid.columns[0] + TURN), centres, np.append(grid.touches_next("lon"), True)
    )
    shares[:, 0] += shares[:, -1]
    return shares[:, :-1]


def _holds(edges: Edges, places: np.ndarray) -> np.ndarray:
    return 1.0 * ((edges[0] <= places[:, None]) & (places[:, None] < edges[1]))


def _linear(lines: np.ndarray, centres: np.ndarray, touches_next: np.ndarray) -> np.ndarray:
    a, b, y = lines[:-1], lines[1:], centres[:, None]
    shares, is_between = 1.0 * (lines == y), (a < y) & (y < b) & touches_next
    shares[:, :-1] += np.where(is_between, (b - y) / (b - a), 0)
    shares[:, 1:] += np.where(is_between, (y - a) / (b - a), 0)
    return shares


def _overlaps(edges: Edges, target_edges: Edges) -> tuple[np.ndarray, np.ndarray]:
    return np.maximum(edges[0], target_edges[0][:, None]), np.minimum(edges[1], target_edges[1][:, None])
