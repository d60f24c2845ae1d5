"""A run goes on at another node."""

import time

import pytest

from harness.known import chance, known_bug, load, promise, running, within, write_globe


@pytest.fixture
def mirror(federation, tmp_path):
    mirror = federation(3, 1, round_trip_ms=10)
    load(mirror.cluster, "obs", write_globe(tmp_path / "obs.nc", 2, range(20)))
    return mirror


def run(mirror, loops, *nodes):
    job = {"from": "obs", "time": ["2016-01-01", "2016-01-02"], "for_each": {"k": f"1..{loops}"}}
    job_file = mirror.write(job | {"compute": {"n": "count(sin(obs.v * k))"}})
    return running(mirror.cluster, "run", job_file, "-o", mirror.folder / "out.csv", nodes=nodes)


def states(cluster, node):
    return [each["state"] for each in cluster.json("jobs", node=node)["jobs"]]


@known_bug("B1004", strict=False)
def test_one_that_was_delivered_is_listed_as_done(mirror):
    cluster = mirror.cluster
    first, *others = cluster.names()
    with run(mirror, 1000, first, *others) as process:
        chance(within(60, lambda: states(cluster, first) == ["running"]), "the job ran")
        cluster.freeze(first)
        assert process.wait() == 0
    cluster.thaw(first)
    time.sleep(12)
    promise((listed := states(cluster, first)) == ["done"], listed)


@known_bug("B1203", strict=False)
def test_one_that_runs_is_listed_at_a_third_site(mirror):
    cluster = mirror.cluster
    asked, first, second = cluster.names()
    with run(mirror, 50_000, first, second) as process:
        chance(within(60, lambda: states(cluster, asked) == ["running"]), "the job ran")
        cluster.kill(first)
        chance(within(60, lambda: states(cluster, second) == ["running"]), "the job went on")
        time.sleep(12)
        listed = states(cluster, asked)
        chance(process.poll() is None, "the job still ran")
        promise(listed == ["running"], listed)
