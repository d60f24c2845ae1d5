"""`Array` and `Dataset`: lazy, immutable values that compile to one job."""

from __future__ import annotations

import numbers
import os
from abc import abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, Never, TypeAlias, cast, overload

import numpy as np
import xarray as xr

from trixel import times
from trixel.api import views
from trixel.api.groups import Entry, GroupBy, Key, aggregated, regridded
from trixel.api.matches import Matches
from trixel.api.operators import Operators, R
from trixel.api.reductions import Reductions
from trixel.catalog import Catalog, PinnedCoverage
from trixel.errors import NotFound, bad_job
from trixel.jobs import MAX_BYTES, Job, Submission, as_in_numpy, save
from trixel.query import grouping, joining, logic, longitudes, selection
from trixel.query.aggregates import Formula
from trixel.query.expression import HOLDS, NULL, OF_PARTNER, Call, Expression, Text, all_levels, call, number
from trixel.query.frames import MAP, Cells, Stored, public_name
from trixel.query.grouping import Dimensions
from trixel.query.model import Query, aligned
from trixel.v1.model_pb2 import DatasetMetadataProto

_TIME = Text("time")
_UNNAMED = "value"


class Lazy(Operators[R], Reductions[R], Matches[R]):
    """What arrays and datasets share. Only `compute`, `open`, `download`, `save` and `submit` run a job."""

    def __init__(self, catalog: Catalog, query: Query) -> None:
        self._catalog = catalog
        self._query = query

    @property
    def dims(self) -> tuple[str, ...]:
        return tuple(name for name in self._query.dimensions() if name not in self._query.lacking())

    @property
    def coords(self) -> xr.Coordinates:
        """Those that the catalog knows: steps, a rectilinear grid's axes, and further dimensions."""
        return views.coordinates(self._catalog, self._query)

    @property
    @abstractmethod
    def attrs(self) -> dict[str, Any]: ...

    @property
    def lat(self) -> QueryArray:
        """The latitude of each cell's centre, in degrees. A matched partner has its own, as for `lon` and `time`."""
        return self._coordinate("lat")

    @property
    def lon(self) -> QueryArray:
        """The longitude of each cell's centre, as its file labelled it: from 0 to 360, say."""
        return self._coordinate("lon")

    @property
    def time(self) -> QueryArray:
        """Each cell's time, in days since 1970. It compares with dates, and has `dt.year` to `dt.minute`."""
        return self._coordinate("time")

    def sel(self, indexers: Mapping[str, Any] | None = None, /, **labels: Any) -> R:
        """Selects by label. Slices include both ends, and a partial date, such as "2015", is its whole period.

        A single label drops its dimension.
        """
        return self._with(selection.select(self._query, {**(indexers or {}), **labels}, self._coverage()))

    def where(self, cond: object, other: object = None) -> R:
        """These values where `cond` is true, and `other` elsewhere. A test of a missing value is false."""
        return self._combine(logic.where, self, cond(self) if callable(cond) else cond, other)

    def fillna(self, value: object) -> R:
        return self._combine(lambda x, other: call("if", call("missing", x), other, x), self, value)

    def clip(self, min: object = None, max: object = None) -> R:
        above = self if min is None else cast(Lazy[R], self._apply("greatest", self, min))
        return above._with(above._query) if max is None else above._apply("least", above, max)

    def isnull(self) -> R:
        return self._apply("missing", self)

    def notnull(self) -> R:
        return self._combine(lambda value: call("not", call("missing", value)), self)

    def isin(self, values: Iterable[float]) -> R:
        return self._combine(lambda *row: call(HOLDS, _equals_any(*row)), self, *values)

    def bits(self, first: int, count: int) -> R:
        """The number in `count` bits, upward from bit `first`. The lowest is bit 0."""
        return self._apply("bits", self, first, count)

    def groupby(self, *keys: Key | Sequence[Key], time: str | None = None) -> GroupBy[R]:
        """Groups by `tx.degrees`, `tx.trixels`, `tx.grid`, `tx.regions`, `tx.by`, or a cycle such as "time.month".

        `time` is "YS", "QS-DEC", "MS", "step", or a number of days or hours, such as "1D" or "6h".
        """
        return GroupBy(self, keys, time)

    def resample(self, *, time: str) -> GroupBy[R]:
        return self.groupby(time=time)

    def agg(self, dim: Dimensions = None, **entries: Entry) -> QueryDataset:
        """Several reductions from one scan. An entry is a reduction's name, or a function of these values."""
        return cast(QueryDataset, aggregated(self, None, dim, entries))

    def regrid(self, target: object, method: str) -> R:
        """Interpolates each step to a dataset's grid, or to GeoJSON Points: "nearest", "bilinear" or "conservative"."""
        return regridded(self, target, method)

    def to_job(self) -> dict[str, Any]:
        """The one job that gives these values."""
        return Submission(self._catalog, self._query).job

    def explain(self) -> dict[str, Any]:
        """Estimates the job's tiles, cells and bytes without running it."""
        return self._submission().explain()

    def submit(self) -> Job:
        """Starts the job, and returns once its snapshot is fixed. It can be fetched for a day, from anywhere."""
        return self._submission().submit()

    def open(self) -> xr.Dataset:
        """The result as a lazy dataset, whose chunks are computed and fetched as they are read."""
        return self._submission().open()

    def download(self, path: str | os.PathLike[str]) -> Path:
        """Streams a result of any size into a `.nc`, `.zarr` or `.csv` file, which appears only when it is whole."""
        return self._submission().download(path)

    def save(self, name: str, axes: DatasetMetadataProto | None = None) -> None:
        """Makes the result a stored dataset, without its passing through this machine."""
        if self._catalog.is_view:
            raise bad_job("A view of a snapshot is read-only. Save through the store that it was made from.")
        save(self._catalog, self._query, str(name), axes)

    @property
    def values(self) -> Never:
        raise TypeError("These values are lazy, and stay on the nodes. Reduce them, and call compute().")

    def __array__(self, *_: object, **__: object) -> Never:
        raise TypeError("These values are lazy, and stay on the nodes. Reduce them, and call compute().")

    def __bool__(self) -> Never:
        raise TypeError("Lazy values are neither true nor false. Combine conditions with & and |, each in brackets.")

    def __repr__(self) -> str:
        return views.as_text(self._summary())

    def _repr_html_(self) -> str:
        return views.as_html(self._summary())

    def _summary(self) -> views.Summary:
        return views.summary(type(self).__name__.removeprefix("Query"), self._catalog, self._query)

    def _submission(self) -> Submission:
        return as_in_numpy(self._catalog, self._query)

    def _coverage(self) -> PinnedCoverage:
        return PinnedCoverage(self._catalog)

    def _with(self, query: Query) -> R:
        return cast(R, type(self)(self._catalog, query))

    def _coordinate(self, name: str, *, of_partner: bool = True) -> QueryArray:
        def formula(cells: Cells) -> Expression:
            return longitudes.labels(cells, self._coverage()) if name == "lon" else Text(name)

        cells, query = self._query.on_cells()
        partner = joining.partner_of(query, name)
        if not (of_partner and partner and partner.join):
            return self._field(name, formula(cells))
        source = partner.join.source
        if isinstance(source, Stored) and name in self._catalog.describe_again(source).query().entries:
            raise bad_job(f"'{source.name}' has a variable '{name}', which hides a partner's own. Match that instead.")
        own = joining.of_partner(partner, formula(Cells(source)))
        return QueryArray(self._catalog, replace(query, entries={_UNNAMED: own}))

    def _is_time(self) -> bool:
        first, *others = self._query.entries.values()
        return not others and (first == _TIME or (isinstance(first, Call) and OF_PARTNER.get(first.function) == "time"))

    def _field(self, dimension: str, field: Expression) -> QueryArray:
        selection.check_dimensions([dimension], [*self._query.dimensions(), *self._query.dropped()])
        return QueryArray(self._catalog, replace(self._query.on_cells()[1], entries={_UNNAMED: field}))

    def _operands(self, *operands: object) -> list[Query]:
        """All on one frame. A number is the same at every cell."""
        queries: list[Query | None] = []
        for operand in operands:
            if not isinstance(operand, Lazy):
                queries.append(None)
            elif operand._catalog.is_same_view(self._catalog):
                queries.append(operand._query)
            else:
                raise bad_job("A job reads one snapshot of one federation. Take all operands from the same store.")
        lazies = aligned([query for query in queries if query])
        rest = iter(lazies)
        return [
            next(rest) if query else replace(lazies[0], entries={_UNNAMED: self._constant(operand)})
            for query, operand in zip(queries, operands, strict=True)
        ]

    def _constant(self, value: Any) -> Expression:
        value = np.asarray(value)[()] if getattr(value, "ndim", None) == 0 else value
        if value is None:
            return NULL
        if isinstance(value, bool | np.bool_):
            return logic.flag(bool(value))
        if isinstance(value, numbers.Real) and not isinstance(value, np.timedelta64):
            return number(float(value))
        if isinstance(value, times.DATE_TYPES) and self._is_time():
            calendar = self._query.shape.calendar
            return Text(f'date("{times.iso(times.period_of(value, calendar)[0], calendar)}")')
        raise bad_job(f"An operand must be a number or lazy values, not a {type(value).__name__}. Ingest arrays first.")

    def _rows(self, operands: Sequence[object]) -> tuple[Lazy[Any], list[Query], dict[str, list[Expression]]]:
        """The operand that the result will be like, all their queries, and the arguments for each of its variables."""
        queries = self._operands(*operands)
        model = min(
            (each for each in operands if isinstance(each, Lazy)), key=lambda each: isinstance(each, QueryArray)
        )
        names = model._query.entries.keys()
        if any(isinstance(each, QueryDataset) and each._query.entries.keys() != names for each in operands):
            raise bad_job("Datasets combine only if they have the same variables. Pick a variable of each.")
        pairs = list(zip(operands, queries, strict=True))
        rows = {
            name: [
                query.entries[name if isinstance(each, QueryDataset) else next(iter(query.entries))]
                for each, query in pairs
            ]
            for name in names
        }
        return model, queries, rows

    def _combine(self, formula: Formula, *operands: object) -> R:
        model, queries, rows = self._rows(operands)
        return cast(R, model._with(replace(queries[0], entries={name: formula(*row) for name, row in rows.items()})))

    def _apply(self, function: str, *operands: object) -> R:
        return self._combine(lambda *arguments: logic.applied(function, *arguments), *operands)

    def _reduce(self, formula: Formula, dim: Dimensions, *others: object, keys: grouping.Keys | None = None) -> R:
        cells, query = self._query.on_cells()
        lacking = set() if others or query.pooling else query.lacking()
        if lacking and lacking.isdisjoint({*(grouping.names_in(dim) or ()), *(keys.replaced() if keys else ())}):
            # Each label of a coordinate counts once, and not once for each cell that has it.
            cells, query = grouping.in_own_dimensions(query).on_cells()
        model, queries, rows = self._rows([self._with(query), *others])
        pooling = grouping.pooling_of(cells, queries, keys, dim)
        entries = {name: formula(*row) for name, row in rows.items()}
        return cast(R, model._with(grouping.reduced(pooling, entries)))

    def _pools_nothing(self, x: Expression, dim: Dimensions) -> bool:
        names = grouping.names_in(dim)
        return names is not None and names.isdisjoint({"time", *MAP, *map(public_name, all_levels(x))})

    def _match(self, x: object, options: dict[str, str | float]) -> R:
        if not isinstance(x, Lazy):
            raise bad_job(f"Values can be matched to an Array or a Dataset, not to a {type(x).__name__}.")
        return self._with(joining.matched(self._query, self._operands(x)[0], options))

    def _dataset(self, arrays: Mapping[str, object]) -> QueryDataset:
        if any(isinstance(array, QueryDataset) and len(array) != 1 for array in arrays.values()):
            raise bad_job("Each entry must be one variable, such as lambda d: d.rate.mean().")
        queries = self._operands(*arrays.values())
        entries = {name: next(iter(query.entries.values())) for name, query in zip(arrays, queries, strict=True)}
        return QueryDataset(self._catalog, replace(queries[0], entries=entries))


def _equals_any(value: Expression, *choices: Expression) -> Expression:
    """A balanced tree, since a job limits how many steps follow in a row."""
    if len(choices) < 2:
        return logic.unless_missing(logic.applied("==", value, *choices)) if choices else call("!=", value, value)
    half = len(choices) // 2
    return call("or", _equals_any(value, *choices[:half]), _equals_any(value, *choices[half:]))


class QueryArray(Lazy["QueryArray"]):
    """One lazy variable. Names mean what those of `xarray.DataArray` do."""

    @property
    def name(self) -> str:
        return next(iter(self._query.entries))

    @property
    def attrs(self) -> dict[str, Any]:
        """The units, long name and flag meanings of a stored variable. Calculated values have none."""
        return views.variable_attributes(self._catalog, self._query)[self.name]

    @property
    def dt(self) -> TimeFields:
        if not self._is_time():
            raise AttributeError("Only times have dt, as in x.time.dt.month.")
        partner = joining.partner_of(self._query, "time")
        if partner and partner.join and "within" in dict(partner.join.options):
            raise bad_job(
                "A job has the parts only of the driving cell's date. Use the driver's, as in x.time.dt.month."
            )
        return TimeFields(self)

    def rename(self, name: str) -> QueryArray:
        return self._with(replace(self._query, entries={name: self._query.entries[self.name]}))

    def compute(self, *, max_bytes: int = MAX_BYTES) -> xr.DataArray:
        """Runs the job, unless its result would pass `max_bytes`. Interrupting this cancels the job."""
        result = self._submission().compute(max_bytes)
        (array,) = result.data_vars.values()
        return array.assign_attrs(result.attrs)


class TimeFields:
    """The parts of each cell's date, in its dataset's calendar."""

    def __init__(self, time: QueryArray) -> None:
        self.year = time._field("time", Text("year"))
        self.month = time._field("time", Text("month"))
        self.day = time._field("time", Text("day"))
        self.hour = time._field("time", Text("hour"))
        self.minute = time._field("time", Text("minute"))
        self.dayofyear = time._field("time", Text("day_of_365" if time._query.shape.is_noleap else "day_of_year"))
        self.days_in_month = time._field("time", Text("days_in_month"))


Assignment: TypeAlias = "QueryArray | Callable[[QueryDataset], QueryArray]"


class QueryDataset(Lazy["QueryDataset"]):
    """Lazy variables on the same cells or groups. Names mean what those of `xarray.Dataset` do."""

    @property
    def attrs(self) -> dict[str, Any]:
        """What a stored dataset is, and what it covers: its box, resolution, time step and gaps."""
        return views.dataset_attributes(self._catalog, self._query)

    @property
    def data_vars(self) -> dict[str, QueryArray]:
        return {name: self[name] for name in self}

    def assign(self, **arrays: Assignment) -> QueryDataset:
        """Adds or replaces variables."""
        result = self
        for name, array in arrays.items():
            result = result._dataset(result.data_vars | {name: array(result) if callable(array) else array})
        return result

    def compute(self, *, max_bytes: int = MAX_BYTES) -> xr.Dataset:
        """Runs the job, unless its result would pass `max_bytes`. Interrupting this cancels the job."""
        return self._submission().compute(max_bytes)

    @overload
    def __getitem__(self, key: str) -> QueryArray: ...

    @overload
    def __getitem__(self, key: list[str]) -> QueryDataset: ...

    def __getitem__(self, key: str | list[str]) -> QueryArray | QueryDataset:
        if isinstance(key, list) and key:
            return self._dataset({name: self[name] for name in key})
        if not isinstance(key, str) or key not in self:
            raise NotFound("BAD_JOB", f"There is no variable {key!r}. There are: {', '.join(self)}.")
        return QueryArray(self._catalog, replace(self._query, entries={key: self._query.entries[key]}))

    def __getattr__(self, name: str) -> QueryArray:
        if name.startswith("_"):
            raise AttributeError(name)
        if name not in self:
            raise AttributeError(f"There is no variable or method {name!r}. The variables are: {', '.join(self)}.")
        return self[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._query.entries)

    def __len__(self) -> int:
        return len(self._query.entries)

    def __dir__(self) -> list[str]:
        return [*super().__dir__(), *self]

    def _ipython_key_completions_(self) -> list[str]:
        return list(self)
