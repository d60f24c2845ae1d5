"""For the tests of the bugs that are still open. Each asserts the right behaviour, and is expected to fail."""

import base64
import contextlib
import importlib
import os
import subprocess
import time

import numpy as np
import pytest
import yaml

from .bare import client, error_code, grpc, new_id
from .cluster import REPOSITORY, Outcome, trixel
from .files import write_grid


class BrokenPromise(Exception):
    """No AssertionError, so that a set-up that fails is never taken for the bug."""


def known_bug(number, *, strict=True):
    """Marks a test whose `promise` is broken today. Once that is kept, the test fails until this mark is removed."""
    return pytest.mark.xfail(
        reason=f"{number}, a known issue in docs/reference/limits.md", raises=BrokenPromise, strict=strict
    )


def promise(is_kept, seen):
    if not is_kept:
        raise BrokenPromise(str(seen))


def chance(has_come_about, what):
    """For a set-up that rests on timing. A run that misses it shows nothing."""
    if not has_come_about:
        pytest.skip(f"this run missed the moment when {what}")


def within(seconds, condition):
    """Whether the condition came true in that time."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


@contextlib.contextmanager
def running(cluster, *arguments, node=None, nodes=(), user=None):
    """A client's command, which is killed at the end of the `with`."""
    env = os.environ | cluster.env()
    if listed := [node] if node else nodes:
        env["TRIXEL_URL"] = ",".join(cluster.node(name)["url"] for name in listed)
    env |= {"TRIXEL_USER": user} if user else {}
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([REPOSITORY / "trixel", *map(str, arguments)], env=env, text=True, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


def call_for(seconds, cluster, *arguments, **options):
    """For a command that may hang. Its status is None if it was still running after that time."""
    with running(cluster, *arguments, **options) as process:
        try:
            stdout, stderr = process.communicate(timeout=seconds)
        except subprocess.TimeoutExpired:
            return Outcome(process.args[1:], None, "", f"It was still running after {seconds} s.")
        return Outcome(process.args[1:], process.returncode, stdout, stderr)


def write_globe(path, degrees, hours=(0,), dtype=np.float32):
    """A global grid of noise, `v`, which does not compress."""
    lat, lon = np.arange(degrees / 2 - 90, 90, degrees), np.arange(degrees / 2 - 180, 180, degrees)
    noise = np.random.default_rng(0).random((len(hours), len(lat), len(lon)), dtype)
    return write_grid(path, lat, lon, list(hours), {"v": noise})


def load(cluster, name, file, **options):
    """Without the reference, for data that is large or that no answer is compared with."""
    cluster.call("dataset", "create", name, like=file, **options).succeeded()
    cluster.call("ingest", name, file).succeeded()


def connect(cluster, *nodes, token=None, **options):
    """The Python client, through those nodes or through all."""
    urls = ",".join(cluster.node(name)["url"] for name in nodes) or cluster.env()["TRIXEL_URL"]
    return importlib.import_module("trixel").connect(urls, token or cluster.env()["TRIXEL_TOKEN"], **options)


def cut_off(cluster, site):
    for other in set(cluster.sites()) - {site}:
        trixel("cluster", "partition", site, other, dir=cluster.folder).succeeded()


def total_of(name, end="2016-01-02"):
    return {"from": name, "time": ["2016-01-01", end], "compute": {"total": f"sum({name}.v)"}}


def submit_padded(bare, size):
    """Returns the error's code, if there is one."""
    text = f"# {base64.b64encode(os.urandom(size * 3 // 4)).decode()}\n{yaml.safe_dump(total_of('rain'))}"
    try:
        bare.clients.Submit(client.SubmitRequest(id=new_id(), text=text, timeout_millis=60_000))
    except grpc.RpcError as error:
        return error_code(error)


def only_number(csv):
    return float(csv.read_text().split()[-1])
