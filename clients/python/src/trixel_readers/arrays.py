"""What every reader gives: arrays whose numbers are read a chunk at a time."""

import math
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

Numbers: TypeAlias = NDArray[Any]
Box: TypeAlias = tuple[slice, ...]

CHUNK_CELLS = 1 << 20
# The attribute for what a format's library puts into integers that were never written.
LIBRARY_FILL = "/library_fill"
NORTH = {"standard_name": "latitude", "units": "degrees_north"}
EAST = {"standard_name": "longitude", "units": "degrees_east"}
TIME = {"standard_name": "time", "units": "milliseconds since 1970-01-01", "calendar": "proleptic_gregorian"}


class Unreadable(Exception):
    """The reason and the remedy, written to follow "Cannot read FILE: "."""


@dataclass
class Array:
    """A dimension whose name is empty is matched with others by its length. A `refusal` stands for the numbers."""

    name: str
    dimensions: tuple[str, ...]
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    read: Callable[[Box], Numbers]
    attributes: dict[str, Any] = field(default_factory=dict)
    chunks: tuple[int, ...] = ()
    refusal: str = ""

    def __post_init__(self) -> None:
        self.chunks = self.chunks or tuple(
            max(1, min(length, CHUNK_CELLS // max(1, math.prod(self.shape[axis + 1 :]))))
            for axis, length in enumerate(self.shape)
        )

    @staticmethod
    def of(name: str, dimensions: tuple[str, ...], values: ArrayLike, attributes: Mapping[str, Any]) -> "Array":
        held = np.asarray(values)
        return Array(name, dimensions, held.shape, held.dtype, lambda box: held[box], dict(attributes))

    def chunk(self, index: Sequence[int]) -> memoryview:
        """Little-endian, and padded where the chunk overhangs the array."""
        box = tuple(
            slice(at * step, min((at + 1) * step, length))
            for at, step, length in zip(index, self.chunks, self.shape, strict=True)
        )
        numbers = np.asarray(self.read(box), self.dtype.newbyteorder("<"))
        numbers = numbers.reshape([part.stop - part.start for part in box])
        if numbers.shape != self.chunks:
            numbers = np.pad(numbers, [(0, full - own) for full, own in zip(self.chunks, numbers.shape, strict=True)])
        return numbers.ravel().view(np.uint8).data

    def describe(self) -> dict[str, Any]:
        return {
            "name": self.name,
            "dimensions": self.dimensions,
            "shape": self.shape,
            "chunks": self.chunks,
            "type": self.dtype.name,
            "attributes": _describe(self.attributes),
            "refusal": self.refusal,
        }


@dataclass
class ArrayFile:
    format: str
    arrays: list[Array]
    attributes: dict[str, Any] = field(default_factory=dict)

    def describe(self) -> dict[str, Any]:
        arrays = [array.describe() for array in self.arrays]
        return {"format": self.format, "arrays": arrays, "attributes": _describe(self.attributes)}


def identifier(name: str) -> str:
    """A name that a job's expressions can use."""
    return re.sub(r"\W+|^(?=\d)", "_", name.strip(), flags=re.ASCII)


def aside(attributes: Mapping[str, Any]) -> dict[str, Any]:
    """Marks attributes that only tell series apart, and give no cell its value, time or place."""
    return {f"/aside/{name}": value for name, value in attributes.items()}


def misread(how: str) -> dict[str, Any]:
    """Marks an array that release 0.2 misread, to keep it out of that release's datasets. `how` follows "it"."""
    return {"/misread": how}


def misread_until_04(how: str) -> dict[str, Any]:
    """The same, of every release up to 0.4."""
    return {"/misread_until_0.4": how}


def text(value: object) -> str:
    return (value.decode(errors="replace") if isinstance(value, bytes) else str(value)).rstrip("\0")


def milliseconds(time: datetime) -> int:
    return (time - datetime(1970, 1, 1)) // timedelta(milliseconds=1)


def _describe(attributes: Mapping[str, Any]) -> dict[str, list[str]]:
    """Each is its type, which decides how it is applied, and then its values as text, since JSON has no NaN."""
    described = {}
    for name, value in attributes.items():
        if value is not None:
            values = np.ravel(value)
            kind = {"f": f"float{8 * values.itemsize}", "i": "integer", "u": "integer"}.get(values.dtype.kind, "text")
            described[name] = [kind, *map(text, values.tolist())]
    return described
