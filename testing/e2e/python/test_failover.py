"""Nodes die, freeze or are impostors under the Python client, and its user presses Ctrl-C."""

import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import trixel as tx
from harness.cluster import PATIENCE_SECONDS, eventually
from harness.notebook_data import datasets, grid
from harness.processors import await_idle_nodes
from harness.protocol import PYTHON_CLIENT
from trixel.rpc import bulk_upload, cut_off
from trixel.rpc.failover import Federation
from trixel.rpc.fetch import Download
from trixel.rpc.node import Node
from trixel.rpc.save import Save
from trixel.v1.fetch_pb2 import ResultFrame
from trixel.v1.ingest_pb2 import PartsRequest

ENDLESS_JOB = {
    "from": "rain",
    "time": ["2015-01-01", "2016-01-01"],
    "for_each": {"k": "1..1000000"},
    "compute": {"x": "sum(sin(exp(cos(k * rain.rate))))"},
}
ENDLESS = f"""
import sys, trixel as tx
sys.stderr.isatty = lambda: True
store = tx.connect()
try:
    store.query({ENDLESS_JOB}).compute()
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
    """Nodes hand out stripes only for over four million cells."""
    axis = np.arange(1050) / 100 + 0.005
    return {"rain": datasets()["rain"], "fine": grid(1, ["rate"], axis, axis, time=pd.date_range("2015", periods=4))}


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
@pytest.mark.parametrize("name", ["rain", "fine"])
def test_a_download_resumes_at_another_node(cluster, store, data, monkeypatch, name, fault, remedy):
    lazy = store[name].rate.groupby(tx.degrees(0.01), time="1D").agg(mean="mean", samples="count")
    expected, struck, accept = lazy.compute(), [], Download._accept

    first = threading.Lock()

    def accept_and_strike(download, frame):
        accept(download, frame)
        if frame.HasField("done") and first.acquire(blocking=False):
            struck.extend([coordinator(cluster, store), download])
            getattr(cluster, fault)(struck[0])

    monkeypatch.setattr(Download, "_accept", accept_and_strike)
    try:
        xr.testing.assert_equal(lazy.compute(), expected)
    finally:
        getattr(cluster, remedy)(struck[0])
    report = struck[1].report()
    assert report["retried_tasks"] > 0 and report["cells_scanned"] == data[name].rate.size


def test_a_small_job_leaves_a_late_node_for_its_neighbour(cluster, store, monkeypatch):
    lazy = store["rain"].rate.groupby(tx.degrees(90), time="1D").agg(mean="mean")
    expected, frozen = lazy.compute(), coordinator(cluster, store)
    federation = store._catalog.federation
    monkeypatch.setattr(Node, "patience_seconds", 0.2)
    # The slower ways of leaving a node are shut.
    monkeypatch.setattr("trixel.rpc.node._JUST_BEGUN_SECONDS", 600)
    monkeypatch.setattr("trixel.rpc.node._PING_SECONDS", 600)
    monkeypatch.setattr("trixel.rpc.search.HEDGE_SECONDS", 600)
    federation._current.is_replaced = lambda: False
    cluster.freeze(frozen)
    try:
        xr.testing.assert_equal(lazy.compute(), expected)
        assert coordinator(cluster, store) != frozen
    finally:
        cluster.thaw(frozen)


def test_a_large_result_comes_from_every_node_that_can_be_reached(store, monkeypatch):
    lazy = store["fine"].rate.groupby(tx.degrees(0.01), time="1D").agg(mean="mean", samples="count")
    expected, stream, asked = lazy.open().load(), Node.stream, []

    def stream_but_for_one_stripe(node, method, request, *rest):
        if method == "Fetch" and request.part == request.STRIPE:
            asked.append(node.address)
            if node.address == asked[0]:
                raise tx.Unavailable("NODE_UNREACHABLE", "A firewall is in the way.")
        stream(node, method, request, *rest)

    monkeypatch.setattr(Node, "stream", stream_but_for_one_stripe)
    xr.testing.assert_equal(lazy.compute(), expected)
    assert asked and expected.samples.sum() == store["fine"].rate.count().compute()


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


def test_a_save_moves_on_after_storing_for_longer_than_the_timeout(store, monkeypatch):
    fetch, failed = Save._fetch, []

    def store_for_long_and_fail(save, node):
        if failed:
            return fetch(save, node)
        failed.append(node)
        for frame in (ResultFrame(layout={}), ResultFrame(progress={})):
            save._accept(frame)
        save._advance._since -= 2 * save._advance.seconds
        raise tx.Unavailable("TOO_FEW_COPIES", "No other site answers.")

    monkeypatch.setattr(Save, "_fetch", store_for_long_and_fail)
    assert store["rain"].max("time").save("slowly").rate.count().compute() == 20 * 26


def test_a_save_leaves_a_node_that_is_cut_off(store, monkeypatch):
    stream, asked = Node.stream, []

    def wait_and_stream(node, method, *rest):
        if method == "Save":
            asked.append(node)
            rest[-1]()
        stream(node, method, *rest)

    monkeypatch.setattr(Node, "stream", wait_and_stream)
    monkeypatch.setattr(cut_off, "_SECONDS_BETWEEN_CHECKS", 0)
    monkeypatch.setattr(Federation, "is_cut_off", lambda *_: len(asked) == 1)
    assert store["rain"].max("time").save("elsewhere").rate.count().compute() == 20 * 26
    assert len(asked) > 1


@pytest.fixture
def in_parts(monkeypatch):
    monkeypatch.setattr(bulk_upload, "MIN_PART_VALUES", 100)
    return grid(3, ["a"], [1.0, 2.0], [3.0, 4.0], time=pd.date_range("2020-01-01", periods=200))


def test_a_bulk_ingest_that_was_aborted_starts_again(store, in_parts, monkeypatch):
    commit, aborted = bulk_upload.BulkUpload._commit, []

    def commit_too_late(upload, parts):
        if not aborted:
            aborted.append(upload._end("AbortParts", PartsRequest(**upload._names), PATIENCE_SECONDS))
        return commit(upload, parts)

    monkeypatch.setattr(bulk_upload.BulkUpload, "_commit", commit_too_late)
    before = store.version
    report = store.ingest("aborted", in_parts, create=True)
    assert aborted and (report["version"], report["cells"], store.version) == (before + 1, 800, before + 1)
    assert store["aborted"].a.sum().compute() == in_parts.a.sum()


def test_a_bulk_ingest_that_is_aborted_every_time_is_unavailable(store, in_parts, monkeypatch):
    commit = bulk_upload.BulkUpload._commit

    def commit_too_late(upload, parts):
        upload._end("AbortParts", PartsRequest(**upload._names), PATIENCE_SECONDS)
        return commit(upload, parts)

    monkeypatch.setattr(bulk_upload.BulkUpload, "_commit", commit_too_late)
    with pytest.raises(tx.Unavailable, match="Ingest again"):
        store.ingest("void", in_parts, create=True)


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


def test_a_cancelled_job_stops_and_stays_cancelled_at_every_node(cluster, store, tmp_path):
    job = store.query(ENDLESS_JOB).submit()
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(job.report)
        assert job.status() == "running"
        with pytest.raises(tx.Refused, match="another user's"):
            tx.connect(cluster.env()["TRIXEL_URL"], cluster.json("user", "add", "other")["token"]).job(job.id).cancel()
        job.cancel()
        assert waiting.exception(PATIENCE_SECONDS).code == "JOB_CANCELLED"
    await_idle_nodes(cluster)
    for node in cluster.nodes():
        assert tx.connect(node["url"], cluster.env()["TRIXEL_TOKEN"]).jobs()[-1].status() == "cancelled"
    assert "cancelled" in cluster.call("result", job.id, "-o", tmp_path / "out.nc").failed()


def test_a_job_comes_to_its_end_though_its_coordinator_is_killed(cluster, store):
    job = store.query(ENDLESS_JOB | {"for_each": {"k": "1..3000"}}).submit()
    cluster.kill(lost := coordinator(cluster, store))
    try:
        assert eventually(lambda: (state := job.status()) != "running" and state, "the job has ended") == "done"
        assert job.report()["cells_scanned"] == 24 * 20 * 26
    finally:
        cluster.start(lost)


def test_ctrl_c_ends_the_progress_bar_and_the_nodes_work(cluster, store):
    env = os.environ | cluster.env() | {"PYTHONPATH": str(PYTHON_CLIENT / "src")}
    # A shell makes what it runs in the background ignore Ctrl-C.
    program = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)" + ENDLESS
    with subprocess.Popen([sys.executable, "-c", program], env=env, stderr=subprocess.PIPE, text=True) as user:
        try:
            assert any("Computing" in line for line in user.stderr)
            user.send_signal(signal.SIGINT)
            assert any("Interrupted" in line for line in user.stderr)
            await_idle_nodes(cluster)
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
