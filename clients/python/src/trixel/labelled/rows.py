"""The cells of a swath or of a curvilinear grid, for xarray to go on from.

Stored variables are read as they are. Formulas and partners come from a job in which each cell is a group.
"""

import re
from dataclasses import replace
from typing import Any, cast

import numpy as np
import xarray as xr

from trixel import cells
from trixel.api import views
from trixel.api.arrays import Lazy, QueryArray
from trixel.catalog import Description, PinnedCoverage
from trixel.cells.axes import ATTRIBUTES, axes_of, dates_of
from trixel.cells.positions import degrees_east
from trixel.errors import Refused
from trixel.jobs import as_in_numpy
from trixel.query import compiler, grouping, limits, logic
from trixel.query.area import MICRO, TURN
from trixel.query.expression import Expression, Level, Number, all_levels, walk
from trixel.query.formulas import unused
from trixel.query.frames import MAP, ROW, Cells, Grid, Reduction, Shape, Stage, Stored, Variable
from trixel.query.model import Query
from trixel.times import DAY

_SIZE = re.compile(
    r"The (?:result|cells|rows of \S+) would take ((?:about )?[\d,]+) bytes, and (?:max_bytes|the limit) is"
)


def is_of_stored_cells(job: Lazy[Any]) -> bool:
    return isinstance(frame := job._query.frame, Cells) and isinstance(frame.source, Stored)


def _copies_cells(job: Lazy[Any]) -> bool:
    """Whether it lies on a stage that has a group for each stored cell."""
    source = job._query.on_cells()[0].source
    while isinstance(source, Stage) and isinstance(stage := source.reduction, Reduction):
        source = stage.cells.source
        if (stage.time, stage.space, stage.keep) != ("step" if source.shape.has_time else None, Grid(source), None):
            return False
    return isinstance(source, Stored)


def fetched(job: Lazy[Any], lacking: str | None, max_bytes: int) -> xr.DataArray | xr.Dataset:
    """Unless the nodes are `lacking` an operation, the cells are themselves the answer."""
    if not (is_of_stored_cells(job) or (lacking and isinstance(job._query.frame, Cells) and _copies_cells(job))):
        found: xr.DataArray | xr.Dataset = job.compute(max_bytes=max_bytes)  # type: ignore[attr-defined]
        is_test = isinstance(job, QueryArray) and logic.is_boolean(job._query.entries[job.name])
        return found.astype(bool) if lacking and is_test and found.notnull().all() else found
    limit = job._catalog.max_cell_bytes if lacking else max_bytes
    try:
        if not is_of_stored_cells(job):
            return cast(xr.DataArray | xr.Dataset, job.compute(max_bytes=max(1, limit)))  # type: ignore[attr-defined]
        is_plain = all(map(_is_stored, job._query.entries.values()))
        return _like(job, _stored(job, limit) if is_plain else _computed(job, job._query, limit))
    except Refused as error:
        if not lacking or not (size := _SIZE.match(error.message)):
            raise
        raise Refused(
            error.code,
            f"The nodes cannot compute {lacking} here, so {size[1]} bytes of cells would be fetched for xarray,"
            f" and max_cell_bytes is {limit:,}."
            " Select fewer cells, reduce them first, or give tx.connect a larger max_cell_bytes.",
        ) from None


def passing(job: Lazy[Any], condition: Lazy[Any], max_bytes: int) -> xr.DataArray | xr.Dataset:
    """xarray's `where(condition, drop=True)` of a swath. The rows that fail stay on the nodes."""
    query, of_condition = job._operands(job, condition)
    (test,) = map(logic.truth, of_condition.entries.values())
    name = unused("passes", query.entries)
    found = _computed(job, replace(query, entries={**query.entries, name: test}), max_bytes, test)
    return _like(job, found.drop_vars(name).where(found[name], drop=True))


def _like(job: Lazy[Any], found: xr.Dataset) -> xr.DataArray | xr.Dataset:
    if not isinstance(job, QueryArray):
        return found
    if not any(isinstance(each, Variable) for each in walk(*job._query.entries.values())):
        for name in {"time", *MAP} & {*found.coords}:
            if found[name].dtype == found[job.name].dtype and found[name].variable.equals(found[job.name].variable):
                return found[name]
    return found[job.name].assign_attrs({key: found.attrs[key] for key in ("snapshot", "job") if key in found.attrs})


def _is_stored(entry: Expression) -> bool:
    if isinstance(entry, Variable):
        return not entry.join and all(isinstance(pick, Level | Number) for pick in entry.arguments)
    return False


def _stored(job: Lazy[Any], limit: int) -> xr.Dataset:
    query, coverage = job._query, PinnedCoverage(job._catalog)
    frame = query.frame
    assert isinstance(frame, Cells) and isinstance(frame.source, Stored)
    entries = {name: each for name, each in query.entries.items() if isinstance(each, Variable)}
    description = coverage.described(frame.source, wants_steps=True)
    names = {str(each.content) for each in entries.values()}
    span = limits.range_of(frame, coverage, names) if query.shape.has_time else None
    box = limits.box_of(frame.source, frame.area, coverage)
    if query.shape.is_swath:
        edges = [round(each * MICRO) for each in box.region(None).values()]
        window = cells.window_of(span, edges) if span else cells.window_of(region=edges)
        data = cells.rows(coverage.catalog, description, names, window, limit)
    else:
        data = cells.lazy(coverage.catalog, description.name, description)
        data = data.isel(time=slice(*description.steps(names).searchsorted(span))) if span else data
    picked = {name: _picked(data[each.content], each, description) for name, each in entries.items()}
    found = xr.Dataset(picked, attrs=data.attrs | {"snapshot": coverage.catalog.version})
    if query.shape.is_swath:
        return found
    if found.nbytes > limit:
        raise Refused("LIMIT_EXCEEDED", f"The cells would take {found.nbytes:,} bytes, and the limit is {limit:,}.")
    north, east = ((found.load()[each] * MICRO).round() for each in MAP)
    is_inside = (box.south <= north) & (north <= box.north) & ((east - box.arc.west) % TURN <= box.arc.width)
    found = found if is_inside.all() else found.where(is_inside)
    return found.squeeze([name for name in query.dropped() if found.sizes.get(name) == 1])


def _picked(array: xr.DataArray, entry: Variable, description: Description) -> xr.DataArray:
    levels = all_levels(description.query().entries[str(entry.content)]).values()
    further = [name for name in array.dims if name not in ("time", ROW, "y", "x")]
    places: dict[Any, Any] = {}
    # A saved variable may lack some of its dataset's dimensions.
    own = [
        each
        for each in zip(levels, entry.arguments, strict=True)
        if len(further) == len(levels) or each[0].dimension in further
    ]
    for name, (stored, pick) in zip(further, own, strict=True):
        if isinstance(pick, Number):
            places[name] = stored.values.index(pick.value)  # type: ignore[arg-type]
        elif isinstance(pick, Level) and pick != stored:
            places[name] = [stored.values.index(each) for each in pick.values_in(stored) or ()]  # type: ignore[arg-type]
    return array.isel(places, drop=True)


def _computed(job: Lazy[Any], query: Query, limit: int, only_where: Expression | None = None) -> xr.Dataset:
    shape = query.shape
    if shape.is_swath:
        # These names hide nothing, and what a variable is called comes back below.
        own = {f"v{number}": each for number, each in enumerate(query.entries.values())}
        reduction = grouping.as_table(replace(query, entries=own), only_where)
    else:
        reduction = grouping.in_own_dimensions(query)
    result = as_in_numpy(job._catalog, reduction).compute(max(1, limit))
    if shape.is_swath:
        result = result.drop_vars("cell").rename_dims(cell=ROW)
        # A condition on levels gives them those too.
        places = {
            name: result[name].max([each for each in result[name].dims if each != ROW]) for name in ("time", *MAP)
        }
        result = result.drop_vars(places).assign_coords({name: each.variable for name, each in places.items()})
        result = result.assign_coords(time=_as_dates(result.time.variable, shape)).transpose(ROW, ...)
    else:
        result = result.drop_vars([name for name in result.coords if name not in ("time", *MAP, *query.levels())])
    if shape.axes and isinstance(source := query.on_cells()[0].source, Stored):
        axes = axes_of(PinnedCoverage(job._catalog).described(source))[1]
        falling = [name for name, each in axes.items() if name in result.dims and each[0] > each[-1]]
        result = result.isel(dict.fromkeys(falling, slice(None, None, -1)))
    if "lon" in result.coords:
        east = degrees_east(np.rint(result.lon.fillna(0).values * MICRO), shape.first_longitude)
        result = result.assign_coords(lon=result.lon.variable.copy(data=east).where(result.lon.variable.notnull()))
        for name, attributes in ATTRIBUTES.items():
            result[name].attrs = dict(attributes)
    stated, found = views.variable_attributes(job._catalog, query), {}
    for (name, entry), key in zip(query.entries.items(), compiler.named_entries(reduction), strict=False):
        values = result[key].variable
        if QueryArray(job._catalog, replace(query, entries={name: entry}))._is_time():
            values = _as_dates(values, shape)
        elif logic.is_boolean(entry):
            values = values.fillna(0).astype(bool)
        found[name] = xr.Variable(values.dims, values.data, stated[name])
    kept = {name: each for name, each in result.coords.items() if name not in found}
    return xr.Dataset(found, kept, result.attrs)


def _as_dates(days: xr.Variable, shape: Shape) -> xr.Variable:
    dates = xr.Variable(days.dims, dates_of(np.rint(days.fillna(0).values * DAY).astype(np.int64), shape))
    return dates.where(days.notnull()) if days.isnull().any() else dates
