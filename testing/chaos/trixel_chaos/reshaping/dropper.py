"""Fills a dataset, submits a job on it, drops it, and creates another under its name, over and over."""

from ..history import now, version_of
from ..workload import data, jobs


class Dropper:
    """After any failure it takes a new name, so that no answer depends on a drop of unknown outcome."""

    def __init__(self, client, stopping):
        self.client, self.stopping = client, stopping

    def keep_dropping(self):
        while not self.stopping.is_set():
            dataset = data.Grid(f"scratch{next(self.client.shared.numbers)}", halo_km=0, degrees=15)
            filled = self._fill(dataset)
            while filled and not self.stopping.is_set():
                filled = self._drop_and_refill(dataset, filled)

    def _fill(self, dataset):
        """Returns the ingest, if it was acknowledged."""
        if self.client.create(dataset, transient=True)["status"] != 0:
            return None
        done = self.client.ingest(dataset, self.client.random.sample(dataset.units, 4), transient=True)
        return done if done["status"] == 0 else None

    def _drop_and_refill(self, dataset, filled):
        client, job = self.client, jobs.census(dataset)
        submission = client.submit(job, private=True)
        if submission["status"] != 0 or client.drop(dataset.name)["status"] != 0:
            return None
        client.run(job, bad=True)
        if not (refilled := self._fill(dataset)):
            return None
        self.stopping.wait(submission["began"] + client.shared.keep_jobs / 2 - now())
        client.result(submission)
        client.run(job, version_of(filled), bad=True)
        client.run(job)
        return refilled
