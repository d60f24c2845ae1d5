"""A packing, a date or a level that looks like something else is not noticed."""

import netCDF4
import numpy as np

from harness.cluster import trixel
from harness.files import Stored, write_grid
from harness.known import known_bug, load, promise


@known_bug("B20")
def test_counts_that_span_a_stated_range_are_not_taken_for_values(tmp_path):
    counts = Stored(np.uint8([[[0, 50, 100], [150, 200, 255]]]), {"units": "K", "data_min": 200.0, "data_max": 330.0})
    answer = trixel("inspect", write_grid(tmp_path / "a.nc", [1, 2], [3, 4, 5], [0], {"t": counts}))
    promise("packing" in answer.stderr, answer.stdout)


@known_bug("B21")
def test_a_day_that_only_the_history_names_is_not_timeless(tmp_path):
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        file.history = "selected the step of 2020-01-15, and dropped its coordinate"
        for name, units in {"lat": "degrees_north", "lon": "degrees_east"}.items():
            file.createDimension(name, 2)
            file.createVariable(name, "f8", (name,))[:] = [1, 2]
            file[name].units = units
        file.createVariable("rain", "f4", ("lat", "lon"))[:] = 1
    answer = trixel("inspect", tmp_path / "a.nc")
    promise("--timeless" in answer.stderr, answer.stdout)


@known_bug("B22")
def test_a_lead_under_an_unknown_name_is_noticed(tmp_path):
    file = write_grid(tmp_path / "a.nc", [1, 2], [3, 4], [0], {"t": np.ones((1, 2, 2))})
    with netCDF4.Dataset(file, "a") as opened:
        opened.createVariable("echeance", "i4", ())[...] = 48
    answer = trixel("inspect", file)
    promise("--time" in answer.stderr, answer.stdout)


@known_bug("B23")
def test_a_level_under_an_unknown_name_is_compared(federation, tmp_path):
    cluster = federation(1, 1).cluster
    for hour, level in enumerate([1000, 100]):
        file = write_grid(tmp_path / f"{level}.nc", [1, 2], [3, 4], [hour], {"t": np.ones((1, 2, 2))})
        with netCDF4.Dataset(file, "a") as opened:
            opened.createVariable("niveau", "i4", ())[...] = level
    load(cluster, "air", tmp_path / "1000.nc")
    answer = cluster.call("ingest", "air", tmp_path / "100.nc")
    promise(answer.status == 2, answer)
