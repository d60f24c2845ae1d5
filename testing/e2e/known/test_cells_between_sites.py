"""A job that fails over sends no cells to another site, counts what it does send, and keeps to its limit."""

import numpy as np

from harness.files import write_swath
from harness.known import known_bug, load, promise, total_of, write_globe


def leave_one_node_at_a_site(mirror):
    """Returns that node, which now knows that it lacks holders for a third of the tiles."""
    cluster = mirror.cluster
    last, *lost = cluster.names(cluster.sites()[0])
    cluster.await_full_replication()
    cluster.kill(*lost)
    mirror.run(total_of("rain"), node=last)
    return last


@known_bug("B39")
def test_a_coarse_trixel_join_sends_no_single_cells(federation, tmp_path):
    mirror = federation(2, 3, round_trip_ms=10)
    cells = 200_000
    hours = np.linspace(0, 95, cells)
    turn = 2 * np.pi * hours / 1.67
    lat, lon = 81 * np.sin(turn), (np.degrees(turn) - 15 * hours) % 360 - 180
    values = {"v": np.random.default_rng(0).random(cells)}
    load(mirror.cluster, "track", write_swath(tmp_path / "track.nc", lat, lon, hours, values))
    load(mirror.cluster, "rain", write_globe(tmp_path / "rain.nc", 5, range(96)))
    last = leave_one_node_at_a_site(mirror)

    join = {"track": {"match": "trixel", "level": 0, "within": "30m", "reduce": "max"}}
    report = mirror.run(total_of("track", "2016-01-05") | {"from": "rain", "join": join}, node=last)
    counted = report["bytes"]["cross_site"]
    # Each cell that has no holder at the site takes eight bytes, and one is ample for sums.
    promise(counted["partial"] + counted["raw"] < cells // 3, f"for a result of one number: {counted}")
