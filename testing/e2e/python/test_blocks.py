"""A batch of blocks gives each group its own bits, however they are packed and ordered. No federation is needed."""

from types import SimpleNamespace

import numpy as np
import pytest
import zstandard

from trixel.result.assembly import Assembly
from trixel.result.blocks import runs_of
from trixel.v1.result_pb2 import BlockProto


def float_planes(numbers, width, divisor):
    stored = (numbers != 0) & ~np.isnan(numbers)
    bitmaps = [
        np.packbits(np.pad(bits, (0, -len(bits) % 64)), bitorder="little") for bits in (stored, np.isnan(numbers))
    ]
    planes = numbers[stored].view("u1").reshape(-1, 8).T[8 - width :]
    parts = [np.array([stored.sum(), width, divisor], "<i4"), *bitmaps, *planes]
    return b"".join(zstandard.compress(part.tobytes()) for part in parts)


def random_block(random, size):
    """Three entries. The first may be divided by the last."""
    entries = [random_entry(random, size) for _ in range(3)]
    counts, packing, _ = entries[2]
    if packing == BlockProto.INTEGER_PLANES:
        sums = random.normal(size=size).clip(0).astype("f4").astype(float) * (counts != 0)
        means = np.array([total / count if count else np.nan for total, count in zip(sums, counts, strict=True)])
        entries[0] = means, BlockProto.FLOAT_PLANES, float_planes(sums, 5, 2)
    return zip(*entries, strict=True)


def random_entry(random, size):
    packing = random.choice(BlockProto.Packing.values())
    if packing == BlockProto.FLOAT_PLANES:
        values = np.where(random.random(size) < 0.5, random.choice([np.nan, 0], size), random.normal(size=size))
        return values, packing, float_planes(values, 8, -1)
    if packing == BlockProto.CONSTANT:
        values = np.full(size, random.choice([np.nan, 0, 0.1]))
        return values, packing, values[:1].tobytes()
    if packing == BlockProto.ZSTD:
        values = random.normal(size=size)
        return values, packing, zstandard.compress(values.tobytes())
    whole = random.integers(-(2**31), 2**31, size, "i4") * (random.random(size) < 0.8)
    return whole.astype(float), packing, zstandard.compress(whole.view("u1").reshape(size, 4).T.tobytes())


@pytest.mark.parametrize("seed", range(5))
def test_batches_mix_packings_gaps_and_repeats(seed):
    random = np.random.default_rng(seed)
    sizes = random.integers(1, 130, 60).tolist()
    expected, blocks = np.empty((3, sum(sizes))), []
    for size, end in zip(sizes, np.cumsum(sizes), strict=True):
        values, packings, packed = random_block(random, size)
        expected[:, end - size : end] = values
        if random.random() < 0.2:
            blocks.append(BlockProto(first_group=end - size, values=[each.tobytes() for each in values]))
        else:
            blocks.append(BlockProto(first_group=end - size, values=packed, packings=packings, packed_groups=size))

    found = np.full_like(expected, 0.5)
    for batch in np.split(random.permutation(90) % 60, [1, 3, 6, 20]):
        for first, entries in runs_of([blocks[index] for index in batch]):
            found[:, first : first + len(entries[0])] = entries

    assert found.tobytes() == expected.tobytes()


def test_a_failure_of_the_last_write_fails_the_result():
    def write(first_group, entries):
        raise OSError("No space left")

    with Assembly(SimpleNamespace(write=write)) as assembly:
        assembly.accept([BlockProto(values=[bytes(8)])])
        with pytest.raises(OSError, match="No space left"):
            assembly.finish()
