package org.trixel.compute.series;

import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.GT;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.HALF_FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.trixel.compute.exact.ExactSums;
import org.trixel.piece.GridPatch;

/** {@link SliceLoops} with the Vector API. */
final class VectorSliceLoops extends SliceLoops {
    private static final int LANES = DOUBLES.length();

    @Override
    void spread(float[] numbers, Frame frame, double[] values) {
        // The JIT would broadcast a double again at each use, but not its bits.
        DoubleVector scale = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(frame.scale()))
                .reinterpretAsDoubles();
        DoubleVector offset = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(frame.offset()))
                .reinterpretAsDoubles();
        DoubleVector nan = DoubleVector.broadcast(DOUBLES, Double.NaN);
        for (int row = 0, rank = 0, start = 0, end; row < GridPatch.ROWS; row++, start = end) {
            long nonZero = Long.compress(frame.nonZero()[row], frame.cells()[row]);
            long missing = Long.compress(frame.missing()[row], frame.cells()[row]);
            end = start + Long.bitCount(frame.cells()[row]);
            for (int at = start; at < end; at += LANES, nonZero >>>= LANES, missing >>>= LANES) {
                ((DoubleVector) FloatVector.fromArray(HALF_FLOATS, numbers, rank)
                                .convertShape(VectorOperators.F2D, DOUBLES, 0))
                        .mul(scale)
                        .add(offset)
                        .expand(VectorMask.fromLong(DOUBLES, nonZero))
                        .blend(nan, VectorMask.fromLong(DOUBLES, missing))
                        .intoArray(values, at);
                rank += Long.bitCount(nonZero & (1 << LANES) - 1);
            }
        }
    }

    @Override
    void count(double[] values, Slices.Slice slice, int from, double[] counts) {
        DoubleVector zero = DoubleVector.zero(DOUBLES);
        DoubleVector one = DoubleVector.broadcast(DOUBLES, 1.0);
        int entry = slice.firstEntry();
        int slot = slice.firstSlot();
        for (int last = slice.length() - LANES; from <= last; from += LANES) {
            DoubleVector value = DoubleVector.fromArray(DOUBLES, values, entry + from);
            zero.blend(one, value.compare(EQ, value))
                    .add(DoubleVector.fromArray(DOUBLES, counts, slot + from))
                    .intoArray(counts, slot + from);
        }
        super.count(values, slice, from, counts);
    }

    @Override
    int add(double[] values, Slices.Slice slice, int from, double[] highs, double[] lows) {
        DoubleVector zero = DoubleVector.zero(DOUBLES);
        int entry = slice.firstEntry();
        int slot = slice.firstSlot();
        for (int last = slice.length() - LANES; from <= last; from += LANES) {
            DoubleVector high = DoubleVector.fromArray(DOUBLES, highs, slot + from);
            DoubleVector low = DoubleVector.fromArray(DOUBLES, lows, slot + from);
            DoubleVector value = DoubleVector.fromArray(DOUBLES, values, entry + from);
            value = zero.blend(value, value.compare(EQ, value));
            DoubleVector newHigh = high.add(value);
            DoubleVector ofValue = newHigh.sub(high);
            DoubleVector error = high.sub(newHigh.sub(ofValue)).add(value.sub(ofValue));
            DoubleVector newLow = low.add(error);
            // Taking away the larger term never rounds, so one of these tests sees any loss.
            if (!newLow.sub(low)
                    .compare(EQ, error)
                    .and(newLow.sub(error).compare(EQ, low))
                    .allTrue()) {
                break;
            }
            newHigh.intoArray(highs, slot + from);
            newLow.intoArray(lows, slot + from);
        }
        return super.add(values, slice, from, highs, lows);
    }

    /** Stale values after the last can only make the outcome seem worse. */
    @Override
    Products multiply(double[] lefts, double[] rights, int count, double[] products, double[] errors) {
        DoubleVector zero = DoubleVector.zero(DOUBLES);
        DoubleVector least = DoubleVector.broadcast(DOUBLES, ExactSums.MIN_SAFE_PRODUCT);
        DoubleVector lost = zero;
        DoubleVector tiny = zero;
        for (int i = 0; i < count; i += LANES) {
            DoubleVector left = DoubleVector.fromArray(DOUBLES, lefts, i);
            DoubleVector right = DoubleVector.fromArray(DOUBLES, rights, i);
            DoubleVector product = left.mul(right);
            DoubleVector error = left.fma(right, product.neg());
            product.intoArray(products, i);
            error.intoArray(errors, i);
            // The error of a product that has overflowed is infinite.
            lost = lost.add(zero.blend(error.abs(), error.compare(EQ, error)));
            tiny = tiny.add(zero.blend(least, least.compare(GT, product.abs()))
                    .blend(zero, left.compare(EQ, zero))
                    .blend(zero, right.compare(EQ, zero)));
        }
        double allLost = lost.reduceLanes(VectorOperators.ADD);
        if (allLost > Double.MAX_VALUE || tiny.compare(GT, zero).anyTrue()) {
            return Products.OUT_OF_RANGE;
        }
        return allLost > 0 ? Products.ROUNDED : Products.EXACT;
    }

    @Override
    void raise(double[] values, double sign, Slices.Slice slice, int from, double[] maxima) {
        DoubleVector signs =
                LongVector.broadcast(LONGS, Double.doubleToRawLongBits(sign)).reinterpretAsDoubles();
        int entry = slice.firstEntry();
        int slot = slice.firstSlot();
        for (int last = slice.length() - LANES; from <= last; from += LANES) {
            DoubleVector greatest = DoubleVector.fromArray(DOUBLES, maxima, slot + from);
            DoubleVector value =
                    DoubleVector.fromArray(DOUBLES, values, entry + from).mul(signs);
            greatest.blend(value, value.compare(GT, greatest)).intoArray(maxima, slot + from);
        }
        super.raise(values, sign, slice, from, maxima);
    }
}
