"""Unpacks many blocks of a result at once.

Each call to numpy or Zstandard hands the interpreter's lock to another thread, which costs more than one block's
work. So the calls here are per batch. See journal/measurements/python-client.md.
"""

import itertools
from collections.abc import Iterator, Sequence

import numpy as np
from numcodecs import zstd

from trixel.result.header import Values
from trixel.v1.result_pb2 import BlockProto


def groups_in(block: BlockProto) -> int:
    return block.packed_groups or len(block.values[0]) // 8


def values_of(blocks: Sequence[BlockProto]) -> list[Values]:
    """For each entry, the values of one block after another."""
    sizes = [groups_in(block) for block in blocks]
    return [_entry(blocks, sizes, entry) for entry in range(len(blocks[0].values))]


def runs_of(blocks: Sequence[BlockProto]) -> Iterator[tuple[int, list[Values]]]:
    """Joins dense blocks into runs of consecutive groups, and gives the first group and the values of each."""
    blocks = sorted(blocks, key=lambda block: block.first_group)
    entries = values_of(blocks)
    offsets = [0, *itertools.accumulate(map(groups_in, blocks))]
    for shift, run in itertools.groupby(range(len(blocks)), lambda i: blocks[i].first_group - offsets[i]):
        members = list(run)
        start, end = offsets[members[0]], offsets[members[-1] + 1]
        yield shift + start, [values[start:end] for values in entries]


def _entry(blocks: Sequence[BlockProto], sizes: list[int], entry: int) -> Values:
    packings = [block.packings[entry] if block.packed_groups else None for block in blocks]
    parts = {}
    for packing in set(packings):
        alike = [i for i, own in enumerate(packings) if own == packing]
        lengths = [sizes[i] for i in alike]
        values = _unpacked([blocks[i].values[entry] for i in alike], packing, lengths).reshape(sum(lengths))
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
    by_byte = [np.frombuffer(b"".join(planes[byte::4]), np.uint8) for byte in range(4)]
    return np.stack(by_byte, axis=1).view("<i4").astype("<f8")


def _cut(whole: memoryview, sizes: list[int]) -> Iterator[memoryview]:
    return (whole[end - size : end] for size, end in zip(sizes, itertools.accumulate(sizes), strict=True))
