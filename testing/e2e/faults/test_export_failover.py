"""An export outlives its node, reads only at the sites that it asks, and never gives a part for the whole."""

import importlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.cluster import Cluster, eventually
from harness.exports import export
from harness.files import write_grid
from harness.mirror import Mirror

importlib.import_module("harness.protocol")
tx = importlib.import_module("trixel")


def test_an_export_fails_over(tmp_path, random):
    lat, lon = np.arange(-89.5, 90), np.arange(0.5, 360)
    values = random.normal(size=(24, 180, 360))
    file = write_grid(tmp_path / "a.nc", lat, lon, np.arange(24) * 24, {"x": values})
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=3) as cluster:
        mirror = Mirror(cluster, tmp_path)
        mirror.load("field", file)
        cluster.await_full_replication()
        site, out = cluster.sites()[0], tmp_path / "out"
        first, second, _ = cluster.names(site)
        url, token = cluster.env(site)["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"]
        with ThreadPoolExecutor() as pool, tx.connect(url, token) as store:
            opened = store.cells("field")
            running = pool.submit(export, mirror, "field", out, site=site)
            eventually(out.exists, "the export begins", pause=0.005)
            cluster.freeze(first)
            assert np.array_equal(opened.x, values)
            assert running.result()
        cluster.kill(first, second)
        only_here = {"TRIXEL_URL": ",".join(cluster.node(name)["url"] for name in cluster.names(site))}
        message = cluster.call("export", "field", "-o", tmp_path / "none", timeout="2s", env=only_here).failed(3)
        assert "in trixel" in message and not list((tmp_path / "none").iterdir())
        assert export(mirror, "field", tmp_path / "elsewhere")
        with tx.connect(only_here["TRIXEL_URL"], token, timeout="2s") as store:
            with pytest.raises(tx.Unavailable, match="in trixel"):
                store.cells("field").load()
        with tx.connect(f"{only_here['TRIXEL_URL']},{cluster.env()['TRIXEL_URL']}", token) as store:
            assert np.array_equal(store.cells("field").x, values)
