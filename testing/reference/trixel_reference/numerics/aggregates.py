"""Aggregates by group. Sums are made in Python's unbounded integers, whose division is correctly rounded."""

import numpy as np


def finite(values):
    """Whatever is not finite is missing."""
    return np.where(np.isfinite(values), values, np.nan)


def aggregate(name, groups, size, values, extra=None):
    """One result for each of `size` groups. `extra` is the weights of a mean, or the q of a quantile."""
    with np.errstate(all="ignore"):
        if name == "mean" and extra is not None:
            products = finite(values * extra)
            weights = np.where(np.isnan(products), np.nan, extra)
            return finite(aggregate("sum", groups, size, products) / aggregate("sum", groups, size, weights)) + 0.0
        present = ~np.isnan(values)
        groups, values = groups[present], values[present]
        counts = np.bincount(groups, minlength=size)
        if name == "count":
            return counts.astype(np.float64)
        results = np.full(size, np.nan)
        if len(values):
            order = np.lexsort([values, groups]) if name == "quantile" else np.argsort(groups, kind="stable")
            lengths = counts[counts > 0]
            results[counts > 0] = _of_runs(name, values[order], np.cumsum(lengths) - lengths, lengths, extra)
        return finite(results) + 0.0  # -0 + 0 is +0


def _of_runs(name, values, starts, lengths, q):
    match name:
        case "min":
            return np.minimum.reduceat(values, starts)
        case "max":
            return np.maximum.reduceat(values, starts)
        case "sum":
            return _sums(values, starts)
        case "mean":
            return _sums(values, starts) / lengths
        case "var":
            return _variances(values, starts, lengths)
        case "std":
            return np.sqrt(_variances(values, starts, lengths))
        case "quantile":
            return values[starts + np.maximum(1, np.ceil(q * lengths)).astype(np.int64) - 1]
    raise ValueError(name)


def _sums(values, starts):
    integers, denominator = _as_integers(values)
    return np.array([_rounded(total, denominator) for total in np.add.reduceat(integers, starts)])


def _variances(values, starts, lengths):
    integers, denominator = _as_integers(values)
    sums, squares = np.add.reduceat(integers, starts), np.add.reduceat(integers * integers, starts)
    runs = zip(lengths.tolist(), sums, squares, strict=True)
    return np.array([_rounded(n * square - total * total, (n * denominator) ** 2) for n, total, square in runs])


def _as_integers(values):
    """Returns integers, and one denominator over which they are exactly the values."""
    fractions, exponents = np.frexp(values)
    lowest = min(int(exponents.min()), 0)
    significands = (fractions * 2.0**53).astype(np.int64).astype(object)
    return significands << (exponents - lowest).astype(object), 2 ** (53 - lowest)


def _rounded(numerator, denominator):
    try:
        return numerator / denominator
    except OverflowError:
        return np.nan
