package org.trixel.compute.dense;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static org.trixel.piece.simd.PreferredSpecies.FLOATS;
import static org.trixel.piece.simd.PreferredSpecies.INTS;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.piece.GridPatch;

/** {@link RankLoops} with the Vector API. */
final class VectorRankLoops extends RankLoops {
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

    @Override
    void addTerms(NarrowStep step, int[] totals) {
        float[] numbers = step.numbers;
        int[] terms = step.terms;
        long[] kept = step.kept;
        FloatVector scale =
                IntVector.broadcast(INTS, Float.floatToRawIntBits(step.scale)).reinterpretAsFloats();
        FloatVector addend =
                IntVector.broadcast(INTS, Float.floatToRawIntBits(step.addend)).reinterpretAsFloats();
        for (int rank = 0, count = step.count; rank < count; rank += LANES) {
            IntVector bits = FloatVector.fromArray(FLOATS, numbers, rank)
                    .fma(scale, addend)
                    .reinterpretAsInts();
            IntVector term = IntVector.zero(INTS).blend(bits, VectorMask.fromLong(INTS, kept[rank >> 6] >>> rank));
            term.intoArray(terms, rank);
            IntVector.fromArray(INTS, totals, rank).add(term).intoArray(totals, rank);
        }
    }

    @Override
    void foldCounted(int[] totals, long[] cells, RowBands bands, int[] sums, int[] counts) {
        for (int place = 0, rank = 0; place < GridPatch.MAX_CELLS; place += LANES) {
            long bits = cells[place >> 6] >>> place & (1 << LANES) - 1;
            int bin = bands.firstBins[place >> 6] + (place & 63);
            IntVector total = IntVector.fromArray(INTS, totals, rank).expand(VectorMask.fromLong(INTS, bits));
            IntVector.fromArray(INTS, sums, bin)
                    .add(total.and((1 << SUM_BITS) - 1))
                    .intoArray(sums, bin);
            IntVector.fromArray(INTS, counts, bin)
                    .add(total.lanewise(LSHR, SUM_BITS).mul(TO_COUNT).and(31))
                    .intoArray(counts, bin);
            rank += Long.bitCount(bits);
        }
    }

    @Override
    void foldSums(int[] totals, long[] cells, RowBands bands, int[] bins) {
        for (int place = 0, rank = 0; place < GridPatch.MAX_CELLS; place += LANES) {
            long bits = cells[place >> 6] >>> place & (1 << LANES) - 1;
            int bin = bands.firstBins[place >> 6] + (place & 63);
            IntVector.fromArray(INTS, totals, rank)
                    .expand(VectorMask.fromLong(INTS, bits))
                    .add(IntVector.fromArray(INTS, bins, bin))
                    .intoArray(bins, bin);
            rank += Long.bitCount(bits);
        }
    }

    @Override
    void foldGreatest(int[] greatest, long[] cells, RowBands bands, int[] bins) {
        for (int place = 0, rank = 0; place < GridPatch.MAX_CELLS; place += LANES) {
            long bits = cells[place >> 6] >>> place & (1 << LANES) - 1;
            int bin = bands.firstBins[place >> 6] + (place & 63);
            IntVector.fromArray(INTS, greatest, rank)
                    .expand(VectorMask.fromLong(INTS, bits))
                    .max(IntVector.fromArray(INTS, bins, bin))
                    .intoArray(bins, bin);
            rank += Long.bitCount(bits);
        }
    }
}
