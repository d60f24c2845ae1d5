"""Seats move while nodes are down, and the catalog then survives the loss that `status` names."""

import numpy as np
import pytest

from harness.cluster import Cluster, eventually
from harness.mirror import Mirror
from harness.weather import MAIN_JOB, Weather


@pytest.fixture
def small(tmp_path, seed):
    """Three sites of one node."""
    with Cluster(tmp_path / "cluster", nodes_per_site=1) as cluster:
        mirror, weather = Mirror(cluster, tmp_path), Weather(np.random.default_rng(seed), tmp_path)
        mirror.load("cloud", weather.cloud(day=0), weather.cloud(day=1))
        mirror.load("rain", weather.rain(day=0))
        yield cluster, mirror, weather


def await_seat(cluster, name):
    def voters():
        return {node["name"] for node in cluster.status()["nodes"] if node["voter"]}

    eventually(lambda: name in voters(), f"{name} has a seat")
    return voters()


def test_two_drains_with_one_spare_down_leave_each_site_its_seat(small):
    cluster, mirror, weather = small
    first, second, third = cluster.names()
    (stopped,), (new,) = cluster.add(cluster.sites()[0]), cluster.add(cluster.sites()[2])
    cluster.await_full_replication()

    cluster.kill(stopped)
    cluster.json("member", "drain", first, third, no_wait=True)
    assert await_seat(cluster, new) == {first, second, new}
    mirror.ingest("rain", weather.rain(day=1))

    cluster.wipe(third, new)
    cluster.start(stopped, third, new)
    mirror.check(MAIN_JOB)


def test_a_voter_that_missed_a_drain_elects_the_new_seat(small):
    cluster, mirror, weather = small
    lost, absent, drained = cluster.names()

    cluster.kill(absent)
    (new,) = cluster.add(cluster.sites()[2])
    cluster.json("member", "drain", drained, no_wait=True)
    await_seat(cluster, new)
    mirror.ingest("rain", weather.rain(day=1))

    cluster.wipe(lost)
    cluster.start(absent, lost)
    mirror.check(MAIN_JOB)
