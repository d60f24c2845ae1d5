"""Computes a graph: on the nodes as far as they can, and the rest with numpy, all at one snapshot."""

import json
import math
import warnings
from collections.abc import Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from trixel import times
from trixel.catalog import Catalog, PinnedCoverage
from trixel.errors import CoverageWarning, Refused, bad_job
from trixel.jobs import MAX_BYTES, Submission
from trixel.lazy import graph, in_numpy
from trixel.lazy.graph import Cellwise, Index, Node, Reduced, Scanned, Values, View
from trixel.lazy.lowering import LackingError, Lowering
from trixel.lazy.places import Placed, Source, positions_in, wrapped
from trixel.query.area import MICRO
from trixel.query.expression import Running, all_levels, walk
from trixel.query.frames import public_name
from trixel.query.model import Query

# Reduced values up to this many are finished here, which is quicker than a stage.
_FEW = 2**20


@dataclass
class Run:
    """What one `compute` allows, and the attributes of the results that it has had."""

    max_bytes: int = MAX_BYTES
    attributes: list[dict[str, Any]] = field(default_factory=list)


run: ContextVar[Run | None] = ContextVar("run", default=None)


def sources_of(*roots: Node) -> list[Source]:
    return [each for each in graph.walk(*roots) if isinstance(each, Source)]


def origin_of(node: Node) -> str:
    names = dict.fromkeys(each.name for each in sources_of(node))
    own = node.source.description if isinstance(node, View) and isinstance(node.source, Source) else ""
    text = f" of {', '.join(names)}" * bool(names) + f": {own}" * bool(own)
    # Names and attributes come from files, and must not steer the terminal.
    return "".join(each if each.isprintable() else " " for each in text)


def catalog_of(*roots: Node) -> Catalog | None:
    """At the newest of the snapshots at which the sources were taken from their store."""
    if not (sources := sources_of(*roots)):
        return None
    newest = max((each.catalog for each in sources), key=lambda each: each.version or 0)
    for source in sources:
        if source.catalog.federation.trust.token != newest.federation.trust.token or (
            source.catalog.version != newest.version and source.is_of_a_view
        ):
            raise bad_job("A job reads one snapshot of one federation. Take all operands from the same store.")
        source.check(newest)
    if len({each.is_of_a_view for each in sources}) > 1 and len({each.catalog.version for each in sources}) > 1:
        raise bad_job("A job reads one snapshot of one federation. Take all operands from the same store.")
    return replace(newest, may_reuse=all(each.catalog.may_reuse for each in sources))


class Fetch(NamedTuple):
    source: Source
    index: Index
    views: list[View]
    is_block: bool = True

    def cells(self) -> int:
        return math.prod(np.broadcast_shapes(*(each.shape for each in self.index)))


class Plan:
    """Which nodes of a graph are jobs, and which cells must be fetched for the others.

    If the values are wanted only by an operation that the nodes are `lacking`, even a bare selection is no answer.
    """

    def __init__(
        self, roots: Sequence[Node], lacking: str | None = None, refused: frozenset[Node] = frozenset()
    ) -> None:
        self.catalog = catalog_of(*roots)
        self.jobs: dict[Node, Placed] = {}
        self.views: dict[View, str | None] = {}
        self._seen: set[tuple[Node, str | None]] = set()
        self._refused = refused
        if self.catalog:
            self._lowering = Lowering(PinnedCoverage(self.catalog))
            for root in roots:
                self._plan(root, lacking)

    def _plan(self, node: Node, lacking: str | None) -> None:
        if (node, lacking) in self._seen or not node.size:
            return
        self._seen.add((node, lacking))
        if isinstance(node, View) and isinstance(node.source, Source):
            self.views[node] = self.views.get(node) or lacking
            return
        is_job = isinstance(node, Reduced) or (isinstance(node, Cellwise | Scanned) and not lacking)
        if is_job and _is_worth_a_job(node):
            try:
                self.jobs[node] = self._placed(node)
                return
            except LackingError as error:
                lacking = lacking or error.operation
        elif isinstance(node, graph.Opaque):
            lacking = lacking or LackingError(node).operation
        for each in node.inputs:
            self._plan(each, lacking)

    def _placed(self, node: Node) -> Placed:
        if node in self._refused:
            raise LackingError(node)
        return self._lowering.placed(node)

    def fetches(self) -> list[Fetch]:
        """Views that overlap share a block. Points are fetched alone."""
        found = []
        for source in dict.fromkeys(view.source for view in self.views):
            assert isinstance(source, Source)
            views = [each for each in self.views if each.source is source]
            blocks = [
                tuple(np.unique(each.clip(0) if (each < 0).all() else each[each >= 0]) for each in view.index)
                for view in views
            ]
            own = [Fetch(source, np.ix_(*block), [view]) for view, block in zip(views, blocks, strict=True)]
            if source.fetch:
                points = [
                    Fetch(source, tuple(each.clip(0) for each in view.index), [view], is_block=False) for view in views
                ]
                own = [min(pair, key=Fetch.cells) for pair in zip(own, points, strict=True)]
            union = Fetch(
                source, np.ix_(*(np.unique(np.concatenate(each)) for each in zip(*blocks, strict=True))), views
            )
            found += [union] if union.cells() <= sum(map(Fetch.cells, own)) else own
        return found

    def cell_bytes(self) -> int:
        """Of the cells that are fetched to be computed on."""
        return 8 * sum(each.cells() for each in self.fetches() if any(self.views[view] for view in each.views))

    def lacking(self) -> list[str]:
        return list(dict.fromkeys(each for each in self.views.values() if each))

    def refusal(self) -> str | None:
        if not self.catalog or (needed := self.cell_bytes()) <= self.catalog.max_cell_bytes:
            return None
        return (
            f"The nodes cannot compute {' or '.join(self.lacking())} here, so {needed:,} bytes of cells would have to be"
            f" fetched, and max_cell_bytes is {self.catalog.max_cell_bytes:,}. Select fewer cells, reduce them first, or"
            " give tx.connect a larger max_cell_bytes."
        )

    def batches(self) -> list[tuple[Query, list[Node]]]:
        """Reductions of the same cells, groups and loops share one scan."""
        shared: dict[Any, list[Node]] = {}
        for node, placed in self.jobs.items():
            entries = placed.query.entries.values()
            running = frozenset(each for each in walk(*entries) if isinstance(each, Running))
            loops = frozenset(all_levels(*entries).values())
            shared.setdefault((placed.query.frame, placed.query.kept(), loops, running), []).append(node)
        return [
            (
                Query(key[0], {f"value{n}": self.jobs[each].query.entries["value"] for n, each in enumerate(nodes)}),
                nodes,
            )
            for key, nodes in shared.items()
        ]


def _is_worth_a_job(node: Node) -> bool:
    """Whether it reads stored cells, or reduced ones that are both many and more than its own."""
    steps = graph.walk(*node.inputs, into=lambda each: isinstance(each, Cellwise | Scanned | View))
    read = [each for each in steps if isinstance(each, Source | Reduced)]
    return any(isinstance(each, Source) for each in read) or sum(each.size for each in read) > max(_FEW, 3 * node.size)


def computed(roots: Sequence[Node], lacking: str | None = None) -> list[Values]:
    current, refused = run.get() or Run(), frozenset[Node]()
    if (needed := sum(each.size * each.dtype.itemsize for each in roots)) > current.max_bytes and not lacking:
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
            if error.code not in ("BAD_JOB", "LIMIT_EXCEEDED"):
                raise
            refused, cause = refused | {*nodes}, f" Its job was refused: {error.message}"
    for fetch in plan.fetches():
        assert plan.catalog
        values = _cells(plan.catalog, fetch.source, fetch.index, current)
        for view in fetch.views:
            index = (
                own.ravel().searchsorted(each).clip(max=own.size - 1)
                for own, each in zip(fetch.index, view.index, strict=True)
            )
            known[view] = in_numpy.picked(values, tuple(index), len(view.shape)) if fetch.is_block else values
    if plan.catalog and not current.attributes:
        current.attributes.append({"snapshot": plan.catalog.version})
    return in_numpy.values_of(roots, known)


def _cells(catalog: Catalog, source: Source, index: Index, current: Run) -> Values:
    if source.fetch:
        return source.fetch(catalog, index)
    shape = tuple(each.size for each in index)
    part = Reduced(shape, source.dtype, (View(shape, source.dtype, source, index),), "max", (), (), {})
    placed = Lowering(PinnedCoverage(catalog)).placed(part)
    query = Query(placed.query.frame, {"value0": placed.query.entries["value"]})
    return np.broadcast_to(_results(catalog, query, {part: placed}, current)[part], shape)


def _results(catalog: Catalog, query: Query, nodes: dict[Node, Placed], current: Run) -> dict[Node, Values]:
    with warnings.catch_warnings(action="ignore", category=CoverageWarning):
        result = Submission(catalog, query, is_finished=False).compute(max(current.max_bytes, MAX_BYTES))
    current.attributes.append(result.attrs)
    return {node: at_places(result[f"value{n}"], node, placed) for n, (node, placed) in enumerate(nodes.items())}


def at_places(result: xr.DataArray, node: Node, placed: Placed) -> Values:
    """A job's values, as the node's. It fails if one is absent, so that the two cannot differ on labels in silence."""
    index, labels = [], {public_name(name): each for name, each in placed.labels.items()}
    for name in result.dims:
        own = result[name].values
        own = times.millis_of(own) if name == "time" else (own * MICRO).round() if name in ("lat", "lon") else own
        wanted = labels.pop(str(name), np.asarray(own[:1], float).reshape((1,) * len(node.shape)))
        found = positions_in(wrapped(own) if name == "lon" else own.astype(float), wanted)
        if (np.isnan(found) & ~np.isnan(wanted)).any():
            raise AssertionError(f"The job's result lacks a label of '{name}': {json.dumps(result.attrs)}")
        index.append(np.nan_to_num(found).astype(np.intp))
    assert not labels, labels
    values = in_numpy.picked(result.values, tuple(index), len(node.shape))
    values = values if placed.gaps is None else np.where(placed.gaps, placed.fill, values)
    if isinstance(node, Reduced) and node.function.startswith("arg") and np.isnan(values).any():
        raise ValueError("All-NaN slice encountered")
    return values.astype(node.dtype, copy=False) if node.dtype.kind == "f" else np.nan_to_num(values).astype(node.dtype)
