"""Nodes started as on real machines: from `configure`, each in the foreground at an address of its own."""

import re
import shlex
import shutil
import subprocess
import sys

import pytest
import yaml

from harness.backup import lose_marks
from harness.cluster import REPOSITORY, concurrently, eventually, trixel
from harness.ports import free_node_port
from harness.room import room, shares_for


@pytest.fixture
def room_for_four_nodes():
    with room(shares_for(4, "1g")):
        yield


def test_a_small_federation_starts_only_when_told_to(tmp_path):
    hosts = tmp_path / "hosts"
    hosts.write_text("# One machine\noslo 127.0.0.1\n")
    assert "--allow-small" in trixel("configure", hosts, "-o", tmp_path / "refused").failed()
    assert not (tmp_path / "refused").exists()

    trixel("configure", hosts, "-o", tmp_path / "out", data=tmp_path / "data", allow_small=True).succeeded()
    config = tmp_path / "out/oslo-1/node.yaml"
    config.write_text(config.read_text().replace("allow_small: true", "allow_small: false"))
    assert "allow_small" in trixel("node", config=config).failed()


def test_nodes_that_join_at_once_get_names_of_their_own(tmp_path):
    hosts, out = tmp_path / "hosts", tmp_path / "out"
    hosts.write_text("oslo 127.0.0.1\n")
    trixel("configure", hosts, "-o", out, allow_small=True).succeeded()
    newcomers = [f"127.0.1.{number}" for number in range(1, 7)]
    concurrently(lambda host: trixel("member", "join", "lima", host, folder=out).succeeded(), newcomers, 6)
    assert len(list(out.glob("lima-*"))) == len(newcomers)
    assert all(host in (out / "oslo.env").read_text() for host in newcomers)
    assert yaml.safe_load((out / "lima-6/node.yaml").read_text())["listen"] == "0.0.0.0"


def test_a_newcomer_does_not_listen_on_another_machines_address(tmp_path):
    hosts, out = tmp_path / "hosts", tmp_path / "out"
    hosts.write_text("oslo 127.0.1.1\n")
    trixel("configure", hosts, "-o", out, allow_small=True).succeeded()
    config = out / "oslo-1/node.yaml"
    config.write_text(config.read_text().replace("0.0.0.0", "127.0.1.1"))
    trixel("member", "join", "oslo", "127.0.1.2", folder=out).succeeded()
    assert yaml.safe_load((out / "oslo-2/node.yaml").read_text())["listen"] == "127.0.1.2"


@pytest.mark.skipif(sys.platform != "linux", reason="needs several loopback addresses")
@pytest.mark.usefixtures("room_for_four_nodes")
def test_configured_nodes_bootstrap_a_federation_and_another_joins_and_leaves(tmp_path):
    addresses = {site: f"127.0.77.{number}" for number, site in enumerate(("oslo", "lima", "perth"), 1)}
    hosts = tmp_path / "hosts"
    hosts.write_text("".join(f"{site} {address}\n" for site, address in addresses.items()))
    port = free_node_port()
    trixel(
        "configure", hosts, "-o", tmp_path / "out", data="data", port=port, allow_small=True, keep_versions="30d"
    ).succeeded()
    exports = (tmp_path / "out/lima.env").read_text()
    assert "OPERATOR" not in exports
    exports += (tmp_path / "out/operator.token.env").read_text()
    env = dict(word.split("=", 1) for word in shlex.split(exports) if "=" in word)

    nodes = []

    def start(name, address):
        config = tmp_path / "out" / name / "node.yaml"
        config.write_text(re.sub("listen: .*", f"listen: {address}", config.read_text()))
        nodes.append(subprocess.Popen([REPOSITORY / "trixel", "node", "--config", config]))

    try:
        for site, address in addresses.items():
            start(f"{site}-1", address)

        def whole():
            assert all(node.poll() is None for node in nodes), "a node has stopped"
            return trixel("status", json=True, env=env).json()["fully_replicated"]

        eventually(whole, "the three nodes have bootstrapped their federation")
        assert trixel("status", json=True, env=env).json()["survives"] == "the loss of one whole site"
        eventually(lambda: trixel("retention", json=True, env=env).json()["keep_versions"] == "30d", "it is set")
        assert trixel("retention", keep_jobs="2d", json=True, env=env).json()["keep_jobs"] == "2d"

        assert "trixel configure" in trixel("member", "join", "oslo", "127.0.77.4", folder=tmp_path).failed()
        trixel("member", "join", "oslo", "127.0.77.4", folder=tmp_path / "out", weight=3).succeeded()
        assert "127.0.77.4" in (tmp_path / "out/lima.env").read_text()
        start("oslo-2", "127.0.77.4")

        def has_joined():
            last = trixel("status", json=True, env=env).json()["nodes"][-1]
            return whole() and (last["name"], last["weight"]) == ("oslo-2", 3) and last["slots"] > 0

        eventually(has_joined, "the new node has joined")
        secrets = [*(tmp_path / "out").glob("*.env"), *(tmp_path / "out").glob("*/*.key")]
        assert [file for file in secrets if file.stat().st_mode & 0o077] == []

        for node in nodes:
            node.kill()
            node.wait()
        nodes.clear()
        for disk in (tmp_path / "out").glob("*/data"):
            lose_marks(disk)
        for site, address in addresses.items():
            start(f"{site}-1", address)
        eventually(lambda: "trixel resume" in trixel("status", env=env).stdout, "the voters ask for their operator")
        assert trixel("resume", folder=tmp_path / "out", json=True).json()["silent"] == ["oslo-2"]
        assert trixel("retention", json=True, env=env).json()["keep_jobs"] == "2d"

        out = tmp_path / "out"
        assert "not been drained" in trixel("member", "remove", "oslo-2", env=env).failed()
        assert not list(out.glob("*/*.revoked"))
        trixel("member", "drain", "oslo-2", env=env).succeeded()
        trixel("configure", hosts, "-o", tmp_path / "other", allow_small=True).succeeded()
        refusal = trixel("member", "remove", "oslo-2", folder=tmp_path / "other", env=env).failed()
        assert "another federation" in refusal
        unsigned = trixel("member", "remove", "oslo-2", json=True, env=env | {"TRIXEL_OPERATOR_FOLDER": ""})
        assert not unsigned.json()["complete"] and "--folder" in unsigned.stderr

        # The operator's copy is not the nodes' own, so they can only have had the revocation through their ports.
        copy = shutil.copytree(out, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
        nodes[-1].kill()
        nodes.pop().wait()
        assert "perth-1 may" in trixel("member", "remove", "oslo-2", folder=copy, timeout="8s", env=env).failed(3)
        start("perth-1", addresses["perth"])
        assert trixel("member", "remove", "oslo-2", folder=copy, json=True, env=env).json()["complete"]
        assert all("oslo-2 " in (out / f"{site}-1/{site}-1.revoked").read_text() for site in addresses)
        assert not (copy / "oslo-2/oslo-2.key").exists()

        trixel("member", "join", "oslo", "127.0.77.5", folder=copy).succeeded()
        assert "oslo-2 " in (copy / "oslo-3/oslo-3.revoked").read_text()
        assert not any("127.0.77.4" in (copy / f"{site}.env").read_text() for site in addresses)
    finally:
        for node in nodes:
            node.kill()
            node.wait()


@pytest.mark.skipif(sys.platform != "linux", reason="needs several loopback addresses")
@pytest.mark.usefixtures("room_for_four_nodes")
def test_a_join_whose_node_never_started_can_be_taken_back(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    hosts, out, nodes = tmp_path / "hosts", tmp_path / "out", []
    hosts.write_text("oslo 127.0.78.1\n")
    trixel("configure", hosts, "-o", out, data="data", port=free_node_port(), allow_small=True).succeeded()
    config = out / "oslo-1/node.yaml"
    config.write_text(re.sub("listen: .*", "listen: 127.0.78.1", config.read_text()))
    exports = (out / "oslo.env").read_text() + (out / "operator.token.env").read_text()
    env = dict(word.split("=", 1) for word in shlex.split(exports) if "=" in word)

    def start(folder):
        with open(folder / "log", "w") as log:
            command = [REPOSITORY / "trixel", "node", "--config", folder / "node.yaml"]
            nodes.append(subprocess.Popen(command, stdout=log, stderr=log))

    try:
        start(out / "oslo-1")
        eventually(lambda: trixel("status", check=True, env=env).status == 0, "it is founded")
        restored = shutil.copytree(out, tmp_path / "restored", ignore=shutil.ignore_patterns("data"))
        for site, host in ("oslo", "127.0.78.2"), ("lima", "127.0.78.3"):
            trixel("member", "join", site, host, folder=out).succeeded()
        handed_out = shutil.copytree(out / "oslo-2", tmp_path / "handed-out")

        assert "no node or site 'oslo-9'" in trixel("member", "remove", "oslo-2", "oslo-9", env=env).failed()
        for _ in range(2):
            removed = trixel("member", "remove", "oslo-2", "lima", json=True, env=env).json()
            assert removed == {"nodes": ["lima-1", "oslo-2"], "complete": True}
        assert not re.search(r"127\.0\.78\.[23]", (out / "oslo.env").read_text())

        nodes[0].kill()
        nodes[0].wait()
        lose_marks(out / "oslo-1/data")
        start(out / "oslo-1")
        trixel("resume", folder=out).succeeded()
        start(handed_out)
        eventually(lambda: "has left the federation" in (handed_out / "log").read_text(), "its key is refused")
        assert [node["name"] for node in trixel("status", json=True, env=env).json()["nodes"]] == ["oslo-1"]

        trixel("member", "join", "oslo", "127.0.78.4", folder=restored).succeeded()
        assert [folder.name for folder in sorted(restored.glob("oslo-*"))] == ["oslo-1", "oslo-3"]
    finally:
        for node in nodes:
            node.kill()
            node.wait()
