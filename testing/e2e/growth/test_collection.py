"""What has expired is refused, never read as empty, and leaves the disks; but never from under a job."""

import os
import subprocess
import time

import numpy as np
import pytest

from harness.cluster import REPOSITORY, Cluster, eventually
from harness.files import write_grid
from harness.mirror import Mirror
from harness.weather import MAIN_JOB, Weather
from trixel_reference import compare

# A job is kept five seconds longer than it is promised.
JOB_SECONDS = 1 + 5


@pytest.fixture
def federation(request, tmp_path):
    shape = getattr(request, "param", {"sites": 2, "nodes_per_site": 2})
    with Cluster(tmp_path / "cluster", bucket="6h", keep_versions="1h", **shape) as cluster:
        yield Mirror(cluster, tmp_path)


@pytest.fixture
def weather(federation, random):
    weather = Weather(random, federation.folder)
    federation.load("cloud", weather.cloud(day=0), weather.cloud(day=1))
    return weather


def await_expiry(cluster, version):
    eventually(lambda: cluster.json("retention")["oldest_version"] > version, f"version {version} has expired")


def recompute(federation, submitted, job_file):
    """Fetches a job after restarting every node, which loses the chunks that were computed ahead."""
    cluster = federation.cluster
    cluster.kill(*cluster.names())
    cluster.start(*cluster.names())
    output = job_file.with_suffix(".nc")
    report = cluster.json("result", submitted["job"], "-o", output)
    assert report["snapshot"] == submitted["snapshot"]
    federation.verify(report | {"job_file": job_file, "output": output})


def refusal(cluster, *command, **options):
    outcome = cluster.call(*command, json=True, **options)
    assert outcome.status == 2, outcome
    return outcome.failed()


def test_replaced_and_deleted_data_leaves_the_disks_once_no_job_can_read_it(federation, weather):
    cluster = federation.cluster
    cloud_alone = cluster.segment_bytes()
    old = federation.load("rain", weather.rain(day=0))
    job_file = federation.write(MAIN_JOB)
    submitted = cluster.json("submit", job_file)
    federation.ingest("rain", weather.rain(day=0))
    federation.delete("rain", time=["2016-01-01", "2016-01-02"])

    shown = cluster.json("retention", keep_versions="1s")
    assert (shown["keep_versions"], shown["keep_jobs"]) == ("1s", "1d")
    await_expiry(cluster, old)
    assert "has expired" in refusal(cluster, "run", job_file, "-o", federation.folder / "no.nc", snapshot=old)
    assert "has expired" in refusal(cluster, "explain", job_file, snapshot=old)
    recompute(federation, submitted, job_file)

    away = cluster.names()[-1]
    cluster.kill(away)
    cluster.json("retention", keep_jobs="1s")
    fetch = ("result", submitted["job"], "-o", federation.folder / "late.nc")
    eventually(lambda: cluster.call(*fetch).status == 2, "the job is forgotten")
    cluster.start(away)
    eventually(lambda: cluster.segment_bytes() == cloud_alone, "the space is back, on the node that was away too")
    assert "no job" in refusal(cluster, *fetch)
    assert federation.check(MAIN_JOB)["cells_scanned"] == 0
    cluster.await_full_replication()


@pytest.mark.parametrize("federation", [{"sites": 3, "nodes_per_site": 5}], indirect=True, ids=["full-size"])
def test_a_running_job_keeps_its_data_for_longer_than_jobs_are_kept(federation, weather):
    cluster = federation.cluster
    cloud_alone = cluster.segment_bytes()
    old = federation.load("rain", weather.rain(day=0))
    job_file = federation.write(MAIN_JOB)
    output = job_file.with_suffix(".nc")
    # The job cannot end while all holders of some tiles are down.
    holders = [name for site in cluster.sites() for name in cluster.names(site)[:2]]
    cluster.kill(*holders)
    job = cluster.json("submit", job_file)["job"]

    command = [REPOSITORY / "trixel", "result", job, "-o", output, "--timeout", "5m"]
    with subprocess.Popen(command, env=os.environ | cluster.env(), stderr=subprocess.PIPE) as client:
        try:
            assert b"Computing" in client.stderr.readline()
            federation.delete("rain", time=["2016-01-01", "2016-01-02"])
            cluster.json("retention", keep_versions="1s", keep_jobs="1s")
            await_expiry(cluster, old)
            time.sleep(JOB_SECONDS + 3)
            assert client.poll() is None, client.stderr.read()
            cluster.start(*holders)
            assert client.wait() == 0, client.stderr.read()
        finally:
            client.kill()
    compare(output, federation.reference.run(job_file, old))
    eventually(lambda: cluster.segment_bytes() == cloud_alone, "the space is back")


def test_a_dropped_dataset_serves_its_confirmed_jobs_and_its_name_starts_afresh(federation, weather):
    cluster = federation.cluster
    cloud_alone = cluster.segment_bytes()
    old = federation.load("rain", weather.rain(day=0))
    job_file = federation.write(MAIN_JOB)
    submitted = cluster.json("submit", job_file)

    assert "--yes" in refusal(cluster, "dataset", "drop", "rain")
    cluster.json("dataset", "drop", "rain", yes=True)
    assert "rain" in refusal(cluster, "submit", job_file)
    refusal(cluster, "ingest", "rain", weather.rain(day=1))
    refusal(cluster, "dataset", "drop", "rain", yes=True)

    other = write_grid(federation.folder / "other.nc", [0.0, 1], [0.0, 1], np.arange(3), {"mm": np.ones((3, 2, 2))})
    cluster.call("dataset", "create", "rain", like=other).succeeded()
    cluster.json("ingest", "rain", other)
    count = {"from": "rain", "time": MAIN_JOB["time"], "compute": {"n": "count(rain.mm)"}}
    assert federation.run(count)["cells_scanned"] == 12
    assert "created again" in refusal(cluster, "submit", federation.write(count), snapshot=old)
    recompute(federation, submitted, job_file)

    assert "exists" in refusal(cluster, "dataset", "restore", "rain")
    cluster.json("dataset", "drop", "rain", yes=True, purge=True)
    cluster.json("dataset", "restore", "rain")
    federation.check(MAIN_JOB, snapshot=old)
    federation.ingest("rain", weather.rain(day=1))
    federation.check(MAIN_JOB)

    cluster.json("dataset", "drop", "rain", yes=True, purge=True)
    assert "No dropped dataset" in refusal(cluster, "dataset", "restore", "rain")
    cluster.json("retention", keep_jobs="1s")
    eventually(lambda: cluster.segment_bytes() == cloud_alone, "the space is back")
    assert [dataset["name"] for dataset in cluster.json("dataset", "list")["datasets"]] == ["cloud"]
    cluster.await_full_replication()
