"""Drops and restores a dataset over and over, and at last takes the whole federation back to a backup."""

from collections.abc import Callable
from pathlib import Path

from ..history import version_of
from ..workload import Workload, data, jobs

_DROPPED_SECONDS = 15


class Restorer:
    """After any failure it takes a new name, so that no answer depends on a write of unknown outcome."""

    def __init__(self, workload: Workload) -> None:
        self.workload, self.stopping = workload, workload.stopping
        self.client = workload.client("restorer", workload.federation.any_node)
        self.backups: list[dict] = []
        workload.history.note({"event": "restoring"})

    def keep_restoring(self) -> None:
        client = self.client
        while not self.stopping.is_set():
            dataset = data.Grid(f"mislaid{next(client.shared.numbers)}", halo_km=0, degrees=15)
            is_known = client.create(dataset, transient=True)["status"] == 0
            while is_known and not self.stopping.is_set():
                is_known = self._drop_and_restore(dataset)

    def recover(self, lose_every_catalog: Callable, folder: Path) -> None:
        """From the first backup, since the most has been compacted, split and moved after that one."""
        for backup in self.backups[:1]:
            with lose_every_catalog():
                done = self.client.call(
                    "recover", "--folder", folder, "--from", backup["file"], backed_up=version_of(backup)
                )
            if done["status"] == 0 and self.workload.await_full_replication():
                for dataset in self.client.shared.datasets:
                    self.client.run(jobs.census(dataset), version_of(backup))

    def _drop_and_restore(self, dataset: data.Dataset) -> bool:
        client, job = self.client, jobs.census(dataset)
        filled = client.ingest(dataset, client.random.sample(dataset.units, 4), transient=True)
        if filled["status"] != 0 or (dropped := client.drop(dataset.name))["status"] != 0:
            return False
        self._back_up()
        client.run(job, version_of(filled), bad=True)
        self.stopping.wait(client.random.uniform(0, _DROPPED_SECONDS))
        if client.call("dataset restore", dataset.name, dataset=dataset.name, units=[], transient=True)["status"] != 0:
            return False
        client.run(job)
        client.run(job, version_of(filled))
        client.run(job, version_of(dropped), bad=True)
        return True

    def _back_up(self) -> None:
        file = f"results/{next(self.client.shared.numbers)}.backup"
        if (done := self.client.call("backup", "-o", file, file=file))["status"] == 0:
            self.backups.append(done)
