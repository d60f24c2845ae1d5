"""A partner has its own `lat`, `lon` and `time`, under every match that finds just one."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from harness.mirror import each_of
from trixel_reference.files.formats import LIBRARY_LOCK

pytestmark = pytest.mark.usefixtures("one_jvm")

NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}
START = pd.Timestamp("2020-01-01")
DAY = ["2020-01-01", "2020-01-02"]


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def times(minutes):
    return START + pd.to_timedelta(minutes, "min")


def values(*shape):
    """A partner whose value is missing still has a position."""
    return np.where(np.arange(np.prod(shape)) % 7, 1.5, np.nan).reshape(shape)


def grid(step, minutes):
    """It crosses the antimeridian, and a fine one has several blocks each way."""
    lat, lon = np.arange(-4, 4, step), np.arange(171, 189, step)
    coordinates = {"time": times(minutes), "lat": ("lat", lat, NORTH), "lon": ("lon", lon, EAST)}
    return xr.Dataset({"v": (("time", "lat", "lon"), values(len(minutes), len(lat), len(lon)))}, coordinates)


def curved(minutes):
    y, x = np.mgrid[-3:3:0.7, 175:185:0.7]
    coordinates = {
        "time": times(minutes),
        "lat": (("y", "x"), y + x / 200, NORTH),
        "lon": (("y", "x"), x + y / 9, EAST),
    }
    return xr.Dataset({"v": (("time", "y", "x"), values(len(minutes), *y.shape))}, coordinates)


def swath(seed):
    lat, lon, minutes = np.random.default_rng(seed).uniform([-5, 175, 0], [5, 185, 120], (500, 3)).T
    coordinates = {"time": ("n", times(minutes.round())), "lat": ("n", lat, NORTH), "lon": ("n", lon, EAST)}
    return xr.Dataset({"v": ("n", values(500))}, coordinates)


@pytest.fixture(scope="module", autouse=True)
def datasets(one_jvm, mirror):
    coarse = grid(0.9, [0, 60, 240])
    made = {
        "coarse": coarse,
        "fine": grid(0.2, [20, 70]),
        "curved": curved([0, 60]),
        "later": curved([10, 200]),
        "ship": swath(1),
        "satellite": swath(2),
        "fixed": coarse.isel(time=0, drop=True),
        "named": coarse.rename(lat="y").assign(lat=coarse.v.rename(lat="y").fillna(0) + 100),
    }
    for name, data in made.items():
        with LIBRARY_LOCK:
            data.to_netcdf(mirror.folder / f"{name}.nc")
    options = {"fixed": {"timeless": True}, "named": {"latitude": "y", "variables": ["lat"]}}
    each_of(made, lambda name: mirror.load(name, mirror.folder / f"{name}.nc", **options.get(name, {})))


def separations(driver, partner, match, **parts):
    return {
        "from": driver,
        "time": [*DAY],
        "halo": "exchange",
        "join": {"p": {"dataset": partner, **match}},
        "group": {"degrees": 2},
        "compute": {
            "north": "sum(abs(p.lat - lat))",
            "east": f"sum(p.lon * {driver}.lon)",
            "minutes": f"max(abs(p.time - {driver}.time) * 1440)",
            "partners": "count(p.time)",
            "values": "count(p.v + p.lat)",
        },
    } | parts


CELL, NEAREST = {"match": "cell", "within": "30m"}, {"match": "nearest", "km": 40, "within": "30m"}


def test_every_match_of_one_partner_gives_its_position_and_time(mirror):
    drivers = "coarse", "curved", "ship"
    jobs = [separations(driver, "fine", CELL) for driver in drivers]
    jobs += [separations(driver, partner, NEAREST) for driver in drivers for partner in ("fine", "later", "satellite")]
    jobs += [
        separations("curved", "later", CELL),
        separations("fine", "fine", {"match": "offset", "rows": 1, "columns": -2}),
        separations("coarse", "fine", CELL, group={"grid": "fine", "regrid": "bilinear"}),
        separations("coarse", "fine", CELL, where="p.lat > lat", group={"degrees": 1, "time": "day"}),
        separations("coarse", "fine", CELL, running={"r": {"start": 0, "next": "r + p.lat"}}, where="r > 0"),
    ]
    stage = {"from": "fine", "time": [*DAY], "group": {"degrees": 1, "time": "hour"}, "compute": {"v": "max(fine.v)"}}
    jobs += [separations("ship", "stage", match, **{"with": {"stage": stage}}) for match in (CELL, NEAREST)]
    for report in mirror.check_all(jobs):
        found = report["expected"].values
        assert np.nanmax(found["north"]) > 0 or np.nanmax(found["minutes"]) > 0, report
        assert found["partners"].sum() >= found["values"].sum() > 0, report


def test_a_job_may_read_nothing_else_of_the_partner(mirror):
    alone = {"compute": {"north": "mean(p.lat - lat)"}, "group": {}}
    for partner, match in ("fine", CELL), ("fine", NEAREST), ("satellite", NEAREST), ("fixed", {"match": "cell"}):
        assert np.isfinite(mirror.check(separations("ship", partner, match, **alone))["expected"].values["north"])


def test_a_variable_of_such_a_name_keeps_its_meaning(mirror):
    job = separations("coarse", "named", CELL, compute={"least": "min(p.lat)"}, group={})
    assert mirror.check(job)["expected"].values["least"] == 100


def test_many_partners_or_a_timeless_one_are_refused(mirror):
    radius = NEAREST | {"match": "radius", "reduce": "mean"}
    assert "many partners" in mirror.refuses(separations("ship", "satellite", radius))
    assert "timeless" in mirror.refuses(separations("ship", "fixed", {"match": "cell"}))
