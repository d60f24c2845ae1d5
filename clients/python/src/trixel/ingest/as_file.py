"""Writes an `xarray.Dataset` to a temporary file, for the command's reader."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import xarray as xr
from xarray.conventions import decode_cf_variable, encode_cf_variable

from trixel.errors import bad_argument
from trixel.ingest.positions import unfit


@contextmanager
def written(data: xr.Dataset, granule: str | None) -> Iterator[Path]:
    name = granule or "data-in-memory.nc"
    if Path(name).name != name:
        raise bad_argument(f"The granule {name!r} must be a name that a file could have.")
    data = data.copy()
    for key, variable in data.variables.items():
        if variable.dtype.kind == "f" and not _survives_encoding(str(key), variable):
            variable.encoding = {}
    with tempfile.TemporaryDirectory(prefix="trixel-") as folder:
        try:
            data.to_netcdf(path := Path(folder, name))
        except (TypeError, ValueError) as error:
            raise unfit(f"it cannot be written as a file. {str(error).rstrip('.')}") from error
        yield path


def _survives_encoding(name: str, variable: xr.Variable) -> bool:
    """Joining files keeps the packing of the first, which the values of the others may not fit."""
    if variable.encoding.get("dtype", variable.dtype) == variable.dtype:
        return True
    return bool(decode_cf_variable(name, encode_cf_variable(variable), decode_timedelta=False).equals(variable))
