"""A node whose listed disks have all failed holds nothing, and says so."""

import urllib.error
import urllib.request
from pathlib import Path

from harness.cluster import Cluster, eventually
from harness.known import load, write_globe


def readiness(node):
    try:
        with urllib.request.urlopen(f"{node['http']}/readyz") as reply:
            return reply.status
    except urllib.error.HTTPError as error:
        with error:
            return error.code


def test_it_is_not_ready_nor_full_and_its_site_makes_up_for_it(tmp_path):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=4, disks=1, heap="384m") as cluster:
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
        cluster.call("healing", replace_after="10s").succeeded()
        node = cluster.nodes()[-1]
        disk = Path(node["disks"][0])

        def row():
            return next(each for each in cluster.status()["nodes"] if each["name"] == node["name"])

        disk.rename(tmp_path / "unmounted")
        absent = eventually(lambda: (now := row())["absent"] and now, "its site makes up for it", pause=1)
        assert absent["up"] and not absent["disk_full"]
        assert readiness(node) == 503
        cluster.await_full_replication()

        (tmp_path / "unmounted").rename(disk)
        eventually(lambda: not row()["absent"], "it is taken back", pause=1)
        eventually(lambda: readiness(node) == 200, "it is ready")
