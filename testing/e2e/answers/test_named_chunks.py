"""Any node serves any chunk of a job."""

import json

import numpy as np
import pytest

from harness.bare import BareClient, client, new_id, refusal
from harness.cluster import Cluster
from harness.files import write_grid
from harness.known import load

TILE_SIZE = "base"  # With long tiles, this result would be cut in space and not in time.
DAYS = 12
JOB = {
    "from": "rain",
    "time": ["2016-01-01", "2016-01-13"],
    "group": {"degrees": 1, "time": "day"},
    "compute": {"most": "max(rain.v)"},
}
VALUES = np.random.default_rng(0).random((DAYS, 180, 360))


@pytest.fixture(scope="module")
def two_sites(tmp_path_factory):
    folder = tmp_path_factory.mktemp("chunks")
    axes = np.arange(-89.5, 90), np.arange(-179.5, 180), [24 * day for day in range(DAYS)]
    with Cluster(folder / "cluster", sites=2, nodes_per_site=2, processors=2) as cluster:
        load(cluster, "rain", write_grid(folder / "rain.nc", *axes, {"v": VALUES}))
        yield cluster


def request(job, chunks, **more):
    only = client.ChunkSet(indices=chunks)
    return client.FetchRequest(job=job, only=only, timeout_millis=60_000, catalog_timeout_millis=60_000, **more)


def fetch(cluster, node, *arguments, **more):
    with BareClient(cluster, node) as bare:
        return list(bare.clients.Fetch(request(*arguments, **more)))


def check_chunk(frames, chunking, chunk):
    got, expected = np.full(VALUES.size, np.nan), np.full(VALUES.size, np.nan)
    for block in (frame.block for frame in frames if frame.HasField("block")):
        values = np.frombuffer(block.values[0], "<f8")
        got[block.first_group : block.first_group + len(values)] = values
    edges = [period * 180 * 360 for period in [*chunking.period_starts, DAYS]]
    own = slice(*edges[chunk : chunk + 2])
    expected[own] = VALUES.ravel()[own]
    np.testing.assert_array_equal(got, expected)
    done = {(frame.done.chunk, frame.done.cells_scanned) for frame in frames if frame.HasField("done")}
    assert done == {(chunk, own.stop - own.start)}
    assert not any(frame.HasField("layout") for frame in frames)


def confirm(cluster, detached):
    submission = client.SubmitRequest(id=new_id(), text=json.dumps(JOB), detached=detached, timeout_millis=60_000)
    frames = fetch(cluster, None, submission.id, [], submission=submission)
    assert not any(frame.HasField("block") or frame.HasField("done") for frame in frames)
    (first,) = [frame for frame in frames if frame.HasField("layout")]
    return submission.id, first.chunking


@pytest.mark.parametrize("detached", [False, True])
def test_each_chunk_comes_from_any_node_with_just_its_own_groups(two_sites, detached):
    job, chunking = confirm(two_sites, detached)
    assert chunking.count == len(chunking.period_starts) > 2

    for node in two_sites.names():
        for chunk in reversed(range(chunking.count)):
            check_chunk(fetch(two_sites, node, job, [chunk], omit_layout=True), chunking, chunk)


def test_a_chunk_that_is_done_is_left_out_and_one_that_does_not_exist_is_refused(two_sites):
    job, chunking = confirm(two_sites, detached=False)
    frames = fetch(two_sites, None, job, [2, 0, 1, 2], done_chunks=[1])
    assert {frame.done.chunk for frame in frames if frame.HasField("done")} == {0, 2}
    assert max(frame.progress.fraction for frame in frames) == 1

    with BareClient(two_sites) as bare:
        for chunk in (-1, chunking.count):
            code, message = refusal(bare.clients.Fetch, request(job, [0, chunk]))
            assert code == "BAD_ARGUMENT" and f"no chunk {chunk}" in message


@pytest.mark.parametrize("detached", [False, True])
def test_a_chunk_comes_though_its_owner_is_frozen(two_sites, detached):
    job, chunking = confirm(two_sites, detached)
    home, owner = two_sites.names()[:2]
    two_sites.freeze(owner)
    try:
        check_chunk(fetch(two_sites, home, job, [1], omit_layout=True), chunking, 1)
    finally:
        two_sites.thaw(owner)
