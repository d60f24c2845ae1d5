"""xarray's reductions, as formulas of a job's aggregates."""

import numbers
from abc import ABC, abstractmethod
from typing import Generic

from trixel.api.operators import R
from trixel.errors import bad_job
from trixel.query import logic
from trixel.query.aggregates import METHODS, Formula, aggregate, deviation, moment, quantile
from trixel.query.expression import OR_ZERO, Expression, call
from trixel.query.grouping import Dimensions


class Reductions(ABC, Generic[R]):
    """Each skips missing values. `dim` names the dimensions to pool: by default all, or those that the keys replace."""

    @abstractmethod
    def _reduce(self, formula: Formula, dim: Dimensions, *others: object) -> R:
        """The formula is given these values, and then the others."""

    def _pools_nothing(self, x: Expression, dim: Dimensions) -> bool:
        """xarray leaves a variable as it is, gaps and all, if it has none of the dimensions to sum."""
        return False

    def count(self, dim: Dimensions = None) -> R:
        """How many values are not missing."""
        return self._reduce(lambda x: call(OR_ZERO, aggregate("count")(x)), dim)

    def sum(self, dim: Dimensions = None, *, min_count: int | None = None) -> R:
        """The exact sum, rounded once. That of no values is 0, or missing if `min_count` is 1."""
        if min_count not in (None, 0, 1):
            raise bad_job("min_count may be 0 or 1. For more, write x.sum(dim).where(x.count(dim) >= n).")
        return self._reduce(
            lambda x: aggregate("sum")(x) if min_count or self._pools_nothing(x, dim) else logic.total(x), dim
        )

    def min(self, dim: Dimensions = None) -> R:
        return self._reduce(aggregate("min"), dim)

    def max(self, dim: Dimensions = None) -> R:
        return self._reduce(aggregate("max"), dim)

    def mean(self, dim: Dimensions = None, *, weights: object = None) -> R:
        """Every cell weighs the same. For areas on a regular grid, give `weights=np.cos(np.radians(x.lat))`."""
        return self._reduce(aggregate("mean"), dim, *([] if weights is None else [weights]))

    def var(self, dim: Dimensions = None, *, ddof: float = 0) -> R:
        return self._reduce(moment("var", ddof), dim)

    def std(self, dim: Dimensions = None, *, ddof: float = 0) -> R:
        return self._reduce(deviation(ddof), dim)

    def median(self, dim: Dimensions = None) -> R:
        return self.quantile(0.5, dim)

    def quantile(self, q: float, dim: Dimensions = None, *, method: str = "linear") -> R:
        """An exact quantile, by numpy's `linear`, `hazen`, `median_unbiased`, `weibull` or `inverted_cdf`."""
        if not isinstance(q, numbers.Real) or not 0 <= q <= 1:
            raise bad_job(f"q must be one number from 0 to 1, not {q!r}. For several quantiles, use agg.")
        if method not in METHODS:
            raise bad_job(f"There is no quantile method {method!r}. There are: {', '.join(METHODS)}.")
        return self._reduce(quantile(q, method), dim)

    def cov(self, y: object, dim: Dimensions = None, *, ddof: float = 1) -> R:
        return self._reduce(moment("cov", ddof), dim, y)

    def corr(self, y: object, dim: Dimensions = None) -> R:
        return self._reduce(aggregate("corr"), dim, y)

    def slope(self, x: object, dim: Dimensions = None) -> R:
        """The least-squares slope of these values against `x`. A trend is `y.slope(y.time.dt.year, "time")`."""
        return self._reduce(aggregate("slope"), dim, x)
