"""Aggregates of a formula that a job has a quicker way to: one without the formula, or without its stage."""

from collections.abc import Callable
from dataclasses import replace

from trixel.query.aggregates import aggregate
from trixel.query.expression import HOLDS, NULL, Aggregate, Call, Expression, Level, Number, all_levels, call
from trixel.query.frames import SAME_CELL, Join, Stage, Variable
from trixel.query.model import Pooling


def quicker(
    function: str, x: Expression, masked: Callable[[Expression], Expression], pooling: Pooling
) -> Expression | None:
    """`masked` leaves out the visits that the reduction does not take."""
    match function, x:
        case "max", Call(
            arguments=[Call(function=">" | ">=" | "<" | "<=" as sign, arguments=[value, Number() as limit])],
            function=test,
        ) if test == HOLDS:
            return call(HOLDS, call(sign, aggregate("max" if ">" in sign else "min")(masked(value)), limit))
        case "max", Call(function="missing", arguments=[value]) if not pooling.dimensions:
            # A mean or a sum beside it has that count already.
            return call(HOLDS, call("<", *(aggregate("count")(masked(each)) for each in (value, Number(1)))))
        case "sum", Call(function="not", arguments=[Call(function="missing", arguments=[value])]):
            return aggregate("count")(masked(value))
        case "mean", Call(function="*", arguments=[one, other]):
            a, b = (_less_its_mean(each, masked, pooling) for each in (one, other))
            if a and a == b:
                return aggregate("var")(masked(a))
            if a and b and (pair := _unless_either_is_missing(masked(a), masked(b))):
                return aggregate("cov")(*pair)
    return None


def _less_its_mean(x: Expression, masked: Callable[[Expression], Expression], pooling: Pooling) -> Expression | None:
    """If this is a value less its mean in these very groups, that value."""
    frame = pooling.reduction
    match x:
        case Call(function="-", arguments=[value, Variable(content=Aggregate(function="mean") as mean) as read]):
            is_own = read.join == Join(Stage(frame), SAME_CELL) and frame.time in (None, "step") and not frame.classes
            is_alike = mean.arguments == (masked(value),) and mean.pooled == pooling.dimensions
            levels = all_levels(mean)
            picks = zip(read.dimensions, read.arguments, strict=True)
            if is_own and is_alike and all(_is_itself(pick, levels.get(name)) for name, pick in picks):
                return value
    return None


def _is_itself(pick: Expression, level: Level | None) -> bool:
    return level is not None and pick in (level, call("+", level, Number(0)))


def _unless_either_is_missing(a: Expression, b: Expression) -> tuple[Expression, Expression] | None:
    """If each is masked where the other is missing, as `xr.cov` sees to, the two without that. A pair needs no mask."""
    match a, b:
        case Call(function="if", arguments=[test, x, _]), Call(function="if", arguments=[_, y, _]):
            if (a, b) != (call("if", test, x, NULL), call("if", test, y, NULL)):
                return None
            if test == call("and", *(call("not", call("missing", each)) for each in (x, y))):
                return x, y
            if pair := _unless_either_is_missing(x, y):
                return call("if", test, pair[0], NULL), call("if", test, pair[1], NULL)
    return None


def as_correlation(x: Expression) -> Expression | None:
    match x:
        case Call(
            function="/",
            arguments=[
                Aggregate(function="cov") as cov,
                Call(function="*", arguments=[Aggregate(function="std") as a, Aggregate(function="std") as b]),
            ],
        ):
            if (
                _unless_either_is_missing(*a.arguments, *b.arguments) == cov.arguments
                and a.pooled == b.pooled == cov.pooled
            ):
                return replace(cov, function="corr")
    return None
