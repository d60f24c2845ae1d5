"""A dead node's work moves to another replica and counts once. With no replica there is no answer."""

import contextlib
import os
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import xarray as xr

from harness.cluster import eventually
from harness.protocol import modules
from harness.weather import MAIN_JOB, Weather
from harness.web import Metrics, await_fit_site

modules()

import trixel as tx  # noqa: E402
from trixel.rpc.fetch import Download  # noqa: E402


@contextlib.contextmanager
def ready_to_run(federation, job, node):
    """Gives what runs the job at once, checks it, and returns its report.

    A command takes seconds to start. By then any node's own calls may have met the fault, and told the whole site.
    """
    cluster = federation.cluster
    federation.check(job, node=node)
    with tx.connect(cluster.node(node)["url"], cluster.env()["TRIXEL_TOKEN"]) as store:
        query = store.query(job)
        expected = query.compute()
        await_fit_site(cluster, node)

        def run():
            with mock.patch.object(Download, "run", autospec=True, side_effect=Download.run) as downloads:
                xr.testing.assert_equal(query.compute(), expected)
            federation.check(job, node=node)
            return downloads.call_args.args[0].report()

        yield run


def test_work_moves_to_the_site_peer_and_then_to_another_site(federation, weather):
    cluster = federation.cluster
    entry, *others = cluster.names(cluster.sites()[0])
    with ready_to_run(federation, MAIN_JOB, entry) as run:
        cluster.freeze(others[0])
        report = run()
        assert report["retried_tasks"] > 0
        assert not any(report["bytes"]["cross_site"].values())

        # Until it gives up on that node, the coordinator pings its neighbours. Its work must meet the next losses.
        log = cluster.folder / "logs" / f"{entry}.log"
        eventually(lambda: f"Node {others[0]} does not answer" in log.read_text(), "the frozen node is suspect")
        cluster.kill(*others[1:])
        report = run()
        assert report["retried_tasks"] > 0
        assert report["bytes"]["cross_site"]["partial"] > 0

    cluster.freeze(entry)
    federation.check(MAIN_JOB)
    assert cluster.status()["nodes_down"] == 5


def test_no_job_asks_for_the_counts_of_a_frozen_holder_and_a_stopping_leader_hands_over(start_federation, seed):
    federation = start_federation(1, 3)
    cluster, weather = federation.cluster, Weather(np.random.default_rng(seed), federation.folder)
    federation.load("cloud", weather.cloud(day=0))
    federation.load("rain", weather.rain(day=0))
    cluster.await_full_replication()
    leader = next(node["name"] for node in cluster.status()["nodes"] if node["leader"])
    twin, frozen = (name for name in cluster.names() if name != leader)
    job = MAIN_JOB | {"reuse": False}

    def reports():
        return Metrics(cluster, twin).total("trixel_calls_total", method="ReportTraffic")

    with ready_to_run(federation, job, leader) as run:
        before = reports()
        cluster.freeze(frozen)
        assert run()["retried_tasks"] > 0
        assert reports() == before

    cluster.thaw(frozen)
    cluster.await_full_replication()
    leader = next(node["name"] for node in cluster.status()["nodes"] if node["leader"])
    cluster.stop(leader)
    assert cluster.times_logged("since this node stops") == 1
    federation.check(job)


def test_no_replica_no_answer(federation, weather):
    cluster = federation.cluster
    holders = [name for site in cluster.sites() for name in cluster.names(site)[:2]]
    output = federation.folder / "old.nc"
    output.write_text("an earlier result")
    job = federation.write(MAIN_JOB)
    files_before = set(federation.folder.iterdir())

    cluster.kill(*holders)
    message = cluster.call("run", job, "-o", output, timeout="5s", json=True).failed(3)
    assert "trixels" in message and "2016-01-01" in message
    assert output.read_text() == "an earlier result"
    assert set(federation.folder.iterdir()) == files_before

    # Nodes that come back empty must not pass for replicas.
    cluster.wipe(*holders[1:])
    cluster.start(*holders[1:])
    cluster.call("run", job, "-o", output, timeout="5s", json=True).failed(3)
    assert not cluster.status()["fully_replicated"]

    cluster.start(holders[0])
    federation.check(MAIN_JOB)
    cluster.await_full_replication()


def damage_pieces(cluster, site):
    segments = [
        file for name in cluster.names(site) for file in Path(cluster.node(name)["dir"]).glob("pieces/**/*.segment")
    ]
    assert segments
    for segment in segments:
        # A node that has noticed the first corruption may be rewriting its segments already.
        with contextlib.suppress(FileNotFoundError), segment.open("r+b") as file:
            for offset in range(1000, segment.stat().st_size - 4, 20_011):
                file.seek(offset)
                file.write(b"rot!")


@pytest.fixture
def no_scrub(monkeypatch):
    """A scrub might mend the corruption before the job meets it. This must come before the federation."""
    monkeypatch.setenv(
        "JAVA_TOOL_OPTIONS", f"-Dtrixel.firstScrubSeconds=86400 {os.environ.get('JAVA_TOOL_OPTIONS', '')}"
    )


def test_damaged_pieces_are_never_read_as_data(no_scrub, federation, weather):
    cluster = federation.cluster
    site = cluster.sites()[0]
    damage_pieces(cluster, site)
    assert federation.check(MAIN_JOB, site=site)["retried_tasks"] > 0
    cluster.await_full_replication()
    federation.check(MAIN_JOB, site=site)
