"""More work than nodes can do, and timeouts that are overrun."""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

import numpy as np

import trixel as tx
from harness.cluster import concurrently
from harness.files import write_grid
from harness.known import call_for, chance, connect, known_bug, load, promise, total_of, within, write_globe

ONE_CORE = {max(os.sched_getaffinity(0))}

USERS = """
import org.trixel.client.*;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultSink;

void main(String[] job) throws Exception {
    TrixelClient client = TrixelClient.fromEnvironment(Duration.ofSeconds(20));
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int i = 0; i < 64; i++) {
            TrixelClient user = client.forUser("user" + i);
            threads.submit(() -> {
                long began = System.nanoTime();
                try {
                    user.run(new JobText(job[0]), OptionalLong.empty(), ResultSink.NONE, ProgressListener.NONE);
                } catch (TrixelException e) {
                    IO.println((System.nanoTime() - began) / 1_000_000_000);
                }
            });
        }
    }
    System.exit(0);
}
"""


def confine(cluster, name):
    for thread in Path(f"/proc/{cluster.node(name)['pid']}/task").iterdir():
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread.name), ONE_CORE)


def page(cluster, name, path):
    """None unless it is served."""
    headers = {"Authorization": f"Bearer {cluster.env()['TRIXEL_TOKEN']}"}
    with contextlib.suppress(OSError):
        return urllib.request.urlopen(
            urllib.request.Request(cluster.node(name)["http"] + path, headers=headers), timeout=60
        ).read()


def code_of(work):
    try:
        work()
    except tx.Error as error:
        return error.code


@known_bug("B1120", strict=False)
def test_every_job_of_an_overloaded_site_ends_soon_after_the_load(federation, tmp_path, monkeypatch):
    cluster = federation(1, 15, heap="400m", processors=1, splitting="off", bucket="16d").cluster
    axis, values = np.arange(200) / 100, np.random.default_rng(1).integers(1, 250, (96, 200, 200)).astype("f4")
    load(cluster, "hot", write_grid(tmp_path / "hot.nc", 28 + axis, 44 + axis, range(96), {"v": values}))
    cluster.await_full_replication()
    stores = []
    for node in cluster.nodes():
        if any(segment.stat().st_size > 100_000 for segment in Path(node["dir"]).rglob("*.segment")):
            confine(cluster, node["name"])
        else:
            monkeypatch.setenv("TRIXEL_USER", node["name"])
            stores.append(connect(cluster, node["name"], timeout="15s"))
    job = total_of("hot", "2016-01-05") | {"reuse": False, "compute": {"x": "mean(sin(pow(hot.v, 0.7)) + log(hot.v))"}}
    jobs = [threading.Thread(target=code_of, args=[store.query(job).compute], daemon=True) for store in stores * 40]
    for each in jobs:
        each.start()
        time.sleep(0.1)
    have_ended = within(30, lambda: not any(each.is_alive() for each in jobs))
    left = sum(each.is_alive() for each in jobs)
    cluster.kill(*cluster.names())
    promise(have_ended, f"{left} of {len(jobs)} jobs had not ended.")


@known_bug("B1121", strict=False)
def test_jobs_that_wait_together_for_the_catalog_end_at_their_timeout(federation, tmp_path):
    mirror = federation(3, 1)
    cluster = mirror.cluster
    load(cluster, "obs", write_globe(tmp_path / "obs.nc", 30))
    first, *others = cluster.names()
    process = Path(f"/proc/{cluster.node(first)['pid']}")
    words = (process / "cmdline").read_text().split("\0")
    (tmp_path / "Users.java").write_text(USERS)
    options = [word for word in words if word.startswith("@") and "node.options" not in word]
    command = [process / "exe", *options, "-Xmx512m", "-cp", words[words.index("-cp") + 1], tmp_path / "Users.java"]
    cluster.kill(*others)
    job = mirror.write(total_of("obs")).read_text()
    printed = subprocess.check_output(
        [command[0].resolve(), *command[1:], job], env=os.environ | cluster.env(), text=True
    )
    seconds = [int(word) for word in printed.split() if word.isdigit()]
    assert len(seconds) == 64, printed
    promise(max(seconds) <= 30, f"With a timeout of 20 s, the last ended after {max(seconds)} s.")


@known_bug("B1122", strict=False)
def test_a_node_that_is_too_far_behind_to_run_a_job_is_not_ready(federation, tmp_path):
    cluster = federation(1, 4).cluster
    load(cluster, "obs", write_globe(tmp_path / "obs.nc", 30))
    slow, *others = (node["name"] for node in sorted(cluster.status()["nodes"], key=lambda node: node["leader"]))
    at_slow, elsewhere, end = connect(cluster, slow, timeout="15s"), connect(cluster, *others), time.monotonic() + 80
    cells, job = elsewhere.cells("obs").load(), total_of("obs")
    ring = [[round(5 + 4 * np.cos(angle), 6), round(5 + 4 * np.sin(angle), 6)] for angle in np.arange(3141) / 500]
    basin = {"type": "Polygon", "coordinates": [np.array([*ring, ring[0]]).tolist()]}
    writes = [
        lambda: elsewhere.ingest("obs", cells),
        lambda: elsewhere.query(job | {"group": {"regions": basin}}).submit(),
    ]
    assert code_of(at_slow.query(job).compute) is None

    def write(each):
        while time.monotonic() < end:
            code_of(each)

    def ask():
        time.sleep(40)
        was_ready = page(cluster, slow, "/readyz")
        return (
            code_of(at_slow.query(job).compute) == "CATALOG_UNAVAILABLE"
            and was_ready
            and page(cluster, slow, "/readyz")
        )

    confine(cluster, slow)
    spin = f"import os, time\nos.sched_setaffinity(0, {ONE_CORE})\nwhile time.monotonic() < {end}: pass"
    rivals = [subprocess.Popen([sys.executable, "-S", "-c", spin], start_new_session=True) for _ in range(14)]
    tasks = [ask, *(lambda each=each: write(each) for each in 2 * writes), *(rival.wait for rival in rivals)]
    promise(not concurrently(lambda task: task(), tasks, len(tasks))[0], "It was ready, and failed a job.")


@known_bug("B1149", strict=False)
def test_the_search_for_a_node_counts_towards_a_timeout(federation, tmp_path):
    cluster = federation(1, 3, heap="384m").cluster
    load(cluster, "obs", file := write_globe(tmp_path / "obs.nc", 30))
    live, *others = cluster.names()
    cluster.freeze(*others)
    with contextlib.ExitStack() as stack:
        silent = [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(60)]
        chance(call_for(15, cluster, "ingest", "obs", file, "--timeout", "10s", node=live).status, "it ended in time")
        urls = ",".join([*(f"https://127.0.0.1:{port}" for port in silent), cluster.node(live)["url"]])
        began = time.monotonic()
        cluster.call("ingest", "obs", file, timeout="10s", env={"TRIXEL_URL": urls}).failed(3)
        promise((seconds := time.monotonic() - began) < 15, f"A timeout of 10 s took {seconds:.0f} s.")
