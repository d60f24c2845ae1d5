"""A node with several disks does without one that is unmounted, and takes a new one in its place."""

import shutil
from pathlib import Path

from harness.cluster import eventually
from harness.known import load, only_number, total_of, write_globe


def test_an_unmounted_disk_costs_only_its_own_pieces(start_federation, tmp_path):
    mirror = start_federation(1, 2, disks=3)
    cluster = mirror.cluster
    name, _ = cluster.names()
    pid, lost = cluster.node(name)["pid"], Path(cluster.node(name)["disks"][1])
    file = write_globe(tmp_path / "rain.nc", 1)
    load(cluster, "rain", file)
    cluster.await_full_replication()

    def row():
        return next(node for node in cluster.status()["nodes"] if node["name"] == name)

    def states():
        return [disk["state"] for disk in row()["disks"]]

    def are_level():
        shares = [disk["bytes_stored"] for disk in row()["disks"]]
        return shares and min(shares) > 0.8 * max(shares)

    def total(dataset):
        cluster.call("run", mirror.write(total_of(dataset)), "-o", tmp_path / "total.csv", node=name).succeeded()
        return only_number(tmp_path / "total.csv")

    expected, before = total("rain"), eventually(lambda: (now := row())["up"] and now, "the node answers")
    assert [disk["path"] for disk in before["disks"]] == cluster.node(name)["disks"]
    assert sum(disk["bytes_stored"] for disk in before["disks"]) == before["bytes_stored"]
    eventually(are_level, "the disks hold equal shares")
    assert not list(Path(cluster.node(name)["dir"]).rglob("*.segment"))

    lost.rename(tmp_path / "unmounted")
    lost.mkdir()
    eventually(lambda: states() == ["ok", "failed", "ok"], "the disk has failed")
    assert total("rain") == expected
    after = eventually(lambda: (now := row())["bytes_stored"] >= before["bytes_stored"] and now, "it is refilled")
    copied = after["repaired"]["bytes_within_site"] - before["repaired"]["bytes_within_site"]
    assert 0 < copied <= before["disks"][1]["bytes_stored"]
    # The ingest needs this node's receipts, and so its new registration.
    load(cluster, "more", file)
    cluster.await_full_replication()
    assert total("more") == expected
    assert cluster.node(name)["pid"] == pid and cluster.is_running(name)
    assert "of this node's pieces missing" in (cluster.folder / "logs" / f"{name}.log").read_text()

    cluster.kill(name)
    cluster.start(name)
    eventually(lambda: states() == ["ok", "failed", "ok"], "the disk is still missed")
    assert not list(lost.iterdir())
    shutil.rmtree(tmp_path / "unmounted")
    (lost / "new-disk").touch()
    eventually(are_level, "the new disk has its share")
    assert total("rain") == total("more") == expected
