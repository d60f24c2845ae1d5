"""Every node loses its catalog, and a backup founds it again on their pieces."""

import contextlib
import shutil
from pathlib import Path

import numpy as np

from harness.cluster import eventually
from harness.known import running
from harness.weather import MAIN_JOB, Weather


def wipe_catalogs(cluster, *names):
    cluster.kill(*names)
    listening = cluster.times_logged("listens on")
    for name in names:
        shutil.rmtree(Path(cluster.node(name)["dir"], "catalog"))
    with contextlib.ExitStack() as starts:
        # Each would wait for a catalog for half a minute.
        for name in names:
            starts.enter_context(running(cluster, "cluster", "start-node", name, "--dir", cluster.folder))
        eventually(lambda: cluster.times_logged("listens on") == listening + len(names), "the nodes listen")


def load(mirror, seed):
    weather = Weather(np.random.default_rng(seed), mirror.folder)
    mirror.load("cloud", weather.cloud(day=0), weather.cloud(day=1))
    return weather, mirror.load("rain", weather.rain(day=0))


def test_a_backup_brings_back_cells_that_were_since_replaced_split_and_collected(start_federation, seed):
    mirror = start_federation(3, 1)
    cluster, backup = mirror.cluster, mirror.folder / "catalog.backup"
    weather, kept = load(mirror, seed)
    before = mirror.run(MAIN_JOB)["snapshot_id"]
    assert cluster.json("backup", "-o", backup) == {"version": kept, "bytes": backup.stat().st_size}
    assert backup.stat().st_mode & 0o077 == 0
    assert "has a leader" in cluster.call("recover", "--folder", cluster.folder, "--from", backup).failed()

    lost = cluster.json("ingest", "rain", weather.rain(day=0))["version"]
    after = mirror.run(MAIN_JOB)["snapshot_id"]
    cluster.call("split", "--at=1,1", "--time", MAIN_JOB["time"][0], levels=1).succeeded()
    cluster.json("retention", keep_versions="1s", keep_jobs="1s")
    cluster.json("dataset", "drop", "cloud", yes=True)
    eventually(lambda: cluster.json("retention")["oldest_version"] > lost, "those versions have expired")

    wipe_catalogs(cluster, *cluster.names())
    recovered = cluster.json("recover", "--folder", cluster.folder, "--from", backup)
    assert (recovered["version"], recovered["used_backup"], recovered["gone"]) == (kept, True, [])
    assert sorted(recovered["voters"]) == sorted(cluster.names())
    assert "revocations and restrictions" in recovered["warnings"][0]
    mirror.check(MAIN_JOB)
    assert mirror.run(MAIN_JOB)["snapshot_id"] == before

    assert mirror.ingest("rain", weather.rain(day=1)) == recovered["next_version"] > lost + 1
    for name in (lost, after):
        cluster.call("submit", mirror.write(MAIN_JOB), snapshot=name).failed()
    mirror.check(MAIN_JOB)

    # A survivor's catalog is later than the backup, and is kept.
    cluster.await_full_replication()
    wipe_catalogs(cluster, *cluster.names()[:2])
    again = cluster.json("recover", "--folder", cluster.folder, "--from", backup)
    assert (again["version"], again["used_backup"]) == (recovered["next_version"], False)
    mirror.check(MAIN_JOB)


def test_damaged_backups_are_refused_and_pieces_that_are_gone_are_named(start_federation, seed):
    mirror = start_federation(1, 1)
    cluster, backup, bad = mirror.cluster, mirror.folder / "catalog.backup", mirror.folder / "bad"
    weather, _ = load(mirror, seed)
    cluster.json("backup", "-o", backup)
    assert "Cannot write" in cluster.call("backup", "-o", mirror.folder / "no" / "such").failed()
    both = cluster.segment_bytes()
    cluster.json("dataset", "drop", "rain", yes=True, purge=True)
    cluster.json("retention", keep_jobs="1s")
    cluster.json("backup", release=True)
    eventually(lambda: cluster.segment_bytes() < both, "the rain is swept")

    wipe_catalogs(cluster, *cluster.names())
    sound = backup.read_bytes()
    middle = len(sound) // 2
    for content in (b"", sound[:middle], sound[:-1], sound[:middle] + bytes([sound[middle] ^ 1]) + sound[middle + 1 :]):
        bad.write_bytes(content)
        assert str(bad) in cluster.call("recover", "--folder", cluster.folder, "--from", bad).failed()

    gone = cluster.json("recover", "--folder", cluster.folder, "--from", backup)["gone"]
    assert {each["dataset"] for each in gone} == {"rain"}
    cluster.call("run", mirror.write(MAIN_JOB), "-o", mirror.folder / "none.nc", timeout="2s").failed(3)
    mirror.ingest("rain", weather.rain(day=0))
    mirror.check(MAIN_JOB)
