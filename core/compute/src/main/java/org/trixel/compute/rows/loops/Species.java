package org.trixel.compute.rows.loops;

import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.trixel.piece.simd.PreferredSpecies;

/** What the vector loops share besides {@link PreferredSpecies}. The JIT must inline each method, so each is tiny. */
final class Species {
    /** The lanes of a vector of ints or floats: a strip, or half of one. */
    static final int WIDE = PreferredSpecies.INTS.length();

    /** Those of a vector of doubles. */
    static final int HALF = WIDE / 2;

    static final VectorSpecies<Integer> HALF_INTS = PreferredSpecies.HALF_FLOATS.withLanes(int.class);

    private Species() {}

    static LongVector longsAt(int[] ints, int at) {
        return (LongVector) IntVector.fromArray(HALF_INTS, ints, at).convertShape(VectorOperators.I2L, LONGS, 0);
    }

    static DoubleVector doublesAt(int[] ints, int at) {
        return (DoubleVector) IntVector.fromArray(HALF_INTS, ints, at).convertShape(VectorOperators.I2D, DOUBLES, 0);
    }

    /** The numbers of the codes of floats. */
    static DoubleVector floatsAt(int[] codes, int at) {
        return (DoubleVector)
                flip(IntVector.fromArray(HALF_INTS, codes, at)).convertShape(VectorOperators.F2D, DOUBLES, 0);
    }

    static FloatVector flip(IntVector codes) {
        return codes.lanewise(
                        VectorOperators.XOR,
                        codes.lanewise(VectorOperators.ASHR, 31).lanewise(VectorOperators.LSHR, 1))
                .reinterpretAsFloats();
    }

    /** Rounds to float32. */
    static DoubleVector toFloats(DoubleVector values) {
        return (DoubleVector) values.convertShape(VectorOperators.D2F, PreferredSpecies.HALF_FLOATS, 0)
                .convertShape(VectorOperators.F2D, DOUBLES, 0);
    }

    static DoubleVector orMissing(DoubleVector values, LongVector words, int bit) {
        return values.blend(Double.NaN, words.and(bit).eq(0).cast(DOUBLES));
    }

    /** With zero for NaN. */
    static DoubleVector termsAt(double[] register, int at) {
        DoubleVector values = DoubleVector.fromArray(DOUBLES, register, at);
        return values.blend(0, values.compare(VectorOperators.NE, values));
    }

    /** Adds a limb that has been summed on top of its magic number. */
    static void addTo(long[] totals, int at, DoubleVector limb, double magic) {
        limb.reinterpretAsLongs()
                .sub(Double.doubleToRawLongBits(magic))
                .add(LongVector.fromArray(LONGS, totals, at))
                .intoArray(totals, at);
    }
}
