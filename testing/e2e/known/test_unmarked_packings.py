"""A packing, a date or a level that looks like something else is not noticed.

Each file here equals a sound one but for a name that means nothing to a reader: see the bugs' pages in journal/.
"""

import netCDF4
import numpy as np

from harness.cluster import trixel
from harness.files import Stored, write_grid
from harness.known import known_bug, load, promise


@known_bug("B20")
def test_floats_with_a_scale_of_an_unknown_name_are_not_taken_for_values(tmp_path):
    scaled = Stored(np.float32([[[0, 50, 100], [150, 200, 255]]]), {"units": "K", "pas": 0.5})
    answer = trixel("inspect", write_grid(tmp_path / "a.nc", [1, 2], [3, 4, 5], [0], {"t": scaled}))
    promise("packing" in answer.stderr, answer.stdout)


@known_bug("B21")
def test_a_lone_file_whose_year_is_only_in_a_comment_is_not_timeless(tmp_path):
    file = write_grid(tmp_path / "a.nc", [1, 2], [3, 4], None, {"yield": np.ones((2, 2))})
    with netCDF4.Dataset(file, "a") as opened:
        opened.comment = "The 2019 harvest"
    answer = trixel("inspect", file)
    promise("--timeless" in answer.stderr, answer.stdout)


@known_bug("B22")
def test_a_lead_under_an_unknown_name_is_noticed(tmp_path):
    file = write_grid(tmp_path / "a.nc", [1, 2], [3, 4], [0], {"t": np.ones((1, 2, 2))})
    with netCDF4.Dataset(file, "a") as opened:
        opened.createVariable("echeance", "i4", ())[...] = 48
    answer = trixel("inspect", file)
    promise("--time" in answer.stderr, answer.stdout)


@known_bug("B23")
def test_a_level_in_a_global_attribute_of_an_unknown_name_is_compared(federation, tmp_path):
    cluster = federation(1, 1).cluster
    for hour, level in enumerate([1000, 100]):
        file = write_grid(tmp_path / f"{level}.nc", [1, 2], [3, 4], [hour], {"t": np.ones((1, 2, 2))})
        with netCDF4.Dataset(file, "a") as opened:
            opened.niveau = level
    load(cluster, "air", tmp_path / "1000.nc")
    answer = cluster.call("ingest", "air", tmp_path / "100.nc")
    promise(answer.status == 2, answer)


@known_bug("B136")
def test_unlisted_positions_of_an_unknown_name_are_noticed(tmp_path):
    units = {"p_lat": "degrees_north", "p_lon": "degrees_east", "phi": "degrees", "lambda": "degrees", "t": "K"}
    with netCDF4.Dataset(file := tmp_path / "a.nc", "w") as opened:
        cells = opened.createDimension("y", 2), opened.createDimension("x", 3)
        for value, name in enumerate(units):
            opened.createVariable(name, "f4", cells)[:] = value
            opened[name].units = units[name]
    answer = trixel("inspect", file)
    promise("option 'latitude'" in answer.stderr, answer.stdout)


@known_bug("B137")
def test_running_totals_without_any_bounds_are_refused(tmp_path):
    totals = Stored(np.ones((3, 2, 2)).cumsum(axis=0), {"units": "mm", "cell_methods": "time: sum"})
    answer = trixel("inspect", write_grid(tmp_path / "a.nc", [1, 2], [3, 4], [6, 12, 18], {"rain": totals}))
    promise("running totals" in answer.stderr, answer.stdout)
