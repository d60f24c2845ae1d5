"""A federation that has grown holds ingests to its stronger rule at once, before its old data has moved."""

import numpy as np

from harness.cluster import Cluster, eventually
from harness.mirror import Mirror
from harness.weather import MAIN_JOB, Weather


def test_an_ingest_just_after_a_growth_survives_the_first_site(tmp_path, seed):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1, heap="384m") as cluster:
        mirror, weather = Mirror(cluster, tmp_path), Weather(np.random.default_rng(seed), tmp_path)
        (first,) = cluster.names()
        cluster.add("lima")
        cluster.add("perth")

        status = cluster.status()
        assert status["promised"] == "the loss of one whole site"
        assert not status["fully_replicated"] or status["at_risk"]["fewest_copies"] > 1
        mirror.load("cloud", weather.cloud(day=0), weather.cloud(day=1))
        mirror.load("rain", weather.rain(day=0))

        eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]), "all three vote")
        cluster.wipe(first)
        cluster.start(first)
        mirror.check(MAIN_JOB)
