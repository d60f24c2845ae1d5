"""Nodes die, freeze or are impostors under the Python client, and its user presses Ctrl-C."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import xarray as xr

import trixel as tx
from harness.cluster import eventually
from harness.notebook_data import datasets
from harness.protocol import PYTHON_CLIENT
from trixel.rpc.fetch import Download
from trixel.rpc.node import Node

ENDLESS = """
import sys, trixel as tx
sys.stderr.isatty = lambda: True
job = {"from": "rain", "time": ["2015-01-01", "2016-01-01"], "for_each": {"k": "1..1000000"}}
store = tx.connect()
try:
    store.query(job | {"compute": {"x": "sum(sin(exp(cos(k * rain.rate))))"}}).compute()
except KeyboardInterrupt:
    # A notebook's kernel lives on, and so do its connections.
    print("Interrupted", file=sys.stderr, flush=True)
    signal.pause()
"""


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 3}


@pytest.fixture(scope="module")
def data():
    return {"rain": datasets()["rain"]}


@pytest.fixture
def store(cluster):
    """A fresh one, which starts at the first node."""
    cluster.await_full_replication()
    with tx.connect(",".join(node["url"] for node in cluster.nodes()), cluster.env()["TRIXEL_TOKEN"]) as store:
        yield store


def coordinator(cluster, store):
    address = store._catalog.federation._current.address
    return next(node["name"] for node in cluster.nodes() if node["url"].endswith(address))


@pytest.mark.parametrize(("fault", "remedy"), [("freeze", "thaw"), ("kill", "start")])
def test_a_download_resumes_at_another_node(cluster, store, monkeypatch, fault, remedy):
    lazy = store["rain"].rate.groupby(tx.degrees(0.01), time="1D").agg(mean="mean", samples="count")
    expected, struck, accept = lazy.compute(), [], Download._accept

    def accept_and_strike(download, frame):
        accept(download, frame)
        if frame.HasField("done") and not struck:
            struck.extend([coordinator(cluster, store), download])
            getattr(cluster, fault)(struck[0])

    monkeypatch.setattr(Download, "_accept", accept_and_strike)
    try:
        xr.testing.assert_equal(lazy.compute(), expected)
    finally:
        getattr(cluster, remedy)(struck[0])
    report = struck[1].report()
    assert report["retried_tasks"] > 0 and report["cells_scanned"] == 24 * 20 * 26


@pytest.mark.parametrize("step", ["accepted", "staged", "committed"])
def test_an_ingest_whose_node_is_lost_takes_effect_once(store, data, monkeypatch, step):
    stream, lost = Node.stream, []

    def stream_and_lose(node, method, request, reply, accept, *rest):
        def accept_until_lost(message):
            if method == "Ingest" and message.HasField(step) and not lost:
                lost.append(node)
                raise tx.Unavailable("NODE_UNREACHABLE", "The reply never came.")
            accept(message)

        stream(node, method, request, reply, accept_until_lost, *rest)

    monkeypatch.setattr(Node, "stream", stream_and_lose)
    before = store.version
    report = store.ingest(step, data["rain"], create=True)
    assert lost and (report["version"], report["replaced"], store.version) == (before + 1, 0, before + 1)
    assert store[step].rate.sum().compute() == data["rain"].rate.sum()


def test_without_a_majority_or_any_node_the_error_is_unavailable(cluster):
    with tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"], timeout="2s") as store:
        lazy = store["rain"].rate.sel(time="2015").mean()
        try:
            for names in (cluster.names()[1:], cluster.names()):
                cluster.freeze(*names)
                with pytest.raises(tx.Unavailable):
                    lazy.compute()
        finally:
            cluster.thaw(*cluster.names())


def test_ctrl_c_ends_the_progress_bar_and_the_nodes_work(cluster, store):
    def cores_in_use():
        def ticks():
            stats = [open(f"/proc/{node['pid']}/stat").read().split() for node in cluster.nodes()]
            return sum(int(fields[13]) for fields in stats) / os.sysconf("SC_CLK_TCK")

        before = ticks()
        time.sleep(2)
        return (ticks() - before) / 2

    env = os.environ | cluster.env() | {"PYTHONPATH": str(PYTHON_CLIENT / "src")}
    # A shell makes what it runs in the background ignore Ctrl-C.
    program = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)" + ENDLESS
    with subprocess.Popen([sys.executable, "-c", program], env=env, stderr=subprocess.PIPE, text=True) as user:
        try:
            assert any("Computing" in line for line in user.stderr)
            user.send_signal(signal.SIGINT)
            assert any("Interrupted" in line for line in user.stderr)
            eventually(lambda: cores_in_use() < 0.3, "the nodes are idle", seconds=60)
        finally:
            user.kill()


@pytest.mark.parametrize("shows_authority", [False, True])
def test_an_impostor_never_gets_the_secret(cluster, tmp_path, shows_authority):
    """The authority's certificate is public, so it may end its own chain with that."""
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=a1 -addext subjectAltName=IP:127.0.0.1".split()
    subprocess.run([*request, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    chain = certificate.read_bytes() + (cluster.folder / "secrets/authority.pem").read_bytes() * shows_authority
    calls = []

    class Listener(grpc.GenericRpcHandler):
        service = calls.append

    server = grpc.server(ThreadPoolExecutor(1), [Listener()])
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([(key.read_bytes(), chain)]))
    server.start()
    try:
        with pytest.raises(tx.Unavailable if shows_authority else tx.Refused):
            tx.connect(f"127.0.0.1:{port}", cluster.env()["TRIXEL_TOKEN"], timeout="1s").datasets()
        assert "rain" in tx.connect(f"127.0.0.1:{port},{cluster.env()['TRIXEL_URL']}", cluster.env()["TRIXEL_TOKEN"])
    finally:
        server.stop(None)
    assert calls == []


def test_a_wrong_secret_is_refused(cluster):
    with pytest.raises(tx.Refused) as refusal:
        tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"][:65] + "0" * 64).datasets()
    assert refusal.value.code == "BAD_TOKEN"
