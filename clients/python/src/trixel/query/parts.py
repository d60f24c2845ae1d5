"""Shares out the variables of a stage among the stages of a job.

Values on the same groups may be combined freely. One stage of a job, though, gives all its variables the same further
dimensions, and cannot read itself. So each variable goes to the *part* that has its levels and its depth.
"""

from collections.abc import Iterator, Mapping
from dataclasses import replace

from trixel.query.expression import Expression, all_levels, open_levels, rewrite, walk
from trixel.query.frames import SAME_CELL, Grid, Join, Reduction, Source, Stage, Variable


class Parts:
    def __init__(self) -> None:
        self._known: dict[tuple[Stage, tuple[Expression, ...]], Stage] = {}

    def assign(self, frame: Reduction, entries: Mapping[str, Expression]) -> tuple[Reduction, dict[str, Expression]]:
        """The same job, reading parts. One of them drives it, and the driver's others are joined to that one."""
        variables = sorted(_variables(frame, *entries.values()), key=lambda variable: variable.join is not None)
        first_read = {_source_of(each, frame): self._holder(each, frame) for each in reversed(variables)}

        def any_part(source: Source) -> Source:
            return first_read.get(source) or self._part(source)

        driver = any_part(frame.cells.source)

        def from_part(node: Expression) -> Expression:
            if not isinstance(node, Variable) or ((holder := self._holder(node, frame)) == driver and not node.join):
                return node
            return replace(node, join=Join(holder, node.join.options if node.join else SAME_CELL))

        space = frame.space
        assigned = replace(
            frame,
            cells=replace(frame.cells, source=driver),
            space=replace(space, source=any_part(space.source)) if isinstance(space, Grid) else space,
            classes=tuple(replace(classes, of=rewrite(classes.of, from_part)) for classes in frame.classes),
        )
        return assigned, {name: rewrite(entry, from_part) for name, entry in entries.items()}

    def _holder(self, variable: Variable, frame: Reduction) -> Source:
        source = _source_of(variable, frame)
        return source if isinstance(variable.content, str) else self._part(source, variable.content)

    def _part(self, source: Source, *formulas: Expression) -> Source:
        if not isinstance(source, Stage) or not isinstance(frame := source.reduction, Reduction):
            return source
        if (part := self._known.get((source, formulas))) is None:
            read = [self._holder(variable, frame) for variable in _variables(frame, *formulas)]
            read.append(self._part(frame.cells.source))
            read += [self._part(frame.space.source)] if isinstance(frame.space, Grid) else []
            kept = tuple(open_levels(*formulas).values())
            pooled = frozenset(all_levels(*formulas).values()).difference(kept)
            depth = 1 + max((each.depth for each in read if isinstance(each, Stage)), default=0)
            part = self._known[source, formulas] = Stage(frame, kept, pooled, depth)
        return part


def _variables(frame: Reduction, *formulas: Expression) -> Iterator[Variable]:
    return (node for node in walk(*formulas, *(each.of for each in frame.classes)) if isinstance(node, Variable))


def _source_of(variable: Variable, frame: Reduction) -> Source:
    return variable.join.source if variable.join else frame.cells.source
