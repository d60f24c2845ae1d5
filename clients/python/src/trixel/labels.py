"""What the numbers along a further dimension mean: labels of text, or amounts in some units."""

import re
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from datetime import date, timedelta
from decimal import Context, Decimal
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from trixel.v1.model_pb2 import DatasetProto

TIMEDELTA = "timedelta"
BETWEEN_LABELS, CUT_SHORT = ", ", "... #"
# Before a dimension's name, in a dataset's metadata.
COORDINATE = "coordinate:"
# Keys of a coordinate's encoding, which xarray keeps through selections, and drops once the labels are changed.
STORED_UNITS, DIGEST, MAY_BE_POSITIONS = "trixel_units", "trixel_digest", "trixel_may_be_positions"

_NO_UNITS = re.compile(r"(?i)|1|-|none|n/a|(level|layer|index|count|number)s?")
# As in the nodes' class LabelUnits: each quantity and size, its symbols, and its words.
_UNITS = [
    ("pressure", "1", "Pa|pa", "pascal"),
    ("pressure", "100", "(?i:hpa|mb)", "hectopascal|mbar|millibar"),
    ("pressure", "1e3", "kPa", "kilopascal"),
    ("pressure", "1e4", "dbar", "decibar"),
    ("pressure", "1e5", "bar", "bar"),
    ("length", "1e-9", "nm", "nanomet(er|re)"),
    ("length", "1e-6", "[u\u00b5\u03bc]m", "micron|micromet(er|re)"),
    ("length", "1e-3", "mm", "millimet(er|re)"),
    ("length", "1e-2", "cm", "centimet(er|re)"),
    ("length", "0.3048", "ft", "foot|feet"),
    ("length", "1", "m", "met(er|re)"),
    ("length", "1e3", "km", "kilomet(er|re)"),
    ("duration", "1e-9", "ns", "nanosecond"),
    ("duration", "1e-6", "us", "microsecond"),
    ("duration", "1e-3", "ms", "millisecond"),
    ("duration", "1", "s", "sec|second"),
    ("duration", "60", "min", "min|minute"),
    ("duration", "3600", "h", "hr|hour"),
    ("duration", "86400", "d", "day"),
    ("duration", "604800", "week", "week"),
    ("months", "1", "month", "month"),
    ("months", "12", "yr", "year"),
    ("frequency", "1", "Hz", "hertz"),
    ("frequency", "1e6", "MHz", "megahertz"),
    ("frequency", "1e9", "GHz", "gigahertz"),
    ("temperature", "1", "K", "kelvin"),
]
_DIGITS = Context(12)


@dataclass(frozen=True)
class Meaning:
    """`texts` has each number's label. A dataset of an earlier release may have only a `digest` of its labels.

    `index` is "file" if the numbers were a coordinate, "none" if they only count positions, and empty if unknown.
    """

    units: str = ""
    time_kind: str = ""
    texts: tuple[tuple[float, str], ...] = ()
    digest: str = ""
    index: str = field(default="file", compare=False)

    @classmethod
    def of(cls, dimension: DatasetProto.Dimension) -> "Meaning":
        values, meaning = list(dimension.values), dimension.meaning
        if dimension.labels:
            return cls(texts=tuple(zip(values, dimension.labels, strict=True)))
        if CUT_SHORT not in meaning and not (BETWEEN_LABELS in meaning and values == list(range(len(values)))):
            return cls("" if _NO_UNITS.fullmatch(meaning) else meaning, dimension.time_kind)
        if CUT_SHORT in meaning or len(listed := meaning.split(BETWEEN_LABELS)) != len(values):
            return cls(digest=meaning)
        return cls(texts=tuple(zip(values, listed, strict=True)))

    @property
    def scale(self) -> tuple[str, Decimal]:
        """The quantity of its units, and their size. Any that the table lacks are a quantity of their own."""
        for quantity, size, symbols, words in _UNITS:
            if re.fullmatch(f"{symbols}|(?i:({words})s?)", self.units):
                return quantity, Decimal(size)
        return self.units and f"in {self.units} {self.time_kind}", Decimal(1)

    @property
    def is_of_dates(self) -> bool:
        return " since " in self.units.lower()

    @property
    def is_of_time(self) -> bool:
        return self.is_of_dates or self.scale[0] in ("duration", "months")

    def keys(self, values: Sequence[float], other: "Meaning") -> list[Hashable]:
        """For each value, what equals the other's key of a value that means the same."""
        if self.texts:
            texts = dict(self.texts)
            return [texts.get(each, each) for each in values]
        is_bare = not (self.digest or self.is_of_time or (self.units and other.units))
        quantity, size = ("", Decimal(1)) if is_bare else self.scale
        return [(self.digest, quantity, _DIGITS.multiply(_decimal(each), size)) for each in values]

    def coordinate(self, name: str, values: Sequence[float]) -> xr.Variable:
        """As xarray would read it from the dataset's files."""
        if self.texts:
            return xr.Variable(name, np.array(self.keys(values, self), object))
        attributes = {"units": self.units} if self.units and (self.time_kind or not self.is_of_dates) else {}
        if self.time_kind:
            attributes |= {"calendar": self.time_kind} if self.is_of_dates else {"dtype": "timedelta64[ns]"}
        encoded = xr.Variable(name, np.array(values, np.float32 if _are_narrow(values) else None), attributes)
        if self.time_kind:
            return xr.decode_cf(xr.Dataset({name: encoded}))[name].variable
        may_be_positions = not (self.index or self.units or self.digest) and list(values) == list(range(len(values)))
        notes = {STORED_UNITS: self.units, DIGEST: self.digest, MAY_BE_POSITIONS: may_be_positions}
        encoded.encoding = {key: each for key, each in notes.items() if each}
        return encoded

    def number_of(self, label: Any) -> Any:
        """A duration in these units. Any other label stays as it is."""
        quantity, size = self.scale
        if quantity == "duration" and isinstance(label, str | timedelta | np.timedelta64):
            try:
                return float(Decimal(pd.Timedelta(label).value).scaleb(-9) / size)
            except ValueError:
                return label
        return label

    def is_own_label(self, label: Any) -> bool:
        """Whether it is text or a date, which is to be sought among the labels and not among the numbers."""
        is_date = isinstance(label, str | date | np.datetime64) or hasattr(label, "calendar")
        return (bool(self.texts) and isinstance(label, str)) or (self.is_of_dates and bool(self.time_kind) and is_date)

    def stated(self, values: Sequence[float]) -> dict[str, Any] | None:
        """A job's set of these values, by which the nodes pair them with any dataset's. None if it can say nothing."""
        if self.texts:
            return {"labels": self.keys(values, self), "values": list(values)}
        return {"values": list(values), "units": self.units} if self.units else None

    def __str__(self) -> str:
        return "text" if self.texts or self.digest else f"in {self.units}" if self.units else "bare numbers"


def _are_narrow(values: Sequence[float]) -> bool:
    """Whether they show that their file had them as float32."""
    own = np.array(values, float)
    with np.errstate(over="ignore"):
        narrow = own.astype(np.float32)
    return bool((narrow == own).all() and ((narrow.astype(str).astype(float) != own) & (own % 1 != 0)).any())


def _decimal(value: float) -> Decimal:
    """A float32 counts as its shortest decimal."""
    is_narrow = not float(value).is_integer() and float(np.float32(value)) == value
    return Decimal(str(np.float32(value)) if is_narrow else repr(float(value)))
