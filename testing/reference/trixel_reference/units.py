"""The units of a further dimension that docs/guide/analyses.md converts."""

import re
from decimal import Decimal

# For each quantity and size, its symbols, and its words, which may have any case and an s.
_TABLE = [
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


def scale_of(units: str | None) -> tuple[str, Decimal] | None:
    """Their quantity and their size. None if the text names no units."""
    if re.fullmatch(r"(?i)|1|-|none|n/a|(level|layer|index|count|number)s?", units or ""):
        return None
    for quantity, size, symbols, words in _TABLE:
        if re.fullmatch(f"{symbols}|(?i:({words})s?)", units):
            return quantity, Decimal(size)
    return f"in {units}", Decimal(1)


def is_of_time(units: str | None) -> bool:
    scale = scale_of(units)
    return bool(scale) and (scale[0] in ("duration", "months") or " since " in units.lower())
