"""Copies come back unaided, from as near as they can, and `status` tells the truth meanwhile."""

import shutil
from pathlib import Path

import numpy as np

from harness.cluster import Cluster, eventually
from harness.files import write_grid
from harness.mirror import Mirror
from harness.weather import MAIN_JOB


def rows(cluster, names):
    return [node for node in cluster.status()["nodes"] if node["name"] in names]


def repaired(cluster, names, kind):
    return sum(node["repaired"][kind] for node in rows(cluster, names))


def assert_each_piece_crossed_about_once(cluster, site, *datasets):
    one_copy = sum(cluster.json("dataset", "show", name)["bytes"] for name in datasets)
    crossed = repaired(cluster, site, "bytes_cross_site")
    assert one_copy <= crossed <= 1.1 * one_copy
    assert repaired(cluster, site, "bytes_within_site") >= 2 * one_copy - crossed


def test_a_node_is_repaired_by_its_own_site_and_a_site_by_one_copy_of_each_piece(federation, weather):
    cluster = federation.cluster
    first, second, third = cluster.sites()
    cluster.await_full_replication()
    assert cluster.status()["at_risk"] == {"fewest_copies": 6, "below_copy_rule": 0, "without_copy": 0}

    node = cluster.names(second)[:1]
    cluster.wipe(*node)
    assert cluster.status()["at_risk"] == {"fewest_copies": 5, "below_copy_rule": 0, "without_copy": 0}
    cluster.start(*node)
    cluster.await_full_replication()
    assert repaired(cluster, node, "bytes_within_site") > 0
    assert repaired(cluster, node, "bytes_cross_site") == 0

    site = cluster.names(third)
    cluster.wipe(*site)
    assert cluster.status()["at_risk"] == {"fewest_copies": 4, "below_copy_rule": 1, "without_copy": 0}
    cluster.start(*site)
    cluster.await_full_replication()
    assert_each_piece_crossed_about_once(cluster, site, "cloud", "rain")
    assert not any(federation.check(MAIN_JOB, site=third)["bytes"]["cross_site"].values())


def test_a_node_that_starts_late_leaves_to_its_site_peers_what_they_are_already_fetching(tmp_path, seed):
    """The link is slow, so that the first nodes are likely still at work when the others start."""
    lat, lon, hours = np.arange(-89.5, 90), np.arange(-179.5, 180), np.arange(96)
    noise = np.random.default_rng(seed).random((len(hours), len(lat), len(lon)), np.float32)
    with Cluster(tmp_path / "cluster", wan_mbit=16) as cluster:
        Mirror(cluster, tmp_path).load("noise", write_grid(tmp_path / "noise.nc", lat, lon, hours, {"value": noise}))
        cluster.await_full_replication()
        site = cluster.names(cluster.sites()[2])
        cluster.wipe(*site)
        cluster.start(*site[3:])
        cluster.start(*site[:3])
        cluster.await_full_replication()
        assert_each_piece_crossed_about_once(cluster, site, "noise")


def test_the_scrub_repairs_rot_that_no_job_has_met(federation, weather):
    cluster = federation.cluster
    node = cluster.names()[3:4]
    cluster.await_full_replication()
    before = repaired(cluster, node, "pieces")
    segment = max(Path(cluster.node(*node)["dir"]).glob("pieces/**/*.segment"), key=lambda file: file.stat().st_size)
    with segment.open("r+b") as file:
        file.seek(segment.stat().st_size // 2)
        file.write(b"rot!" * 500)
    eventually(lambda: repaired(cluster, node, "pieces") > before, "the scrub has found the damage")
    cluster.await_full_replication()


def test_a_node_that_comes_back_with_an_old_disk_gives_no_old_answer(federation, weather):
    cluster = federation.cluster
    site = cluster.sites()[0]
    nodes = cluster.names(site)
    folders = {name: Path(cluster.node(name)["dir"]) for name in nodes}
    cluster.freeze(*nodes)
    for name, folder in folders.items():
        shutil.copytree(folder, federation.folder / name)
    cluster.thaw(*nodes)
    federation.ingest("rain", weather.rain(day=0), weather.rain(day=1))

    cluster.wipe(*nodes)
    for name, folder in folders.items():
        shutil.copytree(federation.folder / name, folder, dirs_exist_ok=True)
    cluster.start(*nodes)
    federation.check(MAIN_JOB, site=site)
    cluster.await_full_replication()
