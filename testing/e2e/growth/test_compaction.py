"""Small ingests are compacted while everything else goes on, and no version reads differently for it."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness.cluster import Cluster, concurrently, eventually
from harness.files import write_grid, write_swath
from harness.mirror import Mirror, each_of

LAT, LON = np.arange(-87.0, 90, 6), np.arange(-177.0, 180, 6)
TIME = ["2016-01-01", "2016-01-03"]
RAIN = {
    "from": "rain",
    "time": TIME,
    "group": {"degrees": 30, "time": "hour"},
    "compute": {"total": "sum(rain.rate)", "samples": "count(rain.rate)"},
}
TRACK = {
    "from": "track",
    "join": {"rain": {"match": "nearest", "km": 500, "within": "2h"}},
    "time": TIME,
    "group": {"degrees": 30},
    "compute": {"product": "sum(track.height * rain.rate)", "samples": "count(track.height)"},
}


class Feed:
    """Hours of rain and granules of a track, with new values each time."""

    def __init__(self, mirror, seed):
        self.mirror, self.seed = mirror, seed
        self._numbers = itertools.count()

    def create(self, **halo):
        self.mirror.create("rain", self.hours(0), **halo)
        self.mirror.create("track", self.granule(0))

    def hours(self, *hours):
        number = next(self._numbers)
        rate = np.float32(np.random.default_rng([self.seed, number]).lognormal(0, 8, (len(hours), len(LAT), len(LON))))
        return write_grid(self.mirror.folder / f"rain-{number}.nc", LAT, LON, np.array(hours), {"rate": rate})

    def granule(self, hour):
        """It lasts two hours, so some straddle two buckets."""
        number = next(self._numbers)
        random = np.random.default_rng([self.seed, number])
        lat, lon, times = random.uniform(-90, 90, 400), random.uniform(-180, 180, 400), hour + np.arange(400) / 200
        path = self.mirror.folder / str(number) / f"track-{hour}.nc"
        return write_swath(path, lat, lon, times, {"height": np.float32(random.normal(size=400))})

    def rain(self, *hours, **options):
        return self.mirror.ingest("rain", self.hours(*hours), **options)

    def track(self, hour):
        return self.mirror.ingest("track", self.granule(hour))


@pytest.fixture
def feed(tmp_path, seed):
    with Cluster(tmp_path / "cluster", nodes_per_site=3, bucket="1d", sweep_after="8s", no_compaction=True) as cluster:
        yield Feed(Mirror(cluster, tmp_path), seed)


def batches_saved(cluster, **options):
    state = cluster.json("compaction", **options)
    return state["batches_replaced"] - state["batches_made"]


def stored(cluster):
    return sum(node["bytes_stored"] for node in cluster.status()["nodes"])


def check_versions(mirror, versions):
    each_of(itertools.product([RAIN, TRACK], versions), lambda case: mirror.check(case[0], snapshot=case[1]))


def test_every_version_reads_the_same_from_fewer_batches(feed):
    mirror, cluster = feed.mirror, feed.mirror.cluster
    feed.create()
    for hour in (21, 22, 23, 24):
        feed.track(hour)
    feed.rain(21, 22)
    for hour in (23, 24, 25, 22):
        feed.rain(hour)
    # The batches so far get halo supplements, and cannot be compacted with those that are cut with the wider halo.
    mirror.alter("rain", halo_km=500, halo_time="2h")
    feed.rain(19)
    feed.rain(20)
    cluster.await_full_replication()
    version, described, before = cluster.status()["version"], cluster.json("dataset", "list"), stored(cluster)

    cluster.json("compaction", on=True, quiet="0s")
    # Three granules of the first day; its rain, of either halo; and the second day's.
    eventually(lambda: batches_saved(cluster) == 2 + 2 + 1 + 1, "each bucket and halo has one batch")
    cluster.await_full_replication()
    eventually(lambda: stored(cluster) < 0.9 * before, "the small pieces are gone")

    assert cluster.status()["version"] == version
    assert cluster.json("dataset", "list") == described
    mirror.delete("track", granule="track-22.nc")
    feed.rain(23)
    check_versions(mirror, range(4, version + 3))
    assert mirror.check(TRACK)["bytes"]["within_site"]["halo"] == 0


def test_small_ingests_are_compacted_even_if_they_span_many_buckets(feed):
    mirror, cluster = feed.mirror, feed.mirror.cluster
    feed.create(halo_time="0s")
    for hour in (3, 4, 5):
        feed.rain(hour, hour + 40 * 24)
        feed.rain(*range(hour + 10 * 24, 16 * 24, 24))
    feed.rain(*range(16 * 24 + 3, 22 * 24, 24))
    version = cluster.status()["version"]

    cluster.json("compaction", on=True, quiet="0s")
    # Two distant days, and a week in three ingests. The week after it shares no bucket with another.
    eventually(lambda: batches_saved(cluster) == 2 + 2 + 2, "the batches that share their buckets are one")
    for snapshot in (version - 2, version):
        mirror.check(RAIN | {"time": ["2016-01-01", "2016-02-15"]}, snapshot=snapshot)
    assert batches_saved(cluster) == 6


def test_jobs_and_replacements_go_on_while_batches_are_compacted_and_nodes_die(feed):
    mirror, cluster = feed.mirror, feed.mirror.cluster
    feed.create(halo_km=500, halo_time="2h")
    feed.track(23)
    for hour in range(18, 30):
        feed.rain(hour)
    is_over = threading.Event()

    def repeat(action):
        return list(map(action, itertools.takewhile(lambda _: not is_over.is_set(), itertools.count())))

    with ThreadPoolExecutor(2) as pool:
        writer = pool.submit(repeat, lambda number: feed.rain(12 + number % 20))
        reader = pool.submit(repeat, lambda number: mirror.run([RAIN, TRACK][number % 2]))
        try:
            for victims in zip(*map(cluster.names, cluster.sites()), strict=True):
                saved = batches_saved(cluster, on=True, quiet="0s")
                cluster.kill(*victims)
                cluster.start(*victims)
                eventually(lambda saved=saved: batches_saved(cluster) > saved, "merging goes on")
        finally:
            is_over.set()
    assert len(writer.result()) > 2
    assert len(concurrently(mirror.verify, reader.result())) > 2

    cluster.await_full_replication()
    cluster.kill(*cluster.names(cluster.sites()[0]))
    newest = mirror.reference.version
    check_versions(mirror, [2, 13, (13 + newest) // 2, newest])
