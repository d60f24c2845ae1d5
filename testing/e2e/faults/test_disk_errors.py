"""A disk that gives errors is a lost disk, for as long as it gives them."""

import os
import resource
import time

import pytest
import yaml

from harness.failing_disks import FailingDisks
from harness.known import load, total_of, within, write_globe

SECONDS_TO_NOTICE = 30


def test_status_notices_a_dead_disk(start_federation, tmp_path, monkeypatch):
    """The disk is that of the one node without a vote. A voter's is noticed, since its log stops.

    The scrub would notice too. But on a large disk it rests for a day between passes, and so it does here.
    """
    monkeypatch.setenv("JDK_JAVA_OPTIONS", "-Dtrixel.firstScrubSeconds=86400")
    cluster = start_federation(1, 6).cluster
    with FailingDisks(cluster) as disks:
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 2))
        cluster.await_full_replication()
        (learner,) = (node["name"] for node in cluster.status()["nodes"] if not node["voter"])
        voter = next(name for name in cluster.names() if name != learner)
        disks.destroy(learner)

        time.sleep(SECONDS_TO_NOTICE)
        # More than one look, since a loaded machine can make a node look down for a moment.
        is_overlooked = within(60, lambda: cluster.status(node=voter)["fully_replicated"])
        assert not is_overlooked, f"the disk of {learner} is dead, and the federation is fully replicated"


@pytest.mark.skipif(not hasattr(resource, "prlimit"), reason="this needs Linux's prlimit")
def test_the_catalog_returns_when_write_errors_have_passed(start_federation, tmp_path):
    """A limit on the size of files stands for an exceeded quota, or for a filer that fails for a while."""
    mirror = start_federation(1, 3)
    cluster = mirror.cluster
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
    job = mirror.write(total_of("rain"))

    def limit_files(size):
        for name in filter(cluster.is_running, cluster.names()):
            resource.prlimit(cluster.node(name)["pid"], resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def run(timeout):
        """One that gives its id needs a write."""
        return cluster.call("run", job, "-o", tmp_path / "out.csv", timeout=timeout, json=True)

    # A node is harmed only if it writes to its state meanwhile, and it takes two. The harm adds up.
    for _ in range(12):
        # These make the catalog's files longer than the limit, which leaves room for the nodes' logs.
        # Each recovery begins new ones.
        for _ in range(2):
            mirror.run(f"# {os.urandom(120_000).hex()}\n{yaml.safe_dump(total_of('rain'))}")
        limit_files(200_000)
        run("8s").failed(3)
        limit_files(resource.RLIM_INFINITY)
        if stopped := [name for name in cluster.names() if not cluster.is_running(name)]:
            cluster.start(*stopped)
        outcome = run("30s")
        assert outcome.status == 0, outcome


@pytest.mark.skipif(not hasattr(resource, "prlimit"), reason="this needs Linux's prlimit")
def test_a_node_is_out_for_as_long_as_its_disk_gives_errors(start_federation, tmp_path):
    cluster = start_federation(1, 3).cluster
    cluster.await_full_replication()
    sick, other, _ = cluster.names()
    pid = cluster.node(sick)["pid"]

    def row():
        return next(node for node in cluster.status(node=other)["nodes"] if node["name"] == sick)

    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    assert within(90, lambda: row()["disk_fault"].startswith("it gives errors")), row()
    assert not row()["up"]
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
    cluster.await_full_replication()
    assert cluster.node(sick)["pid"] == pid
