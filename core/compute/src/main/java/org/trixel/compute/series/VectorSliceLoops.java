package org.trixel.compute.series;

import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.GT;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;

/** {@link SliceLoops} with the Vector API. */
final class VectorSliceLoops extends SliceLoops {
    private static final int LANES = DOUBLES.length();

    @Override
    void count(double[] values, Slices slices, double[] counts, double[] padded) {
        DoubleVector zero = DoubleVector.zero(DOUBLES);
        DoubleVector one = DoubleVector.broadcast(DOUBLES, 1.0);
        DoubleVector nan = DoubleVector.broadcast(DOUBLES, Double.NaN);
        for (int slot = slices.firstSlot(), start = 0, end;
                slot < slices.endSlot();
                slot += Slices.WIDTH, start = end) {
            end = start + Slices.WIDTH * (int) slices.lengths()[slot];
            for (int lane = 0; lane < Slices.WIDTH; lane += LANES) {
                DoubleVector left = DoubleVector.fromArray(DOUBLES, slices.lengths(), slot + lane);
                DoubleVector count = DoubleVector.fromArray(DOUBLES, counts, slot + lane);
                for (int at = start + lane; at < end; at += Slices.WIDTH) {
                    DoubleVector value = nan.blend(DoubleVector.fromArray(DOUBLES, values, at), left.compare(GT, zero));
                    value.intoArray(padded, at);
                    count = count.add(zero.blend(one, value.compare(EQ, value)));
                    left = left.sub(one);
                }
                count.intoArray(counts, slot + lane);
            }
        }
    }

    @Override
    boolean add(double[] padded, Slices slices, double[] sums, double[] newSums) {
        DoubleVector zero = DoubleVector.zero(DOUBLES);
        DoubleVector lost = zero;
        for (int slot = slices.firstSlot(), start = 0, end;
                slot < slices.endSlot();
                slot += Slices.WIDTH, start = end) {
            end = start + Slices.WIDTH * (int) slices.lengths()[slot];
            for (int lane = 0; lane < Slices.WIDTH; lane += LANES) {
                int place = 2 * (slot - slices.firstSlot()) + lane;
                DoubleVector high = DoubleVector.fromArray(DOUBLES, sums, place);
                DoubleVector low = DoubleVector.fromArray(DOUBLES, sums, place + Slices.WIDTH);
                for (int at = start + lane; at < end; at += Slices.WIDTH) {
                    DoubleVector value = DoubleVector.fromArray(DOUBLES, padded, at);
                    value = zero.blend(value, value.compare(EQ, value));
                    DoubleVector newHigh = high.add(value);
                    DoubleVector ofValue = newHigh.sub(high);
                    DoubleVector error = high.sub(newHigh.sub(ofValue)).add(value.sub(ofValue));
                    DoubleVector newLow = low.add(error);
                    DoubleVector ofError = newLow.sub(low);
                    lost = lost.add(
                            low.sub(newLow.sub(ofError)).add(error.sub(ofError)).abs());
                    high = newHigh;
                    low = newLow;
                }
                high.intoArray(newSums, place);
                low.intoArray(newSums, place + Slices.WIDTH);
            }
        }
        return lost.compare(EQ, zero).allTrue();
    }

    @Override
    void raise(double[] padded, double sign, Slices slices, double[] maxima) {
        DoubleVector signs =
                LongVector.broadcast(LONGS, Double.doubleToRawLongBits(sign)).reinterpretAsDoubles();
        for (int slot = slices.firstSlot(), start = 0, end;
                slot < slices.endSlot();
                slot += Slices.WIDTH, start = end) {
            end = start + Slices.WIDTH * (int) slices.lengths()[slot];
            for (int lane = 0; lane < Slices.WIDTH; lane += LANES) {
                DoubleVector greatest = DoubleVector.fromArray(DOUBLES, maxima, slot + lane);
                for (int at = start + lane; at < end; at += Slices.WIDTH) {
                    DoubleVector value =
                            DoubleVector.fromArray(DOUBLES, padded, at).mul(signs);
                    greatest = greatest.blend(value, value.compare(GT, greatest));
                }
                greatest.intoArray(maxima, slot + lane);
            }
        }
    }
}
