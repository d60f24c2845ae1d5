"""Writes whose connection breaks near their commit, and whose last message may arrive after a newer write."""

from ..history import PATIENT_SECONDS
from ..workload.commands import Route
from .tripwire import Tripwire

_HASTY_SECONDS, _LAST_TURNS = 2, 4


class Straggler:
    """A patient client fails over, and must commit once. A hasty one knows no other node, and gives up."""

    def __init__(self, workload, name):
        self.federation, self.stopping, self.dataset = (
            workload.federation,
            workload.stopping,
            workload.shared.datasets[1],
        )
        self.client = workload.client(name, lambda _: self._route)
        self.successor = workload.client(f"{name}'s successor", self.federation.any_node)
        self._route, self._turns = None, {}

    def keep_straggling(self):
        random = self.client.random
        while not self.stopping.is_set():
            way, unit = random.choice(["ingest", "ingest", "ingest", "delete"]), random.choice(self.dataset.units)
            # Some of each way are left whole, to count their turns.
            breaks = way in self._turns and random.random() < 0.85
            turn = self._turns[way] - random.randrange(_LAST_TURNS) if breaks else None
            holds, is_hasty = random.random() < 0.5, random.random() < 0.5
            with Tripwire(random.choice(self.federation.urls), turn, holds) as wire:
                others = () if is_hasty else self.federation.any_node(random).urls
                self._route = Route((wire.url, *others), timeout=_HASTY_SECONDS if is_hasty else PATIENT_SECONDS)
                done = self._write(way, unit, tripped={"turn": turn, "holds": holds})
                if turn is None and done["status"] == 0 and wire.turns > _LAST_TURNS:
                    self._turns[way] = wire.turns
                elif holds:
                    self.successor.ingest(self.dataset, [unit])
                    wire.deliver()
                    self.stopping.wait(1)

    def _write(self, way, unit, **details):
        if way == "delete":
            return self.client.delete(self.dataset, unit, **details)
        return self.client.ingest(self.dataset, [unit], **details)
