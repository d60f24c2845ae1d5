"""No request stops a node."""

import contextlib
import queue

import numpy as np

from harness.bare import BareClient, grpc, ingest
from harness.files import write_grid
from harness.known import known_bug, load, only_number, promise, total_of, within
from harness.pieces import create, varint
from harness.streams import describe, grid_source, slab


def has_run_out(cluster):
    return cluster.times_logged("OutOfMemoryError") > 0 or not all(map(cluster.is_running, cluster.names()))


@known_bug("B32")
def test_open_streams_do_not_keep_their_unknown_fields(federation):
    cluster = federation(1, 1, heap="1g", processors=4).cluster
    # Under 2 MB to send, and tens of MB once parsed.
    padding = b"".join(varint(number << 3) + b"\1" for number in range(100, 400_100))

    def padded(request):
        ((field, part),) = request.ListFields()
        content = part.SerializeToString() + padding
        return varint(field.number << 3 | 2) + varint(len(content)) + content

    with BareClient(cluster) as bare, contextlib.ExitStack() as streams:
        create(bare, "tiny")
        start = ingest.IngestRequest(start={"dataset": "tiny", "max_cells": 4, "timeout_millis": 600_000})
        requests = [start, grid_source(describe(bare, "tiny"), [0]), slab(np.zeros(1, np.float32))]
        for number in range(30):
            sending = queue.SimpleQueue()
            call = bare.channel.stream_stream("/trixel.v1.Clients/Ingest")(iter(sending.get, None))
            streams.callback(sending.put, None)
            streams.callback(call.cancel)
            for request in requests:
                sending.put(padded(request))
            with contextlib.suppress(grpc.RpcError):
                next(call)
            promise(not within(1, lambda: has_run_out(cluster)), f"stream {number} stopped the node")
        promise(not within(60, lambda: has_run_out(cluster)), "the open streams stopped the node")
    cluster.call("dataset", "list").succeeded()


@known_bug("B33")
def test_a_join_within_bounds_is_charged_for_all_its_totals(federation, tmp_path):
    """The bounds of every other step hold the driving time, so there are 30,000 runs of eligible steps."""
    mirror = federation(1, 1)
    cluster = mirror.cluster
    steps, units = 60_000, "seconds since 2016-01-01"
    seconds = np.arange(steps) + 10.0
    bounds = np.stack([np.where(np.arange(steps) % 2 == 0, 0, seconds - 1), seconds], axis=1)
    near, ones = [10.01, 10.02], {"v": np.ones((steps, 2, 2), np.int8)}
    partner = write_grid(
        tmp_path / "p.nc", near, near, seconds, ones, units=units, bounds=bounds, format="NETCDF3_CLASSIC"
    )
    lat, lon = 10 + np.arange(32) / 1000, 10 + np.arange(64) / 1000
    load(cluster, "partner", partner, halo_km=20)
    load(cluster, "driver", write_grid(tmp_path / "d.nc", lat, lon, [0], {"v": np.ones((1, 32, 64), np.int8)}))

    join = {"partner": {"match": "radius", "km": 20, "reduce": "sum", "within": "bounds"}}
    job = mirror.write(total_of("partner") | {"from": "driver", "join": join})
    output = tmp_path / "out.csv"
    outcome = cluster.call("run", job, "-o", output, timeout="10s")
    promise(outcome.status in (0, 2) and not has_run_out(cluster), outcome)
    assert outcome.status == 2 or only_number(output) == 32 * 64 * 4 * steps // 2
