"""Makes plain xarray objects, with lazy values, of stored datasets and of queries."""

from collections.abc import Hashable
from dataclasses import replace
from functools import cache, partial
from typing import Any

import numpy as np
import xarray as xr

from trixel import cells, saves, times
from trixel.api import views
from trixel.api.arrays import Lazy, QueryArray, QueryDataset
from trixel.catalog import Catalog, Description, PinnedCoverage
from trixel.errors import bad_job
from trixel.labelled import spellings
from trixel.lazy import graph, plans
from trixel.lazy.duck import Deferred
from trixel.lazy.graph import Index, Node, Values
from trixel.lazy.places import CURVED, Placed, Source, eastward, wrapped
from trixel.query import logic
from trixel.query.area import MICRO
from trixel.query.expression import open_levels
from trixel.query.frames import CYCLES, MAP, Cells, Stored, public_name
from trixel.query.model import Query


def nodes_in(value: Any) -> list[Node]:
    variables = value.variables.values() if isinstance(value, xr.Dataset) else [value.variable]
    return [each._data.node for each in variables if isinstance(each._data, Deferred)]


def stored(catalog: Catalog, name: str) -> tuple[xr.Dataset | None, QueryDataset]:
    """It has no xarray form unless it is a grid with cells, all of which have a position."""
    pinned, description = catalog.pinned_at(name)
    job = QueryDataset(catalog, saves.labelled(catalog, name, description.query()))
    if not (description.shape.axes or description.shape.is_curvilinear) or not description.message.cells:
        return None, job
    plain = cells.lazy(pinned, name, description)
    if description.shape.is_curvilinear:
        if description.message.cells != plain.sizes.get("time", 1) * plain.lat.size:
            return None, job
        positions = plain.coords.to_dataset()[[*MAP]].variables
        curves = cache(lambda: np.array([(positions[each].values * MICRO).round() for each in MAP]))
    else:
        curves = None
    plain = plain.rename(
        {each: public_name(each) for each in CYCLES if each in plain.dims and public_name(each) not in plain}
    )
    if {*plain.data_vars} != {*job} or {*plain.dims} != spellings.dimensions_of(job):
        return None, job
    opened = _Opened(pinned, description, plain)
    variables = {}
    for key in job:
        own = plain[key].variable
        placed = _placed(job[key]._query, plain[key], bool(description.message.coverage.moved_steps))
        placed = placed._replace(curves=curves)
        source = Source(
            own.shape,
            own.dtype,
            pinned,
            placed,
            name,
            catalog.snapshot is not None,
            partial(opened.fetch, key),
            opened.at,
            views.described(own.attrs),
        )
        variables[key] = xr.Variable(own.dims, Deferred(graph.whole(source)), own.attrs)
    plain = xr.Dataset(
        variables, plain.coords, pinned.describe_again(description.source, wants_coverage=True).attributes()
    )
    if "time" in plain.dims and (periods := PinnedCoverage(pinned).saved_periods(description.source)):
        plain = plain.isel(time=slice(*description.steps().searchsorted(periods.span)))
    return plain, job


class _Opened:
    """A stored grid as it was taken from its store, and as it is at the later snapshots of other operands."""

    def __init__(self, catalog: Catalog, description: Description, plain: xr.Dataset) -> None:
        self._description, self._plain = description, {catalog.version: plain}

    def at(self, catalog: Catalog) -> xr.Dataset:
        if catalog.version not in self._plain:
            later, steps = catalog.describe_again(self._description.source, wants_steps=True), self._description.steps()
            if not np.array_equal(later.steps()[: len(steps)], steps):
                raise bad_job(
                    f"The steps of '{later.name}' have changed since it was taken from the store. Take it again."
                )
            self._plain[catalog.version] = cells.lazy(catalog, later.name, later)
        return self._plain[catalog.version]

    def fetch(self, name: str, catalog: Catalog, index: Index) -> Values:
        axes = [f"axis{each}" for each in range(index[0].ndim)] if index else []
        picks = tuple(xr.Variable(axes, each).squeeze() for each in index)
        return np.asarray(self.at(catalog)[name].variable[picks].set_dims(axes))


def _placed(query: Query, like: xr.DataArray, may_move: bool) -> Placed:
    levels = {public_name(name): level for name, level in open_levels(*query.entries.values()).items()}
    labels, domain = {}, {}
    for name in (*["time"] * query.shape.has_time, *query.shape.space):
        if name in CURVED and query.shape.is_curvilinear:
            domain[name] = np.arange(like.sizes[CURVED[name]], dtype=float)
            labels[name] = graph.along(domain[name], like.dims.index(CURVED[name]), like.ndim)
            continue
        own = like[name].values
        own = (times.millis_of(own) if name == "time" else (own * MICRO).round()).astype(float)
        own = wrapped(own) if name == "lon" else own
        labels[name] = graph.along(own, like.dims.index(name), like.ndim) if own.ndim else own.reshape((1,) * like.ndim)
        domain[name] = eastward(own.ravel()) if name == "lon" else np.sort(own.ravel())
    for name, level in levels.items():
        labels[level.dimension] = graph.along(np.array(level.values, float), like.dims.index(name), like.ndim)
    return Placed(query, labels, domain, may_move=may_move)


def on_cells_of(job: Lazy[Any], like: xr.DataArray | xr.Dataset) -> xr.DataArray | xr.Dataset | None:
    """Values that only a job can give, such as a match, under the labels of others on the same stored cells."""
    query, sources = job._query, plans.sources_of(*nodes_in(like))
    grid = {*["time"] * query.shape.has_time, *query.shape.space}
    if query.shape.is_curvilinear or not (sources and grid <= {*like.coords} and all(like[name].size for name in grid)):
        return None
    pinned = job._catalog if job._catalog.snapshot else replace(job._catalog, snapshot=_newest(job._catalog, query))
    levels = views.level_coordinates(job._catalog, query)
    coords: dict[Hashable, Any] = {name: like[name].variable for name in like.coords if name in grid}
    variables = {}
    for name, entry in query.entries.items():
        own = replace(query, entries={name: entry})
        array = QueryArray(job._catalog, own)
        coords |= {each: levels[each] for each in own.levels()}
        labels = {each: value for each, value in coords.items() if each in grid or each in own.levels()}
        blank = xr.DataArray(
            np.broadcast_to(np.nan, [labels[each].size for each in own.dimensions()]), labels, own.dimensions()
        )
        placed = _placed(own, blank, any(each.placed and each.placed.may_move for each in sources))
        source = Source(blank.shape, blank.dtype, pinned, placed, sources[0].name, job._catalog.snapshot is not None)
        values = Deferred(graph.whole(source))
        is_test = logic.is_boolean(entry)
        variables[name] = xr.DataArray(
            values.astype(bool) if is_test else values, labels, blank.dims, name, array.attrs
        )
    return next(iter(variables.values())) if isinstance(job, QueryArray) else xr.Dataset(variables)


def _newest(catalog: Catalog, query: Query) -> str:
    assert isinstance(query.frame, Cells) and isinstance(query.frame.source, Stored)
    (coverage := PinnedCoverage(catalog)).described(query.frame.source)
    return str(coverage.catalog.snapshot)


def may_move(value: xr.DataArray | xr.Dataset) -> bool:
    """Whether its steps are means or sums that are stamped at their end."""
    return "time" in value.dims and any(
        each.placed and each.placed.may_move for each in plans.sources_of(*nodes_in(value))
    )


def with_jobs_selection(parent: Any, labels: dict[Hashable, Any], job: Lazy[Any]) -> tuple[Any, dict[Hashable, Any]]:
    """Takes those slices that mean more to a job than to xarray, and gives the other labels.

    Latitudes come in either order, longitudes run eastward modulo 360, and a step that is stamped at its end lies in
    its period.
    """
    rest, own = dict(labels), None
    for name in {"time", *MAP} & {*labels} & {*parent.dims} & {*job.dims}:
        if name == "time" and not may_move(parent):
            continue
        own = own or job.coords
        if name not in own:
            continue
        had, wanted = (
            times.millis_of(each[name]) if name == "time" else (each[name].values * MICRO).round()
            for each in (parent, own)
        )
        inside = np.isin(wrapped(had), wrapped(wanted)) if name == "lon" else np.isin(had, wanted)
        if isinstance(label := rest.pop(name), slice) and name == "lon" and len(wanted):
            if parent[name].sel({name: label}).size != inside.sum():
                west = wanted[0] if label.start is None else round(float(label.start) * MICRO)
                parent = parent.assign_coords(lon=parent.lon.copy(data=(west + (had - west) % (360 * MICRO)) / MICRO))
                parent = parent.isel(lon=np.flatnonzero(inside)).sortby("lon")
                continue
        parent = parent.isel({name: np.flatnonzero(inside)})
    return parent, rest
