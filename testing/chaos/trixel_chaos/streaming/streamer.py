"""Streams a large grid through a node over and over, and reads it back each time."""

from dataclasses import dataclass
from functools import partial

import numpy as np

from harness.files import Stored, write_grid

from ..history import version_of
from ..workload.data import Dataset, instant

_STEPS = 24
_HASTY_SECONDS = 3
# Too big for the reference, so `checker/streaming` judges it instead of the timeline and the audit.
_APART = {"bulk": True, "transient": True}


@dataclass
class Torrent(Dataset):
    """Every ingest replaces all of it, so each version holds just one. A node cuts that into several batches."""

    degrees: float = 0.5

    units = range(_STEPS)

    def write(self, folder, units, random):
        lat, lon = (np.arange(-end + self.degrees / 2, end, self.degrees) for end in (90, 180))
        values = random.integers(0, 100, (len(units), len(lat), len(lon)), np.int8)
        return [write_grid(folder / "steps.nc", lat, lon, list(units), {"v": Stored(values, {})})]


class Streamer:
    """A patient client must fail over. A hasty one knows one node and gives up, and its write is then replaced."""

    def __init__(self, workload):
        federation = workload.federation
        self.stopping, self.dataset = workload.stopping, Torrent("torrent", halo_km=0)
        self.patient = workload.client("streamer", federation.any_node)
        self.hasty = workload.client("hasty streamer", partial(federation.one_node, timeout=_HASTY_SECONDS))
        self._seconds, self._versions = None, []
        workload.history.note({"event": "streaming"})

    def keep_streaming(self):
        if self.patient.create(self.dataset, **_APART)["status"] != 0:
            return
        random = self.patient.random
        while not self.stopping.is_set():
            self.stream(self.hasty if self._versions and random.random() < 0.25 else self.patient)
            self.read()
        for version in [None, *random.sample(self._versions, min(4, len(self._versions)))]:
            self.read(version)

    def stream(self, client, **details):
        # A client spends about a third of its time in starting, and commits at the very end.
        is_a_target = self._seconds and client is self.patient
        aim = {"under_way_after": self._seconds * client.random.uniform(0.4, 0.95)} if is_a_target else {}
        done = client.ingest(self.dataset, self.dataset.units, **aim, **_APART, **details)
        if done["status"] == 0:
            seconds = done["ended"] - done["began"]
            self._seconds = min(seconds, 1.2 * (self._seconds or seconds))
            self._versions.append(version_of(done))

    def read(self, snapshot=None, **details):
        job = {"from": self.dataset.name, "time": [instant(0), instant(_STEPS)]}
        job |= {"group": {"degrees": 30, "time": "hour"}, "compute": {"total": f"sum({self.dataset.name}.v)"}}
        self.patient.run(job, snapshot, **_APART, **details)
