"""Grids and swaths over one area, with enough cells and steps to fill whole patches."""

from datetime import datetime, timedelta

import numpy as np

from . import textures
from .cluster import concurrently
from .files import write_grid, write_swath
from .textures import pick

# The last two days of January, so that a bucket, a day and a month all end among the steps.
FIRST_HOUR = 708
# South, west and the size of a cell, in degrees.
_AREAS = [(10, 165, 0.1), (-20, -30, 0.25), (50, 100, 0.25), (-90, 150, 0.125), (30, -100, 0.05), None]


def instant(hour):
    return (datetime(2016, 1, 1) + timedelta(hours=float(hour))).isoformat()


class Landscape:
    """Its datasets are named `prefix` and then `fine`, `coarse` and so on."""

    def __init__(self, mirror, seed, *, rows, steps, prefix=""):
        self.mirror, self.prefix, self.random = mirror, prefix, np.random.default_rng(seed)
        south, west, self.size = _AREAS[(seed - 1) % len(_AREAS)] or (-90, -180, 180 / rows)
        south = min(south, 90 - rows * self.size)
        self.lat = south + (np.arange(rows) + 0.5) * self.size
        self.lon = west + (np.arange(2 * rows) + 0.5) * self.size
        self.hours = FIRST_HOUR + np.arange(steps)
        self.grids, self.granules, self._files = {}, {}, 0

    def with_grids(self):
        lat, lon, hours, size, random = self.lat, self.lon, self.hours, self.size, self.random
        ratio = pick(random, [2, 2, 2.5, 3, 4, 8])
        shift = pick(random, [0, size / 2, size * (ratio - 1) / 2])
        corner = len(lat) // 2
        self.grids = {
            "fine": (lat[:: pick(random, [1, 1, -1])], lon, hours),
            "same": (lat[:: pick(random, [1, -1])], lon, hours[::2] + pick(random, [0, 0.5])),
            "coarse": (*(np.arange(axis[0], axis[-1] - size, size * ratio) + shift for axis in (lat, lon)), hours),
            "finer": (
                *(np.arange(axis[9], axis[corner], size / pick(random, [1.25, 2, 3])) for axis in (lat, lon)),
                hours[::3],
            ),
            "uneven": (*(np.sort(random.choice(axis, len(axis) // 2, False))[::-1] for axis in (lat, lon)), hours[::2]),
            "globe": (np.linspace(90, -90, 145), np.arange(0, 360, 1.25), hours[::6]),
            "land": (lat[3:] - size / 2, lon[5:] - size / 2, None),
        }
        loads = [
            (name, self._grid_files(name, grid[2], 3 if name == "fine" else 1)) for name, grid in self.grids.items()
        ]
        concurrently(
            lambda load: self.mirror.load(
                self.prefix + load[0], *load[1], halo_time="3h", timeless=load[0] == "land" or None
            ),
            loads,
        )
        return self

    def with_swaths(self, scans):
        """Both have their cells on one lattice, or neither has; on it, many partners are equally near."""
        self._scans, self._lattice = scans, pick(self.random, [1e-6, 1 / 64])
        for name in ("imager", "sounder"):
            files = [self._granule(name, f"g{number}.nc") for number in (8, 9, 10, 11)]
            self.mirror.load(self.prefix + name, *files, halo_km=30, halo_time="3h")
        return self

    def change_grid(self, name, ingests):
        """Replaces steps, or adds some at the end, one ingest each; and deletes others."""
        hours = self.grids[name][2]
        first = self.random.integers(len(hours) - ingests // 2)
        for hour in hours[first] + np.arange(ingests) * (hours[1] - hours[0]):
            self.mirror.ingest(self.prefix + name, *self._grid_files(name, np.array([hour]), 1))
        start = pick(self.random, hours)
        self.mirror.delete(self.prefix + name, time=(instant(start), instant(start + 2)))

    def change_swath(self, name, how):
        """`how` is values, positions, copy or delete. A copy differs only in its values and its name."""
        granule = pick(self.random, [granule for dataset, granule in self.granules if dataset == name])
        track = self.granules[name, granule]
        if how == "delete":
            del self.granules[name, granule]
            self.mirror.delete(self.prefix + name, granule=granule)
            return
        if how == "positions":
            track = (track[0], track[1] + (self.random.random(track[1].shape) < 0.01) / 32, track[2])
        granule = pick(self.random, "az") + granule if how == "copy" else granule
        self.mirror.ingest(self.prefix + name, self._granule(name, granule, track), replace=True)

    def _grid_files(self, name, hours, count):
        lat, lon, _ = self.grids[name]
        fields = self._fields((1 if hours is None else len(hours), len(lat), len(lon)), 3 if name == "fine" else 1)
        if hours is None:
            return [write_grid(self._path(), lat, lon, None, self._stored(fields, 0))]
        parts = np.array_split(np.arange(len(hours)), count)
        return [write_grid(self._path(), lat, lon, hours[part], self._stored(fields, part)) for part in parts]

    def _granule(self, name, granule, track=None):
        track = self.granules[name, granule] = track or self._track()
        return write_swath(self._path(granule), *track, self._stored(self._fields((1, *track[0].shape), 1), 0))

    def _track(self):
        """Slanted and bent, at one of a few places and times, so that granules overlap."""
        random = self.random
        scan, pixel = np.ogrid[: self._scans, -45:45]
        slant, stride = pick(random, [0, 0.2, -0.5]), pick(random, [1 / 16, 1 / 16, 0.043, 0.11])
        lat = self.lat[pick(random, [0, 6])] + (scan + slant * pixel) * stride + slant * 1e-4 * pixel**2
        lon = self.lon[len(self.lon) // 2] + (pixel - slant * scan) * stride
        noise = random.normal(size=(2, *lat.shape)) * pick(random, [0, 0, 1e-5, 0.01])
        lat, lon = (np.rint(axis / self._lattice) * self._lattice for axis in np.array([lat, lon]) + noise)
        return lat, lon, FIRST_HOUR + pick(random, [34.5, 35, 35.75, 36]) + scan[:, 0] / pick(random, [256, 3600])

    def _fields(self, shape, copies):
        random = self.random
        fields = {"packed": textures.codes(random, shape), "double": textures.doubles(random, shape)}
        for number in range(copies):
            fields[f"sparse{number}"] = textures.floats(random, shape, pick(random, [0.5, 0.7, 0.87, 0.87, 0.99]))
            fields[f"dense{number}"] = textures.floats(random, shape, pick(random, [0, 0, 0, 0.001, 0.2]))
        for name, counts in [("few", [2, 4, 4]), ("many", [5, 16, 16, 17])]:
            fields[name] = textures.classes(random, shape, pick(random, counts))
        return fields

    def _stored(self, fields, steps):
        part = {name: values[steps] for name, values in fields.items()}
        return part | {"packed": textures.packed(self.random, part["packed"])}

    def _path(self, name="grid.nc"):
        self._files += 1
        return self.mirror.folder / f"{self.prefix}file-{self._files}" / name
