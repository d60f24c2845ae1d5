import contextlib
import importlib

import pytest

from harness import notebook_data
from harness.cluster import Cluster
from harness.one_jvm import LastingJvms

importlib.import_module("harness.protocol")
tx = importlib.import_module("trixel")


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


@pytest.fixture(scope="module")
def data():
    return notebook_data.datasets()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, cluster_options, data):
    folder = tmp_path_factory.mktemp("federation")
    with Cluster(folder / "cluster", **cluster_options) as cluster:
        with contextlib.closing(LastingJvms(folder)) as jvms, pytest.MonkeyPatch.context() as patch:
            patch.setattr("harness.cluster.lasting_jvms", jvms)
            notebook_data.load(cluster, folder, data)
        yield cluster


@pytest.fixture(scope="module")
def store(cluster):
    with tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"]) as store:
        yield store
