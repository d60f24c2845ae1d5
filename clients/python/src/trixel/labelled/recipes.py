"""How a value was made: the user's own steps, from `store[name]` on.

They are taken again for two ends. One is to build the value at a newer version. The other is to translate it word for
word into a job, whose text then holds for any range of times, as that of a save must. A graph's does not, since its
masks and weights are fitted to the steps that there are.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from trixel.api.arrays import Lazy, QueryArray, QueryDataset
from trixel.api.groups import By
from trixel.errors import Refused
from trixel.labelled.in_xarray import mapped
from trixel.labelled.sources import dimensions_of, nodes_in
from trixel.lazy.places import Source
from trixel.query import logic

# They mean one thing for conditions, and another for numbers.
_OF_CONDITIONS = {"add", "numpy.add", "where"}
_BY_POSITION = {"isel", "drop_isel", "[]", "head", "tail", "thin"}


class Kind(NamedTuple):
    """Of a variable in xarray. `letter` is that of its type."""

    dims: frozenset[Any]
    letter: str


@dataclass(eq=False)
class Origin:
    """A dataset, as `take` gives it, and a variable of it if it has a shape.

    It `is_measured` once the user has been told how many steps something of it has.
    """

    take: Callable[[], Any]
    source: Source | None
    is_measured: bool = False

    def changes(self) -> tuple[bool, bool]:
        """Whether there is a newer version, and whether that has other steps."""
        if not (source := self.source) or (newest := source.catalog.newest(source.name)) == source.catalog:
            return False, False
        source.check(newest)
        return True, bool(source.steps and not np.array_equal(source.steps(source.catalog), source.steps(newest)))


@dataclass(frozen=True, eq=False)
class Recipe:
    """`take` gives the value from its operands, for which their own recipes stand. `spell` does so from their jobs.

    `job` is that translation, if it is known already. `kinds` are those of its variables, if it has a shape.
    """

    name: str
    take: Callable[..., Any]
    spell: Callable[..., Any] | None
    arguments: tuple[Any, ...]
    options: dict[str, Any]
    origins: frozenset[Origin]
    job: Any = None
    kinds: Mapping[Any, Kind] | None = None
    picks_steps: bool = False
    is_whole: bool = True

    @classmethod
    def of_origin(cls, origin: Origin, job: Any) -> Recipe:
        return cls("store", origin.take, None, (), {}, frozenset([origin]), job)

    @classmethod
    def of_job(cls, job: Any, take: Callable[[Any], Any]) -> Recipe:
        return cls("a job", take, None, (job,), {}, frozenset(), job)

    @classmethod
    def of_step(cls, name: str, take: Callable[..., Any], spell: Any, arguments: Any, options: Any) -> Recipe:
        inputs = _inputs([arguments, options])
        origins = frozenset(origin for each in inputs for origin in each.origins)
        # A mask of the labels is worked out again.
        indexer = arguments[1] if len(arguments) > 1 else options.get("time")
        picks = name in _BY_POSITION and indexer is not None and not isinstance(indexer, Recipe)
        picks = picks or any(each.picks_steps for each in inputs)
        return cls(
            name,
            take,
            spell,
            tuple(arguments),
            options,
            origins,
            picks_steps=picks,
            is_whole=all(each.is_whole for each in inputs),
        )

    def giving(self, x: xr.DataArray | xr.Dataset) -> Recipe:
        arrays = x.data_vars.variables if isinstance(x, xr.Dataset) else {None: x.variable}
        return replace(self, kinds={key: Kind(frozenset(each.dims), each.dtype.kind) for key, each in arrays.items()})


# It stands for an operand that cannot be given again, such as a function or a large array.
FORGOTTEN = Recipe("an array", lambda: None, None, (), {}, frozenset(), is_whole=False)


def _inputs(operands: Any) -> list[Recipe]:
    found: list[Any] = []
    mapped(lambda each: found.append(each.array if isinstance(each, By) else each), operands)
    return [each for each in found if isinstance(each, Recipe)]


def _replayed(recipe: Recipe, result: Callable[[Recipe, Any, Any], Any], known: Callable[[Recipe], Any]) -> Any:
    """Each step once, operands first, and with no recursion, since a user's loop may have made thousands."""
    done: dict[Recipe, Any] = {}
    waiting = [recipe]

    def operand(x: Any) -> Any:
        return replace(x, array=operand(x.array)) if isinstance(x, By) else done[x] if isinstance(x, Recipe) else x

    while waiting:
        step = waiting.pop()
        if step in done:
            continue
        if (found := known(step)) is not None:
            done[step] = found
        elif lacking := [each for each in _inputs([step.arguments, step.options]) if each not in done]:
            waiting += [step, *lacking]
        else:
            done[step] = result(step, *mapped(operand, [step.arguments, step.options]))
    return done[recipe]


def is_outdated(recipe: Recipe, *, only_for_steps: bool = False) -> bool:
    """Whether it can be built at a newer version. It cannot if it may rest on a number of steps that was read.

    `only_for_steps`, steps must also have come or gone, and none have been picked by its position.
    """
    if not recipe.is_whole or (only_for_steps and recipe.picks_steps):
        return False
    outdated = [each for each in recipe.origins if each.changes()[only_for_steps]]
    return bool(outdated) and not any(each.is_measured for each in outdated)


def rebuilt(recipe: Recipe) -> Any:
    return _replayed(recipe, lambda step, arguments, options: step.take(*arguments, **options), lambda _: None)


def translated(recipe: Recipe | None) -> Any:
    """Its job's values or groups. None unless a job has each step, and gives the same kind of variables after each."""
    return recipe and attempted(recipe)[0]


def attempted(recipe: Recipe) -> tuple[Any, Refused | None]:
    """Its translation; or else why a job refuses it, if that may help the user."""
    try:
        return _replayed(recipe, _spelled, lambda step: step.job), None
    except (Refused, TypeError, AttributeError) as error:
        if getattr(error, "code", "BAD_JOB") not in ("BAD_JOB", "BAD_ARGUMENT", "LIMIT_EXCEEDED"):
            raise
        return None, error if type(error) is Refused else None


def is_foreign(x: Any) -> bool:
    """Whether it is labelled values that no job has. A single number in memory is a constant."""
    return isinstance(x, xr.Dataset) or (isinstance(x, xr.DataArray) and bool(x.dims or nodes_in(x)))


def _spelled(step: Recipe, arguments: Any, options: Any) -> Any:
    operands: list[Any] = []
    mapped(operands.append, [arguments, options])
    if not step.spell or any(map(is_foreign, operands)):
        raise TypeError(f"A job has no {step.name}.")
    if step.name in _OF_CONDITIONS:
        given: list[Any] = []
        mapped(given.append, [step.arguments, step.options])
        for own, job in zip(given, operands, strict=True):
            if isinstance(own, Recipe) and own.kinds and not _are_conditions_alike(job, own.kinds):
                raise TypeError("Conditions with gaps are numbers in xarray.")
    job = step.spell(*arguments, **options)
    if step.kinds is not None and not _fits(job, step.kinds):
        raise TypeError(f"A job's {step.name} is not xarray's.")
    return job


def _variables(job: Lazy[Any]) -> dict[Any, QueryArray]:
    return job.data_vars if isinstance(job, QueryDataset) else {None: QueryArray(job._catalog, job._query)}


def _fits(job: Any, kinds: Mapping[Any, Kind]) -> bool:
    if not (isinstance(job, Lazy) and all(isinstance(name, str) for name in job._query.entries)):
        return False
    arrays = _variables(job)
    return arrays.keys() == kinds.keys() and all(
        dimensions_of(each) == kinds[key].dims and (kinds[key].letter in "biuf" or each._is_time())
        for key, each in arrays.items()
    )


def _are_conditions_alike(job: Lazy[Any], kinds: Mapping[Any, Kind]) -> bool:
    arrays = _variables(job).items()
    return all(kinds[key].letter == "b" or not logic.is_boolean(each._query.entries[each.name]) for key, each in arrays)
