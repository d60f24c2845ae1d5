package org.trixel.compute.dense;

import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.HALF_FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.INTS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.model.cells.Packing;

/** The Vector API loops that load the values of {@link CellStrips} into an expression's input array. */
final class StripLoads {
    private static final int LANES = DOUBLES.length();

    private StripLoads() {}

    /** A bit for each strip of some rows, which says whether it has any of a bitmap's cells. */
    static long inUse(long[] cells, int firstRow) {
        long strips = 0;
        for (int row = 0; row < CellStrips.ROWS_IN_A_WORD; row += LANES) {
            strips |= LongVector.fromArray(LONGS, cells, firstRow + row)
                            .reinterpretAsShorts()
                            .compare(NE, (short) 0)
                            .toLong()
                    << row * (Long.SIZE / CellStrips.WIDTH);
        }
        return strips;
    }

    /** Cells without a number get zero. */
    static void widen(
            CellStrips strips, float[] numbers, int[] rowStarts, long[] cells, Packing packing, double[] values) {
        DoubleVector scales =
                LongVector.broadcast(LONGS, StripSums.bitsOf(packing.scale())).reinterpretAsDoubles();
        DoubleVector offsets =
                LongVector.broadcast(LONGS, StripSums.bitsOf(packing.offset())).reinterpretAsDoubles();
        DoubleVector zeros = DoubleVector.zero(DOUBLES);
        for (int strip = 0; strip < strips.count; strip++) {
            int place = strips.places[strip];
            int start = rowStarts[place >> 6] + (place & 63);
            long bits = cells[place >> 6] >>> place;
            for (int lane = 0; lane < CellStrips.WIDTH; lane += LANES) {
                DoubleVector stored = (DoubleVector) FloatVector.fromArray(HALF_FLOATS, numbers, start + lane)
                        .convertShape(F2D, DOUBLES, 0);
                zeros.blend(stored.mul(scales).add(offsets), VectorMask.fromLong(DOUBLES, bits >>> lane))
                        .intoArray(values, strip * CellStrips.WIDTH + lane);
            }
        }
    }

    static void markMissing(CellStrips strips, long[] missing, double[] values) {
        for (int strip = 0; strip < strips.count; strip++) {
            int place = strips.places[strip];
            long bits = missing[place >> 6] >>> place & strips.masks[strip];
            if (bits == 0) {
                continue;
            }
            for (int lane = 0; lane < CellStrips.WIDTH; lane += LANES) {
                DoubleVector.fromArray(DOUBLES, values, strip * CellStrips.WIDTH + lane)
                        .blend(Double.NaN, VectorMask.fromLong(DOUBLES, bits >>> lane))
                        .intoArray(values, strip * CellStrips.WIDTH + lane);
            }
        }
    }

    /** A vector of driving columns looks into no more than a vector of the source's. */
    static void stretch(StretchedFloats floats, int[] sourceColumns, long columns) {
        float[] source = floats.source.numbers;
        int first = Long.numberOfTrailingZeros(columns);
        int end = Long.SIZE - Long.numberOfLeadingZeros(columns);
        for (int column = first & -FLOATS.length(); column < end; column += FLOATS.length()) {
            int least = sourceColumns[Math.max(first, column)];
            IntVector lanes = IntVector.fromArray(INTS, sourceColumns, column).sub(least);
            for (int left = floats.takers; left != 0; left &= left - 1) {
                int row = Integer.numberOfTrailingZeros(left);
                int from = floats.source.rowStarts[floats.sourceRows[row]] + least;
                int to = row * Long.SIZE + column;
                FloatVector found = lanes.selectFrom(
                                FloatVector.fromArray(FLOATS, source, from).reinterpretAsInts())
                        .reinterpretAsFloats();
                FloatVector.fromArray(FLOATS, floats.numbers, to)
                        .blend(found, VectorMask.fromLong(FLOATS, floats.taken[row] >>> column))
                        .intoArray(floats.numbers, to);
            }
        }
    }

    static void copy(CellStrips strips, double[] byPlace, double[] values) {
        for (int strip = 0; strip < strips.count; strip++) {
            int place = strips.places[strip];
            for (int lane = 0; lane < CellStrips.WIDTH; lane += LANES) {
                DoubleVector.fromArray(DOUBLES, byPlace, place + lane)
                        .intoArray(values, strip * CellStrips.WIDTH + lane);
            }
        }
    }

    static void spread(CellStrips strips, double[] ofKept, double[] values) {
        for (int strip = 0, rank = 0; strip < strips.count; strip++) {
            for (int lane = 0; lane < CellStrips.WIDTH; lane += LANES) {
                int bits = strips.masks[strip] >>> lane & (1 << LANES) - 1;
                DoubleVector.fromArray(DOUBLES, ofKept, rank)
                        .expand(VectorMask.fromLong(DOUBLES, bits))
                        .intoArray(values, strip * CellStrips.WIDTH + lane);
                rank += Integer.bitCount(bits);
            }
        }
    }
}
