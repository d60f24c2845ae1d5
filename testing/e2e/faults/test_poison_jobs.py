"""A job that exhausts two nodes' heaps is not tried on a third, and one that merely loses its nodes goes on.

No known job exhausts a heap. So these nodes are told that theirs is far larger, and their budgets let one through.
"""

import json
from pathlib import Path

import numpy as np
import pytest
import yaml

from harness.bare import BareClient, client, grpc, new_id
from harness.cluster import PATIENCE_SECONDS, Cluster, eventually
from harness.files import write_grid
from harness.mirror import Mirror

RAIN = {"from": "rain", "time": ["2016-01-01", "2016-01-02"], "compute": {"m": "mean(rain.v)"}}
# Far more than fits in the sockets, so it stays in hand for as long as nobody reads it.
LARGE_RESULT = RAIN | {"group": {"degrees": 0.1}}


@pytest.fixture(scope="module")
def mirror(tmp_path_factory, seed):
    folder = tmp_path_factory.mktemp("federation")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("JDK_JAVA_OPTIONS", f"-Dtrixel.assumedHeapBytes={100 << 30}")
        with Cluster(folder / "cluster", sites=3, nodes_per_site=1, heap="384m") as cluster:
            mirror = Mirror(cluster, folder)
            values = np.random.default_rng(seed).random((1, 180, 360), np.float32)
            grid = np.arange(-89.5, 90), np.arange(-179.5, 180), [0]
            mirror.load("rain", write_grid(folder / "rain.nc", *grid, {"v": values}))
            yield mirror


def confirm(cluster, job, regions=""):
    """Unlike `trixel submit`, this starts no work."""
    request = client.SubmitRequest(id=new_id(), text=yaml.safe_dump(job), regions=regions, timeout_millis=60_000)
    with BareClient(cluster) as bare:
        return bare.clients.Submit(request, timeout=PATIENCE_SECONDS)


def confirm_poison(cluster):
    ring = [[-170, -80], [0, -80], [170, -80], [170, 80], [0, 80], [-170, 80]]
    features = [{"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [ring]}}] * 60_000
    regions = json.dumps({"type": "FeatureCollection", "features": features})
    return confirm(cluster, RAIN | {"group": {"regions": "any.geojson"}}, regions).job


def fetch(bare, job):
    request = client.FetchRequest(job=job, timeout_millis=60_000, catalog_timeout_millis=60_000)
    return bare.clients.Fetch(request, timeout=PATIENCE_SECONDS)


def poison(cluster, node, job):
    exits = cluster.times_logged("Terminating due to java.lang.OutOfMemoryError")
    with BareClient(cluster, node) as bare, pytest.raises(grpc.RpcError):
        list(fetch(bare, job))
    eventually(lambda: not cluster.is_running(node), f"{node} has died")
    assert cluster.times_logged("Terminating due to java.lang.OutOfMemoryError") == exits + 1


def begin_unread(bare, cluster, node, job):
    call = fetch(bare, job)
    assert next(call).HasField("layout")
    assert any(Path(cluster.node(node)["dir"], "active-jobs").read_bytes()), "the node is not running the job"
    return call


def test_a_job_that_exhausted_two_nodes_is_not_tried_on_a_third(mirror):
    cluster = mirror.cluster
    first, second, third = cluster.names()
    job = confirm_poison(cluster)

    def assert_refused_at(node):
        message = cluster.call("result", job, "-o", mirror.folder / "none.nc", node=node).failed()
        assert first in message and second in message and "out of memory" in message
        assert cluster.is_running(node)

    poison(cluster, first, job)
    poison(cluster, second, job)
    # Both are still down, and so is the catalog.
    eventually(lambda: f"Node {second} ran out" in (cluster.folder / "logs" / f"{third}.log").read_text(), "it is told")
    assert_refused_at(third)

    # Then nobody remembers but the disks of those that crashed.
    cluster.kill(third)
    told = {node: cluster.times_logged(f"Node {node} ran out") for node in (first, second)}
    cluster.start(first, second, third)
    eventually(
        lambda: all(cluster.times_logged(f"Node {node} ran out") == n + 3 for node, n in told.items()), "all know"
    )
    for node in cluster.names():
        assert_refused_at(node)
    mirror.check(RAIN)


def test_a_job_survives_any_number_of_kills_and_one_exhausted_heap(mirror):
    cluster = mirror.cluster
    confirmation = confirm(cluster, LARGE_RESULT)
    bad_job = confirm_poison(cluster)

    for turn, node in enumerate([*cluster.names(), cluster.names()[0]]):
        with BareClient(cluster, node) as bare:
            call = begin_unread(bare, cluster, node, confirmation.job)
            if turn == 0:
                poison(cluster, node, bad_job)
            else:
                cluster.kill(node)
            call.cancel()
        cluster.start(node)

    output = mirror.folder / "survivor.nc"
    report = cluster.json("result", confirmation.job, "-o", output)
    mirror.verify(report | {"job_file": mirror.write(LARGE_RESULT), "output": output})


def test_an_innocent_job_that_ran_beside_a_poison_job_can_be_fetched(mirror):
    cluster = mirror.cluster
    innocent = confirm(cluster, LARGE_RESULT).job
    bad_job = confirm_poison(cluster)
    *crashing, witness = cluster.names()
    log = cluster.folder / "logs" / f"{witness}.log"
    for node in crashing:
        told = log.read_text().count(f"Node {node} ran out of memory, with 2 jobs")
        with BareClient(cluster, node) as bare:
            call = begin_unread(bare, cluster, node, innocent)
            poison(cluster, node, bad_job)
            call.cancel()
        cluster.start(node)
        eventually(
            lambda node=node, told=told: log.read_text().count(f"Node {node} ran out of memory, with 2 jobs") > told,
            "the third is told",
        )

    output = mirror.folder / "innocent.nc"
    report = cluster.json("result", innocent, "-o", output, node=witness)
    mirror.verify(report | {"job_file": mirror.write(LARGE_RESULT), "output": output})

    # The other gets a trial too, but not from a client that was asking for it before the crashes.
    with BareClient(cluster, witness) as bare, pytest.raises(grpc.RpcError, match="so it was stopped"):
        list(bare.clients.Fetch(client.FetchRequest(job=bad_job, age_millis=3_600_000), timeout=PATIENCE_SECONDS))
    told = cluster.times_logged(f"Node {witness} ran out")
    poison(cluster, witness, bad_job)
    eventually(lambda: cluster.times_logged(f"Node {witness} ran out") >= told + 2, "the others are told")
    for node in crashing:
        assert "not tried again" in cluster.call("result", bad_job, "-o", output, node=node).failed()
        assert cluster.is_running(node)
    cluster.start(witness)
