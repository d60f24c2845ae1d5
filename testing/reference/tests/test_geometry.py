import numpy as np
import pyproj
import pytest
import shapely
from lsst import sphgeom

from trixel_reference.geometry.grid import NOWHERE, Grid
from trixel_reference.geometry.htm import clearance, trixel_ids
from trixel_reference.geometry.polygons import contains
from trixel_reference.geometry.sphere import Positions, distance, microdegrees


def at(*points):
    return Positions(*microdegrees(points).T)


def grid(lat, lon):
    return Grid(microdegrees(lat).astype(int), microdegrees(lon).astype(int))


def anywhere(random, size):
    return Positions(random.integers(-90e6, 90e6, size), random.integers(-180e6, 180e6, size))


@pytest.mark.parametrize("level", [0, 1, 6, 13, 20])
def test_trixel_ids_are_sphgeoms(random, level):
    points = anywhere(random, 3000)
    mesh = sphgeom.HtmPixelization(level)
    degrees = zip(points.longitude / 1e6, points.latitude / 1e6, strict=True)
    expected = [mesh.index(sphgeom.UnitVector3d(sphgeom.LonLat.fromDegrees(*point))) for point in degrees]
    assert trixel_ids(points, level).tolist() == expected


def test_trixel_ids_match_the_test_vectors(real_files):
    for lat, lon, level, expected in np.loadtxt(real_files / "htm-vectors.csv", delimiter=",", skiprows=1):
        point = Positions([np.floor(lat * 1e6)], [np.floor(lon * 1e6)])
        # The vectors are finer than microdegrees, so the descent is given them unrounded.
        point.vectors = np.array([list(sphgeom.UnitVector3d(sphgeom.LonLat.fromDegrees(lon, lat)))])
        assert trixel_ids(point, int(level)) == expected, (lat, lon, level)


def test_poles_and_root_corners_have_their_agreed_owners():
    points = at((90, 123), (-90, -77), (0, 0), (0, 90), (0, -180), (0, -90))
    assert trixel_ids(points, 3).tolist() == [976, 528, 992, 928, 864, 800]


def test_clearance_finds_points_on_inner_edges_only():
    assert (clearance(at((45, 0), (0, 45), (10, 0), (90, 0)), 2) < 1e-12).tolist() == [True, True, False, False]


def test_distances_are_projs(random):
    a, b = anywhere(random, 1000), anywhere(random, 1000)
    degrees = [each / 1e6 for each in (a.longitude, a.latitude, b.longitude, b.latitude)]
    metres = pyproj.Geod(a=6371008.8, f=0).inv(*degrees)[2]
    assert np.abs(distance(a, b) - metres * 1000).max() < 0.501


def test_extents_include_their_south_and_west_edges():
    points = at((5, 15), (4.999999, 14.999999), (-5, 5), (15, 10), (0, 25), (-5.000001, 10))
    assert grid([10, 0], [10, 20]).locate(points).tolist() == [3, 0, 0, NOWHERE, NOWHERE, NOWHERE]


def test_an_edge_nearer_than_half_a_step_reaches_the_pole():
    poles = at((90, 0), (-90, 0))
    assert grid([-80.000001, -70, 70, 80.000001], [0, 1]).locate(poles).tolist() == [6, 0]
    assert grid([-80, -70, 70, 80], [0, 1]).locate(poles).tolist() == [NOWHERE, NOWHERE]


def test_a_seam_of_up_to_one_and_a_half_steps_closes():
    assert grid([0, 1], [-120, -40, 0, 40, 120]).closed
    assert not grid([0, 1], [-120, -40.000001, 0, 40.000001, 120]).closed
    across = grid([0, 1], [-175, 165, 175])
    assert across.locate(at((0, 160), (0, -180), (0, -170))).tolist() == [0, 2, NOWHERE]


def test_a_window_wider_than_the_globe_has_each_column_once():
    assert len(grid([0, 1], [-180, -90, 0, 90]).window(0, 9)) == 4


def test_polygons_agree_with_shapely(random):
    outline = microdegrees([(-100, -50), (0, -10), (120, -70), (60, 80), (-30, 20), (-100, -50)]).astype(int)
    hole = microdegrees([(30, 0), (60, 0), (50, 40), (30, 0)]).astype(int)
    points = anywhere(random, 5000)
    expected = shapely.contains_xy(shapely.Polygon(outline, [hole]), points.longitude, points.latitude)
    assert np.array_equal(contains([[outline, hole]], points), expected)


def test_a_point_on_a_polygons_edge_goes_east_or_else_north():
    triangle = microdegrees([(0, 0), (10, 0), (0, 10), (0, 0)]).astype(int)
    points = at((5, 0), (0, 5), (5, 5), (0, 0), (0, 10), (10, 0))
    assert contains([[triangle]], points).tolist() == [True, True, False, True, False, False]
