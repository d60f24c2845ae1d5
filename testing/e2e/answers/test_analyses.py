"""Loops, time fields, groups by grid, step and value, and aggregates of pairs, bit for bit."""

import numpy as np
import pytest
import xarray as xr

from harness.files import Stored, write_grid
from harness.mirror import each_of
from harness.random_analyses import random_analyses, with_levels
from harness.random_jobs import MATCHES, assert_telling
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")

ALWAYS = ["2015-12-01", "2016-04-01"]
PLAIN = {"from": "even", "time": ALWAYS, "compute": {"x": "mean(even.rate)"}}
TIME_FIELDS = "year month day hour minute day_of_year days_in_month day_of_365 time".split()


@pytest.fixture(scope="module")
def world(mirror, seed):
    return with_levels(World(seed, mirror.folder).with_grids().with_swaths().with_bounds_and_noleap()).load(mirror)


@pytest.mark.parametrize("matches", [(), ("cell",), MATCHES], ids=["alone", "cell", "any"])
def test_random_analyses(mirror, world, job_count, matches):
    assert_telling(mirror.check_all(random_analyses(world, mirror.reference, job_count * 2 // 3, matches=matches)))


@pytest.mark.parametrize("calendar", ["standard", "noleap", "360_day", "all_leap"])
def test_time_fields_and_seasons_follow_the_calendar(mirror, tmp_path, random, calendar):
    hours = np.unique(np.r_[np.arange(-2, 800, 29.3) * 24, np.arange(57, 62) * 24, -46 * 8760 - 300.25].round(2))
    values = {"x": random.normal(size=(len(hours), 2, 2))}
    name = f"in_{calendar}"
    mirror.load(name, write_grid(tmp_path / "c.nc", [1, 2], [1, 2], hours, values, calendar=calendar))
    compute = {f"{field}_": f"sum({field})" for field in TIME_FIELDS} | {"x": 'max(time) - date("2016-03-01T06:00")'}
    job = {"from": name, "time": ["1960-02-15T00:00:00.5", "2020-01-01"], "compute": compute}
    mirror.check_all(job | {"group": {"time": period}} for period in ("step", "season", "100d"))


def test_the_further_functions_on_extreme_numbers(mirror, tmp_path, random):
    """atan2 shows the sign of a zero, so that must come through every operation and join."""
    edges = [0, -0.0, 1, -1, 0.4375, 0.6875, 1.1875, 2.4375, 2.0**61, -(2.0**67), 1e308, -1e308, 5e-324, np.nan]
    wild = random.normal(size=26) * 10.0 ** random.integers(-12, 20, 26)
    x, y = np.meshgrid([*edges, *wild], [*edges, *random.normal(0, 2, 26)])
    file = write_grid(tmp_path / "f.nc", np.arange(40) - 20, np.arange(40) * 9, None, {"x": x, "y": y})
    mirror.load("f", file, timeless=True, halo_km=1)
    forms = ["mod(f.x, f.y)", "mod(f.y, f.x)", "atan2(f.x, f.y)", "atan2(f.y, f.x)", "if(f.x, null, 1)"]
    zeros = ["sin(f.x)", "radians(f.x)", "f.x * f.y", "-f.x", "least(f.x, f.y)", "greatest(f.x, f.y)", "f.x < f.y"]
    zeros += ["mod(f.x, f.y)", "f.x and f.y", "f.x * f.y + f.x", "same.x", "near.x", "beside.x", "around.x"]
    forms += [f"atan2({zero}, -1)" for zero in zeros]
    joins = {
        "same": {"match": "cell"},
        "near": {"match": "nearest", "km": 1},
        "beside": {"match": "offset", "rows": 0, "columns": 0},
        "around": {"match": "radius", "km": 1, "reduce": "min"},
    }
    compute = {f"e{n}": f"max({form})" for n, form in enumerate(forms)} | {"outside": "atan2(min(f.x), -1)"}
    joins = {alias: join | {"dataset": "f"} for alias, join in joins.items()}
    mirror.check({"from": "f", "join": joins, "group": {"grid": "f"}, "compute": compute})


@pytest.mark.parametrize("suffix", [".nc", ".zarr", ".csv"])
def test_every_format_holds_the_new_dimensions(mirror, world, suffix):
    by = {"crs": {"of": "arctic.flag", "values": [1, 0]}, "bnds": {"of": "arctic.rate", "bins": [0, 0.25, 9]}}
    job = {"from": "arctic", "time": ALWAYS, "reuse": False, "compute": {"x": "mean(arctic.packed)"}}
    mirror.check(job | {"group": {"grid": "arctic", "time": "step", "by": by}}, suffix)
    mirror.check(job | {"group": {"degrees": 30, "keep": "lon", "time": "season", "by": by}}, suffix)
    for space in ({"grid": "even"}, {"trixel": 0}):
        without_steps = job | {"time": ["2001-01-01", "2002-01-01"], "group": {"time": "step"} | space}
        assert mirror.check(without_steps, suffix)["expected"].values["x"].size == 0


@pytest.mark.parametrize("suffix", [".nc", ".zarr", ".csv"])
def test_a_curvilinear_grid_groups_and_joins_by_index(mirror, tmp_path, random, suffix):
    """Some cells share a position, and one has none."""
    y, x = np.mgrid[:70, :90]
    lat, lon = -30 + y + 3 * np.sin(x / 9), 150.0 + x + y / 3
    lat[9, 9], lon[9, 9], lat[20, 20] = lat[9, 10], lon[9, 10], np.nan
    sea, depth = (f"{name}_{suffix[1:]}" for name in ("sea", "depth"))
    mirror.load(sea, write_grid(tmp_path / "s.nc", lat, lon, [0, 1, 200], {"h": random.normal(size=(3, 70, 90))}))
    mirror.load(depth, write_grid(tmp_path / "d.nc", lat, lon, None, {"h": random.random((70, 90))}), timeless=True)
    job = {
        "from": sea,
        "join": {"d": {"dataset": depth, "match": "cell"}, "same": {"dataset": sea, "match": "cell", "within": "1h"}},
        "region": {"south": -10, "north": 90, "west": 170, "east": -150},
        "group": {"grid": depth, "time": "month"},
        "compute": {"v": f"mean({sea}.h * d.h + same.h)"},
    }
    output = mirror.check(job | {"time": ALWAYS}, suffix)["output"]
    mirror.check(job | {"time": ["2001-01-01", "2001-02-01"]}, suffix)
    if suffix != ".csv":
        assert xr.load_dataset(output).v.lat.dims == ("y", "x")


def test_steps_are_those_of_the_snapshot(mirror, tmp_path):
    def write(hours):
        return write_grid(tmp_path / f"{hours[0]}.nc", [0, 1], [0, 1], hours, {"x": np.ones((len(hours), 2, 2))})

    first = mirror.load("steps", write([0, 0.5, 500]))
    mirror.ingest("steps", write([0.25, 0.5]))
    mirror.delete("steps", time=["2016-01-10", "2016-02-01"])
    job = {"from": "steps", "time": ALWAYS, "group": {"time": "step"}, "compute": {"n": "count(steps.x)"}}
    for snapshot, minutes in [(first, [0, 30, 30_000]), (None, [0, 15, 30])]:
        times = xr.load_dataset(mirror.check(job, snapshot=snapshot)["output"]).time.values
        assert list((times - np.datetime64("2016-01-01")) / np.timedelta64(1, "m")) == minutes


def test_a_mean_that_is_stamped_at_its_end_has_the_time_fields_of_its_period(mirror, tmp_path):
    edges = np.array([-31, 0, 31, 60, 91]) * 24
    x = Stored(np.ones((1, 2, 2)), {"cell_methods": "time: mean"})
    bounds = np.stack([edges[:-1], edges[1:]], axis=1)
    files = [
        write_grid(tmp_path / f"{end}.nc", [0, 1], [0, 1], [end], {"x": x}, bounds=[[start, end]])
        for start, end in bounds
    ]
    mirror.load("ends", files[0])
    mirror.ingest("ends", *files[1:])
    job = {"from": "ends", "time": ["2016-01-01", "2016-03-01"], "group": {"time": "step"}}
    result = xr.load_dataset(mirror.check(job | {"compute": {"m": "max(month * ends.x)"}})["output"])
    assert list(result.m) == [1, 2] and list(result.time.dt.month) == [2, 3]


def test_results_of_many_chunks_count_each_cell_once(mirror, world):
    fine = {"lat": {"start": -89.75, "step": 0.5, "count": 360}, "lon": {"start": 0, "step": 0.5, "count": 720}}
    job = {"from": "model", "time": ALWAYS, "join": {"land": {"match": "cell"}}, "for_each": {"plev": "model.plev"}}
    job["compute"] = {"x": "mean(model.rate)"}
    groups = [{"grid": fine, "by": by} for by in ({"plev": "each"}, {"f": {"of": "land.flag", "values": "0..2"}})]
    groups.append({"time": "year", "by": {"f": {"of": "floor(model.packed * 1000)", "values": "1..400000"}}})
    groups += [
        {"grid": fine, "regrid": method, "by": {"plev": {"of": "plev + 0 * lat", "values": [200, 500]}}}
        for method in ("bilinear", "conservative")
    ]
    job["time"] = ["2016-01-01", "2016-01-01T01:00"]
    mirror.check_all(job | {"group": group} for group in groups)


def test_what_makes_no_sense_is_refused(mirror, world):
    def grid(**changes):
        axes = {"lat": {"start": 0, "step": 1, "count": 2}, "lon": {"start": 0, "step": 1, "count": 2}}
        return {"group": {"grid": {name: axis | changes.get(name, {}) for name, axis in axes.items()}}}

    def by(**options):
        return {"group": {"by": {"b": options}}}

    on_land, of_model = {"from": "land"}, {"from": "model", "compute": {"x": "sum(model.rate)"}}
    cases = [
        (on_land | {"compute": {"x": "sum(month)"}}, "timeless"),
        (on_land | {"compute": {"x": 'sum(date("2020-01-01"))'}}, "timeless"),
        ({"where": 'time > date("2020-02-30")'}, "2020-02-30"),
        ({"compute": {"x": "sum(even.rate) / days_in_month"}}, "inside an aggregate"),
        ({"compute": {"x": 'quantile(even.rate, 0.5, "cubic")'}}, "linear"),
        ({"compute": {"x": "slope(even.rate)"}}, "slope(y, x)"),
        ({"where": "x"}, "'x' is unknown"),
        ({"where": "True"}, "'True' is unknown"),
        ({"for_each": {"month": "1..12"}}, "Rename"),
        ({"for_each": {"k": [1, 2, 1]}}, "repeated"),
        ({"for_each": {"k": "2..1"}}, "0 members"),
        ({"for_each": {"k": "1..1001", "j": "1..1000"}}, "1,001,000"),
        ({"for_each": {"k": "even.plev"}}, "no further dimension"),
        (of_model | {"select": {"model": {"plev": "model.flag"}}}, "cannot choose"),
        (of_model | {"select": {"model": {"plev": 7}}}, "no value 7"),
        ({"group": {"degrees": 5, "regrid": "nearest"}}, "needs a target"),
        ({"group": {"grid": "land", "regrid": "nearest", "keep": "lat"}}, "rows and columns"),
        ({"group": {"grid": "land", "regrid": "nearest"}, "where": "weight > 0"}, "only aggregates"),
        ({"compute": {"x": "sum(weight)"}}, "regrid"),
        ({"from": "orbit", "group": {"grid": "land", "regrid": "nearest"}, "compute": {"x": "sum(1)"}}, "rectilinear"),
        ({"group": {"grid": "mosaic"}}, "very positions"),
        ({"group": {"keep": "lat"}}, "rows and columns"),
        ({"group": {"grid": "orbit"}}, "orbit"),
        ({"group": {"grid": "even", "degrees": 1}}, "Keep one"),
        ({"group": {"grid": "even"}, "region": {"south": 0, "north": 2.5}}, "no cell"),
        ({"group": {"time": "0d"}}, "6h or 5d"),
        ({"group": {"time": "1.5h"}}, "6h or 5d"),
        ({"from": "orbit", "group": {"time": "step"}, "compute": {"x": "sum(1)"}}, "swath"),
        (grid(lat={"count": 92}), "-90 and 90"),
        (grid(lon={"count": 361}), "360"),
        (grid(lon={"step": 1e-7}), "step"),
        (grid(lat={"count": 1}), "count"),
        (by(of="lat", bins=[0, 0]), "edges"),
        (by(of="lat", bins=[0, 1], values=[1]), "either"),
        (by(of="max(lat)", values=[1]), "aggregate"),
        ({"group": {"by": {"k": "each"}}}, "for_each"),
        ({"group": {"by": {"x": {"of": "lat", "values": [1]}}}}, "Rename the entry"),
        ({"group": {"time": "day", "by": {"time": {"of": "lat", "values": [1]}}}}, "another dimension"),
    ]

    def check(case):
        message = mirror.refuses(PLAIN | case[0])
        assert case[1] in message, f"{case}: {message}"

    each_of(cases, check)
