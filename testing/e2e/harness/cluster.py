"""A real local federation, driven through `./trixel` as a user would."""

import contextlib
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from . import one_jvm, processor_time
from .room import room, shares_for

REPOSITORY = Path(__file__).resolve().parents[3]
# Only so that a hang ends. No test depends on how long anything takes.
PATIENCE_SECONDS = 600
# About what `status` takes in a JVM of its own.
STATUS_SECONDS = 0.8
# With -p, Linux's ps would read about every process.
PS_ONE_PID = "-q" if sys.platform == "linux" else "-p"
# Set by the fixture `one_jvm`.
lasting_jvms: one_jvm.LastingJvms | None = None
# For new datasets; None leaves the choice to the node. Set by the fixture `tile_size`.
tile_size: str | None = "base"
# Of the clusters that are up. If a test fails, their logs are kept.
folders_in_use: set[Path] = set()


@dataclass
class Outcome:
    arguments: list[str]
    status: int
    stdout: str
    stderr: str

    def __str__(self):
        return f"trixel {shlex.join(self.arguments)} exited with {self.status}\n{self.stdout}\n{self.stderr[-3000:]}"

    def succeeded(self):
        assert self.status == 0, str(self)
        return self

    def json(self):
        return json.loads(self.succeeded().stdout)

    def failed(self, status=2):
        """Returns the message, having checked the exit status, and that there is one and it is no stack trace."""
        assert self.status == status, f"expected exit status {status}, but {self}"
        assert "\tat " not in self.stderr, str(self)
        message = self.stderr
        if "--json" in self.arguments:
            error = json.loads(self.stdout)["error"]
            assert error["code"], str(self)
            message = error["message"]
        assert message.strip(), str(self)
        return message


def trixel(*arguments, env=None, cwd=None, **options):
    """Options become flags: `halo_km=5` is `--halo-km 5`, `json=True` is `--json`, a list is joined by commas."""
    arguments = [str(argument) for argument in arguments]
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            arguments.append(flag)
        elif value is not None:
            arguments += [flag, ",".join(map(str, value)) if isinstance(value, list) else str(value)]
    if lasting_jvms and arguments and arguments[0] in lasting_jvms.commands:
        return Outcome(arguments, *lasting_jvms.run(arguments, os.environ | (env or {}), cwd, PATIENCE_SECONDS))
    try:
        done = subprocess.run(
            [REPOSITORY / "trixel", *arguments],
            env=os.environ | (env or {}),
            cwd=cwd,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=PATIENCE_SECONDS,
        )
    except subprocess.TimeoutExpired as hang:
        hang.add_note((hang.stderr or b"")[-8000:].decode(errors="replace"))
        raise
    return Outcome(arguments, done.returncode, done.stdout, done.stderr)


def concurrently(function, items, threads=None):
    """Like `map`. A command spends much of its time starting, so several run at once."""
    with ThreadPoolExecutor(threads or min(6, max(2, os.cpu_count() // 4))) as pool:
        return list(pool.map(function, items))


def eventually(condition, what, seconds=PATIENCE_SECONDS, pause=0.1):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(pause)
    return result


def _start_watchdog(folder):
    """Takes the cluster down when its standard input closes, as it does even if this process is killed.

    It does so twice, since a command that this process began may yet start a node.
    """
    script = 'read -r _; "$0" cluster down --dir "$1"; sleep 5; "$0" cluster down --dir "$1"'
    return subprocess.Popen(
        ["sh", "-c", script, REPOSITORY / "trixel", folder],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )


class Cluster:
    """Use it in `with`, which takes it down whatever happens. Options are those of `cluster up`."""

    def __init__(self, folder, *, sites=3, nodes_per_site=5, heap="512m", **options):
        self.folder = Path(folder)
        self.options = {"sites": sites, "nodes_per_site": nodes_per_site, "heap": heap, **options}
        self._environments = {}
        self._room = contextlib.ExitStack()

    def __enter__(self):
        nodes = self.options["sites"] * self.options["nodes_per_site"]
        self._room.enter_context(room(shares_for(nodes, self.options["heap"])))
        self._watchdog = _start_watchdog(self.folder)
        folders_in_use.add(self.folder)
        try:
            trixel("cluster", "up", dir=self.folder, **self.options).succeeded()
            self.env()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        try:
            self.down()
        finally:
            folders_in_use.discard(self.folder)
            self._watchdog.kill()
            self._watchdog.communicate()
            self._room.close()

    def down(self):
        if not (self.folder / "cluster.json").exists():
            return
        names = self.names()
        try:
            self.thaw(*names)
            trixel("cluster", "down", dir=self.folder).succeeded()
            assert not any(map(self.is_running, names)), "`cluster down` left nodes running"
        finally:
            self.kill(*names)

    def nodes(self):
        return json.loads((self.folder / "cluster.json").read_text())["nodes"]

    def node(self, name):
        return next(node for node in self.nodes() if node["name"] == name)

    def names(self, site=None):
        return [node["name"] for node in self.nodes() if site in (None, node["site"])]

    def sites(self):
        return list(dict.fromkeys(node["site"] for node in self.nodes()))

    def env(self, site=None):
        if site not in self._environments:
            exports = trixel("cluster", "env", dir=self.folder, site=site).succeeded().stdout
            words = shlex.split(exports, comments=True)
            self._environments[site] = dict(word.split("=", 1) for word in words if "=" in word)
        return self._environments[site]

    def call(self, *arguments, site=None, node=None, env=None, **options):
        """Runs a client's command: through any node, through one site's, or through one node alone."""
        if arguments[:2] == ("dataset", "create") and "--tiles" not in arguments:
            options.setdefault("tiles", tile_size)
        only = {"TRIXEL_URL": self.node(node)["url"]} if node else {}
        return trixel(*arguments, env=self.env(site) | only | (env or {}), **options)

    def json(self, *arguments, **options):
        return self.call(*arguments, json=True, **options).json()

    def status(self, **options):
        return self.json("status", **options)

    def await_full_replication(self):
        """A wait that outlasts its first look goes on in a JVM that lasts, at the pace of one that is started."""
        if self.status()["fully_replicated"]:
            return
        arguments = ["status", "--json"]
        with tempfile.TemporaryDirectory() as folder, contextlib.closing(one_jvm.LastingJvms(Path(folder))) as jvms:

            def is_whole():
                reply = jvms.run(arguments, os.environ | self.env(), None, PATIENCE_SECONDS)
                return Outcome(arguments, *reply).json()["fully_replicated"]

            eventually(is_whole, "the federation is fully replicated", pause=STATUS_SECONDS)

    def segment_bytes(self):
        """As the operating system counts them. A segment may go while it is being counted."""
        total = 0
        for node in self.nodes():
            for segment in Path(node["dir"], "pieces", "segments").iterdir():
                try:
                    total += segment.stat().st_size
                except FileNotFoundError:
                    continue
        return total

    def live_mebibytes(self, name):
        """Of the node's heap, after a full collection."""
        pid = self.node(name)["pid"]
        jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
        patience = f"-J-Dsun.tools.attach.attachTimeout={PATIENCE_SECONDS * 1000}"
        histogram = subprocess.check_output([jcmd, patience, str(pid), "GC.class_histogram"], text=True)
        return int(histogram.split()[-1]) / 2**20

    def times_logged(self, text):
        return sum(log.read_text().count(text) for log in (self.folder / "logs").glob("*.log"))

    def is_running(self, name):
        """Checks the command line too, since the pid of a dead node may have gone to another process."""
        listing = ["ps", "-ww", "-o", "args=", PS_ONE_PID, str(self.node(name)["pid"])]
        return str(self.folder) in subprocess.run(listing, capture_output=True, text=True).stdout

    def kill(self, *names):
        self._signal(names, signal.SIGKILL)
        eventually(lambda: not any(map(self.is_running, names)), f"{names} are dead")

    def stop(self, name):
        """As a supervisor would."""
        self._signal([name], signal.SIGTERM)
        eventually(lambda: not self.is_running(name), f"{name} has stopped")

    def freeze(self, *names):
        self._signal(names, signal.SIGSTOP)

    def thaw(self, *names):
        self._signal(names, signal.SIGCONT)

    def wipe(self, *names):
        """Kills the nodes and empties their disks."""
        self.kill(*names)
        for name in names:
            folder = Path(self.node(name)["dir"])
            shutil.rmtree(folder)
            folder.mkdir()
            for disk in self.node(name).get("disks", []):
                shutil.rmtree(disk, ignore_errors=True)

    def start(self, *names):
        """All at once, since none may be able to serve before a majority is back."""
        concurrently(lambda name: trixel("cluster", "start-node", name, dir=self.folder).succeeded(), names, len(names))

    def add(self, site, **options):
        """Returns the new nodes' names. Options are those of `cluster add-node`."""
        added = trixel("cluster", "add-node", dir=self.folder, site=site, json=True, **options).json()["nodes"]
        self._environments.clear()
        self._room.enter_context(room(len(added)))
        return [node["name"] for node in added]

    def _signal(self, names, number):
        for pid in [self.node(name)["pid"] for name in names if self.is_running(name)]:
            processor_time.note_node(pid)
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                continue
