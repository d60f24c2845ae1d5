"""Rolling reductions, as whichever of a scan, a join and a formula of shifted views the nodes do best."""

import math
from collections.abc import Sequence
from itertools import product
from typing import Any, NamedTuple

import numpy as np

from trixel import times
from trixel.lazy import graph, reductions
from trixel.lazy.cellwise import astype, cellwise, where
from trixel.lazy.graph import UNUSED, Node, View, Windowed
from trixel.lazy.moves import shifted, windows
from trixel.lazy.places import Source

# A window of time that skips gaps is a formula up to this many steps, and a join beyond.
_FEW_STEPS = 8
# Likewise one that must be whole, if the join needs no stage.
_FEW_WHOLE_STEPS = 16


class Span(NamedTuple):
    axis: int
    before: int
    after: int

    @property
    def width(self) -> int:
        return self.before + 1 + self.after


def rolling_reduction(
    function: str, x: Node, spans: Sequence[Span], least: int, ddof: float, *, is_of_time: bool
) -> Node | None:
    """NaN where a window has fewer than `least` values."""
    x, size, (first, *others) = astype(x, float), math.prod(each.width for each in spans), spans
    is_simple = not others and function not in ("var", "std")
    if is_simple and not first.after and first.width >= x.shape[first.axis]:
        count = reductions.scan("cumsum", cellwise(np.logical_not, cellwise(np.isnan, x)), first.axis)
        name = "nancumsum" if function in ("sum", "mean") else f"cum{function}"
        found = count if function == "count" else reductions.scan(name, x, first.axis)
    elif (
        is_simple
        and is_of_time
        and first.after in (0, first.before)
        and (
            size > reductions.MAX_TERMS
            or (least < size and (first.after or size > _FEW_STEPS))
            or (size > _FEW_WHOLE_STEPS and _has_even_stored_steps(x))
        )
    ):
        count, found = (
            graph.whole(Windowed(x.shape, x.dtype, (x,), each, *first, least < size))
            for each in ("count", "sum" if function == "mean" else function)
        )
    elif not others and function in ("var", "std") and size > (_FEW_STEPS if least < size else reductions.MAX_TERMS):
        # As a formula, each term would repeat all the others.
        padded = shifted(x, first.before, first.axis, length=x.shape[first.axis] + size - 1)
        terms = windows(padded, size, first.axis)
        found = graph.reduced(function, [terms], [len(x.shape)], float, ddof=ddof)
        count = graph.reduced("count", [terms], [len(x.shape)], int)
    elif size > reductions.MAX_TERMS:
        return None
    elif least == size and function != "count":
        return _where_whole(reductions.of_terms(function, _terms(x, spans, fills=False), ddof, skips=False), spans)
    else:
        each = _terms(x, spans, fills=True)
        return _unless_few(reductions.of_terms(function, each, ddof), reductions.of_terms("count", each), least)
    found = _unless_few(cellwise(np.divide, found, count) if function == "mean" else found, count, least)
    return _where_whole(found, spans) if least == size else found


def _has_even_stored_steps(x: Node) -> bool:
    if not (isinstance(x, View) and isinstance(source := x.source, Source) and source.fetch and source.placed):
        return False
    if "time" not in source.placed.domain or source.placed.is_curved or source.placed.may_move:
        return False
    positions, steps = source.placed.seen_by(x).positions("time"), source.placed.domain["time"]
    steps = times.in_noleap_calendar(steps.astype(np.int64)) if source.placed.query.shape.is_noleap else steps
    is_a_run = len(graph.varying(positions)) == 1 and (np.diff(positions.ravel()) == 1).all()
    return bool(is_a_run and np.ptp(np.diff(steps)) == 0)


def _unless_few(values: Node, count: Node, least: int) -> Node:
    result: Node = where(cellwise(np.greater_equal, count, least), values, np.nan)
    return result


def _terms(x: Node, spans: Sequence[Span], *, fills: bool) -> list[Node]:
    def moved(term: Node, axis: int, offset: int) -> Node:
        positions = np.arange(x.shape[axis]) + offset
        positions[(positions < 0) | (positions >= len(positions))] = UNUSED
        return shifted(term, -offset, axis) if fills else graph.take_along(term, positions, axis)

    terms = []
    for offsets in product(*(range(-each.before, each.after + 1) for each in spans)):
        term = x
        for span, offset in zip(spans, offsets, strict=True):
            term = moved(term, span.axis, offset)
        terms.append(term)
    return terms


def _where_whole(values: Any, spans: Sequence[Span]) -> Node:
    """Since this says so outright, a job need not visit steps past the end of its data."""
    for axis, before, after in spans:
        places = graph.identity(values.shape)[axis]
        values = where((before <= places) & (places + after < places.size), values, np.nan)
    result: Node = values
    return result
