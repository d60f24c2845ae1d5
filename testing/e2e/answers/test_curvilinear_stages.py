"""Stages and saved results on a curvilinear grid, bit for bit."""

import numpy as np
import pytest

from harness.files import write_grid
from harness.saves import check_saved, save

pytestmark = pytest.mark.usefixtures("one_jvm", "sea")

ALWAYS = ["2015-12-01", "2016-04-01"]
PACIFIC = {"south": -10, "north": 90, "west": 170, "east": -150}


@pytest.fixture(scope="module")
def sea(mirror, seed):
    """It has several blocks and crosses the antimeridian. Some cells share a position, and one has none."""
    random, folder = np.random.default_rng(seed), mirror.folder
    y, x = np.mgrid[:70, :90]
    lat, lon = -30 + y + 3 * np.sin(x / 9), 150.0 + x + y / 3
    lat[9, 9], lon[9, 9], lat[20, 20], lat[69, 89] = lat[9, 10], lon[9, 10], np.nan, 90
    heights = np.where(random.random((4, 70, 90)) < 0.2, np.nan, random.normal(size=(4, 70, 90)).round(1))
    mirror.load("sea", write_grid(folder / "s.nc", lat, lon, [0, 1, 200, 900], {"h": heights}))
    mirror.load("floor", write_grid(folder / "d.nc", lat, lon, None, {"h": random.random((70, 90))}), timeless=True)
    axes = np.arange(-20, 30, 5), np.arange(160, 210, 5)
    mirror.load("air", write_grid(folder / "a.nc", *axes, [0, 900], {"t": random.random((2, 10, 10))}))


def means(period, **more):
    group = {"grid": "sea", "time": period}
    return {"from": "sea", "time": list(ALWAYS), "group": group, "compute": {"h": "mean(sea.h)"}} | more


def test_each_cell_meets_its_own_normal(mirror):
    mirror.check(
        means("year")
        | {"with": {"normal": means("month_of_year")}, "join": {"normal": {"match": "cell"}}}
        | {"select": {"normal": {"month_of_year": "month"}}, "compute": {"v": "std(sea.h - normal.h)"}}
    )


def test_a_stage_drives_with_its_empty_cells_too(mirror):
    compute = {"v": "sum(s.h)", "n": "count(lat)", "q": "quantile(s.h + lon, 0.3)"}
    jobs = [
        {"group": {"grid": "s"}, "compute": {"v": "slope(s.h * floor.h, time)"}, "join": {"floor": {"match": "cell"}}},
        {"group": {"degrees": 10, "time": "step"}, "compute": compute},
        {"group": {"trixel": 4}, "where": "s.h != 0", "compute": compute},
    ]
    mirror.check_all([{"with": {"s": means("month", region=PACIFIC)}, "from": "s"} | job for job in jobs])
    depth = {"from": "floor", "group": {"grid": "floor"}, "compute": {"h": "max(floor.h)"}}
    mirror.check({"with": {"s": depth}, "from": "s", "region": PACIFIC, "compute": compute})


@pytest.mark.parametrize(
    "match",
    [
        {"match": "nearest", "km": 300},
        {"match": "radius", "km": 900, "reduce": "mean"},
        {"match": "trixel", "level": 1, "reduce": "count"},
    ],
    ids=lambda match: match["match"],
)
def test_another_grid_finds_partners_in_a_stage(mirror, match):
    job = {"with": {"s": means("month")}, "from": "air", "time": ALWAYS, "join": {"s": match | {"within": "bounds"}}}
    mirror.check(job | {"group": {"grid": "air"}, "compute": {"v": "sum(air.t * s.h)"}})


@pytest.mark.parametrize("period", ["month", "month_of_year"])
def test_a_saved_result_keeps_the_very_positions(mirror, period):
    name = f"sea_{period}"
    save(mirror, name, means(period))
    check_saved(mirror, name, means(period))
    job = means("year") | {"group": {"grid": name}}
    assert mirror.run(job)["cells_scanned"] == 4 * (70 * 90 - 1)
