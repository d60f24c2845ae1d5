"""The joins, which put one dataset's values on another's cells."""

import numbers
from abc import ABC, abstractmethod
from typing import Generic, Literal, TypeAlias

from trixel import times
from trixel.api.operators import R
from trixel.errors import bad_job
from trixel.query.formulas import plain
from trixel.times import Duration

Direction: TypeAlias = Literal["backward"] | None
Reduce: TypeAlias = Literal["count", "sum", "mean", "min", "max"]


def _options(within: Duration, direction: Direction, exchange: bool, **given: object) -> dict[str, str | float]:
    """A job's join, but for its dataset. The nodes check the values."""
    reach = "bounds" if str(within) == "bounds" else times.duration_text(times.duration_millis(within))
    optional = {"within": reach != "0s" and reach, "direction": direction, "halo": exchange and "exchange"}
    options: dict[str, str | float] = {}
    for name, value in (given | {name: value for name, value in optional.items() if value}).items():
        if isinstance(value, numbers.Real) and abs(float(value)) < 1e15:
            options[name] = plain(float(value))
        elif isinstance(value, str):
            options[name] = value
        else:
            raise bad_job(f"A match cannot have {name}={value!r}.")
    return options


class Matches(ABC, Generic[R]):
    """Each gives these values on the cells of `x`. Partners are chosen by position and time alone.

    `within` is the greatest difference in time, or "bounds" for the step whose time bounds hold the cell's time.
    `direction="backward"` takes no later partner. `exchange=True` lets the join reach past this dataset's halo.
    """

    @abstractmethod
    def _match(self, x: object, options: dict[str, str | float]) -> R: ...

    def match_cell(
        self, x: object, *, within: Duration = "0s", direction: Direction = None, exchange: bool = False
    ) -> R:
        """The cell of this grid that holds each cell of `x`, at the closest step."""
        return self._match(x, _options(within, direction, exchange, match="cell"))

    def match_nearest(
        self, x: object, *, km: float, within: Duration = "0s", direction: Direction = None, exchange: bool = False
    ) -> R:
        """The closest cell within `km`."""
        return self._match(x, _options(within, direction, exchange, match="nearest", km=km))

    def match_radius(
        self,
        x: object,
        *,
        km: float,
        reduce: Reduce,
        within: Duration = "0s",
        direction: Direction = None,
        exchange: bool = False,
    ) -> R:
        """All cells within `km`, reduced to one value."""
        return self._match(x, _options(within, direction, exchange, match="radius", km=km, reduce=reduce))

    def match_trixel(
        self,
        x: object,
        *,
        level: int,
        reduce: Reduce,
        within: Duration = "0s",
        direction: Direction = None,
        exchange: bool = False,
    ) -> R:
        """All cells in the same trixel of that level, reduced to one value."""
        return self._match(x, _options(within, direction, exchange, match="trixel", level=level, reduce=reduce))

    def match_window(
        self,
        x: object,
        *,
        rows: int,
        columns: int,
        reduce: Reduce,
        within: Duration = "0s",
        direction: Direction = None,
        exchange: bool = False,
    ) -> R:
        """All cells of the same grid up to so many rows and columns away, reduced to one value."""
        window = {"match": "window", "rows": rows, "columns": columns, "reduce": reduce}
        return self._match(x, _options(within, direction, exchange, **window))

    def match_offset(self, x: object, *, rows: int, columns: int, exchange: bool = False) -> R:
        """The cell of the same grid so many rows north and columns east, at the same step."""
        return self._match(x, _options("0s", None, exchange, match="offset", rows=rows, columns=columns))
