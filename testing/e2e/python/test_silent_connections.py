"""A connection that falls silent, as behind a firewall that has forgotten it, is replaced."""

import contextlib
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

import trixel as tx
from harness.cluster import PATIENCE_SECONDS
from trixel.rpc import node


@pytest.fixture(scope="module")
def data():
    return {}


@pytest.fixture
def relayed(cluster):
    """A store behind a relay, and for each connection so far an event that silences it."""
    far, silences = urlsplit(cluster.nodes()[0]["url"]), []

    def relay(source, target, silence):
        with contextlib.suppress(OSError), source:
            while data := source.recv(16_384):
                if not silence.is_set():
                    target.sendall(data)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                caller, callee = listener.accept()[0], socket.create_connection((far.hostname, far.port))
                silences.append(silence := threading.Event())
                for way in (caller, callee), (callee, caller):
                    threading.Thread(target=relay, args=(*way, silence), daemon=True).start()

    with socket.create_server((far.hostname, 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        url = f"https://{far.hostname}:{listener.getsockname()[1]}"
        yield lambda: tx.connect(url, cluster.env()["TRIXEL_TOKEN"], timeout="10s"), silences
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("silent", ["both", "work"])
def test_a_call_outlives_its_connection(relayed, monkeypatch, silent):
    if silent == "work":
        times = {"keepalive_time_ms": 6000, "keepalive_timeout_ms": 2000, "http2.ping_timeout_ms": 2000}
        options = [(name, times.get(name.removeprefix("grpc."), value)) for name, value in node._WORK_OPTIONS]
        monkeypatch.setattr(node, "_WORK_OPTIONS", options)
    connect, silences = relayed
    with ThreadPoolExecutor(1) as pool, connect() as store:
        assert store.jobs() == []
        for silence in silences if silent == "both" else silences[-1:]:
            silence.set()
        assert pool.submit(store.jobs).result(min(40, PATIENCE_SECONDS)) == []
