package org.trixel.compute.dense;

import static jdk.incubator.vector.VectorOperators.F2D;
import static org.trixel.storage.simd.Species.DOUBLES;
import static org.trixel.storage.simd.Species.HALF_FLOATS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;

/** The loops that fill an array of values for some {@link Strips}. */
final class StripLoads {
    private static final int LANES = DOUBLES.length();

    private StripLoads() {}

    /** Cells without a number get zero. */
    static void widen(Strips strips, PlacedFloats floats, double scale, double offset, double[] values) {
        float[] numbers = floats.numbers;
        DoubleVector zeros = DoubleVector.zero(DOUBLES);
        for (int strip = 0; strip < strips.count; strip++) {
            int place = strips.places[strip];
            int start = floats.rowStarts[place >> 6] + (place & 63);
            long bits = floats.cells[place >> 6] >>> place;
            for (int lane = 0; lane < Strips.WIDTH; lane += LANES) {
                DoubleVector stored = (DoubleVector) FloatVector.fromArray(HALF_FLOATS, numbers, start + lane)
                        .convertShape(F2D, DOUBLES, 0);
                zeros.blend(stored.mul(scale).add(offset), VectorMask.fromLong(DOUBLES, bits >>> lane))
                        .intoArray(values, strip * Strips.WIDTH + lane);
            }
        }
    }

    static void markMissing(Strips strips, long[] missing, double[] values) {
        for (int strip = 0; strip < strips.count; strip++) {
            int place = strips.places[strip];
            long bits = missing[place >> 6] >>> place;
            for (int lane = 0; lane < Strips.WIDTH; lane += LANES) {
                DoubleVector.fromArray(DOUBLES, values, strip * Strips.WIDTH + lane)
                        .blend(Double.NaN, VectorMask.fromLong(DOUBLES, bits >>> lane))
                        .intoArray(values, strip * Strips.WIDTH + lane);
            }
        }
    }

    static void copy(Strips strips, double[] byPlace, double[] values) {
        for (int strip = 0; strip < strips.count; strip++) {
            int place = strips.places[strip];
            for (int lane = 0; lane < Strips.WIDTH; lane += LANES) {
                DoubleVector.fromArray(DOUBLES, byPlace, place + lane).intoArray(values, strip * Strips.WIDTH + lane);
            }
        }
    }

    static void spread(Strips strips, double[] ofKept, double[] values) {
        for (int strip = 0, rank = 0; strip < strips.count; strip++) {
            for (int lane = 0; lane < Strips.WIDTH; lane += LANES) {
                int bits = strips.masks[strip] >>> lane & (1 << LANES) - 1;
                DoubleVector.fromArray(DOUBLES, ofKept, rank)
                        .expand(VectorMask.fromLong(DOUBLES, bits))
                        .intoArray(values, strip * Strips.WIDTH + lane);
                rank += Integer.bitCount(bits);
            }
        }
    }
}
