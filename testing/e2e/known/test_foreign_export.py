"""Only a dataset's own export replaces its units unasked."""

import numpy as np

from harness.cluster import Cluster
from harness.files import write_grid
from harness.known import known_bug, load, promise


@known_bug("B432")
def test_the_export_of_another_federation_s_namesake_does_not_replace(federation, tmp_path):
    def member(value):
        return write_grid(tmp_path / f"{value}.nc", [0, 1], [0, 1], [0], {"v": np.full((1, 2, 2), value)})

    with Cluster(tmp_path / "other", sites=1, nodes_per_site=1, processors=2) as other:
        load(other, "tas", member(1.5))
        files = other.json("export", "tas", "-o", tmp_path / "out")["files"]
    cluster = federation(1, 1).cluster
    load(cluster, "tas", member(2.5))

    outcome = cluster.call("ingest", "tas", *files)
    promise(outcome.status != 0, outcome)
    assert "--replace" in outcome.failed()
