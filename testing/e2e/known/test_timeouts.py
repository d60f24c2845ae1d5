"""`--timeout` bounds the time spent waiting without progress."""

import numpy as np

from harness.files import write_grid
from harness.known import call_for, known_bug, load, promise, total_of, write_globe


@known_bug("B36")
def test_a_job_that_waits_for_merge_memory_ends_or_times_out(federation, tmp_path):
    mirror = federation(1, 1, heap="1g")
    cluster = mirror.cluster
    axis = np.arange(2000) / 10_000
    fine = write_grid(tmp_path / "fine.nc", 10 + axis, 20 + axis, [0], {"v": np.ones((1, 2000, 2000), np.float32)})
    load(cluster, "fine", fine, halo_km=50)
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 1))

    def daily_map(driver, variable, **more):
        compute = {"mean": f"mean({variable})", "samples": f"count({variable})"}
        job = {"from": driver, "time": ["2016-01-01", "2016-01-05"], "group": {"degrees": 1, "time": "day"}}
        return mirror.write(job | {"compute": compute} | more)

    # A mistyped radius, with which each would run for days.
    endless = daily_map(
        "fine", "near.v", join={"near": {"dataset": "fine", "match": "radius", "km": 50, "reduce": "mean"}}
    )
    for _ in range(8):
        cluster.call("submit", endless, env={"TRIXEL_USER": "first"}).succeeded()
    # They may take a moment to fill the memory.
    for _ in range(5):
        outcome = call_for(
            30, cluster, "run", daily_map("rain", "rain.v"), "-o", tmp_path / "out.nc", "--timeout", "5s"
        )
        promise(outcome.status is not None, outcome)


@known_bug("B37")
def test_frozen_mergers_do_not_stretch_the_timeout_of_a_result(federation, tmp_path):
    mirror = federation(2, 5)
    cluster = mirror.cluster
    there, here = cluster.sites()
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
    job = cluster.json("submit", mirror.write(total_of("rain")), site=there)["job"]
    cluster.await_full_replication()
    # A leader calls all nodes, and so might learn that they are frozen.
    last = next(node["name"] for node in cluster.status()["nodes"] if node["site"] == here and not node["leader"])

    cluster.kill(*(name for name in cluster.names(here) if name != last))
    cluster.freeze(*cluster.names(there))
    outcome = call_for(12, cluster, "result", job, "-o", tmp_path / "out.nc", "--timeout", "5s", node=last)
    promise(outcome.status is not None, outcome)
    outcome.failed(3)
