"""Every geometry driving every other, through every match, with trixel and region groups and quantiles."""

import numpy as np
import pytest

from harness.files import write_grid, write_swath
from harness.random_jobs import MATCHES, assert_telling, random_jobs
from harness.world import World

pytestmark = pytest.mark.usefixtures("one_jvm")

ALWAYS = ["2015-12-01", "2016-04-01"]


@pytest.fixture(scope="module")
def world(mirror, seed):
    return World(seed, mirror.folder).with_grids().with_swaths().load(mirror)


@pytest.mark.parametrize("match", MATCHES)
def test_random_jobs(mirror, world, job_count, match):
    assert_telling(mirror.check_all(random_jobs(world, mirror.reference, job_count, matches=(match,))))


def test_random_jobs_with_mixed_matches(mirror, world, job_count):
    assert_telling(mirror.check_all(random_jobs(world, mirror.reference, job_count)))


def test_swaths_join_each_other_up_to_the_edge_of_their_halos(mirror, world):
    halos = {"orbit": (150, "2h"), "ship": (60, "1h"), "lattice": (100, "30m"), "mosaic": (120, "1h")}

    def job(driver):
        joins = {}
        for name, (km, within) in halos.items():
            joins[f"near_{name}"] = {"dataset": name, "match": "nearest", "km": km, "within": within}
            joins[f"all_{name}"] = joins[f"near_{name}"] | {"match": "radius", "reduce": "sum"}
        compute = {alias: f"sum({alias}.packed)" for alias in joins}
        return {"from": driver, "join": joins, "time": ALWAYS, "group": {"degrees": 2}, "compute": compute}

    assert_telling(mirror.check_all(map(job, halos)))


def test_nearest_breaks_each_kind_of_tie_across_tiles_and_buckets(mirror, tmp_path):
    """The driver is where four roots meet, at midnight. Each rival loses to the one before it by one rule."""
    rivals = [
        ("z", 0, 0.5, 1),
        ("z", 0, 1, 0),
        ("z", 1, 0, -0.5),
        ("z", -1, 0, 0.5),
        ("z", 0, -1, 0.5),
        ("a10", 0, 1, 0.5),
        ("a9", 0, 1, 0.5),
        ("a9", 0, 1, 0.5),
    ]
    midnight = 72  # since 2016, and also a whole number of 4-day buckets since 1970
    mirror.load("centre", write_swath(tmp_path / "centre.nc", [0, 50], [0, 50], [midnight] * 2, {"x": np.ones(2)}))
    for winner in range(len(rivals) - 1):
        files = []
        for granule in ("z", "a9", "a10"):
            cells = [(*cell, n) for n, (name, *cell) in enumerate(rivals) if name == granule and n >= winner]
            lat, lon, hours, number = np.array([(40, 40, 0, -1), (41, 41, 0, -1), *cells], float).T
            files.append(write_swath(tmp_path / f"{granule}.nc", lat, lon, hours + midnight, {"number": number}))
        mirror.ingest("rival", *files) if winner else mirror.load("rival", *files, halo_km=120)
        join = {"rival": {"match": "nearest", "km": 120, "within": "1h"}}
        report = mirror.check({"from": "centre", "join": join, "time": ALWAYS, "compute": {"n": "max(rival.number)"}})
        assert report["expected"].values["n"] == winner


def test_windows_wrap_once_and_stop_at_the_poles(mirror, tmp_path, random):
    lat, lon = [90, 60, 0, -90], [0, 90, 180, 270]
    mirror.load("tiny", write_grid(tmp_path / "tiny.nc", lat, lon, [0, 1], {"x": random.random((2, 4, 4))}))
    joins = [{"match": "window", "rows": n, "columns": n, "reduce": "sum", "within": "1h"} for n in (0, 1, 2, 9)]
    joins += [{"match": "offset", "rows": n, "columns": e} for n, e in [(0, 4), (1, -5), (-3, 2), (4, 0)]]
    job = {"from": "tiny", "time": ALWAYS, "halo": "exchange", "group": {"degrees": 30}, "compute": {"x": "sum(p.x)"}}
    mirror.check_all(job | {"join": {"p": {"dataset": "tiny", **join}}} for join in joins)


def test_quantiles_of_many_values(mirror, tmp_path, random):
    """Mostly ties in one variable, and values that differ only in their last bits in another."""
    shape = (6, 180, 360)
    rain = random.gamma(0.5, 4, shape).astype(np.float32) * (random.random(shape) < 0.13)
    close = (1 + random.integers(0, 5000, shape) * 2.0**-52) * random.choice([-1, 1], shape)
    lat, lon, hours = np.arange(-89.5, 90), np.arange(0.5, 360), np.arange(6) * 200
    mirror.load("many", write_grid(tmp_path / "many.nc", lat, lon, hours, {"rain": rain, "close": close}))
    quantiles = enumerate([0, 0.3, 0.5, 0.87, 0.999, 1])
    compute = {f"{name}{n}": f"quantile(many.{name}, {q})" for n, q in quantiles for name in ("rain", "close")}
    groups = [{"time": "year"}, {"degrees": 30, "time": "month"}, {"degrees": 2}]
    mirror.check_all({"from": "many", "time": ALWAYS, "group": group, "compute": compute} for group in groups)
