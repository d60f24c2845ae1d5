"""Puts values that only a job can give, such as a match, under the labels of an array."""

from collections.abc import Hashable, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import xarray as xr

from trixel.api import views
from trixel.api.arrays import Lazy, QueryArray
from trixel.errors import Refused
from trixel.labelled import running
from trixel.labelled.sources import nodes_in
from trixel.lazy import graph, plans
from trixel.lazy.duck import Deferred
from trixel.lazy.graph import Cellwise, Node, View
from trixel.lazy.places import GRID, Placed, Source
from trixel.query import joining, logic
from trixel.query.frames import public_name


def cells_of(x: Any) -> Placed | None:
    """Cells of a rectilinear grid that have every time and place that it has, and no further axis.

    A match needs only positions. So stored cells will do, whatever was worked out from them, and a stage is the last resort.
    """
    labels = {name: running.in_jobs_terms(x, name) for name in GRID if name in x.coords}

    def has_them(placed: Placed) -> bool:
        is_alike = not placed.is_curved and placed.domain.keys() == labels.keys()
        return is_alike and all(own is not None and np.isin(own, placed.domain[name]).all() for name, own in labels.items())

    if not (sources := plans.sources_of(*nodes_in(x))) or not all(x[name].size for name in labels):
        return None
    for each in sources:
        # The start of a period may be the stamp of a mean that ends there.
        if each.placed and has_them(each.placed) and not (each.placed.may_move and _has_groups(x)):
            return each.placed
    try:
        return next(filter(has_them, running.OneJob(x, with_places=True).placed.values()), None)
    except Refused as error:
        if type(error) is not Refused:
            raise
        return None


def _has_groups(x: Any) -> bool:
    return any(isinstance(each, graph.Reduced) and each.keys for each in graph.walk(*nodes_in(x)))


def driver(x: Any, cells: Placed) -> QueryArray:
    catalog = plans.sources_of(*nodes_in(x))[0].catalog
    return QueryArray(catalog if catalog.is_view else replace(catalog, snapshot=None), cells.query.on_cells()[1])


def under_labels(job: Lazy[Any], like: Any, cells: Placed, premises: Sequence[Node]) -> xr.DataArray | xr.Dataset:
    """The job's formulas on these cells. They hold at any version at which the `premises` do."""
    query = replace(job._query, frame=cells.query.on_cells()[0])
    origin, levels = plans.sources_of(*nodes_in(like))[0], views.level_coordinates(job._catalog, query)
    places = {name: like[name].variable for name in cells.domain}
    along = {dim for each in places.values() for dim in each.dims}
    kept = {name: each.variable for name, each in like.coords.items() if {*each.dims} <= along}
    variables = {}
    for name, entry in query.entries.items():
        own = replace(query, entries={name: entry})
        numbers = {key: xr.Variable([key], _numbers(level, levels[key])) for key, level in own.levels().items()}
        labels = {key: each.copy(data=_in_shape(like, key)) for key, each in places.items()}
        sizes = {dim: like.sizes[dim] for dim in like.dims if dim in along and dim == "time"}
        sizes |= {key: each.size for key, each in numbers.items()} | {d: like.sizes[d] for d in like.dims if d in along}
        labels |= {own.levels()[key].dimension: each for key, each in numbers.items()}
        compact = {key: each.set_dims([*sizes]).transpose(*sizes).values for key, each in labels.items()}
        source = Source(
            tuple(sizes.values()),
            np.dtype(float),
            origin.catalog,
            cells._replace(query=own, labels=compact, gaps=None),
            origin.name,
            check=_Premises(premises),
        )
        values = Deferred(graph.whole(source))
        coords: dict[Hashable, Any] = kept | {key: levels[key] for key in numbers}
        variables[name] = xr.DataArray(
            values.astype(bool) if logic.is_boolean(entry) else values,
            coords,
            [*sizes],
            name,
            QueryArray(job._catalog, own).attrs,
        )
    return next(iter(variables.values())) if isinstance(job, QueryArray) else xr.Dataset(variables)
