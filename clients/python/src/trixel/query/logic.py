"""numpy's tests and truth values, in a job's formulas.

A job's test of a missing value is missing, as in SQL. numpy's is false, but for `!=`, and NaN itself is true.
"""

from collections.abc import Sequence
from functools import partial, reduce

import numpy as np

from trixel.errors import bad_job
from trixel.query.expression import HOLDS, NULL, OR_ZERO, Aggregate, Call, Expression, Number, Text, call
from trixel.query.frames import Variable

COMPARISONS = ("==", "!=", "<", "<=", ">", ">=")
UFUNCS = {
    **{name: name for name in ("sqrt", "floor", "exp", "log", "sin", "cos", "radians", "negative")},
    **{"absolute": "abs", "fabs": "abs", "deg2rad": "radians", "arctan2": "atan2"},
    **{"minimum": "least", "maximum": "greatest", "power": "pow", "remainder": "mod"},
    **{"add": "+", "subtract": "-", "multiply": "*", "divide": "/", "isnan": "missing"},
    **{"equal": "==", "not_equal": "!=", "less": "<", "less_equal": "<=", "greater": ">", "greater_equal": ">="},
    **{"bitwise_and": "&", "bitwise_or": "|", "invert": "~"},
    **{"logical_and": "and", "logical_or": "or", "logical_not": "not"},
}
# Of coordinates and time fields, these are never missing.
_TOTAL_FUNCTIONS = ("if", "floor", "radians", "sin", "cos", "abs", *COMPARISONS)
_ZERO = Number(0)


def flag(value: bool) -> Expression:
    return call(HOLDS, Number(float(value)))


def applied(function: str, *arguments: Expression) -> Expression:
    """What numpy's operator or function gives. The logical ones are `and`, `or` and `not`, and `& | ~` are bitwise."""
    are_boolean = all(map(is_boolean, arguments))
    if function in COMPARISONS:
        _check_longitudes(*arguments)
        if function == "!=":
            return call("not", applied("==", *arguments))
        return call(HOLDS, call(function, *arguments))
    if function in ("&", "|", "~") and not are_boolean:
        return _bitwise(function, *arguments)
    if function in ("and", "or", "not", "&", "|", "~") or (function == "+" and are_boolean):
        logical = {"&": "and", "|": "or", "~": "not", "+": "or"}.get(function, function)
        return call(logical, *map(truth, arguments))
    if function == "pow" and (arguments[0] == Number(1) or arguments[1] == _ZERO):
        return call("if", call("missing", call("pow", *arguments)), Number(1), Number(1))
    if function == "pow" and not any(isinstance(each, Number) for each in arguments):
        x, y = arguments
        is_one = call("or", applied("==", x, Number(1)), applied("==", y, _ZERO))
        return call("if", is_one, Number(1), call("pow", x, y))
    return divided(*arguments)[1] if function == "mod" else call(function, *arguments)


def divided(x: Expression, y: Expression) -> tuple[Expression, Expression]:
    """numpy's whole quotient and remainder. Those are exact, though `x / 0.1` may round up to a whole number."""
    quotient = call("floor", call("/", x, y))
    # The product with the divisor's leading bits is exact.
    high: Expression
    low: Expression
    if not isinstance(y, Number):
        scaled = call("*", y, Number(2**27 + 1))
        low = call("-", y, high := call("-", scaled, call("-", scaled, y)))
    elif abs(y.value) > 2**53 or (leading := float(np.float32(y.value))) == y.value:
        return quotient, call("mod", x, y)
    else:
        high, low = Number(leading), Number(y.value - leading)
    # Unlike a quotient, a remainder is NaN where the divisor is 0.
    divisor = y if isinstance(y, Number) else call("if", call("!=", y, _ZERO), y, NULL)
    whole = call("floor", call("/", x, divisor))
    rest = call("-", call("-", x, call("*", whole, high)), call("*", whole, low))
    is_over = (
        call("<" if y.value > 0 else ">", rest, _ZERO)
        if isinstance(y, Number)
        else call(HOLDS, call("<", call("*", rest, y), _ZERO))
    )
    return call("-", quotient, is_over), call("+", rest, call("*", is_over, y))


def where(value: Expression, condition: Expression, other: Expression) -> Expression:
    """A plain mask stays one that the nodes can test without decoding, and that may become the job's `where`."""
    return call("if", unless_missing(truth(condition)) if other == NULL else truth(condition), value, other)


def is_among(field: Expression, members: Sequence[float]) -> Expression:
    """Of whole numbers. It is a balanced tree of their runs, since a job limits how many steps follow in a row."""
    ordered = sorted(members)
    if ordered[-1] - ordered[0] == len(ordered) - 1:
        return call("and", call(">=", field, Number(ordered[0])), call("<=", field, Number(ordered[-1])))
    half = len(ordered) // 2
    return call("or", is_among(field, ordered[:half]), is_among(field, ordered[half:]))


def total(value: Expression) -> Expression:
    """A sum, which is 0 if it has no terms."""
    is_test = isinstance(value, Call) and value.function == HOLDS
    return call(OR_ZERO, Aggregate(value.children if is_test else (value,), "sum"))


def truth(node: Expression) -> Expression:
    """1 or 0, and never missing."""
    if isinstance(node, Call) and node.function in (HOLDS, "and", "or", "not", "missing"):
        return node
    # Booleans are missing only where a match found no partner, or a group no cell.
    return call(HOLDS, node) if is_boolean(node) else applied("!=", node, _ZERO)


def is_boolean(node: Expression) -> bool:
    """Whether numpy's type would be `bool`. That of a stored variable is not known."""
    match node:
        case Variable(content=content, join=join):
            keeps_type = not join or dict(join.options).get("reduce", "max") in ("min", "max")
            return keeps_type and not isinstance(content, str) and is_boolean(content)
        case Aggregate(function="min" | "max") | Call(function="*" | "abs" | "least" | "greatest"):
            return all(map(is_boolean, node.children))
        case Call(function="if", arguments=[_, *values]):
            return all(map(is_boolean, values))
    return isinstance(node, Call) and node.function in (HOLDS, "and", "or", "not", "missing")


def spelled_out(node: Call) -> Expression:
    """`HOLDS` or `OR_ZERO`, in a job's own functions."""
    (value,) = node.arguments
    if not (isinstance(value, Call) and value.function in COMPARISONS):
        return value if _is_always_there(value) else call("if", call("missing", value), _ZERO, value)
    present = [call("not", call("missing", each)) for each in value.arguments if not _is_always_there(each)]
    return reduce(partial(call, "and"), [*present, value])


def _is_always_there(node: Expression) -> bool:
    if isinstance(node, Call):
        return node.function in _TOTAL_FUNCTIONS and all(map(_is_always_there, node.arguments))
    return isinstance(node, Number) or (isinstance(node, Text) and node != NULL and not node.text.startswith("("))


def unless_missing(condition: Expression) -> Expression:
    """It is true in the same places, but may be missing where it was false."""
    match condition:
        case Call(function=function, arguments=[test]) if function == HOLDS:
            return test
        case Call(function="and" | "or"):
            return call(condition.function, *map(unless_missing, condition.arguments))
    return condition


def _bitwise(function: str, *arguments: Expression) -> Expression:
    for value, mask in (arguments, arguments[::-1]) if function == "&" else ():
        if isinstance(mask, Number) and mask.value.is_integer() and 0 < mask.value < 2**53:
            places = [place for place in range(53) if int(mask.value) >> place & 1]
            bits = [call("*", call("bits", value, Number(each), Number(1)), Number(2**each)) for each in places]
            return reduce(partial(call, "+"), bits)
    raise bad_job(
        f"'{function}' needs conditions, since numpy takes it bit by bit for other numbers."
        " Compare them first, as in ~(x == 1) or (x != 0) & (y > 2), or use x.bits(first, count)."
    )


def _check_longitudes(*operands: Expression) -> None:
    if Text("lon") in operands:
        check_longitudes([each.value for each in operands if isinstance(each, Number)])


def check_longitudes(numbers: list[float]) -> None:
    """For those that are to be compared with longitudes from -180 to 180."""
    if outside := [each for each in numbers if abs(each) > 180]:
        raise bad_job(f"These longitudes run from -180 to 180, so none is near {outside[0]:g}. Use x.lon % 360.")
