"""Writes the formulas of one job or stage, and gathers the `join`, `select` and `for_each` that they need."""

import keyword
import re
from collections.abc import Callable, Container, Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain, count
from typing import Any

from trixel.errors import bad_job
from trixel.query import logic
from trixel.query.expression import (
    EARLIER,
    HOLDS,
    NULL,
    OF_PARTNER,
    OR_ZERO,
    SO_FAR,
    Aggregate,
    Branch,
    Call,
    Expression,
    Level,
    Number,
    Running,
    Text,
    all_levels,
    call,
    rewrite,
    walk,
)
from trixel.query.frames import SAME_CELL, Join, Source, Variable

_COMPARISON, _SIGN, _ATOM = 4, 7, 8
_PRECEDENCE = {"or": 1, "and": 2, "not": 3, "+": 5, "-": 5, "*": 6, "/": 6, "negative": _SIGN}
_PRECEDENCE |= dict.fromkeys(logic.COMPARISONS, _COMPARISON)
_PREFIXES = {"not": "not ", "negative": "-"}
_RESERVED = {
    *"lat lon time year month day hour minute day_of_year day_of_365 days_in_month null weight date".split(),
    *"abs sqrt floor least greatest missing bits radians exp log pow sin cos mod atan2".split(),
    *"count min max sum mean var std quantile cov corr slope at_max at_min".split(),
    *keyword.kwlist,
}


def unused(name: str, taken: Container[str]) -> str:
    return next(each for each in chain([name], (f"{name}_{n}" for n in count(2))) if each not in taken)


def plain(value: float) -> float:
    """Whole numbers read better without their '.0'."""
    return int(value) if value == int(value) and abs(value) < 1e15 else value


def members(values: Sequence[float]) -> str | list[float]:
    return f"{values[0]}..{values[-1]}" if isinstance(values, range) else [plain(value) for value in values]


def shared_masks(entries: Iterable[Expression]) -> list[Expression]:
    """The conditions without which every aggregate skips a cell. As the job's `where`, they change no value."""
    masks = [masks_of(node) for node in walk(*entries) if isinstance(node, Aggregate)]
    shared: list[Expression] = []
    for mask in dict.fromkeys(chain(*masks)):
        if all(mask in others for others in masks):
            shared.append(unmasked(mask, shared))
    return shared


def masks_of(node: Expression) -> list[Expression]:
    if isinstance(node, Call) and node.function == "if":
        condition, value, other = node.arguments
        return [*masks_of(value), condition] if other == NULL else []
    if isinstance(node, Running) or (isinstance(node, Call) and node.function in ("and", "or", "missing", HOLDS)):
        return []
    return [mask for child in node.children for mask in masks_of(child)]


def unmasked(entry: Expression, masks: Container[Expression]) -> Expression:
    """The same formula for the cells where all the masks are true. Running values pass through the others too."""
    if isinstance(entry, Running) or not isinstance(entry, Branch):
        return entry
    node = replace(entry, arguments=tuple([unmasked(each, masks) for each in entry.arguments]))
    is_mask = isinstance(node, Call) and node.function == "if" and node.arguments[0] in masks
    return node.arguments[1] if is_mask else node


def counted_once(entry: Expression, pooled: Sequence[Level]) -> Expression:
    """A job visits each cell at every level. An aggregate that lacks a pooled dimension takes only the first visit."""

    def guard(node: Expression) -> Expression:
        if not isinstance(node, Aggregate):
            return node
        first, *others = node.arguments
        for level in pooled:
            if level.dimension not in all_levels(node):
                first = call("if", call("==", level, Number(level.values[0])), first, NULL)
        return replace(node, arguments=(first, *others))

    return rewrite(entry, guard)


@dataclass
class _Alias:
    """One reading of a dataset. It picks at most one value along each further dimension."""

    join: Join | None
    picks: dict[str, Expression] = field(default_factory=dict)


class Formulas:
    def __init__(
        self,
        driver: Source,
        levels: Iterable[Level],
        source_name: Callable[[Source], str],
        variable_name: Callable[[Source, str | Expression], str],
    ) -> None:
        self._driver = driver
        self._source_name = source_name
        self._variable_name = variable_name
        self._aliases = {source_name(driver): _Alias(None)}
        self._loops: dict[str, str] = {}
        self._levels: dict[str, Level] = {}
        self.for_each: dict[str, Any] = {}
        self.running: dict[str, Any] = {}
        self._running: dict[Running, str] = {}
        self._within: str | None = None
        for level in levels:
            wanted = re.sub(r"\W|^(?=\d)", "_", level.dimension, flags=re.ASCII)
            name = self._loops[level.dimension] = unused(wanted, _RESERVED | self.for_each.keys())
            self._levels[level.dimension], self.for_each[name] = level, members(level.values)

    def write(self, node: Expression, least_precedence: int = 0) -> str:
        text, precedence = self._written(node)
        return text if precedence >= least_precedence else f"({text})"

    def joins(self) -> dict[str, Any]:
        """Of all that has been written, as is `select`."""
        joins = {}
        for name, alias in list(self._aliases.items())[1:]:
            join = alias.join or self._self_join()
            dataset = self._source_name(join.source)
            joins[name] = ({} if dataset == name else {"dataset": dataset}) | dict(join.options)
        return joins

    def select(self) -> dict[str, Any]:
        picks = {
            name: {
                dimension: plain(pick.value) if isinstance(pick, Number) else self.write(pick)
                for dimension, pick in alias.picks.items()
                if not (isinstance(pick, Level) and self.write(pick) == dimension)
            }
            for name, alias in self._aliases.items()
        }
        return {name: some for name, some in picks.items() if some}

    def _self_join(self) -> Join:
        if self._driver.shape.is_swath:
            raise bad_job(
                "A job reads one level of a swath at a time. Join the other to it, as in b.match_nearest(a, km=0),"
                " which is the same cell unless two share a position and a time."
            )
        return Join(self._driver, SAME_CELL)

    def _written(self, node: Expression) -> tuple[str, int]:
        match node:
            case Number(value=value):
                return repr(plain(value)), _SIGN if value < 0 else _ATOM
            case Text() if node == SO_FAR:
                return str(self._within), _ATOM
            case Running():
                # One `next` sees only the others' values so far, so it works out their new ones itself.
                name = self._running_name(node)
                return f"({self.running[name]['next']})" if self._within else name, _ATOM
            case Call(function=function, arguments=[Running() as running]) if function == EARLIER:
                return self._running_name(running), _ATOM
            case Text(text=text):
                return text, _ATOM
            case Level(dimension=dimension):
                return self._loops[dimension], _ATOM
            case Variable():
                return self._variable(node), _ATOM
            case Call(function=function, arguments=[Variable() as partner]) if function in OF_PARTNER:
                return f"{self._alias(partner)}.{OF_PARTNER[function]}", _ATOM
            case Call(function=function, arguments=[Call(arguments=[test, *values])]) if function in OF_PARTNER:
                # The compiler has masked the partner.
                return self._written(call("if", test, call(function, values[0]), NULL))
            case Call(function=function) if function in (HOLDS, OR_ZERO):
                return self._written(logic.spelled_out(node))
            case Call(function=sign, arguments=[operand]) if sign in _PREFIXES:
                return _PREFIXES[sign] + self.write(operand, _PRECEDENCE[sign]), _PRECEDENCE[sign]
            case Call(function=sign, arguments=[left, right]) if sign in _PRECEDENCE:
                # Without brackets, comparisons would chain.
                own = _PRECEDENCE[sign]
                return f"{self.write(left, own + (own == _COMPARISON))} {sign} {self.write(right, own + 1)}", own
            case Call() | Aggregate():
                arguments = (*node.arguments, *(node.constants if isinstance(node, Aggregate) else ()))
                return f"{node.function}({', '.join(map(self.write, arguments))})", _ATOM
        raise AssertionError(node)

    def _running_name(self, node: Running) -> str:
        if node not in self._running:
            outer, name = self._within, unused("_running", {*self._running.values(), *self.for_each})
            self._within = self._running[node] = name
            self.running[name] = {"start": self.write(node.start), "next": self.write(node.arguments[0])}
            self._within = outer
        return self._running[node]

    def _state_meaning(self, level: Level) -> None:
        """A loop over bare numbers would not find a variable's levels that are numbered otherwise."""
        loop = self._levels[level.dimension]
        if level.meaning != loop.meaning and (stated := loop.meaning.stated([plain(each) for each in loop.values])):
            self.for_each[self._loops[level.dimension]] = stated

    def _alias(self, variable: Variable) -> str:
        source = variable.join.source if variable.join else self._driver
        picks = dict(zip(variable.dimensions, variable.arguments, strict=True))
        for level in all_levels(variable).values():
            self._state_meaning(level)
        fitting = (
            name
            for name, alias in self._aliases.items()
            if alias.join == variable.join and all(alias.picks.get(key, pick) == pick for key, pick in picks.items())
        )
        alias = next(fitting, None) or unused(self._source_name(source), self._aliases)
        self._aliases.setdefault(alias, _Alias(variable.join)).picks.update(picks)
        return alias

    def _variable(self, variable: Variable) -> str:
        source, alias = variable.join.source if variable.join else self._driver, self._alias(variable)
        name = self._variable_name(source, variable.content)
        if '"' in name and "'" in name:
            raise bad_job(f"A job cannot name the variable {name}, which has both kinds of quotation mark.")
        quote = "" if re.fullmatch(r"\w+", name, re.ASCII) else "'" if '"' in name else '"'
        return f"{alias}.{quote}{name}{quote}"
