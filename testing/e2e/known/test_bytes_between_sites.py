"""A job that fails over sends no cells to another site, counts what it does send, and keeps to its limit."""

import json

import numpy as np

from harness.bare import BareClient, client, error_code, grpc, new_id
from harness.cluster import eventually
from harness.files import write_swath
from harness.known import known_bug, load, promise, total_of, within, write_globe


def on_links(cluster):
    return sum(link["bytes"] for link in json.loads((cluster.folder / "links.json").read_text())["links"])


def leave_one_node_at_a_site(mirror):
    """Returns that node, which now knows that it lacks holders for a third of the tiles."""
    cluster = mirror.cluster
    last, *lost = cluster.names(cluster.sites()[0])
    cluster.await_full_replication()
    cluster.kill(*lost)
    mirror.run(total_of("rain"), node=last)
    return last


@known_bug("B38")
def test_a_submitted_job_that_fails_over_keeps_to_the_limit(federation, tmp_path):
    limit = 2_000_000
    mirror = federation(2, 3, round_trip_ms=10, max_cross_site_bytes=limit, no_compaction=True)
    cluster = mirror.cluster
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 1, range(0, 48 * 24, 24), np.float64))
    last, *lost = cluster.names(cluster.sites()[0])

    around = {"dataset": "rain", "match": "window", "rows": 1, "columns": 1, "within": "12d", "reduce": "mean"}
    job = total_of("around", "2016-03-01") | {"from": "rain", "join": {"around": around}, "halo": "exchange"}
    with BareClient(cluster, last) as bare:

        def submit_as_holders_fail():
            """A node that has noticed their loss already refuses the job, rightly. Then this is done again."""
            cluster.thaw(*lost)
            cluster.await_full_replication()
            cluster.freeze(*lost)
            request = client.SubmitRequest(id=new_id(), text=json.dumps(job), detached=True, timeout_millis=60_000)
            try:
                return bare.clients.Submit(request)
            except grpc.RpcError as error:
                assert error_code(error) == "LIMIT_EXCEEDED", error

        submitted = eventually(submit_as_holders_fail, "the job is confirmed")
    before = on_links(cluster)
    cluster.kill(*lost)
    has_passed = within(120, lambda: on_links(cluster) - before > 5 * limit)
    promise(not has_passed, f"{on_links(cluster) - before} bytes have crossed, under a limit of {limit}")

    cluster.start(*lost)
    cluster.await_full_replication()
    outcome = cluster.call("result", submitted.job, "-o", tmp_path / "out.nc", node=last)
    promise(outcome.status == 0, outcome)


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


@known_bug("B40", strict=False)
def test_the_counters_include_the_replies_of_cancelled_scans(federation, tmp_path):
    """Not strict: it takes replies that are on their way just as a chunk is halved."""
    mirror = federation(2, 3, round_trip_ms=80, wan_mbit=200, heap="1g")
    cluster = mirror.cluster
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 0.5, range(0, 8 * 24, 24)))
    last = leave_one_node_at_a_site(mirror)

    compute = {"a": "std(rain.v)", "b": "std(rain.v * rain.v)", "c": "mean(rain.v, lat)"}
    job = total_of("rain", "2016-01-09") | {"group": {"trixel": 12, "time": "day"}, "compute": compute}
    before = on_links(cluster)
    counted = sum(mirror.run(job, node=last)["bytes"]["cross_site"].values())
    carried = on_links(cluster) - before
    promise(carried <= 1.1 * counted + 500_000, f"the counters say {counted} bytes, and the links {carried}")
