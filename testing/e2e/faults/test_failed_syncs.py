"""After a failed sync, Linux shows bytes that the disk lacks. A node must not take them for a copy."""

import os
import shutil
from pathlib import Path

import pytest
import yaml

from harness.cluster import Cluster, eventually
from harness.failing_disks import thin_disk
from harness.known import load, only_number, total_of, write_globe


def test_pieces_that_only_the_page_cache_has_do_not_replace_the_durable_ones(tmp_path):
    job = tmp_path / "job.yaml"
    job.write_text(yaml.safe_dump(total_of("rain") | {"reuse": False}))
    with thin_disk(tmp_path / "volume") as disk, Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1) as cluster:
        (name,) = cluster.names()
        folder, config = Path(cluster.node(name)["dir"]), cluster.folder / "config" / f"{name}.yaml"

        def move_onto_the_disk():
            cluster.start(name)
            eventually(lambda: not list(folder.glob("pieces/segments/*.segment")), "the pieces have left dir")
            cluster.stop(name)

        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 2))
        cluster.call("run", job, "-o", tmp_path / "before.csv").succeeded()
        cluster.stop(name)
        shutil.copytree(folder / "pieces", tmp_path / "unmoved")
        config.write_text(f"{config.read_text()}\ndisks: [{disk.folder}]\n")
        move_onto_the_disk()

        # As if the node had been killed just when the sync of the copies failed.
        shutil.rmtree(folder / "pieces")
        (tmp_path / "unmoved").rename(folder / "pieces")
        (segment,) = disk.folder.glob("*/*.segment")
        records = segment.read_bytes()
        segment.write_bytes(b"")
        with disk.full_pool(), segment.open("ab", buffering=0) as file:
            file.write(records)
            with pytest.raises(OSError):
                os.fsync(file.fileno())

        move_onto_the_disk()
        disk.mount_again()
        cluster.start(name)
        cluster.call("run", job, "-o", tmp_path / "after.csv", timeout="20s").succeeded()
        assert only_number(tmp_path / "after.csv") == only_number(tmp_path / "before.csv")
