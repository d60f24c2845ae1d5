"""A leaf's piece is stored uncut, and its neighbour needs all of it as halo. A job gets it, and a widening cannot."""

from harness.bare import BareClient
from harness.costly import create_dense, split_request, stage_dense
from harness.known import known_bug, only_number, promise
from harness.streams import Stream


@known_bug("S9")
def test_a_join_and_a_widening_take_their_halo_from_an_uncut_piece(federation, tmp_path, seed):
    """The same piece goes to a bucket that is not split, and one that is split before the commit."""
    mirror = federation(1, 1, heap="8g")
    with BareClient(mirror.cluster) as bare:
        dataset = create_dense(bare, "dense")
        for bucket in (5, 7):
            with Stream(bare, dataset) as stream:
                stage_dense(stream, dataset, bucket, seed)
                if bucket == 7:
                    list(bare.clients.SplitTiles(split_request(bucket, levels=4)))
                stream.commit()
    mirror.cluster.await_full_replication()

    def run(output, *days):
        join = {"dataset": "dense", "match": "offset", "rows": 1, "columns": 0, "halo": "exchange"}
        job = {"from": "dense", "time": list(days), "join": {"north": join}, "compute": {"total": "sum(north.v)"}}
        levels = {"select": {"dense": {"level": 200}, "north": {"level": 200}}}
        return mirror.cluster.call("run", mirror.write(job | levels), "-o", tmp_path / output)

    run("whole.csv", "2020-01-21", "2020-01-22").succeeded()
    run("split.csv", "2020-01-29", "2020-01-30").succeeded()
    assert only_number(tmp_path / "split.csv") == only_number(tmp_path / "whole.csv")

    widening = mirror.cluster.call("dataset", "alter", "dense", halo_km=250, force=True)
    promise("MiB" not in widening.stderr, widening)
    widening.succeeded()
