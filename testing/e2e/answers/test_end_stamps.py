"""A mean that is stamped with the end of its bounds belongs to the time before that stamp."""

import numpy as np
import pytest

from harness.files import Stored, write_grid

pytestmark = pytest.mark.usefixtures("one_jvm")
TILE_SIZE = "base"  # The tests aim at the edges of its buckets.

LAT, LON = np.arange(-25, 30, 10), np.arange(-35, 40, 10)
MEAN, POINT = {"cell_methods": "time: mean"}, {"cell_methods": "time: point"}
MONTHS = {"time": ["2016-01-01", "2016-04-01"], "group": {"time": "month"}}


def steps(path, edges, stamps, values, *, curvilinear=False, calendar="standard", **variables):
    """Steps between edges, in hours, each with one value. The variables differ only in their attributes."""
    lat, lon = np.meshgrid(LAT, LON, indexing="ij")
    x = np.multiply.outer(np.array(values, float), np.ones(lat.shape))
    return write_grid(
        path,
        *((lat + lon / 10, lon + lat / 10) if curvilinear else (LAT, LON)),
        stamps,
        {name: Stored(x, attributes) for name, attributes in variables.items()},
        bounds=np.column_stack([edges[:-1], edges[1:]]),
        calendar=calendar,
    )


def values(mirror, job):
    return mirror.check(job)["expected"].values["x"]


def test_januarys_mean_is_in_january_and_an_instant_stays(mirror, tmp_path):
    edges = np.array([0, 31, 59, 90]) * 24
    kinds = {"mean": MEAN, "most": {"cell_methods": "time: maximum"}, "now": POINT, "plain": {}}
    mirror.load("cam", steps(tmp_path / "cam.nc", edges, edges[1:], [271, 274, 280], calendar="noleap", **kinds))
    job = MONTHS | {"from": "cam"}
    for name in kinds:
        right = [271, 274, 280] if name in ("mean", "most") else [np.nan, 271, 274]
        np.testing.assert_array_equal(values(mirror, job | {"compute": {"x": f"mean(cam.{name})"}}), right)

    both = job | {"compute": {"x": "mean(cam.mean - cam.now)"}}
    assert "self-join" in mirror.refuses(both)
    remedy = {"join": {"at": {"dataset": "cam", "match": "cell"}}, "compute": {"x": "mean(cam.mean - at.now)"}}
    assert values(mirror, job | remedy).tolist() == [0, 0, 0]
    assert values(mirror, both | {"time": ["2016-01-01", "2017-01-01"], "group": {"time": "year"}}) == 0


def test_only_the_steps_that_are_stamped_at_their_end_move(mirror, tmp_path):
    edges, stamps = [0, 0, 24, 72, 96, 120], [0, 24, 48, 72, 120]
    mirror.load("uneven", steps(tmp_path / "a.nc", edges, stamps, [1, 2, 4, 8, 16], v=MEAN))
    job = {"from": "uneven", "time": ["2016-01-01", "2016-01-06"], "group": {"time": "day"}}
    totals = values(mirror, job | {"compute": {"x": f"sum(uneven.v) / {LAT.size * LON.size}"}})
    np.testing.assert_array_equal(totals, [3, np.nan, 4, 8, 16])


@pytest.fixture(scope="module")
def days(mirror):
    """Each way of stamping a day falls once just before the edge of a bucket, and a long step follows."""
    edges = np.array([*range(17), 60]) * 24
    stamps = edges[:-1] + [*np.repeat([0, 12, 24 - 1 / 3_600_000, 24], 4), 500]
    mirror.load("days", steps(mirror.folder / "days.nc", edges, stamps, range(17), v=MEAN), halo_time="0s")


@pytest.mark.usefixtures("days")
@pytest.mark.parametrize("curvilinear", [False, True])
def test_a_join_by_bounds_meets_the_day_that_a_step_ends(mirror, tmp_path, curvilinear):
    name, edges = f"halves_{curvilinear}", np.arange(0, 20 * 24 + 1, 12)
    own_days = np.minimum(edges[:-1] // 24, 16)
    mirror.load(name, steps(tmp_path / "a.nc", edges, edges[1:], own_days, curvilinear=curvilinear, v=MEAN))
    if curvilinear:
        # Now tiles begin at every midnight too.
        split = mirror.cluster.json("split", "--at=5,5", "--time", "2016-01-01", "2016-01-17", levels=1, parts=4)
        assert split["split"]
    job = {
        "from": name,
        "time": ["2016-01-01", "2016-01-21"],
        "halo": "exchange",
        "group": {"time": "day"},
        "compute": {"x": f"sum({name}.v == days.v)", "total": "sum(days.v)"},
    }
    matches = [
        {"match": "cell"},
        {"match": "nearest", "km": 900},
        {"match": "radius", "km": 1500, "reduce": "mean"},
        {"match": "trixel", "level": 0, "reduce": "mean"},
    ]
    for report in mirror.check_all([job | {"join": {"days": match | {"within": "bounds"}}} for match in matches]):
        assert report["expected"].values["x"].tolist() == [2 * LAT.size * LON.size] * 20
    others = [{"match": "radius", "km": 1500, "reduce": "count", "within": "bounds"}, {"match": "cell"}]
    mirror.check_all([job | {"join": {"days": join}} for join in others])


@pytest.mark.parametrize("year", [2016, 2020, 2024, 2028])
def test_a_noleap_28_february_stays_in_a_leap_year(mirror, tmp_path, year):
    """In these years, buckets begin on each of the days around it."""
    name, day = f"noleap{year}", np.arange(56, 62)
    edges = ((year - 2016) * 365 + day) * 24
    mirror.load(name, steps(tmp_path / "a.nc", edges, edges[1:], day[:-1], calendar="noleap", v=MEAN))
    real = ((np.datetime64(f"{year}-01-01") - np.datetime64("2016-01-01")).astype(int) + np.arange(56, 63)) * 24
    mirror.load(f"real{year}", steps(tmp_path / "b.nc", real, real[:-1] + 12, [26, 27, 28, 29, 1, 2], v=MEAN))
    job = {"from": name, "time": [f"{year}-02-27", f"{year}-03-02"], "group": {"time": "day"}}
    means = job | {"compute": {"x": f"mean({name}.v)"}}
    np.testing.assert_array_equal(values(mirror, means), [57, 58, np.nan, 59])
    np.testing.assert_array_equal(values(mirror, means | {"time": [f"{year}-02-28", f"{year}-02-29"]}), [58])
    np.testing.assert_array_equal(values(mirror, means | {"time": [f"{year}-02-29", f"{year}-03-02"]}), [np.nan, 59])
    for match in ({"match": "cell"}, {"match": "trixel", "level": 0, "reduce": "mean"}):
        join = {"real": {"dataset": f"real{year}", "within": "bounds", "halo": "exchange"} | match}
        days = values(mirror, job | {"join": join, "compute": {"x": "mean(real.v)"}})
        np.testing.assert_array_equal(days, [27, 28, np.nan, 1])
