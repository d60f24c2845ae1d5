"""A link that is slow, but carries bytes all the time, is no fault."""

from harness.cluster import Cluster
from harness.known import call_for, write_globe


def test_an_ingest_outlasts_the_limits_on_stalls_while_its_bytes_cross(tmp_path):
    """Its 15 MB take a minute, mostly in the sender's buffers. A relay that stalls would be given 40 s."""
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=1, processors=2, wan_mbit=2) as cluster:
        file = write_globe(tmp_path / "rain.nc", 0.25, range(4))
        cluster.call("dataset", "create", "rain", like=file).succeeded()
        outcome = call_for(600, cluster, "ingest", "rain", file, "--timeout", "20s")
        assert outcome.status == 0, outcome
