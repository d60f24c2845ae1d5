"""`groupby`, its keys, and the reductions that are built on it."""

from __future__ import annotations

import math
import numbers
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Protocol, TypeAlias

import numpy as np

from trixel.api import views
from trixel.api.operators import Operators, R
from trixel.api.reductions import Reductions
from trixel.catalog import Catalog, PinnedCoverage
from trixel.errors import bad_job
from trixel.query import as_in_xarray, empty_periods, joining, logic, selection
from trixel.query.aggregates import Formula, aggregate
from trixel.query.area import MICRO, TURN
from trixel.query.expression import NULL, Number, Text, call, substitute
from trixel.query.frames import CYCLES, NOLEAP_DAYS, Classes, Degrees, Grid, Reduction, Space, Stage, Trixels
from trixel.query.grouping import Dimensions, Keys, period_named, pooling_of
from trixel.query.model import Query
from trixel.query.regions import regions

_CYCLES = {f"time.{cycle.name}": cycle for cycle in CYCLES.values()}
NAMED_REDUCTIONS = ("count", "sum", "min", "max", "mean", "median", "var", "std")


class Groupable(Protocol[R]):
    """What groups need of an array or a dataset."""

    _catalog: Catalog
    _query: Query

    def __init__(self, catalog: Catalog, query: Query) -> None: ...

    def _with(self, query: Query) -> R: ...

    def _coverage(self) -> PinnedCoverage: ...

    def _operands(self, *operands: object) -> list[Query]: ...

    def _apply(self, function: str, *operands: object) -> R: ...

    def _reduce(self, formula: Formula, dim: Dimensions, *others: object, keys: Keys | None = None) -> R: ...

    def _dataset(self, arrays: Mapping[str, object]) -> Any: ...


@dataclass(frozen=True, eq=False)
class By:
    name: str
    array: Groupable[Any]
    kind: str
    members: tuple[float, ...] | range


Key: TypeAlias = Space | By | str
Entry: TypeAlias = "str | Callable[[Any], Groupable[Any]]"


def degrees(d: float) -> Degrees:
    """Groups by boxes whose edges are multiples of `d` degrees from -90 and -180."""
    if not isinstance(d, numbers.Real) or not 1 <= d * MICRO < math.inf:
        raise bad_job(f"tx.degrees needs a size of at least 0.000001, not {d!r}.")
    return Degrees(round(float(d) * MICRO))


def trixels(level: int) -> Trixels:
    """Groups by the triangles of the Hierarchical Triangular Mesh, of a level from 0 to 20."""
    if not isinstance(level, numbers.Integral):
        raise bad_job(f"tx.trixels needs a whole number, not {level!r}.")
    return Trixels(int(level))


def grid(dataset: Groupable[Any]) -> Grid:
    """Groups by the cells of a rectilinear dataset or reduction."""
    cells, _ = _query_of(dataset, "tx.grid").on_cells()
    return Grid(cells.source, cells.area)


def by(
    name: str, array: Groupable[Any], *, values: Iterable[float] | None = None, bins: Iterable[float] | None = None
) -> By:
    """Groups by each of some `values` of an array, or between rising edges: `bins` include their lower edge only."""
    kind, given = ("bins", bins) if values is None else ("values", values)
    if not isinstance(given, Iterable) or (values is not None and bins is not None):
        raise bad_job("Give tx.by either its values or the edges of its bins, as a list of numbers.")
    members = given if isinstance(given, range) and given.step == 1 and kind == "values" else tuple(given)
    if not members or not all(isinstance(member, numbers.Real) and not math.isnan(member) for member in members):
        raise bad_job(f"The {kind} of tx.by must be numbers, and there must be some.")
    if len(_query_of(array, "tx.by").entries) != 1:
        raise bad_job("tx.by needs one variable.")
    # A job has no infinities, and the largest number serves as well for an outer edge.
    return By(
        name,
        array,
        kind,
        members if isinstance(members, range) else tuple(np.nan_to_num(np.array(members, float)).tolist()),
    )


def _query_of(value: object, user: str) -> Query:
    if isinstance(query := getattr(value, "_query", None), Query):
        return query
    raise bad_job(f"{user} needs an Array or a Dataset of the store, not a {type(value).__name__}.")


class GroupBy(Reductions[R], Operators[R]):
    """Grouped values, to be reduced. Arithmetic on a cycle's groups meets each cell with its own month, day or hour."""

    def __init__(self, values: Groupable[R], keys: Iterable[Key | Sequence[Key]], time: str | None) -> None:
        self._values = type(values)(values._catalog, values._query.on_cells()[1])
        self._keys = Keys(None if time is None else period_named(time))
        for key in keys:
            for each in key if isinstance(key, list | tuple) else [key]:
                self._keys = self._with_key(each)
        if self._keys == Keys():
            raise bad_job("groupby needs a key, such as tx.degrees(1) or 'time.month', or a time, such as time='1D'.")

    def agg(self, dim: Dimensions = None, **entries: Entry) -> Any:
        """Several reductions from one scan. An entry is a reduction's name, or a function of the grouped values."""
        return aggregated(self._values, self._keys, dim, entries)

    def __repr__(self) -> str:
        return f"<trixel.GroupBy of {', '.join(self._values._query.entries)}: reduce it, as with .mean()>"

    def _with_key(self, key: object) -> Keys:
        keys = self._keys
        if isinstance(key, By):
            (of,) = self._values._operands(self._values, key.array)[1].entries.values()
            if of == Text("lon") and max(map(abs, key.members)) > 180:
                logic.check_longitudes([each for each in key.members if abs(each) < np.finfo(float).max])
                # The nodes would refuse the number that stands for an infinite edge.
                of = call("+", of, Number(0))
            return replace(keys, classes=(*keys.classes, Classes(key.name, of, key.kind, key.members)))
        if isinstance(key, str) and key in _CYCLES:
            is_noleap = key == "time.dayofyear" and self._values._query.shape.is_noleap
            return replace(keys, cycles=(*keys.cycles, NOLEAP_DAYS if is_noleap else _CYCLES[key]))
        if isinstance(key, Space) and keys.space is None:
            return replace(keys, space=key)
        raise bad_job(
            f"Group by at most one of tx.degrees, tx.trixels, tx.grid and tx.regions; by tx.by; or by"
            f" {', '.join(map(repr, _CYCLES))}."
        )

    def _reduce(self, formula: Formula, dim: Dimensions, *others: object) -> R:
        return self._values._reduce(formula, dim, *others, keys=self._keys)

    def _apply(self, function: str, *operands: object) -> R:
        values = self._values
        for each in operands:
            values = values if each is self else _where_both_lie(values, each)
        return values._apply(function, *(values if each is self else self._met(each, values) for each in operands))

    def _met(self, normal: Any, values: Groupable[R]) -> Any:
        query = _query_of(normal, "Arithmetic on groups")
        cycles = self._keys.cycles
        if self._keys != Keys(cycles=cycles) or any(cycle.name not in query.levels() for cycle in cycles):
            raise bad_job(
                "Arithmetic on groups needs a cycle, such as 'time.month', and a reduction by the same cycle."
            )
        # A member that does not occur has no value, unless a formula has filled it.
        is_filled = empty_periods.fills_gaps(query.entries.values())
        levels = as_in_xarray.levels_of(query, values._coverage()) if is_filled else query.levels()
        query = joining.matched(values._operands(normal)[0], values._query, {"match": "cell"})
        for cycle in cycles:
            level, field = levels[cycle.name], Text(cycle.field)
            query = query.map(partial(substitute, dimension=level.dimension, pick=field))
            if not {*cycle.values} <= {*level.values}:
                query = query.map(partial(logic.where, condition=logic.is_among(field, level.values), other=NULL))
        return normal._with(query)


def _where_both_lie(values: Groupable[R], normal: Any) -> Groupable[R]:
    """Grids meet by equal labels, as in xarray. Other cells meet the box or the grid's cell that holds them."""
    query = _query_of(normal, "Arithmetic on groups")
    source = query.on_cells()[0].source
    while isinstance(source, Stage) and isinstance(stage := source.reduction, Reduction):
        if stage.space not in (None, Grid(source := stage.cells.source)):
            return values
    if not (values._query.shape.axes and query.shape.axes):
        return values
    catalog = values._catalog
    own, theirs = views.axes_of(catalog, values._query), views.axes_of(catalog, query)
    for name in theirs:
        shared = np.flatnonzero(np.isin(own.get(name, []), theirs[name] + np.array([[-TURN], [0], [TURN]])))
        if not len(shared) or shared[-1] - shared[0] >= len(shared):
            raise bad_job(
                f"The groups and the reduction differ along '{name}'. Select the same cells in each,"
                " or bring one to the other's grid with regrid."
            )
        if len(shared) < len(own[name]):
            ends = {name: slice(*own[name][shared[[0, -1]]] / MICRO)}
            values = type(values)(values._catalog, selection.select(values._query, ends, values._coverage()))
    return values


def aggregated(values: Groupable[Any], keys: Keys | None, dim: Dimensions, entries: Mapping[str, Entry]) -> Any:
    cells, query = values._query.on_cells()
    pooling = pooling_of(cells, [query], keys, dim)
    argument = values._with(replace(query, pooling=pooling))
    results = {}
    for name, entry in entries.items():
        if not callable(entry) and entry not in NAMED_REDUCTIONS:
            raise bad_job(f"The entry '{name}' must be a function, or one of: {', '.join(NAMED_REDUCTIONS)}.")
        results[name] = entry(argument) if callable(entry) else getattr(argument, entry)()
        if _query_of(results[name], f"The entry '{name}'").frame != pooling.reduction:
            raise bad_job(f"The entry '{name}' must reduce its argument, as lambda v: v.max() - v.min() does.")
    if not results:
        raise bad_job("agg needs an entry, as in agg(rain='mean').")
    return values._dataset(results)


def regridded(values: Groupable[R], target: Any, method: str) -> R:
    space = grid(target) if hasattr(target, "_query") else regions(target)
    return values._reduce(lambda x: aggregate("mean")(x, Text("weight")), None, keys=Keys(space=space, regrid=method))
