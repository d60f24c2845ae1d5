import contextlib
import os
from pathlib import Path

import numpy as np
import pytest

from harness.cluster import Cluster
from harness.mirror import Mirror
from harness.one_jvm import LastingJvms
from harness.warm import chain_of, empty_cluster

SEED = int(os.environ.get("TRIXEL_TEST_SEED", "1"))


def pytest_terminal_summary(terminalreporter):
    terminalreporter.write_line(f"Random data and jobs came from TRIXEL_TEST_SEED={SEED}")


@pytest.fixture(scope="session")
def seed():
    return SEED


@pytest.fixture
def random():
    return np.random.default_rng(SEED)


@pytest.fixture(scope="session")
def job_count():
    """How many jobs each random test draws."""
    return int(os.environ.get("TRIXEL_TEST_JOBS", "24"))


@pytest.fixture(scope="module")
def summary_bytes():
    """Nodes keep summaries as they do for users. A module overrides this fixture to set another limit."""
    return ""


@pytest.fixture(scope="module", autouse=True)
def summary_limit(request, summary_bytes):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TRIXEL_SUMMARY_BYTES", summary_bytes)
        patch.setattr("harness.mirror.rereads", request.path.parent.name not in ("answers", "python", "bench"))
        yield


@pytest.fixture(scope="module", autouse=True)
def tile_size(request):
    """Tests of faults, growth and limits aim at base tiles. So may any module, by setting TILE_SIZE."""
    usual = None if request.path.parent.name in ("answers", "python") else "base"
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("harness.cluster.tile_size", getattr(request.module, "TILE_SIZE", usual))
        yield


@pytest.fixture(scope="module")
def cluster_options():
    """Small, so that several fit on a laptop. A module overrides this fixture to get another shape."""
    return {"sites": 2, "nodes_per_site": 2}


@pytest.fixture(scope="module")
def mirror(request, tmp_path_factory, cluster_options):
    """One federation for each module, or for each chain of them. Tests keep apart by using datasets of their own."""
    folder = tmp_path_factory.mktemp("federation")
    if chain_of(request.node.nodeid):
        yield Mirror(empty_cluster(cluster_options, folder), folder)
        return
    with Cluster(folder / "cluster", **cluster_options) as cluster:
        yield Mirror(cluster, folder)


@pytest.fixture(scope="module")
def one_jvm(request, tmp_path_factory):
    """For modules that try many files or jobs, one at a time: their clients' commands start no JVM each."""
    # Elsewhere, exports are a load that must come from processes of their own.
    further = ("export",) if request.path.parent.name == "answers" else ()
    with (
        contextlib.closing(LastingJvms(tmp_path_factory.mktemp("jvms"), further)) as jvms,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setattr("harness.cluster.lasting_jvms", jvms)
        yield


@pytest.fixture(scope="session")
def real_files():
    return Path(os.environ.get("TRIXEL_REAL_FILES") or pytest.skip("TRIXEL_REAL_FILES is not set"), "real")
