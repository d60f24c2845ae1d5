"""What the numbers along a further dimension mean, and how two dimensions pair."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Context, Decimal
from typing import Any

import numpy as np

from ..cells import Description
from ..errors import require
from ..units import is_of_time, scale_of


@dataclass(frozen=True)
class Labels:
    numbers: tuple[float, ...]
    meaning: str | list[str] | None = None  # their units, or the text of each

    @classmethod
    def of(cls, variable: Description, dimension: str) -> "Labels":
        meaning = variable.meanings.get(dimension)
        is_stated = isinstance(meaning, list) or scale_of(meaning)
        return cls(tuple(variable.further[dimension]), meaning if is_stated else None)

    @property
    def texts(self) -> list[str] | None:
        return self.meaning if isinstance(self.meaning, list) else None

    def at(self, numbers: Sequence[float]) -> "Labels":
        """The same meaning, for other numbers."""
        texts = self.texts and dict(zip(self.numbers, self.texts, strict=True))
        meaning = [texts.get(each, str(float(each))) for each in numbers] if texts else self.meaning
        return Labels(tuple(numbers), meaning)

    def numbers_in(self, other: "Labels") -> list[float]:
        """For each of its labels, the other's number that means the same, or NaN."""
        if self == other:
            return list(self.numbers)
        own, others = self._keys(other), other._keys(self)
        require(all(others.count(key) <= 1 for key in own), "several levels have one label")
        return [other.numbers[others.index(key)] if key in others else np.nan for key in own]

    def require_agreement(self, other: "Labels", numbers: Sequence[float]) -> None:
        """Refuses unless each of the numbers means the same in both."""
        for one, another in (self, other), (other, self):
            meant = dict(zip(one.numbers, one.numbers_in(another), strict=True))
            for each in meant.keys() & set(numbers) if self.texts else ():
                is_in_neither = np.isnan(meant[each]) and each not in another.numbers
                require(meant[each] == each or is_in_neither, f"{each} numbers two labels")
        if self.meaning and other.meaning and not self.texts:
            require(scale_of(self.meaning) == scale_of(other.meaning), "the numbers are in two units")

    def _keys(self, other: "Labels") -> list[Any]:
        require(bool(self.texts) == bool(other.texts), "text does not pair with numbers")
        if self.texts:
            return self.texts
        size = Decimal(1)
        if self.meaning and other.meaning:
            quantity, size = scale_of(self.meaning)
            require(quantity == scale_of(other.meaning)[0], "the units are of two quantities")
        else:
            require(not is_of_time(self.meaning or other.meaning), "bare numbers do not pair with times")
        return [Context(12).multiply(_decimal(each), size) for each in self.numbers]


def _decimal(number: float) -> Decimal:
    is_narrow = float(np.float32(number)) == float(number) and not float(number).is_integer()
    return Decimal(str(np.float32(number)) if is_narrow else repr(float(number)))


def number_of_label(choice: Any, levels: Labels, loops: Sequence[str]) -> float | None:
    """The level's number, if a `select` names it by its text or by an amount with units."""
    text = str(choice["label"] if isinstance(choice, dict) and choice.keys() == {"label"} else choice)
    amount = re.fullmatch(r"([+-]?[\d.]+(?:[eE][+-]?\d+)?) *([^\W\d_]+)", text)
    if isinstance(choice, dict) or (text in (levels.texts or ()) and text not in loops):
        (found,) = Labels((0,), [text]).numbers_in(levels)
        if not isinstance(choice, dict) and re.fullmatch(r"[+-]?[\d.]+", text):
            require(float(text) == found or float(text) not in levels.numbers, f"{text} may be a label or a number")
    elif amount and scale_of(amount[2]):
        require(levels.meaning, "the dimension has no units")
        (found,) = Labels((float(amount[1]),), amount[2]).numbers_in(levels)
    else:
        return None
    require(not np.isnan(found), f"no level is {text}")
    return float(found)


class Loop:
    """A loop variable's set, and the labels that its numbers have turned out to have."""

    def __init__(self, members: Labels, *, is_of_a_dimension: bool) -> None:
        self.members, self._met = members, [members] if is_of_a_dimension else []

    def coordinates_of(self, levels: Labels) -> tuple[float, ...]:
        """For each of the levels, the value at which this variable picks it."""
        if not self.members.meaning:
            for earlier in self._met:
                earlier.require_agreement(levels, self.members.numbers)
            self._met.append(levels)
            return levels.numbers
        picking = dict(zip(self.members.numbers_in(levels), self.members.numbers, strict=True))
        return tuple(picking.get(each, np.nan) for each in levels.numbers)

    def labelled(self, groups: Labels) -> Labels:
        known = next((each for each in [self.members, *self._met] if each.meaning), None)
        if known and groups.meaning:
            known.require_agreement(groups, groups.numbers)
        return known.at(groups.numbers) if known and not groups.meaning else groups
