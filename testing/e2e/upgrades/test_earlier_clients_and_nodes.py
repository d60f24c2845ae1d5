"""Neither an earlier node nor an earlier client stores data with another meaning than this release gives it."""

import numpy as np
import pytest
import xarray as xr

import trixel as tx
from answers.test_leap_days import last_days, write_means
from harness.cluster import Cluster
from harness.known import only_number
from harness.mirror import Mirror
from harness.releases import RELEASE_0_3, RELEASE_0_4, built


def started_by(earlier, folder):
    started = earlier("cluster", "up", "--dir", folder, "--sites", 1, "--nodes-per-site", 1, "--heap", "384m")
    assert started.returncode == 0, started.stderr
    return Cluster(folder, sites=1, nodes_per_site=1)


def test_python_creates_no_dataset_at_a_node_that_would_forget_its_calendar(tmp_path):
    def days(calendar):
        coords = {"time": xr.date_range("2016", periods=2, calendar=calendar), "lat": [0.0, 1], "lon": [0.0, 1]}
        return xr.Dataset({"v": (list(coords), np.ones((2, 2, 2)))}, coords)

    with started_by(built(RELEASE_0_3), tmp_path / "cluster") as cluster:
        store = tx.connect(cluster.env()["TRIXEL_URL"], cluster.env()["TRIXEL_TOKEN"])
        store.ingest("usual", days("standard"), create=True)
        with pytest.raises(tx.Refused, match="upgrade finalize"):
            store.ingest("model", days("noleap"), create=True)
        assert list(store) == ["usual"]


def test_the_last_release_ingests_until_it_is_final_and_its_versions_keep_their_rules(tmp_path):
    earlier = built(RELEASE_0_4)
    with started_by(earlier, tmp_path / "cluster") as cluster:
        mirror, means = Mirror(cluster, tmp_path), write_means(tmp_path / "means.nc", [0, 31, 59, 90])

        def count(*options):
            report = cluster.json("run", mirror.write(last_days("means")), "-o", tmp_path / "count.csv", *options)
            return only_number(tmp_path / "count.csv"), "29 February" in " ".join(report["warnings"])

        assert earlier("dataset", "create", "means", "--like", means, env=cluster.env()).returncode == 0
        cluster.kill(*cluster.names())
        cluster.start(*cluster.names())
        assert earlier("ingest", "means", means, env=cluster.env()).returncode == 0
        before = cluster.status()["version"]
        assert count() == (8, True)

        cluster.json("upgrade", "finalize")

        for command in ("ingest", "means"), ("dataset", "create", "later", "--like"):
            refused = earlier(*command, means, env=cluster.env())
            assert (refused.returncode, "Upgrade the client" in refused.stderr) == (2, True), refused.stderr
        assert count() == (12, False)
        assert count("--snapshot", before) == (8, True)
