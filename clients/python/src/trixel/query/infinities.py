"""A job takes an infinity for missing, and numpy does not. So a result says if it met one.

Each entry that divides, or takes a logarithm or a power, gives `_MARK` in any group to which an infinity mattered.
"""

import sys
from dataclasses import replace
from functools import partial, reduce

import numpy as np
from numpy.typing import NDArray

from trixel.errors import Refused
from trixel.query import logic
from trixel.query.expression import (
    EARLIER,
    HOLDS,
    NULL,
    SO_FAR,
    Aggregate,
    Branch,
    Call,
    Expression,
    Level,
    Number,
    Running,
    Text,
    call,
    open_levels,
    rewrite,
    walk,
)
from trixel.query.formulas import masks_of
from trixel.query.frames import Reduction, Variable
from trixel.query.model import Query

_ZERO, _MARK = Number(0), Number(sys.float_info.max)
_IN_TEXT = f", {_MARK.value!r}, "
_GREATEST_EXPONENT = 709.78
# No measurement is so large that this power of it overflows.
_SAFE_POWER = 16


class InfinityError(Refused):
    pass


def is_finite(x: Expression) -> Expression:
    """Unlike `not missing(x)`, which is numpy's test for NaN, this means the same with infinities and without."""
    return call(HOLDS, call("<=", call("abs", x), _MARK))


def marked(query: Query) -> Query:
    if not isinstance(frame := query.frame, Reduction):
        return query
    tests, classes, of_classes = _Tests(), [], []
    for each in frame.classes:
        if test := tests.of(each.of):
            # Such a visit must fall in some group, to be noticed.
            each = replace(each, of=call("if", call(HOLDS, test), Number(each.members[0]), each.of))
            of_classes.append(test)
        classes.append(each)

    def mark(entry: Expression) -> Expression:
        pooled = next((each.pooled for each in walk(entry) if isinstance(each, Aggregate)), None)
        test = _any(tests.of(entry), *(Aggregate((each,), "max", (), pooled) for each in of_classes))
        return call("if", call(HOLDS, test), _MARK, entry) if test else entry

    return replace(query, frame=replace(frame, classes=tuple(classes))).map(mark)


def alone(query: Query) -> Query | None:
    """Only the marks of a query that was `marked`, for a result that stays on the nodes. None if it has none."""
    marks = {
        name: replace(each, arguments=(*each.arguments[:2], _ZERO))
        for name, each in query.entries.items()
        if isinstance(each, Call) and each.function == "if" and each.arguments[1] == _MARK
    }
    return replace(query, entries=marks) if marks else None


def unmasked(query: Query) -> Query:
    """Without the masks that only keep out infinities, as in `x / y.where(y != 0)`. Its values are the same."""

    def bare(node: Expression, *tests: str) -> Expression:
        match node:
            case Call(function="if", arguments=[_, x, _]):
                if any(node == logic.where(x, logic.applied(test, x, _ZERO), NULL) for test in tests):
                    return x
        return node

    def unmask(node: Expression) -> Expression:
        match node:
            case Call(function="/", arguments=[x, y]):
                return replace(node, arguments=(x, bare(y, "!=")))
            case Call(function="log", arguments=[x]):
                return replace(node, arguments=(bare(x, "!=", ">"),))
            case Variable(content=Expression() as content):
                return replace(node, content=rewrite(content, unmask))
        return node

    return query.map(lambda entry: rewrite(entry, unmask))


def is_marked(job: str) -> bool:
    return _IN_TEXT in job


def without_mark(formula: str) -> str:
    _, found, own = formula.partition(_IN_TEXT)
    return own.removesuffix(")") if found else formula


def check(values: NDArray[np.float64]) -> None:
    """Some of the result of a job that `is_marked`."""
    if (values == _MARK.value).any():
        raise InfinityError(
            "BAD_JOB",
            "Some values are infinite, as after x / 0 or log(0), and the nodes have no infinities."
            " Mask those cells first, as in x / y.where(y != 0).",
        )


def _any(*tests: Expression | None) -> Expression | None:
    found = list(dict.fromkeys(filter(None, tests)))
    return reduce(partial(call, "or"), found) if found else None


class _Tests:
    """For a formula, one that is true where an infinity makes it differ from numpy's. None if none can."""

    def __init__(self) -> None:
        self._known: dict[int, tuple[Expression, Expression | None]] = {}

    def of(self, node: Expression) -> Expression | None:
        if id(node) not in self._known:
            self._known[id(node)] = node, self._of(node)
        return self._known[id(node)][1]

    def _of(self, node: Expression) -> Expression | None:
        match node:
            case Call(function="if", arguments=[condition, value, other]):
                one, two = self.of(value), self.of(other)
                return _any(self.of(condition), call("if", condition, one or NULL, two or NULL) if one or two else None)
            case Call(function="<=", arguments=[x, limit]) if limit == _MARK:
                return self._unless_still_infinite(x)
            case Variable(content=Expression() as content):
                return (test := self.of(content)) and _of_stage(node, content, test)
        test = _any(_pole(node), *map(self.of, node.children))
        if test and isinstance(node, Aggregate):
            # These stay masks of every aggregate, and so may still become the job's `where`.
            masks = (each for each in masks_of(node) if not self.of(each))
            return Aggregate((reduce(lambda x, mask: call("if", mask, x, NULL), masks, test),), "max", (), node.pooled)
        if test and isinstance(node, Running) and not isinstance(test, Running):
            return Running((call("or", SO_FAR, call(HOLDS, _seen_from_another(test, node))),), _ZERO)
        return test

    def _unless_still_infinite(self, node: Expression) -> Expression | None:
        match node:
            case Call(function="+" | "-" | "*" | "negative" | "abs" | "sqrt" | "log"):
                return _any(*map(self._unless_still_infinite, node.arguments))
            case Call(function="/", arguments=[x, y]):
                return _any(self._unless_still_infinite(x), self.of(y))
        return self.of(node)


def _pole(node: Expression) -> Expression | None:
    """Where this one step makes an infinity of finite numbers."""
    match node:
        case Call(function="/", arguments=[x, y]) if _may_be_zero(y):
            return call("and", call("==", y, _ZERO), call("!=", x, _ZERO))
        case Call(function="*", arguments=[x, y]) if x == SO_FAR:
            # Only a running product has enough factors to overflow.
            return call("and", call("missing", node), call("not", call("missing", call("least", x, y))))
        case Call(function="log", arguments=[x]) if _may_be_zero(x):
            return call("==", x, _ZERO)
        case Call(function="exp", arguments=[x]):
            return call(">", x, Number(_GREATEST_EXPONENT))
        case Call(function="pow", arguments=[x, y]) if not (isinstance(y, Number) and 0 <= y.value <= _SAFE_POWER):
            is_real = call("or", call(">=", x, _ZERO), call("==", y, call("floor", y)))
            return call(
                "and", call("and", call("missing", node), is_real), call("not", call("missing", call("+", x, y)))
            )
    return None


def _may_be_zero(node: Expression) -> bool:
    match node:
        case Number():
            return not node.value
        case Level():
            return 0 in node.values
        case Call(function="-", arguments=[Aggregate(function="count"), Number()]):
            # Degrees of freedom, which are tested first.
            return False
    return node != Text("days_in_month")


def _of_stage(variable: Variable, content: Expression, test: Expression) -> Expression:
    gone = open_levels(content).keys() - open_levels(test).keys()
    picks = {name: each for name, each in zip(variable.dimensions, variable.arguments, strict=True) if name not in gone}
    join = variable.join and replace(
        variable.join, options=tuple((key, "max" if key == "reduce" else each) for key, each in variable.join.options)
    )
    return Variable(tuple(picks.values()), tuple(picks), test, join)


def _seen_from_another(node: Expression, running: Running) -> Expression:
    """A part of a running value's `next`, as it is written in another's."""
    if isinstance(node, Branch) and not isinstance(node, Running):
        return replace(node, arguments=tuple(_seen_from_another(each, running) for each in node.arguments))
    return call(EARLIER, running) if node == SO_FAR else node
