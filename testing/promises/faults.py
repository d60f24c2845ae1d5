"""Harms nodes and links, mends them, and records from when to when each node was out."""

import fcntl
import json
import os
import shutil
import struct
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from lab import SetupFailed, empty, system, wait_for

RECOVERY = 180  # seconds from the mending to `fully_replicated`
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class Faults:
    def __init__(self, lab, recorder, draw):
        self.lab, self.recorder, self.draw = lab, recorder, draw
        self.out = {}  # (node, "dead" | "frozen" | "slow" | "cut" | "disk" | "full") -> its record so far

    # What is where.

    def sites(self):
        """The sites, in a random order."""
        sites = sorted({node["site"] for node in self.lab.nodes().values()})
        return self.draw.sample(sites, len(sites))

    def of(self, *sites):
        return [name for name, node in self.lab.nodes().items() if node["site"] in sites]

    def status(self, via=None, timeout=10):
        well = [name for name in self.lab.nodes() if all(name != node for node, _ in list(self.out))]
        return self.recorder.command("status", via=via or well, timeout=timeout)["reply"]

    def leader(self):
        for _ in range(10):
            for node in self.status().get("nodes", []):
                if node.get("leader"):
                    return node["name"]
        return self.draw.choice(self.of(*self.sites()))

    def site_and_two(self, including=None):
        """A site's nodes, and two others."""
        site = self.lab.nodes()[including]["site"] if including else self.sites()[0]
        return self.of(site), self.draw.sample([name for name in self.lab.nodes() if name not in self.of(site)], 2)

    def link_bytes(self):
        return sum(link["bytes"] for link in json.loads((self.lab.cluster / "links.json").read_text())["links"])

    # Waiting for a moment.

    def after_acknowledgement(self):
        count = len(self.recorder.versions)
        wait_for(lambda: len(self.recorder.versions) > count, 30, 0.005)

    def watch_logs(self, words):
        """Gives a function that waits until some node logs these words from now on, and says whether one did."""

        def count():
            return sum(path.read_text(errors="replace").count(words) for path in self.lab.cluster.glob("logs/*.log"))

        before = count()
        return lambda seconds: wait_for(lambda: count() > before, seconds, 0.05)

    def let_work(self, seconds, commands=12):
        """Waits that long, and until so many commands have begun and succeeded, so that none just outwaits a fault."""
        began, first = self.recorder.now(), len(self.recorder.history)
        time.sleep(seconds)
        wait_for(
            lambda: (
                sum(
                    r.get("op") in ("ingest", "run") and r["exit"] == 0 and r["began"] > began
                    for r in self.recorder.history[first:]
                )
                >= commands
            ),
            75,
        )

    # Harming and mending.

    @contextmanager
    def _harming(self, state, what, names):
        began = self.recorder.now()
        yield
        if names:
            print(f"  {began:7.1f} s  {what} {' '.join(names)}", flush=True)
            self.recorder.note(type="fault", what=what, nodes=list(names), began=began)
        for name in names:
            self.out.setdefault((name, state), dict(node=name, state=state, began=began, sure_from=self.recorder.now()))

    @contextmanager
    def mending(self, state, names):
        sure_until = self.recorder.now()
        yield
        for name in names:
            if (name, state) in self.out:
                self.recorder.note(
                    type="outage", **self.out.pop((name, state)), sure_until=sure_until, ended=self.recorder.now()
                )

    @contextmanager
    def beyond_the_promise(self):
        """Meanwhile work need not go on. All else holds."""
        began = self.recorder.now()
        try:
            yield
        finally:
            self.recorder.note(type="beyond", began=began, ended=self.recorder.now())

    def kill(self, *names, what="kill"):
        with self.mending("frozen", names), self._harming("dead", what, names):
            self.lab.kill(*names)

    def stop(self, *names: str) -> None:
        with self._harming("dead", "stop", names):
            if not self.lab.stop(*names):
                self.recorder.measure("P62", f"times that {' '.join(names)} did not stop within a minute", 1, 0)
                self.lab.kill(*names)

    def wipe(self, *names):
        self.kill(*names, what="wipe")
        self.lab.wipe(*names)
        for name in names:
            self.out[name, "dead"].setdefault("wiped_at", self.recorder.now())

    def power_off(self, *names):
        """All that is not on their disks is lost. Unsynced writes are not."""
        self.kill(*names, what="power off")
        for name in names:
            self.lab.forget(self.lab.disk(name))

    def _backups(self, names: tuple[str, ...]) -> list[tuple[str, Path, Path]]:
        """Each folder of these nodes, and the place for its copy."""
        return [
            (name, folder, self.lab.dir / f"backup-{name}-{number}")
            for name in names
            for number, folder in enumerate(self.lab.folders(name))
        ]

    def back_up(self, *names):
        """Copies the disks as they are at one instant. Of a volume, it takes a snapshot."""
        self.freeze(*names)
        for name, disk, backup in self._backups(names):
            if disk in self.lab.mounts:
                system("fsfreeze", "--freeze", disk)
                system("cp", "--sparse=always", self._image(name), f"{backup}.img")
                system("fsfreeze", "--unfreeze", disk)
            else:
                shutil.rmtree(backup, ignore_errors=True)
                system("cp", "-a", disk, backup)
        self.thaw(*names)

    def roll_back(self, *names, in_place=False):
        """A volume keeps all its inodes and times. `in_place`, files that still exist keep their inodes."""
        self.kill(*names, what="roll back")
        for name, disk, backup in self._backups(names):
            if disk in self.lab.mounts:
                self.lab.unmount(disk)
                os.replace(f"{backup}.img", self._image(name))
                self.lab.mount(disk, "-o", "loop", self._image(name))
            elif in_place:
                for path in sorted(disk.rglob("*"), reverse=True):
                    if not (backup / path.relative_to(disk)).exists():
                        path.rmdir() if path.is_dir() else path.unlink()
                shutil.copytree(backup, disk, dirs_exist_ok=True)
            else:
                shutil.rmtree(disk)
                backup.rename(disk)

    def swap_disks(self, one, other):
        self.kill(one, other, what="swap the disks of")
        aside = self.lab.dir / "aside"
        for first, second in zip(self.lab.folders(one), self.lab.folders(other), strict=True):
            for source, target in [(first, aside), (second, first), (aside, second)]:
                source.rename(target)

    def _image(self, name):
        return self.lab.dir / f"{name}.img"

    def give_volumes(self, *names):
        """Replaces the disks by empty file systems of their own, and waits until these are filled. It needs root."""
        names = [name for name in names if self.lab.disk(name) not in self.lab.mounts]
        self.wipe(*names)
        for name in names:
            system("truncate", "-s", "2G", self._image(name))
            system("mkfs.ext4", "-q", "-J", "size=8", self._image(name))
            self.lab.mount(self.lab.disk(name), "-o", "loop", self._image(name))
            empty(self.lab.disk(name))
        if not self.recover():
            raise SetupFailed("the volumes were not filled")

    def give_up_volume(self, name):
        """The node starts again with an empty folder."""
        self.wipe(name)
        self.lab.unmount(self.lab.disk(name))
        self.start(name)

    @contextmanager
    def filling(self, names):
        """Meanwhile these nodes' disks may be full."""
        with self._harming("full", "fill the disks of", names):
            pass
        try:
            yield
        finally:
            with self.mending("full", names):
                pass

    @contextmanager
    def _failing_disks(self, what, names, harm, mend):
        with self._harming("disk", what, names):
            harm()
        try:
            yield
        finally:
            with self.mending("disk", names):
                mend()

    def hung_volume(self, name):
        def freeze(option):
            return lambda: system("fsfreeze", option, self.lab.disk(name))

        return self._failing_disks("hang the disk of", [name], freeze("--freeze"), freeze("--unfreeze"))

    def dead_volume(self, name):
        """Every read and write fails. Afterwards the node is stopped, and its volume mounted again."""
        disk = self.lab.disk(name)

        def shut_down():
            root = os.open(disk, os.O_RDONLY)
            fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
            os.close(root)

        def mount_again():
            self.kill(name)
            self.lab.unmount(disk)
            self.lab.mount(disk, "-o", "loop", self._image(name))

        return self._failing_disks("break the disk of", [name], shut_down, mount_again)

    def segments(self, name):
        return sorted(path for folder in self.lab.folders(name) for path in folder.glob("**/segments*/*"))

    def read_errors(self, *names):
        """Reads of the pieces that are stored now fail with EIO. A node may stop for that. It needs `strace`."""
        tracers = []

        def attach():
            for name in names:
                paths = [option for path in self.segments(name) for option in ("-P", path)]
                tracers.append(
                    subprocess.Popen(
                        [
                            "strace",
                            "-f",
                            "-qq",
                            "-o",
                            self.lab.dir / f"trace-{name}",
                            "-p",
                            str(self.lab.nodes()[name]["pid"]),
                            *paths,
                            "-e",
                            "trace=pread64,read",
                            "-e",
                            "inject=pread64,read:error=EIO",
                        ]
                    )
                )

        def detach():
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
            self.kill(*(name for name in names if not self.lab.alive(name)))
            if not all("EIO" in (self.lab.dir / f"trace-{name}").read_text() for name in names):
                raise SetupFailed("no read failed")

        return self._failing_disks("fail the reads of", names, attach, detach)

    def start(self, *names):
        with self.mending("dead", names):
            exits = self.lab.start(*names)
        print(f"  {self.recorder.now():7.1f} s  started {' '.join(names)}", flush=True)
        if any(exits):
            self.recorder.measure("P62", f"failed `start-node`s of {' '.join(names)}", sum(map(bool, exits)), 0)

    def freeze(self, *names):
        with self._harming("frozen", "freeze", names):
            self.lab.freeze(*names)

    def thaw(self, *names):
        with self.mending("frozen", names):
            self.lab.thaw(*names)

    @contextmanager
    def stuttering(self, names, stopped, running):
        """The nodes live, but are stopped for most of the time."""
        over = threading.Event()

        def stutter(name):
            while not over.is_set():
                self.lab.freeze(name)
                time.sleep(stopped)
                self.lab.thaw(name)
                time.sleep(running)

        threads = [threading.Thread(target=stutter, args=(name,), daemon=True) for name in names]
        with self._harming("slow", f"stop for {stopped} s after every {running} s", names):
            for thread in threads:
                thread.start()
        try:
            yield
        finally:
            with self.mending("slow", names):
                over.set()
                for thread in threads:
                    thread.join()

    def cut_off(self, site, only_from=None):
        with self._harming("cut", "cut off", self.of(site)):
            for other in [only_from] if only_from else {node["site"] for node in self.lab.nodes().values()} - {site}:
                self.lab.must("cluster", "partition", "--dir", self.lab.cluster, site, other)

    def heal(self):
        with self.mending("cut", self.nodes_that_are("cut")):
            self.lab.must("cluster", "heal", "--dir", self.lab.cluster)

    def nodes_that_are(self, state):
        return [name for name, its in list(self.out) if its == state]

    def mend_all(self):
        self.thaw(*self.nodes_that_are("frozen"))
        if self.nodes_that_are("cut"):
            self.heal()
        for name in self.lab.nodes():
            if not self.lab.alive(name) and name not in self.nodes_that_are("dead"):
                self.recorder.measure("P62", f"times that {name} ended by itself", 1, 0)
                self.kill(name)
        if self.nodes_that_are("dead"):
            self.start(*self.nodes_that_are("dead"))

    def catalog_within(self, seconds):
        return wait_for(lambda: self.status().get("catalog_available"), seconds, 1)

    def whole_within(self, seconds):
        def whole():
            status = self.status()
            return status.get("fully_replicated") and status["nodes_down"] == 0

        return wait_for(whole, seconds, 1)

    def recover(self):
        """Mends everything, and says whether the federation became whole in time."""
        self.mend_all()
        began = self.recorder.now()
        whole = self.whole_within(RECOVERY)
        self.recorder.measure(
            "P8",
            "seconds until fully replicated",
            self.recorder.now() - began if whole else float("inf"),
            RECOVERY + 10,
        )
        return whole
