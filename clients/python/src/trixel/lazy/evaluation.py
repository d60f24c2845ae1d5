"""Computes a graph: on the nodes as far as they can, and the rest with numpy, all at one snapshot."""

import json
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import xarray as xr

from trixel import times
from trixel.catalog import Catalog, PinnedCoverage, one_version
from trixel.errors import Refused
from trixel.jobs import MAX_BYTES, as_in_numpy
from trixel.lazy import graph, in_numpy
from trixel.lazy.graph import Index, Node, Reduced, Values, View
from trixel.lazy.lowering import Lowering
from trixel.lazy.places import CURVED, Placed, Source, positions_in, reads_cells, wrapped
from trixel.lazy.plans import Plan, sources_of
from trixel.query.area import MICRO
from trixel.query.expression import walk
from trixel.query.frames import CYCLES, Join, Reduction, Variable, public_name
from trixel.query.model import Query

# The nodes say so of running totals and overlapping sums. Adding those up here would be no better.
_OF_TOTALS = "counts the same amount many times"


@dataclass
class Run:
    """What one `compute` allows, and the attributes of the results that it has had."""

    max_bytes: int = MAX_BYTES
    attributes: list[dict[str, Any]] = field(default_factory=list)


run: ContextVar[Run | None] = ContextVar("run", default=None)
# It is told the roots, what the nodes were lacking, the snapshot and the values, whenever some have been computed.
on_read: ContextVar[Callable[[Sequence[Node], str | None, Catalog, list[Values]], None] | None] = ContextVar(
    "on_read", default=None
)


@one_version()
def computed(roots: Sequence[Node], lacking: str | None = None) -> list[Values]:
    current, refused = run.get() or Run(), frozenset[Node]()
    if (needed := sum(each.size * each.dtype.itemsize for each in roots)) > current.max_bytes and not (
        lacking and any(map(reads_cells, roots))
    ):
        message = f"The result would take {needed:,} bytes, and max_bytes is {current.max_bytes:,}."
        raise Refused("LIMIT_EXCEEDED", f"{message} Select or reduce further, or give compute a larger max_bytes.")
    known: dict[Node, Values] = {}
    cause = ""
    while True:
        plan = Plan(roots, lacking, refused)
        if refusal := plan.refusal():
            raise Refused("LIMIT_EXCEEDED", refusal + cause)
        try:
            for query, nodes in plan.batches():
                if not known.keys() >= {*nodes}:
                    assert plan.catalog
                    known |= _results(plan.catalog, query, {each: plan.jobs[each] for each in nodes}, current)
            break
        except Refused as error:
            if error.code not in ("BAD_JOB", "LIMIT_EXCEEDED") or _OF_TOTALS in error.message:
                raise
            refused, cause = refused | {*nodes}, f" Its job was refused: {error.message}"
    for fetch in plan.fetches():
        assert plan.catalog
        values = _cells(plan.catalog, fetch.source, fetch.places, current)
        for view in fetch.views:
            index = (
                own.ravel().searchsorted(each).clip(max=own.size - 1)
                for own, each in zip(fetch.places, view.index, strict=True)
            )
            known[view] = in_numpy.picked(values, tuple(index), len(view.shape)) if fetch.is_block else values
    if plan.catalog and not current.attributes:
        current.attributes.append({"snapshot": plan.catalog.version})
    found = in_numpy.values_of(roots, known)
    if plan.catalog and (tell := on_read.get()):
        tell(roots, lacking, plan.catalog, found)
    return found


def _cells(catalog: Catalog, source: Source, index: Index, current: Run) -> Values:
    if source.fetch:
        return source.fetch(catalog, index)
    shape = tuple(each.size for each in index)
    part = graph.each_alone(View(shape, source.dtype, source, index))
    placed = Lowering(PinnedCoverage(catalog)).placed(part)
    query = Query(placed.query.frame, {"value0": placed.query.entries["value"]})
    return np.broadcast_to(_results(catalog, query, {part: placed}, current)[part], shape)


def _results(catalog: Catalog, query: Query, nodes: dict[Node, Placed], current: Run) -> dict[Node, Values]:
    limit, shows_id = max(current.max_bytes, MAX_BYTES), current is run.get()
    # A shift has no partner at one end, say, which is no cause for a warning.
    warns = not _matches_in(query).isdisjoint(
        each for source in sources_of(*nodes) if source.placed for each in _matches_in(source.placed.query)
    )
    result = as_in_numpy(catalog, query, finish=lambda result: result).compute(limit, warns=warns, shows_id=shows_id)
    current.attributes.append(result.attrs)
    return {node: at_places(result[f"value{n}"], node, placed) for n, (node, placed) in enumerate(nodes.items())}


def _matches_in(query: Query) -> set[Join]:
    classes = query.frame.classes if isinstance(query.frame, Reduction) else ()
    nodes = walk(*query.entries.values(), *(each.of for each in classes))
    return {each.join for each in nodes if isinstance(each, Variable) and each.join}


def at_places(result: xr.DataArray, node: Node, placed: Placed) -> Values:
    """A job's values, as the node's. It fails if one is absent, so that the two cannot differ on labels in silence."""
    index, labels = [], {public_name(name): each for name, each in placed.labels.items()}
    if placed.is_curved:
        numbers = {name: (each, np.arange(result.sizes[each]) / MICRO) for name, each in CURVED.items()}
        result = (
            result.reset_coords(drop=True)
            .assign_coords(numbers)
            .swap_dims({each: name for name, each in CURVED.items()})
        )
    levels = placed.query.levels()
    for name in map(str, result.dims):
        # The result has a level's labels, which may be text or dates, in the order of its numbers.
        level = levels.get(name)
        own = np.array(level.values) if level and level.dimension not in CYCLES else result[name].values
        assert len(own) == result.sizes[name], name
        own = times.millis_of(own) if name == "time" else (own * MICRO).round() if name in ("lat", "lon") else own
        wanted = labels.pop(name, np.asarray(own[:1], float).reshape((1,) * len(node.shape)))
        found = positions_in(wrapped(own) if name == "lon" else own.astype(float), wanted)
        if (np.isnan(found) & ~np.isnan(wanted)).any():
            raise AssertionError(f"The job's result lacks a label of '{name}': {json.dumps(result.attrs)}")
        index.append(np.nan_to_num(found).astype(np.intp))
    assert not labels, labels
    values = in_numpy.picked(result.values, tuple(index), len(node.shape))
    values = values if placed.gaps is None else np.where(placed.gaps, placed.fill, values)
    if isinstance(node, Reduced) and node.function.startswith("arg") and not node.options and np.isnan(values).any():
        raise ValueError("All-NaN slice encountered")
    return values.astype(node.dtype, copy=False) if node.dtype.kind == "f" else np.nan_to_num(values).astype(node.dtype)
