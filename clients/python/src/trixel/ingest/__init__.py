"""Stores files, through the command and its readers, and datasets that are in memory."""

import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
import pandas as pd
import xarray as xr

from trixel import command
from trixel.catalog import Catalog
from trixel.errors import Refused, bad_argument
from trixel.ingest import as_file, conventions, in_memory, lost_bounds, marks, variables
from trixel.ingest.positions import unfit, with_bare_positions_as_coordinates

Data: TypeAlias = xr.Dataset | str | os.PathLike[str] | Iterable[str | os.PathLike[str]]

_ONLY_FOR_CREATE = {"like", "variables", "halo_km", "halo_time", "tiles", "force", "reading", "restart"}
_ONLY_FOR_CREATE |= {"positions", "repeated", "gaps"}
_ONLY_FOR_INGEST = {"replace", "incremental", "commit_every", "keep_last"}


def store(
    catalog: Catalog, name: str, data: Data, is_new: bool, granule: str | None, options: Mapping[str, Any]
) -> dict[str, Any]:
    if not (name.isascii() and name.isidentifier()):
        raise bad_argument(f"{name!r} cannot name a dataset. Use letters, digits and _, and start with no digit.")
    source = data if isinstance(data, xr.Dataset) else _paths_in(data, granule)
    try:
        return _store(catalog, name, source, is_new, granule, options)
    except Refused as refusal:
        if refusal.code != "DATASET_EXISTS":
            raise
    # Another caller has created it meanwhile, so that one's reading holds.
    return _store(catalog, name, source, False, granule, options)


def _paths_in(data: Data, granule: str | None) -> list[str]:
    paths: list[Any] = list(data) if isinstance(data, Iterable) and not isinstance(data, str) else [data]
    if not paths or not all(isinstance(path, str | os.PathLike) for path in paths):
        raise bad_argument("Give ingest a path, a list of paths, or an xarray.Dataset.")
    if granule is not None:
        raise bad_argument("A file's granule is named by the file. Give granule only with an xarray.Dataset.")
    return [str(Path(path).expanduser().absolute()) for path in paths]


def _store(
    catalog: Catalog,
    name: str,
    data: xr.Dataset | list[str],
    is_new: bool,
    granule: str | None,
    options: Mapping[str, Any],
) -> dict[str, Any]:
    if isinstance(data, list):
        return _store_files(catalog, name, data, is_new, options)
    data, options = lost_bounds.restored(catalog, _in_numpy(data), None if is_new else name, options)
    data = with_bare_positions_as_coordinates(data, options)
    try:
        return in_memory.store(catalog, name, data, is_new, granule, options)
    except conventions.Unusual as trait:
        if not command.is_installed():
            raise unfit(f"only the trixel command can read it, since {trait}. Add that command to PATH") from None
    return _store_as_file(catalog, name, data, is_new, granule, options)


def _in_numpy(data: xr.Dataset) -> xr.Dataset:
    """Neither numpy nor a file has pandas's own types, such as times with a zone, categories or nullable numbers."""
    return data.assign(
        {
            name: (each.dims, _plain(_column_of(each)).reshape(each.shape), each.attrs)
            for name, each in data.variables.items()
            if isinstance(each.dtype, pd.api.extensions.ExtensionDtype)
        }
    )


def _column_of(variable: xr.Variable) -> Any:
    """The values of times with a zone may be in UTC already, and must not be given that zone again."""
    return pd.Series(variable.values.ravel(), dtype=None if variable.dtype.kind == "M" else variable.dtype)


def _plain(column: Any) -> Any:
    if isinstance(column.dtype, pd.CategoricalDtype):
        return _plain(pd.Series(column.cat.categories).reindex(column.cat.codes))
    if isinstance(column.dtype, pd.PeriodDtype):
        return column.dt.start_time.to_numpy()
    if column.dtype.kind == "M":
        return pd.to_datetime(column.astype(object), utc=True).values
    return (
        column.to_numpy(np.float64, na_value=np.nan)
        if column.dtype.kind in "biuf"
        else column.to_numpy(object, na_value="")
    )


def _store_as_file(
    catalog: Catalog, name: str, data: xr.Dataset, is_new: bool, granule: str | None, options: Mapping[str, Any]
) -> dict[str, Any]:
    with as_file.written(data, granule) as path:
        if is_new:
            found = as_file.inspect(path, options)
            is_swath, names = found["geometry"] == "swath", [each["name"] for each in found["variables"]]
        else:
            known = catalog.describe(name).message.dataset
            is_swath, names = known.HasField("swath"), [each.name for each in known.variables]
        in_memory.check_granule(granule, is_swath=is_swath)
        decoded = xr.decode_cf(data, decode_timedelta=False)
        for array in (decoded[each] for each in names if each in decoded):
            if array.attrs.keys() & {"valid_range", "valid_min", "valid_max"}:
                variables.check_range(array, array.values)
            if marks.may_be_in_doubt(array):
                marks.check_doubts(array, array.values)
            if not is_new and in_memory.is_former(known, options):
                if array.isin([each for each in marks.left_in(array) if marks.was_passed_over(array, each)]).any():
                    raise marks.former_reading(array)
        return _store_files(catalog, name, [str(path)], is_new, options)


def _store_files(
    catalog: Catalog, name: str, files: list[str], is_new: bool, options: Mapping[str, Any]
) -> dict[str, Any]:
    federation = catalog.federation
    environment = command.environment_of(federation)
    timeout = {"timeout": options.get("timeout", f"{federation.timeout_seconds:.3f}s")}
    if is_new:
        creation = {"like": files[0]} | {key: options[key] for key in options if key not in _ONLY_FOR_INGEST}
        command.run("dataset", "create", name, *command.flags(creation | timeout), environment=environment)
    # A new dataset has just stored how its files are to be read.
    rest = {key: options[key] for key in options if key in _ONLY_FOR_INGEST or not (is_new or key in _ONLY_FOR_CREATE)}
    return command.run("ingest", name, *files, *command.flags(rest | timeout), environment=environment)
