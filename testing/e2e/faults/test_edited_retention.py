"""The retention in a node's file is only what a new federation starts with."""

import re
import time

from harness.cluster import Cluster
from harness.known import load, write_globe


def test_a_file_that_is_edited_later_expires_no_version(tmp_path):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1) as cluster:
        (name,) = cluster.names()
        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 30))
        cluster.stop(name)
        config = cluster.folder / "config" / f"{name}.yaml"
        edited, edits = re.subn(r"(?m)^keep_versions: .*$", "keep_versions: 1s", config.read_text())
        assert edits == 1
        config.write_text(edited)
        cluster.start(name)
        time.sleep(3)

        assert cluster.json("retention")["keep_versions"] == "7d"
