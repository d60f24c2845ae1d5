"""numpy's functions of single cells, as steps of a graph."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np

from trixel.lazy import graph
from trixel.lazy.graph import Cellwise, Local, Node, Opaque, cast

_MAX_CHOICES = 200


def node_of(value: Any) -> Node:
    if isinstance(value, Node):
        return value
    if hasattr(value, "chunks"):
        return Opaque(value.shape, value.dtype, (), partial(np.asarray, value))
    return graph.local(value)


def cellwise(function: Callable[..., Any], *operands: Any) -> Node:
    samples = [each if np.isscalar(each) else np.zeros(0, node_of(each).dtype) for each in operands]
    if any(type(each) is float for each in operands) and (common := np.result_type(*samples)).kind == "f":
        # Beside a shorter float, numpy takes a bare number to be one too.
        operands = tuple(common.type(each) if type(each) is float else each for each in operands)
    return graph.cellwise(function, function(*samples).dtype, list(map(node_of, operands)))


def astype(x: Node, dtype: Any, **_: Any) -> Node:
    dtype = np.zeros(0, x.dtype).astype(dtype).dtype
    return x if x.dtype == dtype else graph.cellwise(cast, dtype, [x])


def where(condition: Any, *choices: Any) -> Any:
    if not choices:
        return NotImplemented
    result, test = cellwise(np.where, condition, *choices), node_of(condition)
    if isinstance(test, Local) and (test.values.all() or not test.values.any()):
        return graph.broadcast(astype(node_of(choices[not test.values.all()]), result.dtype), result.shape)
    return result


def full_like(x: Node, fill_value: Any, dtype: Any = None, shape: Any = None, **_: Any) -> Node:
    value = astype(node_of(fill_value), x.dtype if dtype is None else dtype)
    return graph.broadcast(value, x.shape if shape is None else np.broadcast_shapes(shape))


def clip(x: Node, low: Any = None, high: Any = None, **options: Any) -> Any:
    low, high = options.get("min", options.get("a_min", low)), options.get("max", options.get("a_max", high))
    x = x if low is None else cellwise(np.maximum, x, low)
    return x if high is None else cellwise(np.minimum, x, high)


def rounded(x: Node, decimals: int = 0, out: None = None) -> Any:
    if x.dtype.kind != "f" or decimals < 0:
        return graph.cellwise(partial(np.round, decimals=decimals), x.dtype, [x])
    scale = 10.0**decimals
    return cellwise(np.divide, cellwise(np.rint, cellwise(np.multiply, x, scale)), scale)


def balanced(function: Callable[..., Any], terms: Sequence[Node]) -> Node:
    half = len(terms) // 2
    return cellwise(function, balanced(function, terms[:half]), balanced(function, terms[half:])) if half else terms[0]


def isin(x: Any, choices: Any, **options: Any) -> Any:
    if options or isinstance(choices, Node) or not 0 < np.size(choices) <= _MAX_CHOICES:
        return NotImplemented
    return balanced(np.logical_or, [cellwise(np.equal, x, each) for each in np.ravel(choices)])


def is_ever_nan(x: Node) -> bool:
    """Short of an infinity."""
    match x:
        case _ if x.dtype.kind != "f":
            return False
        case Local():
            return not np.isfinite(x.values).all()
        case Cellwise(function=np.where, arguments=[Cellwise(arguments=[Cellwise() as test]) as known, value, other]):
            is_filled = (known.function, test.function, test.arguments[0]) == (np.logical_not, np.isnan, value)
            return not is_filled or is_ever_nan(other)
        case Cellwise(function=np.where, arguments=[Cellwise(function=np.isnan) as test, other, value]):
            return test.arguments[0] is not value or is_ever_nan(other)
        case Cellwise(function=graph.cast | np.multiply | np.add | np.subtract):
            return any(map(is_ever_nan, x.arguments))
    return True
