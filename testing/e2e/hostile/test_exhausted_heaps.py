"""Small requests that once exhausted a node's heap, through what it kept outside its budgets."""

import contextlib
import json
import queue

import numpy as np
import pytest

from harness.bare import BareClient, grpc, ingest
from harness.files import write_grid
from harness.known import load, only_number, total_of, within, write_globe
from harness.pieces import create, varint
from harness.streams import describe, grid_source, slab

SQUARE = {
    "type": "Polygon",
    "coordinates": [[[-170, -80], [0, -80], [170, -80], [170, 80], [0, 80], [-170, 80], [-170, -80]]],
}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": "1g", "processors": 4}


def test_the_keys_of_regions_are_not_kept(mirror, cluster, tmp_path):
    """Each file has 15 MB of keys of its own. If they were kept, some 26 would exhaust the heap."""
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
    regions = tmp_path / "regions.geojson"
    job = mirror.write(total_of("rain") | {"group": {"regions": str(regions)}})
    for number in range(32):
        properties = {f"Ω{number}.{key}.{'x' * 49_000}": 0 for key in range(300)}
        features = [{"type": "Feature", "properties": properties, "geometry": SQUARE}]
        regions.write_text(json.dumps({"type": "FeatureCollection", "features": features}, ensure_ascii=False), "utf-8")
        cluster.call("explain", job).succeeded()


def has_run_out(cluster):
    return cluster.times_logged("OutOfMemoryError") > 0 or not all(map(cluster.is_running, cluster.names()))


def test_open_streams_do_not_keep_their_unknown_fields(cluster):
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
        for number in range(12):
            sending = queue.SimpleQueue()
            call = bare.channel.stream_stream("/trixel.v1.Clients/Ingest")(iter(sending.get, None))
            streams.callback(sending.put, None)
            streams.callback(call.cancel)
            for request in requests:
                sending.put(padded(request))
            with contextlib.suppress(grpc.RpcError):
                next(call)
            assert not within(1, lambda: has_run_out(cluster)), f"stream {number} stopped the node"
        assert not within(15, lambda: has_run_out(cluster)), "the open streams stopped the node"
    cluster.call("dataset", "list").succeeded()


def test_a_join_within_bounds_is_charged_for_all_its_totals(mirror, cluster, tmp_path):
    """The bounds of every other step hold the driving time, so there are 30,000 runs of eligible steps."""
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
    outcome = cluster.call("run", job, "-o", output)
    assert outcome.status in (0, 2) and not has_run_out(cluster), str(outcome)
    assert outcome.status == 2 or only_number(output) == 32 * 64 * 4 * steps // 2
