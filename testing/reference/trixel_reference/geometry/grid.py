"""Rectilinear grids: extents, the seam, and neighbours by row and column."""

import numpy as np

from .bounds import are_about, edges_by_bounds
from .sphere import POLE, TURN, Positions, distance

NOWHERE = -1


class Grid:
    """Rows run north, and columns east from the seam. A cell's number is row * width + column.

    Edges lie midway between centres, so they are kept doubled, which makes them whole numbers. `row_edges` has each
    row's start, and then the last end. `row_ends` differs from it only where a file's bounds leave gaps.
    """

    def __init__(self, latitudes, longitudes):
        self.rows = np.sort(latitudes)
        longitudes = np.sort(longitudes)
        gaps_to_west = (longitudes - np.roll(longitudes, 1)) % TURN
        first = np.argmax(gaps_to_west)
        self.columns = np.concatenate([longitudes[first:], longitudes[:first] + TURN])
        steps, seam = np.diff(self.columns), gaps_to_west[first]
        self.closed = bool(2 * seam <= 3 * max(steps[0], steps[-1]))
        self.column_edges = _doubled_edges(self.columns, *((seam, seam) if self.closed else (steps[0], steps[-1])))
        self.row_edges = self._doubled_row_edges()
        self.row_ends, self.column_ends = self.row_edges[1:], self.column_edges[1:]
        self.height, self.width = len(self.rows), len(self.columns)
        self.bounded: set[str] = set()

    def take_bounds(self, name: str, offsets: np.ndarray) -> None:
        """`offsets` has each row's, or column's, lower and upper bound less its centre, in the grid's order."""
        self.bounded.add(name)
        usual = self.extents(name)
        starts, ends = edges_by_bounds(self.rows if name == "lat" else self.columns, offsets, name)
        if are_about((starts, ends), usual):
            return
        if name == "lat":
            self.row_ends = ends + (ends == 2 * POLE)
            self.row_edges = np.append(starts, self.row_ends[-1])
        else:
            self.column_edges, self.column_ends = np.append(starts, ends[-1]), ends
            self.closed = bool(ends[-1] - starts[0] == 2 * TURN)

    def extents(self, name: str) -> tuple[np.ndarray, np.ndarray]:
        """The doubled starts and ends along an axis, cut at the poles."""
        if name == "lat":
            return self.row_edges[:-1].clip(-2 * POLE, 2 * POLE), self.row_ends.clip(-2 * POLE, 2 * POLE)
        return self.column_edges[:-1], self.column_ends

    def touches_next(self, name: str) -> np.ndarray:
        starts, ends = self.extents(name)
        return starts[1:] == ends[:-1]

    def is_contradicted_by(self, found: "Grid") -> bool:
        return not all(are_about(found.extents(name), self.extents(name)) for name in found.bounded)

    @classmethod
    def with_edges(cls, rows, columns, south, north, west, east):
        grid = cls.__new__(cls)
        grid.rows, grid.columns, grid.row_ends, grid.column_ends = rows, columns, north, east
        grid.row_edges, grid.column_edges = np.append(south, north[-1]), np.append(west, east[-1])
        grid.closed = bool(east[-1] - west[0] == 2 * TURN)
        grid.height, grid.width = len(rows), len(columns)
        return grid

    def __eq__(self, other):
        return bool(other) and np.array_equal(self.rows, other.rows) and np.array_equal(self.columns, other.columns)

    def locate(self, positions):
        """The cell whose extent holds each position, or NOWHERE."""
        west = self.column_edges[0]
        row = np.searchsorted(self.row_edges, 2 * positions.latitude, side="right") - 1
        eastward = west + (2 * positions.longitude - west) % (2 * TURN)
        column = np.searchsorted(self.column_edges, eastward, "right") - 1
        is_in_gap = 2 * positions.latitude >= self.row_ends.take(row, mode="clip")
        is_in_gap |= eastward >= self.column_ends.take(column, mode="clip")
        return np.where(is_in_gap, NOWHERE, self._number(row, column))

    def shifted(self, cells, north, east):
        row, column = cells // self.width + north, cells % self.width + east
        return self._number(row, column % self.width if self.closed else column)

    def window(self, rows, columns):
        """The shifts that reach each cell of a window once, even if it is wider than the globe."""
        rows, columns = min(rows, self.height - 1), min(columns, self.width - 1)
        eastward = range(-columns, columns + 1)
        if self.closed:
            eastward = {east % self.width for east in eastward}
        return [(north, east) for north in range(-rows, rows + 1) for east in eastward]

    def reach(self, shifts):
        """Millimetres from any cell to its farthest partner."""
        cells = np.arange(self.height * self.width)
        centres = Positions(self.rows[cells // self.width], self.columns[cells % self.width])
        farthest = 0
        for shift in shifts:
            partners = self.shifted(cells, *shift)
            found = partners != NOWHERE
            farthest = distance(centres[found], centres[partners[found]]).max(initial=farthest)
        return farthest

    def _number(self, row, column):
        inside = (row >= 0) & (row < self.height) & (column >= 0) & (column < self.width)
        return np.where(inside, row * self.width + column, NOWHERE)

    def _doubled_row_edges(self):
        steps = np.diff(self.rows)
        edges = _doubled_edges(self.rows, steps[0], steps[-1])
        if edges[0] + 2 * POLE < steps[0]:
            edges[0] = -2 * POLE
        if 2 * POLE - edges[-1] < steps[-1]:
            edges[-1] = 2 * POLE + 1  # a north edge is excluded, but the pole is not
        return edges


def _doubled_edges(centres, first_step, last_step):
    return np.concatenate([[2 * centres[0] - first_step], centres[:-1] + centres[1:], [2 * centres[-1] + last_step]])
