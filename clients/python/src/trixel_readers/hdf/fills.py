"""The numbers that HDF4 puts into the integers that were never written, if an array names no fill value."""

import itertools
from collections.abc import Iterator

import numpy as np
from pyhdf.error import HDF4Error

from trixel_readers.arrays import LIBRARY_FILL, Array, Numbers

# The unsigned types have the signed ones' bits. Bytes have none that counts, as in NetCDF.
_FILLS = {"int16": -32767, "int32": -2147483647, "uint16": 32769, "uint32": 2147483649}
_MIN_LINE = 3


def declare(arrays: list[Array]) -> None:
    """The class DefaultFills decides whether an array's valid range or flags make it a value."""
    for array in arrays:
        fill = _FILLS.get(array.dtype.name)
        if fill and "_FillValue" not in array.attributes and (fill < 0 or _marks_gaps(array, fill)):
            array.attributes[LIBRARY_FILL] = fill


def _marks_gaps(array: Array, fill: int) -> bool:
    """An unsigned fill lies amid its type's range. If the values do too, it is one of them, or else fills a line."""
    occurs = is_amid_values = False
    for part in _parts(array):
        is_fill = part == fill
        if any(is_fill.all(axis).any() for axis, length in enumerate(part.shape) if length >= _MIN_LINE):
            return True
        occurs |= bool(is_fill.any())
        is_amid_values |= bool(((part >= fill - 1) & ~is_fill & (part < np.iinfo(part.dtype).max)).any())
    return occurs and not is_amid_values


def _parts(array: Array) -> Iterator[Numbers]:
    axes = (
        [slice(at, min(at + step, length)) for at in range(0, length, step)]
        for step, length in zip(array.chunks, array.shape, strict=True)
    )
    try:
        yield from map(array.read, itertools.product(*axes))
    except (HDF4Error, ValueError):
        # It may not be wanted. If it is, reading it fails again.
        return
