"""Dead voters' seats pass to other nodes of their site, so that the catalog again survives a site and two more."""

import numpy as np

from harness.cluster import Cluster, eventually
from harness.mirror import Mirror
from harness.weather import MAIN_JOB, Weather


def voters(cluster, site):
    return [node["name"] for node in cluster.status()["nodes"] if node["voter"] and node["site"] == site]


def test_a_site_and_two_more_voters_lost_after_two_were_replaced(tmp_path, seed):
    with Cluster(tmp_path / "cluster", nodes_per_site=7, heap="384m") as cluster:
        federation = Mirror(cluster, tmp_path)
        weather = Weather(np.random.default_rng(seed), tmp_path)
        first, second, third = cluster.sites()
        federation.load("cloud", weather.cloud(day=0), weather.cloud(day=1))
        federation.load("rain", weather.rain(day=0))

        dead, living = cluster.names(first)[:2], cluster.names(first)[2:]
        cluster.kill(*dead)
        eventually(lambda: sorted(voters(cluster, first)) == sorted(living), "the two seats have passed on")

        # Eight voters are left, the two new ones among them. No tile has both pairs of dead nodes as its holders.
        cluster.kill(*cluster.names(second), *voters(cluster, third)[1:3])
        federation.check(MAIN_JOB)
        federation.ingest("rain", weather.rain(day=1))
        federation.check(MAIN_JOB)
