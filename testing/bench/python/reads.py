"""What jobs read from a cold disk, and how long they take cold and warm, on one node with one processor.

    python testing/bench/python/reads.py FOLDER [LAUNCHER]

It loads model output of 37 levels, a packed field, and ten years of rain on a small region, and checks every answer.
LAUNCHER is another checkout's `trixel`, to compare with. It takes Linux, and root, to empty the page cache.
"""

import json
import os
import statistics
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from machines.page_cache import drop, page_out_mappings
from small_cache import bytes_read

LEVELS = 37
YEARS = 10
WARM_UPS = 4
REPEATS = 3
RANDOM = np.random.default_rng(1)


@dataclass
class Case:
    title: str
    job: dict[str, Any]
    expected: float
    needed_share: float
    """Of the dataset's stored bytes."""


class Node:
    def __init__(self, folder: Path, launcher: str) -> None:
        self.folder, self.launcher, self.environment = folder, launcher, dict(os.environ)
        # The scrub would read from the disk too.
        self.environment["JAVA_TOOL_OPTIONS"] = os.getenv("JAVA_TOOL_OPTIONS", "") + " -Dtrixel.firstScrubSeconds=9999"
        self.option = f"--dir={folder / 'node'}"
        self.ask("cluster", "up", self.option, "--sites=1", "--nodes-per-site=1", "--processors=1", "--heap=2g")
        del self.environment["JAVA_TOOL_OPTIONS"]
        self.environment |= self.ask("cluster", "env", self.option)
        self.pid: int = json.loads((folder / "node" / "cluster.json").read_text())["nodes"][0]["pid"]

    def ask(self, *arguments: str | Path) -> dict[str, Any]:
        command = [self.launcher, *map(str, arguments), "--json"]
        return json.loads(subprocess.run(command, env=self.environment, check=True, stdout=subprocess.PIPE).stdout)

    def load(self, name: str, parts: list[xr.Dataset]) -> int:
        """Returns the bytes that it takes."""
        before = self.stored_bytes()
        for number, part in enumerate(parts):
            part.to_netcdf(file := self.folder / "part.nc")
            if number == 0:
                self.ask("dataset", "create", name, "--like", file)
            self.ask("ingest", name, file)
            file.unlink()
        return self.stored_bytes() - before

    def stored_bytes(self) -> int:
        return sum(segment.stat().st_size for segment in self.folder.rglob("*.segment"))

    def processor_seconds(self) -> float:
        fields = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def run(self, case: Case, *, cold: bool) -> dict[str, float]:
        (job := self.folder / "job.json").write_text(json.dumps(case.job))
        if cold:
            page_out_mappings(self.pid)
            drop(self.folder, "*.segment")
        disk, processor = bytes_read(self.pid), self.processor_seconds()
        report = self.ask("run", job, "-o", self.folder / "result.nc")
        figures = {"disk": bytes_read(self.pid) - disk, "processor": self.processor_seconds() - processor}
        with xr.open_dataset(self.folder / "result.nc") as result:
            if (answer := float(result["answer"].max())) != case.expected:
                raise SystemExit(f"{case.title}: the answer is {answer}, not {case.expected}")
        (self.folder / "result.nc").unlink()
        return figures | {key: report.get(key, np.nan) for key in ("seconds", "cells_scanned", "bytes_read")}


def smooth(shape: tuple[int, ...]) -> np.ndarray:
    """A temperature in K, with waves of several lengths, and noise in its last places."""
    rows, columns = np.ogrid[: shape[-2], : shape[-1]]
    field = RANDOM.standard_normal(shape, dtype="f4") * 0.02 + 280
    for plane in field.reshape(-1, *shape[-2:]):
        for length in (150, 31, 7):
            north, east = RANDOM.random(2) * 2 * np.pi
            plane += (length / 12 * np.sin(rows / length + north) * np.sin(columns / length + east)).astype("f4")
    return field


def dataset(values: np.ndarray, start: str, lat: np.ndarray, lon: np.ndarray, **more: np.ndarray) -> xr.Dataset:
    coordinates = {"time": pd.date_range(start, periods=len(values), freq="h"), **more, "lat": lat, "lon": lon}
    data = xr.Dataset({"x": (list(coordinates), values)}, coordinates)
    data.lat.attrs["units"], data.lon.attrs["units"] = "degrees_north", "degrees_east"
    return data


def globe(degrees: float) -> tuple[np.ndarray, np.ndarray]:
    return np.arange(-90 + degrees / 2, 90, degrees), np.arange(-180 + degrees / 2, 180, degrees)


def job_of(name: str, answer: str, **more: object) -> dict[str, Any]:
    return {"from": name, "time": ["2010-01-01", "2020-01-01"], "compute": {"answer": answer}, "reuse": False, **more}


def levels(node: Node) -> tuple[int, list[Case]]:
    values = smooth((12, LEVELS, 360, 720))
    stored = node.load("model", [dataset(values, "2015-01-02", *globe(0.5), level=np.arange(LEVELS))])
    job = job_of("model", "max(model.x)", select={"model": {"level": 20}}, group={"degrees": 5})
    return stored, [Case(f"one level of {LEVELS}", job, float(values[:, 20].max()), 1 / LEVELS)]


def packed(node: Node) -> tuple[int, list[Case]]:
    scale, offset = 2.0**-9, 280.0
    numbers = np.rint((smooth((96, 720, 1440)) - offset) / scale).astype("i2")
    data = dataset(numbers, "2015-01-02", *globe(0.25))
    data.x.attrs |= {"scale_factor": scale, "add_offset": offset}
    stored = node.load("packed", [data])
    total = int(numbers.sum(dtype="i8")) * scale + offset * numbers.size
    return stored, [
        Case("packed, sum", job_of("packed", "sum(packed.x)"), total, 1),
        Case("packed, above all values", job_of("packed", "count(packed.x)", where="packed.x > 330"), 0, 0),
    ]


def rain(node: Node) -> tuple[int, list[Case]]:
    """The pieces of one trixel are like those of a global dataset, of which a point's series reads no others."""
    values = (RANDOM.standard_normal((365 * 24, 64, 128), dtype="f4") - 1.2).clip(0)
    lat, lon = 19.25 + 0.1 * np.arange(64), 38.45 + 0.1 * np.arange(128)
    stored = node.load("rain", [dataset(values, f"{2010 + year}-01-01", lat, lon) for year in range(YEARS)])
    region = {"south": 19.7, "north": 19.8, "west": 39.4, "east": 39.5}
    job = job_of("rain", "max(rain.x)", region=region, group={"time": "hour"})
    return stored, [Case(f"a point's {YEARS} years", job, float(values[:, 5, 10].max()), 1 / 4)]


def report(node: Node, case: Case, stored: int) -> None:
    for _ in range(WARM_UPS):
        node.run(case, cold=False)
    print(f"{case.title}: it needs about {case.needed_share * stored / 1e6:.1f} of {stored / 1e6:.1f} MB")
    for cold in (False, True):
        runs = [node.run(case, cold=cold) for _ in range(REPEATS)]
        middle = {key: statistics.median(run[key] for run in runs) for key in runs[0]}
        seconds = ", ".join(f"{run['seconds']:.2f}" for run in runs)
        print(
            f"  {'cold' if cold else 'warm'}: {seconds} s;"
            f" {middle['processor']:.2f} s of processor; read {middle['bytes_read'] / 1e6:.2f} MB,"
            f" {middle['bytes_read'] / middle['cells_scanned']:.3f} bytes a cell;"
            f" {middle['disk'] / 1e6:.2f} MB from disk",
            flush=True,
        )


def main(folder: str, launcher: str = "./trixel") -> None:
    node = Node(Path(folder).resolve(), launcher)
    try:
        for load in (levels, packed, rain):
            stored, cases = load(node)
            for case in cases:
                report(node, case, stored)
    finally:
        node.ask("cluster", "down", node.option)


if __name__ == "__main__":
    main(*sys.argv[1:])
