"""Before `upgrade finalize`, each command does what it says, or is refused and changes nothing.

A new command or option gets a row in COMMANDS.
"""

import json

import numpy as np
import pytest

from answers.test_bounds_and_noleap import CAPS, LAT, around, ones
from answers.test_level_labels import write as write_levels
from harness.backup import compact, wipe_catalogs
from harness.cluster import Cluster, trixel
from harness.files import write_swath
from harness.known import load, only_number, total_of, write_globe
from harness.releases import built, start_earlier
from harness.samples import grid, save
from upgrades.test_earlier_releases import own_marks, unpack  # noqa: F401

NEVER = 1000

# The first format in which each works. They run in this order.
COMMANDS = [
    (6, "dataset create orbits --like day0/orbit.nc"),
    (6, "ingest orbits day0 --incremental --keep-last"),
    (NEVER, "ingest orbits day9/orbit.nc"),
    (6, "ingest orbits day9/orbit.nc --replace"),
    (6, "dataset create totals --like totals.nc --totals v=running --restart 1d"),
    (9, "dataset create pinned --like totals.nc --totals v=running --restart 1d --tiles long"),
    (6, "dataset create usual --like usual.nc"),
    (6, "dataset create pair --like pair.nc"),
    (9, "dataset create model --like noleap.nc"),
    (9, "dataset create caps --like caps.nc"),
    (9, "dataset create ensemble --like ensemble.nc"),
    (9, "split --at 10,10 --time 2016-01-01 --tiles long"),
    (6, "dataset show orbits --snapshot {version}"),
    (6, "dataset list --snapshot {version}"),
    (6, "run rain.json -o answer.nc --snapshot {version}"),
    (7, "run rain.json --save daily"),
    (7, "export orbits -o exported"),
    (10, "member rack tallgrass r1"),
    (10, "healing --repair-mbit 100"),
    (7, "tag add paper"),
    (7, "tag remove paper"),
    (7, "user add reader"),
    (7, "user renew reader --expires 1d"),
    (7, "dataset grant orbits reader read"),
    (7, "dataset revoke orbits reader"),
    (7, "dataset restrict orbits"),
    (7, "user revoke reader"),
    (7, "jobs"),
    (7, "cancel {job}"),
    (7, "backup -o catalog.backup"),
    (7, "dataset drop orbits --yes"),
    (7, "dataset restore orbits"),
    (6, "dataset drop orbits --yes --purge"),
]


def write_inputs(folder):
    for name, hour, cells in ("day0/orbit", 0, 2), ("day0/longer", 1, 5), ("day9/orbit", 216, 2):
        (folder / name).parent.mkdir(exist_ok=True)
        each = np.ones(cells)
        write_swath(folder / f"{name}.nc", each, each, hour * each, {"v": each}, units="hours since 2020-01-01")
    save(grid(np.ones((4, 2, 2)).cumsum(0), [6, 12, 18, 24], units="mm"), folder / "totals.nc")
    ones(folder / "noleap.nc", [0, 1], [0, 1], calendar="noleap")
    ones(folder / "usual.nc", LAT, cell_bounds={"lat": around(LAT, 5)})
    write_levels(folder / "pair.nc", ["r1", "r2"], None, [1, 2], "2016-01-01")
    ones(folder / "caps.nc", CAPS, cell_bounds={"lat": around(CAPS, 5)})
    write_levels(folder / "ensemble.nc", [f"r{number}i1p1f1" for number in range(30)], None, range(30), "2016-01-01")


@pytest.mark.parametrize(
    ("release", "stored_format", "first_node"),
    [
        ("517434b7", 6, "upgraded"),
        ("7c17572e", 7, "upgraded"),
        ("a0abe263", 8, "upgraded"),
        ("a0abe263", 8, "earlier"),
        ("291af792d", 10, "earlier"),
    ],
)
def test_each_command_works_or_changes_nothing(tmp_path, release, stored_format, first_node):
    write_inputs(old := unpack(release, tmp_path / "old"))
    with Cluster(old / "cluster", sites=1, nodes_per_site=4, heap="384m") as cluster:
        first, *_, last = cluster.names()
        if first_node == "earlier":
            cluster.stop(first)
            start_earlier(built(release), cluster, first)
        job = cluster.json("submit", old / "rain.json", node=last)["job"]

        def state():
            names = [each["name"] for each in cluster.json("dataset", "list", node=last)["datasets"]]
            return cluster.status(node=last)["version"], names

        for since, command in COMMANDS:
            before = state() if since > stored_format or "{version}" in command else (None,)
            words = command.format(version=before[0], job=job).split()
            outcome = cluster.call(*words, cwd=old, env={"XDG_STATE_HOME": str(tmp_path)})
            if since <= stored_format:
                outcome.succeeded()
            else:
                assert ("--replace" if since == NEVER else "upgrade finalize") in outcome.failed(), command
                assert state() == before, command


def test_a_backup_outlives_the_removal_of_its_holders(tmp_path):
    old = unpack("7c17572e", tmp_path / "old")
    with Cluster(old / "cluster", sites=1, nodes_per_site=4, heap="384m") as cluster:
        backup, job = tmp_path / "catalog.backup", tmp_path / "feed.json"
        job.write_text(json.dumps(total_of("feed") | {"reuse": False}))
        cluster.json("compaction", off=True)
        load(cluster, "feed", write_globe(tmp_path / "0.nc", 6))
        cluster.json("ingest", "feed", write_globe(tmp_path / "1.nc", 6, [1]))
        cluster.json("run", job, "-o", tmp_path / "before.csv")
        cluster.json("backup", "-o", backup)
        compact(cluster)
        survivor, *first = cluster.names()
        later = []
        # Never five at once, or the stronger copy rule may come into force, and forbid the removals.
        for name in first:
            if name != first[0]:
                later += cluster.add(cluster.sites()[0], count=1)
            trixel("cluster", "remove-node", name, dir=cluster.folder).succeeded()

        wipe_catalogs(cluster, survivor, *later)
        assert cluster.json("recover", "--folder", cluster.folder, "--from", backup)["gone"] == []
        cluster.json("upgrade", "finalize")
        cluster.json("run", job, "-o", tmp_path / "after.csv")
        assert only_number(tmp_path / "after.csv") == only_number(tmp_path / "before.csv")
