"""The main job on a full three-site federation: outputs, versions, detached jobs and byte counters."""

import json

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from harness.fields import rate
from harness.files import write_grid
from harness.mirror import each_of
from trixel_reference import compare

MAIN_JOB = """\
from: rain                          # the driving dataset
join:
  cloud: {match: cell, within: 30m}
time: [2016-01-01, 2016-01-07]
region: {south: -90, north: 90, west: -180, east: 180}
where: cloud.mask == 0
group: {degrees: 10, time: day}
compute:
  clear_rain: mean(rain.rate)
  samples: count(rain.rate)
"""
HOURS = np.arange(0, 120, 6)


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 3, "nodes_per_site": 5, "heap": "384m"}


@pytest.fixture(scope="module", autouse=True)
def rain_and_cloud(mirror, seed):
    random, sites = np.random.default_rng(seed), mirror.cluster.sites()
    rain = np.arange(-89.5, 90), np.arange(-179.5, 180), HOURS, {"rate": rate(random, (20, 180, 360))}
    mask = random.integers(0, 2, (20, 61, 120)).astype(np.int8)
    cloud = np.arange(90, -91, -3), np.arange(0, 360, 3), HOURS - 0.5, {"mask": mask}
    mirror.load("rain", write_grid(mirror.folder / "rain.nc", *rain), site=sites[0])
    mirror.load("cloud", write_grid(mirror.folder / "cloud.nc", *cloud), site=sites[1])


def small_grid(path, random, hours):
    shape = (6, 8) if hours is None else (len(hours), 6, 8)
    return write_grid(path, np.arange(-75, 90, 30), np.arange(8) * 45 + 1, hours, {"x": random.random(shape)})


def test_status(mirror):
    mirror.cluster.await_full_replication()
    status = mirror.cluster.status()
    assert (status["nodes_up"], status["nodes_down"]) == (15, 0)
    assert status["version"] >= mirror.reference.version


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
def test_results_open_in_xarray(mirror, suffix):
    report = mirror.check(MAIN_JOB, suffix)
    result = xr.load_dataset(report["output"], engine={".nc": "netcdf4", ".zarr": "zarr"}[suffix])
    assert result.clear_rain.dims == ("time", "lat", "lon")
    assert (result.time == pd.date_range("2016-01-01", periods=6)).all()
    assert (result.lat.units, result.lon.units) == ("degrees_north", "degrees_east")
    assert (result.attrs["job"], int(result.attrs["snapshot"])) == (MAIN_JOB, report["snapshot"])
    for name, values in report["expected"].values.items():
        np.testing.assert_array_equal(result[name], values)


def test_results_open_in_pandas(mirror):
    report = mirror.check(MAIN_JOB, ".csv")
    table = pd.read_csv(report["output"], parse_dates=["time"])
    assert list(table.columns) == ["time", "lat", "lon", "clear_rain", "samples"]
    assert (table.time.dt.day.min(), table.clear_rain.dtype) == (1, np.float64)
    assert table.samples.sum() == report["expected"].values["samples"].sum()


def test_every_shape_of_result_in_every_format(mirror):
    job = {"from": "cloud", "time": ["2016-01-02", "2016-01-03"], "compute": {"x": "mean(cloud.mask / 3)"}}
    pacific = {"south": 1, "north": 8, "west": 170.5, "east": -171}
    jobs = [
        job,
        job | {"group": {"time": "hour_of_day"}},
        job | {"group": {"degrees": 2}, "region": pacific},
        job | {"group": {"trixel": 20, "time": "day"}, "region": pacific | {"east": 179}},
        job | {"group": {"trixel": 3}, "where": "0"},
    ]
    each_of([(job, suffix) for job in jobs for suffix in (".nc", ".zarr", ".csv")], lambda case: mirror.check(*case))


def test_a_job_may_be_json(mirror):
    job = {"from": "cloud", "time": ["2016-01-02", "2016-01-03"], "compute": {"x": "sum(cloud.mask)"}}
    mirror.check(json.dumps(job))


def test_only_small_partial_results_move(mirror):
    for report in each_of(mirror.cluster.sites(), lambda site: mirror.check(MAIN_JOB, site=site)):
        counters = report["bytes"]
        for counted in counters.values():
            assert counted.keys() >= {"raw", "halo", "partial", "result", "control"}
            assert counted["raw"] == counted["halo"] == 0
        assert sum(counted["partial"] + counted["result"] for counted in counters.values()) > 0
        assert sum(counted["control"] for counted in counters.values()) > 0
        assert sum(counters["cross_site"].values()) < report["cells_scanned"]
        assert report["retried_tasks"] >= 0 and report["seconds"] > 0


def test_exchanged_halos_are_counted(mirror):
    join = {"p": {"dataset": "cloud", "match": "window", "rows": 1, "columns": 1, "reduce": "sum"}}
    job = {"from": "cloud", "join": join, "time": ["2016-01-02", "2016-01-03"], "compute": {"x": "var(p.mask)"}}
    counters = mirror.check(job | {"halo": "exchange"})["bytes"]
    assert counters["within_site"]["halo"] > counters["cross_site"]["halo"]


def test_a_quantile_keeps_raw_values_within_their_site(mirror):
    job = {"from": "rain", "time": ["2016-01-01", "2016-01-07"], "compute": {"q": "quantile(rain.rate, 0.9)"}}
    report = mirror.check(job)
    assert sum(report["bytes"]["cross_site"].values()) < report["cells_scanned"]


def test_each_version_keeps_its_answer(mirror, tmp_path, random):
    east, west = mirror.cluster.sites()[:2]
    versions = [
        mirror.load("kept", small_grid(tmp_path / "a.nc", random, [0, 24, 200])),
        mirror.ingest("kept", small_grid(tmp_path / "b.nc", random, [24, 48]), site=east),
        mirror.delete("kept", time=("2016-01-01", "2016-01-03"), site=west),
        mirror.delete("kept", time=("1990-01-01", "1991-01-01")),
        mirror.ingest("kept", tmp_path / "a.nc", site=west),
    ]
    assert versions == sorted(set(versions))
    job = {"from": "kept", "time": ["2016-01-01", "2016-02-01"], "compute": {"x": "sum(kept.x)"}}
    reports = each_of(versions, lambda version: mirror.check(job, snapshot=version))
    assert [report["cells_scanned"] // 48 for report in reports] == [3, 4, 2, 2, 4]
    mirror.refuses(job, snapshot=versions[-1] + 1000)


def test_a_snapshots_full_name_is_reported_and_checked(mirror, tmp_path, random):
    cluster = mirror.cluster
    mirror.load("named", small_grid(tmp_path / "a.nc", random, [0]))
    job = {"from": "named", "time": ["2016-01-01", "2016-02-01"], "compute": {"x": "sum(named.x)"}}
    first = mirror.check(job)
    name, (version, history) = first["snapshot_id"], first["snapshot_id"].split("@")
    with netCDF4.Dataset(first["output"]) as result:
        assert (result.snapshot_id, result.snapshot) == (name, int(version))
    later = mirror.ingest("named", small_grid(tmp_path / "b.nc", random, [0]))

    again = mirror.run(job, snapshot=name, node=cluster.names()[-1])
    mirror.verify(again)
    submitted = cluster.json("submit", first["job_file"], snapshot=name)
    fetched = cluster.json("result", submitted["job"], "-o", tmp_path / "fetched.nc")
    explained = cluster.json("explain", first["job_file"], snapshot=version)
    for report in again, submitted, fetched, explained:
        assert (report["snapshot"], report["snapshot_id"]) == (int(version), name)

    for command in ["run", "-o", tmp_path / "none.nc"], ["submit"], ["explain"]:
        assert "history" in cluster.call(*command, first["job_file"], snapshot=f"{later}@{history}").failed()
    assert "no version" in cluster.call("submit", first["job_file"], snapshot=f"{later + 1000}@{history}").failed()
    assert "names no snapshot" in cluster.call("submit", first["job_file"], snapshot=name[:-1]).failed()


def test_a_full_name_covers_a_grid_that_is_newer_than_its_version(mirror, tmp_path, random):
    cluster, sample = mirror.cluster, small_grid(tmp_path / "a.nc", random, [0])
    cluster.call("dataset", "create", "older_grid", like=sample).succeeded()
    version = mirror.load("regridded", sample)
    cluster.call("dataset", "create", "newer_grid", like=sample).succeeded()

    def run(grid, snapshot):
        job = {"from": "regridded", "time": ["2016-01-01", "2016-01-02"], "compute": {"x": "sum(regridded.x)"}}
        file = mirror.write(job | {"group": {"grid": grid}})
        return cluster.call("run", file, "-o", tmp_path / "out.nc", snapshot=snapshot, json=True)

    plain, longer = (run(grid, version).json()["snapshot_id"] for grid in ("older_grid", "newer_grid"))

    assert plain == run("regridded", version).json()["snapshot_id"] != longer
    assert run("newer_grid", longer).json()["snapshot_id"] == longer
    assert run("older_grid", longer).json()["snapshot_id"] == longer
    assert longer in run("newer_grid", plain).failed()


def test_a_timeless_dataset_is_replaced_whole(mirror, tmp_path, random):
    versions = [mirror.load("relief", small_grid(tmp_path / "a.nc", random, None), timeless=True)]
    versions.append(mirror.ingest("relief", small_grid(tmp_path / "b.nc", random, None)))
    job = {"from": "cloud", "join": {"relief": {"match": "cell"}}, "time": ["2016-01-01", "2016-01-07"]}
    each_of(versions, lambda version: mirror.check(job | {"compute": {"x": "sum(relief.x)"}}, snapshot=version))


def test_a_submitted_job_keeps_its_snapshot_and_is_fetched_through_any_node(mirror, tmp_path, random):
    cluster = mirror.cluster
    acknowledged = mirror.load("later", small_grid(tmp_path / "a.nc", random, [0]))
    job = mirror.write({"from": "later", "time": ["2016-01-01", "2016-01-02"], "compute": {"x": "sum(later.x)"}})
    confirmation = cluster.json("submit", job, node=cluster.names()[0])
    assert acknowledged <= confirmation["snapshot"] < mirror.ingest("later", small_grid(tmp_path / "b.nc", random, [0]))

    def fetch(node):
        report = cluster.json("result", confirmation["job"], "-o", tmp_path / f"{node}.nc", node=node)
        assert (report["job"], report["snapshot"]) == (confirmation["job"], confirmation["snapshot"])
        compare(tmp_path / f"{node}.nc", mirror.reference.run(job, acknowledged))

    each_of(cluster.names()[::4], fetch)
    cluster.call("result", "no-such-job", "-o", tmp_path / "none.nc", json=True).failed()


def test_a_run_that_is_recorded_later_is_fresh_and_is_soon_fetched_by_its_id(mirror, tmp_path, random):
    cluster = mirror.cluster
    first, *_, last = cluster.names()
    mirror.load("quick", small_grid(tmp_path / "a.nc", random, [0]))
    job = {"from": "quick", "time": ["2016-01-01", "2016-01-02"], "compute": {"x": "sum(quick.x)"}}
    report = mirror.check(job, node=last, env={"TRIXEL_RECORD_LATER": "1"})
    mirror.ingest("quick", small_grid(tmp_path / "b.nc", random, [0]))

    again = cluster.json("result", report["job"], "-o", tmp_path / "again.nc", node=first)

    assert again["snapshot_id"] == report["snapshot_id"]
    compare(tmp_path / "again.nc", report["expected"])


def test_concurrent_ingests_each_get_a_version_of_their_own(mirror, tmp_path, random):
    files = [small_grid(tmp_path / f"{n}.nc", random, [0, 100 + n]) for n in range(6)]
    mirror.create("raced", files[0])
    job = {"from": "raced", "time": ["2016-01-01", "2016-02-01"], "compute": {"x": "sum(raced.x)"}}
    mirror.check(job)
    sites = mirror.cluster.sites()
    versions = each_of(range(6), lambda n: mirror.ingest("raced", files[n], site=sites[n % 3]))
    assert len(set(versions)) == 6
    each_of(versions, lambda version: mirror.check(job, snapshot=version))


def test_a_clients_log_stays_out_of_its_json(mirror):
    outcome = mirror.cluster.call("status", json=True, env={"TRIXEL_LOG": "debug"})
    assert outcome.json()["nodes_down"] == 0
    assert "DEBUG" in outcome.stderr
