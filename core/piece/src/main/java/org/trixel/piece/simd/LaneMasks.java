package org.trixel.piece.simd;

import java.util.stream.IntStream;

/** Tables that stand in for the mask registers that AVX2 lacks. Nobody may change them. */
public final class LaneMasks {
    private static final int LANES = PreferredSpecies.LONGS.length();

    /** For each set of lanes, a vector of longs that is all ones in those. */
    public static final long[] LONG_MASKS = IntStream.range(0, (1 << LANES) * LANES)
            .mapToLong(i -> -((i / LANES) >> (i & LANES - 1) & 1))
            .toArray();

    /** Likewise, for eight ints. */
    public static final int[] INT_MASKS = IntStream.range(0, 256 * Byte.SIZE)
            .map(i -> -(i >> 3 >> (i & 7) & 1))
            .toArray();

    private LaneMasks() {}
}
