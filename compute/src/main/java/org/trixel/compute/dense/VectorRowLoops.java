package org.trixel.compute.dense;

import static org.trixel.storage.simd.Species.FLOATS;
import static org.trixel.storage.simd.Species.INTS;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.storage.piece.GridPatch;

final class VectorRowLoops extends RowLoops {
    private static final int LANES = INTS.length();

    @Override
    void spread(float[] numbers, int from, long[] cells, int to) {
        for (int place = 0; place < GridPatch.MAX_CELLS; place += LANES) {
            long bits = cells[place >> 6] >>> place & (1 << LANES) - 1;
            FloatVector.fromArray(FLOATS, numbers, from)
                    .expand(VectorMask.fromLong(FLOATS, bits))
                    .intoArray(numbers, to + place);
            from += Long.bitCount(bits);
        }
    }

    /** Two vectors of a band's columns at a time, whose totals stay in registers down its rows. */
    @Override
    void addBits(PlacedFloats floats, long[] kept, float addend, Bands bands, int[] sums, int[] counts) {
        float[] numbers = floats.numbers;
        int[] rowStarts = floats.rowStarts;
        FloatVector addends = FloatVector.broadcast(FLOATS, addend);
        IntVector ones = IntVector.broadcast(INTS, 1);
        for (int bin = 0, bins = bands.bins(); bin < bins; bin += 2 * LANES) {
            int band = bin >> 6;
            int column = bin & GridPatch.COLUMNS - 1;
            IntVector leftSums = IntVector.fromArray(INTS, sums, bin);
            IntVector rightSums = IntVector.fromArray(INTS, sums, bin + LANES);
            IntVector leftCounts = IntVector.fromArray(INTS, counts, bin);
            IntVector rightCounts = IntVector.fromArray(INTS, counts, bin + LANES);
            for (int row = band == 0 ? 0 : bands.ends[band - 1], end = bands.ends[band]; row < end; row++) {
                long bits = kept[row] >>> column;
                int at = rowStarts[row] + column;
                VectorMask<Integer> left = VectorMask.fromLong(INTS, bits);
                VectorMask<Integer> right = VectorMask.fromLong(INTS, bits >>> LANES);
                leftSums = leftSums.add(
                        FloatVector.fromArray(FLOATS, numbers, at).add(addends).reinterpretAsInts(), left);
                rightSums = rightSums.add(
                        FloatVector.fromArray(FLOATS, numbers, at + LANES)
                                .add(addends)
                                .reinterpretAsInts(),
                        right);
                leftCounts = leftCounts.add(ones, left);
                rightCounts = rightCounts.add(ones, right);
            }
            leftSums.intoArray(sums, bin);
            rightSums.intoArray(sums, bin + LANES);
            leftCounts.intoArray(counts, bin);
            rightCounts.intoArray(counts, bin + LANES);
        }
    }
}
