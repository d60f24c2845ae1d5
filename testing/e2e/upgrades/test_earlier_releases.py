"""Folders that earlier releases really wrote open whole. `record_release.py` makes one for each release."""

import json
import os
import re
import shutil
import socket
import tarfile
from contextlib import suppress
from random import SystemRandom
from uuid import uuid4

import pytest
from google_crc32c import value as crc32c

from harness.certificates import renew_certificate
from harness.cluster import Cluster
from harness.mirror import Mirror
from upgrades import changed_rules
from upgrades.record_release import JOBS, RELEASES, answer_in

NAMES = sorted(archive.name.split(".")[0] for archive in RELEASES.glob("*.tar.xz"))


@pytest.fixture(autouse=True)
def own_marks(monkeypatch, tmp_path):
    """Every run has the same disks, and would take another run's marks for proof that they were rolled back.

    It has the same authority too, so its clients would shun the nodes that another run has removed.
    """
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    user = uuid4().hex
    monkeypatch.setenv("JAVA_TOOL_OPTIONS", f"{os.environ.get('JAVA_TOOL_OPTIONS', '')} -Duser.name={user}")
    yield
    shutil.rmtree(f"/dev/shm/trixel-{user}", ignore_errors=True)


def is_free(port):
    with suppress(OSError), socket.create_server(("127.0.0.1", port)):
        return True
    return False


def move_here(folder):
    """Gives a stored cluster its new path, free ports, and certificates that have not expired. All else stays."""
    members = json.loads((folder / "config/settings.json").read_text())["federation"]["members"]
    # These lie between the ports of other local clusters and the system's, and keep the lengths in an identity.
    # Each worker has its own, since a port that another has chosen still looks free until its node starts.
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    own = range(32_000 + worker, 32_768, int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1")))
    free = filter(is_free, SystemRandom().sample(own, len(own)))
    ports = {b"%d" % member[port]: b"%d" % next(free) for member in members for port in ("port", "raftPort")}
    for config in folder.glob("config/*.yaml"):
        ports |= {port: b"%d" % next(free) for port in re.findall(rb"http_port: (\d+)", config.read_bytes())}

    def with_free_ports(text):
        return re.sub(rb"(?<=[ :])\d{5}", lambda port: ports.get(port[0], port[0]), text)

    for file in [folder / "cluster.json", *folder.glob("config/*")]:
        file.write_text(with_free_ports(file.read_bytes()).decode().replace("FOLDER/cluster", str(folder)))
    for identity in folder.glob("nodes/*/catalog/identity"):
        record = with_free_ports(identity.read_bytes()[:-4])
        identity.write_bytes(record + crc32c(record).to_bytes(4, "little"))
    (folder / "logs").mkdir()
    for member in members:
        renew_certificate(folder / "secrets" / f"{member['name']}.pem", days=1)


def unpack(release, old):
    with tarfile.open(RELEASES / f"{release}.tar.xz") as archive:
        archive.extractall(old, filter="data")
    move_here(old / "cluster")
    return old


def finalize_and_see_that_versions_keep_their_rules(mirror):
    cluster, job = mirror.cluster, changed_rules.JOB
    before = changed_rules.check(mirror, changed_rules.EARLIER_COUNTS)
    assert ["upgrade finalize" in warning for warning in before["warnings"]] == [True, True]
    daily = job | {"group": {"degrees": 90, "time": "day"}}
    staged = {"with": {"daily": daily}, "from": "daily", "group": {"time": "day"}}
    staged["compute"] = {"cells": "sum(daily.cells)"}
    changed_rules.check(mirror, [0, 72], staged)
    inline = job | {"group": {"regions": json.loads(changed_rules.ARCTIC), "time": "day"}}
    changed_rules.check(mirror, changed_rules.EARLIER_COUNTS, inline)
    for command in f"run {mirror.write(daily)} --save daily", "user add reader", "dataset drop ice --yes":
        assert "upgrade finalize" in cluster.call(*command.split()).failed()

    cluster.json("upgrade", "finalize")

    after = changed_rules.check(mirror, changed_rules.PRESENT_COUNTS)
    assert (after["snapshot"], after["warnings"]) == (before["snapshot"] + 1, [])
    again = changed_rules.check(mirror, changed_rules.EARLIER_COUNTS, snapshot=before["snapshot_id"])
    assert again["warnings"] == before["warnings"]
    changed_rules.check(mirror, [0, 72], staged, snapshot=before["snapshot"])
    changed_rules.check(mirror, [72, 0], staged)


@pytest.mark.parametrize("release", NAMES)
def test_a_stored_cluster_gives_the_same_bits_and_goes_on(tmp_path, release):
    old = unpack(release, tmp_path / "old")
    answers = json.loads((old / "answers.json").read_text())

    with Cluster(old / "cluster", sites=1, nodes_per_site=4, heap="384m") as cluster:

        def check(asked, *options, **through):
            command = asked["command"].split()[: 2 if options else None]
            report = cluster.json(*command, *options, "-o", "answer.nc", cwd=old, **through)
            assert answer_in(old / "answer.nc", JOBS[asked["job"]]) == asked["answer"], asked["command"]
            return report

        lagging = cluster.names()[1]
        reports = [check(asked, node=lagging) for asked in answers]
        assert cluster.json("ingest", "air", old / "air-0.nc")["version"] == reports[-1]["snapshot"] + 1
        cluster.await_full_replication()
        _, newcomer = cluster.add("tallgrass", count=2)
        mirror = Mirror(cluster, tmp_path)
        mirror.load("ice", changed_rules.write_inputs(tmp_path))
        before = mirror.run(changed_rules.JOB)["snapshot"]
        format_before = cluster.json("upgrade", "status")["format"]
        if format_before == 6:
            finalize_and_see_that_versions_keep_their_rules(mirror)
        cluster.json("upgrade", "finalize")
        changed_rules.check(mirror, [1] * 72, changed_rules.ZONAL_JOB)
        counts = ([2] * 18 + [1] + [2] * 17) * 2 if format_before < 8 else [1] * 72
        earlier = changed_rules.check(mirror, counts, changed_rules.ZONAL_JOB, snapshot=before)
        assert ("twice" in " ".join(earlier["warnings"])) == (format_before < 8)
        cluster.json("dataset", "drop", "air", yes=True)
        cluster.json("dataset", "create", "air", like=old / "air-0.nc")
        assert cluster.json("ingest", "air", old / "air-2.nc")["replaced"] == 0
        assert cluster.json("ingest", "track", old / "track-1.nc")["replaced"] == 1
        later = cluster.call("ingest", "rain", old / "rain-later.nc")
        if release == "42d8abd":  # It recorded no scalar coordinates, so the file's may not be the dataset's.
            assert "height = 2 m" in later.failed()
            later = cluster.call("ingest", "rain", old / "rain-later.nc", ignore="height")
        later.succeeded()
        check(answers[1], "--snapshot", reports[1]["snapshot_id"], node=newcomer)
        cluster.call("cluster", "remove-node", newcomer, dir=cluster.folder).succeeded()
        check(answers[-1])
