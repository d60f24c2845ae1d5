"""Power fails just after a cluster is made, before the kernel has written anything unasked."""

import yaml

from harness.cluster import Cluster, trixel
from harness.failing_disks import disk_that_loses_power
from harness.known import load, only_number, total_of, write_globe


def test_a_new_cluster_survives_a_loss_of_power(tmp_path):
    job = tmp_path / "job.yaml"
    job.write_text(yaml.safe_dump(total_of("rain")))
    with (
        disk_that_loses_power(tmp_path / "volume") as lose_power,
        Cluster(tmp_path / "volume" / "cluster", sites=1, nodes_per_site=1) as cluster,
    ):
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
        cluster.call("run", job, "-o", tmp_path / "before.csv").succeeded()
        cluster.kill(*cluster.names())
        lose_power()

        trixel("cluster", "up", dir=cluster.folder).succeeded()
        cluster.call("run", job, "-o", tmp_path / "after.csv").succeeded()
        assert only_number(tmp_path / "after.csv") == only_number(tmp_path / "before.csv")
