"""A query: named formulas on one frame. It is all that a lazy array or dataset holds, besides its store."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple, Self

from trixel.errors import bad_job
from trixel.query.expression import NULL, Expression, Level, Text, all_levels, open_levels, walk
from trixel.query.frames import (
    MAP,
    Cells,
    Reduction,
    Shape,
    Stage,
    Trixels,
    Variable,
    WrittenJob,
    public_name,
    variable,
)


class Pooling(NamedTuple):
    """The groups that a reduction will have, and the dimensions that it pools; None is all."""

    reduction: Reduction
    dimensions: frozenset[str] | None


@dataclass(frozen=True)
class Query:
    """`pooling` is set on what `agg` hands to its functions, whose reductions are to use it."""

    frame: Cells | Reduction | WrittenJob
    entries: Mapping[str, Expression]
    pooling: Pooling | None = None

    @property
    def shape(self) -> Shape:
        return self.frame.source.shape if isinstance(self.frame, Cells) else self.frame.shape

    def kept(self) -> tuple[Level, ...]:
        """The further dimensions of its variables that it has neither picked nor pooled."""
        return tuple(open_levels(*self.entries.values()).values())

    def levels(self) -> dict[str, Level]:
        """All its dimensions besides time and space, by their names in xarray."""
        levels = self.kept() if isinstance(self.frame, Cells) else self.frame.levels(self.kept())
        return {public_name(level.dimension): level for level in levels}

    def dimensions(self) -> tuple[str, ...]:
        by_trixel = isinstance(self.frame, Reduction) and isinstance(self.frame.space, Trixels)
        names = (*["time"] * self.shape.has_time, *self.levels(), *self.shape.space, *["trixel"] * by_trixel)
        return tuple(name for name in names if name not in self.dropped())

    def dropped(self) -> dict[str, int]:
        return dict(self.frame.dropped) if isinstance(self.frame, Cells) else {}

    def lacking(self) -> set[str]:
        """The dimensions of a grid that a formula of its coordinates alone, such as `cos(lat)`, does not have."""
        nodes = list(walk(*self.entries.values()))
        if not isinstance(self.frame, Cells) or self.shape.is_swath or any(isinstance(n, Variable) for n in nodes):
            return set()
        fields = {node.text for node in nodes if isinstance(node, Text) and node != NULL}
        had = {name if name in MAP else "time" for name in fields}
        return {*self.dimensions()} - had - ({*MAP} if self.shape.is_curvilinear and had & {*MAP} else set())

    def map(self, change: Callable[[Expression], Expression]) -> Self:
        return replace(self, entries={name: change(entry) for name, entry in self.entries.items()})

    def on_cells(self) -> tuple[Cells, "Query"]:
        """The same values as cells: a reduction becomes a stage."""
        if isinstance(self.frame, Cells):
            return self.frame, self
        cells, levels = Cells(self.frame.stage()), self.frame.levels
        read = self.map(lambda entry: variable(entry, levels(tuple(open_levels(entry).values()))))
        return cells, Query(cells, read.entries)


def aligned(queries: Sequence[Query]) -> list[Query]:
    """Puts operands on their one frame. A reduction also lies on the cells of its own stage."""
    frame = next((query.frame for query in queries if isinstance(query.frame, Cells)), queries[0].frame)
    if isinstance(frame, Cells) and isinstance(stage := frame.source, Stage):
        queries = [query.on_cells()[1] if query.frame == stage.reduction else query for query in queries]
    if any(query.frame != frame for query in queries):
        raise bad_job(
            "Nothing aligns implicitly: operands must share their dataset, time, region and groups."
            " Put one on the other's cells first, as in b.match_cell(a)."
        )
    all_levels(*(entry for query in queries for entry in query.entries.values()))
    pooling = next((query.pooling for query in queries if query.pooling), None)
    return [replace(query, pooling=pooling) for query in queries]
