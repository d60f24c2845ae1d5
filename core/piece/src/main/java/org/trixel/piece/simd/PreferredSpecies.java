package org.trixel.piece.simd;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The Vector API's species for the processor's widest vectors, up to 512 bits, which all vector loops share. Only for
 * use if {@link VectorModule#isUsable}.
 *
 * <p>No loop may use a third species of one element type. The JIT inlines at most two at a call inside the API, so all loops would allocate.
 */
public final class PreferredSpecies {
    private static final int BITS = Math.min(512, IntVector.SPECIES_PREFERRED.vectorBitSize());

    public static final VectorSpecies<Integer> INTS = VectorSpecies.of(int.class, VectorShape.forBitSize(BITS));
    public static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);
    public static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);
    public static final VectorSpecies<Float> FLOATS = INTS.withLanes(float.class);
    public static final VectorSpecies<Double> DOUBLES = INTS.withLanes(double.class);
    /** As many lanes as {@link #DOUBLES}. */
    public static final VectorSpecies<Float> HALF_FLOATS = FLOATS.withShape(VectorShape.forBitSize(BITS / 2));

    private PreferredSpecies() {}
}
