"""A local federation and its clients, all on the benchmark's cores."""

import json
import os
import resource
import shlex
import shutil
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil

from ..data import java, say

LAUNCHER = Path(__file__).parents[5] / "trixel"


@contextmanager
def federation(method, output, shape, keep=False):
    """`shape` has the options of `cluster up`."""
    output.mkdir(parents=True, exist_ok=True)
    made = Federation(method, Path(tempfile.mkdtemp(prefix="peers-", dir=output)).resolve())
    try:
        made.cluster("up", *shape)
        yield made
    finally:
        if keep:
            say(f"The federation stays up, with the jobs' files. Stop it: ./trixel cluster down --dir {made.folder}")
        else:
            subprocess.run([LAUNCHER, "cluster", "down", "--dir", made.folder], capture_output=True)
            shutil.rmtree(made.folder)


class Federation:
    def __init__(self, method, folder):
        self.method = method
        self.folder = folder

    def cluster(self, verb, *options):
        return self._launch(["cluster", verb, "--dir", self.folder, *options], os.environ)

    def nodes(self):
        return json.loads((self.folder / "cluster.json").read_text())["nodes"]

    def processes(self):
        return [psutil.Process(node["pid"]) for node in self.nodes()]

    def sites(self):
        return list(dict.fromkeys(node["site"] for node in self.nodes()))

    def environment(self, site=None):
        words = shlex.split(self.cluster("env", "--site", site or self.sites()[0]), comments=True)
        return os.environ | dict(word.split("=", 1) for word in words if "=" in word)

    def command(self, *arguments, **variables):
        """Runs `./trixel`, and returns the seconds and the processor seconds that it took, start-up included."""
        environment = self.environment() | variables
        cpu_before, start = _cpu_of_ended_children(), time.perf_counter()
        self._launch(arguments, environment)
        return time.perf_counter() - start, _cpu_of_ended_children() - cpu_before

    @contextmanager
    def client(self, site=None):
        command, pipes = self.method.pinned(java("WarmClient")), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, env=self.environment(site), text=True, **pipes) as process:
            yield Client(process, self.folder / "answer.bin")

    def _launch(self, arguments, environment):
        command = self.method.pinned([LAUNCHER, *map(str, arguments)])
        done = subprocess.run(command, env=environment, capture_output=True, text=True)
        if done.returncode != 0:
            raise SystemExit(f"./trixel {arguments[0]} failed: {done.stderr}")
        return done.stdout


class Client:
    """The other end of `WarmClient.java`."""

    def __init__(self, process, answer_file):
        self._process = process
        self._answer_file = answer_file
        self.process = psutil.Process(process.pid)

    def ask(self, **request):
        print(json.dumps(request, default=str), file=self._process.stdin, flush=True)
        return json.loads(self._process.stdout.readline() or _ended())

    def run(self, text, regions=""):
        return self.ask(job=text, regions=regions)["seconds"], self._last_answer

    def _last_answer(self):
        self.ask(save=self._answer_file)
        return np.fromfile(self._answer_file, "<f8")


def _ended():
    raise SystemExit("Trixel's client has ended; its message is above.")


def _cpu_of_ended_children():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
