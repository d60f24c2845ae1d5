"""The lanes of a bulk ingest, and the listed nodes after them, share one timeout."""

from types import SimpleNamespace

import pytest

import trixel as tx
from harness.notebook_data import grid
from trixel.errors import Unavailable
from trixel.rpc import bulk_upload, failover
from trixel.v1.ingest_pb2 import IngestRequest, Lanes
from trixel.v1.model_pb2 import DatasetProto


def test_full_disks_cost_one_timeout(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(failover, "time", SimpleNamespace(monotonic=lambda: clock.now))

    def stream(_method, requests, *_):
        start = list(requests)[0].start
        clock.now += max(4, (start.timeout_millis - start.waited_millis) / 2000)
        raise Unavailable("TOO_FEW_COPIES", "The disks are full.")

    def attempt(work, timeout, final=()):
        while True:
            try:
                return work(node)
            except Unavailable:
                if timeout.left() <= 0:
                    raise

    node = SimpleNamespace(stream=stream, close=lambda: None, call=lambda *_: None, stretch=1)
    monkeypatch.setattr(bulk_upload, "Node", lambda *_: node)
    federation = SimpleNamespace(attempt=attempt, trust=None, user="")
    upload = bulk_upload.BulkUpload(federation, DatasetProto(), 60, Lanes(lanes=[Lanes.Lane(host="lane", port=1)]))

    with pytest.raises(Unavailable, match="full"):
        upload.run([lambda: iter([IngestRequest()] * 3)] * 3)

    assert 60 <= clock.now <= 65


def test_silent_lanes_do_not_outlast_a_short_timeout(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(failover, "time", SimpleNamespace(monotonic=lambda: clock.now))

    def stream(*_):
        clock.now += 5
        raise Unavailable("NODE_UNREACHABLE", "It does not answer.")

    node = SimpleNamespace(stream=stream, close=lambda: None, call=lambda *_: None, stretch=1)
    monkeypatch.setattr(bulk_upload, "Node", lambda *_: node)
    federation = SimpleNamespace(attempt=lambda work, *_, **__: work(node), trust=None, user="")
    lanes = Lanes(lanes=[Lanes.Lane(host="lane", port=port) for port in range(1, 16)])

    with pytest.raises(Unavailable):
        bulk_upload.BulkUpload(federation, DatasetProto(), 2, lanes).run([lambda: iter(())])

    assert clock.now <= 10


def test_an_ingests_timeout_bounds_all_its_requests(monkeypatch):
    waits = []

    def attempt(_federation, _work, timeout, final=()):
        waits.append(timeout.seconds)
        if len(waits) > 1:
            raise Unavailable("CATALOG_UNAVAILABLE", "There is no majority.")

    monkeypatch.setattr(failover.Federation, "attempt", attempt)
    store = tx.connect("https://127.0.0.1:1", f"{'0' * 64}.{'0' * 64}")
    for request in lambda: store.ingest("rain", grid(1, ["v"], [0, 1], [0, 1]), timeout="2s"), store.datasets:
        with pytest.raises(Unavailable):
            request()
    assert waits == [60, 2, 60]
