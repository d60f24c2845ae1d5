"""A mistyped halo is refused or can be cancelled, whichever client sends it, and leaves the dataset as it was."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.bare import client, new_id, refusal
from harness.cluster import Cluster, eventually
from harness.files import write_grid

DAY_MILLIS = 86_400_000


@pytest.fixture(scope="module")
def cluster_options():
    """Every tile is on all three nodes, and a widening waits for each that answers."""
    return {"sites": 1, "nodes_per_site": 3, "heap": "1g"}


def globe(folder, random, *hours):
    lat, lon = np.arange(-87.5, 90, 5), np.arange(-177.5, 180, 5)
    values = random.random((len(hours), len(lat), len(lon)))
    return write_grid(folder / f"{hours[0]}.nc", lat, lon, list(hours), {"x": values})


def neighbours(name, km):
    return {
        "from": name,
        "join": {"p": {"dataset": name, "match": "radius", "km": km, "reduce": "sum", "within": "1h"}},
        "time": ["2016-01-01", "2016-01-02"],
        "group": {"degrees": 10},
        "compute": {"x": "sum(p.x)"},
    }


def halos(cluster, name):
    shown = cluster.json("dataset", "show", name)
    return shown["halo_km"], (shown.get("pending_halo") or {}).get("halo_km")


def interrupt_a_widening(bare, name, km):
    """Hangs up at the first sign of it in the catalog. Gathering the halo supplements takes far longer than that."""
    request = client.AlterRequest(dataset=name, halo_millimetres=km * 10**6, force=True, timeout_millis=60_000)
    call = bare.clients.AlterDataset(request)

    def is_pending():
        described = bare.clients.DescribeDatasets(client.DescribeRequest(dataset=name, timeout_millis=60_000))
        return described.datasets[0].dataset.ingest_halo.millimetres == km * 10**6

    eventually(is_pending, "the widening has begun", pause=0.001)
    call.cancel()


def test_a_costly_halo_needs_force(mirror, cluster, tmp_path, random):
    file = globe(tmp_path, random, 0)
    message = cluster.call("dataset", "create", "costly", like=file, halo_km=5000).failed()
    assert "times over" in message and "--force" in message
    mirror.load("costly", file, halo_km=2500, force=True)
    assert "--force" in cluster.call("dataset", "alter", "costly", halo_time="2h").failed()
    assert halos(cluster, "costly") == (2500, None)
    mirror.alter("costly", halo_time="2h", force=True)
    mirror.check(neighbours("costly", 2500))


def test_the_widest_halo_takes_a_streamed_ingest_however_small(mirror, tmp_path, random):
    lat, lon = np.linspace(10, 11, 2), np.linspace(-179.5, 179.5, 360)
    file = write_grid(tmp_path / "strip.nc", lat, lon, [0], {"x": random.random((1, 2, 360))})
    mirror.create("widest", file, halo_km=20_100, halo_time="1d", force=True)
    mirror.ingest("widest", file)
    mirror.check(neighbours("widest", 20_100))


def test_the_node_refuses_what_cannot_be_stored(mirror, bare, tmp_path, random):
    file = globe(tmp_path, random, 0)
    mirror.create("empty", file)
    described = bare.clients.DescribeDatasets(client.DescribeRequest(dataset="empty", timeout_millis=60_000))
    other = described.datasets[0].dataset
    other.name = "other"
    for millis, force, code in [
        (30 * DAY_MILLIS, False, "LIMIT_EXCEEDED"),
        (200_000 * DAY_MILLIS, True, "LIMIT_EXCEEDED"),
        (2**63 - 1, True, "BAD_ARGUMENT"),
    ]:
        alter = client.AlterRequest(dataset="empty", halo_millis=millis, force=force, timeout_millis=60_000)
        assert refusal(bare.clients.AlterDataset, alter)[0] == code
        # The usable halo is harmless, but ingests go by the other.
        other.ingest_halo.millis = millis
        create = client.CreateRequest(id=new_id(), dataset=other, force=force, reader="CHECKED", timeout_millis=60_000)
        assert refusal(bare.clients.CreateDataset, create)[0] == code
    mirror.ingest("empty", file)


def test_a_cancelled_widening_gives_its_space_back(mirror, cluster, bare, tmp_path, random):
    mirror.load("undone", globe(tmp_path, random, *range(24)))
    before = cluster.segment_bytes()
    with ThreadPoolExecutor() as pool:
        mistyped = pool.submit(cluster.call, "dataset", "alter", "undone", halo_km=15_000, force=True, json=True)
        eventually(lambda: cluster.segment_bytes() > before, "the first halo supplements are stored", pause=0.001)
        list(bare.clients.AlterDataset(client.AlterRequest(dataset="undone", cancel=True, timeout_millis=60_000)))
    assert "was cancelled" in mistyped.result().failed(1)
    assert halos(cluster, "undone") == (0, None)
    eventually(lambda: cluster.segment_bytes() == before, "the halo supplements are gone")
    mirror.refuses(neighbours("undone", 600))


def test_an_interrupted_widening_is_shown_and_can_be_cancelled_or_replaced(mirror, cluster, bare, tmp_path, random):
    mirror.load("mended", globe(tmp_path, random, *range(12)))
    interrupt_a_widening(bare, "mended", 15_000)
    assert halos(cluster, "mended") == (0, 15_000)
    assert "--cancel" in cluster.call("dataset", "show", "mended").succeeded().stdout
    with_wide_halo = mirror.ingest("mended", globe(tmp_path, random, 11, 12))

    cluster.call("dataset", "alter", "mended", cancel=True).succeeded()
    assert halos(cluster, "mended") == (0, None)
    mirror.ingest("mended", globe(tmp_path, random, 12, 13))

    interrupt_a_widening(bare, "mended", 15_000)
    mirror.alter("mended", halo_km=600)
    assert halos(cluster, "mended") == (600, None)
    mirror.check(neighbours("mended", 600))
    mirror.check(neighbours("mended", 600), snapshot=with_wide_halo)
    mirror.refuses(neighbours("mended", 601))
    assert "not narrowed" in cluster.call("dataset", "alter", "mended", halo_km=5).failed()


def test_a_widening_whose_supplements_no_node_could_hold_is_refused(cluster_options, tmp_path, random):
    """Only a large heap makes one batch of these 75 MB. A tile's halo supplement would be nearly all of it."""
    lat, lon = np.arange(-89.875, 90, 0.25), np.arange(-179.875, 180, 0.25)
    file = write_grid(tmp_path / "dense.nc", lat, lon, np.arange(10), {"x": random.random((10, 720, 1440))})
    with Cluster(tmp_path / "cluster", **cluster_options | {"heap": "8g"}) as cluster:
        cluster.call("dataset", "create", "dense", like=file).succeeded()
        cluster.call("ingest", "dense", file).succeeded()
    with Cluster(tmp_path / "cluster", **cluster_options) as cluster:
        assert "even with --force" in cluster.call("dataset", "alter", "dense", halo_km=20_100, force=True).failed()
        assert halos(cluster, "dense") == (0, None)
        assert all(map(cluster.is_running, cluster.names()))
        assert cluster.times_logged("OutOfMemoryError") + cluster.times_logged("OutOfDirectMemoryError") == 0
