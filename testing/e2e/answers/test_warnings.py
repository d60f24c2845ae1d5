"""A job that is sound, but most likely not what was meant, says so, and says what its datasets cover."""

import json

import numpy as np
import pytest

from harness.files import write_grid, write_swath

pytestmark = pytest.mark.usefixtures("one_jvm")

JOB = {"from": "alps", "time": ["2016-01-01", "2016-01-20"], "compute": {"n": "count(lat)"}}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 2}


@pytest.fixture(scope="module", autouse=True)
def datasets(mirror):
    ones = {"v": np.ones((2, 2, 2))}
    mirror.load("alps", write_grid(mirror.folder / "alps.nc", [45, 46], [7, 8], [0, 24], ones))
    mirror.load("ship", write_swath(mirror.folder / "ship.nc", [45, -30], [7, 100], [1, 300], {"v": np.ones(2)}))


def warnings(mirror, **changes):
    return mirror.check(JOB | changes)["warnings"]


def test_a_job_that_scanned_no_cell_says_what_its_dataset_covers(mirror):
    assert warnings(mirror, group={"degrees": 1, "time": "day"}) == []  # Most of its chunks are empty.
    for elsewhere in {"time": ["2020-01-01", "2021-01-01"]}, {"region": {"north": 0}}:
        (warning,) = warnings(mirror, **elsewhere)
        assert "scanned no cell" in warning
        assert "'alps' covers 2016-01-01T00:00:00Z to 2016-01-02T00:00:00Z" in warning
        assert "latitudes 45.0 to 46.0 and longitudes 7.0 to 8.0" in warning


def test_a_join_that_mostly_fails_says_what_its_partner_covers(mirror):
    (warning,) = warnings(mirror, **{"from": "ship"}, join={"alps": {"match": "cell"}})
    assert "2 of 2 cells had no partner in 'alps'. Dataset 'alps' covers" in warning
    assert "'within'" in warning
    assert warnings(mirror, **{"from": "ship"}, join={"alps": {"match": "cell", "within": "1h"}}) == []


@pytest.mark.parametrize("driver", ["alps", "ship"])
@pytest.mark.parametrize("match", [None, {"match": "trixel", "level": 9, "reduce": "count"}])
def test_only_a_region_without_a_centre_is_named(mirror, tmp_path, driver, match):
    def feature(name, south, west):
        ring = [[west, south], [west + 0.5, south], [west + 0.5, south + 0.5], [west, south + 0.5], [west, south]]
        return {"type": "Feature", "properties": {"name": name}, "geometry": {"type": "Polygon", "coordinates": [ring]}}

    features = [feature("valley", 45.2, 7.2), feature("peak", 44.8, 6.8)]
    (path := tmp_path / "regions.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    job = {"from": driver, "where": "lat < -80", "group": {"regions": str(path)}}
    (warning,) = warnings(mirror, **job, **({"join": {"own": match | {"dataset": driver}}} if match else {}))
    assert "No cell's centre lies in 1 of 2 regions: 'valley'." in warning


def test_a_job_with_a_warning_can_be_fetched_after_its_dataset_was_dropped(mirror, tmp_path):
    cluster = mirror.cluster
    mirror.load("brief", write_grid(tmp_path / "brief.nc", [45, 46], [7, 8], [0], {"v": np.ones((1, 2, 2))}))
    job = cluster.json("submit", mirror.write(JOB | {"from": "brief", "region": {"north": 0}}))["job"]
    cluster.call("dataset", "drop", "brief", yes=True).succeeded()
    (warning,) = cluster.json("result", job, "-o", tmp_path / "out.nc")["warnings"]
    assert "scanned no cell" in warning and "'brief' has been dropped" in warning
