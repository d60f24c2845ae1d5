"""Pieces of format 4 are rewritten as strips, and neither an answer nor a backup is the worse for it."""

import os

import numpy as np

from harness.backup import wipe_catalogs
from harness.cluster import eventually
from harness.files import write_grid

LAT, LON = np.arange(0.1, 40, 0.2), np.arange(0.1, 60, 0.2)
REWROTE = "in piece format 5"


def write_day(folder, name, day, seed):
    """A smooth field with a coast, or showers."""
    random = np.random.default_rng([seed, day])
    hours = 24 * day + np.arange(0, 24, 4)
    wave = np.sin(LAT[:, None] / 9 + hours[:, None, None] / 30) * np.cos(LON / 11)
    if name == "air":
        values = np.where(wave > 0.9, np.nan, np.round(280 + 20 * wave + random.normal(0, 0.02, wave.shape), 2))
    else:
        values = np.where(wave > 0.6, random.lognormal(size=wave.shape), 0)
    return write_grid(folder / f"{name}-{day}.nc", LAT, LON, hours, {"value": np.float32(values)})


def check(mirror, degrees):
    mirror.check(
        {
            "from": "air",
            "join": {"rain": {"match": "cell", "within": "30m"}},
            "time": ["2016-01-01", "2016-01-20"],
            "where": "rain.value == 0",
            "group": {"degrees": degrees, "time": "day"},
            "compute": {"mean": "mean(air.value)", "least": "min(air.value)"},
        }
    )


def stored(cluster):
    return sum(node["bytes_stored"] for node in cluster.status()["nodes"])


def test_old_pieces_are_rewritten_and_a_backup_of_them_is_recovered(start_federation, monkeypatch, seed):
    mirror = start_federation(1, 3, sweep_after="8s")
    cluster, backup = mirror.cluster, mirror.folder / "catalog.backup"
    for name in ("rain", "air"):
        mirror.load(name, write_day(mirror.folder, name, 0, seed))
        kept = mirror.ingest(name, write_day(mirror.folder, name, 8, seed))
    check(mirror, 5)
    before = stored(cluster)
    cluster.json("backup", "-o", backup)

    monkeypatch.setenv("JAVA_TOOL_OPTIONS", f"-Dtrixel.strips=true {os.environ.get('JAVA_TOOL_OPTIONS', '')}")
    cluster.kill(*cluster.names())
    cluster.start(*cluster.names())
    eventually(lambda: cluster.times_logged(REWROTE), "a batch is rewritten")
    check(mirror, 4)
    assert cluster.json("compaction")["batches_made"] == 1, "the second waits while the backup holds the first"

    wipe_catalogs(cluster, *cluster.names())
    no_tokens = {"TRIXEL_TOKEN": "", "TRIXEL_OPERATOR_TOKEN": ""}
    recovered = cluster.json("recover", "--folder", cluster.folder, "--from", backup, env=no_tokens)
    assert (recovered["version"], recovered["gone"]) == (kept, [])
    check(mirror, 3)

    cluster.json("backup", "--release")
    eventually(lambda: cluster.json("compaction")["batches_made"] == 2, "both days of air are rewritten, and no rain")
    check(mirror, 2)
    eventually(lambda: stored(cluster) < 0.85 * before, "the old pieces are swept")
    mirror.ingest("air", write_day(mirror.folder, "air", 8, seed + 1))
    check(mirror, 1)
