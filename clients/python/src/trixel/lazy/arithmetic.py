"""numpy's functions of single cells, in a job's own."""

import math
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np

from trixel.lazy.graph import Cellwise, Local, Node, cast
from trixel.query import infinities, logic
from trixel.query.expression import Expression, Number, call

_ZERO, _ONE, _TWO = Number(0), Number(1), Number(2)


def _whole_part(x: Expression) -> Expression:
    return call("if", call("<", x, _ZERO), _ceiling(x), call("floor", x))


def _ceiling(x: Expression) -> Expression:
    return call("negative", call("floor", call("negative", x)))


def _rounded(x: Expression) -> Expression:
    """Half to even."""
    rest, below = call("-", x, call("floor", x)), call("floor", x)
    is_tie_up = call("and", call("==", rest, Number(0.5)), call("mod", below, _TWO))
    return call("+", below, call("or", call(">", rest, Number(0.5)), is_tie_up))


def _sign(x: Expression) -> Expression:
    return call("-", call(">", x, _ZERO), call("<", x, _ZERO))


def _either(function: str, x: Expression, y: Expression) -> Expression:
    return call("if", call("missing", x), y, call("if", call("missing", y), x, call(function, x, y)))


def _other_leg(x: Expression) -> Expression:
    return call("sqrt", call("*", call("-", _ONE, x), call("+", _ONE, x)))


def _near_zero(x: Expression, curvature: float, elsewhere: Expression) -> Expression:
    """Where adding 1 would lose most of its digits, two terms of a function's series have them all."""
    series = call("+", x, call("*", call("*", x, x), Number(curvature)))
    return call("if", call("<", call("abs", x), Number(1e-5)), series, elsewhere)


def _tanh(x: Expression) -> Expression:
    grown = call("exp", call("least", call("*", _TWO, x), Number(99)))
    return _near_zero(x, 0, call("-", _ONE, call("/", _TWO, call("+", grown, _ONE))))


def _whole_if_nearly(x: Expression) -> Expression:
    """A logarithm or a root of a whole power is exact in numpy, and a quotient of two logarithms is not."""
    whole = call("floor", call("+", x, Number(0.5)))
    return call("if", call("<=", call("abs", call("-", x, whole)), call("*", call("abs", x), Number(4e-16))), whole, x)


def _narrowed(x: Expression, dtype: np.dtype[Any]) -> Expression:
    """Rounded to a shorter float, by Veltkamp's splitting. Too large a number is divided by 0, to be an infinity."""
    kind = np.finfo(dtype)
    scaled, shift = (
        call("*", x, Number(2.0 ** (52 - kind.nmant) + 1)),
        Number(1.5 * 2**52 * float(kind.smallest_subnormal)),
    )
    normal, tiny = call("-", scaled, call("-", scaled, x)), call("-", call("+", x, shift), shift)
    limit = Number((float(kind.max) + 2.0**kind.maxexp) / 2)
    rounded = call("if", call("<", call("abs", x), Number(float(kind.smallest_normal))), tiny, normal)
    return call("if", call("<", call("abs", x), limit), rounded, call("/", x, _ZERO))


def _power(x: Expression, y: Expression) -> Expression:
    return call("*", x, x) if y == _TWO else call("sqrt", x) if y == Number(0.5) else logic.applied("pow", x, y)


_FORMULAS: dict[Any, Callable[..., Expression]] = {
    **{getattr(np, name): partial(logic.applied, function) for name, function in logic.UFUNCS.items()},
    np.where: lambda test, value, other: logic.where(value, test, other),
    np.power: _power,
    np.float_power: _power,
    np.fabs: lambda x: call("abs", x),
    np.cbrt: lambda x: call("*", _sign(x), _whole_if_nearly(call("pow", call("abs", x), Number(1 / 3)))),
    np.positive: lambda x: x,
    np.square: lambda x: call("*", x, x),
    np.reciprocal: lambda x: call("/", _ONE, x),
    np.hypot: lambda x, y: call("sqrt", call("+", call("*", x, x), call("*", y, y))),
    np.rad2deg: lambda x: call("*", x, Number(180 / math.pi)),
    np.degrees: lambda x: call("*", x, Number(180 / math.pi)),
    np.tan: lambda x: call("/", call("sin", x), call("cos", x)),
    np.tanh: _tanh,
    np.arctan: lambda x: call("atan2", x, _ONE),
    np.arcsin: lambda x: call("atan2", x, _other_leg(x)),
    np.arccos: lambda x: call("atan2", _other_leg(x), x),
    np.log10: lambda x: _whole_if_nearly(call("/", call("log", x), Number(math.log(10)))),
    np.log2: lambda x: _whole_if_nearly(call("/", call("log", x), Number(math.log(2)))),
    np.log1p: lambda x: _near_zero(x, -0.5, call("log", call("+", _ONE, x))),
    np.expm1: lambda x: _near_zero(x, 0.5, call("-", call("exp", x), _ONE)),
    np.ceil: _ceiling,
    np.trunc: _whole_part,
    np.rint: _rounded,
    np.sign: _sign,
    np.floor_divide: lambda x, y: logic.divided(x, y)[0],
    np.fmin: partial(_either, "least"),
    np.fmax: partial(_either, "greatest"),
    np.isfinite: infinities.is_finite,
    np.isinf: lambda x: call("and", call("not", call("missing", x)), call("not", infinities.is_finite(x))),
    np.logical_xor: lambda x, y: logic.applied("!=", logic.truth(x), logic.truth(y)),
}
_SAME_WITH_LARGEST: dict[Any, list[float]] = {
    **dict.fromkeys((np.less, np.less_equal, np.greater, np.greater_equal, np.equal, np.not_equal), [-np.inf, np.inf]),
    np.minimum: [np.inf],
    np.maximum: [-np.inf],
}
_OF_BOOLEANS: dict[Any, Any] = {
    **dict.fromkeys((np.bitwise_and, np.multiply), np.logical_and),
    **dict.fromkeys((np.bitwise_or, np.add), np.logical_or),
    np.invert: np.logical_not,
    np.bitwise_xor: np.logical_xor,
}


def finite_arguments(step: Cellwise) -> Iterator[Node]:
    """To a comparison with finite values, or as a limit that they never reach, the largest number is as an infinity."""
    for each in step.arguments:
        if isinstance(each, Local) and each.dtype.kind == "f" and step.function in _SAME_WITH_LARGEST:
            is_replaced = np.isin(each.values, _SAME_WITH_LARGEST[step.function])
            each = (
                replace(each, values=np.where(is_replaced, np.nan_to_num(each.values.astype(float)), each.values))
                if is_replaced.any()
                else each
            )
        yield each


def of_numbers(function: Any, *arguments: Expression) -> Expression:
    return call("+", *arguments) if function is np.add else _FORMULAS[function](*arguments)


def formula(step: Cellwise, arguments: list[Expression]) -> Expression | None:
    function, kinds = step.function, {each.dtype.kind for each in step.arguments}
    if not {step.dtype.kind, *kinds} <= {*"biuf"}:
        return None
    if function is cast and step.dtype.kind == "b":
        return logic.truth(arguments[0])
    # A narrow whole number may wrap round.
    if step.dtype.kind in "iu" and step.dtype != np.int64 and kinds != {"b"}:
        return None
    if function is cast and step.dtype.kind == "f" and not np.can_cast(step.arguments[0].dtype, step.dtype):
        return _narrowed(arguments[0], step.dtype) if step.dtype.itemsize < 8 else arguments[0]
    if function is cast:
        return _whole_part(arguments[0]) if step.dtype.kind == "i" and kinds == {"f"} else arguments[0]
    if kinds == {"b"}:
        function = _OF_BOOLEANS.get(function, function)
    elif function in (np.bitwise_or, np.invert) or (
        function is np.bitwise_and and not isinstance(arguments[1], Number)
    ):
        return None
    return of_numbers(function, *arguments) if function in _FORMULAS else None
