"""Small disks under a cluster's nodes, which a test can fill as another program would."""

import contextlib
import errno
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

MIB = 1 << 20


class SmallDisks:
    """Use it in `with`, inside the cluster's. Skips the test where file systems cannot be mounted."""

    SIZE = 96 * MIB

    def __init__(self, cluster, *names):
        """Under the nodes that are named, or else under all."""
        self.cluster = cluster
        self.folders = {name: Path(cluster.node(name)["dir"]) for name in names or cluster.names()}
        self._mounts = contextlib.ExitStack()

    def __enter__(self):
        self.cluster.wipe(*self.folders)
        with contextlib.ExitStack() as mounts:
            for folder in self.folders.values():
                _mount(folder, self.SIZE)
                mounts.callback(subprocess.run, ["umount", "--lazy", folder], check=True)
            self.cluster.start(*self.folders)
            self._mounts = mounts.pop_all()
        return self

    def __exit__(self, *_):
        with self._mounts:
            self.cluster.kill(*self.folders)

    def fill(self, *names, leave=0):
        """Takes the room that is free now. What a node frees meanwhile is left for the next call to take."""
        for name in names:
            with open(self.folders[name] / "filler", "ab", buffering=0) as filler:
                room = self.free(name) - leave
                try:
                    while room > 0:
                        room -= filler.write(bytes(min(room, MIB)))
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise

    def empty(self, *names):
        for name in names:
            (self.folders[name] / "filler").unlink()

    def free(self, name):
        return shutil.disk_usage(self.folders[name]).free

    def has_preallocated_log(self, name):
        """Ratis sets a megabyte aside when it writes its log, and gives it back when it stops."""
        with contextlib.suppress(FileNotFoundError):
            return any(log.stat().st_size >= MIB for log in self.folders[name].glob("catalog/**/log_inprogress_*"))
        return False


@contextlib.contextmanager
def small_disk(folder: Path) -> Iterator[Path]:
    """One for a node to list."""
    folder.mkdir()
    _mount(folder, SmallDisks.SIZE)
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def _mount(folder, size):
    done = subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", folder], capture_output=True, text=True
    )
    if done.returncode != 0:
        pytest.skip(f"this needs to mount a tmpfs, which is not allowed here: {done.stderr.strip()}")
