"""A radar's sweeps, through xradar, as one swath: a row for each ray, and a column for each bin along it."""

import functools
import os
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pyproj
import xarray as xr
import xradar

from trixel_readers.arrays import (
    EAST,
    LIBRARY_FILL,
    NORTH,
    TIME,
    Array,
    ArrayFile,
    Box,
    Numbers,
    Unreadable,
    aside,
    identifier,
)
from trixel_readers.positions import in_threads
from trixel_readers.radar import plain_copies
from trixel_readers.radar.numbers import MARKS, PACKING, default_fill, unpacked
from trixel_readers.radar.plain_copies import BIN_RANGES, BIN_SWEEPS, NO_SWEEP, Plain

_NAMES = ("units", "long_name", "flag_values", "flag_masks", "flag_meanings")
_WITH_DEFAULT_FILLS = ("i2", "u2", "i4", "u4")
_LISTED = {"coordinates": "time latitude longitude"}


@dataclass
class Sweep:
    data: xr.Dataset
    site: tuple[float, float, float]
    number: int

    @property
    def shape(self) -> tuple[int, int]:
        return self.data["azimuth"].size, self.data["range"].size

    def per_ray(self, name: str) -> Numbers:
        return np.asarray(self.data[name].values, np.float64).reshape(-1, 1)

    @functools.cached_property
    def ranges(self) -> Numbers:
        return np.atleast_2d(np.asarray(self.data.get(BIN_RANGES, self.data["range"]), np.float64))

    @functools.cached_property
    def offsets(self) -> tuple[Numbers, Numbers]:
        """Each bin's distance along the ground and its altitude, where the Earth has 4/3 of its radius."""
        radius = xradar.georeference.get_earth_radius(pyproj.CRS(4326), self.site[0])
        _, along_ground, altitude = xradar.georeference.antenna_to_cartesian(
            self.ranges, 0, self.per_ray("elevation"), earth_radius=radius, site_altitude=self.site[2]
        )
        return along_ground, altitude

    @functools.cached_property
    def positions(self) -> list[Numbers]:
        points = np.broadcast_arrays(self.site[1], self.site[0], self.per_ray("azimuth"), self.offsets[0])
        east, north, _ = in_threads(pyproj.Geod(ellps="WGS84").fwd, *points)
        return [north, east]

    def moments(self) -> list[str]:
        plane = (*self.data["azimuth"].dims, "range")
        own = self.data.drop_vars([BIN_RANGES, BIN_SWEEPS], errors="ignore")
        return [str(name) for name, each in own.data_vars.items() if each.dims == plane]

    def unpacked(self, name: str) -> Numbers:
        return unpacked(self.data[name]) if name in self.data else np.array(np.nan)

    def numbers(self) -> Numbers:
        return np.asarray(self.data.get(BIN_SWEEPS, self.number))


def read(path: Path, resources: ExitStack) -> ArrayFile:
    name, open_tree, plain = _open(path, resources)
    tree = open_tree(os.fspath(plain.path), mask_and_scale=False)
    resources.callback(tree.close)
    site = _site(tree.to_dataset())
    groups = [child.to_dataset() for key, child in tree.children.items() if key.startswith("sweep")]
    sweeps = [Sweep(group, site, number) for number, group in enumerate(groups)]
    if not sweeps:
        raise Unreadable("it has no sweeps. Leave it out")
    if name == "ODIM":
        _turn_to_first_ray(plain.path, sweeps)
    times = np.concatenate([sweep.data["time"].values for sweep in sweeps])

    def geometry(name: str, dtype: str, of: Callable[[Sweep], Any], units: str, title: str, **more: int) -> Array:
        return _stacked(name, sweeps, np.dtype(dtype), of, _LISTED | {"units": units, "long_name": title} | more)

    arrays = [
        Array.of("time", ("ray",), (times - np.datetime64(0, "ms")) / np.timedelta64(1, "ms"), TIME),
        _stacked("latitude", sweeps, np.dtype("f8"), lambda sweep: sweep.positions[0], NORTH),
        _stacked("longitude", sweeps, np.dtype("f8"), lambda sweep: sweep.positions[1], EAST),
        *(_moment(each, sweeps) for each in sorted({each for sweep in sweeps for each in sweep.moments()})),
        geometry("sweep", "i2", Sweep.numbers, "1", "Number of the sweep, from 0", _FillValue=NO_SWEEP),
        geometry("elevation", "f4", lambda sweep: sweep.per_ray("elevation"), "degrees", "Elevation angle"),
        geometry("azimuth", "f4", lambda sweep: sweep.per_ray("azimuth"), "degrees", "Azimuth angle"),
        geometry("range", "f4", lambda sweep: sweep.ranges, "m", "Distance along the beam"),
        geometry("altitude", "f4", lambda sweep: sweep.offsets[1], "m", "Altitude of the beam above sea level"),
    ]
    for array in arrays:
        array.attributes = array.attributes | plain.misreadings
        if name != "ODIM" and array.dtype.str[1:] in _WITH_DEFAULT_FILLS and array.attributes.get("_FillValue") is None:
            array.attributes[LIBRARY_FILL] = default_fill(array.dtype)
    return ArrayFile(name, arrays, aside({**tree.attrs, "site": site}))


def _open(path: Path, resources: ExitStack) -> tuple[str, Callable[..., Any], Plain]:
    if h5py.is_hdf5(path):
        with h5py.File(path, "r") as file:
            is_odim, is_flat = "what" in file, "sweep_start_ray_index" in file
        if is_odim:
            return "ODIM", xradar.io.open_odim_datatree, plain_copies.of_odim(path, resources)
        if not is_flat:
            return "CfRadial 2", xradar.io.open_cfradial2_datatree, plain_copies.of_cfradial2(path, resources)
    return "CfRadial 1", xradar.io.open_cfradial1_datatree, plain_copies.of_cfradial1(path, resources)


def _site(root: xr.Dataset) -> tuple[float, float, float]:
    given = (np.unique(root[name].values).astype(float) for name in ("latitude", "longitude", "altitude"))
    # A position that is given for each ray may be missing for some.
    north, east, up = (each[~np.isnan(each)] if each.size > 1 else each for each in given)
    if north.size * east.size * up.size > 1:
        raise Unreadable(
            "its radar moves, so its beams depend on how the platform lay. Add arrays of each bin's latitude and"
            " longitude, from Py-ART for example"
        )
    if not (abs(north[0]) <= 90 and abs(east[0]) <= 360 and -500 < up[0] < 9000):
        raise Unreadable("it does not say where its radar stands. Set its latitude, longitude and altitude")
    return north[0], east[0], up[0]


def _turn_to_first_ray(path: Path, sweeps: list[Sweep]) -> None:
    """ODIM's `astart` says where the first ray begins, if the rays have no angles of their own. xradar omits it."""
    with h5py.File(path, "r") as file:
        for sweep in sweeps:
            groups = ["how", f"dataset{int(sweep.data['sweep_number']) + 1}/how"]
            how = {key: value for group in groups if group in file for key, value in file[group].attrs.items()}
            if "startazA" not in how and "astart" in how:
                turned = (sweep.data["azimuth"] + float(np.ravel(how["astart"])[0])) % 360
                sweep.data = sweep.data.assign_coords(azimuth=turned)


def _moment(name: str, sweeps: list[Sweep]) -> Array:
    """It stays packed if every sweep has it, and packs it alike."""
    parts = [sweep.data[name] for sweep in sweeps if name in sweep.data]
    packings = [{key: part.attrs.get(key) for key in PACKING + MARKS} for part in parts]
    attributes = _LISTED | {key: parts[0].attrs.get(key) for key in _NAMES}
    if len(parts) < len(sweeps) or len(set(map(repr, packings))) > 1 or len({part.dtype for part in parts}) > 1:
        return _stacked(identifier(name), sweeps, np.dtype("f8"), lambda sweep: sweep.unpacked(name), attributes)
    attributes |= packings[0]
    return _stacked(identifier(name), sweeps, parts[0].dtype, lambda sweep: sweep.data[name].values, attributes)


def _stacked(
    name: str, sweeps: list[Sweep], dtype: np.dtype[Any], of: Callable[[Sweep], Any], attributes: dict[str, Any]
) -> Array:
    """The bins past the end of a short ray have no position, and so are no cells."""
    starts = np.cumsum([0, *(sweep.shape[0] for sweep in sweeps)]).tolist()
    shape = starts[-1], max(sweep.shape[1] for sweep in sweeps)

    def read_box(box: Box) -> Numbers:
        first, last = box[0].start, box[0].stop
        rays = np.full((last - first, shape[1]), np.nan if dtype.kind == "f" else 0, dtype)
        for sweep, start in zip(sweeps, starts, strict=False):
            low, high = max(first, start), min(last, start + sweep.shape[0])
            if low < high:
                part = np.broadcast_to(of(sweep), sweep.shape)[low - start : high - start]
                rays[low - first : high - first, : sweep.shape[1]] = part
        return rays[:, box[1]]

    return Array(name, ("ray", "bin"), shape, dtype, read_box, dict(attributes))
