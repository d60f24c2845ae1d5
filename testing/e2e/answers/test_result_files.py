"""What a result file says besides its values, as other programs read it."""

import csv
import hashlib
import json

import numpy as np
import pyproj
import pytest
import xarray as xr

from harness.files import write_grid

JOB = {"from": "hourly", "time": ["2016-01-01", "2016-01-03"], "compute": {"x": "mean(hourly.v)"}}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


@pytest.fixture(scope="module", autouse=True)
def hourly(mirror):
    values = np.multiply.outer([1.0, 1, 2, 2], np.ones((2, 2)))
    mirror.load("hourly", write_grid(mirror.folder / "hourly.nc", [45, 46], [1, 2], [6, 18, 30, 42], {"v": values}))


def opened(report):
    return xr.load_dataset(report["output"], engine="zarr" if report["output"].suffix == ".zarr" else "netcdf4")


def by_regions(path, names):
    box = {"type": "Polygon", "coordinates": [[[0, 40], [10, 40], [10, 50], [0, 50], [0, 40]]]}
    features = [{"type": "Feature", "properties": {"name": name}, "geometry": box} for name in names]
    text = json.dumps({"type": "FeatureCollection", "features": features}, ensure_ascii=False, indent=1)
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    return JOB | {"group": {"regions": str(path)}}


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
def test_a_map_has_the_true_bounds_of_its_groups_and_a_crs(mirror, suffix):
    job = JOB | {
        "time": ["2016-01-02", "2016-02-03"],
        "region": {"south": 80, "west": 175, "east": -175},
        "group": {"degrees": 7, "time": "month"},
    }
    result = opened(mirror.check(job, suffix))
    assert list(result.data_vars) == ["x"]
    days = result[result.time.bounds].values.astype("datetime64[D]").astype(str)
    assert days.tolist() == [["2016-01-01", "2016-02-01"], ["2016-02-01", "2016-03-01"]]
    assert result[result.lat.bounds].values.tolist() == [[78, 85], [85, 90]]
    assert result[result.lon.bounds].values.tolist() == [[170, 177], [177, 180], [180, 187]]
    assert pyproj.CRS.from_cf(result[result.x.grid_mapping].attrs).to_epsg() == 4326


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
def test_entries_may_have_the_names_of_bounds_and_of_the_crs(mirror, suffix):
    compute = dict.fromkeys(["crs", "crs_", "bnds", "lat_bnds", "time_bnds"], "sum(hourly.v)")
    result = opened(mirror.check(JOB | {"group": {"degrees": 90, "time": "day"}, "compute": compute}, suffix))
    assert set(result.data_vars) == set(compute)
    assert result[result.lat.bounds].values.tolist() == [[-90, 0], [0, 90]]


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
def test_a_result_is_ingested_and_joins_back(mirror, suffix):
    job = JOB | {"region": {"south": 45, "north": 47, "west": 1, "east": 3}, "group": {"degrees": 1, "time": "day"}}
    name = "daily_" + suffix[1:]
    mirror.load(name, mirror.check(job, suffix)["output"])
    join = {"day": {"dataset": name, "match": "cell", "within": "bounds"}}
    assert opened(mirror.check(JOB | {"join": join, "compute": {"same": "sum(hourly.v == day.x)"}})).same == 16


def test_a_series_of_results_that_began_without_bounds_goes_on(mirror, tmp_path):
    first = write_grid(tmp_path / "first.nc", [45.5, 46.5], [1.5, 2.5], [-24], {"x": np.ones((1, 2, 2))})
    mirror.load("series", first)
    job = JOB | {"region": {"south": 45, "north": 47, "west": 1, "east": 3}, "group": {"degrees": 1, "time": "day"}}
    assert mirror.cluster.json("ingest", "series", mirror.run(job)["output"])["cells"] == 8


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
def test_a_result_by_regions_has_their_files_checksum(mirror, tmp_path, suffix):
    path = tmp_path / "regions.geojson"
    result = opened(mirror.run(by_regions(path, ["Zürich"]), suffix))
    assert result.regions_sha256 == hashlib.sha256(path.read_bytes()).hexdigest()


def test_no_name_in_a_csv_is_a_formula(mirror, tmp_path):
    formulas, plain = ["=1+1", "+1", "-A1", "@SUM(A1)", "\tx", " =1", '=",=2'], ["Baden-Württemberg", "a,=1", "007"]
    report = mirror.run(by_regions(tmp_path / "regions.geojson", formulas + plain), ".csv")
    with report["output"].open(newline="") as file:
        assert [row["region_name"] for row in csv.DictReader(file)] == ["'" + name for name in formulas] + plain


def test_only_zarr_refuses_the_names_that_it_reserves(mirror, tmp_path):
    job = JOB | {"compute": {"__m": "mean(hourly.v)"}}
    outcome = mirror.cluster.call("run", mirror.write(job), "-o", tmp_path / "out.zarr", json=True)
    assert outcome.status == 2
    assert "'__m'" in outcome.failed()
    assert not list(tmp_path.iterdir())
    mirror.check(job)
