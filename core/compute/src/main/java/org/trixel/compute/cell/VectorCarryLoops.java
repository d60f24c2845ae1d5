package org.trixel.compute.cell;

import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

/**
 * The SIMD version of {@link CarryLoops}, for a partner that is no finer than the driver. A lane is a row. A vector of the
 * partner's rows is widened by {@link ColumnSegment#moves masked shifts}, and then serves up to two vectors of the driver's.
 */
final class VectorCarryLoops extends CarryLoops {
    private static final int LANES = LONGS.length();

    /** With fewer steps, setting the loop up costs more than it saves. */
    private static final int MIN_STEPS = 3;

    /** A vector from index {@code ROWS - n} is all ones from lane {@code n} on. */
    private static final long[] LATER_LANES =
            IntStream.range(0, 2 * ROWS).mapToLong(i -> i < ROWS ? 0 : -1).toArray();

    @Override
    void carry(CellLink link, long[] partners, int[] steps, int from, int to, long[] asked, long[] bitmaps) {
        if (link.segment().skips() || to - from < MIN_STEPS) {
            super.carry(link, partners, steps, from, to, asked, bitmaps);
            return;
        }
        for (int row = link.firstRow() & -LANES, second; row < link.endRow(); row = second + LANES) {
            int sources = link.partnerRows(row, row + LANES);
            int more = link.partnerRows(row + LANES, row + 2 * LANES);
            if (!fitAVector(sources)) {
                super.carry(link, partners, steps, from, to, asked, bitmaps);
                return;
            }
            boolean takesBoth = more != 0 && fitAVector(sources | more);
            second = takesBoth ? row + LANES : row;
            int source = Math.min(Integer.numberOfTrailingZeros(takesBoth ? sources | more : sources), ROWS - LANES);
            carryRows(link, source, row, second, partners, steps, from, to, asked, bitmaps);
        }
    }

    private static boolean fitAVector(int rows) {
        return rows >>> Integer.numberOfTrailingZeros(rows) >>> LANES == 0;
    }

    /** Each of the three numbers is the first row of a vector. The last two may be the same. */
    private static void carryRows(
            CellLink link,
            int source,
            int first,
            int second,
            long[] partners,
            int[] steps,
            int from,
            int to,
            long[] asked,
            long[] bitmaps) {
        LongVector inFirst = LongVector.fromArray(LONGS, LATER_LANES, ROWS + first - link.firstRow())
                .sub(LongVector.fromArray(LONGS, LATER_LANES, ROWS + first - link.endRow()))
                .and(LongVector.fromArray(LONGS, asked, first))
                .and(link.segment().columns());
        LongVector inSecond = LongVector.fromArray(LONGS, LATER_LANES, ROWS + second - link.firstRow())
                .sub(LongVector.fromArray(LONGS, LATER_LANES, ROWS + second - link.endRow()))
                .and(LongVector.fromArray(LONGS, asked, second))
                .and(link.segment().columns());
        // AVX2 can permute only ints, so a word is picked as its two halves.
        LongVector lanes =
                LongVector.fromArray(LONGS, link.rows().inBlock(), first).sub(source);
        IntVector firstPicks =
                lanes.lanewise(LSHL, 33).add(lanes.add(lanes)).add(1L << 32).reinterpretAsInts();
        lanes = LongVector.fromArray(LONGS, link.rows().inBlock(), second).sub(source);
        IntVector secondPicks =
                lanes.lanewise(LSHL, 33).add(lanes.add(lanes)).add(1L << 32).reinterpretAsInts();
        long[] moves = link.segment().moves();
        LongVector unused = LongVector.broadcast(
                LONGS, Long.numberOfTrailingZeros(link.segment().used()));
        LongVector by1 = LongVector.broadcast(LONGS, moves[0]);
        LongVector by2 = LongVector.broadcast(LONGS, moves[1]);
        LongVector by4 = LongVector.broadcast(LONGS, moves[2]);
        LongVector by8 = LongVector.broadcast(LONGS, moves[3]);
        LongVector by16 = LongVector.broadcast(LONGS, moves[4]);
        LongVector by32 = LongVector.broadcast(LONGS, moves[5]);
        for (int step = from; step < to; step++) {
            LongVector bits = LongVector.fromArray(LONGS, partners, CellLink.startOf(steps[step]) + source)
                    .lanewise(LSHR, unused);
            bits = bits.lanewise(LSHL, 32).and(by32).or(bits.lanewise(AND_NOT, by32));
            bits = bits.lanewise(LSHL, 16).and(by16).or(bits.lanewise(AND_NOT, by16));
            bits = bits.lanewise(LSHL, 8).and(by8).or(bits.lanewise(AND_NOT, by8));
            bits = bits.lanewise(LSHL, 4).and(by4).or(bits.lanewise(AND_NOT, by4));
            bits = bits.lanewise(LSHL, 2).and(by2).or(bits.lanewise(AND_NOT, by2));
            IntVector halves = bits.lanewise(LSHL, 1)
                    .and(by1)
                    .or(bits.lanewise(AND_NOT, by1))
                    .reinterpretAsInts();
            LongVector one = firstPicks
                    .selectFrom(halves)
                    .reinterpretAsLongs()
                    .and(inFirst)
                    .or(LongVector.fromArray(LONGS, bitmaps, step * ROWS + first));
            secondPicks
                    .selectFrom(halves)
                    .reinterpretAsLongs()
                    .and(inSecond)
                    .or(LongVector.fromArray(LONGS, bitmaps, step * ROWS + second))
                    .intoArray(bitmaps, step * ROWS + second);
            one.intoArray(bitmaps, step * ROWS + first);
        }
    }
}
