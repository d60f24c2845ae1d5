"""An export has a dataset's very cells, and ingests again, into that dataset or a new one."""

import shutil
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr

import trixel as tx
from harness import grib
from harness.exports import export
from harness.files import Stored, write_grid, write_swath
from harness.known import connect
from harness.random_analyses import with_levels
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")

LAT, LON, X = [0, 1, 2], [0, 1, 2, 3], np.arange(12.0).reshape(3, 4)


@pytest.fixture(scope="module")
def world(mirror, seed):
    return with_levels(World(seed, mirror.folder).with_grids().with_swaths()).load(mirror)


def contents(files):
    """Each file's arrays, as bytes."""
    found = []
    for path in files:
        with netCDF4.Dataset(path) as file:
            file.set_auto_mask(False)
            found.append({name: each[:].tobytes() for name, each in file.variables.items()})
    return found


def go_round(mirror, name, folder, **options):
    """Ingests a dataset's export into itself and into a new one, which must then be its equal."""
    cluster = mirror.cluster
    files = cluster.json("export", name, "-o", folder / "first")["files"]
    assert cluster.json("ingest", name, *files)["replaced"] > 0
    cluster.call("dataset", "create", f"{name}_copy", like=files[0], **options).succeeded()
    cluster.call("ingest", f"{name}_copy", *files).succeeded()
    assert contents(cluster.json("export", f"{name}_copy", "-o", folder / "second")["files"]) == contents(files), name
    own, copy = (cluster.json("dataset", "show", each) for each in (name, f"{name}_copy"))
    for variable in own["variables"] + copy["variables"]:
        variable.pop("cell_methods", None)
    for key in ("geometry", "grid", "timing", "calendar", "accumulation", "variables", "units", "cells"):
        assert own.get(key) == copy.get(key), f"{name}: {key}"
    return copy


def test_every_kind_of_dataset_comes_out_whole(mirror, world, tmp_path):
    for name, source in world.sources.items():
        export(mirror, name, tmp_path / name)
        if name in ("pacific", "daily", "orbit", "mosaic", "stations", "normal", "sounder"):
            go_round(mirror, name, tmp_path / f"{name}-again", timeless=source.options.get("timeless"))


def test_windows_of_split_tiles(mirror, world, tmp_path, random):
    assert mirror.cluster.json("split", "--at=1,179", "--time", "2016-02-28", "2016-02-29", levels=1, parts=2)["split"]
    regions = [(-1, 1.05, 179, -179.05), (60, 90, -180, 180), (-90, 7.5, 100, 2.5), (2.5, 2.6, 0, 90), None]
    times = [("2016-02-28", "2016-03-01"), ("2015-12-31T23:00", "2016-01-01T00:00:00.001"), None]
    sizes = [
        len(export(mirror, name, tmp_path / f"{name}{number}", region=region, time=times[random.integers(3)]))
        for name in ("even", "pacific", "land", "lattice", "mosaic", "model")
        for number, region in enumerate(regions)
    ]
    assert 0 in sizes and np.count_nonzero(sizes) > len(sizes) / 2


def test_an_earlier_snapshot_has_what_was_replaced_and_deleted(mirror, tmp_path):
    months = np.array([0, 744, 1440, 2184])

    def means(name, first, shift):
        bounds = np.stack([months[first:-1], months[first + 1 :]], axis=1)
        values = Stored(X + bounds[:, :1, None] + shift, {"cell_methods": "time: mean"})
        return write_grid(tmp_path / name, LAT, LON, bounds[:, 1], {"x": values}, bounds=bounds)

    first = mirror.load("monthly", means("a.nc", 0, 0))
    mirror.ingest("monthly", means("b.nc", 2, 0.5))
    mirror.delete("monthly", time=["2016-02-01", "2016-02-02"])
    (now,) = export(mirror, "monthly", tmp_path / "now")
    (then,) = export(mirror, "monthly", tmp_path / "then", snapshot=first)
    assert (xr.load_dataset(now).sizes["time"], xr.load_dataset(then).sizes["time"]) == (2, 3)
    assert xr.load_dataset(then).attrs["snapshot_id"].startswith(f"{first}@")


def test_an_export_fits_a_dataset_whatever_its_reading(mirror, tmp_path):
    counts = Stored(np.int16([X, 2 * X]), {"Slope": 0.1, "Intercept": 3.0, "level": 850, "units": "mm"})
    totals = write_grid(tmp_path / "totals.nc", LAT, LON, [1, 2], {"accumulated rain": counts, "time_": counts})
    lon, lat = np.meshgrid([0.0, 90, 180, 270, 360], np.arange(4.0))
    ocean = write_grid(tmp_path / "ocean.nc", lat, lon, [0], {"y": lat[None], "x": lat[None]}, calendar="360_day")
    cases = {
        "totals": (totals, {"packing": "Slope,Intercept", "totals": "accumulated rain=running", "restart": "1d"}),
        "member": (grib.write(tmp_path / "a.grib2", *(grib.rain(X, s, member=3) for s in ("0-6", "6-12"))), {}),
        "ocean": (ocean, {}),
        "lone": (write_swath(tmp_path / ".lone.h5", [1.0], [2.0], [3.0], {"cell": np.array([-0.0])}), {}),
    }
    for name, (file, options) in cases.items():
        mirror.cluster.call("dataset", "create", name, like=file, **options).succeeded()
        mirror.cluster.call("ingest", name, file).succeeded()
        assert go_round(mirror, name, tmp_path / name)["reader_options"].get("restart") == options.get("restart")


def test_a_refused_export_leaves_its_folder_as_it_was(mirror, world, tmp_path):
    def refusal(*arguments):
        return mirror.cluster.call("export", *arguments, "-o", tmp_path).failed()

    (tmp_path / "orbit-c.nc").write_text("the original")
    assert "will not be replaced" in refusal("orbit")
    assert "no dataset" in refusal("absent")
    assert "backwards" in refusal("even", "--time", "2017-01-01", "2016-01-01")
    assert "version" in refusal("even", "--snapshot", "999999")
    for region in [(5, 5, 0, 1), (0, 91, 0, 1), (0, 1, 180, -180), (0, 1, 0, "NaN")]:
        assert "region needs" in refusal("even", "--region", *region)
    assert [file.read_text() for file in tmp_path.iterdir()] == ["the original"]
    assert export(mirror, "even", tmp_path / "twice") == export(mirror, "even", tmp_path / "twice")


def test_a_part_of_a_granule_replaces_no_other_cells(mirror, tmp_path):
    cluster, hours = mirror.cluster, np.array([1.0, 2, 23, 25])
    lat = np.array([10.0, -10, 10, -10])
    files = [
        write_swath(tmp_path / f"{name}.nc", lat[cells], lat[cells], hours[cells], {"x": hours[cells]})
        for name, cells in {"early": slice(2), "midnight": slice(2, 4)}.items()
    ]
    cluster.json("dataset", "create", "cut", like=files[0])
    cluster.json("ingest", "cut", *files)

    def exported(folder, *window):
        return cluster.json("export", "cut", "-o", tmp_path / folder, *window)["files"]

    def cells_of(name):
        return cluster.json("dataset", "show", name)["cells"]

    for twin in "orbit.1", "orbit.2":
        connect(cluster).ingest("twins", xr.load_dataset(files[1]), create=True, granule=twin)
    for day in 1, 2:
        cluster.json("export", "twins", "-o", tmp_path / "twins", "--time", f"2016-01-0{day}", f"2016-01-0{day + 1}")
    assert len(list((tmp_path / "twins").iterdir())) == 4

    early, before = exported("days", "--time", "2016-01-01", "2016-01-02")
    (after,) = exported("days", "--time", "2016-01-02", "2016-01-03")
    assert exported("days", "--time", "2016-01-02", "2016-01-03") == [after] != [before]
    north, south = exported("north", "--region", 0, 90, -180, 180), exported("south", "--region", -90, 0, -180, 180)
    assert cluster.json("ingest", "cut", early)["replaced"] == 1
    for part in before, after, north[0]:
        assert "--replace" in cluster.call("ingest", "cut", part).failed(2)
    with tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"]) as store:
        with pytest.raises(tx.Refused, match="may have cells outside"):
            store.ingest("cut", xr.load_dataset(north[0]), granule="early.nc")
    assert cells_of("cut") == 4

    cluster.json("dataset", "create", "parts", like=early)
    cluster.json("ingest", "parts", *north)
    assert cluster.json("ingest", "parts", *north)["replaced"] == 2
    assert "--replace" in cluster.call("ingest", "parts", *south).failed(2)
    cluster.json("ingest", "parts", *(shutil.move(part, f"{part}.south.nc") for part in south))
    assert cells_of("parts") == 4


def test_an_export_leaves_that_of_another_dataset_of_its_name(mirror, tmp_path):
    cluster, file = mirror.cluster, write_grid(tmp_path / "twin.nc", LAT, LON, [0], {"x": X[None]})

    def export_anew():
        cluster.json("dataset", "create", "twin", like=file)
        cluster.json("ingest", "twin", file)
        outcome = cluster.call("export", "twin", "-o", tmp_path / "out", json=True)
        cluster.json("dataset", "drop", "twin", yes=True)
        return outcome

    (first,) = map(Path, export_anew().json()["files"])
    as_written = first.read_bytes()
    assert "another dataset of this name" in export_anew().failed(2)
    assert first.read_bytes() == as_written

    own = cluster.env()["TRIXEL_TOKEN"][:16].encode()
    first.write_bytes(as_written.replace(own, b"0" * 16).replace(b'"generation":0', b'"generation":2'))
    assert "another dataset of this name" in export_anew().failed(2)
