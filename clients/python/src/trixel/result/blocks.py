"""Unpacks many blocks of a result at once.

Each call to numpy or Zstandard hands the interpreter's lock to another thread, which costs more than one block's
work. So the calls here are per batch. See journal/measurements/python-client.md.
"""

import itertools
import struct
from collections.abc import Iterator, Sequence

import numpy as np
from numcodecs import zstd
from numpy.typing import NDArray

from trixel.result.header import Values
from trixel.v1.result_pb2 import BlockProto

_HEADER = struct.Struct("<3i")
_NO_DIVISOR = -1


def groups_in(block: BlockProto) -> int:
    return block.packed_groups or len(block.values[0]) // 8


def values_of(blocks: Sequence[BlockProto]) -> list[Values]:
    """For each entry, the values of one block after another."""
    sizes = [groups_in(block) for block in blocks]
    divisors = [[_NO_DIVISOR] * len(blocks) for _ in blocks[0].values]
    entries = [_entry(blocks, sizes, entry, own) for entry, own in enumerate(divisors)]
    return [_quotients(values, entries, sizes, own) for values, own in zip(entries, divisors, strict=True)]


def runs_of(blocks: Sequence[BlockProto]) -> Iterator[tuple[int, list[Values]]]:
    """Joins dense blocks into runs of consecutive groups, and gives the first group and the values of each."""
    blocks = sorted(blocks, key=lambda block: block.first_group)
    entries = values_of(blocks)
    offsets = [0, *itertools.accumulate(map(groups_in, blocks))]
    for shift, run in itertools.groupby(range(len(blocks)), lambda i: blocks[i].first_group - offsets[i]):
        members = list(run)
        start, end = offsets[members[0]], offsets[members[-1] + 1]
        yield shift + start, [values[start:end] for values in entries]


def _entry(blocks: Sequence[BlockProto], sizes: list[int], entry: int, divisors: list[int]) -> Values:
    """Gives numerators for a block that has a divisor, whose entry it then notes in `divisors`."""
    packings = [block.packings[entry] if block.packed_groups else None for block in blocks]
    parts = {}
    for packing in set(packings):
        alike = [i for i, own in enumerate(packings) if own == packing]
        lengths = [sizes[i] for i in alike]
        packed = [blocks[i].values[entry] for i in alike]
        if packing == BlockProto.FLOAT_PLANES:
            values, found = _float_planes(packed, lengths)
            for i, divisor in zip(alike, found, strict=True):
                divisors[i] = divisor
        else:
            values = _unpacked(packed, packing, lengths).reshape(sum(lengths))
        if len(alike) == len(blocks):
            return values
        parts[packing] = _cut(values.data, lengths)
    return np.frombuffer(b"".join(next(parts[packing]) for packing in packings), "<f8")


def _unpacked(packed: list[bytes], packing: int | None, sizes: list[int]) -> Values:
    if packing is None:
        return np.frombuffer(b"".join(packed), "<f8")
    if packing == BlockProto.CONSTANT:
        return np.frombuffer(b"".join(packed), "<f8").repeat(sizes)
    plain = zstd.decompress(b"".join(packed))
    if packing == BlockProto.ZSTD:
        return np.frombuffer(plain, "<f8")
    planes = list(_cut(memoryview(plain), [size for size in sizes for _ in range(4)]))
    return _interleaved([planes[byte::4] for byte in range(4)]).view("<i4").astype("<f8")


def _interleaved(planes: Sequence[Sequence[bytes | memoryview]]) -> NDArray[np.uint8]:
    """A row for each number, from the parts of each byte plane. A plain copy would loop along those short rows."""
    by_byte = np.frombuffer(b"".join(itertools.chain(*planes)), np.uint8).reshape(len(planes), -1)
    numbers = np.empty(by_byte.shape[::-1], np.uint8)
    np.positive(by_byte, out=numbers.T)
    return numbers


def _float_planes(packed: list[bytes], sizes: list[int]) -> tuple[Values, list[int]]:
    """The values or their numerators, and each block's divisor."""
    content = memoryview(zstd.decompress(b"".join(packed)))
    planes: list[list[bytes | memoryview]] = [[] for _ in range(8)]
    stored, missing, divisors, at = [], [], [], 0
    for size in sizes:
        count, width, divisor = _HEADER.unpack_from(content, at)
        lengths = [_HEADER.size, *[(size + 63) // 64 * 8] * 2, *[count] * width]
        _, are_stored, are_missing, *own = _cut(content[at:], lengths)
        at += sum(lengths)
        stored.append(are_stored)
        missing.append(are_missing)
        divisors.append(divisor)
        for plane, part in zip(planes, [bytes(count)] * (8 - width) + own, strict=True):
            plane.append(part)
    numbers = _interleaved(planes).view("<f8")
    values = np.zeros(sum(sizes), "<f8")
    values[_set_bits(stored, sizes)] = numbers[:, 0]
    if (marks := b"".join(missing)) != bytes(len(marks)):
        values[_set_bits(missing, sizes)] = np.nan
    return values, divisors


def _set_bits(bitmaps: list[memoryview], sizes: list[int]) -> NDArray[np.intp]:
    bits = np.unpackbits(np.frombuffer(b"".join(bitmaps), np.uint8), bitorder="little")
    padded = _cut(bits.data, [8 * len(bitmap) for bitmap in bitmaps])
    return np.flatnonzero(np.frombuffer(b"".join(own[:size] for own, size in zip(padded, sizes, strict=True)), bool))


def _quotients(values: Values, entries: list[Values], sizes: list[int], divisors: list[int]) -> Values:
    end = 0
    for divisor, run in itertools.groupby(zip(divisors, sizes, strict=True), lambda block: block[0]):
        start, end = end, end + sum(size for _, size in run)
        if divisor != _NO_DIVISOR:
            values = values if values.flags.writeable else values.copy()
            part = values[start:end]
            with np.errstate(invalid="ignore", under="ignore"):
                part /= entries[divisor][start:end]
            # Processors differ in the NaN that they make.
            np.putmask(part, np.isnan(part), np.nan)
    return values


def _cut(whole: memoryview, sizes: list[int]) -> Iterator[memoryview]:
    return (whole[end - size : end] for size, end in zip(sizes, itertools.accumulate(sizes), strict=True))
