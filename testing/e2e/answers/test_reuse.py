"""Jobs are served from the summaries of earlier ones, under default settings, and never from stale or damaged ones."""

import itertools
from pathlib import Path

import numpy as np
import pytest

from harness.cluster import Cluster, eventually
from harness.files import write_grid
from harness.mirror import Mirror

pytestmark = pytest.mark.usefixtures("one_jvm")
TILE_SIZE = "base"  # The tests aim at the edges of its buckets.

AXIS = 20.0625 + np.arange(96) / 8
DAY_CELLS = 8 * len(AXIS) ** 2
TIME = ["2016-01-01", "2016-01-04"]


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "tile_level": 0, "bucket": "1d", "no_compaction": True}


class Pair:
    """Rain every three hours, and a mask whose step at midnight is the partner of 21:00 and of 00:00."""

    def __init__(self, mirror, random, name, east=0):
        self.lon = AXIS + east
        self.mirror, self.random, self.rain, self.cloud = mirror, random, f"{name}_rain", f"{name}_cloud"
        self._paths = (mirror.folder / f"{name}-{number}.nc" for number in itertools.count())
        mirror.load(self.rain, self.rain_file(range(0, 24, 3)))
        for day in (1, 2):
            mirror.ingest(self.rain, self.rain_file(range(24 * day, 24 * day + 24, 3)))
        self.first = mirror.load(self.cloud, self.cloud_file(range(0, 73, 12)), halo_time="3h", force=True)

    def rain_file(self, hours):
        rate = np.float32(self.random.random((len(hours), len(AXIS), len(AXIS))))
        rate[0, 5:9, 5:9] = 100
        return write_grid(next(self._paths), AXIS, self.lon, np.array(hours), {"rate": rate})

    def cloud_file(self, hours):
        mask = np.int8(self.random.integers(0, 4, (len(hours), 48, 48)))
        return write_grid(
            next(self._paths), AXIS[::2] + 1 / 16, self.lon[::2] + 1 / 16, np.array(hours), {"mask": mask}
        )

    def reused(self, where="c.mask == 0", snapshot=None, **keys):
        """Checks a job, and returns how many days' cells came from summaries."""
        job = {
            "from": self.rain,
            "join": {"c": {"dataset": self.cloud, "match": "cell", "within": "3h"}},
            "time": TIME,
            "where": where.replace("rain", self.rain),
            "group": {"degrees": 1, "time": "day"},
            "compute": {"x": f"mean({self.rain}.rate)"},
        }
        self.report = self.mirror.check(job | keys, snapshot=snapshot)
        return self.report["cells_reused"] / DAY_CELLS

    def reused_in_both_shapes(self, **options):
        return {self.reused(**options), self.reused(group={"time": "hour"}, **options)}


def test_one_jobs_summaries_serve_others_on_few_bytes(mirror, random):
    pair = Pair(mirror, random, "others")
    assert (pair.reused(reuse=False), pair.reused()) == (0, 0)
    scanned = pair.report["bytes_read"]

    assert pair.reused() == 3
    assert pair.report["bytes_read"] < scanned / 100
    assert 2 < pair.reused("c.mask < 1 and rain.rate < 50", group={"degrees": 4}) < 3
    assert pair.report["bytes_read"] < scanned / 3
    assert pair.reused("c.mask < 1 and rain.rate < 70") == 3
    assert pair.report["bytes_read"] < scanned / 100
    assert pair.reused(region={"south": 26}, time=["2016-01-02", "2016-01-03T07:00"], group={"time": "month"}) == 0.5
    assert pair.reused(reuse=False) == 0


def test_a_rerun_scans_what_has_changed_and_old_snapshots_keep_their_answers(mirror, random):
    # In another trixel, since it is split.
    pair = Pair(mirror, random, "changes", east=90)
    assert pair.reused_in_both_shapes() == {0}

    mirror.ingest(pair.rain, pair.rain_file([30, 33, 36]))
    assert pair.reused_in_both_shapes() == {2}
    # The mask's one batch has lost a step. After that, only the days within reach of that step change.
    mirror.ingest(pair.cloud, pair.cloud_file([48]))
    assert pair.reused_in_both_shapes() == {0}
    mirror.ingest(pair.cloud, pair.cloud_file([48]))
    assert pair.reused_in_both_shapes() == {1}
    replaced = mirror.delete(pair.cloud, time=["2016-01-03", "2016-01-03T01:00"]) - 1
    assert pair.reused_in_both_shapes() == {1}
    mirror.delete(pair.rain, time=["2016-01-01T03:00", "2016-01-01T04:00"])
    assert pair.reused_in_both_shapes() == {2}
    assert pair.reused_in_both_shapes(snapshot=pair.first) == {3}

    mirror.cluster.json("compaction", "--on", "--quiet", "0s")
    eventually(lambda: mirror.cluster.json("compaction")["batches_made"], "batches are compacted")
    mirror.cluster.json("compaction", "--off")
    assert mirror.cluster.json("split", "--at=25,115", "--time", *TIME, levels=1, parts=2)["split"]
    for snapshot in (None, None, replaced, pair.first):
        pair.reused_in_both_shapes(snapshot=snapshot)


def test_summaries_outlast_a_kill_and_damage_costs_only_time(mirror, random):
    pair, [name] = Pair(mirror, random, "damage"), mirror.cluster.names()
    assert pair.reused() == 0
    mirror.cluster.kill(name)
    mirror.cluster.start(name)
    assert pair.reused() == 3

    records = Path(mirror.cluster.node(name)["dir"], "summaries", "records")
    damaged = np.fromfile(records, np.uint8)
    damaged[::200] ^= 1
    damaged.tofile(records)
    assert (pair.reused(), pair.reused()) == (0, 3)


def test_the_sites_other_holder_is_given_the_summaries(tmp_path, random, cluster_options):
    with Cluster(tmp_path / "cluster", **cluster_options | {"nodes_per_site": 2}) as cluster:
        pair = Pair(Mirror(cluster, tmp_path), random, "shared")
        assert pair.reused() == 0
        logs = [Path(node["dir"], "summaries", "records") for node in cluster.nodes()]
        eventually(
            lambda: all(map(Path.exists, logs)) and len({log.stat().st_size for log in logs}) == 1,
            "both nodes have all three days",
        )
        assert [pair.reused(time=[f"2016-01-0{day}", TIME[1]]) for day in (1, 2, 3)] == [3, 2, 1]
