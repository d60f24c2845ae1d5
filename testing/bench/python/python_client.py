"""Times the Python client against the bare call and against the command, in turn, on one local node.

    PATH=$PWD:$PATH python testing/bench/python/python_client.py FOLDER

It needs the package `trixel` installed.
"""

import json
import os
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
import xarray as xr

import trixel as tx
from trixel import command
from trixel.v1.fetch_pb2 import FetchRequest, ResultFrame
from trixel.v1.job_pb2 import SubmitRequest

DAYS = 30


def load(store: tx.Store) -> None:
    lat, lon = np.arange(-89.875, 90, 0.25), np.arange(-179.875, 180, 0.25)
    values = np.random.default_rng(1).normal(-0.5, 1, (DAYS, len(lat), len(lon))).clip(0).astype("f4")
    coords = {"time": pd.date_range("2020-01-01", periods=DAYS), "lat": lat, "lon": lon}
    rain = xr.Dataset({"rate": (list(coords), values)}, coords)
    compare("ingest of 31 million cells", 3, {"from memory": lambda: store.ingest("rain", rain, create=True)})


def compare(title: str, repeats: int, ways: dict[str, Callable[[], object]], warm_ups: int = 1) -> None:
    seconds: dict[str, list[float]] = {name: [] for name in ways}
    for _ in range(warm_ups + repeats):
        for name, way in ways.items():
            began = time.perf_counter()
            way()
            seconds[name].append(time.perf_counter() - began)
    print(f"{title}: median (least to most) of {repeats}, in ms")
    for name, every in seconds.items():
        timed = [1000 * each for each in every[warm_ups:]]
        print(f"  {name:28}{statistics.median(timed):8.1f} ({min(timed):.1f} to {max(timed):.1f})", flush=True)


def small_job(store: tx.Store) -> None:
    place = store["rain"].rate.sel(lat=slice(45, 47), lon=slice(2, 4))
    limited, unlimited = (x.groupby(tx.degrees(1), time="1D").mean() for x in (place.sel(time="2020-01"), place))
    text = json.dumps(limited.to_job())

    def request(millis: int) -> FetchRequest:
        job = SubmitRequest(id=str(uuid.uuid4()), text=text, timeout_millis=millis)
        return FetchRequest(job=job.id, submission=job, timeout_millis=millis, catalog_timeout_millis=millis)

    ways = {
        "the bare call": lambda: store._catalog.federation.call("Fetch", request, ResultFrame),
        "compute": limited.compute,
        "compute, with time omitted": unlimited.compute,
    }
    compare("a small job", 200, ways, warm_ups=100)


def large_result(store: tx.Store, folder: Path) -> None:
    lazy = store["rain"].rate.groupby(tx.degrees(0.25), time="1D").agg(mean="mean", samples="count")
    (job := folder / "job.json").write_text(json.dumps(lazy.to_job()))
    environment = os.environ | command.run("cluster", "env", f"--dir={folder / 'node'}")

    def run(name: str) -> None:
        subprocess.run(["trixel", "run", job, "-o", folder / name], env=environment, check=True, capture_output=True)

    ways = {
        "the command, NetCDF": lambda: run("command.nc"),
        "download, NetCDF": lambda: lazy.download(folder / "python.nc"),
        "compute": lazy.compute,
        "open, then load": lambda: lazy.open().load(),
        "the command, Zarr": lambda: run("command.zarr"),
        "download, Zarr": lambda: lazy.download(folder / "python.zarr"),
        "the command, CSV": lambda: run("result.csv"),
        "download, CSV": lambda: lazy.download(folder / "result.csv"),
    }
    compare("a result of 498 MB", 3, ways)
    xr.testing.assert_identical(xr.open_dataset(folder / "python.nc"), xr.open_dataset(folder / "command.nc"))


if __name__ == "__main__":
    with tx.local(Path(sys.argv[1], "node")) as local_store:
        load(local_store)
        small_job(local_store)
        large_result(local_store, Path(sys.argv[1]))
