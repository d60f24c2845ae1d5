"""The ways to run a graph."""

from collections.abc import Hashable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from trixel.catalog import Catalog
from trixel.errors import Refused
from trixel.jobs import Submission, as_in_numpy, warn
from trixel.labelled.crossing import OneJob, UnlabelledError, in_jobs_terms
from trixel.labelled.in_xarray import fit_for_files
from trixel.labelled.methods import node_of
from trixel.labelled.sources import nodes_in
from trixel.lazy import evaluation, graph, plans
from trixel.lazy.duck import Deferred
from trixel.lazy.evaluation import Run
from trixel.lazy.graph import Node, Opaque, Reduced, Step, Values, View
from trixel.lazy.places import GRID, Source, reads_cells
from trixel.query.compiler import named_entries


def computed(plain: Any, max_bytes: int) -> Any:
    token = evaluation.run.set(run := Run(max_bytes))
    try:
        result = plain.compute()
    finally:
        evaluation.run.reset(token)
    if (
        not any(each.size for each in _views_of_cells(plain))
        and any(_views_of_cells(plain))
        and all(plain.sizes.values())
    ):
        warn(["The job scanned no cell, since the selection has none."])
    shared = {
        name: each
        for name, each in next(iter(run.attributes), {}).items()
        if all(other.get(name) == each for other in run.attributes)
    }
    return fit_for_files(result).assign_attrs(
        {name: shared[name] for name in ("job", "job_id", "snapshot", "snapshot_id") if name in shared}
    )


def _views_of_cells(plain: Any) -> list[View]:
    return [each for each in graph.walk(*nodes_in(plain)) if isinstance(each, View) and isinstance(each.source, Source)]


def resting_on_nothing(result: Any, operands: Sequence[Node]) -> Any:
    """numpy reduces an empty selection at once. The result stays lazy all the same, since steps may yet come."""
    if not (operands and isinstance(result, xr.DataArray | xr.Dataset)) or any(each.size for each in operands):
        return result

    def lazy(x: Any) -> Any:
        if isinstance(x.data, Deferred):
            return x.data
        return Deferred(Opaque(x.shape, x.dtype, tuple(operands), partial(_itself, x.values)))

    is_whole = isinstance(result, xr.Dataset)
    return result.copy(data={name: lazy(each) for name, each in result.items()} if is_whole else lazy(result))


def _itself(values: Values, *_: Values) -> Values:
    return values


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


def submission(plain: Any) -> Submission:
    """Its result in memory has the values' own labels."""
    one = OneJob(plain)
    try:
        return _labelled(one, plain)
    except UnlabelledError as refusal:
        return one.unlabelled(refusal)


def opened(plain: Any) -> xr.Dataset:
    """All its parts are of one version. A reduction's are its job's chunks, if that has its labels."""
    whole: xr.Dataset = plain if isinstance(plain, xr.Dataset) else plain.to_dataset(name=plain.name or "value")
    if not (catalog := plans.catalog_of(*(nodes := nodes_in(whole)))):
        return whole
    # What `compute` would finish on this machine is small, and must round alike.
    jobs = plans.Plan(nodes).jobs
    if all(isinstance(each, View) and each.source in jobs for each in nodes) or (
        not any(map(reads_cells, nodes)) and jobs.keys() >= {*nodes}
    ):
        try:
            return _labelled(OneJob(plain), plain).open()
        except Refused as error:
            if error.code not in ("BAD_JOB", "LIMIT_EXCEEDED"):
                raise
    done: dict[Node, Node] = {}
    pinned = {key: Deferred(_at(node_of(each), replace(catalog, is_view=True), done)) for key, each in whole.items()}
    return whole.copy(data=pinned).assign_attrs(snapshot=catalog.version)


def _at(node: Node, view: Catalog, done: dict[Node, Node]) -> Node:
    if node not in done:
        changes: dict[str, Any] = {"catalog": view} if isinstance(node, Source) else {}
        if isinstance(node, View):
            changes["source"] = _at(node.source, view, done)
        if isinstance(node, Step):
            changes["arguments"] = tuple(_at(each, view, done) for each in node.arguments)
        if isinstance(node, Reduced):
            changes["keys"] = tuple(key._replace(codes=_at(key.codes, view, done)) for key in node.keys)
        done[node] = replace(node, **changes)
    return done[node]


def _labelled(one: OneJob, plain: Any) -> Submission:
    job = one.reduced()

    def finish(result: xr.Dataset) -> xr.Dataset:
        found = {}
        for (name, array), own in zip(one.arrays.items(), named_entries(job._query), strict=True):
            picks = {dim: _places(result, array, dim) for dim in result[own].dims}
            values = result[own].variable.isel(picks).transpose(*array.dims)
            is_whole = array.dtype.kind in "biu" and isinstance(values._data, np.ndarray)
            values = values.fillna(0).astype(array.dtype) if is_whole else values
            found[name] = xr.DataArray(xr.Variable(array.dims, values._data, array.attrs), array.coords)
        return xr.Dataset(found, attrs=(plain.attrs if isinstance(plain, xr.Dataset) else {}) | result.attrs)

    return as_in_numpy(job._catalog, job._query, finish=finish)


def _places(result: xr.Dataset, array: xr.DataArray, dim: Hashable) -> Any:
    """Of the array's labels, in its job's result."""
    if dim not in array.dims:
        # It is another variable's.
        return 0
    if dim not in result.indexes:
        return slice(None)
    if dim not in GRID and array.sizes[dim] == result.sizes[dim]:
        return slice(None)
    own, wanted = (pd.Index(np.asarray(in_jobs_terms(each, str(dim)))) for each in (result, array))
    places = own.get_indexer(wanted)
    assert (places >= 0).all(), f"The job's result lacks a label of {dim!r}."
    return slice(None) if np.array_equal(places, np.arange(len(own))) else places
