"""Steps with long time bounds are stored apart from short ones. A join must see each of both kinds once."""

import numpy as np
import pytest

from harness.files import write_grid, write_swath
from harness.mirror import each_of

pytestmark = pytest.mark.usefixtures("one_jvm")
TILE_SIZE = "base"  # The tests aim at the edges of its buckets.

DAYS = [  # time, start and end
    (0.5, 0, 1),
    (3.5, 2, 6),  # over the edge of a bucket
    (6, 0, 12),  # the longest that stays in buckets
    (7, 0, 12.001),
    (15, 0, 31),
    (31, 31, 60),
    (70, 50, 51),  # short bounds, far from their step
    (-2000, -7000, 4000),
    (20, 20, 20),
]


def product(path, random, days):
    hours = np.array(days, float) * 24
    x = random.random((len(days), 12, 18))
    return write_grid(
        path, np.arange(-27.5, 30, 5), np.arange(-42.5, 45, 5), hours[:, 0], {"x": x}, bounds=hours[:, 1:]
    )


def joined(driver, **join):
    return {
        "from": driver,
        "join": {"p": {"dataset": "mixed", "within": "bounds", **join}},
        "time": ["2015-12-01", "2016-04-01"],
        "group": {"degrees": 30, "time": "day"},
        "compute": {"x": "sum(p.x)", "n": "count(p.x)"},
    }


def test_steps_of_mixed_lengths_are_each_seen_once(mirror, tmp_path, random):
    days = np.concatenate([random.uniform(-3, 75, 600), np.repeat([0, 1, 12, 12.0005, 31, 50.5, 60], 20)])
    lat, lon = random.uniform(-35, 35, days.size), random.uniform(-50, 50, days.size)
    mirror.load("track", write_swath(tmp_path / "track.nc", lat, lon, days * 24, {"x": days}))
    first = mirror.load("mixed", product(tmp_path / "a.nc", random, DAYS))
    mirror.ingest("mixed", product(tmp_path / "b.nc", random, [(15, 14, 16), (0.5, -20, 40)]))
    mirror.delete("mixed", time=("2016-02-01", "2016-02-02"))

    local = [
        joined("track", match="cell"),
        joined("track", match="trixel", level=0, reduce="sum"),
        joined("track", match="trixel", level=3, reduce="count"),
        joined("track", match="trixel", level=1, reduce="count", within="1h"),
        joined("mixed", match="trixel", level=1, reduce="count", within="1h"),
    ]
    far = [
        joined("track", match="nearest", km=600),
        joined("track", match="radius", km=900, reduce="count"),
        joined("track", match="radius", km=900, reduce="count", within="2d"),
        joined("mixed", match="window", rows=1, columns=1, reduce="sum"),
    ]
    exchanged = [job | {"halo": "exchange"} for job in far]
    each_of([first, None], lambda snapshot: mirror.check_all(local + exchanged, snapshot=snapshot))

    mirror.alter("mixed", halo_km=900, halo_time="2d")
    mirror.ingest("mixed", product(tmp_path / "c.nc", random, [(45, 31, 60), (46, 45, 47)]))
    for report in mirror.check_all(far):
        assert report["bytes"]["cross_site"]["halo"] == report["bytes"]["within_site"]["halo"] == 0


def test_a_long_step_has_tiles_only_at_its_own_time(mirror, tmp_path, random):
    mirror.load("normal", product(tmp_path / "a.nc", random, [(0.5, -5000, 5000)]))
    job = {"from": "normal", "time": ["2000-01-01", "2030-01-01"], "compute": {"x": "sum(normal.x)"}}
    assert 0 < mirror.cluster.json("explain", mirror.write(job))["tiles"] <= 128
    assert mirror.check(job)["cells_scanned"] == 12 * 18


def test_decades_of_months_take_a_merger_more_than_one_wave(mirror, tmp_path, random):
    starts = np.arange(160) * 30 * 24
    lat, lon, x = np.arange(-85, 90, 10), np.arange(5, 360, 10), random.random((160, 18, 36))
    bounds = np.add.outer(starts, [0, 30 * 24])
    mirror.load("months", write_grid(tmp_path / "a.nc", lat, lon, starts + 12, {"x": x}, bounds=bounds))
    job = {"from": "months", "time": ["2016-01-01", "2030-01-01"]}
    job["compute"] = {"x": "sum(months.x)", "median": "quantile(months.x, 0.5)"}
    assert mirror.cluster.json("explain", mirror.write(job))["tiles"] > 16_384
    assert mirror.check(job)["cells_scanned"] == x.size
