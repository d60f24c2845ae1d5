"""No client can hand a node a piece, so one version has one answer at every node, and halos are whole."""

import csv

import numpy as np

from harness import pieces
from harness.bare import BareClient
from harness.files import write_swath
from harness.pieces import PERIOD, T0
from harness.streams import Request, Stream, describe, grid_source, slab, swath_source

MINUTE = 60_000
TIME = ["2019-12-01", "2020-02-01"]


def create(bare, name):
    pieces.create(bare, name)
    return describe(bare, name)


def four_cells(dataset, value, time=T0):
    return grid_source(dataset, [time]), slab(np.full(4, float(value)))


def answer(mirror, job, **options):
    (row,) = csv.DictReader(mirror.run(job | {"time": TIME}, ".csv", **options)["output"].read_text().splitlines())
    return float(row["n"])


def test_a_retry_with_other_cells_gives_one_answer_at_every_node(mirror, cluster, bare):
    """One node keeps the first attempt's pieces, and misses the second's."""
    *others, lone = cluster.names()
    dataset = create(bare, "retried")
    with BareClient(cluster, lone) as there, Stream(there, dataset) as first:
        earlier = first.stage(*four_cells(dataset, 999)).attempt
        cluster.kill(lone)
    with Stream(bare, dataset, earlier_attempt=earlier) as second:
        assert second.stage(*four_cells(dataset, 5)).attempt != earlier
        second.commit()
    cluster.start(lone)

    for down in reversed(others):
        cluster.await_full_replication()
        cluster.kill(down)
        assert answer(mirror, {"from": "retried", "compute": {"n": "sum(retried.v)"}}, node=lone) == 20
        cluster.start(down)
    cluster.await_full_replication()


def test_a_client_cannot_leave_out_a_halo(mirror, cluster):
    """The source's schema claims that there is none."""
    with BareClient(cluster) as bare:
        for name, time in [("early", PERIOD.end - 10 * MINUTE), ("late", PERIOD.end + 10 * MINUTE)]:
            dataset = create(bare, name)
            dataset.ClearField("halo")
            dataset.ClearField("ingest_halo")
            with Stream(bare, dataset) as stream:
                stream.stage(*four_cells(dataset, 5, time))
                stream.commit()

    join = {"early": {"match": "cell", "within": "30m"}}
    assert answer(mirror, {"from": "late", "join": join, "compute": {"n": "count(early.v)"}}) == 4


def test_a_client_cannot_double_a_cell(mirror, cluster):
    points = np.zeros(3)
    mirror.create("orbits", write_swath(mirror.folder / "orbit.nc", points, points, points, {"v": points}))
    with BareClient(cluster) as bare:
        grid, track = create(bare, "doubled"), describe(bare, "orbits")
        granule = swath_source(track, "g", 1), slab(np.ones(1), lat=[0], lon=[0], times=[T0])
        for dataset, requests in [
            (grid, four_cells(grid, 5) + four_cells(grid, 5, T0 + 1) + four_cells(grid, 5)),
            (grid, (grid_source(grid, [T0, T0]), slab(np.ones(8)))),
            (track, granule * 2),
        ]:
            with Stream(bare, dataset) as stream:
                stream.send(*requests, Request(end=Request.End()))
                assert stream.failure()[0] == "BAD_FILE"
