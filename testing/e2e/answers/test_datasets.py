"""Calendars, further dimensions and the recognition of geometries."""

import json

import numpy as np
import pytest

from harness.files import Stored, write_grid, write_swath
from harness.mirror import each_of

pytestmark = pytest.mark.usefixtures("one_jvm")

LAT, LON = [-50.5, 10.5, 60.5], [10.5, 100.5, 200.5, 300.5]
YEARS = ["2015-01-01", "2018-01-01"]


def steps(path, random, times, **options):
    return write_grid(path, LAT, LON, times, {"x": random.random((len(times), 3, 4))}, **options)


def total(name, **more):
    return {"from": name, "time": YEARS, "compute": {"x": f"sum({name}.x)"}, **more}


@pytest.mark.parametrize("calendar", ["noleap", "julian", "360_day", "all_leap"])
def test_calendars(mirror, tmp_path, random, calendar):
    name, days = f"in_{calendar}", np.add.outer([0, 365], [-0.25, 0, 30, 58, 59, 59.75, 60, 359, 364]).ravel()
    mirror.load(name, steps(tmp_path / "a.nc", random, days, units="days since 2016-01-01", calendar=calendar))
    groupings = ["day", "month", "year", "day_of_year", "month_of_year"]
    mirror.check_all(total(name, group={"time": grouping}) for grouping in groupings)


def test_a_model_calendar_is_kept_and_joins_only_its_like(mirror, tmp_path, random):
    hours = np.array([58, 59, 59.99, 60]) * 24
    mirror.load("model", steps(tmp_path / "a.nc", random, hours, calendar="360_day"))
    mirror.load("twin", steps(tmp_path / "b.nc", random, hours + 0.5, calendar="360_day"))
    mirror.load("real", steps(tmp_path / "c.nc", random, hours))
    mirror.load("ground", write_grid(tmp_path / "d.nc", LAT, LON, None, {"x": random.random((3, 4))}), timeless=True)
    joins = {"twin": {"match": "cell", "within": "1h"}, "ground": {"match": "cell"}}
    job = total("model", join=joins, compute={"x": "sum(model.x * twin.x * ground.x)"}, group={"time": "hour"})
    job["time"] = ["2016-02-30", "2016-03-02"]
    each_of([".nc", ".zarr", ".csv"], lambda suffix: mirror.check(job, suffix))
    mirror.delete("twin", time=("2016-02-30", "2016-03-01"))
    mirror.check(job)
    mirror.cluster.call("ingest", "model", tmp_path / "c.nc").failed()
    refused = [
        total("model", join={"real": {"match": "cell"}}),
        total("real", join={"model": {"match": "cell"}}),
        total("model", time=["2016-01-31", "2016-03-01"]),
        total("real", time=["2016-02-30", "2016-03-02"]),
    ]
    each_of(refused, mirror.refuses)


def test_time_units(mirror, tmp_path, random):
    axes = [
        ("seconds since 1970-01-01T00:00:00Z", [-0.0005, -0.0015, 1451606400.0025]),
        ("days since 1900-1-1", np.float32([42400.1, 42401.7])),
        ("minutes since 2016-03-01 06:00:00 -06:00", [-360.5, 0]),
        ("hours since 0001-01-01 00:00:0.0", [17667000, 17667024]),
        ("milliseconds since 2016-05-05 23:59:59.5", [499, 500]),
    ]
    files = [steps(tmp_path / f"{n}.nc", random, times, units=units) for n, (units, times) in enumerate(axes)]
    mirror.load("clocks", *files)
    times = [["1969-12-31", "1970-01-02"], ["2016-01-01T00:00:00.002", "2016-07-01"]]
    mirror.check_all(total("clocks", time=time, group={"time": "hour"}) for time in times)


@pytest.mark.parametrize(
    ("calendar", "units"),
    [("julian", "days since 1850-01-01"), ("julian", "days since 2099-12-31"), ("standard", "months since 2016-01-01")],
)
def test_times_that_would_have_to_be_guessed_are_refused(mirror, tmp_path, random, calendar, units):
    file = steps(tmp_path / "a.nc", random, [0, 100], units=units, calendar=calendar)
    mirror.cluster.call("dataset", "create", "guessed", like=file).failed()


def test_julian_dates_are_read_whatever_their_epoch(mirror, tmp_path, random):
    days = 80 * 365 + 20 + np.array([0, 58, 59])
    mirror.load("iitm", steps(tmp_path / "a.nc", random, days, units="days since 1850-01-01", calendar="julian"))
    job = {"from": "iitm", "time": ["1930-01-01", "1930-04-01"], "group": {"time": "month"}}
    assert mirror.check(job | {"compute": {"x": "max(day)"}})["expected"].values["x"].tolist() == [1, 28, 1]


def test_bounds_choose_the_step_however_long_it_is(mirror, tmp_path, random):
    months = np.array([[0, 31], [31, 60], [91, 121]]) * 24
    mirror.load("monthly", steps(tmp_path / "a.nc", random, months[:, 0], bounds=months))
    mirror.load("often", steps(tmp_path / "b.nc", random, np.add.outer(np.arange(0, 125) * 24, [-1e-6, 0]).ravel()))
    job = total("often", group={"time": "day"}, compute={"x": "sum(monthly.x)"})
    job["join"] = {"monthly": {"match": "cell", "within": "bounds"}}
    before = mirror.check(job)["snapshot"]
    mirror.ingest("monthly", steps(tmp_path / "c.nc", random, [31 * 24], bounds=[[31 * 24, 40 * 24]]))
    mirror.delete("monthly", time=("2016-01-01", "2016-01-02"))
    each_of([before, None], lambda snapshot: mirror.check(job, snapshot=snapshot))
    mirror.refuses(total("monthly", join={"often": {"match": "cell", "within": "bounds"}}))
    mirror.refuses(total("often", join={"monthly": {"match": "cell", "within": "bounds", "direction": "backward"}}))


def test_select_picks_from_further_dimensions(mirror, tmp_path, random):
    variables = {
        "x": random.random((2, 3, 4)),
        "t": Stored(random.random((2, 3, 3, 4)), {}, ("time", "plev", "lat", "lon")),
        "r": Stored(random.random((3, 2, 4, 3, 2)), {}, ("lat", "band", "lon", "plev", "time")),
    }
    levels = {"plev": [100000.0, 85000.0, 50000.0], "band": np.int32([7, 3])}
    mirror.load("air", write_grid(tmp_path / "air.nc", LAT, LON, [0, 1], variables, levels=levels))
    job = total("air", join={"high": {"dataset": "air", "match": "cell"}}, group={"degrees": 90})
    mirror.check(job)
    job["compute"] = {"lapse": "sum(air.t - high.t)", "r": "sum(high.r)"}
    high = {"plev": 50000, "band": 3}
    mirror.check(job | {"select": {"air": {"plev": 85000}, "high": high}})
    selections = [{"high": high}, {"air": {"plev": 85001}, "high": high}, {"air": {"plev": 85000}, "high": {"band": 3}}]
    each_of([job, *(job | {"select": select} for select in selections)], mirror.refuses)


def test_select_on_a_swath(mirror, tmp_path, random):
    lat, lon = random.uniform(-1, 1, (2, 6, 5))
    lat[2, 3] = np.nan
    variables = {"tb": Stored(random.random((6, 5, 2)), {}, ("scan", "pixel", "channel"))}
    file = write_swath(tmp_path / "tb.nc", lat, lon, np.arange(6) / 60, variables, levels={"channel": [18.7, 36.5]})
    mirror.load("sounder", file, halo_km=80)
    join = {"p": {"dataset": "sounder", "match": "radius", "km": 80, "within": "1m", "reduce": "max"}}
    select = {"sounder": {"channel": 18.7}, "p": {"channel": 36.5}}
    mirror.check(total("sounder", join=join, select=select, compute={"x": "sum(sounder.tb * p.tb)"}))


@pytest.mark.parametrize(
    ("name", "lat", "lon"),
    [("one_row", [5], [0, 10, 20]), ("repeats", [0, 5], [0, 180, 360]), ("mesh", *np.meshgrid([0, 5], [0, 10]))],
)
def test_other_grids_are_not_rectilinear(mirror, tmp_path, random, name, lat, lon):
    shape = np.shape(lat) if np.ndim(lat) == 2 else (len(lat), len(lon))
    mirror.load(name, write_grid(tmp_path / "a.nc", lat, lon, [0], {"x": random.random((1, *shape))}), halo_km=1)
    job = total(name, compute={"x": f"sum(p.x * {name}.x)"})
    mirror.check(job | {"join": {"p": {"dataset": name, "match": "nearest", "km": 1}}})
    mirror.check(job | {"join": {"p": {"dataset": name, "match": "cell"}}})
    mirror.refuses(job | {"join": {"p": {"dataset": name, "match": "offset", "rows": 0, "columns": 0}}})


def test_inspect_list_and_show_say_what_is_there(mirror, tmp_path, random):
    variables = {"height": random.random(3), "period": random.random(3)}
    file = write_swath(tmp_path / "buoy.nc", [1, 2, 3], [4, 5, 6], [0, 1, 2], variables)
    mirror.load("buoy", file, variables=["height"])

    def says(case):
        command, words = case
        for text in (json.dumps(mirror.cluster.json(*command)), mirror.cluster.call(*command).succeeded().stdout):
            assert all(word in text.lower() for word in words), text

    shown = ("dataset", "show", "buoy"), ["swath", "height"]
    each_of([(("inspect", file), ["swath", "height", "period"]), (("dataset", "list"), ["buoy"]), shown], says)
    mirror.refuses(total("buoy", compute={"x": "sum(buoy.period)"}))
    mirror.cluster.call("dataset", "show", "absent").failed()
