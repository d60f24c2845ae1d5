package org.trixel.compute.eval;

import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.GT;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;

import jdk.incubator.vector.DoubleVector;

/** {@link LogicLoops} with the Vector API. A missing value fails every comparison, so it is neither true nor false. */
final class VectorLogicLoops extends LogicLoops {
    private static final int LANES = DOUBLES.length();

    @Override
    void missing(double[] x, double[] out, int count) {
        DoubleVector zero = DoubleVector.zero(DOUBLES);
        DoubleVector one = DoubleVector.broadcast(DOUBLES, 1.0);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, x, i);
            one.blend(zero, value.compare(EQ, value)).intoArray(out, i);
        }
    }

    @Override
    void and(double[] x, double[] y, double[] out, int count) {
        DoubleVector zero = DoubleVector.zero(DOUBLES);
        DoubleVector one = DoubleVector.broadcast(DOUBLES, 1.0);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector left = DoubleVector.fromArray(DOUBLES, x, i);
            DoubleVector right = DoubleVector.fromArray(DOUBLES, y, i);
            left.mul(zero)
                    .mul(right)
                    .add(one)
                    .blend(zero, left.compare(EQ, zero))
                    .blend(zero, right.compare(EQ, zero))
                    .intoArray(out, i);
        }
    }

    @Override
    void or(double[] x, double[] y, double[] out, int count) {
        DoubleVector zero = DoubleVector.zero(DOUBLES);
        DoubleVector one = DoubleVector.broadcast(DOUBLES, 1.0);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector left = DoubleVector.fromArray(DOUBLES, x, i).abs();
            DoubleVector right = DoubleVector.fromArray(DOUBLES, y, i).abs();
            left.add(right)
                    .blend(one, left.compare(GT, zero))
                    .blend(one, right.compare(GT, zero))
                    .intoArray(out, i);
        }
    }

    @Override
    void choose(double[] condition, double[] then, double[] otherwise, double[] out, int count) {
        DoubleVector zero = DoubleVector.zero(DOUBLES);
        for (int i = 0; i < count; i += LANES) {
            DoubleVector size = DoubleVector.fromArray(DOUBLES, condition, i).abs();
            size.blend(DoubleVector.fromArray(DOUBLES, then, i), size.compare(GT, zero))
                    .blend(DoubleVector.fromArray(DOUBLES, otherwise, i), size.compare(EQ, zero))
                    .intoArray(out, i);
        }
    }
}
