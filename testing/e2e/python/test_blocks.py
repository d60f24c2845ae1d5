"""A batch of blocks gives each group its own bits, however they are packed and ordered. No federation is needed."""

from types import SimpleNamespace

import numpy as np
import pytest
import zstandard

from trixel.result.assembly import Assembly
from trixel.result.blocks import runs_of
from trixel.v1.result_pb2 import BlockProto


def random_entry(random, size):
    packing = random.choice(BlockProto.Packing.values())
    if packing == BlockProto.CONSTANT:
        values = np.full(size, random.choice([np.nan, 0, 0.1]))
        return values, packing, values[:1].tobytes()
    if packing == BlockProto.ZSTD:
        values = random.normal(size=size)
        return values, packing, zstandard.compress(values.tobytes())
    whole = random.integers(-(2**31), 2**31, size, "i4")
    return whole.astype(float), packing, zstandard.compress(whole.view("u1").reshape(size, 4).T.tobytes())


@pytest.mark.parametrize("seed", range(5))
def test_batches_mix_packings_gaps_and_repeats(seed):
    random = np.random.default_rng(seed)
    sizes = random.integers(1, 30, 60).tolist()
    expected, blocks = np.empty((3, sum(sizes))), []
    for size, end in zip(sizes, np.cumsum(sizes), strict=True):
        values, packings, packed = zip(*(random_entry(random, size) for _ in expected), strict=True)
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
