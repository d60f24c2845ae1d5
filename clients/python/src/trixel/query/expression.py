"""The formulas of a job, as trees."""

from __future__ import annotations

import math
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property

from trixel.errors import Refused, bad_job
from trixel.labels import Meaning
from trixel.query.regions import Regions

# Trees are walked by recursion, and a shared branch once for each use.
_MAX_DEPTH = 200
_MAX_STEPS = 10_000
_BARE = Meaning()


@dataclass(frozen=True)
class Expression:
    @property
    def children(self) -> tuple[Expression, ...]:
        return ()

    @cached_property
    def depth(self) -> int:
        return 1 + max((child.depth for child in self.children), default=0)

    @cached_property
    def steps(self) -> int:
        return 1 + sum(child.steps for child in self.children)


@dataclass(frozen=True)
class Number(Expression):
    value: float


@dataclass(frozen=True)
class Text(Expression):
    """What a job writes as it stands: `lat`, a time field, `null`, or a formula in brackets."""

    text: str


@dataclass(frozen=True)
class Level(Expression):
    """The coordinate of a further dimension from which no single value has been picked: a job's loop variable."""

    dimension: str
    values: tuple[float, ...] | range
    regions: Regions | None = None
    meaning: Meaning = _BARE

    def values_in(self, other: Level) -> list[float] | None:
        """For each of its values, the other's that means the same. None unless the other has them all."""
        if self.meaning == other.meaning:
            return list(self.values) if {*self.values} <= {*other.values} else None
        found = dict(zip(other.meaning.keys(other.values, self.meaning), other.values, strict=True))
        keys = self.meaning.keys(self.values, other.meaning)
        return [found[key] for key in keys] if len(found) == len(other.values) and {*keys} <= found.keys() else None

    def single(self, value: float) -> Expression:
        """The pick of one value. Bare, the nodes could take it for a label that looks like a number."""
        is_like_a_label = any(re.fullmatch(r"[-+.\deE]+", text) for _, text in self.meaning.texts)
        return Text(f"({value:.0f} + 0)") if is_like_a_label else Number(float(value))

    def is_like(self, other: Level) -> bool:
        """Whether they have the same labels, in any order and in any units."""
        return self.regions == other.regions and None not in (self.values_in(other), other.values_in(self))


@dataclass(frozen=True)
class Branch(Expression):
    arguments: tuple[Expression, ...]

    @property
    def children(self) -> tuple[Expression, ...]:
        return self.arguments


@dataclass(frozen=True)
class Call(Branch):
    """An operator or a function."""

    function: str


@dataclass(frozen=True)
class Aggregate(Branch):
    """`pooled` names the further dimensions that it reduces; None is all."""

    function: str
    constants: tuple[Expression, ...] = ()
    pooled: frozenset[str] | None = None

    def pools(self, dimension: str) -> bool:
        return self.pooled is None or dimension in self.pooled


@dataclass(frozen=True)
class Running(Branch):
    """A running value, once it has taken in this step. Its argument is its `next`, in which `SO_FAR` is itself."""

    start: Expression


NULL, SO_FAR = Text("null"), Text("so far")
# Of a running value, in another's `next`: what it was before this step.
EARLIER = "earlier"
# Two functions that a job lacks. Each is its argument, or 0 where that is missing: of a test, and of a count or sum.
HOLDS, OR_ZERO = "holds", "or_zero"
# These take a partner's variable, and give that partner's own coordinate.
OF_PARTNER = {"partner's lat": "lat", "partner's lon": "lon", "partner's time": "time"}


def number(value: float) -> Expression:
    if math.isinf(value):
        raise bad_job("A formula cannot hold an infinity. No stored value is infinite, so leave the term out.")
    return NULL if math.isnan(value) else Number(float(value))


def call(function: str, *arguments: Expression) -> Call:
    result = Call(arguments, function)
    if result.depth > _MAX_DEPTH or result.steps > _MAX_STEPS:
        message = f"A formula may have {_MAX_STEPS:,} steps, {_MAX_DEPTH} of them in a row. Simplify it."
        raise Refused("LIMIT_EXCEEDED", message)
    return result


def walk(*expressions: Expression) -> Iterator[Expression]:
    """Parents before children, left to right. The formula of a stage's variable is no part of the tree."""
    waiting = list(reversed(expressions))
    while waiting:
        yield (node := waiting.pop())
        waiting.extend(reversed(node.children))


def rewrite(expression: Expression, change: Callable[[Expression], Expression]) -> Expression:
    """Applies a change to every node, children first."""
    if isinstance(expression, Branch):
        expression = replace(expression, arguments=tuple([rewrite(child, change) for child in expression.arguments]))
    return change(expression)


def substitute(expression: Expression, dimension: str, pick: Expression) -> Expression:
    return rewrite(expression, lambda node: pick if isinstance(node, Level) and node.dimension == dimension else node)


def narrow(expression: Expression, wanted: Level, *, is_single: bool) -> Expression:
    """Picks some labels of a dimension, for which each variable may have numbers of its own."""

    def picked(node: Expression) -> Expression:
        if not isinstance(node, Level) or node.dimension != wanted.dimension:
            return node
        values = wanted.values if node.meaning == wanted.meaning else wanted.values_in(node)
        assert values is not None
        return node.single(values[0]) if is_single else replace(node, values=tuple(values))

    return rewrite(expression, picked)


def all_levels(*expressions: Expression) -> dict[str, Level]:
    found: dict[str, Level] = {}
    for node in walk(*expressions):
        if isinstance(node, Level):
            first = found.setdefault(node.dimension, node)
            if first is not node and not first.is_like(node):
                raise bad_job(
                    f"The operands differ along '{node.dimension}', and nothing aligns implicitly."
                    " Select the same values in each."
                    + (f" One's are {first.meaning}, and another's {node.meaning}." * (first.meaning != node.meaning))
                )
    return found


def open_levels(*expressions: Expression) -> dict[str, Level]:
    """The further dimensions that the values still have: those that are neither picked nor pooled."""
    levels = all_levels(*expressions)
    aggregates = [node for node in walk(*expressions) if isinstance(node, Aggregate)]
    uses = {(name, aggregate.pools(name)) for aggregate in aggregates for name in all_levels(aggregate)}
    for name in levels:
        if {(name, True), (name, False)} <= uses:
            raise bad_job(f"One operand pools '{name}' and another keeps it. Align them with match_cell.")
    return {name: level for name, level in levels.items() if (name, True) not in uses}
