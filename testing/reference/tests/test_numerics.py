import math
import statistics
from pathlib import Path

import numpy as np
import pytest

from trixel_reference import Refused
from trixel_reference.jobs.expressions import evaluate, parse_expression
from trixel_reference.numerics.aggregates import aggregate, finite

NAN = math.nan


@pytest.mark.parametrize("call", ["exp(t.x)", "log(t.x)", "pow(t.x, t.y)", "sin(t.x)", "cos(t.x)"])
def test_functions_have_the_bits_of_strict_math(call):
    """The table was computed by Java 25's StrictMath."""
    table = np.genfromtxt(Path(__file__).with_name("strict_math.csv"), delimiter=",", names=True)
    found = evaluate(parse_expression(call), lambda variable: table[variable.name])
    np.testing.assert_array_equal(found, finite(table[call[:3]]))


@pytest.mark.parametrize(
    ("text", "expected"),
    {
        "1 + 2 * 3 - -4 / 2": 9,
        "1.e1 + .5 + 2E-1": 10.7,
        "3 > 2 > 1": 1,
        "(3 > 2) > 1": 0,
        "not 1 == 2": 1,
        "1 or 0 and 0": 1,
        "2 and 3": 1,
        "1 / 0": NAN,
        "1 / (1e308 * 10)": NAN,
        "0 and a.lambda": 0,
        "1 and a.lambda": NAN,
        "a.lambda or 5": 1,
        "a.lambda or 0": NAN,
        "not a1.if": NAN,
        "2 < 1 < a.b": 0,
        "least(1, a.b)": NAN,
        "if(1, 2, a.b)": 2,
        "if(a.b, 2, 2)": NAN,
        "missing(sqrt(-1)) + missing(0)": 1,
        "pow(a.b, 0)": NAN,
        "log(0)": NAN,
        "floor(-0.5)": -1,
        "bits(22, 1, 3)": 3,
        "bits(-2, 60, 4)": 15,
        "bits(-1, 0, 64)": 2.0**64,
        "bits(1.5, 0, 1)": NAN,
        "bits(1, 1, 64)": NAN,
    }.items(),
)
def test_expressions(text, expected):
    np.testing.assert_equal(float(evaluate(parse_expression(text), lambda _: np.float64(NAN))), expected)


@pytest.mark.parametrize("text", ["2 ** 3", "1 +", "a.b.c", "abs(1, 2)", "1 if 2 else 3", "'1'", ""])
def test_other_python_is_refused(text):
    with pytest.raises(Refused):
        parse_expression(text)


@pytest.mark.parametrize(
    ("name", "other"), [("sum", math.fsum), ("var", statistics.pvariance), ("min", min), ("max", max), ("count", len)]
)
def test_aggregates_agree_with_the_standard_library(random, name, other):
    values = random.normal(size=3000) * 10.0 ** random.integers(-150, 150, 3000)
    groups = random.integers(0, 40, 3000)
    expected = [other(values[groups == group].tolist()) for group in range(40)]
    assert aggregate(name, groups, 40, values).tolist() == expected


@pytest.mark.parametrize(
    ("name", "values", "extra", "expected"),
    [
        ("sum", [1e308, 1e308, -1e308, NAN], None, 1e308),
        ("sum", [2.0**53, 1, 5e-324], None, 2.0**53 + 2),
        ("sum", [2.0**53, 1], None, 2.0**53),
        ("mean", [1e308, 1e308], None, NAN),
        ("mean", [1, 4, NAN, 1e308], np.array([2, 1, 7, 10]), 2),
        ("std", [1e9 + 1, 1e9 + 5], None, 2),
        ("max", [-0.0], None, 0.0),
        ("sum", [NAN], None, NAN),
        ("count", [NAN], None, 0),
        ("quantile", [4, 2, 1, 3], 0, 1),
        ("quantile", [4, 2, 1, 3], 0.5, 2),
        ("quantile", range(1, 101), 0.07, 8),  # 0.07 * 100 is a little over 7
    ],
)
def test_aggregates_at_their_edges(name, values, extra, expected):
    found = aggregate(name, np.zeros(len(values), int), 1, np.array(values, np.float64), extra)
    np.testing.assert_equal(found[0], float(expected))
