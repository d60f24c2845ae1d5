"""Python's operators and numpy's functions, by their names in a job."""

from abc import ABC, abstractmethod
from typing import Any, Generic, TypeVar

import numpy as np

from trixel.errors import bad_job
from trixel.query.logic import UFUNCS

R = TypeVar("R", covariant=True)


class Operators(ABC, Generic[R]):
    @abstractmethod
    def _apply(self, function: str, *operands: object) -> R:
        """One of the operands is this object."""

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *operands: object, **options: Any) -> R:
        if method != "__call__" or options or ufunc.__name__ not in UFUNCS:
            raise bad_job(
                f"The nodes cannot compute this use of numpy.{ufunc.__name__}. They have abs, sqrt, floor, exp, log,"
                " sin, cos, radians, arctan2, minimum and maximum, without options."
            )
        return self._apply(UFUNCS[ufunc.__name__], *operands)

    def __add__(self, other: object) -> R:
        return self._apply("+", self, other)

    def __radd__(self, other: object) -> R:
        return self._apply("+", other, self)

    def __sub__(self, other: object) -> R:
        return self._apply("-", self, other)

    def __rsub__(self, other: object) -> R:
        return self._apply("-", other, self)

    def __mul__(self, other: object) -> R:
        return self._apply("*", self, other)

    def __rmul__(self, other: object) -> R:
        return self._apply("*", other, self)

    def __truediv__(self, other: object) -> R:
        return self._apply("/", self, other)

    def __rtruediv__(self, other: object) -> R:
        return self._apply("/", other, self)

    def __pow__(self, other: object) -> R:
        return self._apply("pow", self, other)

    def __rpow__(self, other: object) -> R:
        return self._apply("pow", other, self)

    def __mod__(self, other: object) -> R:
        return self._apply("mod", self, other)

    def __rmod__(self, other: object) -> R:
        return self._apply("mod", other, self)

    def __and__(self, other: object) -> R:
        return self._apply("&", self, other)

    def __rand__(self, other: object) -> R:
        return self._apply("&", other, self)

    def __or__(self, other: object) -> R:
        return self._apply("|", self, other)

    def __ror__(self, other: object) -> R:
        return self._apply("|", other, self)

    def __eq__(self, other: object) -> R:  # type: ignore[override]
        return self._apply("==", self, other)

    def __ne__(self, other: object) -> R:  # type: ignore[override]
        return self._apply("!=", self, other)

    def __lt__(self, other: object) -> R:
        return self._apply("<", self, other)

    def __le__(self, other: object) -> R:
        return self._apply("<=", self, other)

    def __gt__(self, other: object) -> R:
        return self._apply(">", self, other)

    def __ge__(self, other: object) -> R:
        return self._apply(">=", self, other)

    def __neg__(self) -> R:
        return self._apply("negative", self)

    def __abs__(self) -> R:
        return self._apply("abs", self)

    def __invert__(self) -> R:
        return self._apply("~", self)
