"""Sound jobs that are refused for their size, most of them only because their datasets have long tiles."""

from pathlib import Path

import numpy as np
import pytest

from harness.cluster import Cluster
from harness.files import Stored, write_grid, write_swath
from harness.known import known_bug, load, promise
from harness.mirror import Mirror

DAYS = "days since 2000-01-01"
YEARS = ["2000-01-01", "2004-01-01"]
EUROPE = 30, 70, 1, 45
YEARLY_MEAN = {"match": "window", "rows": 0, "columns": 0, "within": "182d", "reduce": "mean"}


def load_noise(mirror, name, degrees, days, box, variables="v", dtype="i2", tiles=None, **layout):
    lat, lon = (np.arange(first + degrees / 2, last, degrees) for first, last in (box[:2], box[2:]))
    random, shape = np.random.default_rng(0), (len(days), len(lat), len(lon))
    noise = {each: Stored((100 * random.random(shape, "f4")).astype(dtype), {}) for each in variables}
    file = write_grid(mirror.folder / f"{name}.nc", lat, lon, days, noise, units=DAYS, **layout)
    load(mirror.cluster, name, file, tiles=tiles)
    file.unlink()


def running_values(mirror):
    load_noise(mirror, "months", 0.25, 30 * np.arange(36), (-90, 90, 0, 360))
    running = {"dry": {"start": "0", "next": "if(months.v < k, dry + 1, 0)"}}
    job = {"from": "months", "time": YEARS, "for_each": {"k": "1..25"}, "running": running}
    return job | {"group": {"by": {"k": "each"}}, "compute": {"longest": "max(dry)"}}


def rolling_mean_of_a_stage(mirror):
    load_noise(mirror, "fine", 0.125, range(450), EUROPE, tiles="base")
    stage = {"from": "fine", "time": YEARS, "group": {"grid": "fine", "time": "step"}, "compute": {"v": "max(fine.v)"}}
    job = {"with": {"daily": stage}, "from": "daily", "time": ["2000-08-08", "2000-08-10"], "group": {"time": "day"}}
    return job | {"join": {"w": YEARLY_MEAN | {"dataset": "daily"}}, "compute": {"wettest": "max(w.v)"}}


def exchanged_halo(mirror):
    load_noise(mirror, "obs", 0.25, range(640), EUROPE, "vwxy", "f4")
    job = {"from": "obs", "time": YEARS, "region": {"south": 50, "north": 52, "west": 11, "east": 13}}
    job |= {"join": {"w": YEARLY_MEAN | {"dataset": "obs"}}, "halo": "exchange"}
    return job | {"group": {"grid": "obs", "time": "step"}, "compute": {"mean": "max(w.v)"}}


def hourly_reports(mirror):
    random, folder = np.random.default_rng(0), mirror.folder / "reports"
    lat, lon = np.degrees(np.arcsin(random.random(200))), 90 * random.random(200)
    for hour in range(24 * 1024):
        times, values = np.full(200, hour), {"v": Stored(random.random(200, "f4"), {})}
        write_swath(
            folder / f"{hour}.nc", lat, lon, times, values, units="hours since 2000-11-02", format="NETCDF3_CLASSIC"
        )
    mirror.cluster.json("dataset", "create", "stations", like=folder / "0.nc", halo_km=50, tiles=None)
    mirror.cluster.json("ingest", "stations", folder)
    edges = (np.arange("2000-11", "2003-10", dtype="M8[M]").astype("M8[D]") - np.datetime64("2000-01-01")).astype(int)
    load_noise(mirror, "grid", 0.5, edges[:-1] + 14, (-90, 90, 0, 360), dtype="f4", bounds=np.c_[edges[:-1], edges[1:]])
    job = {"from": "stations", "time": YEARS, "join": {"grid": {"match": "cell", "within": "bounds"}}}
    return job | {"group": {"time": "month"}, "compute": {"bias": "mean(stations.v - grid.v)"}}


def quality_flags(mirror):
    steps = np.arange(288 * 1024)
    flags = np.broadcast_to(
        np.where(steps % 7, 0, 1 << steps // 7 % 16).astype("u2")[:, None, None], (len(steps), 34, 66)
    )
    lat, lon, since = 50.125 + np.arange(34) / 4, 5.125 + np.arange(66) / 4, "minutes since 2000-11-02"
    for number, part in enumerate(np.split(steps, 8)):
        file = write_grid(mirror.folder / "qc.nc", lat, lon, 5 * part, {"flags": Stored(flags[part], {})}, units=since)
        if number == 0:
            mirror.cluster.json("dataset", "create", "qc", like=file, tiles=None)
        mirror.cluster.json("ingest", "qc", file)
    file.unlink()
    load_noise(mirror, "pentads", 0.25, 306.5 + np.arange(0, 1024, 5), (40, 70, 0, 40), dtype="f4")
    is_clear = "pentads.v >= 0" + "".join(f" and bits(qc.flags, {bit}, 1) == 0" for bit in range(16))
    job = {"from": "pentads", "time": YEARS, "join": {"qc": {"match": "cell"}}, "where": is_clear}
    return job | {"compute": {"mean": "mean(pentads.v)"}}


def table_with_levels(mirror):
    scan, ray = np.mgrid[:1600, :50]
    profiles = Stored(np.ones((*scan.shape, 176), "f4"), {}, ("scan", "pixel", "bin"))
    variables = {"storm": Stored((scan % 100 == 0).astype("i1"), {}), "dbz": profiles}
    lat, lon, times = scan * 0.03, scan * 0.02 + ray * 0.05, np.arange(1600) / 86400
    load(mirror.cluster, "ku", write_swath(mirror.folder / "ku.nc", lat, lon, times, variables, units=DAYS), tiles=None)
    job = {"from": "ku", "time": YEARS, "for_each": {"bin": "0..175"}, "where": "ku.storm == 1"}
    return job | {"group": {"cells": "each", "by": {"bin": "each"}}, "compute": {"dbz": "max(ku.dbz)"}}


def lost_cells_far_away(mirror):
    cluster, (scan, pixel) = mirror.cluster, np.mgrid[:40, :40] / 10

    def granule(lat, lon):
        values, path = {"t": np.ones(scan.shape)}, mirror.folder / f"{lat}.nc"
        return write_swath(path, lat + scan, lon + pixel + scan / 100, 1 + scan[:, 0] / 8640, values, units=DAYS)

    load(cluster, "orbits", granule(55, 70), halo_km=20, tiles=None)
    (node,) = cluster.names()
    cluster.kill(node)
    for segment in Path(cluster.node(node)["dir"]).rglob("*.segment"):
        segment.unlink()
    cluster.start(node)
    cluster.json("ingest", "orbits", granule(2, 2))
    load_noise(mirror, "air", 1, range(4), (-90, 90, -180, 180))
    job = {
        "from": "air",
        "time": ["2000-01-02", "2000-01-03"],
        "region": {"south": 2, "north": 6, "west": 2, "east": 6},
    }
    join = {"orbits": {"match": "nearest", "km": 20, "within": "1h"}}
    return job | {"join": join, "compute": {"pairs": "count(air.v - orbits.t)"}}


@pytest.mark.parametrize(
    ("prepare", "nodes"),
    [
        pytest.param(table_with_levels, 1, marks=known_bug("B1082")),
        pytest.param(lost_cells_far_away, 1, marks=known_bug("B1083")),
        pytest.param(running_values, 1, marks=known_bug("B1280")),
        pytest.param(rolling_mean_of_a_stage, 1, marks=known_bug("B1281")),
        pytest.param(exchanged_halo, 5, marks=known_bug("B1282", strict=False)),
        pytest.param(hourly_reports, 1, marks=known_bug("B1283")),
        pytest.param(quality_flags, 1, marks=known_bug("B1284", strict=False)),
    ],
)
def test_a_sound_job_is_answered(tmp_path, prepare, nodes):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=nodes, heap="2g", processors=4) as cluster:
        mirror = Mirror(cluster, tmp_path)
        outcome = cluster.call(
            "run", mirror.write(prepare(mirror)), "-o", tmp_path / "out.nc", timeout="15s", json=True
        )
        assert "BAD_JOB" not in outcome.stdout, outcome
        promise(outcome.status == 0, outcome)
