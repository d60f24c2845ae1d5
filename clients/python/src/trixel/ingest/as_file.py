"""Writes an `xarray.Dataset` to a temporary file, for the command's reader."""

import re
import tempfile
from collections.abc import Hashable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pandas as pd
import xarray as xr
from xarray.backends.common import ArrayWriter
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK, NetCDF4DataStore

from trixel import command
from trixel.errors import Refused, bad_argument
from trixel.ingest import encodings
from trixel.ingest.conventions import LONGEST_TO_SHORTEST_MONTH, Unusual
from trixel.ingest.description import text_of
from trixel.ingest.positions import Positions, unfit

_NOT_OF_A_READING = {"halo_km", "halo_time", "tiles", "force", "timeout", "replace"}
_NO_OPTIONS = {"found", "reading", "unchecked-amounts"}
_PLAIN_ATTRIBUTES = {"units", "standard_name", "axis", "bounds"}
_RESERVED = re.compile(
    "_NCProperties|_IsNetcdf4|_SuperblockVersion|_Netcdf4.*|_Format|_Codecs|"
    "_ARRAY_DIMENSIONS|(?i:_nczarr.*)|CLASS|NAME|(DIMENSION|REFERENCE)_LIST"
)
_NOT_IN_A_NAME = re.compile(r"[/\x00-\x1f\x7f]|^[^\w\x80-\U0010ffff]| $|^$")
_SAMPLE_STEPS = 8
_SAMPLE_CELLS = 1 << 16


def inspect(path: Path, options: Mapping[str, Any]) -> dict[str, Any]:
    reading = {key: options[key] for key in options if key not in _NOT_OF_A_READING}
    return command.run("inspect", str(path), *command.flags(reading))


def check_later(positions: Positions, names: list[str], reading: Mapping[str, str]) -> dict[str, Any] | None:
    """Raises `Unusual` if the reader doubts a corner of data that joins a dataset. Bare data is spared that."""
    data = positions.data
    said = [data.attrs, *(each.attrs.keys() - _PLAIN_ATTRIBUTES for each in data.variables.values())]
    if any(said) or data.variables.keys() - positions.names - {*names}:
        try:
            return raise_doubts(
                positions, {key: reading[key] for key in reading.keys() - _NO_OPTIONS} | {"variables": names}
            )
        except Refused as doubt:
            raise Unusual(doubt.message) from None
    return None


def raise_doubts(positions: Positions, options: Mapping[str, Any]) -> dict[str, Any] | None:
    """Shows the reader a corner of the data, and gives its report or its refusal. None if it cannot be asked."""
    if command.is_installed():
        side = round(_SAMPLE_CELLS ** (1 / max(1, len(positions.space))))
        corner: dict[Hashable, Any] = {
            each: slice(side) if each in positions.space else _sample_steps(positions, each)
            for each in positions.dimensions
        }
        sample = positions.data.isel(corner)
        for attempt in (sample, sample.drop_encoding()):
            with ExitStack() as files:
                try:
                    path = files.enter_context(written(attempt, None, is_sample=True))
                except Refused:
                    # What no file can hold may still be streamed.
                    continue
                return inspect(path, options)
    return None


def _sample_steps(positions: Positions, time: Hashable) -> list[int]:
    """The first few, and the first at which each array that might be a level changes, or the bounds' length does."""
    steps = set(range(min(_SAMPLE_STEPS, positions.data.sizes[time])))
    for each in positions.data.variables.values():
        if (
            time in each.dims
            and each.size
            and each.dtype.kind in "biufmUSO"
            and {*each.dims}.isdisjoint(positions.space)
        ):
            values = each.transpose(time, ...).values
            differs = (values != values[:1]) & ~(pd.isna(values) & pd.isna(values[:1]))
            steps.update(np.nonzero(differs)[0][:1].tolist())
    lengths = np.diff(positions.bounds).ravel()
    if (bounded := np.flatnonzero(lengths)).size:
        is_other = abs(np.log(lengths[bounded] / lengths[bounded[0]])) > np.log(LONGEST_TO_SHORTEST_MONTH)
        steps.update(bounded[:1].tolist(), bounded[is_other][:1].tolist())
    return sorted(steps)


@contextmanager
def written(data: xr.Dataset, granule: str | None, *, is_sample: bool = False) -> Iterator[Path]:
    name = granule or "data-in-memory.nc"
    if Path(name).name != name:
        raise bad_argument(f"The granule {name!r} must be a name that a file could have.")
    data = data.copy()
    for key, variable in list(data.variables.items()):
        if variable.dtype == np.float16:
            data[key] = variable.astype(np.float32)
        elif variable.dtype.kind == "O" and variable.size and isinstance(variable.values.flat[0], pd.Interval):
            data[key] = xr.Variable(variable.dims, variable.values.astype(str), variable.attrs)
    data.attrs = _writable(data.attrs)
    for key, variable in data.variables.items():
        variable.attrs = _writable(variable.attrs)
        encodings.keep_values(variable, roughly=is_sample or key in data.dims)
    with tempfile.TemporaryDirectory(prefix="trixel-") as folder:
        try:
            _write(data, path := Path(folder, name))
        except (AttributeError, RuntimeError, TypeError, ValueError) as error:
            raise unfit(f"it cannot be written as a file. {str(error).rstrip('.')}") from error
        yield path


def _write(data: xr.Dataset, path: Path) -> None:
    """`to_netcdf` locks the NetCDF library only while it writes values, and so crashes beside other threads."""
    # What still lies in a file cannot be read while the lock is held. Dask's numbers are written afterwards.
    for variable in data.variables.values():
        if variable.chunks is None or variable.dtype.kind not in "iuf":
            variable.load()
    writer = ArrayWriter(NETCDF4_PYTHON_LOCK)
    with NETCDF4_PYTHON_LOCK:
        file = netCDF4.Dataset(path, "w")
    try:
        with NETCDF4_PYTHON_LOCK:
            data.dump_to_store(NetCDF4DataStore(file, lock=False), writer=writer)
        writer.sync()
    finally:
        with NETCDF4_PYTHON_LOCK:
            file.close()


def _writable(attributes: Mapping[Any, Any]) -> dict[str, Any]:
    """In memory an attribute may be anything, and in a file only numbers or text."""

    def is_numbers(value: Any) -> bool:
        parts = value if isinstance(value, list | tuple) else [value]
        return all(np.asarray(part).dtype.kind in "iuf" for part in parts) and np.asarray(value, object).ndim < 2

    return {
        _NOT_IN_A_NAME.sub("_", str(key)): value if is_numbers(value) else text_of(value)
        for key, value in attributes.items()
        if not _RESERVED.fullmatch(str(key))
    }
