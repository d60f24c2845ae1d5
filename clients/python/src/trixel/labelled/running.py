"""The ways to run values that have a graph, and no spelling of a job's own."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from trixel import times
from trixel.api.arrays import Lazy, QueryArray, QueryDataset
from trixel.catalog import PinnedCoverage
from trixel.cells.axes import microdegrees
from trixel.errors import Refused, bad_job
from trixel.jobs import Submission
from trixel.labelled.methods import node_of
from trixel.labelled.sources import nodes_in
from trixel.lazy import evaluation, graph, plans, tables
from trixel.lazy.evaluation import Run
from trixel.lazy.graph import Node, Reduced, Values, View
from trixel.lazy.lowering import LackingError, Lowering
from trixel.lazy.places import CURVED, GRID, Placed, used, wrapped
from trixel.query.compiler import named_entries
from trixel.query.expression import NULL, Expression, Level, Number, Text, call, rewrite
from trixel.query.frames import CYCLES, MAP, Classes, Reduction, public_name
from trixel.query.model import Query
from trixel.query.selection import labels_of


def computed(plain: Any, max_bytes: int) -> Any:
    token = evaluation.run.set(run := Run(max_bytes))
    try:
        result = plain.compute()
    finally:
        evaluation.run.reset(token)
    shared = {
        name: each
        for name, each in next(iter(run.attributes), {}).items()
        if all(other.get(name) == each for other in run.attributes)
    }
    return result.assign_attrs(
        {name: shared[name] for name in ("job", "job_id", "snapshot", "snapshot_id") if name in shared}
    )


def explained(plain: Any) -> dict[str, Any]:
    """The command's JSON, summed over the jobs, and what is left to this machine."""
    plan = plans.Plan(nodes_in(plain))
    jobs = [Submission(plan.catalog, query) for query, _ in plan.batches() if plan.catalog]
    parts = [each.explain() for each in jobs]
    found: dict[str, Any] = {"snapshot": plan.catalog and plan.catalog.version, "snapshot_id": None} | next(
        iter(parts), {}
    )
    found |= {name: sum(each[name] for each in parts) for name in ("tiles", "cells", "chunks")}
    found["nodes"] = sorted({node for each in parts for node in each["nodes"]})
    found["bytes"] = {name: sum(each["bytes"][name] for each in parts) for name in ("result", "halo", "cross_site")}
    found["refusal"] = plan.refusal() or next((each["refusal"] for each in parts if each["refusal"]), None)
    return found | {
        "on_nodes": [each.job for each in jobs],
        "on_client": {"operations": plan.lacking(), "cell_bytes": plan.cell_bytes()},
    }


class OneJob:
    """The job that gives a graph's values. Its result may reach further than they do, and numbers its classes."""

    def __init__(self, plain: Any) -> None:
        self._plain = plain
        self._arrays = dict(plain.data_vars) if isinstance(plain, xr.Dataset) else {plain.name or "value": plain}
        if not (catalog := plans.catalog_of(*nodes_in(plain))):
            raise bad_job("These values are in memory already, so no job gives them. Use store.ingest to store them.")
        self._catalog = catalog
        lowering = Lowering(PinnedCoverage(catalog), is_last_resort=True, singles=_singles(plain))
        self._nodes = {name: _as_reduced(node_of(each)) for name, each in self._arrays.items()}
        try:
            self._placed = {name: lowering.placed(each) for name, each in self._nodes.items()}
        except LackingError as error:
            message = f"The nodes cannot compute {error.operation} here, so this is not one job. Use compute()."
            raise bad_job(message) from None

    def _query(self, queries: Iterable[Query]) -> Query:
        queries = list(queries)
        if len(frames := {each.frame for each in queries}) != 1:
            raise bad_job("These variables have different cells or groups, so they are not one job. Take each alone.")
        return Query(
            frames.pop(), {str(name): each.entries["value"] for name, each in zip(self._arrays, queries, strict=True)}
        )

    def submission(self) -> Submission:
        """Its result in memory has the values' own labels."""
        query = self._query(each.query for each in self._placed.values())

        def finish(result: xr.Dataset) -> xr.Dataset:
            found = {}
            for (name, array), own in zip(self._arrays.items(), named_entries(query), strict=True):
                values = evaluation.at_places(result[own], self._nodes[name], self._placed[name])
                found[name] = array.copy(data=np.array(np.broadcast_to(values, array.shape)))
            return xr.Dataset(found, attrs=result.attrs)

        return Submission(self._catalog, query, finish=finish)

    def spelled(self) -> Lazy[Any]:
        """It is refused unless the job's own result can have the values' dimensions and labels."""
        query = self._query(_under_labels(self._placed[name], each) for name, each in self._arrays.items())
        is_of_a_view = any(each.is_of_a_view for each in plans.sources_of(*self._nodes.values()))
        kind = QueryDataset if isinstance(self._plain, xr.Dataset) else QueryArray
        return kind(self._catalog if is_of_a_view else replace(self._catalog, snapshot=None), query)


def _as_reduced(node: Node) -> Node:
    return node if isinstance(node, View) and isinstance(node.source, Reduced) else graph.each_alone(node)


def _singles(plain: Any) -> dict[str, float]:
    """A job's label for each dimension of length 1."""
    names = [str(name) for name in plain.indexes if plain.sizes.get(name) == 1]
    return {name: own.item() for name in names if (own := _in_jobs_terms(plain, name)) is not None}


def _in_jobs_terms(plain: Any, name: str) -> Values | None:
    """Its labels along a dimension, as `Placed` has them. None unless a job can have such."""
    own: Values = plain[name].values.ravel()
    if name == "time":
        return (
            times.millis_of(own).astype(float) if all(isinstance(each, times.DATE_TYPES[1:]) for each in own) else None
        )
    if name in MAP:
        degrees: Values | None = microdegrees(own) if own.dtype.kind in "iuf" else None
        return wrapped(degrees) if name == "lon" and degrees is not None else degrees
    for source in plans.sources_of(*nodes_in(plain)):
        if source.placed and (level := source.placed.query.levels().get(name)):
            known = pd.Index(labels_of(level))
            if known.is_unique and ((places := known.get_indexer(pd.Index(own))) >= 0).all():
                return np.asarray(np.array(level.values, float)[places])
    return own.astype(float) if own.dtype.kind in "iuf" else None


def _under_labels(placed: Placed, array: xr.DataArray) -> Query:
    """Its loops and classes take the names of xarray's dimensions, and its classes their labels too."""
    frame, names, along = placed.query.frame, {}, {}
    assert isinstance(frame, Reduction)
    classes = {each.name: each for each in frame.classes}
    for name, labels in placed.labels.items():
        axes = graph.varying(labels)
        dim = along[name] = str(array.dims[axes[0]]) if len(axes) == 1 else public_name(name)
        own = _in_jobs_terms(array, dim) if dim in array.coords else None
        if len(axes) > 1 or dim not in array.coords and dim not in array.dims:
            is_same = False
        elif (name, dim, frame.time) == ("time", "year", "year"):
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
            names[name], is_same = dim, np.array_equal(level.values, array[dim].values if own is None else own)
        if not is_same or (name in classes or name in names) and dim in GRID:
            raise _unlabelled(dim)
    if placed.gaps is not None:
        raise _unlabelled("every cell")
    for dim in (str(each) for each in array.dims if each not in along.values()):
        if dim in GRID or array.sizes[dim] > 1 or array[dim].dtype.kind not in "iuf":
            raise _unlabelled(dim)
        classes[dim] = Classes(dim, Number(label := float(array[dim].item())), "values", (label,))

    def renamed(node: Expression) -> Expression:
        return replace(node, dimension=names.get(node.dimension, node.dimension)) if isinstance(node, Level) else node

    frame = replace(frame, classes=tuple(replace(each, of=rewrite(each.of, renamed)) for each in classes.values()))
    return Query(frame, {"value": rewrite(placed.query.entries["value"], renamed)})


def _unlabelled(what: str) -> Refused:
    return bad_job(f"A job cannot label {what} as these values do. Use compute(), and then to_netcdf or store.ingest.")
