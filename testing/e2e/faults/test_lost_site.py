"""The first promise: what was acknowledged survives a whole site and two more nodes, disks included."""

import time

import numpy as np

from harness.files import write_grid
from harness.weather import MAIN_JOB


def test_a_site_and_two_more_nodes_lost_right_after_an_acknowledgement(federation, weather):
    cluster = federation.cluster
    first, second, third = cluster.sites()
    # The two are site peers for some tiles, whose only copies are then at the third site.
    lost = cluster.names(first) + cluster.names(second)[:2]
    submitted = cluster.json("submit", federation.write(MAIN_JOB), site=first)

    federation.ingest("rain", weather.rain(day=1), site=first)
    cluster.wipe(*lost)

    report = federation.check(MAIN_JOB, site=second)
    assert report["cells_scanned"] == 48 * 90 * 180
    assert report["bytes"]["cross_site"]["partial"] > 0
    status = cluster.status()
    assert (status["nodes_up"], status["nodes_down"], status["fully_replicated"]) == (8, 7, False)

    output = federation.folder / "submitted.nc"
    fetched = cluster.json("result", submitted["job"], "-o", output, site=third)
    assert fetched["snapshot"] == submitted["snapshot"]
    federation.verify(fetched | {"job_file": federation.write(MAIN_JOB), "output": output})

    # Ingests go on, by handoff nodes. Once the nodes are back the federation must be ready for the same loss again.
    federation.ingest("rain", weather.rain(day=0))
    federation.check(MAIN_JOB)
    cluster.start(*lost)
    federation.check(MAIN_JOB, site=first)
    cluster.await_full_replication()
    cluster.wipe(*cluster.names(third), *cluster.names(second)[2:4])
    federation.check(MAIN_JOB)
    federation.check(MAIN_JOB, snapshot=report["snapshot"])


def test_what_was_ingested_while_a_site_was_down_survives_another_site_and_two_nodes(federation):
    """Some of it is then only in hinted copies. A month's step lies in timeless tiles too, which get them too."""
    cluster = federation.cluster
    first, second, third = cluster.sites()
    lat, lon = np.arange(-87.5, 90, 5), np.arange(-177.5, 180, 5)
    x = np.random.default_rng(0).random((1, lat.size, lon.size))
    month = write_grid(federation.folder / "month.nc", lat, lon, [360.0], {"x": x}, bounds=np.array([[0.0, 744.0]]))

    cluster.kill(*cluster.names(third))
    federation.load("monthly", month, site=first)
    time.sleep(5)  # Several sweeps, which must leave the handoff nodes' copies alone.
    cluster.wipe(*cluster.names(first), *cluster.names(second)[:2])
    cluster.start(*cluster.names(third))

    federation.check({"from": "monthly", "time": ["2016-01-01", "2016-02-01"], "compute": {"x": "sum(monthly.x)"}})


def test_every_node_killed_at_once(federation, weather):
    cluster = federation.cluster
    federation.ingest("rain", weather.rain(day=1))
    cluster.kill(*cluster.names())
    cluster.start(*cluster.names())
    federation.check(MAIN_JOB)
    cluster.await_full_replication()
