package org.trixel.compute.dense;

import org.trixel.storage.codec.Bits;

/** What {@link RankLoops} need to know of the step in hand. */
final class NarrowStep {
    /** By rank. */
    final long[] kept = new long[Bits.WORDS + 1];

    final float[] numbers = new float[RankLoops.LENGTH];
    /** Of the non-zero cells. */
    int count;

    float scale;
    float addend;

    int words() {
        return (count + Long.SIZE - 1) / Long.SIZE;
    }

    int mantissa(int rank) {
        return Float.floatToRawIntBits(numbers[rank] * scale + addend) & RankLoops.MANTISSA;
    }
}
