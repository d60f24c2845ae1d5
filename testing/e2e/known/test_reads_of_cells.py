"""The limits on reading cells, how long an open dataset lasts, and who may read it."""

import time

import numpy as np
import pandas as pd
import xarray as xr

import trixel as tx
from harness.cluster import concurrently, trixel
from harness.known import chance, connect, cut_off, known_bug, load, promise, total_of, write_globe
from harness.users import User


def outcome_of(read):
    try:
        return read()
    except tx.Error as error:
        return error


def reports(lat, lon, **variables):
    places = {"lat": ("obs", lat, {"units": "degrees_north"}), "lon": ("obs", lon, {"units": "degrees_east"})}
    return xr.Dataset(variables, places | {"time": ("obs", pd.date_range("2020", periods=len(lat), freq="ms"))})


@known_bug("B1201")
def test_a_limit_counts_the_cells_that_a_region_has(federation):
    store, random = connect(federation(1, 1).cluster), np.random.default_rng(1)
    lat = np.r_[random.uniform(50, 53, 200_000), random.uniform(-85, 85, 2000)]
    lon = np.r_[random.uniform(4, 7, 200_000), random.uniform(-180, 180, 2000)]
    store.ingest("reports", reports(lat, lon, v=("obs", lat)), create=True, granule="first")
    rows = outcome_of(lambda: store.rows("reports", region=(49, 54, 3, 8), max_bytes=200_000).v.size)
    promise(isinstance(rows, tx.Refused), f"{rows} rows passed a limit of 200,000 bytes.")


@known_bug("B1202")
def test_a_readers_limit_counts_only_what_was_asked_for(federation):
    cluster, along = federation(1, 1, max_result_bytes=1_000_000).cluster, np.linspace(0, 60, 2000)
    track = reports(along, along, surface=("obs", along), profile=(("obs", "bin"), np.ones((2000, 100))))
    connect(cluster).ingest("radar", track.assign_coords(bin=np.arange(100.0)), create=True, granule="orbit")
    rows = outcome_of(lambda: User.add(cluster, "ada", role="read").store().rows("radar", "surface"))
    promise(not isinstance(rows, tx.Refused), rows)


@known_bug("B1002", strict=False)
def test_a_read_after_a_restart_keeps_its_snapshot(federation, tmp_path):
    cluster = federation(1, 1, keep_jobs="20s", keep_versions="1s").cluster
    load(cluster, "obs", file := write_globe(tmp_path / "obs.nc", 30, [0, 1]))
    cells = connect(cluster).cells("obs")
    cluster.json("ingest", "obs", file)
    time.sleep(10)
    cluster.kill(*cluster.names())
    cluster.start(*cluster.names())
    chance(not isinstance(outcome_of(lambda: cells.v[0].values), tx.Error), "the snapshot was still kept")
    time.sleep(17)
    promise(not isinstance(second := outcome_of(lambda: cells.v[1].values), tx.Refused), second)


@known_bug("B1205")
def test_a_revoked_user_gets_no_further_cells_at_a_site_that_is_cut_off(federation, tmp_path):
    cluster = federation(3, 1, round_trip_ms=10).cluster
    near, _, far = cluster.nodes()
    load(cluster, "obs", write_globe(tmp_path / "obs.nc", 30, [0, 1]))
    cluster.await_full_replication()
    cells = connect(cluster, far["name"], token=User.add(cluster, "ada").token, timeout="10s").cells("obs")
    assert cells.v[0].values.size
    cut_off(cluster, far["site"])
    cluster.json("user", "revoke", "ada", node=near["name"])
    promise(isinstance(outcome_of(lambda: cells.v[1].values), tx.Error), "The cells were served.")


@known_bug("B1003", strict=False)
def test_a_node_that_catches_up_refuses_no_reader_who_has_the_right(federation, tmp_path):
    mirror = federation(3, 1, round_trip_ms=40)
    cluster, (near, _, far) = mirror.cluster, mirror.cluster.sites()
    ada, job = User.add(cluster, "ada"), mirror.write(total_of("obs"))
    load(cluster, "obs", file := write_globe(tmp_path / "obs.nc", 30))
    ada.json("run", job, "-o", tmp_path / "first.csv", site=far)
    cut_off(cluster, far)
    cluster.json("dataset", "restrict", "obs", site=near)
    for _ in range(12):
        cluster.json("ingest", "obs", file, site=near)
    cluster.json("dataset", "grant", "obs", "ada", "read", site=near)

    def run_or_heal(after_seconds):
        time.sleep(after_seconds)
        if after_seconds > 2:
            return trixel("cluster", "heal", dir=cluster.folder)
        return ada.call("run", job, "-o", tmp_path / f"{after_seconds}.csv", site=far)

    for outcome in concurrently(run_or_heal, [0, 2, 7], 3):
        promise(outcome.status != 2, outcome)
