"""Standard ids of the hierarchical triangular mesh."""

from fractions import Fraction

import numpy as np

from .sphere import POLE, TURN

_CORNERS = np.array([[0, 0, 1], [1, 0, 0], [0, 1, 0], [-1, 0, 0], [0, -1, 0], [0, 0, -1]], np.float64)
_ROOTS = _CORNERS[[[1, 5, 2], [2, 5, 3], [3, 5, 4], [4, 5, 1], [1, 0, 4], [4, 0, 3], [3, 0, 2], [2, 0, 1]]]
_TRUSTED_DETERMINANT = 2e-15


def trixel_ids(positions, level):
    return _descend(positions, level)[0]


def trixel_corners(positions, level):
    """The three unit vectors of each position's trixel."""
    return _descend(positions, level)[1]


def clearance(positions, level):
    """Radians to the nearest inner edge met on the way down. Below 1e-12, the id is the implementation's choice."""
    return _descend(positions, level)[2]


def _descend(positions, level):
    points = positions.vectors
    ids = _root_ids(positions)
    a, b, c = _ROOTS[ids - 8].transpose(1, 0, 2)
    nearest_edge = np.full(len(ids), np.inf)
    for _ in range(level):
        w0, w1, w2 = _midpoint(b, c), _midpoint(a, c), _midpoint(a, b)
        edges = [(w2, w1), (w0, w2), (w1, w0)]
        child = np.select([_on_or_left(points, *edge) for edge in edges], [0, 1, 2], 3)
        nearest_edge = np.min([nearest_edge, *(_radians_off(points, *edge) for edge in edges)], axis=0)
        ids = 4 * ids + child
        a, b, c = (np.choose(child[:, None], each) for each in ([a, b, c, w0], [w2, w0, w1, w1], [w1, w2, w0, w2]))
    return ids, (a, b, c), nearest_edge


def _root_ids(positions):
    """The equator goes north, a root meridian goes east, and the poles go to N3 and S0."""
    quadrant = np.where(np.abs(positions.latitude) == POLE, 0, positions.longitude % TURN // POLE)
    return np.where(positions.latitude >= 0, 15 - quadrant, 8 + quadrant)


def _midpoint(a, b):
    total = a + b
    return total / np.sqrt((total * total).sum(axis=1, keepdims=True))


def _on_or_left(points, start, end):
    determinant = _determinant(points.T, start.T, end.T)
    left = determinant >= 0
    for i in np.flatnonzero(np.abs(determinant) <= _TRUSTED_DETERMINANT):
        left[i] = _determinant(*([Fraction(x) for x in vector[i]] for vector in (points, start, end))) >= 0
    return left


def _determinant(p, a, b):
    return p[0] * (a[1] * b[2] - a[2] * b[1]) + p[1] * (a[2] * b[0] - a[0] * b[2]) + p[2] * (a[0] * b[1] - a[1] * b[0])


def _radians_off(points, start, end):
    normal = np.cross(start + end, end - start)
    return np.abs((points * normal).sum(axis=1)) / np.linalg.norm(normal, axis=1)
