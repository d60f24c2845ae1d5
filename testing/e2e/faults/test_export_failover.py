"""An export outlives its node, reads only at the sites that it asks, and never gives a part for the whole."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from harness.cluster import Cluster, eventually
from harness.exports import export
from harness.files import write_grid
from harness.mirror import Mirror


def test_an_export_fails_over(tmp_path, random):
    lat, lon = np.arange(-89.5, 90), np.arange(0.5, 360)
    file = write_grid(tmp_path / "a.nc", lat, lon, np.arange(24) * 24, {"x": random.normal(size=(24, 180, 360))})
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=3) as cluster:
        mirror = Mirror(cluster, tmp_path)
        mirror.load("field", file)
        cluster.await_full_replication()
        site, out = cluster.sites()[0], tmp_path / "out"
        first, second, _ = cluster.names(site)
        with ThreadPoolExecutor() as pool:
            running = pool.submit(export, mirror, "field", out, site=site)
            eventually(out.exists, "the export begins", pause=0.005)
            cluster.freeze(first)
            assert running.result()
        cluster.kill(first, second)
        only_here = {"TRIXEL_URL": ",".join(cluster.node(name)["url"] for name in cluster.names(site))}
        message = cluster.call("export", "field", "-o", tmp_path / "none", timeout="2s", env=only_here).failed(3)
        assert "in trixel" in message and not list((tmp_path / "none").iterdir())
        assert export(mirror, "field", tmp_path / "elsewhere")
