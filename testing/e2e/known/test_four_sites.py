"""With more than three sites, none holds every tile. Every job must work all the same."""

import numpy as np

from harness.files import write_swath
from harness.known import known_bug, load, promise, total_of


@known_bug("B39")
def test_a_coarse_trixel_join_of_two_tracks_works_at_four_sites(federation, tmp_path):
    mirror = federation(4, 1)
    random, cells = np.random.default_rng(0), 2000
    places = random.uniform(-80, 80, cells), random.uniform(-180, 180, cells)
    track = write_swath(tmp_path / "track.nc", *places, np.linspace(0, 23, cells), {"v": random.random(cells)})
    load(mirror.cluster, "track", track)
    mirror.cluster.await_full_replication()
    near = {"dataset": "track", "match": "trixel", "level": 0, "within": "30m", "reduce": "max"}
    job = total_of("near") | {"from": "track", "join": {"near": near}}

    outcome = mirror.cluster.call("run", mirror.write(job), "-o", tmp_path / "out.nc")
    promise(outcome.status == 0, outcome)
