"""Tracks that span decades can be read, however many of them there are at one time."""

import numpy as np
import pytest

from harness.bare import BareClient
from harness.cluster import concurrently
from harness.files import write_swath
from harness.known import only_number, total_of
from harness.streams import Stream, describe, slab, swath_source

DAY_MILLIS = 86_400_000


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1, "processors": 2, "heap": "1g", "no_compaction": True}


def test_one_day_of_many_long_tracks_can_be_read(mirror, tmp_path):
    """Each station has a value in every bucket for 75 years, and is ingested by itself."""
    cluster = mirror.cluster
    stations, days = 100, np.arange(0, 75 * 365, 4)
    ones = np.ones(len(days))
    like = write_swath(tmp_path / "like.nc", 10 * ones, 20 * ones, days, {"v": ones}, units="days since 1970-01-01")
    cluster.call("dataset", "create", "stations", like=like, halo_time="0s").succeeded()
    with BareClient(cluster) as bare:
        dataset = describe(bare, "stations")

        def ingest(number):
            cells = slab(ones, lat=(10_000_000 + 1000 * number) * ones, lon=20_000_000 * ones, times=days * DAY_MILLIS)
            with Stream.in_turn(bare, dataset) as stream:
                stream.stage(swath_source(dataset, f"station{number}", len(days)), cells)
                stream.commit()

        concurrently(ingest, range(stations), 2)

    job = mirror.write(total_of("stations") | {"time": ["1970-01-01", "1970-01-02"]})
    cluster.call("run", job, "-o", tmp_path / "out.csv").succeeded()
    assert only_number(tmp_path / "out.csv") == stations
    job = mirror.write(total_of("stations") | {"time": ["1970-01-01", "2045-01-01"]})
    cluster.call("run", job, "-o", tmp_path / "out.csv").succeeded()
    assert only_number(tmp_path / "out.csv") == stations * len(days)
