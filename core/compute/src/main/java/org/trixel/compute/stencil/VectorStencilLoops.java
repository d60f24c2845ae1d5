package org.trixel.compute.stencil;

import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;

import jdk.incubator.vector.DoubleVector;
import org.trixel.piece.GridPatch;

/** {@link StencilLoops} with the Vector API. Four vectors go together, since most windows have too few terms to repay a loop. */
final class VectorStencilLoops extends StencilLoops {
    private static final int LANES = DOUBLES.length();

    @Override
    void slideSum(double[] in, int[] starts, int rows, int terms, int stride, double[] out, int at) {
        for (int place = 0; place < rows * GridPatch.COLUMNS; place += 4 * LANES) {
            int from = starts[place >> 6] + (place & 63);
            DoubleVector a = DoubleVector.fromArray(DOUBLES, in, from);
            DoubleVector b = DoubleVector.fromArray(DOUBLES, in, from + LANES);
            DoubleVector c = DoubleVector.fromArray(DOUBLES, in, from + 2 * LANES);
            DoubleVector d = DoubleVector.fromArray(DOUBLES, in, from + 3 * LANES);
            for (int last = from + (terms - 1) * stride; from != last; ) {
                from += stride;
                a = a.add(DoubleVector.fromArray(DOUBLES, in, from));
                b = b.add(DoubleVector.fromArray(DOUBLES, in, from + LANES));
                c = c.add(DoubleVector.fromArray(DOUBLES, in, from + 2 * LANES));
                d = d.add(DoubleVector.fromArray(DOUBLES, in, from + 3 * LANES));
            }
            a.intoArray(out, at + place);
            b.intoArray(out, at + place + LANES);
            c.intoArray(out, at + place + 2 * LANES);
            d.intoArray(out, at + place + 3 * LANES);
        }
    }

    @Override
    void slideGreatest(double[] in, int[] starts, int rows, int terms, int stride, double[] out, int at) {
        for (int place = 0; place < rows * GridPatch.COLUMNS; place += 4 * LANES) {
            int from = starts[place >> 6] + (place & 63);
            DoubleVector a = DoubleVector.fromArray(DOUBLES, in, from);
            DoubleVector b = DoubleVector.fromArray(DOUBLES, in, from + LANES);
            DoubleVector c = DoubleVector.fromArray(DOUBLES, in, from + 2 * LANES);
            DoubleVector d = DoubleVector.fromArray(DOUBLES, in, from + 3 * LANES);
            for (int last = from + (terms - 1) * stride; from != last; ) {
                from += stride;
                DoubleVector next = DoubleVector.fromArray(DOUBLES, in, from);
                a = a.blend(next, a.lt(next));
                next = DoubleVector.fromArray(DOUBLES, in, from + LANES);
                b = b.blend(next, b.lt(next));
                next = DoubleVector.fromArray(DOUBLES, in, from + 2 * LANES);
                c = c.blend(next, c.lt(next));
                next = DoubleVector.fromArray(DOUBLES, in, from + 3 * LANES);
                d = d.blend(next, d.lt(next));
            }
            a.intoArray(out, at + place);
            b.intoArray(out, at + place + LANES);
            c.intoArray(out, at + place + 2 * LANES);
            d.intoArray(out, at + place + 3 * LANES);
        }
    }
}
