"""Groups under `regrid`. Shares are dense tables: a row for each target, and a column for each line of the driver."""

import json
from collections.abc import Callable
from pathlib import Path

import numpy as np
import scipy.sparse

from ..cells import Schema
from ..errors import require
from ..geometry.grid import Grid
from ..geometry.sphere import POLE, TURN, Positions, microdegrees, wrap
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
    rows = _row_shares(method, grid, target.grid.rows, target.grid.row_edges)
    columns = _column_shares(method, grid, target.grid.columns, target.grid.column_edges)
    groups = Weighted(grid, target.dimensions, scipy.sparse.kron(rows, columns, format="csr")[target.picked])
    groups.extents = target.extents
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


def _row_shares(method: str, grid: Grid, centres: np.ndarray, edges: np.ndarray | None = None) -> np.ndarray:
    if method == "nearest":
        return _holds(grid.row_edges, 2 * centres)
    if method == "bilinear":
        return _linear(grid.rows, centres)
    south, north = _overlaps(grid.row_edges.clip(-2 * POLE, 2 * POLE), edges.clip(-2 * POLE, 2 * POLE))
    sines = [FUNCTIONS["sin", 1](FUNCTIONS["radians", 1](edge / 2 / 1e6)) for edge in (south, north)]
    return np.where(south < north, np.maximum(sines[1] - sines[0], 0), 0)


def _column_shares(method: str, grid: Grid, centres: np.ndarray, edges: np.ndarray | None = None) -> np.ndarray:
    turns = np.arange(-2, 3) * TURN
    if method == "nearest":
        return sum(_holds(grid.column_edges, 2 * (centres + turn)) for turn in turns)
    if method == "conservative":
        overlaps = (_overlaps(grid.column_edges, edges + 2 * turn) for turn in turns)
        return sum(np.maximum(east - west, 0) for west, east in overlaps) / 2 / 1e6
    centres = grid.columns[0] + (centres - grid.columns[0]) % TURN
    if not grid.closed:
        return _linear(grid.columns, centres)
    shares = _linear(np.append(grid.columns, grid.columns[0] + TURN), centres)
    shares[:, 0] += shares[:, -1]
    return shares[:, :-1]


def _holds(edges: np.ndarray, places: np.ndarray) -> np.ndarray:
    return 1.0 * ((edges[:-1] <= places[:, None]) & (places[:, None] < edges[1:]))


def _linear(lines: np.ndarray, centres: np.ndarray) -> np.ndarray:
    a, b, y = lines[:-1], lines[1:], centres[:, None]
    shares, is_between = 1.0 * (lines == y), (a < y) & (y < b)
    shares[:, :-1] += np.where(is_between, (b - y) / (b - a), 0)
    shares[:, 1:] += np.where(is_between, (y - a) / (b - a), 0)
    return shares


def _overlaps(edges: np.ndarray, target_edges: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    return np.maximum(edges[:-1], target_edges[:-1, None]), np.minimum(edges[1:], target_edges[1:, None])
