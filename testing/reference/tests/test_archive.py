"""Cases small enough to work out by hand."""

import numpy as np
import pytest
import xarray as xr

from harness.files import Stored, write_grid, write_swath
from trixel_reference import Archive, Mismatch, Refused, compare
from trixel_reference.__main__ import main

DAY = ["2016-01-01", "2016-01-02"]
TOTAL = {"from": "grid", "time": DAY, "compute": {"x": "sum(grid.x)"}}


def steps(path, hours, values, **options):
    """A 2 x 2 grid, in which each step has one value."""
    x = np.broadcast_to(np.array(values, float)[:, None, None], (len(hours), 2, 2))
    return write_grid(path, [0, 1], [0, 1], hours, {"x": x}, **options)


@pytest.fixture
def archive(tmp_path):
    archive = Archive()
    file = steps(tmp_path / "grid.nc", [1, 3], [10, 30], bounds=[[0, 2], [2, 4]])
    archive.create("grid", file, halo_km=200)
    archive.ingest("grid", file)
    return archive


def add_track(archive, path, cells):
    lat, lon, hours, x = np.array(cells, float).T
    write_swath(path, lat, lon, hours, {"x": x})
    if path.parent.name not in archive.datasets:
        archive.create(path.parent.name, path, halo_km=200)
    return archive.ingest(path.parent.name, path)


def partner_of_origin(archive, tmp_path, **join):
    add_track(archive, tmp_path / "origin" / "a.nc", [(0, 0, 2, 0)])
    result = archive.run({"from": "origin", "join": {"p": join}, "time": DAY, "compute": {"x": "sum(p.x)"}})
    return None if result.unmatched["p"] else result.values["x"]


@pytest.mark.parametrize(("within", "expected"), [("1h", 10), ("59m", None), ("bounds", 30)])
def test_cell_takes_the_earlier_of_two_steps(archive, tmp_path, within, expected):
    assert partner_of_origin(archive, tmp_path, dataset="grid", match="cell", within=within) == expected


@pytest.mark.parametrize(
    ("winner", "loser"),
    [
        ((0, 0.5, 3), (0, 1, 2)),
        ((0, 1, 2.5), (0, -1, 1)),
        ((0, 1, 1), (0, -1, 3)),
        ((-1, 0, 2), (0, -1, 2)),
        ((0, -1, 2), (0, 1, 2)),
    ],
)
def test_nearest_breaks_ties_in_order(archive, tmp_path, winner, loser):
    add_track(archive, tmp_path / "p" / "z.nc", [(*winner, 4)])
    add_track(archive, tmp_path / "p" / "b.nc", [(*loser, 1), (*winner, 2), (*winner, 3)])
    assert partner_of_origin(archive, tmp_path, match="nearest", km=200, within="1h") == 2


@pytest.mark.parametrize(
    ("join", "expected"),
    [
        ({"match": "radius", "km": 111.19508}, 7),
        ({"match": "radius", "km": 111.195079}, 1),
        ({"match": "radius", "km": 112, "direction": "backward"}, 3),
        ({"match": "trixel", "level": 0}, 3),
    ],
)
def test_reductions(archive, tmp_path, join, expected):
    add_track(archive, tmp_path / "p" / "a.nc", [(0, 0, 2, 1), (0, 1, 1, 2), (-1, 0, 3, 4), (0, 0, 3.1, 8)])
    assert partner_of_origin(archive, tmp_path, within="1h", reduce="sum", **join) == expected


@pytest.mark.parametrize("line", ["where: ! grid.x > 1", "where: &a grid.x > 1", "where:", "from: grid"])
def test_nothing_in_a_job_is_dropped(archive, line):
    job = "from: grid\ntime: [2016-01-01, 2016-01-02]\ncompute: {x: sum(grid.x)}\n"
    archive.run(job)
    with pytest.raises(Refused):
        archive.run(job + line)


def test_versions_replace_and_delete(archive, tmp_path):
    assert archive.ingest("grid", steps(tmp_path / "again.nc", [3], [1]))["replaced"] == 1
    archive.delete("grid", time=("2016-01-01T01:00", "2016-01-01T03:00"))
    assert [archive.run(TOTAL, version).values["x"] for version in (1, 2, 3)] == [160, 44, 4]


def test_cells_without_a_place_or_time_are_dropped(archive, tmp_path):
    cells = [(90, 720, 1, 1), (90.0000001, 0, 1, 1), (0, np.inf, 1, 1), (0, 0, np.nan, 1)]
    assert add_track(archive, tmp_path / "p" / "a.nc", cells) == {"version": 2, "cells": 1, "dropped": 3, "replaced": 0}


def test_missing_values_are_tested_on_the_stored_type(archive, tmp_path):
    packing = {"_Unsigned": "true", "_FillValue": np.int8(-1), "valid_min": np.int8(2), "scale_factor": np.float32(0.1)}
    x = Stored(np.array([[-1, 1], [-2, -1]], np.int8), packing)
    file = write_grid(tmp_path / "mask.nc", np.float32([30.05, 31]), [0, 1], None, {"x": x})
    archive.create("mask", file)
    archive.ingest("mask", file)
    result = archive.run({"from": "mask", "compute": {"x": "sum(mask.x)", "south": "min(lat)"}})
    assert result.values == {"x": 254 * float(np.float32(0.1)), "south": 30.05}


def test_groups_run_east_past_the_antimeridian_each_once(archive):
    job = TOTAL | {"region": {"south": 0, "north": 90, "west": 100, "east": 95}, "group": {"degrees": 90}}
    result = archive.run(job)
    assert result.dimensions["lon"].tolist() == [135, 225, 315, 405]
    np.testing.assert_array_equal(result.values["x"], [[np.nan, np.nan, np.nan, 160]])


def test_bad_ingests_change_nothing(archive, tmp_path):
    good = steps(tmp_path / "good.nc", [5], [1], format="NETCDF3_CLASSIC")
    (tmp_path / "cut.nc").write_bytes(good.read_bytes()[:-4])
    moved = write_grid(tmp_path / "moved.nc", [0, 2], [0, 1], [6], {"x": np.ones((1, 2, 2))})
    for files in ([good, good], [tmp_path / "cut.nc"], [good, moved], [tmp_path / "absent.nc"]):
        with pytest.raises(Refused):
            archive.ingest("grid", *files)
    assert archive.run(TOTAL).values["x"] == 160


@pytest.mark.parametrize(("rows", "columns", "fits"), [(1, 0, True), (1, 1, False), (2, 2, True)])
def test_an_offset_reaches_as_far_as_its_farthest_partner(tmp_path, rows, columns, fits):
    archive = Archive()
    archive.create("grid", steps(tmp_path / "grid.nc", [1], [1]), halo_km=111.19508)
    job = TOTAL | {"join": {"p": {"dataset": "grid", "match": "offset", "rows": rows, "columns": columns}}}
    if not fits:
        with pytest.raises(Refused):
            archive.run(job)
        job["join"]["p"]["halo"] = "exchange"
    archive.run(job)


@pytest.mark.parametrize("suffix", [".nc", ".zarr", ".csv"])
def test_comparison_notices_one_bit(archive, tmp_path, suffix):
    def save(name, value):
        time = np.array(["2016-01-01"], "datetime64[ns]")
        result = xr.Dataset({"x": (("time", "trixel"), [[np.nan, value]])}, {"time": time, "trixel": [9, 15]})
        path = tmp_path / (name + suffix)
        writers = {".nc": result.to_netcdf, ".zarr": result.to_zarr, ".csv": result.to_dataframe().to_csv}
        writers[suffix](path, **({"zarr_format": 2} if suffix == ".zarr" else {}))
        return path

    expected = archive.run(TOTAL | {"group": {"time": "day", "trixel": 0}})
    compare(save("right", 160.0), expected)
    for name, value in {"near": np.nextafter(160, 0), "absent": np.nan}.items():
        with pytest.raises(Mismatch):
            compare(save(name, value), expected)


def test_the_command_line_checks_a_sample(archive, tmp_path):
    xr.Dataset({"x": (("lat", "lon"), [[7.0, 160.0]])}, {"lat": [5], "lon": [-5, 5]}).to_netcdf(tmp_path / "out.nc")
    (tmp_path / "job.yaml").write_text(
        "{from: grid, time: [2016-01-01, 2016-01-02], region: {south: 0, north: 10, west: 0, east: 10},"
        " group: {degrees: 10}, compute: {x: sum(grid.x)}}"
    )
    command = [f"{tmp_path}/job.yaml", "--dataset", "grid", f"{tmp_path}/grid.nc", "--compare", f"{tmp_path}/out.nc"]
    assert (main([*command, "--sample"]), main(command)) == (0, 1)
