"""The operators and functions of expressions, on float64 arrays in which NaN is missing."""

import ast

import numpy as np

from ..numerics import arctangent, exponentials, trigonometry


def truth(condition, *operands):
    """1 or 0, but missing if any operand is."""
    return np.where(_any_missing(*operands), np.nan, condition)


def is_true(x):
    return (x != 0) & ~np.isnan(x)


def both(a, b):
    return np.where((a == 0) | (b == 0), 0.0, truth(True, a, b))


def either(a, b):
    return np.where(is_true(a) | is_true(b), 1.0, truth(False, a, b))


def _any_missing(*operands):
    return np.any(np.isnan(np.broadcast_arrays(*operands)), axis=0)


def _comparison(compare):
    return lambda a, b: truth(compare(a, b), a, b)


def _bits(x, first, count):
    if any(n != int(n) for n in (x, first, count)) or first < 0 or count < 1 or first + count > 64:
        return np.nan
    return float(int(x) >> int(first) & (1 << int(count)) - 1)


def _on_arrays(function):
    """Calls a function of finite numbers once for each distinct set of arguments."""

    def apply(*arguments):
        arguments = np.broadcast_arrays(*arguments)
        present = ~_any_missing(*arguments)
        # By their bits, since 0 equals -0.
        rows = np.stack([argument[present] for argument in arguments], axis=1).astype(np.float64).view(np.int64)
        distinct, places = np.unique(rows, axis=0, return_inverse=True)
        results = np.full(present.shape, np.nan)
        results[present] = np.array([function(*row) for row in distinct.view(np.float64).tolist()])[places]
        return results

    return apply


OPERATORS = {
    ast.Add: np.add,
    ast.Sub: np.subtract,
    ast.Mult: np.multiply,
    ast.Div: np.divide,
    ast.USub: np.negative,
    ast.UAdd: np.positive,
    ast.Not: lambda x: truth(x == 0, x),
    ast.And: both,
    ast.Or: either,
    ast.Eq: _comparison(np.equal),
    ast.NotEq: _comparison(np.not_equal),
    ast.Lt: _comparison(np.less),
    ast.LtE: _comparison(np.less_equal),
    ast.Gt: _comparison(np.greater),
    ast.GtE: _comparison(np.greater_equal),
}

# By name and number of arguments.
FUNCTIONS = {
    ("abs", 1): np.abs,
    ("sqrt", 1): np.sqrt,
    ("floor", 1): np.floor,
    ("least", 2): lambda a, b: np.where((a == b) & np.signbit(a), a, np.where(a == b, b, np.minimum(a, b))),  # -0 < +0
    ("greatest", 2): lambda a, b: np.where((a == b) & np.signbit(a), b, np.where(a == b, a, np.maximum(a, b))),
    ("mod", 2): lambda x, y: x - y * np.floor(x / y),
    ("atan2", 2): _on_arrays(arctangent.atan2),
    ("if", 3): lambda condition, a, b: np.where(np.isnan(condition), np.nan, np.where(condition != 0, a, b)),
    ("missing", 1): lambda x: np.isnan(x).astype(np.float64),
    ("bits", 3): _on_arrays(_bits),
    ("radians", 1): lambda x: x * (np.pi / 180),
    ("exp", 1): _on_arrays(exponentials.exp),
    ("log", 1): _on_arrays(exponentials.log),
    ("pow", 2): _on_arrays(exponentials.power),
    ("sin", 1): _on_arrays(trigonometry.sin),
    ("cos", 1): _on_arrays(trigonometry.cos),
}
