"""Dead voters' seats pass to other nodes of their site, so that the catalog again survives a site and two more."""

import threading

import numpy as np

from harness.bare import BareClient, ingest, new_id
from harness.cluster import Cluster, eventually
from harness.mirror import Mirror
from harness.weather import MAIN_JOB, Weather


def voters(cluster, site):
    return [node["name"] for node in cluster.status()["nodes"] if node["voter"] and node["site"] == site]


def test_a_site_and_two_more_voters_lost_after_two_were_replaced(tmp_path, seed):
    with Cluster(tmp_path / "cluster", nodes_per_site=7, heap="384m") as cluster:
        federation = Mirror(cluster, tmp_path)
        weather = Weather(np.random.default_rng(seed), tmp_path)
        first, second, third = cluster.sites()
        federation.load("cloud", weather.cloud(day=0), weather.cloud(day=1))
        federation.load("rain", weather.rain(day=0))

        dead, living = cluster.names(first)[:2], cluster.names(first)[2:]
        cluster.kill(*dead)
        eventually(lambda: sorted(voters(cluster, first)) == sorted(living), "the two seats have passed on")

        # Eight voters are left, the two new ones among them. No tile has both pairs of dead nodes as its holders.
        cluster.kill(*cluster.names(second), *voters(cluster, third)[1:3])
        federation.check(MAIN_JOB)
        federation.ingest("rain", weather.rain(day=1))
        federation.check(MAIN_JOB)


def test_the_incoming_voter_is_wiped_while_the_log_is_busy(federation):
    """Where the wipe falls in the change of seats is left to chance. `DeadVotersTest` pins the worst moments."""
    cluster = federation.cluster
    site, other_site, third_site = cluster.sites()
    (new,) = cluster.add(site)
    old = next(n["name"] for n in cluster.status()["nodes"] if n["site"] == site and n["voter"] and not n["leader"])
    stop = threading.Event()

    def write_to_the_log():
        with BareClient(cluster, cluster.names(other_site)[0]) as bare:
            while not stop.wait(0.05):
                # The node writes the earlier attempt's abort to the log, before it looks for the dataset.
                start = {"dataset": "absent", "earlier_attempt": new_id(), "timeout_millis": 5000}
                bare.clients.Ingest(iter([ingest.IngestRequest(start=start)])).exception()

    def is_mended():
        status = cluster.status()
        return status["fully_replicated"] and any(n["name"] == new and n["voter"] for n in status["nodes"])

    writer = threading.Thread(target=write_to_the_log)
    writer.start()
    try:
        cluster.call("member", "drain", old, "--no-wait").succeeded()
        eventually(lambda: cluster.times_logged("Changing the seats"), "a change of seats has begun", pause=0.01)
        victims = new, cluster.names(third_site)[-1]
        cluster.wipe(*victims)
        cluster.start(*victims)

        eventually(is_mended, "every seat is filled again", pause=1)
    finally:
        stop.set()
        writer.join()
