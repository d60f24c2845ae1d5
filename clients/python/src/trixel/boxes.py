"""Cuts an array into boxes whose elements follow each other in row-major order."""

import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray


def box_shape(shape: Sequence[int], max_elements: int) -> list[int]:
    strides = [max(1, math.prod(shape[axis + 1 :])) for axis in range(len(shape))]
    return [max(1, min(length, max_elements // stride)) for length, stride in zip(shape, strides, strict=True)]


def boxes(shape: Sequence[int], max_elements: int) -> Iterator[tuple[slice, ...]]:
    """Covers the whole array, in order, with boxes of `box_shape`."""
    sides = box_shape(shape, max_elements)
    for place in np.ndindex(*(-(-length // side) for length, side in zip(shape, sides, strict=True))):
        yield tuple(slice(index * side, (index + 1) * side) for index, side in zip(place, sides, strict=True))


def parts_of(shape: Sequence[int], first: int, entries: Sequence[NDArray[Any]]) -> Iterator[tuple[Any, list[Any]]]:
    """Cuts a run of groups into boxes, and gives the index of each with its values of each entry."""
    done = 0
    for box in hyperslabs(shape, first, len(entries[0])):
        extent = [edge.stop - edge.start for edge in box]
        yield box or ..., [values[done : done + math.prod(extent)].reshape(extent) for values in entries]
        done += math.prod(extent)


def hyperslabs(shape: Sequence[int], first: int, count: int) -> Iterator[tuple[slice, ...]]:
    """Cuts a run of groups, in row-major order, into the fewest boxes."""
    if not shape:
        yield ()
        return
    stride, end = math.prod(shape[1:]), first + count
    while first < end:
        row, within = divmod(first, stride)
        if within == 0 and (rows := (end - first) // stride):
            yield (slice(row, row + rows), *(slice(0, length) for length in shape[1:]))
            first += rows * stride
        else:
            part = min(end - first, stride - within)
            yield from ((slice(row, row + 1), *inner) for inner in hyperslabs(shape[1:], within, part))
            first += part
