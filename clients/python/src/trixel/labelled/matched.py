"""Puts values that only a job can give, such as a match, under the labels of an array."""

from collections.abc import Hashable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
import xarray as xr

from trixel.api import views
from trixel.api.arrays import Lazy, QueryArray
from trixel.catalog import Catalog, PinnedCoverage
from trixel.labelled.crossing import in_jobs_terms, singles_of
from trixel.labelled.sources import nodes_in
from trixel.lazy import graph, plans
from trixel.lazy.duck import Deferred
from trixel.lazy.graph import Cellwise, Node, Reduced, View
from trixel.lazy.lowering import LackingError, Lowering
from trixel.lazy.places import GRID, Placed, Source
from trixel.query import as_in_xarray, joining, logic
from trixel.query.expression import walk
from trixel.query.frames import MAP, Variable


def cells_of(x: Any) -> Placed | None:
    """Cells of a rectilinear grid that have every time and place that it has, and no further axis.

    A match needs only positions. So stored cells will do, whatever was worked out from them.
    """
    labels = {name: in_jobs_terms(x, name) for name in GRID if name in x.coords}

    def has_them(placed: Placed) -> bool:
        is_alike = not placed.is_curved and placed.domain.keys() == labels.keys()
        return is_alike and all(
            own is not None and np.isin(own, placed.domain[name]).all() for name, own in labels.items()
        )

    if not (sources := plans.sources_of(*nodes_in(x))) or not all(x[name].size for name in labels):
        return None
    for each in sources:
        # The start of a period may be the stamp of a mean that ends there.
        if each.placed and has_them(each.placed) and not (each.placed.may_move and _has_groups(x)):
            return each.placed
    lowering = Lowering(PinnedCoverage(catalog_of(x)), singles=singles_of(x, with_places=True))
    # Any stage behind it will do, and a map needs only one step of its grid.
    nodes = [each for each in graph.walk(*nodes_in(x)) if isinstance(each, Reduced)]
    for node in (*nodes, *(_map_of(each) for each in sources if each.placed and "time" not in labels)):
        with suppress(LackingError):
            if has_them(found := lowering.placed(node)):
                return found
    return None


def cells_for(x: Any, partner: Lazy[Any]) -> Placed | None:
    """A partner without time needs none, such as that of periods which are labelled by their ends."""
    return cells_of(x) or (None if partner._query.shape.has_time else cells_of(x.drop_vars("time", errors="ignore")))


def _map_of(source: Source) -> Node:
    assert source.placed
    kept = {axis for name in MAP for axis in graph.varying(source.placed.labels.get(name, np.zeros(())))}
    first: Node = graph.whole(source)
    for axis in (others := [each for each in range(len(source.shape)) if each not in kept]):
        first = graph.take_along(first, [0], axis)
    return graph.reduced("count", [first], others, int)


def _has_groups(x: Any) -> bool:
    return any(isinstance(each, Reduced) and each.keys for each in graph.walk(*nodes_in(x)))


def catalog_of(x: Any) -> Catalog:
    """That of the store which it was taken from."""
    catalog = plans.sources_of(*nodes_in(x))[0].catalog
    return catalog if catalog.is_view else replace(catalog, snapshot=None)


def under_labels(job: Lazy[Any], like: Any, cells: Placed, premises: Sequence[Node]) -> xr.DataArray | xr.Dataset:
    """The job's formulas on these cells. They hold at any version at which the `premises` do."""
    query = replace(job._query, frame=cells.query.on_cells()[0])
    origin, levels = plans.sources_of(*nodes_in(like))[0], views.level_coordinates(job._catalog, query)
    occurring = as_in_xarray.levels_of(query, job._coverage())
    places = {name: like[name].variable for name in cells.domain}
    along = {dim for each in places.values() for dim in each.dims}
    steps = {"time": like["time"].variable} if "time" in like.indexes and "time" not in along else {}
    kept = {name: each.variable for name, each in like.coords.items() if {*each.dims} <= along}
    # A save replaces all that lies between the ends of the driver's slices.
    read = graph.walk(*nodes_in(like), into=lambda each: isinstance(each, Cellwise))
    slices = frozenset(each for step in read if isinstance(step, View) for each in step.slices)
    variables = {}
    for name, entry in query.entries.items():
        own = replace(query, entries={name: entry})
        numbers = {key: xr.Variable([key], np.array(occurring[key].values, float)) for key in own.levels()}
        labels = {
            key: xr.Variable(each.dims, np.asarray(in_jobs_terms(like, key)).reshape(each.shape))
            for key, each in places.items()
        }
        sizes = {dim: like.sizes[dim] for dim in like.dims if dim in along and dim == "time"}
        sizes |= {key: each.size for key, each in numbers.items()} | {d: like.sizes[d] for d in like.dims if d in along}
        labels |= {own.levels()[key].dimension: each for key, each in numbers.items()}
        compact = {key: each.set_dims([*sizes]).transpose(*sizes).values for key, each in labels.items()}
        source = Source(
            tuple(sizes.values()),
            np.dtype(float),
            origin.catalog,
            cells._replace(query=own, labels=compact, gaps=None, slices=slices),
            origin.name,
            check=partial(_check, tuple(premises)),
        )
        values = Deferred(graph.whole(source))
        coords: dict[Hashable, Any] = kept | {
            key: levels[key] for key in numbers if occurring[key].meaning.index != "none"
        }
        variables[name] = xr.DataArray(
            values.astype(bool) if logic.is_boolean(entry) else values,
            coords,
            [*sizes],
            name,
            QueryArray(job._catalog, own).attrs,
        )
    found = next(iter(variables.values())) if isinstance(job, QueryArray) else xr.Dataset(variables)
    return found.expand_dims(time=like.sizes["time"]).assign_coords(steps) if steps else found


def _check(premises: Sequence[Node], catalog: Catalog) -> None:
    plans.check(catalog, *premises)


def partners(node: Node) -> View | None:
    """The match that all its values come from, if they are not reduced. Those that only mask them do not count."""
    steps, found = [node], set()
    while steps:
        match step := steps.pop():
            case Cellwise(function=np.where):
                steps += step.arguments[1:]
            case Cellwise():
                steps += step.arguments
            case View(source=Source(placed=Placed())):
                found.add(step)
            case _ if not isinstance(step, graph.Local):
                return None
    joins = {partner and partner.join for each in found for partner in [_partner(each)]}
    return found.pop() if len(joins) == 1 and None not in joins else None


def _partner(view: View) -> Variable | None:
    assert isinstance(view.source, Source) and view.source.placed
    (entry,) = view.source.placed.query.entries.values()
    return next((each for each in walk(entry) if isinstance(each, Variable) and each.join), None)


def has_own(x: Any, name: str) -> bool:
    """Whether it is a match whose partner has that coordinate."""
    found = [partners(each) for each in nodes_in(x)]
    own = [joining.partner_of(each.source.placed.query, name) if each else None for each in found]  # type: ignore[attr-defined]
    return bool(own) and None not in own and len({each and each.join for each in own}) == 1


def partners_own(x: Any, name: str) -> xr.DataArray:
    """The `lat` or `lon` of each value's partner, or its time in days."""
    array = x if isinstance(x, xr.DataArray) else x[next(iter(x))]
    view = partners(nodes_in(array)[0])
    assert view and isinstance(source := view.source, Source) and source.placed
    query = getattr(QueryArray(catalog_of(x), source.placed.query), name)._query
    levels = {level.dimension: public for public, level in source.placed.query.levels().items()}
    labels = {key: each for key, each in source.placed.labels.items() if key not in levels}
    own = replace(source, placed=source.placed._replace(query=query, labels=labels))
    values = xr.DataArray(Deferred(replace(view, source=own)), array.coords, array.dims, "value")
    return values.isel(dict.fromkeys({*levels.values()} & {*array.dims}, 0), drop=True)
