"""The processor time of loading six copies, over that of xarray's writing one Zarr store with zstd."""

import os
import shutil
import time
from pathlib import Path
from unittest import mock

import numcodecs
import xarray as xr

from ..data import DENSE, HOURS, PACKED, RAIN, Data, Field, say
from ..timing import Method, processor_time
from .federation import Federation, federation

SIX_NODES = ("--sites", 3, "--nodes-per-site", 2, "--processors", 1, "--heap", "2g", "--compact-after", "0s")
# The dense fields take six times the disk of the rain, so they get a quarter of the days.
SHARES = {RAIN: 1, DENSE: 4, PACKED: 4}
FIELDS = {field.name: field for field in SHARES}
SETTLING_SECONDS = 5
# A node warms its scanners up once, when it first has much data. That is no cost of loading.
NO_WARM_UP = {"JAVA_TOOL_OPTIONS": f"-Dtrixel.warmUpBytes={1 << 60}"}


def measure(method: Method, output: Path, data: Data, names: list[str]) -> dict[str, dict]:
    figures = {}
    for field in map(FIELDS.__getitem__, names):
        say(f"Timing the cost of loading {field.name}")
        files = [data.file(field, day) for day in range(max(1, data.days // SHARES[field]))]
        with mock.patch.dict(os.environ, NO_WARM_UP), federation(method, output, SIX_NODES) as started:
            loads = {state: _load(started, files, f"{field.name}_{state}") for state in ("cold", "warm")}
            peer = min(_write_zarr(files, field, started.folder / "peer.zarr") for _ in range(2))
        cells = len(files) * HOURS * field.grid.shape[0] * field.grid.shape[1]
        for state, load in loads.items():
            figures[f"{field.name}, {state}"] = load | {"cells": cells, "xarray_seconds": peer}
    return figures


def _load(federation: Federation, files: list[Path], name: str) -> dict:
    federation.command("dataset", "create", name, "--like", files[0])
    nodes = federation.processes()
    before = [processor_time([node]) for node in nodes]
    seconds, client_seconds = federation.command("ingest", name, *files)
    spent = [processor_time([node]) - earlier for node, earlier in zip(nodes, before, strict=True)]
    time.sleep(SETTLING_SECONDS)
    return {
        "seconds": seconds,
        "client_seconds": client_seconds,
        "node_seconds": spent,
        "later_seconds": processor_time(nodes) - sum(before) - sum(spent),
    }


def _write_zarr(files: list[Path], field: Field, store: Path) -> float:
    """In the stored type, in chunks of an hour, with zstd at its default level."""
    start = time.process_time()
    days = [xr.open_dataset(file, chunks={"time": 1}, mask_and_scale=False) for file in files]
    encoding = {field.variable: {"compressors": [numcodecs.Zstd(3)]}}
    xr.concat(days, "time").drop_encoding().to_zarr(store, zarr_format=2, encoding=encoding)
    seconds = time.process_time() - start
    shutil.rmtree(store)
    return seconds
