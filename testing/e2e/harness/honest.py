"""A fake federation that keeps every promise, to give the chaos checker histories without a cluster."""

import threading

import netCDF4

from trixel_chaos.workload.commands import Commands
from trixel_reference import Archive
from trixel_reference.files.formats import LIBRARY_LOCK


class HonestCommands(Commands):
    """Answers from the reference. An ingest with `kill_after` is never acknowledged, and commits if `commits`."""

    def __init__(self, federation, history):
        super().__init__(federation, history)
        self.archive, self.folder = Archive(), history.folder
        self._lock = threading.Lock()

    def execute(self, command):
        with self._lock:
            reply = self._answer(command) if command.get("commits", True) else None
        if "kill_after" in command:
            return {"status": "killed", "reply": None, "stderr": ""}
        return {"status": 0, "reply": reply, "stderr": ""}

    def _answer(self, command):
        match command["kind"]:
            case "dataset create":
                self.archive.create(command["dataset"], self.folder / command["like"])
                return {}
            case "ingest":
                files = (self.folder / file for file in command["files"])
                return self.archive.ingest(command["dataset"], *files, replace=True)
            case "delete":
                return self.archive.delete(command["dataset"], **command["what"])
            case "status":
                return {"version": self.archive.version, "nodes_up": 2, "nodes_down": 0, "fully_replicated": True}
            case "run":
                result = self.archive.run(self.folder / command["job"], command["snapshot"])
                _write(self.folder / command["output"], result)
                counters = {name: getattr(result, name) for name in ("snapshot", "cells_scanned", "unmatched")}
                return counters | {"bytes": {"cross_site": {"raw": 0}}}


def _write(path, result):
    with LIBRARY_LOCK, netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.snapshot = result.snapshot
        for name, coordinate in result.dimensions.items():
            file.createDimension(name, len(coordinate))
            file.createVariable(name, "f8", name)[:] = coordinate
        if "time" in result.dimensions:
            file["time"].units = "milliseconds since 1970-01-01"
        for name, values in result.values.items():
            file.createVariable(name, "f8", tuple(result.dimensions))[:] = values
