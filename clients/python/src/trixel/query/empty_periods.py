"""A job has every period of its range, and counts 0 in the empty ones. This makes it read as in xarray.

There, periods before the first cell and after the last do not exist, and a count or sum of an empty one between is NaN.
A saved stage reads alike, by its `SavedPeriods`.
"""

from collections.abc import Collection, Mapping
from dataclasses import replace
from functools import partial
from typing import TypeAlias

import numpy as np

from trixel import times
from trixel.errors import bad_job
from trixel.query import cycles
from trixel.query.expression import HOLDS, NULL, OR_ZERO, Aggregate, Call, Expression, Number, Text, call, rewrite, walk
from trixel.query.frames import (
    CYCLES,
    SAME_CELL,
    Cells,
    Grid,
    Join,
    Reduction,
    SavedPeriods,
    Source,
    Stage,
    Stored,
    Variable,
    WrittenJob,
    variable,
)
from trixel.query.limits import (
    Coverage,
    Times,
    box_of,
    period_edges,
    range_of,
    stage_formulas,
    steps_in,
    variables_read,
)

_HAS_CELLS = call(">", Aggregate((Number(1),), "count"), Number(0))
# Only `within_saved` has this one, whose stage must not read itself.
_SAVED_CELLS = Aggregate((Text("1"),), "count")
_ALWAYS = -(2**63), 2**63 - 1

# A stage's or a saved dataset's periods from the first to the last with stored cells.
Spans: TypeAlias = dict[Reduction | Stored, tuple[int, int]]


def has_totals(formulas: Collection[Expression]) -> bool:
    return any(isinstance(node, Call) and node.function == OR_ZERO for node in walk(*formulas))


def with_gaps(entry: Expression, *, may_be_empty: bool) -> Expression:
    """The same formula, with its counts and sums missing in groups without cells."""

    def guarded(node: Expression) -> Expression:
        if not (isinstance(node, Call) and node.function == OR_ZERO):
            return node
        (total,) = node.arguments
        node = total if isinstance(total, Aggregate) and total.function == "count" else node
        return call("if", _HAS_CELLS, node, NULL) if may_be_empty else node

    return rewrite(entry, guarded)


def are_all_held(frame: Reduction, formulas: Collection[Expression], coverage: Coverage) -> bool:
    """Whether every group in time surely has cells. A job that need not count them can skip those that are masked."""
    if frame.cells.source.shape.is_swath or frame.classes:
        return False
    if frame.time in CYCLES:
        level = frame.levels(())[0]
        return cycles.occurring(level, frame, formulas, coverage) == level
    steps, edges = steps_in(frame.cells, formulas, coverage), period_edges(frame, formulas, coverage)
    return (
        steps is not None and edges is not None and len(np.unique(edges.searchsorted(steps, "right"))) == len(edges) - 1
    )


def within_data(frame: Reduction, formulas: Collection[Expression], coverage: Coverage) -> Reduction:
    """The same reduction, without the periods before its first cell and after its last."""
    origin = origin_of_steps(frame)
    if not frame.shape.has_time or (isinstance(origin, Reduction) and not origin.is_by_time_alone):
        return frame
    for first, last in _spans(Stage(frame), [variable(each, ()) for each in formulas], coverage).values():
        start, end = range_of(frame.cells, coverage, variables_read(frame.cells, *formulas))
        if max(start, first) < min(end, last):
            return replace(
                frame, cells=replace(frame.cells, start=max(start, first), end=min(end, last), is_picked=False)
            )
    return frame


def only_with_cells(partner: Variable) -> Variable:
    """A stage's variable, which is missing in groups that no cell was selected for."""
    assert isinstance(partner.content, Expression)
    return replace(partner, content=call("if", _HAS_CELLS, partner.content, NULL))


def partner_within_data(partner: Variable, coverage: Coverage) -> Variable | None:
    """From a stage without the periods beyond its data, which could be the closest. None if it has no data at all."""
    assert partner.join
    source, formulas = partner.join.source, [replace(partner, join=None)]
    if not source.shape.has_time or not (spans := _spans(source, formulas, coverage)):
        return partner
    ((first, last),) = spans.values()
    if first >= last:
        return None
    if isinstance(source, Stage):
        assert isinstance(source.reduction, Reduction)
        stage = Stage(within_data(source.reduction, stage_formulas(formulas), coverage))
        return replace(partner, join=replace(partner.join, source=stage))
    steps = coverage.steps(source, ())
    if first <= steps[0] and steps[-1] < last:
        return partner
    levels = coverage.levels(source)
    stored = variable(partner.content, [levels[name] for name in partner.dimensions])
    stage = Stage(Reduction(Cells(source, first, last), "step", Grid(source) if source.shape.space else None))
    content = Aggregate((stored,), "max", (), frozenset())
    return replace(partner, content=content, join=replace(partner.join, source=stage))


def origin_of(source: Source) -> Reduction | Stored:
    """What gives a source its steps, if that is no written job."""
    origin = source if isinstance(source, Stored) else origin_of_steps(source.reduction)
    return Stored("", origin.shape) if isinstance(origin, WrittenJob) else origin


def origin_of_steps(frame: Reduction | WrittenJob) -> Reduction | WrittenJob | Stored:
    """The frame itself, unless it is by `step`."""
    if isinstance(frame, WrittenJob) or frame.time != "step":
        return frame
    source = frame.cells.source
    return source if isinstance(source, Stored) else origin_of_steps(source.reduction)


def to_be_saved(frame: Reduction, entries: Mapping[str, Expression], coverage: Coverage) -> SavedPeriods | None:
    """What the readers of a job's saved result must know. None unless its steps are periods."""
    origin = origin_of_steps(frame)
    is_of_periods = coverage.saved_periods(origin) if isinstance(origin, Stored) else isinstance(origin, Reduction)
    if not (frame.shape.has_time and is_of_periods):
        return None
    spans = _spans(Stage(frame), [variable(each, ()) for each in entries.values()], coverage)
    return SavedPeriods(
        next(iter(spans.values()), _ALWAYS),
        frozenset(name for name, entry in entries.items() if not _is_missing(entry)),
        _runs(origin, frame, entries.values(), coverage),
    )


def _runs(
    origin: Reduction | WrittenJob | Stored, frame: Reduction, formulas: Collection[Expression], coverage: Coverage
) -> tuple[tuple[int, int], ...] | None:
    if isinstance(origin, Stored):
        return periods.runs if (periods := coverage.saved_periods(origin)) else None
    while frame != origin:
        assert isinstance(frame.cells.source, Stage) and isinstance(frame.cells.source.reduction, Reduction)
        frame, formulas = frame.cells.source.reduction, stage_formulas(formulas)
    edges, held = period_edges(frame, formulas, coverage), _held_periods(frame, formulas, coverage)
    if edges is None or held is None:
        return None
    changes = edges[np.flatnonzero(np.diff(np.isin(edges, held), prepend=False))].tolist()
    return tuple(zip(changes[::2], changes[1::2], strict=True))


def _held_periods(frame: Reduction, formulas: Collection[Expression], coverage: Coverage) -> Times | None:
    """The starts of those of its periods, or the times of those of its steps, that stored cells fall in."""
    cells, source = frame.cells, frame.cells.source
    if (steps := steps_in(cells, formulas, coverage)) is None or not len(steps):
        return steps
    edges = period_edges(frame, formulas, coverage) if frame.has_periods else None
    if isinstance(source, Stage):
        assert isinstance(source.reduction, Reduction)
        if (held := _held_periods(source.reduction, stage_formulas(formulas), coverage)) is None:
            return None
        steps = np.intersect1d(steps, held)
    elif source.shape.is_swath and edges is not None:
        box = box_of(source, cells.area, coverage)
        return edges[np.flatnonzero(coverage.counts(source, int(edges[0]), int(steps[-1]) + 1, box, str(frame.time)))]
    elif periods := coverage.saved_periods(source):
        if periods.runs is None:
            return None
        steps = steps[np.ravel(periods.runs).searchsorted(steps, "right") % 2 == 1]
    return steps if edges is None else edges[np.unique(edges.searchsorted(steps, "right")) - 1]


def noticed_spans(source: Source, formulas: Collection[Expression], coverage: Coverage) -> Spans:
    """That of the stage which gives the source its periods, if it has any beyond, and these formulas would notice."""
    if isinstance(source, Stored) and (periods := coverage.saved_periods(source)):
        formulas = [rewrite(each, partial(_beyond_the_data, periods)) for each in formulas if each != _SAVED_CELLS]
    return _spans(source, formulas, coverage) if source.shape.has_time and noticing(formulas) else {}


def _beyond_the_data(periods: SavedPeriods, node: Expression) -> Expression:
    return NULL if isinstance(node, Variable) and not node.join and node.content not in periods.filled else node


def noticing(formulas: Collection[Expression]) -> list[Aggregate]:
    """Those aggregates of a stage's reader that may take in its groups without cells."""
    return [
        each for each in walk(*formulas) if isinstance(each, Aggregate) and not any(map(_is_missing, each.arguments))
    ]


def within(spans: Spans) -> list[Expression]:
    """The conditions that leave out the other periods."""
    return [
        call(test, Text("time"), Text(f'date("{times.iso(edge, stage.shape.calendar)}")'))
        for stage, span in spans.items()
        for test, edge in zip((">=", "<"), span, strict=True)
    ]


def within_saved(dataset: Stored, span: tuple[int, int], reader: Cells | None) -> Expression:
    """As `within`, for a job that is itself saved, and so may have dates only as a stage's `time`."""
    first, last = span
    if reader and not reader.is_picked:
        first = first if reader.start is None else max(first, reader.start)
        last = last if reader.end is None else min(last, reader.end)
    # A range cannot be empty. No period starts just before a whole second.
    steps = Cells(dataset, first, last) if first < last else Cells(dataset, -1, 0)
    join = Join(Stage(Reduction(steps, "step")), (*SAME_CELL, ("within", "bounds")))
    return call(">", Variable((), (), _SAVED_CELLS, join), Number(0))


def fills_gaps(formulas: Collection[Expression]) -> bool:
    """Whether they may have values in groups without cells, though `with_gaps` has kept them from counts and sums."""

    def with_no_totals(node: Expression) -> Expression:
        if isinstance(node, Variable) and not isinstance(node.content, str):
            return replace(node, content=rewrite(node.content, with_no_totals))
        return NULL if isinstance(node, Call) and node.function == OR_ZERO else node

    return not all(_is_missing(rewrite(each, with_no_totals)) for each in formulas)


def _is_missing(node: Expression) -> bool:
    """Whether a formula of the stage, or of its reader, is surely missing in a period beyond the data."""
    match node:
        case Variable(content=content, join=join):
            return not (join or isinstance(content, str)) and _is_missing(content)
        case Aggregate(function=function):
            return function != "count"
        case Call(function=function) if function in ("missing", HOLDS, OR_ZERO):
            return False
        case Call(function="if", arguments=[condition, *values]):
            return _is_missing(condition) or all(_is_missing(each) for each in values)
        case Call(function="and" | "or"):
            return all(_is_missing(each) for each in node.children)
    return node == NULL or any(_is_missing(each) for each in node.children)


def _spans(source: Source, formulas: Collection[Expression], coverage: Coverage) -> Spans:
    if isinstance(source, Stored) and (periods := coverage.saved_periods(source)):
        if not periods.is_sure:
            raise bad_job(
                f"It is not known where the data of '{source.name}' begins and ends, since its first or last periods"
                " were saved again without any. Save its whole range again."
            )
        return {source: periods.span}
    if not (isinstance(source, Stage) and isinstance(stage := source.reduction, Reduction)):
        return {}
    own = stage_formulas(formulas)
    if stage.time == "step":
        return _spans(stage.cells.source, own, coverage)
    if (edges := period_edges(stage, own, coverage)) is None:
        return {}
    start, end = range_of(stage.cells, coverage, variables_read(stage.cells, *own))
    # Whole periods, since the times of a job that joins the stage may lie anywhere in them.
    first, last = (int(edges[0]), int(edges[-1])) if len(edges) else (end, start)
    return {stage: (first, last)} if first > start or last < end else {}
