"""The synthetic grids as uncompressed NetCDF files, a day each, and the cache of all that is made from them."""

import fcntl
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import h5py
import netCDF4
import numpy as np

HOURS = 24
START = "2015-01-01"


@dataclass(frozen=True)
class Grid:
    """A global grid, in microdegrees. Without an inset it has centres on the poles and the antimeridian."""

    step: int
    inset: int

    @property
    def latitudes(self):
        return np.arange(-90_000_000 + self.inset, 90_000_001, self.step)

    @property
    def longitudes(self):
        return np.arange(-180_000_000 + self.inset, 180_000_000, self.step)

    @property
    def shape(self):
        return len(self.latitudes), len(self.longitudes)

    def holders(self, other: "Grid") -> tuple[np.ndarray, np.ndarray]:
        """The row and column whose extent holds each of another grid's centres. Each owns its south or west edge."""
        margin = self.step // 2 - self.inset
        rows = np.minimum((other.latitudes + 90_000_000 + margin) // self.step, self.shape[0] - 1)
        return rows, (other.longitudes + 180_000_000 + margin) // self.step % self.shape[1]


@dataclass(frozen=True)
class Field:
    name: str
    variable: str
    dtype: str
    grid: Grid
    packing: tuple[float, float] | None = None
    """The scale and the offset."""


FINE = Grid(100_000, 50_000)
COARSE = Grid(250_000, 0)
RAIN = Field("rain", "rate", "f4", FINE)
DENSE = Field("dense", "air", "f4", FINE)
CLOUD = Field("cloud", "mask", "i1", COARSE)
TEMPERATURE = Field("temperature", "air", "f4", COARSE)
SHOWERS = Field("showers", "rate", "f4", FINE)
SKY = Field("sky", "mask", "i1", COARSE)
PACKED = Field("packed", "air", "i2", FINE, (0.0019073777370870527, 268.4137268066406))
SURFACE = Field("surface", "air", "f4", FINE)
PACKED_FILL = -32767

COARSE_ROW, COARSE_COLUMN = COARSE.holders(FINE)


def say(text):
    print(text, file=sys.stderr, flush=True)


def java(main, *arguments):
    """The command that runs one of the benchmark's Java classes, with the options that `./trixel` gives a client."""
    return [
        Path(os.environ["JAVA_HOME"], "bin", "java"),
        "@" + os.environ["TRIXEL_JVM_OPTIONS"],
        *("-Xmx1g", "-XX:+UseParallelGC", "-cp", os.environ["TRIXEL_CLASS_PATH"]),
        "org.trixel.bench.peers." + main,
        *map(str, arguments),
    ]


def in_parallel(function, items):
    with ThreadPoolExecutor(min(8, os.cpu_count())) as pool:
        return list(pool.map(function, items))


def write_netcdf(path, variable, values, first_hour, latitudes, longitudes, packing=None):
    with netCDF4.Dataset(path, "w") as file:
        axes = {
            "time": (first_hour + np.arange(len(values)), f"hours since {START}"),
            "lat": (latitudes / 1e6, "degrees_north"),
            "lon": (longitudes / 1e6, "degrees_east"),
        }
        for name, (points, units) in axes.items():
            file.createDimension(name, len(points))
            axis = file.createVariable(name, "f8", name)
            axis.units = units
            axis[:] = points
        fill = PACKED_FILL if packing else False
        stored = file.createVariable(variable, values.dtype, tuple(axes), contiguous=True, fill_value=fill)
        stored[:] = values
        if packing:
            stored.scale_factor, stored.add_offset = packing


@dataclass(frozen=True)
class Data:
    seed: int
    days: int

    def cells(self, field):
        return self.days * HOURS * field.grid.shape[0] * field.grid.shape[1]

    def prepared(self, name, make):
        """The path of a file or folder that `make(path)` writes once, however many runs ask for it at a time."""
        folder = Path(os.environ["TRIXEL_PEERS_CACHE"], f"seed-{self.seed}")
        folder.mkdir(parents=True, exist_ok=True)
        path, partial = folder / name, folder / f"partial-{name}"
        with open(folder / f".{name}.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not path.exists():
                say(f"Preparing {path}")
                shutil.rmtree(partial) if partial.is_dir() else partial.unlink(missing_ok=True)
                make(partial)
                partial.rename(path)
        return path

    def file(self, field, day):
        def make(path):
            command = java("GridExport", self.seed, FINE.step / 1e6, field.name, day)
            made = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
            values = np.frombuffer(made, "<f4").reshape(HOURS, *field.grid.shape).astype(field.dtype, copy=False)
            axes = field.grid.latitudes, field.grid.longitudes
            write_netcdf(path, field.variable, values, day * HOURS, *axes, field.packing)

        return self.prepared(f"{field.name}-{day:04}.nc", make)

    def files(self, field):
        return [self.file(field, day) for day in range(self.days)]

    def mapped(self, field):
        """Each day's values by hour, row and column, straight from the page cache."""
        return [_map(path, field) for path in self.files(field)]


def _map(path, field):
    with h5py.File(path) as file:
        offset = file[field.variable].id.get_offset()
    return np.asarray(np.memmap(path, field.dtype, "r", offset, (HOURS, *field.grid.shape)))
