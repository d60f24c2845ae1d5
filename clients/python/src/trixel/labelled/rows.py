"""The cells of a swath or of a curvilinear grid, for xarray to go on from."""

from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from trixel import cells, times
from trixel.api.arrays import Lazy, QueryArray
from trixel.catalog import PinnedCoverage
from trixel.errors import Refused, bad_job
from trixel.lazy.places import wrapped
from trixel.lazy.tables import Dates
from trixel.query import limits, logic
from trixel.query.area import MICRO, TURN
from trixel.query.expression import HOLDS, NULL, Call, Expression, Level, Number, Text, walk
from trixel.query.frames import Cells, Stored, Variable

_FUNCTIONS: dict[str, Any] = {job: getattr(np, name) for name, job in logic.UFUNCS.items()}


def fetched(job: Lazy[Any], lacking: str | None, max_bytes: int) -> xr.DataArray | xr.Dataset:
    """Unless the nodes are `lacking` an operation, the cells are themselves the answer."""
    query, coverage = job._query, PinnedCoverage(job._catalog)
    frame = query.frame
    assert isinstance(frame, Cells) and isinstance(frame.source, Stored)
    variables = [each for each in walk(*query.entries.values()) if isinstance(each, Variable)]
    if any(each.join for each in variables):
        raise bad_job(
            "These values are not reduced, and matches with a swath or a curvilinear grid stay on the nodes."
            " Reduce them, as in x.groupby(tx.degrees(1)).mean()."
        )
    description, names = coverage.described(frame.source, wants_steps=True), {str(each.content) for each in variables}
    if not all(isinstance(each, Variable) for each in query.entries.values()):
        lacking = lacking or "unreduced values"
    limit = job._catalog.max_cell_bytes if lacking else max_bytes
    span = limits.range_of(frame, coverage) if query.shape.has_time else None
    box = limits.box_of(frame.source, frame.area, coverage)
    try:
        if query.shape.is_swath:
            edges = [round(each * MICRO) for each in box.region(None).values()]
            window = cells.window_of(span, edges) if span else cells.window_of(region=edges)
            data = cells.rows(coverage.catalog, description, names, window, limit)
        else:
            data = cells.lazy(coverage.catalog, description.name, description)[sorted(names)]
            data = data.isel(time=slice(*description.steps(names).searchsorted(span))) if span else data
            if data.nbytes > limit:
                raise Refused(
                    "LIMIT_EXCEEDED", f"The cells would take {data.nbytes:,} bytes, and the limit is {limit:,}."
                )
            north, east = ((data.load()[each] * MICRO).round() for each in ("lat", "lon"))
            data = data.where(
                (box.south <= north) & (north <= box.north) & ((east - box.arc.west) % TURN <= box.arc.width)
            )
            data = data.squeeze([name for name in query.dropped() if data.sizes.get(name) == 1])
    except Refused as error:
        if not lacking or error.code != "LIMIT_EXCEEDED":
            raise
        remedy = "Select fewer cells, reduce them first, or give tx.connect a larger max_cell_bytes."
        raise Refused(
            error.code, f"The nodes cannot compute {lacking} here. {error.message.partition('. ')[0]}. {remedy}"
        ) from None
    found = {name: _of_entry(entry, data, query.shape) for name, entry in query.entries.items()}
    if isinstance(job, QueryArray) and job._is_time():
        return data["time"]
    for name in ("lat", "lon") if isinstance(job, QueryArray) and not variables else ():
        if found[job.name].variable.equals(data[name].variable):
            return data[name]
    result = xr.Dataset(found, data.coords, data.attrs | {"snapshot": coverage.catalog.version})
    return result[job.name].assign_attrs(snapshot=coverage.catalog.version) if isinstance(job, QueryArray) else result


def _of_entry(entry: Expression, data: xr.Dataset, shape: Any) -> xr.DataArray:
    def value(node: Expression) -> Any:
        match node:
            case Number():
                return xr.DataArray(node.value)
            case Variable():
                array = data[node.content]
                for name, pick in zip(node.dimensions, node.arguments, strict=True):
                    (level,) = (each for each in levels[str(node.content)] if each == name)
                    array = array.isel({level: _positions(array[level], pick)}, drop=True)
                return array
            case Text(text="lat"):
                return data.lat
            case Text(text="lon"):
                return data.lon.copy(data=wrapped((data.lon.values * MICRO).round()) / MICRO)
            case Text(text=text) if text.startswith("date("):
                return xr.DataArray(times.period_of(text[6:-2], shape.calendar)[0] / times.DAY)
            case Text(text="time"):
                return data.time.copy(data=times.millis_of(data.time) / times.DAY)
            case Text(text=text) if node != NULL:
                parts = Dates(times.millis_of(data.time), shape.calendar, is_noleap=shape.is_noleap).parts
                return data.time.copy(data=parts[text]) if text in parts else getattr(data.time.dt, text)
            case Call():
                return _applied(node.function, *map(value, node.arguments))
        return xr.DataArray(np.nan)

    levels = {name: each.dims for name, each in data.data_vars.items()}
    with np.errstate(all="ignore"):
        result: xr.DataArray = value(entry)
    return result.astype(bool) if logic.is_boolean(entry) else result


def _positions(labels: xr.DataArray, pick: Expression) -> Any:
    if (
        isinstance(pick, Level)
        and len(pick.values) == labels.size
        and (labels.dtype.kind not in "fiu" or (labels == list(pick.values)).all())
    ):
        return slice(None)
    if labels.dtype.kind in "fiu" and isinstance(pick, Level | Number):
        found = labels.to_index().get_indexer(pd.Index(pick.values if isinstance(pick, Level) else [pick.value]))
        return found if isinstance(pick, Level) else found[0]
    raise bad_job(f"Fetch these cells first, with store.rows or store.cells, and then select along '{labels.name}'.")


def _applied(function: str, *x: Any) -> Any:
    """As in a job, where most things of a missing value are missing."""
    if function == "if":
        return xr.where(x[0] != 0, x[1], x[2]).where(x[0].notnull())
    if function == HOLDS:
        return x[0].fillna(0)
    if function == "missing":
        return 1.0 * x[0].isnull()
    if function == "bits":
        return (np.floor(x[0] / 2 ** x[1]) % 2 ** x[2]).where(x[0] % 1 == 0)
    result = 1.0 * _FUNCTIONS[function](*x)
    is_known = x[0].notnull() & x[-1].notnull()
    if function in ("and", "or"):
        deciding = function == "or"
        is_known = (
            is_known | (x[0].notnull() & ((x[0] != 0) == deciding)) | (x[1].notnull() & ((x[1] != 0) == deciding))
        )
    return result.where(is_known & np.isfinite(result))
