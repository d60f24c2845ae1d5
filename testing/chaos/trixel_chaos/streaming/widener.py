"""Widens a halo while it ingests into the dataset and cancels the widening, then joins as far as it may."""

from concurrent.futures import ThreadPoolExecutor

from ..history import was_cancelled
from ..workload import data, jobs

_STEP_KM, _WIDEST_KM = 600, 2400


class Widener:
    """After any failure it takes a new name, so that nothing depends on a halo or a write of unknown outcome."""

    def __init__(self, workload):
        self.client, self.stopping = workload.client("widener", workload.federation.any_node), workload.stopping

    def keep_widening(self):
        client = self.client
        while not self.stopping.is_set():
            dataset = data.Grid(f"widened{next(client.shared.numbers)}", halo_km=_STEP_KM)
            sound = client.create(dataset, transient=True)["status"] == 0 and self._ingest(client, dataset)
            while sound and dataset.halo_km < _WIDEST_KM and not self.stopping.is_set():
                sound = self._widen_and_cancel(dataset)

    def _widen_and_cancel(self, dataset):
        client, km = self.client, dataset.halo_km + _STEP_KM
        with ThreadPoolExecutor(2) as pool:
            cancelling = pool.submit(self._cancel, client.colleague(), dataset)
            ingesting = pool.submit(self._ingest, client.colleague(), dataset)
            altered = client.call("dataset alter", dataset.name, "--halo-km", km, "--force", may_be_cancelled=True)
        if not (cancelling.result() and ingesting.result() and (altered["status"] == 0 or was_cancelled(altered))):
            return False
        if was_cancelled(altered):
            client.run(_join(dataset, km), bad=True)
        else:
            dataset.halo_km = km
        client.run(_join(dataset, dataset.halo_km))
        return True

    def _cancel(self, client, dataset):
        self.stopping.wait(client.random.uniform(0, 0.5))
        return client.call("dataset alter", dataset.name, "--cancel")["status"] == 0

    def _ingest(self, client, dataset):
        units = client.random.sample(dataset.units, 3)
        return client.ingest(dataset, units, transient=True)["status"] == 0


def _join(dataset, km):
    join = {"other": {"dataset": dataset.name, "match": "radius", "km": km, "reduce": "sum"}}
    compute = {"total": "sum(other.v)"}
    return {"from": dataset.name, "join": join, "time": jobs.TIME, "group": {"degrees": 30}, "compute": compute}
