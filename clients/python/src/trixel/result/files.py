"""Writes a result of any size as NetCDF, Zarr or CSV. The file appears only when it is whole."""

import os
import tempfile
from collections.abc import Collection, Iterator, Mapping
from contextlib import closing, contextmanager
from pathlib import Path

from trixel.errors import Error, bad_argument
from trixel.result.assembly import Assembly, Table
from trixel.result.netcdf import NetcdfTable
from trixel.result.slabs import SlabTable

_ZARR_MARKS = ("zarr.json", ".zgroup")


@contextmanager
def result_file(path: Path, lacking: Mapping[str, Collection[str]]) -> Iterator[Assembly]:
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
            with (
                _table_at(whole) as table,
                Assembly(table, scratch, {} if path.suffix == ".csv" else lacking) as assembly,
            ):
                yield assembly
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

        yield (slabs := SlabTable(ZarrTable(path)))
        slabs.finish()
        return
    with closing(NetcdfTable(path.with_suffix(".nc"))) as table:
        yield table
        if path.suffix == ".csv":
            from trixel.result.csv_file import copy_as_csv

            copy_as_csv(table, path)
