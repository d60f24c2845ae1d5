"""Has a release write a small cluster, and keeps that folder and its answers for `test_earlier_releases.py`.

.venv/bin/python testing/e2e/upgrades/record_release.py OLD_CHECKOUT/trixel NAME
"""

import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

RELEASES = Path(__file__).parent / "releases"
JANUARY = ["2016-01-01", "2016-02-01"]
JOBS: dict[str, dict[str, Any]] = {
    "rain": {
        "from": "rain",
        "join": {"land": {"match": "cell"}},
        "where": "land.mask == 1",
        "group": {"degrees": 30, "time": "day"},
        "compute": {"mean": "mean(rain.amount)", "cells": "count(rain.amount)"},
    },
    "track": {
        "from": "track",
        "join": {"rain": {"match": "nearest", "km": 100, "within": "1h"}},
        "compute": {"bias": "sum(track.height - rain.amount)", "cells": "count(rain.amount)"},
    },
    "air": {"from": "air", "select": {"air": {"plev": 85000}}, "compute": {"mean": "mean(air.t)"}},
}


def write_file(path: Path, axes: dict[str, tuple[Any, str]], name: str, units: str) -> netCDF4.Dataset:
    """Its values are random, by the file's name."""
    file = netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC")
    for axis, (values, axis_units) in axes.items():
        file.createDimension(axis, len(values))
        file.createVariable(axis, "f8", (axis,))[:] = values
        file[axis].units = axis_units
    variable = file.createVariable(name, "f4", tuple(axes))
    variable[:] = np.random.default_rng(list(path.name.encode())).random(variable.shape)
    variable.units = units
    return file


def write_inputs(folder: Path) -> None:
    grid = {"lat": (np.arange(-25, 30, 5), "degrees_north"), "lon": (np.arange(0, 60, 5), "degrees_east")}
    hours = "hours since 2016-01-01"
    with write_file(folder / "land.nc", grid, "mask", "1") as file:
        file["mask"][:] = np.rint(file["mask"][:])
    for name, hour in {"0": 0, "1": 12, "2": 24, "1-again": 12, "3": 120, "later": 132}.items():
        with write_file(folder / f"rain-{name}.nc", {"time": ([hour + 0.5], hours)} | grid, "amount", "mm") as file:
            file.createDimension("ends", 2)
            file.createVariable("time_bnds", "f8", ("time", "ends"))[:] = [[hour, hour + 1]]
            file["time"].bounds = "time_bnds"
            file.createVariable("height", "f8")[:] = 2
            file["height"].units = "m"
            file["amount"].setncatts({"cell_methods": "time: sum", "coordinates": "height"})
    for number in range(3):
        axes = {"time": ([number], hours), "plev": ([85000, 50000], "Pa")} | grid
        write_file(folder / f"air-{number}.nc", axes, "t", "K").close()
    for number in range(2):
        axes = {"time": (12 * number + np.linspace(0, 1, 60), hours)}
        with write_file(folder / f"track-{number}.nc", axes, "height", "m") as file:
            for axis, (values, units) in grid.items():
                file.createVariable(axis, "f8", ("time",))[:] = np.linspace(values[0], values[-1], 60)
                file[axis].units = units
            file["height"].coordinates = "lat lon"


def answer_in(result: Path, job: dict[str, Any]) -> dict[str, list[str]]:
    with netCDF4.Dataset(result) as file:
        columns = {name: np.ma.filled(file[name][:].astype("f8"), np.nan).ravel() for name in job["compute"]}
    return {name: [float(value).hex() for value in values] for name, values in columns.items()}


class Recording:
    def __init__(self, launcher: Path, folder: Path) -> None:
        self.launcher, self.folder = launcher, folder
        self.env = dict(os.environ)
        self.answers: list[dict[str, Any]] = []

    def call(self, command: str) -> Any:
        arguments = [str(self.launcher), *command.split(), "--json"]
        done = subprocess.run(arguments, env=self.env, cwd=self.folder, capture_output=True, text=True)
        assert done.returncode == 0, f"{command}: {done.stdout} {done.stderr}"
        return json.loads(done.stdout)

    def ask(self, job: str, command: str) -> None:
        self.call(f"{command} -o answer.nc")
        self.answers.append({"job": job, "command": command, "answer": answer_in(self.folder / "answer.nc", JOBS[job])})

    def change(self, command: str, job: str) -> tuple[str, str]:
        return job, f"run {job}.json --snapshot {self.call(command)['version']}"

    def make_history(self) -> None:
        """It has replaced and deleted units, a wider halo, a split, a compaction, drops, and a node that lags."""
        nodes = self.call("cluster up --dir cluster --sites 1 --nodes-per-site 4 --heap 384m --no-compaction")["nodes"]
        self.env |= self.call("cluster env --dir cluster")
        usage = subprocess.check_output([self.launcher, "dataset", "create", "--help"], text=True)
        self.call(f"dataset create land --like land.nc {'--timeless' if '--timeless' in usage else ''}")
        self.call("ingest land land.nc")
        long = "--tiles long" if "--tiles" in usage else ""
        for name in JOBS:
            self.call(f"dataset create {name} --like {name}-0.nc {long if name == 'rain' else ''}")
        questions = [self.change(f"ingest rain rain-{step}.nc", "rain") for step in ("0", "1", "2", "1-again")]
        self.call("compaction --on --quiet 1s")
        while not self.call("compaction")["batches_made"]:
            time.sleep(1)
        self.call("dataset alter rain --halo-km 100")
        self.call(f"split --at 10,10 --time 2016-01-01 {long}")
        questions.append(self.change("ingest track track-0.nc track-1.nc", "track"))
        questions.append(self.change("delete track --granule track-0.nc", "track"))
        for number in range(2):
            self.call(f"ingest air air-{number}.nc")
            if number == 1:
                questions.append(("air", f"result {self.call('submit air.json')['job']}"))
            self.call("dataset drop air --yes")
            self.call("dataset create air --like air-0.nc")
        os.kill(nodes[1]["pid"], signal.SIGKILL)
        questions.append(self.change("ingest air air-2.nc", "air"))
        questions.append(self.change("ingest rain rain-3.nc rain-1.nc", "rain"))
        questions.append(self.change("delete rain --time 2016-01-01T06:00 2016-01-02", "rain"))
        for question in questions:
            self.ask(*question)
        os.kill(nodes[2]["pid"], signal.SIGKILL)


def is_kept(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    """Its keys and tokens are kept, since they open nothing but this cluster."""
    name = Path(entry.name).name
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    return None if name in ("logs", "answer.nc") or name.startswith("ballast") else entry


def record(launcher: Path, name: str) -> None:
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary).resolve()
        write_inputs(folder)
        for job, text in JOBS.items():
            (folder / f"{job}.json").write_text(json.dumps(text | {"time": JANUARY}))
        recording = Recording(launcher, folder)
        try:
            recording.make_history()
        finally:
            recording.call("cluster down --dir cluster")
        (folder / "answers.json").write_text(json.dumps(recording.answers))
        for file in [folder / "cluster/cluster.json", *folder.glob("cluster/config/*.yaml")]:
            file.write_text(file.read_text().replace(str(folder), "FOLDER"))
        with tarfile.open(RELEASES / f"{name}.tar.xz", "w:xz") as archive:
            archive.add(folder, ".", filter=is_kept)


if __name__ == "__main__":
    record(Path(sys.argv[1]).resolve(), sys.argv[2])
