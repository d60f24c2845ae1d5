"""Changes a dataset at one site, and uses it at another at that very moment, or before the news can have come."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import partial

from harness.cluster import concurrently, trixel

from ..history import now
from ..workload import data, jobs

# Long enough for a client to start, and to be told what its node knows.
_HEAD_START_SECONDS = 4


class Rival:
    """Its datasets are its own. It takes new ones each time, so no answer depends on a write of unknown outcome."""

    def __init__(self, workload, cluster, machines):
        self.workload, self.cluster, self.machines = workload, cluster, machines
        self.sites = list(workload.federation.sites)

    def routines(self):
        return [self._keep_racing, self._keep_lagging]

    def _keep_racing(self):
        """A write and a job start so that either may reach the catalog first."""
        random = self._client(self.sites[0]).random
        dataset = self.workload.shared.datasets[1]
        while not self.workload.stopping.is_set():
            writer, reader = map(self._client, random.sample(self.sites, 2))
            write = partial(random.choice([writer.ingest, writer.delete]), dataset)
            delay = random.uniform(0, self.workload.shared.ingest_seconds / 2)
            _together([write, partial(_after, delay, reader.run, jobs.census(dataset), racing=dataset.name)])

    def _keep_lagging(self):
        random = self._client(self.sites[0]).random
        while not self.workload.stopping.is_set():
            near, far = random.sample(self.sites, 2)
            changes = [self._recreate, self._regrid, self._widen, self._refill]
            datasets = concurrently(self._fill, [near] * len(changes))
            if all(datasets):
                with self.machines:
                    if not self.workload.stopping.is_set():
                        self._lag(near, far, list(zip(changes, datasets, strict=True)))

    def _lag(self, near, far, changes):
        """The far site is cut off before the changes, and until its own clients have begun."""
        with ThreadPoolExecutor(2 * len(changes)) as pool, self._cut_off(far):
            changed = _together([partial(change, self._client(near), dataset) for change, dataset in changes])
            changed = [each for each in changed if each]
            ingests = [pool.submit(self._ingest, self._client(far), each, lagging=True) for each in changed]
            runs = [pool.submit(self._client(far).run, _to_the_edge(each), lagging=True) for each in changed]
            time.sleep(_HEAD_START_SECONDS)
        for each in runs:
            each.result()
        filled = [dataset for dataset, ingest in zip(changed, ingests, strict=True) if ingest.result()]
        _together([partial(self._client(near).run, _to_the_edge(each)) for each in filled])
        self.workload.await_full_replication()

    @contextmanager
    def _cut_off(self, site):
        """So briefly that it excuses no failure, not even at that site."""
        history, folder = self.workload.history, self.cluster.folder
        event = history.begin({"event": "fault", "kind": "lag:site", "nodes": [], "sites": [], "covered": True})
        others = [each for each in self.sites if each != site]
        concurrently(lambda other: trixel("cluster", "partition", site, other, dir=folder).succeeded(), others)
        injected = now()
        try:
            yield
        finally:
            healing = now()
            trixel("cluster", "heal", dir=folder).succeeded()
            history.end(event, injected=injected, healing=healing)

    def _fill(self, site):
        client = self._client(site)
        dataset = data.Grid(f"disputed{next(client.shared.numbers)}", halo_km=100, degrees=15)
        return client.create(dataset, transient=True)["status"] == 0 and self._refill(client, dataset)

    def _refill(self, client, dataset):
        return self._ingest(client, dataset) and dataset

    def _recreate(self, client, dataset):
        dropped = client.drop(dataset.name)["status"] == 0
        return dropped and client.create(dataset, transient=True)["status"] == 0 and dataset

    def _regrid(self, client, dataset):
        return self._recreate(client, replace(dataset, degrees=12, halo_km=1500))

    def _widen(self, client, dataset):
        done = client.call("dataset alter", dataset.name, "--halo-km", 1800, "--force")
        return done["status"] == 0 and replace(dataset, halo_km=1800)

    def _ingest(self, client, dataset, **details):
        return client.ingest(dataset, client.random.sample(dataset.units, 3), transient=True, **details)["status"] == 0

    def _client(self, site):
        name = f"rival-{next(self.workload.shared.numbers)}"
        return self.workload.client(name, partial(self.workload.federation.one_site, site))


def _to_the_edge(dataset):
    join = {"dataset": dataset.name, "match": "radius", "km": dataset.halo_km, "reduce": "sum"}
    return jobs.census(dataset) | {"join": {"other": join}, "compute": {"total": "sum(other.v)"}}


def _together(tasks):
    return concurrently(lambda task: task(), tasks, len(tasks))


def _after(seconds, action, *arguments, **details):
    time.sleep(seconds)
    action(*arguments, **details)
