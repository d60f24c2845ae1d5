"""Makes one job of a graph, with the values' own dimensions and labels."""

from collections.abc import Iterable, Mapping
from dataclasses import replace
from functools import cached_property
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from trixel import times
from trixel.api.arrays import Lazy, QueryArray, QueryDataset
from trixel.catalog import PinnedCoverage
from trixel.cells.axes import microdegrees
from trixel.errors import Refused, bad_job
from trixel.jobs import Submission, as_in_numpy
from trixel.labelled.methods import node_of
from trixel.labelled.sources import nodes_in
from trixel.lazy import evaluation, graph, plans, tables
from trixel.lazy.graph import Node, Reduced, Values, View
from trixel.lazy.lowering import LackingError, Lowering
from trixel.lazy.places import CURVED, GRID, Placed, used, wrapped
from trixel.query.compiler import named_entries
from trixel.query.expression import NULL, Expression, Level, Number, Text, call, rewrite
from trixel.query.frames import CYCLES, MAP, Cells, Classes, Reduction, public_name
from trixel.query.model import Query
from trixel.query.selection import labels_of


class UnlabelledError(Refused):
    pass


def _unlabelled(what: str, remedy: str = "Use compute(), and then to_netcdf or store.ingest.") -> Refused:
    return UnlabelledError("BAD_JOB", f"A job cannot label {what} as these values do. {remedy}")


class OneJob:
    """It holds at any version at which the graph does. `with_places`, a picked time or place stays a dimension."""

    def __init__(self, plain: Any, *, with_places: bool = False) -> None:
        self._plain = plain
        self.arrays = dict(plain.data_vars) if isinstance(plain, xr.Dataset) else {plain.name or "value": plain}
        if not (catalog := plans.catalog_of(*nodes_in(plain))):
            raise bad_job("These values are in memory already, so no job gives them. Use store.ingest to store them.")
        self._catalog = catalog if catalog.is_view else replace(catalog, snapshot=None)
        singles = singles_of(plain, with_places=with_places)
        self._lowering = Lowering(PinnedCoverage(catalog), is_last_resort=True, singles=singles, keeps_slices=True)
        self._nodes = {name: _as_reduced(node_of(each)) for name, each in self.arrays.items()}

    @cached_property
    def placed(self) -> dict[Any, Placed]:
        return self._lowered(self._nodes)

    def _lowered(self, nodes: Mapping[Any, Node]) -> dict[Any, Placed]:
        try:
            return {name: self._lowering.placed(each) for name, each in nodes.items()}
        except LackingError as error:
            message = f"The nodes cannot compute {error.operation} here, so this is not one job. Use compute()."
            raise bad_job(message) from None

    def _query(self, queries: Iterable[Query]) -> Query:
        queries = list(queries)
        if len(frames := {each.frame for each in queries}) != 1:
            raise bad_job("These variables have different cells or groups, so they are not one job. Take each alone.")
        return Query(
            frames.pop(), {str(name): each.entries["value"] for name, each in zip(self.arrays, queries, strict=True)}
        )

    def _job(self, placed: Iterable[Placed]) -> Lazy[Any]:
        query = self._query(map(_under_labels, placed, self.arrays.values()))
        return (QueryDataset if isinstance(self._plain, xr.Dataset) else QueryArray)(self._catalog, query)

    def reduced(self) -> Lazy[Any]:
        """It is refused unless the job's own result can have the values' dimensions and labels."""
        try:
            return self._job(self.placed.values())
        except UnlabelledError:
            # A job that reads its stage may leave out the steps that only lead in, or put its levels in another order.
            parts = {name: graph.each_alone(each) for name, each in self._nodes.items() if isinstance(each, View)}
            if not parts:
                raise
            return self._job((self.placed | self._lowered(parts)).values())

    def on_cells(self, *, may_leave_area: bool) -> Lazy[Any]:
        """For a job to go on from. They are copied into a stage only if they are no formula of any cells."""
        nodes = [node_of(each) for each in self.arrays.values()]
        if len({each.dims for each in self.arrays.values()}) == 1 and nodes[0].size:
            if all(own is not node for own, node in zip(self._nodes.values(), nodes, strict=True)):
                if found := self._lowering.on_cells(nodes, may_leave_area=may_leave_area):
                    try:
                        return self._job(found)
                    except UnlabelledError:
                        pass
        return self.reduced()

    def unlabelled(self, refusal: Refused) -> Submission:
        """Its own result may reach further than the values do, and numbers its classes. So it can be no file."""
        query = self._query(each.query for each in self.placed.values())

        def finish(result: xr.Dataset) -> xr.Dataset:
            found = {}
            for (name, array), own in zip(self.arrays.items(), named_entries(query), strict=True):
                others = query.levels().keys() - self.placed[name].query.levels().keys()
                values = evaluation.at_places(
                    result[own].isel(dict.fromkeys(others, 0), drop=True), self._nodes[name], self.placed[name]
                )
                found[name] = array.copy(data=np.array(np.broadcast_to(values, array.shape)))
            return xr.Dataset(found, attrs=result.attrs)

        return as_in_numpy(self._catalog, query, finish=finish, no_file=refusal)


def _as_reduced(node: Node) -> Node:
    """A part of a reduction is picked from its stage, since its own job would give the rest too."""
    if isinstance(node, View) and isinstance(node.source, Reduced):
        if all(len(np.unique(each)) == n for each, n in zip(node.index, node.source.shape, strict=True)):
            return node
    return graph.each_alone(node)


def singles_of(plain: Any, *, with_places: bool) -> dict[str, float]:
    """A job's label for each dimension of length 1."""
    names = [str(name) for name in plain.indexes if plain.sizes.get(name) == 1]
    names += [name for name in MAP if with_places and name in plain.coords and not plain[name].dims]
    names += ["time"] * (with_places and "time" in plain.coords and not plain["time"].dims)
    return {name: own.item() for name in names if (own := in_jobs_terms(plain, name)) is not None}


def in_jobs_terms(plain: Any, name: str) -> Values | None:
    """Its labels along a dimension, as `Placed` has them. None unless a job can have such."""
    own: Values = plain[name].values.ravel()
    if name == "time":
        return (
            times.millis_of(own).astype(float) if all(isinstance(each, times.DATE_TYPES[1:]) for each in own) else None
        )
    if name in MAP:
        places = microdegrees(own) if own.dtype.kind in "iuf" else None
        return wrapped(places) if name == "lon" and places is not None else places
    for source in plans.sources_of(*nodes_in(plain)):
        if source.placed and (level := source.placed.query.levels().get(name)):
            known = pd.Index(labels_of(level))
            if known.is_unique and ((found := known.get_indexer(pd.Index(own))) >= 0).all():
                return np.asarray(np.array(level.values, float)[found])
    return own.astype(float) if own.dtype.kind in "iuf" else None


def _has_no_index(array: xr.DataArray, dim: str) -> bool:
    """Whether its dataset has none along a dimension, so that no result of it has either."""
    levels = (each.placed.query.levels().get(dim) for each in plans.sources_of(*nodes_in(array)) if each.placed)
    return any(each and each.meaning.index == "none" for each in levels)


def _under_labels(placed: Placed, array: xr.DataArray) -> Query:
    """Its loops and classes take the names of xarray's dimensions, and its classes their labels too."""
    frame, names, along = placed.query.frame, {}, {}
    if "time" in array.dims and "time" not in array.coords:
        raise _unlabelled(
            "time", "A reduction of groups keeps every step, without its date, unless it names 'time' too."
        )
    classes = {each.name: each for each in frame.classes} if isinstance(frame, Reduction) else {}
    for name, labels in placed.labels.items():
        axes = graph.varying(labels)
        dim = along[name] = str(array.dims[axes[0]]) if len(axes) == 1 else public_name(name)
        own = in_jobs_terms(array, dim) if dim in array.coords else None
        if len(axes) > 1 or dim not in array.coords and dim not in array.dims:
            is_same = False
        elif isinstance(frame, Reduction) and (name, dim, frame.time) == ("time", "year", "year"):
            years = [times.date_of(int(each), frame.shape.calendar).year for each in used(labels)]
            frame, classes[dim] = replace(frame, time=None), Classes(dim, Text("year"), "values", tuple(years))
            is_same = np.array_equal(array[dim].values, years)
        elif name in CURVED and placed.is_curved:
            is_same = dim == CURVED[name] and np.array_equal(labels.ravel(), placed.domain[name])
        elif name in placed.domain:
            is_each_once = labels.size == len(used(labels)) == len(placed.domain[name])
            is_same = dim == name and is_each_once and own is not None and np.array_equal(own, labels.ravel())
        elif name in CYCLES:
            is_same = dim == public_name(name) and np.array_equal(array[dim].values.ravel(), labels.ravel())
        elif name in classes:
            own = array[dim].values.ravel()
            if is_same := own.dtype.kind in "iuf" and np.array_equal(classes[name].members, labels.ravel()):
                of = tables.table(own, [[tables.Field(classes[name].of, labels.ravel())]])
                is_member = call(
                    "and", call(">=", classes[name].of, Number(0)), call("<", classes[name].of, Number(len(own)))
                )
                classes[name] = Classes(dim, call("if", is_member, of, NULL), "values", tuple(own.tolist()))
        else:
            level = next(each for each in placed.query.kept() if each.dimension == name)
            is_counted = dim not in array.coords and _has_no_index(array, dim)
            names[name], is_same = (
                dim,
                is_counted or np.array_equal(level.values, array[dim].values if own is None else own),
            )
        if not is_same or (name in classes or name in names) and dim in GRID:
            raise _unlabelled(dim)
    if placed.gaps is not None:
        raise _unlabelled("every cell")
    for dim in (str(each) for each in array.dims if each not in along.values()):
        if dim in GRID or array.sizes[dim] != 1 or array[dim].dtype.kind not in "iuf" or isinstance(frame, Cells):
            raise _unlabelled(dim)
        classes[dim] = Classes(dim, Number(label := float(array[dim].item())), "values", (label,))

    def renamed(node: Expression) -> Expression:
        return replace(node, dimension=names.get(node.dimension, node.dimension)) if isinstance(node, Level) else node

    if isinstance(frame, Reduction):
        frame = replace(frame, classes=tuple(replace(each, of=rewrite(each.of, renamed)) for each in classes.values()))
    return Query(frame, {"value": rewrite(placed.query.entries["value"], renamed)})
