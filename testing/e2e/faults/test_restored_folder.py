"""A node's `dir` is put back without its disks, on which a compaction has since replaced all that it knows."""

import shutil
import time
from pathlib import Path

import pytest
import yaml

from harness.cluster import Cluster, eventually, trixel
from harness.known import only_number, total_of, write_globe

SWEEP_SECONDS = 5


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_recover_names_what_is_gone_and_the_later_folder_still_has_it(tmp_path, is_snapshot):
    job = tmp_path / "job.yaml"
    job.write_text(yaml.safe_dump(total_of("rain") | {"reuse": False}))
    options = {"disks": 2, "no_compaction": True, "sweep_after": f"{SWEEP_SECONDS}s"}
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1, **options) as cluster:
        (name,) = cluster.names()
        folder = Path(cluster.node(name)["dir"])

        def segments():
            return {path for disk in cluster.node(name)["disks"] for path in Path(disk).glob("*/*.segment")}

        def restore(copy, aside):
            cluster.stop(name)
            folder.rename(tmp_path / aside)
            (tmp_path / copy).rename(folder)
            trixel("cluster", "up", dir=cluster.folder)
            return cluster.json("recover", folder=cluster.folder, restored=True)

        files = [write_globe(tmp_path / f"{hour}.nc", 30, [hour]) for hour in range(4)]
        cluster.call("dataset", "create", "rain", like=files[0]).succeeded()
        for file in files:
            cluster.call("ingest", "rain", file).succeeded()
        cluster.call("run", job, "-o", tmp_path / "before.csv").succeeded()
        pause, go_on = (cluster.freeze, cluster.thaw) if is_snapshot else (cluster.stop, cluster.start)
        pause(name)
        shutil.copytree(folder, tmp_path / "backup", symlinks=True)
        backed_up = segments()
        go_on(name)
        cluster.call("compaction", on=True, quiet="1s", many=4).succeeded()
        eventually(lambda: not backed_up & segments(), "the compacted pieces are erased")

        shutil.copytree(tmp_path / "backup", tmp_path / "again", symlinks=True)
        gone = restore("backup", aside="later")["gone"]
        assert [loss["dataset"] for loss in gone] == ["rain"] * len(files)
        eventually(lambda: cluster.times_logged("older than its disks"), "the node warns")
        time.sleep(2 * SWEEP_SECONDS)
        restore("again", aside="first")
        time.sleep(3 * SWEEP_SECONDS)

        assert restore("later", aside="earlier")["gone"] == []
        cluster.call("run", job, "-o", tmp_path / "after.csv").succeeded()
        assert only_number(tmp_path / "after.csv") == only_number(tmp_path / "before.csv")
