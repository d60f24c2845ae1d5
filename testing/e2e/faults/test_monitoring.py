"""What an operator sees as nodes fail: health, readiness, metrics, `status --check` and logs. And the port's TLS."""

import json
import re
import subprocess
from contextlib import contextmanager

import pytest
import requests
import xarray as xr
import yaml

from harness import notebook_data
from harness.cluster import REPOSITORY, Cluster, eventually, trixel
from harness.ports import free_node_port
from harness.web import Metrics, status

JOB = {
    "from": "rain",
    "time": ["2015-01-30", "2015-02-06"],
    "group": {"degrees": 1},
    "compute": {"n": "count(rain.rate)"},
}


def load_rain(cluster, folder):
    notebook_data.load(cluster, folder, {"rain": notebook_data.datasets()["rain"]})
    (folder / "job.json").write_text(json.dumps(JOB))
    return folder / "job.json"


def test_health_and_metrics_follow_the_loss_of_nodes(tmp_path):
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=1) as cluster:
        first, second, third = cluster.names()
        base = cluster.node(first)["http"]
        answer = cluster.json("submit", load_rain(cluster, tmp_path), node=first, env={"TRIXEL_USER": "ada\nforged"})
        expected = xr.open_zarr(answer["zarr_url"], chunks=None).load()
        cluster.await_full_replication()
        assert cluster.json("status", check=True)["fully_replicated"]
        assert [status(base + path) for path in ("/healthz", "/readyz")] == [200, 200]
        log = (cluster.folder / f"logs/{first}.log").read_text()
        assert re.search(f"Job {answer['job']} of user '.*ada forged' reads version", log)

        everyone = [Metrics(cluster, name) for name in cluster.names()]
        assert sum(each.total("trixel_catalog_is_leader") for each in everyone) == 1
        stored = cluster.status()["nodes"][0]["bytes_stored"]
        assert everyone[0].total("trixel_stored_bytes") == stored > 0
        assert sum(each.total("trixel_link_sent_bytes_total", **{"class": "ingest"}) for each in everyone) > stored
        assert everyone[0].total("trixel_call_duration_seconds_count", method="Submit") == 1
        assert 0 < everyone[0].total("trixel_disk_free_bytes") < everyone[0].total("trixel_disk_size_bytes")
        assert_rules_and_guide_fit(everyone[0])

        cluster.kill(third)
        degraded = cluster.call("status", check=True, json=True)
        assert "not fully replicated" in degraded.failed(3) and json.loads(degraded.stdout)["nodes_down"] == 1
        cluster.kill(second)
        eventually(lambda: status(base + "/readyz") == 503, "the node misses its catalog")
        assert status(base + "/healthz") == 200 and Metrics(cluster, first).total("trixel_ready") == 0
        assert "catalog" in cluster.call("status", check=True).failed(3)

        cluster.kill(first)
        cluster.start(first)
        assert [status(base + path) for path in ("/healthz", "/readyz")] == [200, 503]
        cluster.start(second)
        eventually(lambda: status(base + "/readyz") == 200, "the node is ready again")
        xr.testing.assert_identical(xr.open_zarr(answer["zarr_url"], chunks=None), expected)


def assert_rules_and_guide_fit(metrics):
    served = {sample.name for sample in metrics.samples} | {"trixel_scrub_age_seconds"}
    rules = yaml.safe_load((REPOSITORY / "deploy/alerts.yml").read_text())["groups"][0]["rules"]
    assert {name for rule in rules for name in re.findall(r"(?<!:)\b(?:trixel|process)_\w+", rule["expr"])} <= served
    # A dead federation has no series, and only `absent` is true of none.
    assert any(rule["expr"].startswith("absent(") and rule["labels"]["severity"] == "critical" for rule in rules)
    ours = {re.sub("_(bucket|count|sum)$", "", name) for name in served if name.startswith("trixel_")}
    assert set(re.findall(r"`(trixel_\w+)`", (REPOSITORY / "docs/operations/monitoring.md").read_text())) == ours


def test_a_chunk_without_a_replica_is_an_error_and_not_missing_values(tmp_path):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1) as cluster:
        job, (name,) = load_rain(cluster, tmp_path), cluster.names()
        cluster.kill(name)
        for segment in (cluster.folder / "nodes" / name / "pieces/segments").iterdir():
            segment.unlink()
        cluster.start(name)
        url = cluster.json("submit", job)["zarr_url"]
        assert xr.open_zarr(url, chunks=None).lat.size == 180
        assert status(url + "/n/0.0") == 503


def openssl(folder, words):
    subprocess.run(["openssl", *words.split()], cwd=folder, check=True, capture_output=True)


@contextmanager
def running(config):
    with subprocess.Popen([REPOSITORY / "trixel", "node", "--config", config]) as node:
        try:
            yield node
        finally:
            node.kill()


def test_beyond_loopback_the_port_has_tls(tmp_path):
    (tmp_path / "hosts").write_text("oslo 127.0.0.1\n")
    port = free_node_port()
    trixel(
        "configure", tmp_path / "hosts", "-o", tmp_path / "out", data="data", port=port, allow_small=True
    ).succeeded()
    folder = tmp_path / "out/oslo-1"
    config, plain = folder / "node.yaml", (folder / "node.yaml").read_text()

    def await_ready(node, authority):
        def is_ready():
            assert node.poll() is None
            try:
                return status(f"https://127.0.0.1:{port + 2}/readyz", verify=folder / authority) == 200
            except requests.exceptions.SSLError:
                raise
            except requests.ConnectionError:
                return False

        eventually(is_ready, "the node is ready")

    with running(config) as node:
        await_ready(node, "authority.pem")
        with pytest.raises(requests.ConnectionError):
            status(f"http://127.0.0.1:{port + 2}/healthz")

    openssl(folder, "genrsa -traditional -out web.key 2048")
    openssl(folder, "req -x509 -key web.key -subj /CN=web -addext subjectAltName=IP:127.0.0.1 -out web.pem")
    for wrong, words in {"oslo-1.key": "cannot use", "absent.key": "absent.key"}.items():
        config.write_text(f"{plain}http_certificate: web.pem\nhttp_key: {wrong}\n")
        assert words in trixel("node", config=config).failed()
    config.write_text(f"{plain}http_certificate: web.pem\nhttp_key: web.key\n")
    with running(config) as node:
        await_ready(node, "web.pem")
