"""Lets files that only try inputs on one node take turns on the same node, since a cold one costs more than they do.

Each chain is one unit of the schedule. Its files find no datasets, but versions go on from those of the file before.
"""

import contextlib
from pathlib import Path

from .cluster import Cluster

# Files in answers/. Any other file gets a federation of its own.
CHAINS = (
    ("archive_formats", "band_numbers", "doubts", "packings", "wrf_totals"),
    ("chunks", "gdal_copies", "hdf5_attributes", "odd_files", "other_writers", "track_ids"),
    ("grib_kinds", "harmless_names", "libraries_meanings", "lost_metadata", "missing_values"),
    ("rare_traits", "readings", "replacements", "running_totals", "series"),
)
_CHAIN_OF_FILE = {
    f"testing/e2e/answers/test_{name}.py": f"testing/e2e/answers/chain-{number}"
    for number, names in enumerate(CHAINS, start=1)
    for name in names
}

_running = contextlib.ExitStack()
_clusters: dict[str, Cluster] = {}


def chain_of(nodeid: str) -> str | None:
    return _CHAIN_OF_FILE.get(nodeid.partition("::")[0])


def empty_cluster(options: dict[str, object], folder: Path) -> Cluster:
    """Starts one in the folder, unless one is running. It runs until `end`."""
    if cluster := _clusters.get(repr(options)):
        for dataset in cluster.json("dataset", "list")["datasets"]:
            cluster.call("dataset", "drop", dataset["name"], yes=True).succeeded()
    else:
        cluster = _clusters[repr(options)] = _running.enter_context(Cluster(folder / "cluster", **options))
    return cluster


def end() -> None:
    _clusters.clear()
    _running.close()
