import importlib

import pytest

importlib.import_module("harness.protocol")


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


@pytest.fixture(scope="module")
def cluster(mirror, one_jvm):
    return mirror.cluster
