"""`Array` and `Dataset`: xarray's own classes, with lazy values.

A step is taken on the values by xarray, which gives the labels and a graph. If a job has the same spelling, the step is
taken on that too. Such a job has omitted limits, regions and saves, which a graph of fixed shape cannot have. Values
whose shape is not known before their job runs, such as a swath's, have only that: they are `Unshaped`.
"""

from __future__ import annotations

import inspect
import operator
import os
import warnings
from abc import ABCMeta
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial, wraps
from pathlib import Path
from typing import Any, Never, cast

import numpy as np
import xarray as xr

from trixel.api import groups as job_groups
from trixel.api.arrays import Lazy, QueryDataset, TimeFields
from trixel.catalog import Catalog
from trixel.errors import Error, Refused, Unavailable, bad_job
from trixel.jobs import MAX_BYTES, Job, Submission
from trixel.labelled import groups, in_xarray, rows, running, sources, spellings
from trixel.labelled.in_xarray import loaded, mapped
from trixel.labelled.spellings import Spelling
from trixel.lazy import graph
from trixel.query import joining
from trixel.query.frames import MAP, Cells, Space, Stored
from trixel.query.infinities import InfinityError
from trixel.query.model import Query

_BINARY = "add sub mul truediv floordiv pow mod and or xor".split()
_COMPARISONS = "eq ne lt le gt ge".split()
_UNARY = "neg pos abs invert".split()
# Only a job has these.
_OWN = "bits agg regrid slope cov corr".split() + [name for name in dir(Lazy) if name.startswith("match_")]
_IN_PLACE = "load load_async update close set_close persist pipe".split()
# What xarray's functions read of their operands.
_INNARDS = "variable variables xindexes _variable _variables _coords _indexes _to_temp_dataset".split()


def _job(x: Any) -> Any:
    """None if it has no spelling of a job's own."""
    if isinstance(x, Unshaped | GroupBy):
        return x._job
    spelling = getattr(x, "_spelling", None) if isinstance(x, _Shaped) else None
    return spelling.job if spelling and spelling.holds_for(x) else None


def _bare(x: Any) -> Any:
    if not isinstance(x, _Shaped):
        return x
    return _as(xr.DataArray if isinstance(x, xr.DataArray) else xr.Dataset, x)


def _as(kind: type, x: Any) -> Any:
    """The same variables in another class, as `copy.copy` would put them in the same."""
    result: Any = object.__new__(kind)
    for name in {*(xr.DataArray if isinstance(x, xr.DataArray) else xr.Dataset).__slots__} - {"__weakref__", "_cache"}:
        object.__setattr__(result, name, getattr(x, name))
    return result


def _shaped(plain: Any, job: Any = None) -> Any:
    if type(plain) is tuple:
        return tuple(map(_shaped, plain))
    if not isinstance(plain, xr.DataArray | xr.Dataset):
        return plain
    job = job if spellings.fits(job, plain) else None
    if job is None and not sources.nodes_in(plain):
        return plain
    result = _as(Dataset if isinstance(plain, xr.Dataset) else Array, plain)
    object.__setattr__(result, "_spelling", None if job is None else Spelling.of(result, job))
    return result


def _of_job(job: Any, operands: Sequence[Any]) -> Any:
    """What only a job could give. It has a shape if it lies on the very cells of an operand."""
    if isinstance(job, job_groups.GroupBy):
        return GroupBy(None, job)
    if not isinstance(job, Lazy):
        return job
    if isinstance(frame := job._query.frame, Cells) and isinstance(frame.source, Stored) and not job._query.pooling:
        for each in (each._values if isinstance(each, GroupBy) else each for each in operands):
            if isinstance(each, _Shaped) and (own := _job(each)) is not None and own._query.frame == frame:
                # Whatever is wrong with it is said when it is computed.
                with suppress(Refused):
                    if (plain := sources.on_cells_of(job, _bare(each))) is not None:
                        return _shaped(plain, job)
    return (UnshapedDataset if isinstance(job, QueryDataset) else UnshapedArray)(job)


def _spelled(x: Any, *, at_any_cost: bool = False) -> Any:
    """An operand, as a job's spelling takes it."""
    if (job := _job(x)) is not None:
        return job
    if isinstance(x, job_groups.By):
        return replace(x, array=_spelled(x.array, at_any_cost=True))
    is_labelled = isinstance(x, xr.DataArray | xr.Dataset)
    if is_labelled and sources.nodes_in(x) and at_any_cost:
        return running.OneJob(_bare(x)).spelled()
    if isinstance(x, GroupBy) or (is_labelled and (x.dims or isinstance(x, xr.Dataset) or sources.nodes_in(x))):
        raise _UnspelledError("BAD_JOB", "This needs numbers, or values of the store. Ingest other arrays first.")
    return _bare(x)


class _UnspelledError(Refused):
    pass


def _unspelled(name: str, snapshot: rows.OneSnapshot, x: Any) -> Any:
    """An operand, as xarray takes it."""
    if isinstance(x, Unshaped):
        return type(x)(snapshot.of(x._job))._fetched(name)
    return x._plain() if isinstance(x, GroupBy) else _bare(x)


def _step(
    name: str,
    take: Callable[..., Any],
    arguments: Sequence[Any],
    options: dict[str, Any],
    take_on_job: Callable[..., Any] | None = None,
) -> Any:
    operands: list[Any] = []
    mapped(operands.append, [arguments, options])
    has_own_keys = any(isinstance(each, Space | job_groups.By) for each in operands)
    has_own_keys |= name == "groupby" and isinstance(options.get("time"), str)
    is_own = name in _OWN or (name == "mean" and "weights" in options) or has_own_keys
    job = refusal = None
    try:
        if is_own or any(_job(each) is not None for each in operands):
            own_arguments, own_options = mapped(partial(_spelled, at_any_cost=is_own), [arguments, options])
            job = (take_on_job or take)(*own_arguments, **own_options)
    except (Refused, TypeError, AttributeError) as error:
        if is_own or getattr(error, "code", "BAD_JOB") not in ("BAD_JOB", "BAD_ARGUMENT", "LIMIT_EXCEEDED"):
            raise
        refusal = error if type(error) is Refused else None
    unshaped = [x for x in operands if isinstance(x, Unshaped) or (isinstance(x, GroupBy) and x._grouped is None)]
    if job is not None and (is_own or unshaped):
        return _of_job(job, operands)
    if any(isinstance(each, GroupBy) or each._query.pooling for each in unshaped):
        raise refusal or bad_job(f"The nodes cannot compute {name} of these groups. Reduce them first.")
    try:
        with graph.named(name):
            plain_arguments, plain_options = mapped(partial(_unspelled, name, rows.OneSnapshot()), [arguments, options])
            plain = in_xarray.taken(name, take, plain_arguments, plain_options)
    except (Refused, *in_xarray.ERRORS) as error:
        if job is not None:
            return _of_job(job, operands)
        raise in_xarray.as_refusal(error, refusal).with_traceback(error.__traceback__) from None
    if isinstance(plain, in_xarray.GROUPS):
        if job is not None and sources.may_move(arguments[0]):
            return GroupBy(None, job, arguments[0])
        values, *keys = plain_arguments
        # Anything but a reduction needs a lazy key's values.
        again = cache(lambda: take(values, *mapped(loaded, keys), **mapped(loaded, plain_options)))
        own = arguments[0] if isinstance(arguments[0], _Shaped) else values
        return GroupBy(plain, job, own, again if isinstance(plain, groups.LazyGroups) else None)
    if spellings.pairs_levels_otherwise(job, plain):
        return _of_job(job, operands)
    result = _shaped(plain, job)
    if job is None and isinstance(first := arguments[0], _Shaped) and type(result) is type(first):
        # A copy, or new attributes.
        if _job(first) is not None and first._spelling.holds_for(result):
            object.__setattr__(result, "_spelling", first._spelling)
    return result


def _method(name: str) -> Callable[..., Any]:
    def method(self: Any, /, *arguments: Any, **options: Any) -> Any:
        if name in ("where", "assign"):
            if name == "assign" and len(options) > 1 and any(map(callable, options.values())):
                first, *others = options.items()
                return self.assign(*arguments, **dict([first])).assign(**dict(others))
            arguments, options = mapped(lambda each: each(self) if callable(each) else each, [arguments, options])
        if name == "where" and len(arguments) == 1 and options == {"drop": True}:
            if _is_of_swath(self) and isinstance(arguments[0], UnshapedArray) and _is_of_swath(arguments[0]):
                return rows.passing(self._job, arguments[0]._job, MAX_BYTES)
        if name in ("map", "apply") and isinstance(self, GroupBy) and arguments:
            function = arguments[0]
            arguments = (lambda each, *others, **more: _bare(function(_shaped(each), *others, **more)), *arguments[1:])
        if name == "agg":
            options = {key: partial(_entry, each) if callable(each) else each for key, each in options.items()}

        def selected(job: Any, /, indexers: Any = None, **labels: Any) -> Any:
            return job.sel(spellings.for_rising_axes(self, {**(indexers or {}), **labels}))

        on_job = selected if name == "sel" and isinstance(self, _Shaped) else None
        return _step(name, partial(_called, name), (self, *arguments), options, on_job)

    return method


def _is_of_swath(x: Any) -> bool:
    return isinstance(x, Unshaped) and spellings.is_of_stored_cells(x._job) and x._job._query.shape.is_swath


def _called(name: str, x: Any, /, *arguments: Any, **options: Any) -> Any:
    return getattr(x, name)(*arguments, **options)


def _entry(function: Callable[[Any], Any], values: Lazy[Any]) -> Any:
    return _spelled(function(_of_job(values, ())))


def _operator(name: str, *, is_reflected: bool = False) -> Callable[..., Any]:
    function = getattr(operator, f"__{name}__")
    return lambda *operands: _step(name, function, operands[::-1] if is_reflected else operands, {})


class _Operators:
    __slots__ = ()

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *operands: Any, **options: Any) -> Any:
        return _step(f"numpy.{ufunc.__name__}", getattr(ufunc, method), operands, options)


class _Values(_Operators):
    """What arrays and datasets have besides xarray's names."""

    __slots__ = ()

    @property
    def _query(self) -> Query:
        return self._one_job()._query

    @property
    def _catalog(self) -> Catalog:
        return self._one_job()._catalog

    def _one_job(self) -> Lazy[Any]:
        return cast(Lazy[Any], job if (job := _job(self)) is not None else running.OneJob(_bare(self)).spelled())

    def _result(self) -> Lazy[Any]:
        return self._one_job()

    def _submission(self) -> Submission:
        return self._result()._submission()

    def to_job(self) -> dict[str, Any]:
        """The one job that gives these values."""
        return self._submission().job

    def submit(self) -> Job:
        """Starts the job, and returns once its snapshot is fixed. It can be fetched for a day, from anywhere."""
        return self._submission().submit()

    def save(self, name: str) -> Dataset:
        """Makes the result a stored dataset, without its passing through this machine."""
        (job := self._result()).save(name)
        try:
            return stored(job._catalog, name)
        except Error as error:
            # A refusal would say that nothing was changed.
            raise Unavailable("CATALOG_UNAVAILABLE", f"'{name}' was saved, but could not be opened. {error}") from None

    def download(self, path: str | os.PathLike[str]) -> Path:
        """Streams a result of any size into a `.nc`, `.zarr` or `.csv` file, which appears only when it is whole."""
        return self._result().download(path)


class _Shaped(_Values):
    __slots__ = ()
    _spelling: Any

    def _reduction(self) -> Any:
        return job if (job := _job(self)) is not None and not spellings.is_of_stored_cells(job) else None

    def _result(self) -> Lazy[Any]:
        return job if (job := self._reduction()) is not None else running.OneJob(_bare(self)).spelled()

    def _submission(self) -> Submission:
        return running.OneJob(_bare(self)).submission() if self._reduction() is None else super()._submission()

    def compute(self, *, max_bytes: int = MAX_BYTES, **_: Any) -> Any:
        """Gives a plain xarray object, unless it would pass `max_bytes`. Interrupting this cancels the job."""
        plain = _bare(self)
        if (job := self._reduction()) is not None and (sources.nodes_in(plain) or spellings.reads_variables(job)):
            with suppress(InfinityError):
                return spellings.finished(job.compute(max_bytes=max_bytes), plain, self._spelling)
        return running.computed(plain, max_bytes)

    def explain(self) -> dict[str, Any]:
        """Estimates the jobs' tiles, cells and bytes without running them, and says which part runs where."""
        if (job := self._reduction()) is None:
            return running.explained(_bare(self))
        return dict(job.explain())

    def open(self) -> xr.Dataset:
        """The result as a lazy dataset, whose chunks are computed and fetched as they are read."""
        if (job := self._reduction()) is not None:
            return cast(xr.Dataset, spellings.finished(job.open(), _bare(self), self._spelling))
        plain = _bare(self)
        return cast(
            xr.Dataset, plain if isinstance(plain, xr.Dataset) else plain.to_dataset(name=plain.name or "value")
        )

    def __getattr__(self, name: str) -> Any:
        if name in ("_spelling", "_cache") or name.startswith("__"):
            raise AttributeError(name)
        if name in ("time", *MAP) and (job := _job(self)) is not None and joining.partner_of(job._query, name):
            return UnshapedArray(getattr(job, name))
        if name in self.coords:
            return self[name]
        return super().__getattr__(name)  # type: ignore[misc]

    def __getitem__(self, key: Any) -> Any:
        if not isinstance(key, str):
            return _step("[]", operator.getitem, (self, key), {})
        plain, job = _bare(self), _job(self)
        try:
            found = plain[key]
        except KeyError:
            if isinstance(job, QueryDataset):
                job[key]
            raise
        with suppress(Refused):
            if isinstance(job, QueryDataset) and key in job:
                return _shaped(found, job[key])
            if job is not None and key in ("time", *MAP) and not joining.partner_of(job._query, key):
                return _shaped(found, getattr(job, key))
        return _shaped(found)


class Array(_Shaped, xr.DataArray, metaclass=ABCMeta):
    """One variable of the store, or anything that was worked out from some. It is computed when its values are read."""

    __slots__ = ("_spelling",)

    @property
    def values(self) -> Any:
        with graph.named("values"):
            return self.variable.values

    @values.setter
    def values(self, values: Any) -> None:
        self.variable.values = values

    @property
    def dt(self) -> Any:  # type: ignore[override]
        # xarray looks at the dates of other calendars themselves.
        plain = (loaded(_bare(self)) if self.dtype == object else _bare(self)).dt
        return _TimeFields(plain, job.dt if (job := _job(self)) is not None and job._is_time() else None)


class Dataset(_Shaped, xr.Dataset):
    """Variables of the store, or any that were worked out from them. They are computed when their values are read."""

    __slots__ = ("_spelling",)


class _TimeFields:
    def __init__(self, plain: Any, job: TimeFields | None) -> None:
        self._plain, self._job = plain, job

    def __getattr__(self, name: str) -> Any:
        job = getattr(self._job, name, None)
        if not isinstance(self._plain, Unshaped):
            return _shaped(getattr(self._plain, name), job)
        if job is None:
            return getattr(self._plain._fetched(f"dt.{name}").dt, name)
        (entry,) = job._query.entries.values()
        return UnshapedArray(job._with(replace(job._query, entries={name: entry})))


class Unshaped(_Values):
    """Values that only a job can lay out: those of a swath or a curvilinear grid, groups by `tx` keys, a written job.

    They have a job's spellings. For any other of xarray's, they are computed or fetched first.
    """

    __slots__ = ("_job",)

    def __init__(self, job: Lazy[Any]) -> None:
        self._job: Any = job

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """xarray's functions then look inside, and meet a refusal with a remedy in place of their own TypeError."""
        return xr.Dataset if type(self) is UnshapedDataset else xr.DataArray

    def __reduce_ex__(self, _: object) -> tuple[Any, ...]:
        return type(self), (self._job,)

    def _fetched(self, lacking: str | None, max_bytes: int = MAX_BYTES) -> Any:
        return (
            rows.fetched(self._job, lacking, max_bytes)
            if spellings.is_of_stored_cells(self._job)
            else self._job.compute(max_bytes=max_bytes)
        )

    def compute(self, *, max_bytes: int = MAX_BYTES) -> Any:
        """Gives a plain xarray object, unless it would pass `max_bytes`. Interrupting this cancels the job."""
        return self._fetched(None, max_bytes)

    def copy(self, deep: bool = True, data: Any = None) -> Any:
        return type(self)(self._job) if data is None else self._fetched("copy").copy(deep, data)

    def explain(self) -> dict[str, Any]:
        return dict(self._job.explain())

    def open(self) -> xr.Dataset:
        return cast(xr.Dataset, self._job.open())

    def __getattr__(self, name: str) -> Any:
        kind = self.__class__
        # With any of these, xarray would pair values by position that were fetched at different snapshots.
        if name in _INNARDS or name in ("data", "encoding"):
            raise _without_shape(TypeError if name in _INNARDS else AttributeError)
        if name.startswith("_"):
            raise AttributeError(name)
        if name == "dt":
            return _TimeFields(self, self._job.dt)
        if name == "data_vars":
            return {key: _of_job(each, ()) for key, each in self._job.data_vars.items()}
        is_own = hasattr(type(self._job), name) or (kind is xr.Dataset and name in self._job)
        known = inspect.getattr_static(type(self._job) if is_own else kind, name, None)
        if inspect.isfunction(known):
            return partial(_method(name), self)
        if name == "values" or (known is not None and not is_own):
            return getattr(self._fetched(name), name)
        return _of_job(getattr(self._job, name), ())

    def __array__(self, *_: object, **__: object) -> Never:
        raise _without_shape(TypeError)

    def __bool__(self) -> bool:
        message = "Lazy values are neither true nor false. Combine conditions with & and |, each in brackets."
        raise in_xarray.refusal_like(TypeError)("BAD_JOB", message)

    def __repr__(self) -> str:
        return repr(self._job)

    def _repr_html_(self) -> str:
        return str(self._job._repr_html_())

    def __dir__(self) -> list[str]:
        return dir(self._job)


def _without_shape(kind: type) -> Refused:
    return in_xarray.refusal_like(kind)(
        "BAD_JOB",
        "The values of a swath, or of groups by a tx key, have no shape before their job has run, and this needs one."
        " Call compute() on them first. To stay on the nodes, write x.where(cond, other) for xr.where, x.corr(y) for"
        " xr.corr, x.cov(y) for xr.cov, and ds.assign(name=x) for xr.merge.",
    )


class UnshapedArray(Unshaped):
    __slots__ = ()

    def __float__(self) -> float:
        return float(self._fetched("float"))

    def __int__(self) -> int:
        return int(self._fetched("int"))

    def __format__(self, spec: str) -> str:
        return format(self._fetched("format"), spec) if spec else repr(self)

    def __iter__(self) -> Iterator[Any]:
        yield from self._fetched("a loop")

    def __len__(self) -> Never:
        raise _without_shape(TypeError)

    def to_dataset(self, dim: Hashable = None, *, name: str | None = None, promote_attrs: bool = False) -> Any:
        if dim is not None:
            return self._fetched("to_dataset").to_dataset(dim, name=name, promote_attrs=promote_attrs)
        return UnshapedDataset(self._job._dataset({name or self._job.name: self._job}))

    def __getitem__(self, key: Any) -> Any:
        snapshot = rows.OneSnapshot()
        values, key = mapped(partial(_unspelled, "[]", snapshot), [self, key])
        return values[key]


class UnshapedDataset(Unshaped):
    __slots__ = ()

    def __getitem__(self, key: Any) -> Any:
        return _of_job(self._job[key], ())

    def __iter__(self) -> Iterator[Hashable]:
        yield from self._job

    def __len__(self) -> int:
        return len(self._job)

    def _ipython_key_completions_(self) -> list[str]:
        return list(self._job)


class GroupBy(_Operators):
    """Groups, windows or weights, to be reduced. It has the names of xarray's own such object."""

    def __init__(self, grouped: Any, job: Any, values: Any = None, plain: Callable[[], Any] | None = None) -> None:
        self._grouped, self._job, self._values, self._plain = grouped, job, values, plain or (lambda: grouped)

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """`apply_ufunc` knows groups by their class."""
        return type(self if self._grouped is None else self._grouped)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            return getattr(self._grouped, name)
        if name in groups.REDUCTIONS and self._grouped is not None:
            return partial(self._reduced, name)
        if name in _OWN or (self._grouped is None and hasattr(self._job, name)):
            return partial(_method(name), self)
        if self._grouped is None or not hasattr(self._plain(), name):
            message = f"These groups have no {name}. Reduce them, as with mean or agg."
            raise in_xarray.refusal_like(AttributeError)("BAD_JOB", message)
        return partial(_method(name), self) if callable(found := getattr(self._plain(), name)) else found

    def _reduced(self, name: str, /, *arguments: Any, **options: Any) -> Any:
        if "weights" in options:
            return _method(name)(self, *arguments, **options)
        job = refusal = None
        try:
            job = _called(name, self._job, *arguments, **options)
        except (Refused, TypeError, AttributeError) as error:
            refusal = error if isinstance(error, Refused) else None
        if job is not None and groups.dimensions_left(self._grouped, name, arguments, options):
            job = None
            warnings.warn("As in xarray, this keeps every step. To pool each group's, name 'time' too.", stacklevel=2)
        try:
            with graph.named(self._operation(name)):
                plain = in_xarray.reduced(_bare(self._values), self._grouped, self._plain, name, arguments, options)
        except in_xarray.ERRORS as error:
            if job is None:
                raise in_xarray.as_refusal(error, refusal).with_traceback(error.__traceback__) from None
            return _of_job(job, ())
        return _shaped(plain, job)

    def _operation(self, reduction: str) -> str:
        kind = type(self._grouped).__name__.removeprefix("DataArray").removeprefix("Dataset")
        return f"{kind.lower().replace('lazygroups', 'groupby')}(...).{reduction}"

    def __iter__(self) -> Iterator[Any]:
        return map(_shaped, self._plain())

    def __getitem__(self, key: Any) -> Any:
        return _shaped(self._plain()[key])

    def __len__(self) -> int:
        return len(self._plain())

    def __repr__(self) -> str:
        return repr(self._job if self._grouped is None else self._plain())


def stored(catalog: Catalog, name: str) -> Dataset:
    plain, job = sources.stored(catalog, name)
    return cast(Dataset, UnshapedDataset(job) if plain is None else _shaped(plain, job))


def written(catalog: Catalog, query: Query) -> Dataset:
    return cast(Dataset, UnshapedDataset(QueryDataset(catalog, query)))


for _name in (*_BINARY, *_COMPARISONS, *_UNARY):
    setattr(_Operators, f"__{_name}__", _operator(_name))
for _name in _BINARY:
    setattr(_Operators, f"__r{_name}__", _operator(_name, is_reflected=True))
    setattr(_Operators, f"__i{_name}__", _operator(_name))
for _name in _OWN:
    setattr(_Values, _name, wraps(getattr(Lazy, _name))(_method(_name)))
for _kind, _plain in (Array, xr.DataArray), (Dataset, xr.Dataset):
    for _name in dir(_plain):
        _found = inspect.getattr_static(_plain, _name)
        if inspect.isfunction(_found) and not (_name.startswith("_") or _name in _IN_PLACE or hasattr(_Shaped, _name)):
            if _name not in ("get", "items", "keys", "values", "get_axis_num", "get_index"):
                setattr(_kind, _name, wraps(_found)(_method(_name)))
Array.register(UnshapedArray)
Dataset.register(UnshapedDataset)
