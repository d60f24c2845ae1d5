"""Disks that hang or die under a node whose process lives on. They need root."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from .cluster import eventually

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class FailingDisks:
    """An ext4 on a loop device under each node. Use it in `with`, inside the cluster's, before anything is stored."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.folders = {node["name"]: Path(node["dir"]) for node in cluster.nodes()}
        self._mounts = contextlib.ExitStack()

    def __enter__(self):
        _require("mkfs.ext4", "fsfreeze")
        self.cluster.wipe(*self.folders)
        with contextlib.ExitStack() as mounts:
            for name, folder in self.folders.items():
                mounts.enter_context(_mounted(self.cluster.folder.parent / f"{name}.img", folder))
            self.cluster.start(*self.folders)
            self._mounts = mounts.pop_all()
        return self

    def __exit__(self, *_):
        with self._mounts:
            self.cluster.kill(*self.folders)

    @contextlib.contextmanager
    def hung(self, name):
        """Every write waits, and not even SIGKILL ends that."""
        subprocess.run(["fsfreeze", "--freeze", self.folders[name]], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.folders[name]], check=True)

    def destroy(self, name):
        """Every read and write fails from now on."""
        root = os.open(self.folders[name], os.O_RDONLY)
        try:
            fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        finally:
            os.close(root)


@contextlib.contextmanager
def hung_reads(cluster, name):
    """Every read of the node's present segments waits, held up by `strace`."""
    _require("strace")
    node = cluster.node(name)
    paths = [option for segment in Path(node["dir"], "pieces", "segments").iterdir() for option in ("-P", segment)]
    delay = ["-e", "trace=pread64", "-e", "inject=pread64:delay_enter=1000000000"]
    command = ["strace", "-f", "-o", os.devnull, "-p", str(node["pid"]), *paths, *delay]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as tracer:

        def is_attached():
            if tracer.poll() is not None:
                pytest.skip("this needs strace to attach to a node, which is not allowed here")
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                threads = Path(f"/proc/{node['pid']}/task").iterdir()
                return all(f"TracerPid:\t{tracer.pid}\n" in (thread / "status").read_text() for thread in threads)

        try:
            eventually(is_attached, "strace has attached")
            yield
        finally:
            tracer.kill()


def _require(*tools):
    for tool in tools:
        if not shutil.which(tool):
            pytest.skip(f"this needs {tool}, which is not installed")


@contextlib.contextmanager
def _mounted(image, folder, *options):
    """A watchdog undoes the mount when its standard input closes, as it does even if this process is killed."""
    script = 'read -r _; fsfreeze --unfreeze "$1"; umount --lazy "$1"; rm -f "$0"'
    subprocess.run(["mkfs.ext4", "-q", *options, image, "256M"], check=True, capture_output=True)
    done = subprocess.run(["mount", "-o", "loop", image, folder], capture_output=True, text=True)
    if done.returncode != 0:
        pytest.skip(f"this needs to mount a loop device, which is not allowed here: {done.stderr.strip()}")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(["sh", "-c", script, image, folder], start_new_session=True, **pipes):
        (folder / "lost+found").rmdir()
        yield


@contextlib.contextmanager
def disk_that_loses_power(folder):
    """Yields a function that covers the folder with a copy of just what has reached its device."""
    _require("mkfs.ext4")
    folder.mkdir()
    image, kept = folder.with_suffix(".img"), folder.with_suffix(".kept")
    with _mounted(image, folder), contextlib.ExitStack() as mounts:

        def lose_power():
            subprocess.run(["cp", "--sparse=always", image, kept], check=True)
            subprocess.run(["mount", "-o", "loop", kept, folder], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", folder], check=True)

        yield lose_power


class ThinDisk:
    """An ext4 on a thin volume. Its metadata has its blocks already."""

    def __init__(self, folder: Path, pool: Path) -> None:
        self.folder, self.pool = folder, pool

    @contextlib.contextmanager
    def full_pool(self) -> Iterator[None]:
        """Data cannot be written to a block that is free now."""
        subprocess.run(["sync", "--file-system", self.folder], check=True)
        subprocess.run(["fstrim", self.folder], check=True)
        subprocess.run(["dd", "if=/dev/zero", f"of={self.pool / 'filler'}", "bs=4k"], capture_output=True)
        try:
            yield
        finally:
            (self.pool / "filler").unlink()

    def mount_again(self) -> None:
        """That empties the page cache, as a reboot does."""
        subprocess.run(["umount", self.folder], check=True)
        subprocess.run(["mount", "-o", "loop", self.pool / "image", self.folder], check=True)


@contextlib.contextmanager
def thin_disk(folder: Path) -> Iterator[ThinDisk]:
    _require("mkfs.ext4", "fstrim", "fallocate")
    pool = folder.with_suffix(".pool")
    folder.mkdir()
    pool.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=264m", "pool", pool], capture_output=True).returncode:
        pytest.skip("this needs to mount a tmpfs, which is not allowed here")
    try:
        with _mounted(pool / "image", folder, "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0"):
            subprocess.run(["fallocate", "--length", "256M", pool / "image"], check=True)
            yield ThinDisk(folder, pool)
    finally:
        subprocess.run(["umount", "--lazy", pool], check=True)
