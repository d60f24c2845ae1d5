"""A formula of reductions that share a scan is one entry of their job, so one value is kept or sent for each group."""

from collections.abc import Callable
from typing import Any

import numpy as np

from trixel.lazy import arithmetic, graph, shortcuts
from trixel.lazy.graph import Cellwise, Local, Node, Reduced, View
from trixel.lazy.places import Placed
from trixel.query.expression import Expression, Running, all_levels, number, walk
from trixel.query.model import Query


def scan_of(query: Query) -> tuple[Any, ...]:
    """Its frame, and all else in which the entries of one job must agree."""
    entries = query.entries.values()
    running = frozenset(each for each in walk(*entries) if isinstance(each, Running))
    return query.frame, query.kept(), frozenset(all_levels(*entries).values()), running


def fused(node: Node, placed: Callable[[Node], Placed]) -> Placed | None:
    if not isinstance(node, Cellwise):
        return None
    views = []
    for each in graph.walk(node, into=lambda each: isinstance(each, Cellwise)):
        if isinstance(each, View) and isinstance(each.source, Reduced) and not each.source.function.startswith("arg"):
            views.append(each)
        elif not (isinstance(each, Cellwise) or (isinstance(each, Local) and _is_a_number(each))):
            return None
    if len({each.source for each in views}) < 2:
        return None
    first = placed(views[0])
    if not all(_are_alike(first, placed(each)) for each in views):
        return None
    formulas: dict[Node, Expression | None] = {each: placed(each).query.entries["value"] for each in views}

    def formula(step: Node) -> Expression | None:
        if isinstance(step, Local):
            return number(float(step.values.item()))
        if step not in formulas:
            assert isinstance(step, Cellwise)
            found = [own for each in step.arguments if (own := formula(each))]
            whole = arithmetic.formula(step, found) if len(found) == len(step.arguments) else None
            formulas[step] = whole and (shortcuts.as_correlation(whole) or whole)
        return formulas[step]

    entry = formula(node)
    return first._replace(query=Query(first.query.frame, {"value": entry})) if entry else None


def _is_a_number(node: Local) -> bool:
    return node.values.size == 1 and node.dtype.kind in "biuf" and not np.isinf(node.values).any()


def _are_alike(one: Placed, other: Placed) -> bool:
    return (
        other.gaps is None
        and scan_of(one.query) == scan_of(other.query)
        and one.labels.keys() == other.labels.keys()
        and all(np.array_equal(each, other.labels[name], equal_nan=True) for name, each in one.labels.items())
    )
