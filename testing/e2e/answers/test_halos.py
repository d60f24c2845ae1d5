"""Halos are never missing or stale, and a job that reaches past one is refused or pays for the exchange."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.files import write_grid, write_swath
from harness.mirror import each_of

ALWAYS = ["2015-12-01", "2016-04-01"]
BUCKET_EDGE = 72  # hours since 2016; a whole number of 4-day buckets since 1970
TILE_SIZE = "base"
ONE_DEGREE_KM = 111.19508


def track(path, *cells):
    lat, lon, hours, x = np.array(cells, float).T
    return write_swath(path, lat, lon, hours + BUCKET_EDGE, {"x": x})


def neighbours(driver, partner, **join):
    join = {"p": {"dataset": partner, "match": "radius", "reduce": "sum", "within": "1h", **join}}
    return {"from": driver, "join": join, "time": ALWAYS, "group": {"degrees": 2}, "compute": {"x": "sum(p.x)"}}


def total(report):
    return np.nansum(report["expected"].values["x"])


def globe(path, random, hours):
    x = random.random((len(hours), 36, 72))
    return write_grid(path, np.arange(-87.5, 90, 5), np.arange(2.5, 360, 5), np.add(hours, BUCKET_EDGE), {"x": x})


def test_a_tile_that_holds_only_halo_has_all_of_it(mirror, tmp_path):
    """Each driver is on the very edge of its tile and bucket, and each partner the whole halo beyond it."""
    drivers = [(0, 10, 0, 0), (0, -180, 0, 0), (90, 0, 0, 0), (-90, 0, 0, 0), (0, 90, 0, 0)]
    partners = [(-1, 10, -1, 1), (0, 179, -1, 2), (89, -135, -1, 4), (-89, 170, -1, 8), (0, 89, -1, 16)]
    too_far = [(-1.000001, 10, -1, 100), (0, 179, -1.000001, 100)]
    mirror.load("edge", track(tmp_path / "edge.nc", *drivers))
    mirror.load("beyond", track(tmp_path / "beyond.nc", *partners, *too_far), halo_km=ONE_DEGREE_KM)
    report = mirror.check(neighbours("edge", "beyond", km=ONE_DEGREE_KM))
    assert total(report) == 31
    assert report["bytes"]["cross_site"]["halo"] == report["bytes"]["within_site"]["halo"] == 0
    assert total(mirror.check(neighbours("edge", "beyond", km=111.195079))) == 0


def test_replacing_a_granule_changes_its_neighbours_at_the_new_version_only(mirror, tmp_path):
    mirror.load("shore", track(tmp_path / "shore.nc", (0.1, 0.1, 0, 0), (0.1, -179.9, 300, 0)))
    first = track(tmp_path / "1" / "pass.nc", (-0.1, -0.1, -0.5, 1), (0.2, 0.2, 0, 2))
    elsewhere = track(tmp_path / "2" / "pass.nc", (-0.1, 179.9, 300, 4), (50, 50, 300, 100))
    nowhere = track(tmp_path / "3" / "pass.nc", (99, 0, 0, 100), (np.nan, 0, 0, 100))
    totals = {
        mirror.load("passes", first, track(tmp_path / "other.nc", (-0.1, 0.1, -1, 8), (9, 9, 0, 0)), halo_km=50): 11,
        mirror.ingest("passes", elsewhere, replace=True): 12,
        mirror.delete("passes", granule="other.nc"): 4,
        mirror.delete("passes", granule="never-there.nc"): 4,
        mirror.ingest("passes", nowhere, replace=True): 0,
        mirror.ingest("passes", first): 3,
    }
    job = neighbours("shore", "passes", km=50)
    far = neighbours("shore", "passes", km=300, within="3h") | {"halo": "exchange"}
    assert each_of(totals, lambda version: total(mirror.check(job, snapshot=version))) == list(totals.values())
    each_of(totals, lambda version: mirror.check(far, snapshot=version))


def test_replacing_a_step_changes_its_neighbours_at_the_new_version_only(mirror, tmp_path, random):
    versions = [
        mirror.load("steps", globe(tmp_path / "a.nc", random, [-1, 0, 1]), halo_km=800),
        mirror.ingest("steps", globe(tmp_path / "b.nc", random, [-1])),
        mirror.delete("steps", time=("2016-01-03T23:00", "2016-01-04")),
    ]
    job = neighbours("steps", "steps", match="window", rows=1, columns=1) | {"time": ["2016-01-04", "2016-01-05"]}
    assert len(set(each_of(versions, lambda version: total(mirror.check(job, snapshot=version))))) == 3


@pytest.mark.parametrize(
    ("name", "join", "wider"),
    [
        ("by_km", {"km": 700}, {"halo_km": 700}),
        ("by_time", {"km": 10, "within": "5d"}, {"halo_time": "5d", "force": True}),
        ("by_window", {"match": "window", "rows": 1, "columns": 0}, {"halo_km": 555.975401}),
    ],
)
def test_reaching_too_far_is_refused_until_exchanged_or_widened(mirror, tmp_path, random, name, join, wider):
    before = mirror.load(name, globe(tmp_path / "a.nc", random, [-100, -2, 0]), halo_km=555.9754)
    mirror.ingest(name, globe(tmp_path / "b.nc", random, [0, 100]))
    job = neighbours(name, name, **join)
    message = mirror.refuses(job)
    assert "exchange" in message and "alter" in message
    mirror.check(job | {"halo": "exchange"})
    mirror.alter(name, **wider)
    report = mirror.check(job)
    assert report["bytes"]["cross_site"]["halo"] == report["bytes"]["within_site"]["halo"] == 0
    mirror.check(job, snapshot=before)


def test_many_small_tiles_far_from_a_widened_partner_are_scanned_once(mirror, tmp_path, random):
    """They have no stored supplement, so a lane takes further tiles while it loads one."""
    hours = np.arange(0, 2000, 96)
    mirror.load("all_over", globe(tmp_path / "a.nc", random, hours))
    mirror.load("at_one_place", track(tmp_path / "b.nc", *[(2.5, 2.5, hour, 1) for hour in hours[::2]]))
    mirror.alter("at_one_place", halo_km=100)
    report = mirror.check(neighbours("all_over", "at_one_place", km=100))
    assert total(report) == len(hours[::2])
    assert mirror.cluster.times_logged("for a tile twice") == 0


def test_it_is_the_partners_halo_that_counts(mirror, tmp_path):
    file = track(tmp_path / "a.nc", (0.1, 0.1, 0, 1), (-0.1, -0.1, 0, 2))
    mirror.load("broad", file, halo_km=100)
    mirror.load("narrow", file)
    mirror.check(neighbours("narrow", "broad", km=100))
    mirror.refuses(neighbours("broad", "narrow", km=0.000001))
    mirror.refuses(neighbours("narrow", "broad", km=100, within="3601s"))


def test_a_halo_never_narrows(mirror, tmp_path):
    mirror.load("kept", track(tmp_path / "a.nc", (0.1, 0.1, 0, 1), (-0.1, -0.1, -2, 2)), halo_km=100, halo_time="2h")
    mirror.cluster.call("dataset", "alter", "kept", halo_km=99).failed()
    mirror.cluster.call("dataset", "alter", "kept", halo_km=200, halo_time="1h").failed()
    assert total(mirror.check(neighbours("kept", "kept", km=100, within="2h"))) == 6
    mirror.refuses(neighbours("kept", "kept", km=101))


def test_widening_while_jobs_and_ingests_run(mirror, tmp_path, random):
    def granule(number):
        lat, lon = np.degrees(np.arcsin(random.uniform(-1, 1, 1500))), random.uniform(-180, 180, 1500)
        hours = BUCKET_EDGE + random.uniform(-3, 3, 1500)
        return write_swath(tmp_path / f"{number % 6}.nc", lat, lon, hours, {"x": random.random(1500)})

    def repeat(action):
        results = [action(0)]
        while not widened.is_set():
            results.append(action(len(results)))
        return results

    mirror.load("busy", granule(0), halo_km=100)
    narrow, wide = neighbours("busy", "busy", km=100), neighbours("busy", "busy", km=400, within="3h")
    widened = threading.Event()
    with ThreadPoolExecutor(3) as pool:
        ingests = pool.submit(repeat, lambda number: mirror.ingest("busy", granule(number + 1)))
        jobs = (narrow, wide | {"halo": "exchange"})
        runs = [pool.submit(repeat, lambda _, job=job: mirror.run(job)) for job in jobs]
        try:
            for km, time in [(200, "1h"), (300, "2h"), (400, "3h")]:
                mirror.alter("busy", halo_km=km, halo_time=time)
            first_wide = mirror.run(wide)
        finally:
            widened.set()
    each_of([first_wide, *runs[0].result(), *runs[1].result()], mirror.verify)
    each_of(ingests.result()[:8], lambda version: mirror.check(wide, snapshot=version))
    mirror.check(wide)
