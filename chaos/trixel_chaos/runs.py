"""The two ways to make a history."""

import time

from harness.cluster import Cluster

from .faults import Injector, draw_schedule
from .history import History
from .workload import Federation, Workload


def on_a_local_cluster(folder, seed, rounds, kinds=None):
    history = History(folder)
    with Cluster(folder / "cluster", round_trip_ms=[10, 20, 30]) as cluster:
        sites = {site: cluster.names(site) for site in cluster.sites()}
        urls = {site: [cluster.node(name)["url"] for name in names] for site, names in sites.items()}
        federation = Federation(cluster.env()["TRIXEL_TOKEN"], [node["url"] for node in cluster.nodes()], urls)
        workload = Workload(federation, history, seed)
        injector = Injector(cluster, history, workload.await_full_replication)
        if not (workload.load() and workload.await_full_replication()):
            return
        with workload.running():
            recovered = injector.play(draw_schedule(seed, sites, rounds, kinds))
        workload.audit(every_node_is_up=recovered)
        if recovered:
            injector.destroy_every_copy()
            workload.ask_for_lost_data()


def on_a_given_federation(folder, seed, seconds, federation):
    """Faults come from outside. Making the file `stop` in the folder ends the load early."""
    workload = Workload(federation, History(folder), seed, suffix=f"_{int(time.time())}")
    if not (workload.load() and workload.await_full_replication()):
        return
    (folder / "loaded").touch()
    deadline = time.monotonic() + seconds
    with workload.running():
        while time.monotonic() < deadline and not (folder / "stop").exists():
            time.sleep(0.5)
    workload.audit(every_node_is_up=workload.await_full_replication())
