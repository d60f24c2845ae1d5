"""Writes a result of any size as NetCDF, Zarr or CSV. The file appears only when it is whole."""

import os
import re
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from trixel.boxes import boxes
from trixel.errors import Error, bad_argument
from trixel.result.assembly import Assembly, Table
from trixel.result.netcdf import NetcdfTable
from trixel.result.slabs import SlabTable

_GROUPS_AT_ONCE = 1 << 19
_ZARR_MARKS = ("zarr.json", ".zgroup")
# How a formula may begin, with the full-width signs that East Asian spreadsheets take too.
_FORMULA = re.compile(r"[\t\r\n]|\W*?[-=+@\uff0d\uff1d\uff0b\uff20]")


@contextmanager
def result_file(path: Path) -> Iterator[Assembly]:
    """Blocks go to their places in a file beside the target, in any order. CSV is a copy of a NetCDF file."""
    if path.suffix not in (".nc", ".zarr", ".csv"):
        raise bad_argument(f"{path} must end in .nc, .zarr or .csv.")
    if not path.parent.is_dir() or not os.access(path.parent, os.W_OK):
        raise bad_argument(f"{path.parent} is not a folder that may be written to.")
    if path.is_dir() and not (path.suffix == ".zarr" and any((path / mark).exists() for mark in _ZARR_MARKS)):
        raise bad_argument(f"{path} is a folder, and no Zarr store, so it is not replaced.")
    try:
        with tempfile.TemporaryDirectory(prefix=".trixel-", dir=path.parent) as scratch:
            whole = Path(scratch, "result" + path.suffix)
            with _table_at(whole) as table, Assembly(slabs := SlabTable(table), scratch) as assembly:
                yield assembly
                slabs.finish()
            if whole.is_dir() and path.exists():
                path.rename(Path(scratch, "replaced"))
            whole.replace(path)
    # netCDF4 reports a full disk as a RuntimeError.
    except (OSError, RuntimeError) as error:
        raise Error("IO_FAILURE", f"Cannot write {path}: {error}") from error


@contextmanager
def _table_at(path: Path) -> Iterator[Table]:
    if path.suffix == ".zarr":
        # It takes longer to import than all the rest of this package.
        from trixel.result.zarr_store import ZarrTable

        yield ZarrTable(path)
        return
    with closing(NetcdfTable(path.with_suffix(".nc"))) as table:
        yield table
        if path.suffix == ".csv":
            _copy_as_csv(table, path)


def _copy_as_csv(table: NetcdfTable, path: Path) -> None:
    header = table.header
    given = {name: each for name, each in header.coordinates.items() if each.dims and {*each.dims} <= {*header.sizes}}
    labels = xr.decode_cf(xr.Dataset(coords=given), decode_times=xr.coders.CFDatetimeCoder(use_cftime=True))
    for name in given:
        if labels[name].dtype.kind in "OU":
            labels.coords[name] = labels[name].dims, np.array([*map(_as_text, labels[name].values)], object)
    with path.open("w", encoding="utf-8", newline="") as file:
        file.write(",".join([*given, *header.entries]) + "\n")
        for box in boxes(header.shape, _GROUPS_AT_ONCE):
            entries = {name: (tuple(header.sizes), values) for name, values in table.read(box).items()}
            part = labels.isel(dict(zip(header.sizes, box, strict=True))).assign(entries)
            model = part[next(iter(entries))]
            lines = pd.DataFrame({name: part[name].broadcast_like(model).values.ravel() for name in [*given, *entries]})
            lines = lines.astype(dict.fromkeys(header.counts, np.int64))
            lines.to_csv(file, header=False, index=False, na_rep="NaN", lineterminator="\n")


def _as_text(label: Any) -> str:
    """Quotation marks do not stop a spreadsheet from computing a field, but an apostrophe before it does."""
    if not isinstance(label, str):
        return str(label.isoformat(timespec="milliseconds")).removesuffix(".000")
    return "'" + label if _FORMULA.match(label) else label
