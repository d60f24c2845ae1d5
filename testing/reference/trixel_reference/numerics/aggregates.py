"""Aggregates by group. Sums are made in Python's unbounded integers, whose division is correctly rounded."""

import numpy as np

QUANTILE_METHODS = {"linear": 1, "hazen": 1 / 2, "median_unbiased": 1 / 3, "weibull": 0}


def finite(values):
    """Whatever is not finite is missing."""
    return np.where(np.isfinite(values), values, np.nan)


def aggregate(name, groups, size, values, extra=None, method=None):
    """One result for each of `size` groups. `extra` is the second argument's values, or the q of a quantile."""
    with np.errstate(all="ignore"):
        if name == "mean" and extra is not None:
            products = finite(values * extra)
            weights = np.where(np.isnan(products), np.nan, extra)
            return finite(aggregate("sum", groups, size, products) / aggregate("sum", groups, size, weights)) + 0.0
        if name in ("cov", "slope", "corr", "at_max", "at_min"):
            both = ~np.isnan(values) & ~np.isnan(extra)
            return finite(_of_pairs(name, groups[both], size, values[both], extra[both])) + 0.0
        present = ~np.isnan(values)
        groups, values = groups[present], values[present]
        counts = np.bincount(groups, minlength=size)
        if name == "count":
            return counts.astype(np.float64)
        results = np.full(size, np.nan)
        if len(values):
            order = np.lexsort([values, groups]) if name == "quantile" else np.argsort(groups, kind="stable")
            lengths = counts[counts > 0]
            runs = values[order], np.cumsum(lengths) - lengths, lengths
            results[counts > 0] = _interpolated(*runs, extra, method) if method else _of_runs(name, *runs, extra)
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


def _interpolated(values, starts, n, q, method):
    a = QUANTILE_METHODS[method]
    h = np.clip(q * (n + (1 - 2 * a)) + (a - 1), 0, n - 1)
    i = np.floor(h).astype(np.int64)
    here, following = values[starts + i], values[starts + np.minimum(i + 1, n - 1)]
    return np.where(h == i, here, here + (h - i) * (following - here))


def _of_pairs(name, groups, size, x, y):
    if name in ("at_max", "at_min"):
        is_best = y == aggregate(name.removeprefix("at_"), groups, size, y)[groups]
        return aggregate("min", groups[is_best], size, x[is_best])
    if name == "corr":
        scale = aggregate("std", groups, size, x) * aggregate("std", groups, size, y)
        return aggregate("cov", groups, size, x, y) / scale
    results = np.full(size, np.nan)
    if len(groups):
        order = np.argsort(groups)
        filled, starts, counts = np.unique(groups[order], return_index=True, return_counts=True)
        (a, under_a), (b, under_b) = _as_integers(x[order]), _as_integers(y[order])
        sums = (np.add.reduceat(terms, starts) for terms in (a, b, a * b, b * b))
        for group, n, sum_a, sum_b, sum_ab, sum_bb in zip(filled, counts.tolist(), *sums, strict=True):
            joint, of_y = n * sum_ab - sum_a * sum_b, n * sum_bb - sum_b * sum_b
            if name == "cov":
                results[group] = _rounded(joint, n * n * under_a * under_b)
            elif of_y:
                results[group] = _rounded(joint * under_b, of_y * under_a)
    return results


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
