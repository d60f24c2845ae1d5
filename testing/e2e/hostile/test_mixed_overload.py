"""Every kind of work that has a memory budget, each beyond its own, and then large log entries on top."""

import contextlib
import functools
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness import costly
from harness.bare import BareClient, error_code, grpc
from harness.costly import BY_REGIONS, RAIN, fetch, submission
from harness.files import write_swath
from harness.pieces import BUCKET, T0
from harness.streams import Stream, describe, grid_source, slab, swath_source

MIB = 1 << 20
# Less than a node should have, so that the floods are smaller and the test shorter.
HEAP_MIB = 768
# The old generation is two thirds of the heap. A node that fills it collects garbage for minutes, but seldom dies.
MAX_LIVE_MIB = 0.6 * HEAP_MIB
GRANULES = 8_000
MIN_SAMPLES = 6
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


def flood_with_ingests(flood, bare, random, seed):
    grid, cells = costly.create(bare, "streamed", 2000, 2000, 100, halo_hours=48), slab(random.random(500_000))
    list(bare.clients.SplitTiles(costly.split_request(2, parts=32)))
    small = costly.create(bare, "small", 100, 100, 100)
    dense = costly.create_dense(bare, "dense")

    def stream(sender, start):
        with Stream(sender, grid) as ingest:
            ingest.stage(grid_source(grid, start + np.arange(4)), *[cells] * 32)

    def stream_little(sender):
        with Stream(sender, small, max_cells=10_000) as ingest:
            ingest.stage(grid_source(small, [T0]), slab(np.arange(10_000) / 7))

    def cut_too_large(sender):
        with Stream(sender, dense) as ingest:
            ingest.await_acceptance()
            costly.stage_dense(ingest, dense, 1, seed)

    def create_again(sender):
        """It is refused, but only once it has been parsed and checked."""
        costly.create(sender, "large0", 200_000, 400_000, 1)

    flood.add(2, cut_too_large)
    flood.add(3, stream_little)
    flood.add(2, create_again)
    flood.add(2, lambda sender: stream(sender, T0 + 2 * BUCKET))
    flood.add(2, lambda sender: stream(sender, T0 + BUCKET))
    flood.add(1, lambda sender: stream(sender, T0))


def stage_granules(stream, track, prefix):
    """Nearly the largest manifest that the node allows: granules of one cell, with the longest names."""
    cell = slab(np.ones(1), lat=[0], lon=[0], times=[T0])
    sources = (swath_source(track, f"{prefix}{number:0254}", 1) for number in range(GRANULES))
    stream.stage(*(request for source in sources for request in (source, cell)))


def test_all_budgets_at_once_do_not_fill_the_heap(mirror, cluster, bare, random, seed, assert_healthy):
    costly.load_rain(mirror, seed)
    points = np.zeros(3)
    mirror.create("track", write_swath(mirror.folder / "track.nc", points, points, points, {"v": points}))
    for number in range(15):
        costly.create(bare, f"large{number}", 200_000, 400_000, 1)
    track = describe(bare, "track")
    list(bare.clients.SplitTiles(costly.split_request(1, levels=4)))
    with Flood(cluster) as flood, ThreadPoolExecutor(1) as pool, Stream(bare, track) as large:
        # It has the memory of the node's one large ingest until it commits, and then the floods' ingests take turns.
        stage_granules(large, track, "a")
        flood_with_ingests(flood, bare, random, seed)
        flood_with_jobs(flood)
        for entry in [large.commit, *(functools.partial(costly.create, bare, n, 200_000, 400_000, 1) for n in "bc")]:
            call = pool.submit(entry)
            for sample in itertools.count():
                if call.done() and sample >= MIN_SAMPLES:
                    break
                assert cluster.live_mebibytes(cluster.names()[0]) < MAX_LIVE_MIB
                time.sleep(1)
            assert not call.exception() or error_code(call.exception()) == "OVERLOADED"

    assert "OVERLOADED" in flood.outcomes and "INTERNAL" not in flood.outcomes
    assert_healthy()
