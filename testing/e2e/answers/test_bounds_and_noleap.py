"""A grid's cells cover what its file's bounds say, and a noleap dataset has no 29 February."""

import copy

import numpy as np
import pytest
import xarray as xr

from harness.files import Stored, write_grid
from harness.random_jobs import assert_telling, random_jobs
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")

LAT, LON = np.arange(-85.0, 90, 10), np.arange(5.0, 360, 10)
CAPS = LAT[abs(LAT) > 50]
DAY = {"time": ["2016-01-01", "2016-01-02"]}
SPRING = {"time": ["2016-02-20", "2016-03-11"]}


def ones(path, lat, lon=LON, hours=(0,), **layout):
    return write_grid(path, lat, lon, hours, {"v": Stored(np.ones((len(hours), len(lat), len(lon))), {})}, **layout)


def around(centres, half):
    return np.column_stack([centres - half, centres + half])


def values(mirror, job):
    return mirror.check(job)["expected"].values["x"].ravel().tolist()


def partners_in(name):
    return DAY | {"from": "globe", "join": {name: {"match": "cell"}}, "compute": {"x": f"count({name}.v)"}}


@pytest.fixture(scope="module")
def grids(mirror):
    mirror.load("globe", ones(mirror.folder / "globe.nc", LAT))
    mirror.load("caps", ones(mirror.folder / "caps.nc", CAPS[::-1], cell_bounds={"lat": around(CAPS[::-1], -5)}))
    # A day's value is its number in the model's year, from 0.
    days = np.arange(45, 75)
    numbers = {"v": Stored(days[:, None, None] * np.ones((2, 2)), {})}
    mirror.load(
        "model", write_grid(mirror.folder / "model.nc", [0, 1], [0, 1], days * 24 + 12, numbers, calendar="noleap")
    )
    return mirror


def test_random_jobs(mirror, seed, job_count):
    world = World(seed, mirror.folder).with_bounds_and_noleap().load(mirror)
    own = copy.copy(mirror.reference)
    own.datasets = {name: own.datasets[name] for name in world.sources}
    assert_telling(mirror.check_all(random_jobs(world, own, job_count)))


def test_a_gap_between_bounds_belongs_to_no_cell(grids):
    assert values(grids, partners_in("caps")) == [288]
    assert (
        values(grids, DAY | {"from": "globe", "group": {"grid": "caps"}, "compute": {"x": "count(globe.v)"}})
        == [1] * 288
    )
    for method in ("nearest", "bilinear", "conservative"):
        job = DAY | {"from": "caps", "group": {"grid": "globe", "regrid": method}, "compute": {"x": "count(caps.v)"}}
        assert sum(values(grids, job)) == 288
    window = {"w": {"dataset": "caps", "match": "window", "rows": 1, "columns": 0, "reduce": "sum", "halo": "exchange"}}
    assert "gaps between its rows" in grids.refuses(
        DAY | {"from": "caps", "join": window, "compute": {"x": "sum(w.v)"}}
    )


def test_stages_saves_results_and_exports_keep_the_gap(grids, tmp_path):
    same = copy.deepcopy(DAY) | {
        "from": "caps",
        "group": {"grid": "caps", "time": "step"},
        "compute": {"v": "max(caps.v)"},
    }
    assert values(grids, partners_in("copy") | {"with": {"copy": same}}) == [288]
    grids.cluster.json("run", grids.write(same), "--save", "saved")
    files = {"result": grids.run(same)["output"]}
    for name in ("caps", "saved"):
        grids.cluster.json("export", name, "-o", tmp_path / name)
        (files[f"{name}_again"],) = (tmp_path / name).glob("*.nc")
    for name, file in files.items():
        grids.cluster.call("dataset", "create", name, like=file).succeeded()
        grids.cluster.json("ingest", name, file)
    for name in ("saved", *files):
        assert xr.load_dataset(grids.run(partners_in(name))["output"]).x == 288, name


def test_rounded_bounds_meet_and_close_round_the_globe(grids, tmp_path):
    lon = np.float32(np.arange(1080) / 3 + 1 / 6)
    bounds = np.column_stack([lon - np.float32(1 / 6), lon + np.float32(1 / 6)])
    assert (bounds[1:, 0] != bounds[:-1, 1]).any()
    grids.load("thirds", ones(tmp_path / "a.nc", np.array([-5.0, 5]), lon, cell_bounds={"lon": bounds}))
    east = {"e": {"dataset": "thirds", "match": "offset", "rows": 0, "columns": 1, "halo": "exchange"}}
    assert values(grids, DAY | {"from": "thirds", "join": east, "compute": {"x": "count(e.v)"}}) == [2160]


def test_files_that_contradict_their_dataset_or_themselves_are_refused(grids, tmp_path):
    def refusal(*words, **options):
        reply = grids.cluster.call(*words, **options)
        assert reply.status == 2
        return str(reply)

    assert "other extents" in refusal(
        "ingest", "globe", ones(tmp_path / "a.nc", LAT, cell_bounds={"lat": around(LAT, 2)})
    )
    assert "calendar noleap" in refusal("ingest", "globe", ones(tmp_path / "b.nc", LAT, calendar="noleap"))
    flipped = ones(tmp_path / "c.nc", LAT, cell_bounds={"lat": around(LAT[::-1], 5)})
    assert "--ignore lat_bnds" in refusal("dataset", "create", "flipped", like=flipped)
    grids.cluster.call("dataset", "create", "flipped", like=flipped, ignore="lat_bnds").succeeded()
    grids.cluster.json("ingest", "flipped", flipped)


def test_months_and_periods_have_the_models_days(grids):
    job = SPRING | {"from": "model"}
    assert grids.cluster.json("dataset", "show", "model")["calendar"] == "noleap"
    assert values(grids, job | {"group": {"time": "month"}, "compute": {"x": "max(days_in_month)"}}) == [28, 31]
    counts = {"compute": {"x": "count(model.v) / 4"}}
    assert values(grids, job | counts | {"group": {"time": "5d"}}) == [5, 5, 5, 4]
    assert values(grids, job | counts | {"group": {"time": "3d"}}) == [3] * 6 + [1]
    assert values(grids, job | counts | {"time": ["2016-02-29", "2016-03-05"], "group": {"time": "2d"}}) == [2, 2]


def test_a_reach_passes_over_the_day_or_is_refused(grids):
    near = {"dataset": "model", "match": "window", "rows": 0, "columns": 0, "within": "2d", "reduce": "mean"}
    job = SPRING | {"from": "model", "compute": {"x": "max(abs(near.v - model.v))"}}
    assert values(grids, job | {"join": {"near": near}, "halo": "exchange"}) == [0]
    # No step lies within an hour of the day.
    assert values(grids, job | {"join": {"near": near | {"within": "1h"}}}) == [0]
    grids.alter("model", halo_time="2d", force=True)
    reply = grids.cluster.call("run", grids.write(job | {"join": {"near": near}}), "-o", grids.folder / "refused.nc")
    assert reply.status == 2 and "--halo-time 3d" in str(reply)
    grids.alter("model", halo_time="3d", force=True)
    assert values(grids, job | {"join": {"near": near}}) == [0]


def test_a_stage_a_save_and_an_export_have_no_such_day(grids, tmp_path):
    daily = SPRING | {"from": "model", "group": {"time": "day"}, "compute": {"n": "count(model.v)"}}
    spell = {"running": {"wet": {"start": 0, "next": "if(daily.n > 0, wet + 1, 0)"}}, "compute": {"x": "max(wet)"}}
    assert values(grids, {"with": {"daily": daily}, "from": "daily"} | spell) == [19]
    grids.cluster.json("run", grids.write(daily), "--save", "daily")
    assert xr.load_dataset(grids.run(SPRING | {"from": "daily"} | spell)["output"]).x == 19
    grids.cluster.json("export", "model", "-o", tmp_path / "out")
    files = sorted((tmp_path / "out").glob("*.nc"))
    assert {xr.load_dataset(file).time.dt.calendar for file in files} == {"noleap"}
    assert grids.cluster.json("ingest", "model", *files)["replaced"] == 30


@pytest.mark.parametrize("period", ["day", "12h", "5d", "month", "step"])
def test_an_ingested_result_has_no_such_day(grids, period):
    first = SPRING | {"from": "model", "group": {"grid": "model", "time": period}, "compute": {"n": "count(model.v)"}}
    name = f"by_{period}"
    grids.load(name, grids.check(first)["output"])
    job = {"from": name, "time": ["2016-02-01", "2016-04-01"], "group": {"time": "month"}}
    job["compute"] = {"x": f"mean({name}.n * days_in_month)"}
    assert values(grids, job) == values(grids, job | {"with": {name: first}})
