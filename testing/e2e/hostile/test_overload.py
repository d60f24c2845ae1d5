"""More requests than a node's memory holds, at once. They wait or are refused clearly, and no node dies."""

import collections
import contextlib
import ssl

import numpy as np
import pytest

from harness import costly, pieces
from harness.bare import BareClient, client, error_code, grpc, model, new_id, refusal, tile_map
from harness.cluster import PATIENCE_SECONDS, concurrently
from harness.frames import RawConnection, prefix
from harness.known import only_number, total_of
from harness.streams import Stream, grid_source, slab

MIB = 1 << 20
EMPTY_VARIABLE = model.DatasetProto(variables=[{}]).SerializeToString()


@contextlib.contextmanager
def connections(cluster, count, **options):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(BareClient(cluster, **options)) for _ in range(count)]


def outcomes(calls):
    return collections.Counter(error_code(call) for call in calls)


def raw(bare, method):
    return bare.channel.unary_unary(f"/trixel.v1.Clients/{method}")


@pytest.fixture(scope="module")
def large_request(assert_healthy):
    """The bytes of a valid request of 4 MiB for `Explain`."""
    job = {
        "from": "canary",
        "time": costly.DAY,
        "group": {"regions": "any.geojson"},
        "compute": {"n": "count(canary.v)"},
    }
    return costly.submission(job, costly.overlapping(1) + " " * (4 * MIB)).SerializeToString()


@pytest.mark.parametrize("connection_count", [1, 30])
def test_240_large_requests_at_once_are_all_answered(cluster, large_request, assert_healthy, connection_count):
    with connections(cluster, connection_count) as senders:
        calls = [
            raw(senders[number % connection_count], "Explain").future(large_request, timeout=PATIENCE_SECONDS)
            for number in range(240)
        ]
        assert senders[0].clients.Ping(client.Empty()).ready
        assert outcomes(calls) == {"OK": 240}
    assert_healthy()


def test_240_ingests_at_once_are_all_stored(mirror, cluster, bare, assert_healthy):
    dataset = costly.create(bare, "crowded", 100, 100, 100)
    values = np.random.default_rng(0).integers(0, 2**20, 10_000).astype(float)
    with connections(cluster, 30) as senders:

        def ingest(number):
            with Stream.in_turn(senders[number % 30], dataset, max_cells=len(values)) as stream:
                stream.stage(grid_source(dataset, [pieces.T0 + number]), slab(values))
                stream.commit()

        concurrently(ingest, range(240), 240)
    job = total_of("crowded") | {"time": ["2020-01-01", "2020-01-02"]}
    assert only_number(mirror.run(job, ".csv")["output"]) == 240 * values.sum()
    assert_healthy()


def test_large_requests_of_any_kind_take_turns(cluster, assert_healthy):
    request = client.SubmitRequest(
        id=new_id(), text="{", regions=" " * (30 * MIB), timeout_millis=pieces.TIMEOUT_MILLIS
    ).SerializeToString()
    with connections(cluster, 8) as senders:
        calls = [raw(sender, "Explain").future(request, timeout=PATIENCE_SECONDS) for sender in senders * 6]
        assert set(outcomes(calls)) <= {"BAD_JOB", "LIMIT_EXCEEDED"}
    assert_healthy()


@pytest.mark.parametrize(
    ("method", "message", "code"),
    [
        pytest.param("Ping", b"\x08\x00" * MIB, "LIMIT_EXCEEDED", id="a large ping"),
        pytest.param("Submit", b"\x0a" + pieces.varint(40 * MIB) + bytes(40 * MIB), "LIMIT_EXCEEDED", id="too large"),
        pytest.param(
            "CreateDataset",
            b"\x12" + pieces.varint(7 * MIB) + EMPTY_VARIABLE * (7 * MIB // 2),
            "LIMIT_EXCEEDED",
            id="millions of empty variables",
        ),
        pytest.param("Submit", b"\x7a\x00" * (15 * MIB), "LIMIT_EXCEEDED", id="millions of unknown fields"),
        pytest.param("Fetch", b"\x12" + pieces.varint(30 * MIB) + bytes(30 * MIB), "LIMIT_EXCEEDED", id="packed zeros"),
        pytest.param("Submit", b"\x7b" * 1000, "BAD_ARGUMENT", id="nested groups"),
        pytest.param("Submit", b"\x0a\x7f", "BAD_ARGUMENT", id="truncated"),
        pytest.param("Submit", b"\x0a\x01\xff", "BAD_ARGUMENT", id="not UTF-8"),
    ],
)
def test_requests_are_weighed_before_they_are_parsed(bare, method, message, code):
    calls = [raw(bare, method).future(message, timeout=PATIENCE_SECONDS) for _ in range(4)]
    assert outcomes(calls) == {code: 4}


def test_calls_that_ask_every_node_take_turns(bare):
    request = tile_map.MapRequest(selection={"times": {"start": 0, "end": 2**50}}, limit=10_000)
    calls = [bare.clients.ShowMap.future(request, timeout=PATIENCE_SECONDS) for _ in range(100)]
    calls += [bare.clients.Status.future(client.Empty(), timeout=PATIENCE_SECONDS) for _ in range(500)]
    assert outcomes(calls) == {"OK": 600}


def test_compressed_requests_are_refused(bare):
    request = client.SubmitRequest(id=new_id(), text=" " * (60 * MIB))
    call = bare.clients.Explain.future(request, compression=grpc.Compression.Gzip, timeout=PATIENCE_SECONDS)
    assert error_code(call) == "UNIMPLEMENTED"


def test_a_call_without_a_request_is_refused(bare):
    assert refusal(bare.channel.stream_unary("/trixel.v1.Clients/Status"), iter([]))[0] == "BAD_ARGUMENT"


def test_a_sender_that_stops_in_mid_message_gives_way(cluster, bare, large_request):
    with RawConnection(cluster) as stalled:
        # More than there is room for, so that the last of them wait too.
        streams = [stalled.start("Explain") for _ in range(20)]
        for stream in streams:
            stalled.send(stream, prefix(len(large_request)))
        stalled.ping()
        honest = [raw(bare, "Explain").future(large_request, timeout=PATIENCE_SECONDS) for _ in range(8)]
        assert outcomes(honest) == {"OK": 8}


def test_one_connection_cannot_take_every_place_for_calls(cluster, bare):
    with RawConnection(cluster) as greedy:
        streams = [greedy.start("Status") for _ in range(3000)]
        assert greedy.outcome(streams[-1]) == "OVERLOADED"
        assert bare.clients.Status(client.Empty()).catalog_available


def test_a_client_that_never_reads_its_replies_is_cut_off(cluster, bare, assert_healthy):
    wide = model.DatasetProto(
        name="wide",
        timing="INSTANTS",
        calendar="STANDARD",
        rectilinear={"latitudes": [0, 1000], "longitudes": range(0, 170_000_000, 2000)},
        variables=[{"name": "v"}],
    )
    bare.clients.CreateDataset(client.CreateRequest(id=new_id(), dataset=wide, timeout_millis=pieces.TIMEOUT_MILLIS))
    request = client.DescribeRequest(dataset="wide", may_be_stale=True).SerializeToString()
    # Each reply has 340 kB, so that these would come to 2 GB.
    cut_off = 0
    with contextlib.ExitStack() as stack:
        for deaf in [stack.enter_context(RawConnection(cluster, reply_window=0)) for _ in range(6)]:
            try:
                for _ in range(1000):
                    stream = deaf.start("DescribeDatasets")
                    deaf.send(stream, prefix(len(request)) + request, end=True)
                deaf.outcome(stream)
            except (ConnectionError, ssl.SSLError):
                cut_off += 1
        assert cut_off > 0
        assert_healthy()
