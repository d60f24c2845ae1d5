"""Tampers with a recorded chaos history, and asks the checker about it."""

import json
import shutil

import netCDF4

from trixel_chaos.checker import check
from trixel_chaos.history import read


class Doctor:
    def __init__(self, folder):
        self.folder, self.events = folder, read(folder / "history.jsonl")

    def __getitem__(self, label):
        return next(event for event in self.events if event.get("label") == label)

    def answer_like(self, label, other):
        """Gives one job another's values, under its own snapshot."""
        shutil.copy(self.folder / self[other]["output"], self.folder / self[label]["output"])
        with self.output(label) as file:
            file.snapshot = self[label]["reply"]["snapshot"]

    def output(self, label):
        return netCDF4.Dataset(self.folder / self[label]["output"], "a")

    def flip_a_bit(self, label):
        with self.output(label) as file:
            values = file["total"][:].data
            values.view("u8")[values == values] ^= 1
            file["total"][:] = values

    def fail(self, label, status=3, message="Unreachable."):
        self[label].update(status=status, reply={"error": {"code": "CODE", "message": message}}, output_before=None)
        (self.folder / self[label]["output"]).unlink()

    def fault(self, **details):
        start, end = self.events[0]["began"], self.events[-1]["ended"]
        times = {"began": start, "injected": start, "healing": end, "ended": end}
        fault = {"event": "fault", "id": 0, "kind": "partition", "nodes": [], "sites": [], "covered": True}
        self.events.append(fault | times | details)

    def broken(self, processes=1):
        (self.folder / "history.jsonl").write_text("".join(json.dumps(event) + "\n" for event in self.events))
        return {violation.check for violation in check(self.folder, processes=processes)[1]}
