"""Divides a graph between the nodes and this machine, before anything is computed or fetched."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from trixel.catalog import Catalog, PinnedCoverage, one_version
from trixel.errors import Refused, bad_job
from trixel.lazy import graph
from trixel.lazy.fusion import scan_of
from trixel.lazy.graph import Cellwise, Index, Node, Reduced, Scanned, Values, View, Windowed
from trixel.lazy.lowering import LackingError, Lowering
from trixel.lazy.places import Placed, Source, used
from trixel.query.expression import Aggregate
from trixel.query.model import Query
from trixel.times import DAY
from trixel.versions import outdated

# Reduced values up to this many are finished here, which is quicker than a stage.
_FEW = 2**20
# Above this many, a formula of reductions is worked out before they are sent.
_FEW_TO_SEND = 2**16


def sources_of(*roots: Node) -> list[Source]:
    return [each for each in graph.walk(*roots) if isinstance(each, Source)]


def origin_of(node: Node) -> str:
    names = dict.fromkeys(each.name for each in sources_of(node))
    own = node.source.description if isinstance(node, View) and isinstance(node.source, Source) else ""
    text = f" of {', '.join(names)}" * bool(names) + f": {own}" * bool(own)
    # Names and attributes come from files, and must not steer the terminal.
    return "".join(each if each.isprintable() else " " for each in text)


@one_version()
def catalog_of(*roots: Node) -> Catalog | None:
    """At the newest version, unless the sources are of a view. It is refused if the graph does not hold there."""
    if not (sources := sources_of(*roots)):
        return None
    first = next((each for each in sources if each.catalog.is_view), sources[0])
    if any(each.catalog.federation.trust.token != first.catalog.federation.trust.token for each in sources):
        raise _apart()
    catalog = first.catalog.newest(first.name)
    for each in sources if catalog.is_view else ():
        if each.catalog.newest(each.name).version != catalog.version:
            raise _apart()
    check(catalog, *roots)
    return replace(catalog, may_reuse=all(each.catalog.may_reuse for each in sources))


def _apart() -> Refused:
    return bad_job("A job reads one snapshot of one federation. Take all operands from the same store.")


def check(catalog: Catalog, *roots: Node) -> None:
    """Refuses a graph that shows other steps than a snapshot has, or that rests on values which differ there."""
    views: dict[Source, list[View]] = {}
    for each in graph.walk(*roots):
        if isinstance(each, View) and isinstance(each.source, Source):
            views.setdefault(each.source, []).append(each)
    spans: dict[str, list[tuple[float, float]]] = {}
    changes: dict[str, list[Values]] = {}
    for source, own in views.items():
        source.check(catalog)
        if source.steps and source.catalog.version != catalog.version:
            shown = source.steps(source.catalog)
            spans.setdefault(source.name, []).extend(_span(each, shown) for each in own)
            changes.setdefault(source.name, []).append(np.setxor1d(shown, source.steps(catalog)))
    for name, changed in changes.items():
        # One job visits all steps between its views' too.
        (starts, ends), stamps = zip(*spans[name], strict=True), np.concatenate(changed)
        if ((min(starts) <= stamps) & (stamps < max(ends))).any():
            raise outdated("The steps", name)


def _span(view: View, shown: Values) -> tuple[float, float]:
    """The times at which a new step might have been selected too: up to the next that were not, or a slice's ends."""
    assert isinstance(view.source, Source) and view.source.placed
    stamps = used(view.source.placed.seen_by(view).labels["time"]) if view.size else np.zeros(0)
    slices = [each for each in view.slices if each.name == "time"]
    start = max((each.low for each in slices if each.low is not None), default=-np.inf)
    end = min((each.high for each in slices if each.high is not None), default=np.inf)
    # A step that is stamped at its end may lie after the slice that takes it.
    end += 2 * DAY * view.source.placed.may_move
    if not len(stamps):
        return start, end
    first, last = stamps[0], stamps[-1]
    # A slice of periods or of shifted steps does not bound the stored ones.
    start, end = start if start <= first else -np.inf, end if last < end else np.inf
    start = max(start, (shown[shown < first] + 1.0).max(initial=-np.inf))
    end = min(end, shown[shown > last].astype(float).min(initial=np.inf))
    return start, end


class Fetch(NamedTuple):
    source: Source
    places: Index
    views: list[View]
    is_block: bool = True

    def cells(self) -> int:
        return math.prod(np.broadcast_shapes(*(each.shape for each in self.places)))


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
            coverage = PinnedCoverage(self.catalog)
            for is_last_resort in False, True:
                self._lowering = Lowering(coverage, is_last_resort=is_last_resort)
                self.jobs, self.views, self._seen = {}, {}, set()
                for root in roots:
                    self._plan(root, lacking)
                if not self.refusal():
                    break

    def _plan(self, node: Node, lacking: str | None) -> None:
        if (node, lacking) in self._seen or not node.size:
            return
        self._seen.add((node, lacking))
        if isinstance(node, View) and isinstance(node.source, Source):
            self.views[node] = self.views.get(node) or lacking
            return
        is_job = isinstance(node, Reduced) or (isinstance(node, Cellwise | Scanned | Windowed) and not lacking)
        if is_job and (_is_worth_a_job(node) or self._is_worth_fusing(node)):
            try:
                self.jobs[node] = self._placed(node)
                return
            except LackingError as error:
                lacking = lacking or error.operation
        elif isinstance(node, graph.Opaque):
            lacking = lacking or LackingError(node).operation
        for each in node.inputs:
            self._plan(each, lacking)

    def _is_worth_fusing(self, node: Node) -> bool:
        if node.size <= _FEW_TO_SEND and not (isinstance(node, Cellwise) and node.function is np.divide):
            return False
        if not (fused := self._lowering.fused(node)):
            return False
        # A correlation is one aggregate in place of three.
        return node.size > _FEW_TO_SEND or isinstance(fused.query.entries["value"], Aggregate)

    def _placed(self, node: Node) -> Placed:
        if node in self._refused:
            raise LackingError(node)
        return self._lowering.placed(graph.each_alone(node) if isinstance(node, Windowed) else node)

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
            f"The nodes cannot compute {' or '.join(self.lacking())} here, so {needed:,} bytes of cells would have"
            f" to be fetched, and max_cell_bytes is {self.catalog.max_cell_bytes:,}. Select fewer cells, reduce them"
            " first, or give tx.connect a larger max_cell_bytes."
        )

    def batches(self) -> list[tuple[Query, list[Node]]]:
        """Reductions of the same cells, groups and loops share one scan."""
        shared: dict[Any, list[Node]] = {}
        for node, placed in self.jobs.items():
            shared.setdefault(scan_of(placed.query), []).append(node)
        return [
            (
                Query(key[0], {f"value{n}": self.jobs[each].query.entries["value"] for n, each in enumerate(nodes)}),
                nodes,
            )
            for key, nodes in shared.items()
        ]


def _is_worth_a_job(node: Node) -> bool:
    """Whether it reads stored cells, or reduced ones that are both many and more than its own."""
    if isinstance(node, Reduced) and node.function in ("sum", "mean"):
        if any(each.may_overlap for each in sources_of(node)):
            return True
    steps = graph.walk(*node.inputs, into=lambda each: isinstance(each, Cellwise | Scanned | View | Windowed))
    read = [each for each in steps if isinstance(each, Source | Reduced)]
    return any(isinstance(each, Source) for each in read) or sum(each.size for each in read) > max(_FEW, 3 * node.size)
