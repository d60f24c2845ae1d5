"""Pieces that the catalog no longer places on a node, but that may turn out to be the last copies."""

import contextlib
import re
import shutil
from pathlib import Path

from harness.backup import compact, wipe_catalogs
from harness.cluster import Cluster, eventually
from harness.known import load, only_number, total_of, write_globe
from harness.mirror import Mirror


def feed(cluster, folder):
    cluster.json("compaction", off=True)
    load(cluster, "feed", write_globe(folder / "0.nc", 30))
    for hour in range(1, 4):
        cluster.json("ingest", "feed", write_globe(folder / f"{hour}.nc", 30, hours=(hour,)))
    cluster.await_full_replication()


def total(cluster, folder):
    job = Mirror(cluster, folder).write(total_of("feed") | {"reuse": False})
    cluster.json("run", job, "-o", folder / "out.csv")
    return only_number(folder / "out.csv")


def stored_pieces(cluster, name):
    """The key and the bytes of every record in a node's segments, as docs/reference/storage-format.md lays them out."""
    found = set()
    for segment in Path(cluster.node(name)["dir"], "pieces", "segments").glob("*.segment"):
        with contextlib.suppress(FileNotFoundError):
            for record in segment.read_bytes().split(b"TXR1")[1:]:
                found.add((record[:60], record[72 : 72 + int.from_bytes(record[60:64])]))
    return found


def test_rot_in_pieces_that_only_a_backup_keeps_is_repaired(tmp_path):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=2) as cluster:
        rotting, lost = cluster.names()
        feed(cluster, tmp_path)
        expected = total(cluster, tmp_path)
        (segment,) = Path(cluster.node(rotting)["dir"], "pieces").rglob("*.segment")
        held, sound = segment.read_bytes(), stored_pieces(cluster, rotting)
        assert len(sound) == 4 * 128
        cluster.json("backup", "-o", tmp_path / "backup")
        compact(cluster)

        with segment.open("r+b") as file:
            for record in re.finditer(b"TXR1", held):
                file.seek(record.start() + 96)
                file.write(bytes([held[record.start() + 96] ^ 1]))
        eventually(lambda: sound <= stored_pieces(cluster, rotting), "the scrub has had them copied again")

        cluster.kill(lost)
        shutil.rmtree(Path(cluster.node(lost)["dir"], "pieces"))
        wipe_catalogs(cluster, rotting, lost)
        assert cluster.json("recover", "--folder", cluster.folder, "--from", tmp_path / "backup")["gone"] == []
        assert total(cluster, tmp_path) == expected


def test_a_node_that_missed_a_compaction_makes_up_for_the_loss_of_its_result(tmp_path):
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=2) as cluster:
        *builders, absent = cluster.names()
        feed(cluster, tmp_path)
        expected = total(cluster, tmp_path)
        cluster.kill(absent)
        cluster.json("compaction", on=True, quiet="0s")
        eventually(lambda: cluster.json("compaction")["batches_made"], "the feed is compacted")

        cluster.kill(*builders)
        for name in builders:
            shutil.rmtree(Path(cluster.node(name)["dir"], "pieces"))
        cluster.start(*cluster.names())
        cluster.await_full_replication()
        assert total(cluster, tmp_path) == expected


def test_a_new_disk_has_the_pieces_of_a_backup_once_status_says_that_it_is_whole(tmp_path):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=3) as cluster:
        load(cluster, "feed", write_globe(tmp_path / "year.nc", 10, hours=range(0, 8760, 96)))
        expected = total(cluster, tmp_path)
        cluster.json("backup", "-o", tmp_path / "backup")
        cluster.json("retention", keep_jobs="2s")
        cluster.json("dataset", "drop", "feed", yes=True, purge=True)
        *others, new = cluster.names()

        cluster.wipe(new)
        cluster.start(new)
        cluster.await_full_replication()
        cluster.kill(*others)

        for name in others:
            shutil.rmtree(Path(cluster.node(name)["dir"], "pieces"))
        wipe_catalogs(cluster, *cluster.names())
        assert cluster.json("recover", "--folder", cluster.folder, "--from", tmp_path / "backup")["gone"] == []
        assert total(cluster, tmp_path) == expected
