"""Every kind of work that has a memory budget, each beyond its own, and then large log entries on top."""

import contextlib
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
import pytest

from harness import costly, pieces
from harness.bare import BareClient, client, error_code, grpc, new_id
from harness.cluster import PATIENCE_SECONDS
from harness.costly import BY_REGIONS, RAIN, fetch, submission
from harness.files import write_swath
from harness.pieces import BUCKET, HOME, T0
from harness.streams import Stream, describe, grid_source, slab

MIB = 1 << 20
# Less than a node should have, so that the floods are smaller and the test shorter.
HEAP_MIB = 768
# The old generation is two thirds of the heap. A node that fills it collects garbage for minutes, but seldom dies.
MAX_LIVE_MIB = 0.6 * HEAP_MIB
GRANULES = 900_000
WHOLE_GLOBE = RAIN | {"group": BY_REGIONS["group"], "compute": {"m": "mean(rain.v)"}}
MANY_SUMS = WHOLE_GLOBE | {"compute": {f"s{n}": f"sum(rain.v * {n + 1})" for n in range(110)}}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": f"{HEAP_MIB}m", "processors": 4}


class Flood:
    """Repeats each call from several connections, until the end of `with`. Replies that stream are never read."""

    def __init__(self, cluster):
        self.outcomes = set()
        self._cluster, self._is_over = cluster, threading.Event()
        self._senders, self._threads = [], []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._is_over.set()
        for sender in self._senders:
            sender.channel.close()
        for thread in self._threads:
            thread.join()

    def add(self, connections, call):
        for _ in range(connections):
            self._senders.append(BareClient(self._cluster))
            self._threads.append(threading.Thread(target=self._repeat, args=(call, self._senders[-1])))
            self._threads[-1].start()

    def add_unread(self, connections, job, regions):
        def call(sender):
            replies = fetch(sender, submission(job, regions))
            next(replies)
            self._is_over.wait()

        self.add(connections, call)

    def _repeat(self, call, sender):
        # gRPC raises ValueError for a call on a closed channel.
        with contextlib.suppress(ValueError):
            while not self._is_over.is_set():
                try:
                    call(sender)
                    self.outcomes.add("OK")
                except grpc.RpcError as error:
                    self.outcomes.add(error_code(error))
                    self._is_over.wait(0.5)


def flood_with_jobs(flood):
    """Each is nearly as large as its budget allows: for merging, scanning, plans, parsing and requests."""
    outline, padded = costly.zigzag(300_000), costly.overlapping(1) + " " * (30 * MIB)
    triangles = [[[x, y], [x + 1, y], [x, y + 1]] for x in range(-100, 100) for y in range(-50, 50)]
    flood.add_unread(3, MANY_SUMS, costly.regions(triangles))
    flood.add_unread(2, WHOLE_GLOBE, costly.overlapping(3700))
    flood.add_unread(1, WHOLE_GLOBE, outline)
    flood.add(2, lambda sender: sender.clients.Explain(submission(BY_REGIONS, outline)))
    flood.add(2, lambda sender: sender.clients.Explain(submission(BY_REGIONS, padded)))


def flood_with_ingests(flood, bare, random):
    pieces.create(bare, "bulk", rows=32, columns=64, layers=1300)
    bulk = pieces.piece(pieces.block(1, 48, bytes(2048 * 6), 255), rows=32, columns=64, layers=1300)
    costly.create(bare, "dense", 32, 64, 20_000, levels=(256, 256))
    dense = pieces.piece(costly.compressed_block(random), rows=32, columns=64, time=T0 + BUCKET, layers=256 * 256)
    split = costly.split_request(1, levels=4)
    list(bare.clients.SplitTiles(split))
    grid, cells = costly.create(bare, "streamed", 2000, 2000, 100), slab(random.random(500_000))

    def cut(sender):
        request = pieces.replicate_request(new_id(), "dense", {HOME: dense})
        request.parcel.pieces[0].tile.CopyFrom(split.tiles[0])
        sender.clients.Replicate(request)

    def stream(sender):
        with Stream(sender, grid) as ingest:
            ingest.stage(grid_source(grid, T0 + np.arange(4)), *[cells] * 32)

    flood.add(3, lambda sender: pieces.replicate(sender, new_id(), "bulk", {HOME: bulk}))
    flood.add(2, cut)
    flood.add(1, stream)


def commit_of_granules(bare, prefix):
    granules = [f"{prefix}{number:021}" for number in range(GRANULES)]
    manifest = {"ingest": new_id(), "dataset": "track", "halo": describe(bare, "track").halo, "granules": granules}
    return client.CommitRequest(manifest=manifest, timeout_millis=PATIENCE_SECONDS * 1000)


def live_mebibytes(cluster):
    """After a full collection."""
    pid = cluster.node(cluster.names()[0])["pid"]
    jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
    patience = f"-J-Dsun.tools.attach.attachTimeout={PATIENCE_SECONDS * 1000}"
    histogram = subprocess.check_output([jcmd, patience, str(pid), "GC.class_histogram"], text=True)
    return int(histogram.split()[-1]) / MIB


def test_all_budgets_at_once_do_not_fill_the_heap(mirror, cluster, bare, random, seed, assert_healthy):
    costly.load_rain(mirror, seed)
    points = np.zeros(3)
    mirror.create("track", write_swath(mirror.folder / "track.nc", points, points, points, {"v": points}))
    for number in range(17):
        costly.create(bare, f"large{number}", 200_000, 400_000, 1)
    with Flood(cluster) as flood:
        flood_with_ingests(flood, bare, random)
        flood_with_jobs(flood)
        for prefix in "abc":
            call = bare.clients.Commit.future(commit_of_granules(bare, prefix), timeout=PATIENCE_SECONDS)
            while not call.done():
                assert live_mebibytes(cluster) < MAX_LIVE_MIB
                time.sleep(1)
            assert error_code(call) in {"OK", "OVERLOADED"}

    assert "OVERLOADED" in flood.outcomes and "INTERNAL" not in flood.outcomes
    assert_healthy()
