"""Sites that are slow to reach, or cut off."""

import importlib
import json
import time

import numpy as np
import pytest

from harness import web
from harness.cluster import Cluster, trixel
from harness.known import load, total_of, write_globe
from harness.mirror import Mirror
from harness.users import User
from harness.weather import MAIN_JOB


@pytest.fixture
def federation(tmp_path):
    with Cluster(tmp_path / "cluster", round_trip_ms=[40, 80, 120]) as cluster:
        yield Mirror(cluster, tmp_path)


def test_a_site_that_is_cut_off_never_passes_an_old_version_for_the_newest(federation, weather):
    cluster = federation.cluster
    alone, *others = cluster.sites()
    for other in others:
        trixel("cluster", "partition", alone, other, dir=cluster.folder).succeeded()

    federation.ingest("rain", weather.rain(day=0), site=others[0])
    output = federation.folder / "stale.nc"
    cluster.call("run", federation.write(MAIN_JOB), "-o", output, site=alone, timeout="5s", json=True).failed(3)
    assert not output.exists()
    cluster.call("ingest", "rain", weather.rain(day=1), site=alone, timeout="5s", json=True).failed(3)
    # This client lists the site that is cut off first, and must move on from it.
    federation.check(MAIN_JOB)

    trixel("cluster", "heal", dir=cluster.folder).succeeded()
    federation.check(MAIN_JOB, site=alone)
    cluster.await_full_replication()


def test_a_site_that_is_cut_off_delivers_what_was_confirmed_before_and_confirms_nothing(federation, weather):
    cluster = federation.cluster
    alone, *others = cluster.sites()
    job, entry = federation.write(MAIN_JOB), cluster.names(alone)[0]
    cluster.await_full_replication()
    submitted = cluster.json("submit", job, node=entry)
    for other in others:
        trixel("cluster", "partition", alone, other, dir=cluster.folder).succeeded()
    federation.ingest("rain", weather.rain(day=0), site=others[0])

    output = federation.folder / "confirmed.nc"
    fetched = cluster.json("result", submitted["job"], "-o", output, node=entry)
    assert fetched["snapshot"] == submitted["snapshot"]
    federation.verify(fetched | {"job_file": job, "output": output})
    cluster.call("submit", job, snapshot=submitted["snapshot"], node=entry, timeout="3s", json=True).failed(3)


def test_start_node_does_not_wait_for_a_node_to_catch_up_from_sites_that_it_cannot_reach(tmp_path):
    with Cluster(tmp_path / "cluster", nodes_per_site=1, processors=2, round_trip_ms=10) as cluster:
        alone, *others = cluster.sites()
        (name,) = cluster.names(alone)
        for other in others:
            trixel("cluster", "partition", alone, other, dir=cluster.folder).succeeded()
        cluster.wipe(name)

        began = time.monotonic()
        assert not trixel("cluster", "start-node", name, dir=cluster.folder, json=True).json()["ready"]
        # It waits 20 s for an election, and 90 s more if the node could catch up.
        assert time.monotonic() - began < 110


def test_a_revoked_user_is_told_so_though_a_site_that_is_cut_off_has_not_heard(tmp_path):
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=1, round_trip_ms=10) as cluster:
        user, (alone, *others) = User.add(cluster, "ada"), cluster.sites()
        user.json("versions", site=alone)
        for other in others:
            trixel("cluster", "partition", alone, other, dir=cluster.folder).succeeded()
        cluster.json("user", "revoke", "ada", site=others[0])
        assert "revoked" in user.call("versions").failed()
        with pytest.raises(importlib.import_module("trixel").Refused, match="revoked"), user.store() as store:
            store.versions()


def restrict(cluster, dataset, site, cut_off=()):
    """A node that is slow for 5 s is rightly named too, and then the command is repeated."""

    def names_no_other():
        began = time.monotonic()
        unaware = set(cluster.json("dataset", "restrict", dataset, site=site)["unaware_nodes"])
        assert unaware == set(cut_off) or (unaware > set(cut_off) and time.monotonic() - began > 5), unaware
        return unaware == set(cut_off)

    assert any(names_no_other() for _ in range(5))


def test_a_site_that_is_cut_off_delivers_only_what_is_not_restricted(tmp_path):
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=1, processors=2, round_trip_ms=10) as cluster:
        user, (alone, *others) = User.add(cluster, "ada"), cluster.sites()
        jobs, out = {}, tmp_path / "out.csv"
        for name in ("open", "secret"):
            load(cluster, name, write_globe(tmp_path / f"{name}.nc", 30, range(1), np.float32))
            text = Mirror(cluster, tmp_path).write(total_of(name, "2016-01-02"))
            jobs[name] = user.json("submit", text, site=alone)
        cluster.json("dataset", "grant", "secret", "ada", "read")
        restrict(cluster, "secret", alone)
        cluster.await_full_replication()
        assert web.status(jobs["secret"]["zarr_url"] + "/.zmetadata") == 200
        for other in others:
            trixel("cluster", "partition", alone, other, dir=cluster.folder).succeeded()
        cluster.json("dataset", "revoke", "secret", "ada", site=others[0])

        user.call("result", jobs["secret"]["job"], "-o", out, site=alone, timeout="3s").failed(3)
        assert web.status(jobs["secret"]["zarr_url"] + "/.zmetadata") == 503
        user.json("result", jobs["open"]["job"], "-o", out, site=alone)

        (name,) = cluster.names(alone)
        restrict(cluster, "open", others[0], cut_off=[name])
        cluster.kill(name)
        assert not trixel("cluster", "start-node", name, dir=cluster.folder, json=True).json()["ready"]
        user.call("result", jobs["open"]["job"], "-o", out, site=alone, timeout="3s").failed(3)
        assert web.status(jobs["open"]["zarr_url"] + "/.zmetadata") == 503


def test_start_node_does_not_wait_for_a_node_that_is_cut_off_from_the_leader(tmp_path):
    with Cluster(tmp_path / "cluster", nodes_per_site=1, processors=2, round_trip_ms=10) as cluster:
        cluster.await_full_replication()
        leader, other, _ = sorted(cluster.status()["nodes"], key=lambda node: not node["leader"])
        cluster.wipe(other["name"])
        trixel("cluster", "partition", leader["site"], other["site"], dir=cluster.folder).succeeded()

        began = time.monotonic()
        trixel("cluster", "start-node", other["name"], dir=cluster.folder).succeeded()
        assert time.monotonic() - began < 110


def test_the_byte_counters_agree_with_the_links(federation):
    cluster = federation.cluster
    here, there, _ = cluster.sites()
    # Results cross compressed, so only noise makes a large one.
    load(cluster, "noise", write_globe(federation.folder / "noise.nc", 0.5, range(16), np.float64))
    compute = {"a": "max(noise.v)", "b": "max(sqrt(noise.v))"}
    job = total_of("noise", "2016-01-01T16:00") | {"group": {"degrees": 0.5, "time": "hour"}, "compute": compute}
    submitted = cluster.json("submit", federation.write(job), site=there)

    def on_links():
        # The emulator reports ten times a second, and `status` takes longer than that.
        cluster.status()
        return sum(link["bytes"] for link in json.loads((cluster.folder / "links.json").read_text())["links"])

    before = on_links()
    report = cluster.json("result", submitted["job"], "-o", federation.folder / "far.nc", site=here)
    carried, counted = on_links() - before, sum(report["bytes"]["cross_site"].values())
    assert counted > 12 * 360 * 720 * 2 * 8
    # The links also carry TLS, handshakes and the catalog's heartbeats.
    assert counted <= carried <= 1.05 * counted
