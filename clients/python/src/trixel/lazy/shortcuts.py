"""Aggregates of a formula that a job has a quicker way to: one without the formula, or without its stage."""

from collections.abc import Callable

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
        case "sum", Call(function="not", arguments=[Call(function="missing", arguments=[value])]):
            return aggregate("count")(masked(value))
        case "mean", Call(function="*", arguments=[one, other]):
            a, b = (_less_its_mean(each, masked, pooling) for each in (one, other))
            if a and a == b:
                return aggregate("var")(masked(a))
            if a and b and _have_the_same_gaps(a, b):
                return aggregate("cov")(masked(a), masked(b))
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


def _have_the_same_gaps(a: Expression, b: Expression) -> bool:
    """As `xr.cov` and `xr.corr` see to."""
    match a, b:
        case Call(function="if", arguments=[test, x, _]), Call(function="if", arguments=[_, y, _]):
            present = [call("not", call("missing", each)) for each in (x, y)]
            return test == call("and", *present) and (a, b) == (call("if", test, x, NULL), call("if", test, y, NULL))
    return False
