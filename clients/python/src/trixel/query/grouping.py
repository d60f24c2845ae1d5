"""Works out a reduction's groups from its keys and from the dimensions that it pools."""

import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from types import EllipsisType
from typing import TypeAlias

from trixel.errors import Refused, bad_job
from trixel.query import logic
from trixel.query.expression import NULL, OR_ZERO, Aggregate, Call, Expression, Text, all_levels, call, rewrite
from trixel.query.frames import (
    MAP,
    NOLEAP_DAYS,
    ROW,
    Cells,
    Classes,
    Cycle,
    Degrees,
    EachCell,
    Grid,
    Reduction,
    Space,
    Stage,
    public_name,
)
from trixel.query.model import Pooling, Query
from trixel.query.selection import check_dimensions

Dimensions: TypeAlias = str | Iterable[str] | EllipsisType | None

_PERIODS = {"YS": "year", "QS-DEC": "season", "MS": "month", "D": "day", "d": "day", "h": "hour", "step": "step"}


def period_named(frequency: str) -> str:
    """A job's `group.time` for one of pandas's frequencies."""
    if (name := str(frequency).removeprefix("1")) in _PERIODS:
        return _PERIODS[name]
    if re.fullmatch(r"[1-9]\d*[hdD]", str(frequency)):
        return frequency.lower()
    raise bad_job(
        f"Times cannot be grouped by {frequency!r}. Use 'YS', 'QS-DEC', 'MS', 'step', or such as '1D' or '6h'."
    )


@dataclass(frozen=True)
class Keys:
    """What `groupby` was given."""

    period: str | None = None
    cycles: tuple[Cycle, ...] = ()
    space: Space | None = None
    classes: tuple[Classes, ...] = ()
    regrid: str | None = None

    def replaced(self) -> set[str]:
        return {*(["time"] if self.period or self.cycles else []), *(MAP if self.space or self.classes else [])}


def names_in(dim: Dimensions) -> frozenset[str] | None:
    if dim is None or isinstance(dim, EllipsisType):
        return None
    if not isinstance(dim, Iterable):
        raise bad_job(f"dim must be a name or a list of names, not {dim!r}.")
    return frozenset([dim] if isinstance(dim, str) else dim)


def pooling_of(cells: Cells, operands: Sequence[Query], keys: Keys | None, dim: Dimensions) -> Pooling:
    named = names_in(dim)
    if named and ROW in named and cells.source.shape.is_swath and all(ROW not in each.levels() for each in operands):
        named = named - {ROW} | {"time", *MAP}
    if given := operands[0].pooling:
        if keys or named not in (None, given.dimensions) or cells != given.reduction.cells:
            raise bad_job("The entries of agg share its cells, groups and dim. Their functions cannot have their own.")
        return given
    known = [name for operand in operands for name in operand.dimensions()]
    known += (dropped := dict(cells.dropped))
    known += map(public_name, all_levels(*(classes.of for classes in (keys or Keys()).classes)))
    check_dimensions(named or (), dict.fromkeys(known))
    if keys is None or dim is ...:
        return Pooling(
            _reduction(cells, keys or Keys(), {*(known if named is None else named), *dropped}, frozenset()), named
        )
    pooled = {*(named or ()), *dropped, *keys.replaced(), *(("time", *MAP) if cells.source.shape.is_swath else ())}
    return Pooling(_reduction(cells, keys, pooled, named or frozenset()), frozenset(pooled))


def _reduction(cells: Cells, keys: Keys, pooled: set[str], named: frozenset[str]) -> Reduction:
    shape = cells.source.shape
    left = [name for name in shape.space if name not in pooled]
    keeps_steps = shape.has_time and "time" not in pooled
    if shape.is_swath and (left or keeps_steps):
        raise bad_job(
            "A swath has no grid or steps to keep. Reduce it wholly, or group it, as in"
            " x.groupby(tx.degrees(1), time='1D').mean()."
        )
    if "time" in keys.replaced() and not shape.has_time:
        raise bad_job("These values have no time to be grouped by.")
    # A job has one grouping in time. Further cycles are classes of their time field.
    own = next((cycle for cycle in keys.cycles if cycle != NOLEAP_DAYS and not keys.period), None)
    cycles = [cycle for cycle in keys.cycles if cycle is not own]
    time = keys.period or (own.dimension if own else "step" if keeps_steps else None)
    classes = (
        *(Classes(cycle.dimension, Text(cycle.field), "values", cycle.values) for cycle in cycles),
        *keys.classes,
    )
    space = keys.space or (Grid(cells.source) if left else None)
    reduction = Reduction(cells, time, space, None, keys.regrid, classes)
    if isinstance(keys.space, Degrees | Grid):
        left = [name for name in reduction.shape.space if name not in named]
    _check_positions(reduction, left)
    return replace(reduction, keep=left[0]) if len(left) == 1 and reduction.shape.space == MAP else reduction


def _check_positions(reduction: Reduction, kept: list[str]) -> None:
    """Along an axis that a stage has pooled, the nodes give it the centre 0, and the whole extent."""
    space, own = reduction.space, {*reduction.cells.source.shape.space}
    if space is None or space == Grid(reduction.cells.source):
        return
    lacking = {*(kept if isinstance(space, Degrees | Grid) else MAP)} - own
    if reduction.regrid:
        lacking &= single_labels(reduction).keys()
    if isinstance(space, Grid) and (reduction.regrid not in (None, "conservative") or not space.source.shape.space):
        lacking |= own - {*space.source.shape.space}
    if lacking:
        raise without_position(lacking)


def without_position(names: Iterable[str]) -> Refused:
    return bad_job(
        f"These values have no {' or '.join(sorted(names))}, since it was picked or pooled,"
        " and this needs their position. Keep it, as with a slice, or take this step first."
    )


def single_labels(frame: Reduction) -> dict[str, int]:
    """Of the dimensions that a selection has dropped, here or in a stage that drives it."""
    source = frame.cells.source
    is_staged = isinstance(source, Stage) and isinstance(source.reduction, Reduction)
    return (single_labels(source.reduction) if is_staged else {}) | dict(frame.cells.dropped)  # type: ignore[union-attr, arg-type]


def reduced(pooling: Pooling, entries: Mapping[str, Expression]) -> Query:
    """Puts formulas of aggregates on their groups."""
    classed = all_levels(*(classes.of for classes in pooling.reduction.classes))

    def pool(node: Expression) -> Expression:
        if isinstance(node, Call) and node.function == OR_ZERO and not pooling.reduction.is_by_time_alone:
            # A box, region or class without values has no sum.
            return node.arguments[0]
        if not isinstance(node, Aggregate):
            return node
        # A value is visited at each level of its classes, even if it has no such levels itself.
        first, *others = node.arguments
        for name in sorted(classed.keys() - all_levels(node).keys()):
            first = call("if", call("==", classed[name], classed[name]), first, first)
        names = pooling.dimensions
        levels = all_levels(first, *others)
        pooled = None if names is None else frozenset(name for name in levels if public_name(name) in names)
        return replace(node, arguments=(first, *others), pooled=pooled)

    return Query(pooling.reduction, {name: rewrite(entry, pool) for name, entry in entries.items()})


def as_reduction(query: Query) -> Query:
    """Values on the cells of a stage were reduced already, so each of them may be a group of its own."""
    if not isinstance(query.frame, Cells):
        return query
    if query.shape.is_swath:
        return as_table(query)
    if not isinstance(query.frame.source, Stage):
        raise bad_job(
            "These values are not reduced, and cells stay on the nodes. Reduce them, as in x.mean('time')."
            " To check a grid's cells, ask for x.resample(time='step').max()."
        )
    return in_own_dimensions(query)


def in_own_dimensions(query: Query) -> Query:
    """Values on cells as a reduction, in which each is a group of its own."""
    assert isinstance(query.frame, Cells)
    entries = query.map(lambda entry: Aggregate((entry,), "max")).entries
    return reduced(pooling_of(query.frame, [replace(query, pooling=None)], None, query.lacking()), entries)


def as_table(query: Query, only_where: Expression | None = None) -> Query:
    """A swath's values as a reduction with a row for each cell, and after them its `time`, `lat` and `lon`."""
    assert isinstance(query.frame, Cells)
    entries = dict(query.entries) | {name: Text(name) for name in ("time", *MAP) if name not in query.entries}
    if only_where is not None:
        entries = {name: logic.where(each, only_where, NULL) for name, each in entries.items()}
    pooling = Pooling(Reduction(query.frame, space=EachCell()), frozenset({"time", *MAP}))
    return reduced(pooling, {name: Aggregate((each,), "max") for name, each in entries.items()})
