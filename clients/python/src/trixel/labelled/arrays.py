"""`Array` and `Dataset`: xarray's own classes, with lazy values.

A step is taken on the values, by xarray, which gives the labels and a graph. If a job has the same spelling, the step is
taken on that too. Such a job has omitted limits, regions and saves, which a graph of fixed shape cannot have. Values
whose shape is not known before their job runs, such as a swath's, have only that: they are `Unshaped`.
"""

from __future__ import annotations

import inspect
import operator
import os
from abc import ABCMeta
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import suppress
from functools import cache, partial, wraps
from pathlib import Path
from typing import Any, NamedTuple, Never, cast

import numpy as np
import xarray as xr
from xarray.computation.rolling import Coarsen, Rolling
from xarray.computation.weighted import Weighted
from xarray.core.groupby import GroupBy as PlainGroupBy

from trixel.api import groups as job_groups
from trixel.api.arrays import Lazy, QueryArray, QueryDataset, TimeFields
from trixel.catalog import Catalog
from trixel.errors import Error, Refused, Unavailable, bad_job
from trixel.jobs import MAX_BYTES, Job
from trixel.labelled import groups, methods, rows, running, sources
from trixel.lazy.duck import Deferred
from trixel.query import joining
from trixel.query.frames import MAP, Cells, Stored
from trixel.query.model import Query

_BINARY = "add sub mul truediv floordiv pow mod and or xor".split()
_COMPARISONS = "eq ne lt le gt ge".split()
_UNARY = "neg pos abs invert".split()
# Only a job has these.
_OWN = "bits agg regrid slope cov corr".split() + [name for name in dir(Lazy) if name.startswith("match_")]
_IN_PLACE = "load load_async update close set_close persist pipe".split()


class _Spelling(NamedTuple):
    """A job, and what the values and labels were that it gives. Whatever changes those in place ends it."""

    job: Lazy[Any]
    state: list[Any]


def _state(x: Any) -> list[Any]:
    arrays = x.data_vars.variables if isinstance(x, xr.Dataset) else {x.name: x.variable}
    values = [
        (name, each.dims, each._data.node if isinstance(each._data, Deferred) else each.values.tobytes())
        for name, each in arrays.items()
    ]
    return [values, dict(x.indexes)]


def _is_as(x: Any, state: list[Any]) -> bool:
    values, indexes = _state(x)
    return bool(values == state[0] and indexes.keys() == state[1].keys()) and all(
        each.equals(state[1][name]) for name, each in indexes.items()
    )


def _job(x: Any) -> Any:
    """None if it has no spelling of a job's own."""
    if isinstance(x, Unshaped | GroupBy):
        return x._job
    spelling = getattr(x, "_spelling", None) if isinstance(x, _Shaped) else None
    return spelling.job if spelling and _is_as(x, spelling.state) else None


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
    kinds = {each.dtype.kind for each in (plain.data_vars.values() if isinstance(plain, xr.Dataset) else [plain])}
    is_alike = isinstance(job, QueryDataset if isinstance(plain, xr.Dataset) else QueryArray)
    if not (is_alike and {*job.dims} == {*plain.dims} and (kinds <= {*"biuf"} or job._is_time())):
        job = None
    if job is None and not sources.nodes_in(plain):
        return plain
    result = _as(Dataset if isinstance(plain, xr.Dataset) else Array, plain)
    object.__setattr__(result, "_spelling", None if job is None else _Spelling(job, _state(result)))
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
                if (plain := sources.on_cells_of(job, each)) is not None:
                    return _shaped(plain, job)
    return (UnshapedDataset if isinstance(job, QueryDataset) else UnshapedArray)(job)


def _mapped(change: Callable[[Any], Any], value: Any) -> Any:
    if type(value) is dict:
        return {name: _mapped(change, each) for name, each in value.items()}
    return type(value)(_mapped(change, each) for each in value) if type(value) in (list, tuple) else change(value)


def _spelled(x: Any, *, at_any_cost: bool = False) -> Any:
    if (job := _job(x)) is not None:
        return job
    is_labelled = isinstance(x, xr.DataArray | xr.Dataset)
    if is_labelled and sources.nodes_in(x) and at_any_cost:
        return running.as_job(x)
    if isinstance(x, GroupBy) or (is_labelled and (x.dims or isinstance(x, xr.Dataset) or sources.nodes_in(x))):
        raise bad_job("An operand must be a number or values of the store. Ingest arrays first, or call compute().")
    return x


def _unspelled(name: str, x: Any) -> Any:
    return x._fetched(name) if isinstance(x, Unshaped) else x._plain if isinstance(x, GroupBy) else _bare(x)


def _step(
    name: str,
    take: Callable[..., Any],
    arguments: tuple[Any, ...],
    options: dict[str, Any],
    in_xarray: Callable[..., Any] | None = None,
) -> Any:
    operands: list[Any] = []
    _mapped(operands.append, [arguments, options])
    is_own = (
        name in _OWN
        or "weights" in options
        and name == "mean"
        or any(isinstance(each, job_groups.Key.__args__[:-1]) for each in operands)
    )  # type: ignore[attr-defined]
    job = refusal = None
    try:
        job = take(
            *_mapped(partial(_spelled, at_any_cost=is_own), arguments),
            **_mapped(partial(_spelled, at_any_cost=is_own), options),
        )
    except Refused as error:
        if is_own or error.code not in ("BAD_JOB", "BAD_ARGUMENT", "LIMIT_EXCEEDED"):
            raise
        refusal = error
    except (TypeError, AttributeError):
        if is_own:
            raise
    is_unshaped = any(
        isinstance(each, Unshaped) or (isinstance(each, GroupBy) and each._plain is None) for each in operands
    )
    if job is not None and (is_own or is_unshaped):
        return _of_job(job, operands)
    if is_unshaped and any(
        isinstance(each, GroupBy | np.ndarray) or (isinstance(each, Unshaped) and each._query.pooling)
        for each in operands[: len(arguments)]
    ):
        raise refusal or bad_job(f"The nodes cannot compute {name} of these values. Call compute() first.")
    try:
        with running.named(name):
            plain = _in_xarray(in_xarray or take, name, arguments, options, job)
    except (TypeError, ValueError, KeyError, IndexError, OverflowError) as error:
        if job is not None:
            return _of_job(job, operands)
        raise _as_refusal(error, refusal) from None
    except Refused as error:
        if refusal and is_unshaped:
            raise Refused(refusal.code, f"{refusal.message} {error.message}") from None
        raise
    if isinstance(plain, PlainGroupBy | groups.Grouping | Rolling | Coarsen | Weighted):
        return _grouped(plain, job, name, arguments, options)
    if job is None and isinstance(first := arguments[0], _Shaped) and type(plain) is type(_bare(first)):
        if (own := _job(first)) is not None and _is_as(plain, first._spelling.state):
            job = own
    return _shaped(plain, job)


def _in_xarray(
    take: Callable[..., Any], name: str, arguments: tuple[Any, ...], options: dict[str, Any], job: Any
) -> Any:
    arguments, options = _mapped(partial(_unspelled, name), [arguments, options])
    if name == "sel" and job is not None:
        parent, labels = sources.with_jobs_selection(arguments[0], dict(*arguments[1:], **options), job)
        return parent.sel(labels)
    if name in ("groupby", "groupby_bins") and (
        grouping := groups.of_lazy_key(arguments[0], name, arguments[1:], options)
    ):
        return grouping
    if (
        name in methods.BY_NAME
        and isinstance(arguments[0], xr.DataArray | xr.Dataset)
        and sources.nodes_in(arguments[0])
    ):
        if (result := methods.BY_NAME[name](*arguments, **options)) is not NotImplemented:
            return result
    # xarray cannot do some things with chunked arrays. Keys and indexers are computed first, and then all.
    for first in (len(arguments) + 1, 1, 0):
        try:
            result = take(
                *arguments[:first],
                *_mapped(_loaded, arguments[first:]),
                **(options if first > len(arguments) else _mapped(_loaded, options)),
            )
            _check_overlap(result, arguments)
            return result
        except (TypeError, ValueError, KeyError, NotImplementedError) as error:
            if (
                isinstance(error, Error)
                or not first
                or not any(each in str(error).lower() for each in ("chunk", "dask"))
            ):
                raise
    raise AssertionError


def _loaded(x: Any) -> Any:
    if isinstance(x, xr.Dataset):
        return x.map(_loaded, keep_attrs=True)
    return x.copy(data=x.values) if isinstance(x, xr.DataArray) and isinstance(x.data, Deferred) else x


def _check_overlap(result: Any, operands: Sequence[Any]) -> None:
    grids = [each for each in operands if isinstance(each, xr.DataArray | xr.Dataset)]
    for name in ("time", *MAP) if isinstance(result, xr.DataArray | xr.Dataset) else ():
        lengths = [each.sizes[name] for each in grids if name in each.indexes]
        if result.sizes.get(name) == 0 and len(lengths) > 1 and all(lengths):
            raise bad_job(
                f"The operands share no label of '{name}', and only equal labels align. Put one on the other's cells,"
                " as in b.match_cell(a, within='1h') or b.regrid(a, 'bilinear')."
            )


@cache
def _refusal_like(kind: type[Exception]) -> type[Refused]:
    return type("Refused", (Refused, kind), {"__module__": Refused.__module__})


def _as_refusal(error: Exception, refusal: Refused | None) -> Exception:
    """Whoever catches xarray's kind of error, or this package's, catches it."""
    if isinstance(error, Error) or refusal is None:
        return error
    kind = next(
        each for each in (TypeError, KeyError, IndexError, OverflowError, ValueError) if isinstance(error, each)
    )
    return _refusal_like(kind)(refusal.code, f"{refusal.message} xarray says: {error}")


def _grouped(plain: Any, job: Any, name: str, arguments: tuple[Any, ...], options: dict[str, Any]) -> GroupBy:
    values = arguments[0]._fetched(name) if isinstance(arguments[0], Unshaped) else arguments[0]
    if job is not None and sources.may_move(values):
        return GroupBy(None, job, values)
    if not isinstance(plain, groups.Grouping):
        return GroupBy(plain, job, values)
    # Anything but a reduction needs the key's values.
    again = cache(lambda: getattr(_bare(values), name)(*_mapped(lambda x: _loaded(_bare(x)), arguments[1:]), **options))
    return GroupBy(again, None, values, plain)


def _method(name: str) -> Callable[..., Any]:
    def method(self: Any, *arguments: Any, **options: Any) -> Any:
        if name in ("where", "assign"):
            if name == "assign" and len(options) > 1 and any(map(callable, options.values())):
                first, *others = options.items()
                return self.assign(*arguments, **dict([first])).assign(**dict(others))
            arguments, options = _mapped(lambda each: each(self) if callable(each) else each, [arguments, options])
        if name == "agg":
            options = {key: partial(_entry, each) if callable(each) else each for key, each in options.items()}
        return _step(name, partial(_called, name), (self, *arguments), options, partial(_called, name))

    return method


def _called(name: str, x: Any, *arguments: Any, **options: Any) -> Any:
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
        return cast(Lazy[Any], job if (job := _job(self)) is not None else running.as_job(self))

    def _result(self) -> Lazy[Any]:
        return self._one_job()

    def to_job(self) -> dict[str, Any]:
        """The one job that gives these values."""
        return self._result().to_job()

    def submit(self) -> Job:
        """Starts the job, and returns once its snapshot is fixed. It can be fetched for a day, from anywhere."""
        return self._result().submit()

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


def _is_stored(job: Lazy[Any]) -> bool:
    return isinstance(frame := job._query.frame, Cells) and isinstance(frame.source, Stored)


class _Shaped(_Values):
    __slots__ = ()
    _spelling: _Spelling | None

    def _reduction(self) -> Lazy[Any] | None:
        return job if (job := _job(self)) is not None and not _is_stored(job) else None

    def _result(self) -> Lazy[Any]:
        return job if (job := self._reduction()) is not None else running.as_job(self)

    def compute(self, *, max_bytes: int = MAX_BYTES, **_: Any) -> Any:
        """Gives a plain xarray object, unless it would pass `max_bytes`. Interrupting this cancels the job."""
        plain = _bare(self)
        if (job := self._reduction()) is None or not sources.nodes_in(plain):
            return running.computed(plain, max_bytes)
        result = job.compute(max_bytes=max_bytes)  # type: ignore[attr-defined]
        result = result.assign_coords(
            {name: each.variable for name, each in plain.coords.items() if not each.dims and name not in result.coords}
        )
        if isinstance(plain, xr.DataArray):
            return _typed(result, plain)
        return result.assign({name: _typed(result[name], plain[name]) for name in result if name in plain})

    def explain(self) -> dict[str, Any]:
        """Estimates the jobs' tiles, cells and bytes without running them, and says which part runs where."""
        if (job := self._reduction()) is None:
            return running.explained(_bare(self))
        return _explained(job)

    def open(self) -> xr.Dataset:
        """The result as a lazy dataset, whose chunks are computed and fetched as they are read."""
        if (job := self._reduction()) is not None:
            return job.open()
        plain = _bare(self)
        return cast(
            xr.Dataset, plain if isinstance(plain, xr.Dataset) else plain.to_dataset(name=plain.name or "value")
        )

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        if name in ("time", *MAP) and (job := _job(self)) is not None:
            partner = joining.partner_of(job._query, name)
            if partner and partner.join:
                return UnshapedArray(getattr(job, name))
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


def _explained(job: Lazy[Any]) -> dict[str, Any]:
    submission = job._submission()
    return submission.explain() | {"on_nodes": [submission.job], "on_client": {"operations": [], "cell_bytes": 0}}


def _typed(result: xr.DataArray, like: xr.DataArray) -> xr.DataArray:
    is_whole = like.dtype.kind in "biu" and not np.isnan(result.values).any()
    return result.astype(like.dtype, keep_attrs=True) if is_whole else result


class Array(_Shaped, xr.DataArray, metaclass=ABCMeta):  # type: ignore[misc]
    """One variable of the store, or anything that was worked out from some. It is computed when its values are read."""

    __slots__ = ("_spelling",)

    @property
    def dt(self) -> Any:  # type: ignore[override]
        return _TimeFields(_bare(self).dt, job.dt if (job := _job(self)) is not None and job._is_time() else None)


class Dataset(_Shaped, xr.Dataset):  # type: ignore[misc]
    """Variables of the store, or any that were worked out from them. They are computed when their values are read."""

    __slots__ = ("_spelling",)


class _TimeFields:
    def __init__(self, plain: Any, job: TimeFields | None) -> None:
        self._plain, self._job = plain, job

    def __getattr__(self, name: str) -> Any:
        job = getattr(self._job, name, None)
        return (
            UnshapedArray(job) if self._plain is None and job is not None else _shaped(getattr(self._plain, name), job)
        )


class Unshaped(_Values):
    """Values that only a job can lay out: those of a swath or a curvilinear grid, groups by `tx` keys, a written job.

    They have a job's spellings. For any other of xarray's, they are computed or fetched first.
    """

    __slots__ = ("_job",)

    def __init__(self, job: Lazy[Any]) -> None:
        self._job: Any = job

    def _fetched(self, lacking: str | None, max_bytes: int = MAX_BYTES) -> Any:
        return (
            rows.fetched(self._job, lacking, max_bytes)
            if _is_stored(self._job)
            else self._job.compute(max_bytes=max_bytes)
        )

    def compute(self, *, max_bytes: int = MAX_BYTES) -> Any:
        """Gives a plain xarray object, unless it would pass `max_bytes`. Interrupting this cancels the job."""
        return self._fetched(None, max_bytes)

    def explain(self) -> dict[str, Any]:
        return _explained(self._job)

    def open(self) -> xr.Dataset:
        return cast(xr.Dataset, self._job.open())

    def __getattr__(self, name: str) -> Any:
        kind = xr.Dataset if isinstance(self._job, QueryDataset) else xr.DataArray
        # With the last three, xarray would pair these values with its own by position.
        if name.startswith("_") or name in ("variable", "data", "encoding"):
            raise AttributeError(name)
        if name == "dt":
            return _TimeFields(None, self._job.dt)
        if name == "data_vars":
            return {key: self[key] for key in self._job.data_vars}
        is_own = hasattr(type(self._job), name) or (kind is xr.Dataset and name in self._job)
        known = inspect.getattr_static(type(self._job) if is_own else kind, name, None)
        if inspect.isfunction(known):
            return partial(_method(name), self)
        if name == "values" or (known is not None and not is_own):
            return getattr(self._fetched(name), name)
        return _of_job(getattr(self._job, name), ())

    def __array__(self, *_: object, **__: object) -> Never:
        raise TypeError("These values have no shape before their job has run. Call compute() first.")

    def __bool__(self) -> bool:
        raise TypeError("Lazy values are neither true nor false. Combine conditions with & and |, each in brackets.")

    def __repr__(self) -> str:
        return repr(self._job)

    def _repr_html_(self) -> str:
        return str(self._job._repr_html_())

    def __dir__(self) -> list[str]:
        return dir(self._job)


class UnshapedArray(Unshaped):
    __slots__ = ()

    def __getitem__(self, key: Any) -> Any:
        return self._fetched("[]")[key]


class UnshapedDataset(Unshaped):
    __slots__ = ()

    def __getitem__(self, key: Any) -> Any:
        return _of_job(self._job[key], ())

    def __iter__(self) -> Iterator[Hashable]:
        return iter(self._job)

    def __len__(self) -> int:
        return len(self._job)

    def _ipython_key_completions_(self) -> list[str]:
        return list(self._job)


class GroupBy(_Operators):
    """Groups, windows or weights, to be reduced. It has the names of xarray's own such object."""

    def __init__(self, plain: Any, job: Any, values: Any = None, grouping: groups.Grouping | None = None) -> None:
        self._given, self._job, self._values, self._grouping = plain, job, values, grouping

    @property
    def _plain(self) -> Any:
        return self._given() if self._grouping else self._given

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        if name in groups.REDUCTIONS and self._given is not None:
            return partial(self._reduced, name)
        if name in _OWN or (self._given is None and hasattr(self._job, name)):
            return partial(_method(name), self)
        if self._given is None:
            raise _refusal_like(AttributeError)(
                "BAD_JOB", f"These groups have no {name}. Reduce them, as with mean or agg."
            )
        return partial(_method(name), self) if callable(found := getattr(self._plain, name)) else found

    def _reduced(self, name: str, *arguments: Any, **options: Any) -> Any:
        if "weights" in options:
            return _method(name)(self, *arguments, **options)
        job = None
        with suppress(Refused, TypeError, AttributeError):
            job = _called(name, self._job, *arguments, **options)
        with running.named(name), xr.set_options(use_numbagg=False, use_bottleneck=False, use_flox=False):
            result, values = NotImplemented, _bare(self._values)
            if (self._grouping or isinstance(self._given, PlainGroupBy)) and sources.nodes_in(values):
                groupings = [self._grouping] if self._grouping else groups.of_xarray(self._given)
                result = groups.reduced(values, groupings, name, arguments, options)
            if result is NotImplemented:
                result = _called(name, self._plain, *arguments, **options)
            if isinstance(self._given, Coarsen) and not arguments:
                result = methods.coarsened(result, self._given, name, options)
            elif isinstance(self._given, Rolling):
                result = methods.rolled(result, self._given, name)
        return _shaped(result, job)

    def __iter__(self) -> Iterator[Any]:
        return map(_shaped, self._plain)

    def __getitem__(self, key: Any) -> Any:
        return _shaped(self._plain[key])

    def __len__(self) -> int:
        return len(self._plain)

    def __repr__(self) -> str:
        return repr(self._job if self._given is None else self._plain)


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
