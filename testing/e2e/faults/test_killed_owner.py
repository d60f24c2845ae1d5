"""A test's limit ends `./trixel chaos` by SIGKILL. Its federation must not stay, and slow the tests that follow."""

import signal
import subprocess
import sys

from harness.cluster import REPOSITORY, Cluster, eventually

OWNER = """
import os, signal, sys
from harness.cluster import Cluster
with Cluster(sys.argv[1], sites=1, nodes_per_site=1) as cluster:
    cluster.freeze(*cluster.names())
    os.kill(os.getpid(), signal.SIGKILL)
"""


def test_a_cluster_ends_when_its_owner_is_killed(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    try:
        owner = subprocess.run([sys.executable, "-c", OWNER, cluster.folder], cwd=REPOSITORY / "testing" / "e2e")
        assert owner.returncode == -signal.SIGKILL
        eventually(lambda: not any(map(cluster.is_running, cluster.names())), "its node has ended")
    finally:
        cluster.down()
