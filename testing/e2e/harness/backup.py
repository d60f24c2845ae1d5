"""Takes a node back in time."""

import shutil
from pathlib import Path


def lose_marks(disk):
    """As the reboot of a stopped node's machine does."""
    for seat in (disk / "catalog" / "raft").glob("*"):
        for mark in Path("/dev/shm").glob(f"trixel-*/{seat.name}"):
            mark.unlink()


class Backup:
    """Of a node's data and configuration, at one instant."""

    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        self.disk, self.copy = Path(cluster.node(name)["dir"]), cluster.folder.parent / f"backup-{name}"
        self.config = cluster.folder / "config" / f"{name}.yaml"
        self.settings = self.config.read_text()
        cluster.freeze(name)
        shutil.copytree(self.disk, self.copy)
        cluster.thaw(name)

    def restore(self, *, reboot):
        """Leaves the node stopped. A reboot loses the disk's mark."""
        self.cluster.wipe(self.name)
        shutil.copytree(self.copy, self.disk, dirs_exist_ok=True)
        self.config.write_text(self.settings)
        if reboot:
            lose_marks(self.disk)
