"""A leaf's piece is stored uncut, and its neighbour needs all of it as halo. Jobs and a widening get it."""

import pytest

from harness.bare import BareClient
from harness.cluster import Cluster
from harness.costly import create_dense, split_request, stage_dense
from harness.known import only_number
from harness.mirror import Mirror
from harness.streams import Stream


@pytest.fixture
def mirror(tmp_path):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1, processors=2, heap="8g") as cluster:
        yield Mirror(cluster, tmp_path)


def test_a_join_and_a_widening_take_their_halo_from_an_uncut_piece(mirror, tmp_path, seed):
    """The same piece goes to a bucket that is not split, and one that is split before the commit."""
    with BareClient(mirror.cluster) as bare:
        dataset = create_dense(bare, "dense")
        for bucket in (5, 7):
            with Stream(bare, dataset) as stream:
                stage_dense(stream, dataset, bucket, seed)
                if bucket == 7:
                    list(bare.clients.SplitTiles(split_request(bucket, levels=4)))
                stream.commit()
    mirror.cluster.await_full_replication()

    def run(output, *days, **halo):
        join = {"dataset": "dense", "match": "offset", "rows": 1, "columns": 0} | halo
        job = {"from": "dense", "time": list(days), "join": {"north": join}, "compute": {"total": "sum(north.v)"}}
        levels = {"select": {"dense": {"level": 200}, "north": {"level": 200}}}
        return mirror.cluster.call("run", mirror.write(job | levels), "-o", tmp_path / output)

    run("whole.csv", "2020-01-21", "2020-01-22", halo="exchange").succeeded()
    run("split.csv", "2020-01-29", "2020-01-30", halo="exchange").succeeded()
    assert only_number(tmp_path / "split.csv") == only_number(tmp_path / "whole.csv")

    mirror.cluster.call("dataset", "alter", "dense", halo_km=250, force=True).succeeded()
    run("widened.csv", "2020-01-29", "2020-01-30").succeeded()
    assert only_number(tmp_path / "widened.csv") == only_number(tmp_path / "whole.csv")
    mirror.cluster.await_full_replication()
