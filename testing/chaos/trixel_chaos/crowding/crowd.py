"""Keeps the nodes' queues long and their cores busy, with jobs on the bulk grid."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import replace
from functools import partial

from . import bulk

_ARRIVAL_SECONDS = 5


class Crowd:
    """`flood` large jobs at a time go to one node. It runs 8, and queues 256 of one user."""

    def __init__(self, workload, flood):
        self.workload, self.flood = workload, flood
        self.federation, self.stopping = workload.federation, workload.stopping
        self.dataset = bulk.Bulk(bulk.NAME, halo_km=1)
        self._writer = workload.client("bulk-writer", self.federation.any_node)
        workload.history.note({"event": "crowding"})

    def load(self):
        created = self._writer.create(self.dataset, bulk=True, transient=True)
        return created["status"] == 0 and self._ingest(self.dataset.units)

    def routines(self):
        draws = {"mapper-1": bulk.large_map, "mapper-2": bulk.large_map, "matcher": bulk.heavy_small_job}
        return [self._keep_replacing, self._keep_flooding, *(partial(self._keep_asking, *it) for it in draws.items())]

    def _ingest(self, units):
        return self._writer.ingest(self.dataset, units, bulk=True, transient=True)["status"] == 0

    def _keep_replacing(self):
        """Stops at a failure, so that the outcome of one write at most is unknown."""
        random = self._writer.random
        while not self.stopping.wait(random.uniform(1, 3)) and self._ingest([random.choice(self.dataset.units)]):
            pass

    def _keep_asking(self, name, draw):
        client = self.workload.client(name, self.federation.any_node)
        while not self.stopping.wait(client.random.uniform(0, 1)):
            _run(client, draw)

    def _keep_flooding(self):
        """The patient know all nodes, in one order. The hasty know only the first, so they see its refusals."""
        random = self.workload.client("flooder", None).random
        while not self.stopping.wait(random.uniform(1, 5)):
            route = self.federation.any_node(random)
            hasty = self._client("hasty", replace(route, urls=route.urls[:1], timeout=2))
            with ThreadPoolExecutor(self.flood + 2) as pool:
                clients = [self._client("patient", route) for _ in range(self.flood)]
                runs, probes = [], []
                for client in clients:
                    runs.append(pool.submit(_run, client, bulk.large_job, behind=self.flood))
                    # Jobs that came all at once would all find the site idle, and none would be offloaded.
                    time.sleep(_ARRIVAL_SECONDS / self.flood)
                while wait(runs, 1).not_done:
                    if sum(not each.done() for each in probes) < 2:
                        probes.append(pool.submit(_run, hasty.colleague(), bulk.large_job, behind=self.flood))
            for each in runs + probes:
                each.result()

    def _client(self, name, route):
        return self.workload.client(f"{name}-{next(self.workload.shared.numbers)}", lambda _: route)


def _run(client, draw, **more):
    job, details = draw(client.random)
    client.run(job, shape=draw.__name__, **details, **more)
