"""Small jobs that are answered before the catalog has their records. No id is shown that could not be fetched again.

A node that is short of time writes the record first, so each test repeats its job until one is answered early.
"""

import json
import re
from unittest import mock

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from harness.cluster import eventually
from harness.notebook_data import grid
from trixel.errors import Unavailable
from trixel.rpc.fetch import Download

JOB = {"from": "rain", "time": ["2015-01-01", "2015-01-02"], "compute": {"total": "sum(rain.rate)"}}
EARLY = "a job is answered before its record"


def rain(seed):
    return grid(seed, ["rate"], np.arange(40, 50), np.arange(0, 10), time=pd.date_range("2015", periods=1))


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 3}


@pytest.fixture(scope="module")
def data():
    return {"rain": rain(0)}


def replace_rain(store, seed):
    """Returns what the job gives from now on."""
    store.ingest("rain", new := rain(seed))
    return float(new.rate.sum())


def total_in(path):
    return float(xr.load_dataset(path).total)


def is_answered_early(work):
    with mock.patch.object(Download, "_accept", autospec=True, side_effect=Download._accept) as accepted:
        work()
    return any(call.args[1].is_unrecorded for call in accepted.call_args_list)


def test_only_a_result_that_shows_no_id_is_answered_early(store, tmp_path):
    total = replace_rain(store, 1)
    eventually(lambda: is_answered_early(lambda: store.query(JOB).download(tmp_path / "out.nc")), EARLY)
    assert total_in(tmp_path / "out.nc") == total
    eventually(
        lambda: is_answered_early(lambda: np.testing.assert_equal(store["rain"].rate.sum().values, total)), EARLY
    )

    results = []
    for lazy in store.query(JOB).total, store["rain"].rate.sum(), np.cumsum(store["rain"].rate.sum("lat"), axis=1):
        assert not is_answered_early(lambda lazy=lazy: results.append(lazy.compute()))
        assert store.job(results[-1].attrs["job_id"]).snapshot == results[-1].attrs["snapshot"]


@pytest.mark.parametrize("is_id_taken", [False, True])
def test_a_download_without_a_record_resumes_at_its_snapshot(store, tmp_path, monkeypatch, is_id_taken):
    """The download goes on under an id that the catalog lacks, or has at an older snapshot, as if a node had died."""
    older = store.query(JOB).compute().attrs["job_id"]
    total, accept, struck = replace_rain(store, 2), Download._accept, []

    def accept_and_strike(download, frame):
        accept(download, frame)
        if frame.is_unrecorded and not struck:
            struck.append(download)
            assert replace_rain(store, 3) != total
            download._job = download._submission._request.id = older if is_id_taken else older[:-12] + "0" * 12
            raise Unavailable("NODE_UNREACHABLE", "The node has gone.")

    monkeypatch.setattr(Download, "_accept", accept_and_strike)
    eventually(lambda: store.query(JOB).download(tmp_path / "out.nc") and struck, EARLY)
    assert total_in(tmp_path / "out.nc") == total
    assert struck[0].report()["job"] != older


def test_the_command_shows_only_an_id_that_can_be_fetched(cluster, store, tmp_path):
    total = replace_rain(store, 4)
    (job := tmp_path / "job.json").write_text(json.dumps(JOB))
    snapshot = cluster.status()["version"]

    def check_fetch(job_id):
        assert cluster.json("result", job_id, "-o", tmp_path / "again.nc")["snapshot"] == snapshot
        assert total_in(tmp_path / "again.nc") == total

    def shows_no_id():
        shown = re.findall(r": job (\S+),", cluster.call("run", job, "-o", tmp_path / "out.nc").succeeded().stdout)
        assert total_in(tmp_path / "out.nc") == total
        for each in shown:
            check_fetch(each)
        return not shown

    def listed():
        return [each["job"] for each in cluster.json("jobs")["jobs"] if each["snapshot"] == snapshot]

    eventually(shows_no_id, EARLY)
    for each in eventually(listed, "the run is listed"):
        check_fetch(each)
    check_fetch(cluster.json("run", job, "-o", tmp_path / "out.nc")["job"])
