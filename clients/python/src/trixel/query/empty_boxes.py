"""Whether a result depends on how far the maps behind it reach beyond their cells."""

from collections.abc import Collection, Iterator

from trixel.query.empty_periods import noticing
from trixel.query.expression import OR_ZERO, Aggregate, Call, Expression, walk
from trixel.query.frames import Grid, Reduction, Stage, Variable
from trixel.query.grouping import as_reduction
from trixel.query.model import Query


def are_pooled(query: Query) -> bool:
    """Whether empty boxes may go into its values, as into a mean of counts."""
    return any(_notices(frame, formulas) and _pools(frame) for frame, formulas in _reductions_of(query))


def are_unseen(query: Query) -> bool:
    """Whether it surely has the same shape and values, however many there are."""
    return not query.shape.space and not any(
        _notices(frame, formulas) or _takes_edges(frame, formulas) for frame, formulas in _reductions_of(query)
    )


def _notices(frame: Reduction, formulas: Collection[Expression]) -> bool:
    """Zeros add nothing to a total. With groups by place or class, though, they fill some that would be missing."""
    found = [each for each in noticing(formulas) if frame.space or frame.classes or not _adds_counts(each)]
    return isinstance(frame.cells.source, Stage) and bool(frame.cells.source.shape.space and found)


def _pools(frame: Reduction) -> bool:
    return bool(frame.keep) or frame.space != Grid(frame.cells.source)


def _adds_counts(node: Expression) -> bool:
    match node:
        case Aggregate(function="sum", arguments=[Variable(content=Expression() as content, join=None)]):
            total = content.arguments[0] if isinstance(content, Call) and content.function == OR_ZERO else content
            return isinstance(total, Aggregate) and (total.function == "count" or total is not content)
    return False


def _takes_edges(frame: Reduction, formulas: Collection[Expression]) -> bool:
    """Partners and regridding find the nearest box, and an omitted longitude decides how the other is counted."""
    source = frame.cells.source
    others = [each.join.source for each in _variables(frame, formulas) if each.join]
    others += [frame.space.source] if isinstance(frame.space, Grid) and frame.space != Grid(source) else []
    others += [source] if any(None in each for each in frame.cells.area.longitudes) else []
    return bool(frame.regrid) or any(isinstance(each, Stage) and each.shape.space for each in others)


def _variables(frame: Reduction, formulas: Collection[Expression]) -> list[Variable]:
    return [node for node in walk(*formulas, *(each.of for each in frame.classes)) if isinstance(node, Variable)]


def _reductions_of(query: Query) -> Iterator[tuple[Reduction, Collection[Expression]]]:
    query = as_reduction(query)
    waiting = [(query.frame, entry) for entry in query.entries.values()]
    seen = set()
    while waiting:
        frame, formula = waiting.pop()
        if isinstance(frame, Reduction) and (frame, formula) not in seen:
            seen.add((frame, formula))
            yield frame, [formula]
            for each in _variables(frame, [formula]):
                source = each.join.source if each.join else frame.cells.source
                if isinstance(source, Stage) and not isinstance(each.content, str):
                    waiting.append((source.reduction, each.content))
