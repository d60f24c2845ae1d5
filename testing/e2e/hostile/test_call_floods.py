"""Calls that are opened faster than a node can answer or refuse them do not fill its heap."""

import contextlib
import struct

import hpack
import pytest

from harness.cluster import concurrently
from harness.frames import address_of, prefix, tls_socket

DATA, HEADERS, SETTINGS = 0, 1, 4
END_STREAM, END_HEADERS = 1, 4


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "heap": "512m", "processors": 2}


def frame(kind, flags, stream, payload=b""):
    """By hand, since an HTTP/2 library makes calls too slowly to get ahead of the node."""
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


def test_pipelined_calls_whose_replies_are_never_read(cluster, assert_healthy):
    fields = {
        ":method": "POST",
        ":scheme": "https",
        ":path": "/trixel.v1.Clients/Ping",
        ":authority": "node",
        "content-type": "application/grpc",
        "te": "trailers",
        "authorization": f"Bearer {cluster.env()['TRIXEL_TOKEN']}",
    }
    encoder = hpack.Encoder()
    first, repeated = encoder.encode(fields), encoder.encode(fields)
    calls = b"".join(
        frame(HEADERS, END_HEADERS, stream, first if stream == 1 else repeated)
        + frame(DATA, END_STREAM, stream, prefix(0))
        for stream in range(1, 200_000, 2)
    )

    def flood(_):
        with contextlib.suppress(OSError), tls_socket(address_of(cluster)) as connection:
            connection.settimeout(10)
            connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0) + calls)
            # Closing would discard what the node has not read yet, so this waits behind it.
            connection.sendall(frame(SETTINGS, 0, 0) * 1_000_000)

    concurrently(flood, range(96), threads=48)

    assert_healthy()
