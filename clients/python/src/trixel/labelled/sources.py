"""Makes plain xarray objects, with lazy values, of stored datasets and of queries."""

from collections.abc import Hashable
from dataclasses import dataclass, replace
from functools import cache, cached_property, partial
from typing import Any

import numpy as np
import xarray as xr

from trixel import cells, saves, times
from trixel.api import views
from trixel.api.arrays import Lazy, QueryArray, QueryDataset
from trixel.catalog import Catalog, Description, PinnedCoverage
from trixel.cells.axes import microdegrees
from trixel.labelled import spellings
from trixel.lazy import graph, plans
from trixel.lazy.clocks import END_STAMPS, Clock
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
            opened.steps if description.shape.has_time else None,
            Clock.of(description, [key]),
        )
        variables[key] = xr.Variable(own.dims, Deferred(graph.whole(source)), own.attrs)
    plain = xr.Dataset(
        variables, plain.coords, pinned.describe_again(description.source, wants_coverage=True).attributes()
    )
    if clock := Clock.of(description):
        plain.variables["time"].encoding[END_STAMPS] = clock
    if "time" in plain.dims and len(shown := opened.steps(pinned)) < plain.sizes["time"]:
        plain = plain.isel(time=description.steps().searchsorted(shown))
    return plain, job


class _Opened:
    """A stored grid as it was taken from its store, and as it is at the last snapshot that was asked for."""

    def __init__(self, catalog: Catalog, description: Description, plain: xr.Dataset) -> None:
        self._taken = self._later = _Edition(catalog, description, plain)

    def at(self, catalog: Catalog) -> "_Edition":
        for each in self._taken, self._later:
            if each.catalog.version == catalog.version:
                return each
        description = catalog.describe_again(self._taken.description.source, wants_steps=True)
        self._later = later = _Edition(catalog, description, cells.lazy(catalog, description.name, description))
        return later

    def steps(self, catalog: Catalog) -> Values:
        return self.at(catalog).shown

    def fetch(self, name: str, catalog: Catalog, index: Index) -> Values:
        edition = self.at(catalog)
        if edition.description.shape.has_time:
            index = edition.description.steps().searchsorted(self._taken.description.steps()[index[0]]), *index[1:]
        axes = [f"axis{each}" for each in range(index[0].ndim)] if index else []
        picks = tuple(xr.Variable(axes, each).squeeze() for each in index)
        return np.asarray(edition.plain[name].variable[picks].set_dims(axes))


@dataclass(frozen=True)
class _Edition:
    catalog: Catalog
    description: Description
    plain: xr.Dataset

    @cached_property
    def shown(self) -> Values:
        """Its steps, without the empty periods at either end of a saved result."""
        steps, periods = self.description.steps(), PinnedCoverage(self.catalog).saved_periods(self.description.source)
        return steps[slice(*steps.searchsorted(periods.span))] if periods else steps


def _placed(query: Query, like: xr.DataArray, may_move: bool) -> Placed:
    levels = {public_name(name): level for name, level in open_levels(*query.entries.values()).items()}
    labels, domain = {}, {}
    for name in (*["time"] * query.shape.has_time, *query.shape.space):
        if name in CURVED and query.shape.is_curvilinear:
            domain[name] = np.arange(like.sizes[CURVED[name]], dtype=float)
            labels[name] = graph.along(domain[name], like.dims.index(CURVED[name]), like.ndim)
            continue
        own = like[name].values
        own = (times.millis_of(own) if name == "time" else microdegrees(own)).astype(float)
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
