"""A save outlives the node that runs it, is made once, and then survives the loss of a site."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from harness.bare import BareClient, client
from harness.cluster import Cluster, eventually
from harness.files import write_grid
from harness.mirror import Mirror
from harness.saves import check_saved, save


def test_a_save_fails_over(tmp_path, random):
    lat, lon = np.arange(-89, 90, 2), np.arange(1, 360, 2)
    file = write_grid(tmp_path / "a.nc", lat, lon, np.arange(24) * 24, {"x": random.normal(size=(24, 90, 180))})
    group = {"grid": "field", "time": "day"}
    job = {"from": "field", "time": ["2016-01-01", "2016-01-25"], "group": group, "compute": {"x": "max(field.x)"}}
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=3) as cluster:
        mirror = Mirror(cluster, tmp_path)
        mirror.load("field", file)
        cluster.await_full_replication()
        site = cluster.sites()[0]
        first = cluster.names(site)[0]
        with ThreadPoolExecutor() as pool, BareClient(cluster, first) as bare:
            running = pool.submit(save, mirror, "daily", job, site=site)
            listing = client.DescribeRequest(timeout_millis=60_000)
            eventually(lambda: len(bare.clients.DescribeDatasets(listing).datasets) == 2, "it ingests", pause=0.005)
            cluster.freeze(first)
            running.result()
        cluster.thaw(first)
        assert len(cluster.json("dataset", "show", "daily", node=first)["made_by"]) == 1
        cluster.kill(*cluster.names(site))
        check_saved(mirror, "daily", job)
