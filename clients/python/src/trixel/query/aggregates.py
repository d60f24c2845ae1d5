"""numpy's statistics, as formulas of a job's aggregates."""

from collections.abc import Callable
from typing import TypeAlias

from trixel.query.expression import NULL, Aggregate, Expression, Text, call, number

Formula: TypeAlias = Callable[..., Expression]

METHODS = ("linear", "hazen", "median_unbiased", "weibull", "inverted_cdf")


def aggregate(function: str, *constants: Expression) -> Formula:
    return lambda *arguments: Aggregate(arguments, function, constants)


def moment(function: str, ddof: float) -> Formula:
    def corrected(*arguments: Expression) -> Expression:
        # `least` is missing wherever either of a pair is.
        n = aggregate("count")(arguments[0] if len(arguments) == 1 else call("least", *arguments))
        value = call("*", aggregate(function)(*arguments), call("/", n, call("-", n, number(ddof))))
        return call("if", call(">", n, number(ddof)), value, NULL)

    return corrected if ddof else aggregate(function)


def deviation(ddof: float = 0) -> Formula:
    return (lambda x: call("sqrt", moment("var", ddof)(x))) if ddof else aggregate("std")


def quantile(q: float, method: str = "linear") -> Formula:
    return aggregate("quantile", number(q), *([] if method == "inverted_cdf" else [Text(f'"{method}"')]))
