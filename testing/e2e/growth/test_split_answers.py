"""No answer depends on how tiles are split: in space, in time, again and again, and unlike their neighbours."""

import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timedelta
from random import Random

import numpy as np
import pytest
import xarray as xr

from harness.cluster import concurrently
from harness.fields import random_fields
from harness.files import write_grid
from harness.mirror import each_of
from harness.random_jobs import assert_telling, random_jobs
from harness.world import World
from trixel_reference.geometry.htm import trixel_ids
from trixel_reference.geometry.sphere import Positions, microdegrees, wrap

ALWAYS = ["2015-12-01", "2016-04-01"]
# In hours since 2016: the buckets that hold the world's midnights, and the hours of each that are crowded.
BUCKETS = {(-24, 72): (-2, 2), (1320, 1416): (1414, 1416), (1416, 1512): (1439, 1441)}
# Levels and parts. A half or a quarter of a bucket ends at a midnight.
BROAD = [(1, 1), (0, 4), (1, 2), (0, 3)]
DEEP = [[(2, 1), (3, 1)], [(0, 24), (2, 1)], [(4, 1)], [(1, 8), (1, 3)], [(3, 1), (0, 7)]]
# Many of these cells are exactly on inner trixel edges. Their owner is the system's choice, but always the same one.
ON_EDGES = {
    "from": "lattice",
    "join": {f"p{n}": {"dataset": "lattice", "match": "trixel", "level": n, "reduce": "sum"} for n in (2, 3, 5, 7)},
    "time": ALWAYS,
    "group": {"trixel": 8},
    "compute": {"n": "count(lat)"} | {f"x{n}": f"sum(p{n}.packed)" for n in (2, 3, 5, 7)},
}


@dataclass
class History:
    world: World
    unsplit_version: int
    unsplit_tiles: int
    unsplit_edges: xr.Dataset
    runs_meanwhile: list


@pytest.fixture(scope="module")
def cluster_options():
    """With three nodes a site, a child's holders differ from its parent's."""
    return {"sites": 2, "nodes_per_site": 3}


def joined(driver, partner, **join):
    compute = {"x": "sum(p.wide)", "n": "count(p.packed)", "median": f"quantile({driver}.packed, 0.5)"}
    return {"from": driver, "join": {"p": {"dataset": partner, **join}}, "time": ALWAYS, "compute": compute}


def by_degrees(job):
    """Without the quantile, whose candidates count as raw bytes."""
    compute = {name: entry for name, entry in job["compute"].items() if name != "median"}
    return job | {"compute": compute, "group": {"degrees": 10, "time": "hour_of_day"}}


def assert_no_cells_moved(reports):
    for report in reports:
        moved = [report["bytes"][way][kind] for way in ("cross_site", "within_site") for kind in ("raw", "halo")]
        assert not any(moved), f"{report['bytes']}\n{report['job_file'].read_text()}"


def bounded_product(path, random):
    """Bounds that are short, that span many parts of a bucket, and that are long."""
    steps = np.array([(0.5, -3, 2), (30, -40, 200), (700, -100, 1430), (1400, 1300, 1441), (1450, 1416, 1465)])
    fields = random_fields(random, (len(steps), 29, 40))
    return write_grid(
        path, np.arange(-86.3, 87, 6), np.arange(-178.3, 180, 9), steps[:, 0], fields, bounds=steps[:, 1:]
    )


def split(cluster, hours, division, **place):
    times = [(datetime(2016, 1, 1) + timedelta(hours=hour)).isoformat() for hour in hours]
    where = [f"--{name}={value}" for name, value in place.items()]
    assert cluster.json("split", *where, "--time", *times, levels=division[0], parts=division[1])["split"]


def split_at_random(cluster, world):
    random = Random(world.seed)
    roots = random.sample([(bucket, root) for bucket in BUCKETS for root in range(8, 16)], 12)
    broad = [(bucket, random.choice(BROAD), root) for bucket, root in roots]
    concurrently(lambda each: split(cluster, each[0], each[1], trixel=each[2]), broad)

    # One chain of splits in each base tile at most, so that none gets in another's way.
    chains = {}
    for lat, lon in world.spots.tolist() * 2:
        lat, lon = min(90, max(-90, lat + random.choice([0, 0.1, -0.1]))), lon + random.choice([0, 0.1, -0.1])
        base = trixel_ids(Positions(microdegrees(np.array([lat])), wrap(microdegrees(np.array([lon])))), 2)[0]
        chains[base, random.choice(list(BUCKETS.values()))] = (f"{lat},{lon}", random.choice(DEEP))

    def deepen(key):
        position, divisions = chains[key]
        for division in divisions:
            split(cluster, key[1], division, at=position)

    concurrently(deepen, chains)


def count_tiles(mirror):
    return mirror.cluster.json("explain", mirror.write(joined("even", "even", match="cell")))["tiles"]


def answer_on_edges(mirror, **options):
    answer = xr.load_dataset(mirror.run(ON_EDGES, **options)["output"])
    return answer.isel(trixel=answer.n > 0)


@pytest.fixture(scope="module")
def history(mirror, seed):
    """Loads a world, widens one halo, and splits tiles while jobs run and granules are replaced."""
    world = World(seed + 2000, mirror.folder).with_grids().with_swaths().load(mirror)
    mirror.load("product", bounded_product(mirror.folder / "product.nc", world.random))
    mirror.alter("mosaic", halo_km=300, halo_time="3h")
    before = mirror.reference.version, count_tiles(mirror), answer_on_edges(mirror)
    granules = World(seed + 2001, mirror.folder / "later").with_swaths().sources["ship"].files
    jobs = [
        joined("orbit", "ship", match="radius", km=200, within="2h", reduce="sum") | {"halo": "exchange"},
        joined("even", "ship", match="trixel", level=1, within="1h", reduce="sum"),
    ]
    done = threading.Event()

    def repeat(action):
        results = [action(0)]
        while not done.is_set():
            results.append(action(len(results)))
        return results

    with ThreadPoolExecutor(2) as pool:
        ingests = pool.submit(repeat, lambda number: mirror.ingest("ship", granules[number % len(granules)]))
        runs = pool.submit(repeat, lambda number: mirror.run(jobs[number % len(jobs)]))
        try:
            split_at_random(mirror.cluster, world)
        finally:
            done.set()
    ingests.result()
    mirror.cluster.await_full_replication()
    return History(world, *before, runs.result())


def test_jobs_that_ran_across_the_splits(mirror, history):
    assert count_tiles(mirror) > 2 * history.unsplit_tiles
    each_of(history.runs_meanwhile, mirror.verify)


def test_random_jobs_now_and_at_a_version_from_before(mirror, history, job_count):
    jobs = random_jobs(history.world, mirror.reference, job_count)
    snapshots = [history.unsplit_version if number % 3 == 0 else None for number in range(len(jobs))]
    reports = each_of(zip(jobs, snapshots, strict=True), lambda case: mirror.check(case[0], snapshot=case[1]))
    assert_telling(reports)


def test_cells_on_edges_keep_their_owners(mirror, history):
    xr.testing.assert_equal(answer_on_edges(mirror), history.unsplit_edges)


def test_no_cell_moves_for_a_join_within_the_halo(mirror, history):
    jobs = [
        joined("orbit", "nodes", match="cell", within="1d"),
        joined("pacific", "land", match="cell"),
        joined("orbit", "product", match="cell", within="bounds"),
        joined("arctic", "orbit", match="nearest", km=150, within="2h"),
        joined("orbit", "stations", match="nearest", km=80),
        joined("orbit", "ship", match="radius", km=60, within="1h", reduce="sum"),
        joined("orbit", "mosaic", match="radius", km=300, within="3h", reduce="sum"),
        joined("even", "even", match="window", rows=1, columns=1, within="3h", reduce="sum"),
        joined("pacific", "pacific", match="offset", rows=-3, columns=2),
    ]
    assert_no_cells_moved(mirror.check_all(map(by_degrees, jobs)))


@pytest.mark.parametrize(("partner", "within"), [("ship", "1h"), ("land", "0s"), ("product", "bounds")])
def test_a_joins_trixel_may_be_larger_than_one_tile_and_smaller_than_the_next(mirror, history, partner, within):
    join = {"dataset": partner, "match": "trixel", "reduce": "sum", "within": within}
    job = joined("orbit", partner) | {
        "join": {f"p{level}": join | {"level": level} for level in range(1, 8)},
        "compute": {f"x{level}": f"sum(p{level}.wide)" for level in range(1, 8)},
    }
    assert_no_cells_moved([mirror.check(by_degrees(job))])


def test_reaching_past_the_halo_by_exchange_and_then_by_widening(mirror, history):
    jobs = [
        by_degrees(joined("orbit", "lattice", match="radius", km=250, within="2h", reduce="sum")),
        by_degrees(joined("orbit", "product", match="radius", km=700, within="bounds", reduce="sum")),
        by_degrees(joined("orbit", "product", match="nearest", km=700, within="2d")),
    ]
    exchanged = mirror.check_all([job | {"halo": "exchange"} for job in jobs])
    assert exchanged[0]["bytes"]["within_site"]["halo"] > 0
    mirror.alter("lattice", halo_km=250, halo_time="2h")
    mirror.alter("product", halo_km=700, halo_time="2d")
    assert_no_cells_moved(mirror.check_all(jobs))


def test_ingests_after_the_splits(mirror, history, seed):
    later = World(seed + 2002, mirror.folder / "last").with_grids().with_swaths().sources
    concurrently(
        lambda name: mirror.ingest(name, *later[name].files, replace=True), ["orbit", "even", "pacific", "land"]
    )
    mirror.ingest("product", bounded_product(mirror.folder / "product-2.nc", history.world.random))
    jobs = [
        joined("orbit", "even", match="radius", km=800, within="3h", reduce="sum"),
        joined("pacific", "orbit", match="nearest", km=150, within="2h"),
        joined("even", "product", match="cell", within="bounds"),
        joined("even", "land", match="cell"),
    ]
    assert_no_cells_moved(mirror.check_all(map(by_degrees, jobs)))


def test_a_coarse_join_by_bounds_finds_steps_in_leaves_of_other_times(mirror):
    """The driving cells are in a bucket's last hours. One step is dated earlier in it, and one in the next bucket."""
    lat, lon, end = np.arange(-85, 90, 10), np.arange(-175, 180, 10), 9672

    def load(name, hours, **layout):
        ones = {"v": np.ones((len(hours), len(lat), len(lon)))}
        mirror.load(name, write_grid(mirror.folder / f"{name}.nc", lat, lon, hours, ones, **layout))

    load("evening", [end - 3])
    load("sums", [end - 18, end], bounds=[[end - 24, end]] * 2)
    split(mirror.cluster, (end - 1, end), (0, 8), at="25,-80")
    split(mirror.cluster, (end, end + 1), (1, 1), at="25,-80")
    join = {"sums": {"match": "trixel", "level": 0, "within": "bounds", "reduce": "sum"}}
    mirror.check(
        {"from": "evening", "join": join, "time": ["2017-01-01", "2018-01-01"], "compute": {"x": "sum(sums.v)"}}
    )
