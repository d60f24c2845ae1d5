"""Temporary copies of radar volumes, without the traits that their formats allow and xradar misreads."""

import re
import shutil
import tempfile
from collections.abc import Collection, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

import h5py
import numpy as np
import xarray as xr

from trixel_readers.arrays import Numbers, misread, misread_until_04, text
from trixel_readers.radar.numbers import metres, plain_geometry

# The array that a copy may gain: each bin's distance along its ray, or NaN past the ray's end.
BIN_RANGES = "range_of_bin"
# Another: the number of each bin's sweep, in a copy that has all its rays in one.
BIN_SWEEPS = "sweep_of_bin"
NO_SWEEP = -1
_BINS = ("time", "range")
_ENDS_OF_SWEEPS = ("sweep_start_ray_index", "sweep_end_ray_index")
_AS_STORED: dict[str, Any] = {"engine": "netcdf4", "mask_and_scale": False, "decode_times": False}
# By so many degrees, the ends of a whole turn may miss each other.
_SLACK_OF_TURN = 2
_INHERITED = ("quantity", "gain", "offset", "nodata", "undetect")
_OF_SECTOR = ("nrays", "startaz", "stopaz", "az_angle", "azangle")
_OF_GATES = ("ray_start_range", "ray_gate_spacing")


class Plain(NamedTuple):
    """The file itself, or its copy. `misreadings` are the marks for what earlier releases did wrongly with the file."""

    path: Path
    misreadings: dict[str, Any]


def _scratch(resources: ExitStack) -> Path:
    return Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="trixel-")), "volume")


def of_odim(path: Path, resources: ExitStack) -> Plain:
    with h5py.File(path, "r") as file:
        sweeps = [file[name] for name in file if name.startswith("dataset")]
        extras = [extra for sweep in sweeps for extra in _extras(sweep)]
        changes = [change for sweep in sweeps for change in (*_inherited(sweep), *_clockwise(sweep))]
        sectors = [change for sweep in sweeps for change in _sector(sweep)]
        zeros = [change for sweep in sweeps for change in _without_undetect(sweep)]
    if not (extras or changes or sectors or zeros):
        return Plain(path, {})
    copy = shutil.copyfile(path, _scratch(resources))
    with h5py.File(copy, "r+") as file:
        for group, attributes in changes + sectors + zeros:
            file.require_group(group).attrs.update(attributes)
        for extra in extras:
            del file[extra]
    misreadings = misread("passed over a sweep's packing, or turned rays round") if changes else {}
    if sectors or zeros:
        misreadings |= misread_until_04(
            "spread a sector round the circle" if sectors else "took a stored 0 for missing"
        )
    return Plain(copy, misreadings)


def _attributes(group: h5py.Group, kind: str) -> dict[str, Any]:
    return dict(group[kind].attrs) if kind in group else {}


def _inherited(sweep: h5py.Group) -> Iterator[tuple[str, dict[str, Any]]]:
    """What a quantity does not say, it takes from the groups above it."""
    above = _attributes(sweep.file, "what") | _attributes(sweep, "what")
    for field in (sweep[name] for name in sweep if name.startswith("data")):
        if lacking := (above.keys() & _INHERITED) - _attributes(field, "what").keys():
            yield f"{field.name}/what", {key: above[key] for key in lacking}


def _clockwise(sweep: h5py.Group) -> Iterator[tuple[str, dict[str, Any]]]:
    """xradar takes each ray to run clockwise, and so puts any other on the far side of the radar."""
    how = _attributes(sweep, "how")
    if np.size(starts := how.get("startazA", ())) < 2:
        return
    stops = how.get("stopazA", np.append(starts[1:], starts[0] + 360))
    turns = (stops - starts + 180) % 360 - 180
    is_open = "stopazA" not in how and abs(turns[-1]) > 2 * abs(turns[:-1]).max()
    if is_open:
        turns[-1] = turns[-2]
    if is_open or (turns < 0).any() or (stops - starts >= 360).any():
        yield f"{sweep.name}/how", dict.fromkeys(("startazA", "stopazA"), (starts + turns / 2) % 360)


def _sector(sweep: h5py.Group) -> Iterator[tuple[str, dict[str, Any]]]:
    """xradar spreads rays that have no angles of their own round the whole circle."""
    where = _attributes(sweep.file, "where") | _attributes(sweep, "where") | _attributes(sweep, "data1/where")
    given = {key: float(np.ravel(where[key])[0]) for key in where.keys() & _OF_SECTOR}
    if "startazA" in _attributes(sweep, "how") or "nrays" not in given:
        return
    rays, start, span = int(given["nrays"]), given.get("az_angle", given.get("azangle")), 0.0
    if start is None:
        start = given.get("startaz", np.nan)
        span = (given.get("stopaz", np.nan) - start) % 360
        # A whole turn's rays are stored from the north, wherever it began. It may end at the start of its last ray.
        if not _SLACK_OF_TURN < span < 360 - _SLACK_OF_TURN or np.isclose(span * rays, 360 * (rays - 1)):
            return
    yield (
        f"{sweep.name}/how",
        dict.fromkeys(("startazA", "stopazA"), (start + span * (np.arange(rays) + 0.5) / rays) % 360),
    )


def _without_undetect(sweep: h5py.Group) -> Iterator[tuple[str, dict[str, Any]]]:
    """xradar gives such a field the `undetect` 0, which matters only if that is stored and is not the value 0."""
    above = _attributes(sweep.file, "what") | _attributes(sweep, "what")
    extras = set(_extras(sweep))
    for name in (name for name in sweep if name.startswith(("data", "quality")) and sweep[name].name not in extras):
        what = (above if name.startswith("data") else {}) | _attributes(sweep[name], "what")
        if (
            "undetect" not in what
            and what.get("offset", 0) != 0
            and what.get("nodata") != 0
            and 0 in sweep[name]["data"][()]
        ):
            yield f"{sweep[name].name}/what", {"undetect": np.nan}


def _extras(sweep: h5py.Group) -> Iterator[str]:
    """The paths of legends, and of quality fields that are undescribed or would take another field's name."""
    fields = {name: sweep[name] for name in sweep if name.startswith(("data", "quality"))}
    described = {name: field["what"].attrs for name, field in fields.items() if "what" in field and "data" in field}
    quantities = {name: text(what.get("quantity", name)) for name, what in described.items()}
    for name, field in fields.items():
        if name.startswith("quality") and list(quantities.values()).count(quantities.get(name, "")) != 1:
            yield field.name
        else:
            yield from (each.name for key, each in field.items() if key != "data" and isinstance(each, h5py.Dataset))


def of_cfradial1(path: Path, resources: ExitStack) -> Plain:
    with xr.open_dataset(_source(path), **_AS_STORED) as stored:
        data = stored.assign(geometry := plain_geometry(stored))
        own, numbers = _ranges_of_rays(data), _sweeps_of_rays(data)
        if own is None and numbers is None and not geometry and "ray_n_gates" not in data:
            return Plain(path, {})
        misreadings = _misread_geometry(geometry) | ({} if own is None else misread("gave all rays the same gates"))
        if "ray_n_gates" in data:
            if (np.diff(data["time"].values) < 0).any():
                misreadings |= misread("mixed up ragged rays that were out of order")
            gates = np.arange(data.sizes["range"])
            is_bin = gates < data["ray_n_gates"].values[:, None]
            points = np.where(is_bin, data["ray_start_index"].values.astype(int)[:, None] + gates, 0)
            data = data.load().isel(n_points=xr.Variable(_BINS, points))
            data = data.drop_vars(["ray_n_gates", "ray_start_index", "n_points"], errors="ignore")
            own = np.where(is_bin, data["range"].values if own is None else own, np.nan)
        if own is not None:
            data[BIN_RANGES] = _BINS, own
        if numbers is not None:
            misreadings |= misread_until_04("left out the rays between sweeps, or gave rays to other sweeps")
            data = _as_one_sweep(data, numbers)
        data.drop_encoding().to_netcdf(copy := _scratch(resources))
    return Plain(copy, misreadings)


def of_cfradial2(path: Path, resources: ExitStack) -> Plain:
    with ExitStack() as opened:
        groups = {
            name: opened.enter_context(each) for name, each in xr.open_groups(_source(path), **_AS_STORED).items()
        }
        changes = {name: plain_geometry(each) for name, each in groups.items() if re.fullmatch(r"/(sweep_\w+)?", name)}
        if not any(changes.values()):
            return Plain(path, {})
        copy = _scratch(resources)
        for name, data in groups.items():
            data.assign(changes.get(name, {})).drop_encoding().to_netcdf(
                copy, "a" if copy.exists() else "w", group=name
            )
    return Plain(copy, _misread_geometry([name for change in changes.values() for name in change]))


def _source(path: Path) -> Any:
    # netCDF-C may crash once it has closed a NetCDF-4 file that it has open elsewhere too.
    return path.read_bytes() if h5py.is_hdf5(path) else path


def _misread_geometry(names: Collection[str]) -> dict[str, Any]:
    listed = ", ".join(sorted({*names}))
    return misread_until_04(f"passed over the marks, packing or units of {listed}") if names else {}


def _sweeps_of_rays(data: xr.Dataset) -> Numbers | None:
    """None if xradar finds the same. It sorts the rays by time, cuts out the sweeps, and leaves out the rest."""
    numbers = np.full(data.sizes["time"], NO_SWEEP, np.int16)
    ends = (data[name].values.astype(int) for name in _ENDS_OF_SWEEPS)
    for number, (first, last) in enumerate(zip(*ends, strict=True)):
        numbers[first : last + 1] = number
    is_alike = NO_SWEEP not in numbers and (numbers[np.argsort(data["time"].values, kind="stable")] == numbers).all()
    return None if is_alike else numbers


def _as_one_sweep(data: xr.Dataset, numbers: Numbers) -> xr.Dataset:
    ends = {
        name: ("sweep", np.array([ray], np.int32))
        for name, ray in zip(_ENDS_OF_SWEEPS, (0, len(numbers) - 1), strict=True)
    }
    of_bins = np.broadcast_to(numbers[:, None], (len(numbers), data.sizes["range"]))
    return data.isel(sweep=[0]).assign(ends).assign({BIN_SWEEPS: (_BINS, of_bins)})


def _ranges_of_rays(data: xr.Dataset) -> Numbers | None:
    """None if all rays have the same gates, which `range` then gives. It also serves a ray that states none."""
    if not all(name in data for name in _OF_GATES):
        return None
    start, spacing = (metres(data[name])[:, None] for name in _OF_GATES)
    ranges = start + spacing * np.arange(data.sizes["range"])
    is_stated = (spacing > 0) & np.isfinite(start)
    stated = ranges[is_stated[:, 0]]
    return np.where(is_stated, ranges, data["range"].values) if (stated != stated[:1]).any() else None
