"""The ways to run values that have a graph, and no spelling of a job's own."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import Any

import numpy as np
import xarray as xr

from trixel import times
from trixel.api.arrays import Lazy, QueryArray, QueryDataset
from trixel.catalog import PinnedCoverage
from trixel.errors import bad_job
from trixel.jobs import Submission
from trixel.labelled.methods import node_of
from trixel.labelled.sources import nodes_in
from trixel.lazy import evaluation, graph
from trixel.lazy.evaluation import Plan, Run
from trixel.lazy.graph import Node, Reduced, View
from trixel.lazy.lowering import LackingError, Lowering
from trixel.lazy.places import Placed, Source, wrapped
from trixel.query.area import MICRO
from trixel.query.expression import Expression, Level, rewrite
from trixel.query.frames import CYCLES, Reduction
from trixel.query.model import Query


@contextmanager
def named(operation: str) -> Iterator[None]:
    token = graph.operation.set(graph.operation.get() or operation)
    try:
        yield
    finally:
        graph.operation.reset(token)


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
    plan = Plan(nodes_in(plain))
    jobs = [Submission(plan.catalog, query, is_finished=False) for query, _ in plan.batches() if plan.catalog]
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


def as_job(plain: Any) -> Lazy[Any]:
    """The one job whose result has these very values, dimensions and labels."""
    arrays = dict(plain.data_vars) if isinstance(plain, xr.Dataset) else {plain.name or "value": plain}
    if not (catalog := evaluation.catalog_of(*nodes_in(plain))):
        raise bad_job("These values are in memory already, so no job gives them. Use store.ingest to store them.")
    lowering, queries = Lowering(PinnedCoverage(catalog)), {}
    for name, array in arrays.items():
        try:
            queries[str(name)] = _under_labels(lowering.placed(_as_reduced(node_of(array))), array)
        except LackingError as error:
            raise bad_job(
                f"The nodes cannot compute {error.operation} here, so this is not one job. Use compute()."
            ) from None
    if len(frames := {each.frame for each in queries.values()}) != 1:
        raise bad_job("These variables have different cells or groups, so they are not one job. Take each alone.")
    is_of_a_view = any(each.is_of_a_view for each in evaluation.sources_of(*nodes_in(plain)))
    query = Query(frames.pop(), {name: each.entries["value"] for name, each in queries.items()})
    kind = QueryDataset if isinstance(plain, xr.Dataset) else QueryArray
    return kind(catalog if is_of_a_view else replace(catalog, snapshot=None), query)


def _as_reduced(node: Node) -> Node:
    is_stored = isinstance(node, View) and isinstance(node.source, Source)
    return Reduced(node.shape, node.dtype, (node,), "max", (), (), {}) if is_stored else node


def _under_labels(placed: Placed, array: xr.DataArray) -> Query:
    """Its loops and classes take the names of xarray's dimensions."""
    frame, names = placed.query.frame, {}
    assert isinstance(frame, Reduction)
    for name, labels in placed.labels.items():
        axes = graph.varying(labels)
        own = array[array.dims[axes[0]]] if len(axes) == 1 else None
        if name in placed.domain:
            found = (
                own is not None
                and own.name == name
                and (times.millis_of(own) if name == "time" else (own.values * MICRO).round())
            )
            is_same = np.array_equal(wrapped(found) if name == "lon" else found, labels.ravel()) and labels.size == len(
                placed.domain[name]
            )
        elif name in CYCLES:
            is_same = own is not None and own.name == CYCLES[name].name and np.array_equal(own, labels.ravel())
        else:
            level = next(each for each in frame.levels(placed.query.kept()) if each.dimension == name)
            is_same = own is not None and np.array_equal(level.values, labels.ravel())
            names[name] = str(own.name) if own is not None else name
        if not is_same:
            what = name if own is None else own.name
            raise bad_job(
                f"A job cannot label '{what}' as these values do. Use compute(), and store.ingest to keep the result."
            )

    def renamed(node: Expression) -> Expression:
        return replace(node, dimension=names.get(node.dimension, node.dimension)) if isinstance(node, Level) else node

    classes = tuple(
        replace(each, name=names.get(each.name, each.name), of=rewrite(each.of, renamed)) for each in frame.classes
    )
    return Query(replace(frame, classes=classes), {"value": rewrite(placed.query.entries["value"], renamed)})
