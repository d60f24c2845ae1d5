"""A restarted node leaves its tiles to its twin while it warms up, but scans those that nobody else can."""

import os

import numpy as np

from harness.cluster import Cluster, eventually
from harness.files import write_grid
from harness.known import load
from harness.mirror import Mirror
from harness.web import Metrics

VALUES = np.ones((2, 36, 72))
JOB = {"from": "rain", "time": ["2016-01-01", "2016-01-03"], "group": {"degrees": 5}, "compute": {"n": "count(rain.v)"}}


def test_a_node_that_warms_up_is_asked_only_when_it_is_needed(tmp_path, monkeypatch):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=3, heap="640m", processors=1) as cluster:
        axes = np.arange(-87.5, 90, 5), np.arange(-177.5, 180, 5), [0, 24]
        load(cluster, "rain", write_grid(tmp_path / "rain.nc", *axes, {"v": VALUES}))
        cluster.await_full_replication()
        mirror, (first, *others) = Mirror(cluster, tmp_path), cluster.names()

        def bytes_from_others(node):
            report = mirror.run(JOB, node=node)
            assert report["cells_scanned"] == VALUES.size
            return report["bytes"]["within_site"]["partial"]

        assert bytes_from_others(first) > 0
        # The first rounds outlast the test.
        endless = "-Dtrixel.warmUpBytes=1 -Dtrixel.firstWarmUpRounds=1000000 -XX:TieredStopAtLevel=1"
        # A hedge could take the colder node's tiles from it in the last job.
        options = f"{endless} -Dtrixel.noHedgedScans=true {os.environ.get('JAVA_TOOL_OPTIONS', '')}"
        monkeypatch.setenv("JAVA_TOOL_OPTIONS", options)
        cluster.kill(*others)
        cluster.start(*others)
        monkeypatch.undo()

        cluster.await_full_replication()
        eventually(lambda: bytes_from_others(first) == 0, "the first node scans every tile itself")

        # A client passes over them too, though it lists them first.
        fetches = Metrics(cluster, first).total("trixel_calls_total", method="Fetch")
        mirror.run(JOB, env={"TRIXEL_URL": ",".join(cluster.node(name)["url"] for name in [*others, first])})
        assert Metrics(cluster, first).total("trixel_calls_total", method="Fetch") > fetches

        cluster.kill(first)
        assert bytes_from_others(others[0]) > 0
        assert not cluster.times_logged("The warm-up failed")
