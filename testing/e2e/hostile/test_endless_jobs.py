"""Jobs that would take days, and that nobody waits for, keep no one else from an answer."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.bare import client, error_code, new_id
from harness.files import write_grid
from harness.streams import Stream, describe, grid_source, slab


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": "1g", "processors": 2}


def outcome(call):
    """Both ends of a call watch its deadline. If the node's gRPC is first, it resets the stream: CANCELLED."""
    was_reset = error_code(call) == "CANCELLED" and "trixel-error" not in dict(call.trailing_metadata() or ())
    return "DEADLINE_EXCEEDED" if was_reset and call.time_remaining() < 0.25 else error_code(call)


def test_joins_that_reach_over_decades(mirror, bare, assert_healthy):
    steps, bucket_millis = 5000, 4 * 86_400_000
    lat, lon = np.arange(-85.0, 90, 10), np.arange(-175.0, 180, 10)
    mirror.create("decades", write_grid(mirror.folder / "one.nc", lat, lon, [0], {"v": np.ones((1, 18, 36), "f4")}))
    dataset = describe(bare, "decades")
    with Stream(bare, dataset) as stream:
        slabs = [slab(np.ones(18 * 36 * steps // 10, "f4"))] * 10
        stream.stage(grid_source(dataset, np.arange(steps) * bucket_millis), *slabs)
        stream.commit()
    # Its buckets fill several pages of the plan.
    everything = {"from": "decades", "time": ["1970-01-01", "2100-01-01"], "compute": {"cells": "count(decades.v)"}}
    report = mirror.cluster.json("run", mirror.write(everything), "-o", mirror.folder / "cells.csv")
    assert report["cells_scanned"] == 18 * 36 * steps
    job = {
        "from": "canary",
        "join": {"far": {"dataset": "decades", "match": "nearest", "km": 1, "within": "20000d"}},
        "halo": "exchange",
        "time": ["2016-01-01", "2016-01-02"],
        "compute": {"total": "sum(far.v)"},
    }

    requests = [{"id": new_id(), "text": json.dumps(job), "timeout_millis": 60_000} for _ in range(20)]
    calls = [bare.clients.Fetch(client.FetchRequest(submission=request), timeout=20) for request in requests]

    # A thread for each call, so that each is judged as it ends.
    with ThreadPoolExecutor(len(calls)) as pool:
        assert set(pool.map(outcome, calls)) <= {"OK", "DEADLINE_EXCEEDED"}
    assert_healthy()


def test_submitted_jobs_give_their_memory_back(mirror, bare, assert_healthy):
    axis = np.arange(2000) / 10_000
    file = write_grid(mirror.folder / "fine.nc", 10 + axis, 20 + axis, [0], {"v": np.ones((1, 2000, 2000), "f4")})
    mirror.load("fine", file, halo_km=50, force=True)
    # Its 4 million cells make it a small job, and each of them has all the others for partners.
    job = {
        "from": "fine",
        "join": {"near": {"dataset": "fine", "match": "radius", "km": 50, "reduce": "sum"}},
        "time": ["2016-01-01", "2016-01-02"],
        "compute": {"total": "sum(near.v)"},
    }
    for user in range(200):
        request = {"id": new_id(), "text": json.dumps(job), "user": f"user{user}", "timeout_millis": 60_000}
        bare.clients.Submit(client.SubmitRequest(detached=True, **request))

    assert_healthy()
