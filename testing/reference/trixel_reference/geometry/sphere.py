"""Positions and great-circle distances."""

from fractions import Fraction
from functools import cached_property

import numpy as np
from scipy.spatial import cKDTree

from ..errors import require

POLE, HALF_TURN, TURN = 90_000_000, 180_000_000, 360_000_000
RADIUS_MILLIMETRES = 6_371_008_800
_RADIANS = np.pi / HALF_TURN


def microdegrees(degrees):
    """Whole numbers, but still float64, so that NaN survives."""
    return np.rint(np.asarray(degrees, np.float64) * 1e6)


def wrap(longitude):
    return (longitude + HALF_TURN) % TURN - HALF_TURN


def millimetres(km):
    require(Fraction(str(km)) >= 0, "a distance cannot be negative")
    return round(Fraction(str(km)) * 1_000_000)


class Positions:
    """Cell centres in whole microdegrees. They never change, so what is derived from them is kept."""

    def __init__(self, latitude, longitude):
        self.latitude = np.asarray(latitude).astype(np.int64, copy=False)
        self.longitude = np.asarray(longitude).astype(np.int64, copy=False)

    def __len__(self):
        return len(self.latitude)

    def __getitem__(self, cells):
        return Positions(self.latitude[cells], self.longitude[cells])

    def __eq__(self, other):
        return np.array_equal(self.latitude, other.latitude) and np.array_equal(self.longitude, other.longitude)

    @cached_property
    def vectors(self):
        (sin_lat, cos_lat), (sin_lon, cos_lon) = _sin_cos(self.latitude), _sin_cos(self.longitude)
        return np.stack([cos_lat * cos_lon, cos_lat * sin_lon, sin_lat], axis=-1)

    @cached_property
    def tree(self):
        return cKDTree(self.vectors)


def distance(a, b):
    """The haversine distance in whole millimetres."""
    north = np.sin(np.abs(a.latitude - b.latitude) * _RADIANS / 2)
    east = np.sin(np.abs(wrap(a.longitude - b.longitude)) * _RADIANS / 2)
    haversine = north**2 + np.cos(a.latitude * _RADIANS) * np.cos(b.latitude * _RADIANS) * east**2
    return np.rint(2 * RADIUS_MILLIMETRES * np.arcsin(np.sqrt(np.minimum(haversine, 1)))).astype(np.int64)


def pairs_within(a, b, reach_millimetres):
    """Returns indexes into a and b. The tree only proposes, generously; `distance` decides."""
    chord = 2 * np.sin(min(reach_millimetres / RADIUS_MILLIMETRES, np.pi) / 2) + 1e-7
    proposed = a.tree.sparse_distance_matrix(b.tree, chord, output_type="ndarray")
    near = distance(a[proposed["i"]], b[proposed["j"]]) <= reach_millimetres
    return proposed["i"][near], proposed["j"][near]


def _sin_cos(angle):
    """Reduced in whole microdegrees, so that right angles give exactly 0 and 1, and 45 degrees equal sizes."""
    quadrant, rest = np.divmod(angle, POLE)
    sin, cos = np.sin(rest * _RADIANS), np.sin((POLE - rest) * _RADIANS)
    return np.choose(quadrant % 4, [sin, cos, -sin, -cos]), np.choose(quadrant % 4, [cos, -sin, -cos, sin])
