"""No token or key reaches a log at any level, or a file that others can read."""

import re

import pytest

from harness.cluster import Cluster


@pytest.fixture(autouse=True, scope="module")
def healthy_at_the_end():
    """This module starts its own node, and needs no shared federation."""


@pytest.mark.parametrize("level", ["debug", "TRACE"])
def test_no_log_has_a_secret(tmp_path, monkeypatch, level):
    monkeypatch.setenv("TRIXEL_LOG", level)
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1) as cluster:
        logs = cluster.call("status").succeeded().stderr
        secrets = [text.split(".")[1] for name, text in cluster.env().items() if name.endswith("_TOKEN")]
    logs += "".join(file.read_text(errors="replace") for file in (cluster.folder / "logs").iterdir())
    keys = list((cluster.folder / "secrets").glob("*.key"))
    secrets += [re.search(r"[\w+/]{64}", key.read_text())[0] for key in keys]

    assert len(secrets) == 4 and "DEBUG" in logs
    assert [secret for secret in secrets if secret in logs] == []
    assert [file for file in [*keys, *(cluster.folder / "secrets").glob("*token")] if file.stat().st_mode & 0o077] == []
