package org.trixel.compute.rows.loops;

import jdk.incubator.vector.VectorSpecies;
import org.trixel.piece.simd.PreferredSpecies;

/** What the vector loops share besides {@link PreferredSpecies}. */
final class Species {
    /** The lanes of a vector of ints or floats: a strip, or half of one. */
    static final int WIDE = PreferredSpecies.INTS.length();

    /** Those of a vector of doubles. */
    static final int HALF = WIDE / 2;

    static final VectorSpecies<Integer> HALF_INTS = PreferredSpecies.HALF_FLOATS.withLanes(int.class);

    private Species() {}
}
