"""Restarts each node as docs/operations/operations.md says, while jobs and ingests go on."""

from harness.cluster import Cluster, eventually
from harness.load import under_load
from harness.mirror import Mirror
from harness.weather import Weather


def test_a_rolling_restart_fails_no_job_and_no_ingest(tmp_path, random):
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=2, processors=2) as cluster:
        mirror, weather = Mirror(cluster, tmp_path), Weather(random, tmp_path)
        mirror.load("cloud", weather.cloud(day=0))
        mirror.load("rain", weather.rain(day=0))

        with under_load(mirror, weather) as await_more_work:
            for name in cluster.names():
                cluster.stop(name)
                cluster.start(name)
                eventually(lambda: cluster.call("status", check=True).status == 0, "the next node may stop")
            await_more_work()
