"""Has the reference compute each case in a folder, and prints a line for each one that Trixel got wrong.

A case is a JSON file from `org.trixel.bench.check.AnswerChecker`: a narrowed job, the cells it needs, and
Trixel's groups.
"""

import json
import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np

from trixel_reference import Archive, Mismatch, compare

# The benchmark's halos are Trixel's concern. Here they only must not refuse the job.
HALO_KM = 1000


def write_cutout(cutout, path):
    axes = {
        "time": (np.array(cutout["times"], np.float64), "milliseconds since 1970-01-01"),
        "lat": (np.array(cutout["latitudes"]) / 1e6, "degrees_north"),
        "lon": (np.array(cutout["longitudes"]) / 1e6, "degrees_east"),
    }
    dimensions = {name: "cell" if cutout["swath"] else name for name in axes}
    with netCDF4.Dataset(path, "w") as file:
        for name, (values, units) in axes.items():
            if dimensions[name] not in file.dimensions:
                file.createDimension(dimensions[name], len(values))
            variable = file.createVariable(name, "f8", dimensions[name])
            variable.units = units
            variable[:] = values
        variable = file.createVariable(cutout["variable"], "f4", tuple(file.dimensions))
        variable[:] = np.array(cutout["values"], np.float32).reshape(variable.shape)


def check(path):
    """Returns what is wrong, or None."""
    case = json.loads(path.read_text())
    archive = Archive()
    with tempfile.TemporaryDirectory() as folder:
        for cutout in case["inputs"]:
            file = Path(folder, cutout["dataset"] + ".nc")
            write_cutout(cutout, file)
            archive.create(cutout["dataset"], like=file, halo_km=HALO_KM)
            archive.ingest(cutout["dataset"], file)
        found = Path(folder, "found.csv")
        found.write_text(case["found"])
        try:
            compare(found, archive.run(case["job"]))
        except Mismatch as mismatch:
            return f"{case['label']}: {' '.join(str(mismatch).split())}. See {path}"
    return None


if __name__ == "__main__":
    with ProcessPoolExecutor(min(4, os.cpu_count())) as pool:
        for problem in filter(None, pool.map(check, sorted(Path(sys.argv[1]).glob("*.json")))):
            print(problem)
