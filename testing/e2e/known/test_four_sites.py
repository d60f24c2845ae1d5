"""With more than three sites, none holds every tile. Every job must work all the same."""

import numpy as np

from harness.files import write_grid, write_swath
from harness.known import known_bug, load, promise, total_of, write_globe


def write_track(path, cells):
    random = np.random.default_rng(0)
    places = random.uniform(-80, 80, cells), random.uniform(-180, 180, cells)
    return write_swath(path, *places, np.linspace(0, 23, cells), {"v": random.random(cells)})


@known_bug("B39")
def test_a_coarse_trixel_join_of_two_tracks_works_at_four_sites(federation, tmp_path):
    mirror = federation(4, 1)
    load(mirror.cluster, "track", write_track(tmp_path / "track.nc", 2000))
    mirror.cluster.await_full_replication()
    near = {"dataset": "track", "match": "trixel", "level": 0, "within": "30m", "reduce": "max"}
    job = total_of("near") | {"from": "track", "join": {"near": near}}

    outcome = mirror.cluster.call("run", mirror.write(job), "-o", tmp_path / "out.nc")
    promise(outcome.status == 0, outcome)


@known_bug("B341")
def test_running_values_beside_a_stage_work_at_each_of_four_sites(federation, tmp_path):
    mirror = federation(4, 1)
    values = {"v": np.ones((366, 2, 2))}
    load(mirror.cluster, "obs", write_grid(tmp_path / "obs.nc", [50, 50.5], [10, 10.5], 24 * np.arange(366), values))
    mirror.cluster.await_full_replication()
    job = total_of("obs") | {
        "time": ["2016-08-04", "2016-08-05"],
        "running": {"n": {"start": 0, "next": "n + year.total"}},
    }
    job |= {"with": {"year": total_of("obs", "2017-01-01") | {"group": {"grid": "obs"}}}}
    job |= {"join": {"year": {"match": "cell"}}, "compute": {"n": "max(n)"}}

    for site in mirror.cluster.sites():
        outcome = mirror.cluster.call("run", mirror.write(job), "-o", tmp_path / "out.nc", timeout="15s", site=site)
        promise(outcome.status == 0, outcome)


@known_bug("B342")
def test_running_values_work_where_no_site_holds_every_tile(federation, tmp_path):
    mirror = federation(4, 1)
    load(mirror.cluster, "rain", write_globe(tmp_path / "rain.nc", 10, range(0, 720, 24)))
    job = total_of("rain", "2016-02-01") | {"running": {"n": {"start": 0, "next": "n + rain.v"}}}

    outcome = mirror.cluster.call("run", mirror.write(job | {"compute": {"n": "max(n)"}}), "-o", tmp_path / "out.nc")
    promise(outcome.status == 0, outcome)
