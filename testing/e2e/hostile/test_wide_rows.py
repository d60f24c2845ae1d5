"""A default node takes a grid whose rows, with their levels and halo, outgrow its memory, and files of any length."""

import numpy as np
import pytest

from harness.files import Stored, write_grid
from harness.known import only_number, total_of

QUARTER_DEGREES = np.arange(1440) / 4


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": "1g"}


def write_levels(path, lat, lon, levels, dtype=np.float32):
    """Two steps, in which no two cells of a level have the same value."""
    dimensions, shape = (("lat", "lon"), (len(lat), len(lon))) if lat.ndim == 1 else (("y", "x"), lat.shape)
    cells = np.arange(2 * np.prod(shape)).reshape(2, 1, *shape)
    values = Stored((cells + np.arange(levels).reshape(-1, 1, 1)).astype(dtype), {}, ("time", "level", *dimensions))
    return write_grid(path, lat, lon, [0, 1], {"v": values}, levels={"level": np.arange(levels)})


def check_neighbours(mirror, name, level, km):
    mirror.check(
        {
            "from": name,
            "time": ["2016-01-01", "2016-01-02"],
            "join": {"near": {"dataset": name, "match": "radius", "km": km, "reduce": "sum"}},
            "select": {alias: {"level": level} for alias in (name, "near")},
            "group": {"degrees": 10},
            "compute": {"own": f"sum({name}.v)", "around": "sum(near.v)"},
        }
    )


@pytest.mark.parametrize("geometry", ["rectilinear", "curvilinear"])
def test_the_rows_at_a_pole_are_in_the_halos_of_all_its_tiles(mirror, tmp_path, geometry):
    """As many levels as ERA5 has in 11 variables on pressure levels."""
    lat, lon = np.array([89.5, 89.75]), QUARTER_DEGREES
    if geometry == "curvilinear":
        lat, lon = np.meshgrid(lat, lon, indexing="ij")
    mirror.load(geometry, write_levels(tmp_path / "pole.nc", lat, lon, 11 * 37), halo_km=100)
    check_neighbours(mirror, geometry, 400, 30)


def test_a_row_may_be_larger_than_the_memory_for_a_band(mirror, tmp_path, assert_healthy):
    """As many levels as ERA5 has in 11 variables on model levels: 8.7 MB in float32, and over 16 MiB in float64."""
    grid = np.array([10, 10.25]), QUARTER_DEGREES, 11 * 137
    mirror.load("deep", write_levels(tmp_path / "single.nc", *grid))
    check_neighbours(mirror, "deep", 1500, 0)

    double = write_levels(tmp_path / "double.nc", *grid, np.float64)
    mirror.load("deeper", double)
    check_neighbours(mirror, "deeper", 1500, 0)
    assert_healthy()


def test_a_curvilinear_grid_may_be_one_long_row(mirror, tmp_path):
    cells = 500_000
    lat, lon = np.linspace(-60, 60, cells)[None], np.linspace(-170, 170, cells)[None]
    mirror.load("line", write_grid(tmp_path / "line.nc", lat, lon, [0], {"v": np.ones((1, 1, cells), np.float32)}))
    mirror.check(total_of("line"))


def test_a_file_may_have_more_steps_than_one_stream_takes(mirror, tmp_path):
    hours = np.arange(120_000) / 60
    values = np.float32(np.arange(4 * len(hours)).reshape(-1, 2, 2))
    axis = np.array([40.0, 40.1])
    path = write_grid(tmp_path / "minutes.nc", axis, axis, hours, {"v": values})
    mirror.cluster.call("dataset", "create", "minutes", like=path).succeeded()
    mirror.cluster.call("ingest", "minutes", path).succeeded()

    job = mirror.write(total_of("minutes") | {"time": ["2016-01-01", "2017-01-01"]})
    mirror.cluster.call("run", job, "-o", tmp_path / "out.csv").succeeded()
    assert only_number(tmp_path / "out.csv") == values.sum(dtype=np.float64)
