"""Fixtures for tests that give the same data to the command's reader, as a file, and to Python's, from memory."""

import os
import subprocess
from types import SimpleNamespace

import pytest

from . import cluster
from .samples import save


@pytest.fixture
def quick_command(one_jvm, monkeypatch):
    """Puts the command on PATH, and has the Python client run it in a JVM that lasts."""

    def run(words, env, **_):
        outcome = cluster.trixel(*words[1:], env=env)
        return subprocess.CompletedProcess(words, outcome.status, outcome.stdout, outcome.stderr)

    monkeypatch.setenv("PATH", str(cluster.REPOSITORY), prepend=os.pathsep)
    monkeypatch.setattr("trixel.command.subprocess", SimpleNamespace(run=run, DEVNULL=subprocess.DEVNULL))


@pytest.fixture(params=["file", "memory"])
def ingest(request, store, tmp_path, quick_command):
    """Gives the report, and keeps the dataset's `name`. Each test has a dataset of its own for each key."""

    def ingest(data, key="", **options):
        ingest.name = "t" + "".join(filter(str.isalnum, request.node.name))[-50:] + key
        source = save(data, tmp_path / "a.nc") if request.param == "file" else data
        return store.ingest(ingest.name, source, create=True, **options)

    return ingest
