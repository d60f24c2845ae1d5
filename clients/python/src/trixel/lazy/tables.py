"""Small local arrays as formulas of a job's coordinates. Any formula that is guessed is checked against every value."""

from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import NamedTuple

import cftime
import numpy as np

from trixel import times
from trixel.lazy.graph import Values, varying
from trixel.query.area import MICRO
from trixel.query.expression import NULL, Expression, Number, Text, call, number

# A job may have 4,000 different steps, and each choice takes up to four.
_MAX_CHOICES = 900
_FEW_CHOICES = 12
_MAX_EXACT_PLACES = 64
_MANY = 2**14


class TooLargeError(Exception):
    pass


class Field(NamedTuple):
    """A formula, and its value at each position of an axis. NaN stands where no cell is visited."""

    formula: Expression
    values: Values
    # Whether a file's own labels may differ from it by rounding.
    is_of_places: bool = False


class Dates:
    """The time fields of some stamps."""

    def __init__(self, stamps: Values, calendar: str, *, is_noleap: bool) -> None:
        self._stamps, self._calendar, self._is_noleap = stamps, calendar, is_noleap

    @cached_property
    def parts(self) -> dict[str, Values]:
        days, rest = np.divmod(np.nan_to_num(self._stamps).astype(np.int64), times.DAY)
        if self._calendar == times.STANDARD:
            years, months = (days.astype("datetime64[D]").astype(f"datetime64[{unit}]") for unit in "YM")
            year, month = years.astype(int) + 1970, months.astype(int) % 12 + 1
            day, day_of_year = (days - each.astype("datetime64[D]").astype(int) + 1 for each in (months, years))
        else:
            dates = cftime.num2date(days, "days since 1970-01-01", self._calendar, has_year_zero=True)
            year, month, day, day_of_year = np.array([(d.year, d.month, d.day, d.dayofyr) for d in dates]).T
        found = {"year": year, "month": month, "day": day, "day_of_year": day_of_year, "hour": rest // times.HOUR}
        if self._calendar == times.STANDARD:
            is_leap = (year % 4 == 0) & ((year % 100 != 0) | (year % 400 == 0))
            found["day_of_365"] = day_of_year - (is_leap & (day_of_year > 59))
            lengths = (months + 1).astype("datetime64[D]").astype(int) - months.astype("datetime64[D]").astype(int)
            found["days_in_month"] = lengths - (is_leap & (month == 2) & self._is_noleap)
        return {name: np.where(np.isnan(self._stamps), np.nan, each) for name, each in found.items()}

    def fields(self) -> Iterator[Field]:
        parts = self.parts
        yield from (Field(Text(name), values) for name, values in parts.items())
        yield Field(call("+", call("*", Number(12), Text("year")), Text("month")), 12 * parts["year"] + parts["month"])
        if self._is_noleap:
            days = call("+", call("*", Number(365), Text("year")), Text("day_of_365"))
            hours = 24 * (365 * parts["year"] + parts["day_of_365"]) + parts["hour"]
            yield Field(call("+", call("*", Number(24), days), Text("hour")), hours)
        # Whole milliseconds, so that even steps are even.
        yield Field(call("floor", call("+", call("*", Text("time"), Number(times.DAY)), Number(0.5))), self._stamps)
        yield Field(Text("time"), self._stamps / times.DAY)


def place_fields(name: str, microdegrees: Values) -> list[Field]:
    degrees = microdegrees / MICRO
    whole = Field(call("floor", call("+", call("*", Text(name), Number(MICRO)), Number(0.5))), microdegrees)
    if name == "lat":
        cosine = Field(call("cos", call("radians", Text(name))), np.cos(np.radians(degrees)))
        sine = Field(call("sin", call("radians", Text(name))), np.sin(np.radians(degrees)))
        found = [
            Field(Text(name), degrees),
            whole,
            cosine,
            sine,
            Field(call("sqrt", cosine.formula), cosine.values**0.5),
        ]
    else:
        eastward = Field(call("mod", whole.formula, Number(360 * MICRO)), microdegrees % (360 * MICRO))
        found = [Field(Text(name), degrees), whole, eastward]
    return [each._replace(is_of_places=True) for each in found]


def table(values: Values, fields: Sequence[Sequence[Field]], known: Values | None = None) -> Expression:
    """A compact array, given the fields of each of its axes. Its values do not matter where `known` is false."""
    known = np.broadcast_to(True if known is None else known, values.shape)
    if values.size > _MANY and len(axes := varying(values)) > 1:
        # A sample shows this with no copy of them all.
        places = np.unravel_index(np.random.default_rng(0).integers(values.size, size=_MANY), values.shape)
        sample = np.unique(values[places][known[places]].astype(float))
        if len(sample) > _MAX_CHOICES and (len(axes) > 2 or (sample % 1).any()):
            raise TooLargeError
    values = np.asarray(values, float)
    if np.isinf(values[known]).any():
        raise TooLargeError
    result = _table(values, known, fields)
    if result is not None and result.steps > 5 * _MAX_CHOICES:
        raise TooLargeError
    return NULL if result is None else result


def _table(values: Values, known: Values, fields: Sequence[Sequence[Field]]) -> Expression | None:
    if not known.any():
        return None
    if len(distinct := np.unique(values[known])) == 1:
        return number(float(distinct[0]))
    axes = [axis for axis, length in enumerate(values.shape) if length > 1]
    # The longest comes last, since only that one can be fitted.
    axis = min(axes, key=lambda each: values.shape[each])
    is_visited = ~np.isnan(fields[axis][0].values)
    if len(axes) == 1:
        used = known.ravel() & is_visited
        return _of_one_axis(values.ravel()[used], [each._replace(values=each.values[used]) for each in fields[axis]])
    if len(axes) == 2 and (parts := _as_sum(values, known, axis)):
        found = [_table(each, ~np.isnan(each), fields) for each in parts]
        return call("+", *(each or Number(0) for each in found))
    if len(distinct) > _MAX_CHOICES or values.shape[axis] > _MAX_CHOICES:
        raise TooLargeError
    rows = {
        place: _table(values.take([place], axis), known.take([place], axis), fields)
        for place in np.flatnonzero(is_visited)
    }
    picked = {place: row for place, row in rows.items() if row is not None}
    choices = list(dict.fromkeys(picked.values()))
    codes = np.array([choices.index(row) for row in picked.values()], float)
    field, edges, picks = _fewest_runs(codes, [Field(each.formula, each.values[list(picked)]) for each in fields[axis]])
    return _search(field, edges, [choices[int(each)] for each in picks])


def _as_sum(values: Values, known: Values, axis: int) -> tuple[Values, Values] | None:
    """Whole numbers, such as the positions in windows, as the sum of a row and a column."""
    values, others = np.where(known, values, np.nan), tuple(each for each in range(values.ndim) if each != axis)
    if np.isnan(values[known]).any() or (values[known] % 1).any():
        return None
    rises = np.fmax.reduce(np.diff(values, axis=axis), others, keepdims=True)
    own = np.insert(np.nancumsum(rises, axis), 0, 0, axis)
    rest = np.fmax.reduce(values - own, axis, keepdims=True)
    return (own, rest) if np.array_equal((own + rest)[known], values[known]) else None


def _of_one_axis(values: Values, fields: Sequence[Field]) -> Expression | None:
    if not len(values):
        return None
    if len(np.unique(values)) > 2:
        fitted = (each for fit in (_in_proportion, _in_even_runs) for field in fields if (each := fit(field, values)))
        if found := next(fitted, None):
            return found
    if len(np.unique(values)) > _MAX_EXACT_PLACES:
        if found := next(filter(None, (_but_for_rounding(each, values) for each in fields if each.is_of_places)), None):
            return found
    field, edges, picks = _fewest_runs(values, fields)
    if len(picks) > _FEW_CHOICES and (phases := [phase for each in fields if (phase := _phase(each, values))]):
        field, edges, picks = _fewest_runs(values, phases)
    if len(picks) > _MAX_CHOICES:
        raise TooLargeError
    if sorted(picks.tolist()) == [0, 1]:
        return call("<" if picks[0] else ">", field, Number(float(edges[0])))
    return _search(field, edges, [number(each) for each in picks.tolist()])


def _phase(field: Field, values: Values) -> Field | None:
    """If the values repeat along even whole numbers, as for every seventh step, the place within a repeat."""
    rises = np.diff(field.values)
    if (field.values % 1).any() or not rises[0] or (rises != rises[0]).any():
        return None
    for length in np.flatnonzero(values[1 : len(values) // 3] == values[0])[:_MAX_CHOICES] + 1:
        if np.array_equal(values[length:], values[:-length], equal_nan=True):
            period = float(abs(rises[0]) * length)
            return Field(call("mod", field.formula, Number(period)), field.values % period)
    return None


def _runs(field: Field, values: Values) -> tuple[Values, Values] | None:
    """The places in the field's order at which the value changes. None unless it depends on the field alone."""
    order = np.argsort(field.values, kind="stable")
    keys, codes = field.values[order], np.unique(values, return_inverse=True)[1][order]
    changes = np.flatnonzero(np.diff(codes)) + 1
    # The nodes' sines may differ from numpy's in the last bit.
    return None if (keys[changes] - keys[changes - 1] < 1e-12).any() else (order, changes)


def _fewest_runs(values: Values, fields: Sequence[Field]) -> tuple[Expression, Values, Values]:
    found = [(field, *runs) for field in fields if (runs := _runs(field, values))]
    if not found:
        raise TooLargeError
    field, order, changes = min(found, key=lambda each: (len(each[2]), each[0].formula.steps))
    keys = field.values[order]
    return field.formula, (keys[changes - 1] + keys[changes]) / 2, values[order][[0, *changes]]


def _search(field: Expression, edges: Values, choices: Sequence[Expression]) -> Expression:
    if not (half := len(choices) // 2):
        return choices[0]
    below, above = _search(field, edges[: half - 1], choices[:half]), _search(field, edges[half:], choices[half:])
    return call("if", call("<", field, Number(float(edges[half - 1]))), below, above)


def _linear(formula: Expression, scale: float, offset: float) -> Expression:
    formula = formula if scale == 1 else call("*", formula, Number(float(scale)))
    return call("+", formula, Number(float(offset))) if offset else formula


def _in_proportion(field: Field, values: Values) -> Expression | None:
    keys = field.values
    if np.isnan(values).any() or keys.min() == keys.max():
        return None
    low, high, largest = keys.argmin(), keys.argmax(), abs(keys).argmax()
    slope = (values[high] - values[low]) / (keys[high] - keys[low])
    # Whole numbers may be codes, which must be exact.
    is_rounded = isinstance(field.formula, Text) or (values == values.round()).all()
    for scale, offset in (values[largest] / keys[largest], 0), (slope, values[low] - slope * keys[low]):
        if np.allclose(keys * scale + offset, values, rtol=0 if is_rounded else 1e-15, atol=0):
            return (
                None
                if is_rounded and (keys != keys.round()).any() and field.formula.steps > 1
                else _linear(field.formula, scale, offset)
            )
    return None


def _but_for_rounding(field: Field, values: Values) -> Expression | None:
    """Such as the cosine of float32 latitudes, which is then worked out in float64, as all arithmetic is."""
    keys = field.values
    if np.isnan(values).any() or (values == values.round()).all() or not keys.any():
        return None
    for scale in 1, keys @ values / (keys @ keys):
        if abs(keys * scale - values).max() <= 2**-21 * abs(values).max():
            return _linear(field.formula, scale, 0)
    return None


def _in_even_runs(field: Field, values: Values) -> Expression | None:
    """A staircase on whole numbers, such as each step's position, or its week."""
    if (field.values != field.values.round()).any() or np.isnan(values).any() or not (runs := _runs(field, values)):
        return None
    keys, values = field.values[runs[0]], values[runs[0]]
    starts, levels = keys[runs[1]], values[runs[1]]
    rise = min(np.diff(values)[runs[1] - 1], key=abs)
    width = (starts[-1] - starts[0]) * rise / (levels[-1] - levels[0]) if levels[-1] != levels[0] else 0
    if width <= 0 or not np.array_equal(np.floor((keys - starts[0]) / width) * rise + levels[0], values):
        return None
    stair = call("floor", call("/", _linear(field.formula, 1, -starts[0]), Number(float(width))))
    return _linear(stair, rise, levels[0])
