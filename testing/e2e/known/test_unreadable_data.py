"""What is acknowledged and intact can be read, or the error says why not."""

import glob
import re
from pathlib import Path

import numpy as np
import pytest

from harness.bare import BareClient
from harness.cluster import concurrently
from harness.files import write_swath
from harness.known import known_bug, only_number, promise, total_of, write_globe
from harness.streams import Stream, describe, slab, swath_source

DAY_MILLIS = 86_400_000


@known_bug("B41")
def test_one_day_of_many_long_tracks_can_be_read(federation, tmp_path):
    """Each station has a value in every bucket for 75 years, and is ingested by itself."""
    mirror = federation(1, 1, heap="1g")
    cluster = mirror.cluster
    stations, days = 100, np.arange(0, 75 * 365, 4)
    ones = np.ones(len(days))
    like = write_swath(tmp_path / "like.nc", 10 * ones, 20 * ones, days, {"v": ones}, units="days since 1970-01-01")
    cluster.call("dataset", "create", "stations", like=like, halo_time="0s").succeeded()
    with BareClient(cluster) as bare:
        dataset = describe(bare, "stations")

        def ingest(number):
            cells = slab(ones, lat=(10_000_000 + 1000 * number) * ones, lon=20_000_000 * ones, times=days * DAY_MILLIS)
            with Stream(bare, dataset) as stream:
                stream.stage(swath_source(dataset, f"station{number}", len(days)), cells)
                stream.commit()

        concurrently(ingest, range(stations), 2)

    job = mirror.write(total_of("stations") | {"time": ["1970-01-01", "1970-01-02"]})
    outcome = cluster.call("run", job, "-o", tmp_path / "out.csv")
    promise(outcome.status == 0, outcome)
    assert only_number(tmp_path / "out.csv") == stations


@known_bug("B42")
def test_a_job_needs_no_piece_whose_cells_in_its_time_were_replaced(federation, tmp_path):
    mirror = federation(1, 1)
    cluster = mirror.cluster
    (name,) = cluster.names()
    mirror.load("rain", write_globe(tmp_path / "both.nc", 1, [0, 24]))
    cluster.kill(name)
    for segment in Path(cluster.node(name)["dir"]).glob("pieces/segments/*"):
        with open(segment, "r+b") as file:
            file.seek(200_000)
            file.write(bytes(50_000))
    cluster.start(name)
    job = mirror.write(total_of("rain"))
    cluster.call("run", job, "-o", tmp_path / "out.csv", timeout="2s").failed(3)

    mirror.ingest("rain", write_globe(tmp_path / "first.nc", 1, [0]))
    outcome = cluster.call("run", job, "-o", tmp_path / "out.csv", timeout="10s")
    promise(outcome.status == 0, outcome)
    mirror.check(total_of("rain"))


@known_bug("B35")
def test_a_certificate_that_is_out_of_date_is_named_as_the_cause(federation):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        pytest.skip("this needs libfaketime, which is not installed")
    cluster = federation(1, 1).cluster
    for offset in ["+3651d", "-366d"]:
        clock = {
            "LD_PRELOAD": libraries[0],
            "FAKETIME": offset,
            "NO_FAKE_STAT": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        outcome = cluster.call("dataset", "list", env=clock, timeout="5s", json=True)
        promise(outcome.status == 0 or re.search("certificate|clock", outcome.stdout, re.IGNORECASE), outcome)
