"""A job reads the stored bytes that it needs, and says how many those were."""

import numpy as np
import pytest

from harness.files import Stored, write_grid

pytestmark = pytest.mark.usefixtures("one_jvm")

LEVELS = 12


def test_a_job_reads_only_its_level_and_no_block_that_bounds_rule_out(mirror, random, tmp_path):
    lat, lon = 10 + 0.01 * np.arange(128), 20 + 0.01 * np.arange(256)
    values = random.integers(1, 60_000, (8, LEVELS, len(lat), len(lon))).astype("f4")
    values[3, 5, 40, 70] = 100_000
    variables = {"x": Stored(values, {}, ("time", "level", "lat", "lon"))}
    mirror.load(
        "tall", write_grid(tmp_path / "tall.nc", lat, lon, range(2, 10), variables, levels={"level": range(LEVELS)})
    )
    job = {
        "from": "tall",
        "time": ["2016-01-01", "2016-01-02"],
        "reuse": False,
        "select": {"tall": {"level": 5}},
        "compute": {"total": "sum(tall.x)"},
    }
    level_bytes = 2 * values[:, 5].size

    def read(node, **more):
        return mirror.check(job | more, node=node)["bytes_read"]

    # A hedge may have both holders of a site read a tile.
    cluster = mirror.cluster
    (alone, twin), pair = map(cluster.names, cluster.sites())
    cluster.await_full_replication()
    assert all(level_bytes < read(node) < 2.2 * level_bytes for node in pair)

    cluster.kill(twin)
    assert level_bytes < read(alone) < 1.1 * level_bytes
    assert level_bytes / 16 < read(alone, where="tall.x > 90000") < level_bytes / 10
    assert read(alone, where="tall.x * 2 > 300000") < level_bytes / 50
