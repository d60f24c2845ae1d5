"""A disk that the kernel has made read-only refuses a sync too, which keeps it out after a kill."""

import subprocess

import yaml

from harness.cluster import Cluster
from harness.failing_disks import thin_disk
from harness.known import chance, known_bug, load, promise, total_of, within, write_globe


@known_bug("B1383", strict=False)
def test_it_is_read_after_a_kill(tmp_path):
    job = tmp_path / "job.yaml"
    job.write_text(yaml.safe_dump(total_of("rain") | {"reuse": False}))
    with thin_disk(tmp_path / "volume") as disk, Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1) as cluster:
        image = disk.pool / "image"
        subprocess.run(["umount", disk.folder], check=True)
        for request in "write /dev/null other", "clri other":
            subprocess.run(["debugfs", "-w", "-R", request, image], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop,errors=remount-ro", image, disk.folder], check=True)
        (name,) = cluster.names()
        config = cluster.folder / "config" / f"{name}.yaml"
        cluster.stop(name)
        config.write_text(f"{config.read_text()}\ndisks: [{disk.folder}]\n")
        cluster.start(name)
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 2))

        subprocess.run(["stat", disk.folder / "other"], capture_output=True)
        is_full = within(30, lambda: cluster.json("status")["nodes"][0]["disks"][0]["state"] == "full")
        chance(is_full, "the damaged inode made the disk read-only")
        cluster.kill(name)
        config.write_text(config.read_text().replace(f"[{disk.folder}]", f"[{disk.folder}, {tmp_path / 'spare'}]"))
        cluster.start(name)
        outcome = cluster.call("run", job, "-o", tmp_path / "out.csv", timeout="15s")
        promise(outcome.status == 0, outcome)
