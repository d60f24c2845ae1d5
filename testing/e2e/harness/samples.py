"""Small files for the readers' tests, and plain questions whose answers can be worked by hand."""

import csv
from pathlib import Path

import numpy as np
import xarray as xr
from numpy.typing import ArrayLike

from trixel_reference.files.formats import LIBRARY_LOCK

from .mirror import Mirror

CUBE = ("time", "lat", "lon")


def grid(values: ArrayLike, hours: ArrayLike | None = None, **attributes: object) -> xr.Dataset:
    """The variable `v`, on 2 x 2 cells at some hours of 2020."""
    times = np.arange(len(values)) if hours is None else hours
    axes = {
        "time": ("time", np.float64(times), {"units": "hours since 2020-01-01", "standard_name": "time"}),
        "lat": ("lat", [45.0, 46], {"units": "degrees_north"}),
        "lon": ("lon", [0.0, 1], {"units": "degrees_east"}),
    }
    return xr.Dataset({"v": (CUBE, values, attributes)}, axes)


def save(data: xr.Dataset, path: Path, **options: object) -> Path:
    with LIBRARY_LOCK:
        data.to_netcdf(path, **options)
    return path


def load(mirror: Mirror, name: str, *files: Path, **options: object) -> dict:
    """In the federation alone, and one file at a time. Returns the last ingest's report."""
    mirror.cluster.call("dataset", "create", name, like=files[0], **options).succeeded()
    return [mirror.cluster.json("ingest", name, file) for file in files][-1]


def ask(mirror: Mirror, name: str, formula: str, hours: int = 0, **more: object) -> list[float]:
    """The formula's value in 2020, or in each of its first hours. `@` stands for the dataset."""
    job = {"from": name, "time": ["2020-01-01", "2021-01-01"], "compute": {"x": formula.replace("@", name)}}
    if hours:
        job |= {"time": ["2020-01-01", f"2020-01-01T{hours:02}:00"], "group": {"time": "hour"}}
    with mirror.run(job | more, ".csv")["output"].open() as file:
        return [float(row["x"] or "nan") for row in csv.DictReader(file)]
