"""Each module shares one federation (`mirror`), which must come through every test unharmed."""

import numpy as np
import pytest

from harness.bare import BareClient
from harness.files import write_grid

CANARY_JOB = {
    "from": "canary",
    "time": ["2016-01-01", "2016-01-02"],
    "group": {"degrees": 30},
    "compute": {"total": "sum(canary.v)", "cells": "count(canary.v)"},
}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 3, "nodes_per_site": 1, "heap": "1g"}


@pytest.fixture(scope="module")
def cluster(mirror):
    return mirror.cluster


@pytest.fixture
def bare(cluster):
    with BareClient(cluster) as connection:
        yield connection


@pytest.fixture(scope="module")
def assert_healthy(mirror, seed):
    """A function that checks that no node has died, and that each still answers a job with the reference's bits."""
    lat, lon = np.arange(-85.0, 90, 10), np.arange(-175.0, 180, 10)
    values = np.random.default_rng(seed).random((2, len(lat), len(lon)), np.float32)
    mirror.load("canary", write_grid(mirror.folder / "canary.nc", lat, lon, np.arange(2), {"v": values}))

    def check():
        cluster = mirror.cluster
        assert [name for name in cluster.names() if not cluster.is_running(name)] == [], "these nodes died"
        assert cluster.times_logged("OutOfMemoryError") + cluster.times_logged("OutOfDirectMemoryError") == 0
        for name in cluster.names():
            mirror.check(CANARY_JOB, node=name)

    return check


@pytest.fixture(autouse=True, scope="module")
def healthy_at_the_end(assert_healthy):
    """Once for each module, since it takes seconds. A test that attacks memory calls `assert_healthy` itself."""
    yield
    assert_healthy()
