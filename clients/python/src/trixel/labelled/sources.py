"""Makes plain xarray objects, with lazy values, of stored datasets and of queries."""

from dataclasses import dataclass
from functools import cache, cached_property, partial
from typing import Any

import numpy as np
import xarray as xr

from trixel import cells, saves, times
from trixel.api import views
from trixel.api.arrays import Lazy, QueryDataset
from trixel.catalog import Catalog, Description, PinnedCoverage
from trixel.cells.axes import microdegrees, noted
from trixel.lazy import graph
from trixel.lazy.clocks import END_STAMPS, Clock
from trixel.lazy.duck import Deferred
from trixel.lazy.graph import Index, Node, Values
from trixel.lazy.places import CURVED, Placed, Source, eastward, wrapped
from trixel.query.area import MICRO
from trixel.query.expression import open_levels
from trixel.query.frames import CYCLES, MAP, public_name
from trixel.query.model import Query
from trixel.v1.model_pb2 import DatasetMetadataProto


def nodes_in(value: Any) -> list[Node]:
    variables = value.variables.values() if isinstance(value, xr.Dataset) else [value.variable]
    return [each._data.node for each in variables if isinstance(each._data, Deferred)]


def stored(catalog: Catalog, name: str) -> tuple[xr.Dataset | None, QueryDataset]:
    """It has no xarray form unless it is a grid with cells, all of which have a position."""
    pinned, description = catalog.pinned_at(name)
    job = QueryDataset(catalog, saves.as_variables(pinned, description))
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
    if {*plain.data_vars} != {*job} or {*plain.dims} != dimensions_of(job):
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
            partial(opened.fetch, key),
            opened.at,
            views.described(own.attrs),
            opened.steps if description.shape.has_time else None,
            Clock.of(description, [key]),
            description.may_overlap(key),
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


def axes_noted(x: xr.DataArray | xr.Dataset) -> DatasetMetadataProto | None:
    """For a save, which is to have these labels, and not its source's."""
    axes = {name: x[name].values for name in MAP if name in x.indexes and x[name].dtype.kind in "iuf"}
    return noted(axes, axes.get("lon", np.zeros(0))) if axes else None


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


def dimensions_of(job: Lazy[Any]) -> set[str]:
    """By xarray's names."""
    return {CURVED.get(name, name) if job._query.shape.is_curvilinear else name for name in job.dims}
