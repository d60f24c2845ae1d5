"""A removed node's key, at its old address, against a node that has lost its disk."""

import subprocess

import pytest

from harness.cluster import REPOSITORY, Cluster, eventually, trixel
from harness.impostor import Impostor
from harness.known import within


@pytest.fixture(scope="module")
def removal(tmp_path_factory):
    """Three nodes, and the impostor of a fourth."""
    folder = tmp_path_factory.mktemp("removed")
    with Cluster(folder / "cluster", sites=1, nodes_per_site=4) as cluster:
        gone = cluster.names()[-1]
        impostor = Impostor(cluster, gone)
        trixel("cluster", "remove-node", gone, dir=cluster.folder).succeeded()
        yield cluster, impostor


def test_clients_no_longer_list_the_removed_node_and_give_it_no_token(removal):
    cluster, impostor = removal
    env = trixel("cluster", "env", dir=cluster.folder, json=True).json()
    assert set(env["TRIXEL_URL"].split(",")) == {node["url"] for node in cluster.nodes()} - {impostor.url}
    cluster.freeze(*cluster.names())
    try:
        with impostor.overhears() as headers:
            trixel("status", env=env, timeout="1s").failed(3)
    finally:
        cluster.thaw(*cluster.names())
    assert not headers


def test_a_wiped_node_believes_its_peers_and_not_the_removed_one(removal):
    cluster, impostor = removal
    with impostor.says_the_asker_has_left():
        cluster.wipe(cluster.names()[-1])
        cluster.start(cluster.names()[-1])
        eventually(lambda: not cluster.status()["nodes_down"], "all nodes are up")
    assert impostor.times_asked == 0 and all(map(cluster.is_running, cluster.names()))


def test_a_wiped_node_that_reaches_only_the_removed_one_misleads_no_other(removal):
    cluster, impostor = removal
    *others, wiped = cluster.names()
    cluster.wipe(wiped)
    cluster.freeze(*others)
    start = [REPOSITORY / "trixel", "cluster", "start-node", wiped, "--dir", cluster.folder]
    with impostor.tells_of_a_recovery_that_kept_nothing(), subprocess.Popen(start) as starting:
        try:
            assert not within(15, lambda: impostor.times_asked)
            cluster.thaw(*others)
            has_stopped = within(30, lambda: not all(map(cluster.is_running, others)))
            assert not has_stopped, f"{cluster.times_logged('The catalog was recovered')} nodes logged a recovery"
            eventually(lambda: not cluster.status()["nodes_down"], "the wiped node has joined the true catalog")
        finally:
            starting.kill()
    assert impostor.times_asked == 0 and all(map(cluster.is_running, cluster.names()))
