"""Compares stored halos with exchanged ones: time, bytes between nodes, and storage.

PYTHONPATH=testing/reference:testing/e2e .venv/bin/python testing/bench/python/halos.py
"""

import statistics
import tempfile
import time
from pathlib import Path

import xarray

from harness.cluster import Cluster
from harness.mirror import Mirror

KM = 100
DAYS = ["2015-01-01", "2015-01-03"]
JOBS = {
    "bench1_sounder": {
        "from": "bench1_imager",
        "join": {"near": {"dataset": "bench1_sounder", "match": "nearest", "km": KM, "within": "5m"}},
        "compute": {"value": "mean(near.brightness)"},
    },
    "bench1_temperature": {
        "from": "bench1_temperature",
        "join": {"near": {"dataset": "bench1_temperature", "match": "offset", "rows": 2, "columns": 2}},
        "compute": {"value": "mean(near.air)"},
    },
}
answers = {}


def stored_megabytes(cluster):
    cluster.await_full_replication()
    return sum(node["bytes_stored"] for node in cluster.status()["nodes"]) / 1e6


def measure(mirror, way, **extra):
    for partner, job in JOBS.items():
        job = job | {"time": DAYS, "group": {"degrees": 1}} | extra
        reports = [mirror.run(job | {"reuse": False}) for _ in range(6)][3:]
        seconds = [report["seconds"] for report in reports]
        answer = xarray.load_dataset(reports[-1]["output"])
        assert answers.setdefault(partner, answer).equals(answer), f"{way} gave another answer"
        halo = sum(traffic["halo"] for traffic in reports[-1]["bytes"].values())
        print(f"{way}, {partner}: {statistics.median(seconds):.2f} s of {seconds}, {halo / 1e6:.1f} MB of halo moved")


def main():
    for halo_km in (None, KM):
        with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder) / "cluster", heap="1g") as cluster:
            mirror = Mirror(cluster, Path(folder))
            cluster.call("bench", "load", days=2, swath_days=2, halo_km=halo_km, cwd=folder).succeeded()
            sizes = {name: cluster.json("dataset", "show", name)["bytes"] / 1e6 for name in JOBS}
            print(f"Ingested with --halo-km {halo_km}: {sizes} MB a copy")
            if halo_km:
                measure(mirror, "stored at ingest")
                continue
            measure(mirror, "exchanged", halo="exchange")
            for name in JOBS:
                before, start = stored_megabytes(cluster), time.monotonic()
                cluster.call("dataset", "alter", name, halo_km=KM).succeeded()
                seconds = time.monotonic() - start
                print(
                    f"Widened {name} in {seconds:.1f} s: {(stored_megabytes(cluster) - before) / 6:.1f} MB more a copy"
                )
            measure(mirror, "stored as halo supplements")


if __name__ == "__main__":
    main()
