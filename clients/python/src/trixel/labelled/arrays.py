"""`Array` and `Dataset`: xarray's own classes, with lazy values.

xarray takes each step, which gives the labels and a graph, and that graph alone is computed. Values whose shape is not
known before their job runs, such as a swath's, have a job in its place: they are `Unshaped`.
"""

from __future__ import annotations

import inspect
import operator
import os
import warnings
from abc import ABCMeta
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import replace
from functools import cache, partial, wraps
from pathlib import Path
from typing import Any, Never, TypeVar, cast

import numpy as np
import xarray as xr

from trixel.api import groups as job_groups
from trixel.api.arrays import Lazy, QueryArray, QueryDataset
from trixel.catalog import Catalog, one_version
from trixel.errors import Error, Refused, Unavailable, bad_job
from trixel.jobs import MAX_BYTES, Job, Submission
from trixel.labelled import (
    clock,
    groups,
    in_place,
    in_xarray,
    matched,
    own_spellings,
    pairing,
    pairs,
    recipes,
    rows,
    running,
    sources,
)
from trixel.labelled.crossing import OneJob
from trixel.labelled.in_xarray import loaded, mapped
from trixel.labelled.recipes import Origin, Recipe
from trixel.lazy import graph, plans
from trixel.lazy.duck import Deferred
from trixel.lazy.graph import Node
from trixel.lazy.places import GRID
from trixel.query.frames import MAP, Grid, Space
from trixel.query.grouping import names_in
from trixel.query.model import Query
from trixel.versions import OutdatedError, outdated

T = TypeVar("T")

_BINARY = "add sub mul truediv floordiv pow mod and or xor".split()
_COMPARISONS = "eq ne lt le gt ge".split()
_UNARY = "neg pos abs invert".split()
# Only a job has these.
_OWN = "bits agg regrid slope cov corr".split() + [name for name in dir(Lazy) if name.startswith("match_")]
_MAX_KEPT_BYTES = 2**22
_IN_PLACE = "load load_async update close set_close persist pipe".split()
# What xarray's functions read of their operands.
_INNARDS = "variable variables xindexes _variable _variables _coords _indexes _to_temp_dataset".split()


def _bare(x: Any) -> Any:
    if not isinstance(x, _Shaped):
        return x
    in_place.settle(x)
    return _as(xr.DataArray if isinstance(x, xr.DataArray) else xr.Dataset, x)


def _as(kind: type, x: Any) -> Any:
    """The same variables in another class, as `copy.copy` would put them in the same."""
    result: Any = object.__new__(kind)
    for name in {*(xr.DataArray if isinstance(x, xr.DataArray) else xr.Dataset).__slots__} - {"__weakref__", "_cache"}:
        object.__setattr__(result, name, getattr(x, name))
    return result


def _shaped(plain: Any, recipe: Recipe | None = None, *, is_of_labels: bool = False) -> Any:
    """Values in memory are xarray's own, unless they are worked out from the labels, which a job has too."""
    if type(plain) is tuple:
        return tuple(map(_shaped, plain))
    if not isinstance(plain, xr.DataArray | xr.Dataset):
        return plain
    if not (is_of_labels or sources.nodes_in(plain) or clock.is_marked(plain)):
        return plain
    result = _as(Dataset if isinstance(plain, xr.Dataset) else Array, plain)
    _remember(result, recipe)
    return result


def _remember(x: Any, recipe: Recipe | None) -> None:
    object.__setattr__(x, "_made", recipe and (recipe.giving(x), in_place.state_of(x)))


def _recipe(x: Any) -> Recipe | None:
    """None if it is not known how it was made, as after `xr.where`, or if it has been changed in place since."""
    if isinstance(x, Unshaped | GroupBy):
        return x._recipe
    made = getattr(x, "_made", None) if isinstance(x, _Shaped) else None
    return made[0] if made and made[1] == in_place.state_of(_bare(x)) else None


def _kept(x: Any) -> Any:
    """An operand, as a recipe has it. The user may go on to change theirs."""
    if isinstance(x, job_groups.By):
        return replace(x, array=_kept(x.array))
    if recipe := _recipe(x):
        return recipe
    if not isinstance(x, xr.DataArray | xr.Dataset | np.ndarray):
        # A user's function may give something else when it is called again.
        return recipes.FORGOTTEN if callable(x) and not isinstance(x, type | np.ufunc) else x
    plain = _bare(x)
    is_in_memory = isinstance(plain, np.ndarray) or not sources.nodes_in(plain)
    # One with the old steps would keep new ones out.
    if is_in_memory and (plain.nbytes > _MAX_KEPT_BYTES or "time" in getattr(plain, "dims", ())):
        return recipes.FORGOTTEN
    return _shaped(plain.copy())


def _listed(x: Any) -> Any:
    return list(x) if isinstance(x, Iterator) else x


def _premises(*operands: Any) -> tuple[Node, ...]:
    """The graphs that they were made of. They hold at any version at which those do."""
    found: list[Node] = []
    for x in (each.array if isinstance(each, job_groups.By) else each for each in operands):
        if isinstance(x, Unshaped | GroupBy):
            found += x._premises
        elif isinstance(x, xr.DataArray | xr.Dataset):
            found += sources.nodes_in(x)
    return tuple(dict.fromkeys(found))


def _of_job(job: Any, recipe: Recipe | None = None, operands: Sequence[Any] = ()) -> Any:
    """What only a job could give. It has a shape if it lies on the very cells of an operand."""
    if not isinstance(job, Lazy | job_groups.GroupBy):
        return job
    recipe = replace(recipe, job=job) if recipe else Recipe.of_job(job, _of_job)
    if isinstance(job, job_groups.GroupBy):
        return GroupBy(None, recipe, operands[0] if operands else None, _premises(*operands))
    if rows.is_of_stored_cells(job) and not job._query.pooling:
        for each in (each._values if isinstance(each, GroupBy) else each for each in operands):
            own = recipes.translated(_recipe(each)) if isinstance(each, _Shaped) else None
            if own is not None and own._query.frame == job._query.frame and (cells := matched.cells_of(_bare(each))):
                return _shaped(matched.under_labels(job, _bare(each), cells, _premises(*operands)), recipe)
    return (UnshapedDataset if isinstance(job, QueryDataset) else UnshapedArray)(job, recipe, _premises(*operands))


def _crossed(x: Any, *, with_places: bool = False, may_leave_area: bool = False, is_partner: bool = False) -> Any:
    """An operand, as a job's own spelling takes it. `with_places`, a picked row or column keeps its position."""
    if isinstance(x, job_groups.By):
        return replace(x, array=_crossed(x.array, with_places=with_places, may_leave_area=may_leave_area))
    if isinstance(x, Unshaped):
        return x._job
    job = recipes.translated(_recipe(x))
    is_labelled = isinstance(x, xr.DataArray | xr.Dataset)
    if job is not None and not (with_places and is_labelled and {*MAP} & {*x.coords} - {*job._query.shape.space}):
        return job
    if is_labelled and sources.nodes_in(x):
        one = OneJob(_bare(x), with_places=with_places)
        return one.reduced() if is_partner else one.on_cells(may_leave_area=may_leave_area)
    if isinstance(x, GroupBy) or recipes.is_foreign(x):
        raise bad_job("This needs numbers, or values of the store. Ingest other arrays first.")
    return _bare(x)


def _unspelled(name: str, x: Any) -> Any:
    """An operand, as xarray takes it."""
    if isinstance(x, Unshaped):
        return x._fetched(name)
    return x._plain() if isinstance(x, GroupBy) else _bare(x)


def _step(
    name: str,
    take: Callable[..., Any],
    arguments: Sequence[Any],
    options: dict[str, Any],
    spell: Callable[..., Any] | None = None,
) -> Any:
    """`spell` takes the same step on a job's values, where `take` would not."""
    arguments, options = mapped(_listed, [arguments, options])
    recipe = Recipe.of_step(name, take, spell or take, *mapped(_kept, [arguments, options]))
    with one_version():
        is_a_way_out = name in ("item", "as_numpy") or (name.startswith("to_") and name != "to_dataset")
        if not (is_a_way_out and recipes.is_outdated(recipe, only_for_steps=True)):
            try:
                return _taken(recipe, arguments, options)
            except (OutdatedError, KeyError):
                # A label may have come since the dataset was taken.
                if not recipes.is_outdated(recipe):
                    raise
        return recipes.rebuilt(recipe)


def _taken(recipe: Recipe, arguments: Sequence[Any], options: dict[str, Any]) -> Any:
    name, operands = recipe.name, list[Any]()
    mapped(operands.append, [arguments, options])
    has_own_keys = any(isinstance(each, Space | job_groups.By) for each in operands)
    has_own_keys |= name == "groupby" and isinstance(options.get("time"), str)
    unshaped = [x for x in operands if isinstance(x, Unshaped) or (isinstance(x, GroupBy) and x._grouped is None)]
    take = recipe.take
    if name in _OWN or (name == "mean" and "weights" in options) or has_own_keys:
        first = arguments[0]
        has_shape = not unshaped and (not isinstance(first, GroupBy) or groups.are_xarrays(first._grouped))
        if has_shape and name == "agg" and (found := _aggregated(*arguments, **options)) is not None:
            job = None if recipe.is_whole else recipes.translated(replace(recipe, options=options))
            return _shaped(found, replace(recipe, job=job))
        if not (has_shape and name in pairs.BY_NAME):
            return _by_a_job(recipe, arguments, options, operands)
        take = pairs.BY_NAME[name]
    job, refusal = recipes.attempted(recipe) if unshaped else (None, None)
    if job is not None:
        return _of_job(job, recipe, operands)
    if any(isinstance(each, GroupBy) or each._query.pooling for each in unshaped):
        raise refusal or bad_job(f"The nodes cannot compute {name} of these groups. Reduce them first.")
    try:
        with graph.named(name):
            plain_arguments, plain_options = mapped(partial(_unspelled, name), [arguments, options])
            plain = in_xarray.taken(name, take, plain_arguments, plain_options)
    except in_xarray.ERRORS as error:
        job, refusal = (None, refusal) if unshaped else recipes.attempted(recipe)
        if job is not None and own_spellings.is_only_a_jobs(name, error, _bare(arguments[0]), arguments[1:], options):
            return _of_job(job, recipe, operands)
        raise in_xarray.as_refusal(error, refusal).with_traceback(error.__traceback__) from None
    is_of_labels = bool(recipe.origins) and not (unshaped or _premises(*operands))
    if isinstance(plain, in_xarray.GROUPS):
        values, *keys = plain_arguments
        # Anything but a reduction needs a lazy key's values.
        again = cache(
            lambda: in_xarray.taken(name, recipe.take, [values, *mapped(loaded, keys)], mapped(loaded, plain_options))
        )
        own = arguments[0] if isinstance(arguments[0], _Shaped) else values
        return GroupBy(
            plain, recipe, own, _premises(*operands), again if isinstance(plain, groups.LazyGroups) else None
        )
    plain = running.resting_on_nothing(plain, _premises(*operands))
    if own_spellings.changes_nothing(name, plain_arguments[0], plain):
        recipe = replace(recipe, spell=own_spellings.unchanged)
    return _shaped(plain, recipe, is_of_labels=is_of_labels)


def _by_a_job(recipe: Recipe, arguments: Sequence[Any], options: dict[str, Any], operands: Sequence[Any]) -> Any:
    name, driver = recipe.name, arguments[1] if len(arguments) > 1 else options.get("x")
    if is_match := name.startswith("match_"):
        is_by_distance = name in ("match_nearest", "match_radius", "match_trixel")
        partner = _crossed(arguments[0], with_places=is_by_distance, is_partner=True)
    if is_match and isinstance(driver, _Shaped) and (cells := matched.cells_for(_bare(driver), partner)):
        on = QueryArray(matched.catalog_of(driver), cells.query.on_cells()[1])
        job = recipe.take(partner, on, *arguments[2:], **{key: each for key, each in options.items() if key != "x"})
        premises = _premises(driver, *arguments[: not rows.is_of_stored_cells(partner)])
        if isinstance(own := recipe.arguments[0], Recipe):
            recipe = replace(recipe, arguments=(replace(own, job=partner), *recipe.arguments[1:]))
        return _shaped(matched.under_labels(job, _bare(driver), cells, premises), recipe)
    crossed = partial(
        _crossed,
        with_places=is_match or name == "regrid" or any(isinstance(each, Space) for each in operands),
        may_leave_area=name == "regrid" or any(isinstance(each, Grid) for each in operands),
    )
    own_arguments, own_options = mapped(crossed, [[partner, *arguments[1:]] if is_match else arguments, options])
    return _of_job((recipe.spell or recipe.take)(*own_arguments, **own_options), recipe, operands)


def _aggregated(x: Any, /, dim: Any = None, **entries: Any) -> xr.Dataset | None:
    """None if it takes a job's own `agg`, which gives a function's reductions their groups and dimensions."""
    is_grouped = isinstance(x, GroupBy)
    if not entries or not isinstance(x._values if is_grouped else x, Array):
        return None
    if is_grouped and dim is not ...:
        dim = [*(names_in(dim) or frozenset()) | groups.dimensions_of(x._grouped)]
    found = {}
    for name, entry in entries.items():
        if isinstance(entry, str) and entry in job_groups.NAMED_REDUCTIONS:
            found[name] = getattr(x, entry)(dim)
        elif callable(entry) and dim is None and isinstance(own := entry(x), Array) and not own.dims:
            found[name] = own.drop_vars("quantile", errors="ignore")
        else:
            return None
    return xr.Dataset(mapped(_bare, found))


def _method(name: str) -> Callable[..., Any]:
    def method(self: Any, /, *arguments: Any, **options: Any) -> Any:
        if name in ("where", "assign"):
            arguments, options = mapped(lambda each: each(self) if callable(each) else each, [arguments, options])
        if name == "where" and len(arguments) == 1 and options == {"drop": True}:
            if _is_of_swath(self) and isinstance(arguments[0], UnshapedArray) and _is_of_swath(arguments[0]):
                return rows.passing(self._job, arguments[0]._job, MAX_BYTES)
        if name in ("map", "apply") and isinstance(self, GroupBy) and arguments:
            function = arguments[0]
            arguments = (lambda each, *others, **more: _bare(function(_shaped(each), *others, **more)), *arguments[1:])
        spell = own_spellings.selection(_bare(self)) if name == "sel" and isinstance(self, _Shaped) else None
        return _step(name, partial(_called, name), (self, *arguments), options, _agg if name == "agg" else spell)

    return method


def _is_of_swath(x: Any) -> bool:
    return isinstance(x, Unshaped) and rows.is_of_stored_cells(x._job) and x._job._query.shape.is_swath


def _called(name: str, x: Any, /, *arguments: Any, **options: Any) -> Any:
    return getattr(x, name)(*arguments, **options)


def _agg(job: Any, /, *arguments: Any, **entries: Any) -> Any:
    def entry(function: Callable[[Any], Any], values: Lazy[Any]) -> Any:
        return _crossed(function(_of_job(values)))

    return job.agg(
        *arguments, **{key: partial(entry, each) if callable(each) else each for key, each in entries.items()}
    )


def _part(x: Any, take: Callable[[Any], Any], spell: Callable[[Any], Any] | None = None) -> Recipe | None:
    """That of one of its variables or coordinates."""
    return (whole := _recipe(x)) and Recipe.of_step("a part", take, spell or take, [whole], {})


def _operator(name: str, *, is_reflected: bool = False) -> Callable[..., Any]:
    function = getattr(operator, f"__{name}__")
    return lambda *operands: _step(name, function, operands[::-1] if is_reflected else operands, {})


def _operator_in_place(name: str) -> Callable[..., Any]:
    return lambda x, other: x._become(_operator(name)(x, other))


class _Operators:
    __slots__ = ()

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *operands: Any, **options: Any) -> Any:
        return _step(f"numpy.{ufunc.__name__}", getattr(ufunc, method), operands, options)


class _Values(_Operators):
    """What arrays and datasets have besides xarray's names."""

    __slots__ = ()

    @property
    def _query(self) -> Query:
        return cast(Query, _crossed(self, with_places=True)._query)

    def _run(self, way: Callable[[Any], T]) -> T:
        """At the newest version. If the values do not hold there, they are built again."""

        recipe = _recipe(self) or recipes.FORGOTTEN
        with one_version():
            # Values that have folded to a constant have no graph to be checked by.
            for each in () if recipe.is_whole or plans.sources_of(*_premises(self)) else recipe.origins:
                if each.source and each.changes()[1]:
                    raise outdated("The steps", each.source.name)
            if not recipes.is_outdated(recipe, only_for_steps=True):
                try:
                    return way(self)
                except OutdatedError:
                    if not recipes.is_outdated(recipe):
                        raise
            again = recipes.rebuilt(recipe)
            if type(self) is Array and type(again) is Array:
                again.attrs = self.attrs
            return way(again if isinstance(again, _Values) else _shaped(again, is_of_labels=True))

    def _result(self) -> Lazy[Any]:
        """The job whose own result is these values."""
        raise NotImplementedError

    def _submission(self) -> Submission:
        return self._result()._submission()

    def to_job(self) -> dict[str, Any]:
        """The one job that gives these values."""
        return self._run(lambda x: cast(dict[str, Any], x._result().to_job()))

    def submit(self) -> Job:
        """Starts the job, and returns once its snapshot is fixed. It can be fetched for a day, from anywhere."""
        return cast(Submission, self._run(lambda x: x._submission())).submit()

    def save(self, name: str) -> Dataset:
        """Makes the result a stored dataset, without its passing through this machine."""

        def saved(x: _Values) -> Catalog:
            (job := x._result()).save(name, sources.axes_noted(_bare(x)) if isinstance(x, _Shaped) else None)
            return job._catalog

        catalog = self._run(saved)
        try:
            return stored(catalog, name)
        except Error as error:
            # A refusal would say that nothing was changed.
            raise Unavailable("CATALOG_UNAVAILABLE", f"'{name}' was saved, but could not be opened. {error}") from None

    def download(self, path: str | os.PathLike[str]) -> Path:
        """Streams a result of any size into a `.nc`, `.zarr` or `.csv` file, which appears only when it is whole."""
        return self._run(lambda x: cast(Path, x._result().download(path)))


class _Shaped(_Values, pairing.Checked):
    __slots__ = ()

    def _result(self) -> Lazy[Any]:
        plans.catalog_of(*_premises(self))
        job: Lazy[Any] | None = recipes.translated(_recipe(self))
        return OneJob(_bare(self)).reduced() if job is None or rows.is_of_stored_cells(job) else job

    def _submission(self) -> Submission:
        is_empty = not all(each.size for each in graph.walk(*_premises(self)))
        return super()._submission() if is_empty else running.submission(_bare(self))

    def compute(self, *, max_bytes: int = MAX_BYTES, **_: Any) -> Any:
        """Gives a plain xarray object, unless it would pass `max_bytes`. Interrupting this cancels the job."""
        return self._run(
            lambda x: (
                running.computed(_bare(x), max_bytes) if isinstance(x, _Shaped) else x.compute(max_bytes=max_bytes)
            )
        )

    def explain(self) -> dict[str, Any]:
        """Estimates the jobs' tiles, cells and bytes without running them, and says which part runs where."""
        return self._run(lambda x: running.explained(_bare(x)) if isinstance(x, _Shaped) else dict(x.explain()))

    def open(self) -> xr.Dataset:
        """The result as a lazy dataset, whose chunks are computed and fetched as they are read."""
        return self._run(lambda x: running.opened(_bare(x)) if isinstance(x, _Shaped) else cast(xr.Dataset, x.open()))

    def _become(self, result: Any) -> Any:
        recipe = _recipe(result)
        if not (isinstance(result, _Shaped) and in_place.took_values(_bare(self), _bare(result))):
            return result
        _remember(self, recipe)
        return self

    def _measured(self) -> Any:
        """A number of steps may go into a formula, which could then not be built again."""
        if "time" in self.dims and (made := getattr(self, "_made", None)):
            for origin in made[0].origins:
                origin.is_measured = True
        return _bare(self)

    @property
    def sizes(self) -> Any:
        return self._measured().sizes

    @property
    def indexes(self) -> Any:
        return self._measured().indexes

    def __reduce_ex__(self, _: object) -> Any:
        """Without the recipe, which has the store's token."""
        return _shaped, (_bare(self),)

    def __repr__(self) -> str:
        return repr(_bare(self))

    def _repr_html_(self) -> str:
        return str(_bare(self)._repr_html_())

    def __getattr__(self, name: str) -> Any:
        if name in ("_made", "_cache") or name.startswith("__"):
            raise AttributeError(name)
        if name in GRID and matched.has_own(self, name):
            return self._partners(name)
        if name in self.coords:
            return self[name]
        return super().__getattr__(name)  # type: ignore[misc]

    def _partners(self, name: str) -> Any:
        recipe, own = _part(self, operator.attrgetter(name)), matched.partners_own(_bare(self), name)
        if name != "time":
            return _shaped(own, recipe)
        job = recipes.translated(recipe)
        return UnshapedArray(
            OneJob(own).on_cells(may_leave_area=False) if job is None else job, recipe, _premises(self)
        )

    def __getitem__(self, key: Any) -> Any:
        if not isinstance(key, str):
            return _step("[]", operator.getitem, (self, key), {})
        plain = _bare(self)
        try:
            found = clock.item(plain, key)
        except KeyError:
            if isinstance(job := recipes.translated(_recipe(self)), QueryDataset):
                job[key]
            raise
        recipe = _part(self, operator.itemgetter(key), partial(own_spellings.item, key))
        return _shaped(found, recipe, is_of_labels=recipe is not None and (key in GRID or key.startswith("time.")))


class Array(_Shaped, xr.DataArray, metaclass=ABCMeta):
    """One variable of the store, or anything that was worked out from some. It is computed when its values are read."""

    __slots__ = ("_made",)

    @property
    def values(self) -> Any:
        if not isinstance(data := self.variable._data, Deferred):
            return self._measured().values

        def read(x: Any) -> Any:
            if x is not self and not (isinstance(x, Array) and _bare(x).coords.equals(_bare(self).coords)):
                raise outdated(
                    "The steps", next((each.name for each in plans.sources_of(*_premises(x))), "its dataset")
                )
            return _bare(x).variable.values

        with graph.named("values"):
            return in_place.lent(data, self._run(read))

    @values.setter
    def values(self, values: Any) -> None:
        self.variable.values = values

    def _to_temp_dataset(self) -> xr.Dataset:
        """`xr.concat` aligns these."""
        return cast(xr.Dataset, _as(pairing.CheckedDataset, super()._to_temp_dataset()))

    shape = property(lambda self: self._measured().shape)
    size = property(lambda self: self._measured().size)

    def __len__(self) -> int:
        return len(self._measured())

    @property
    def dt(self) -> Any:  # type: ignore[override]
        # xarray looks at the dates of other calendars themselves.
        return _TimeFields(self, clock.dates(loaded(_bare(self)) if self.dtype == object else _bare(self)).dt)


class Dataset(_Shaped, xr.Dataset):
    """Variables of the store, or any that were worked out from them. They are computed when their values are read."""

    __slots__ = ("_made",)


class _TimeFields:
    def __init__(self, dates: Any, fields: Any) -> None:
        self._dates, self._fields = dates, fields

    def __getattr__(self, name: str) -> Any:
        recipe = _part(self._dates, operator.attrgetter(f"dt.{name}"))
        if not isinstance(self._dates, Unshaped):
            return _shaped(getattr(self._fields, name), recipe, is_of_labels=recipe is not None)
        if (job := getattr(self._fields, name, None)) is None:
            return getattr(self._dates._fetched(f"dt.{name}").dt, name)
        return _of_job(job.rename(name), recipe, [self._dates])


class Unshaped(_Values):
    """Values that only a job can lay out: those of a swath or a curvilinear grid, groups by `tx` keys, a written job.

    They have a job's spellings. For any other of xarray's, they are computed or fetched first.
    """

    __slots__ = ("_job", "_owner", "_premises", "_recipe")

    def __init__(self, job: Lazy[Any], recipe: Recipe | None = None, premises: tuple[Node, ...] = ()) -> None:
        self._job: Any = job
        self._recipe = replace(recipe, job=job) if recipe else Recipe.of_job(job, _of_job)
        self._premises = premises
        # The dataset whose variable it is, which a change in place must reach.
        self._owner: tuple[Any, str] | None = None

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """xarray's functions then look inside, and meet a refusal with a remedy in place of their own TypeError."""
        return xr.Dataset if type(self) is UnshapedDataset else xr.DataArray

    def __reduce_ex__(self, _: object) -> tuple[Any, ...]:
        return type(self), (self._job, None, self._premises)

    def _result(self) -> Lazy[Any]:
        plans.catalog_of(*self._premises)
        return cast(Lazy[Any], self._job)

    def _fetched(self, lacking: str | None, max_bytes: int = MAX_BYTES) -> Any:
        def fetched(x: Any) -> Any:
            if not isinstance(x, Unshaped):
                return x.compute(max_bytes=max_bytes)
            return rows.fetched(x._result(), lacking, max_bytes)

        return self._run(fetched)

    def _part(self, take: Callable[[Any], Any], spell: Callable[[Any], Any] | None = None) -> Any:
        return _of_job((spell or take)(self._job), _part(self, take, spell), [self])

    def _become(self, result: Any) -> Any:
        if type(result) is not type(self):
            return result
        self._job, self._recipe, self._premises = result._job, result._recipe, result._premises
        if self._owner:
            whole, name = self._owner
            whole._become(whole.assign(**{name: result}))
        return self

    def _variable_of(self, name: str) -> Any:
        if type(found := self._part(operator.itemgetter(name))) is UnshapedArray:
            found._owner = self, name
        return found

    def compute(self, *, max_bytes: int = MAX_BYTES) -> Any:
        """Gives a plain xarray object, unless it would pass `max_bytes`. Interrupting this cancels the job."""
        return self._fetched(None, max_bytes)

    def copy(self, deep: bool = True, data: Any = None) -> Any:
        if data is not None:
            return self._fetched("copy").copy(deep, data)
        return type(self)(self._job, self._recipe, self._premises)

    def explain(self) -> dict[str, Any]:
        return self._run(lambda x: dict(x._result().explain()))

    def open(self) -> xr.Dataset:
        return self._run(lambda x: cast(xr.Dataset, x._result().open()))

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
            return {key: self._variable_of(key) for key in self._job.data_vars}
        is_own = hasattr(type(self._job), name) or (kind is xr.Dataset and name in self._job)
        known = inspect.getattr_static(type(self._job) if is_own else kind, name, None)
        if inspect.isfunction(known):
            return partial(_method(name), self)
        if name == "values" or (known is not None and not is_own):
            return getattr(self._fetched(name), name)
        return self._variable_of(name) if is_own and known is None else self._part(operator.attrgetter(name))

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
        return self._part(
            operator.methodcaller("to_dataset", name=name), lambda job: job._dataset({name or job.name: job})
        )

    def __getitem__(self, key: Any) -> Any:
        with one_version():
            values, key = mapped(partial(_unspelled, "[]"), [self, key])
        return values[key]


class UnshapedDataset(Unshaped):
    __slots__ = ()

    def __getitem__(self, key: Any) -> Any:
        return self._variable_of(key) if isinstance(key, str) else self._part(operator.itemgetter(key))

    def __iter__(self) -> Iterator[Hashable]:
        yield from self._job

    def __len__(self) -> int:
        return len(self._job)

    def _ipython_key_completions_(self) -> list[str]:
        return list(self._job)


class GroupBy(_Operators):
    """Groups, windows or weights, to be reduced. It has the names of xarray's own such object."""

    def __init__(
        self,
        grouped: Any,
        recipe: Recipe,
        values: Any,
        premises: tuple[Node, ...],
        plain: Callable[[], Any] | None = None,
    ) -> None:
        self._grouped, self._recipe, self._values, self._plain = grouped, recipe, values, plain or (lambda: grouped)
        self._job, self._premises = recipe.job, premises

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
        arguments, options = mapped(
            lambda each: list(each) if isinstance(each, Iterator) else each, [arguments, options]
        )
        take = partial(_called, name)
        recipe = Recipe.of_step(name, take, take, *mapped(_kept, [(self, *arguments), options]))
        if groups.keeps_steps(self._grouped, name, arguments, options):
            recipe = replace(recipe, spell=None)
            warnings.warn("As in xarray, this keeps every step. To pool each group's, name 'time' too.", stacklevel=2)
        try:
            with graph.named(self._operation(name)), one_version():
                plain = in_xarray.reduced(_bare(self._values), self._grouped, self._plain, name, arguments, options)
        except in_xarray.ERRORS as error:
            raise in_xarray.as_refusal(error, recipes.attempted(recipe)[1]).with_traceback(
                error.__traceback__
            ) from None
        return _shaped(plain, recipe, is_of_labels=isinstance(self._values, _Shaped) and not self._premises)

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
    source = None if plain is None else plans.sources_of(*sources.nodes_in(plain))[0]
    recipe = Recipe.of_origin(Origin(partial(stored, catalog, name), source), job)
    return cast(Dataset, UnshapedDataset(job, recipe) if plain is None else _shaped(plain, recipe))


def written(catalog: Catalog, query: Query) -> Dataset:
    return cast(Dataset, UnshapedDataset(QueryDataset(catalog, query)))


for _name in (*_BINARY, *_COMPARISONS, *_UNARY):
    setattr(_Operators, f"__{_name}__", _operator(_name))
for _name in _BINARY:
    setattr(_Operators, f"__r{_name}__", _operator(_name, is_reflected=True))
    setattr(_Values, f"__i{_name}__", _operator_in_place(_name))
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
