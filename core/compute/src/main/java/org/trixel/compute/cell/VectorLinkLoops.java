package org.trixel.compute.cell;

import static java.util.Objects.requireNonNull;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.ROL;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.piece.GridPatch;

/**
 * {@link LinkLoops} with the Vector API. It takes a vector of driving rows at a time: one shuffle finds their partners'
 * rows, and the {@link ColumnSegment#moves} widen those rows to the driver's columns.
 */
final class VectorLinkLoops extends LinkLoops {
    private static final int LANES = LONGS.length();

    static final boolean SCALAR = Boolean.getBoolean("scalarLinks");
    @Override
    void carry(CellLink link, long[] partners, int[] steps, int from, int to, long[] asked, long[] bitmaps) {
        if (!link.isStretch() || SCALAR) {
            super.carry(link, partners, steps, from, to, asked, bitmaps);
            return;
        }
        for (int first = link.firstRow(); first < link.endRow(); first = (first | LANES - 1) + 1) {
            stretch(link, first, partners, steps, from, to, asked, bitmaps);
        }
    }

    /** Takes the link's rows from the first up to the end of its vector. */
    private static void stretch(CellLink link, int first, long[] partners, int[] steps, int from, int to, long[] asked, long[] bitmaps) {
        ColumnSegment segment = link.segment();
        long[] moves = requireNonNull(segment.moves());
        int row = first & -LANES;
        int top = Math.min(link.rows().inBlock(first), GridPatch.ROWS - LANES);
        LongVector sources =
                LongVector.fromArray(LONGS, link.rows().inBlock(), row).sub(top).and(LANES - 1);
        LongVector linked =
                LongVector.zero(LONGS).blend(segment.columns(), VectorMask.fromLong(LONGS, link.rowBits() >>> row)).and(LongVector.fromArray(LONGS, asked, row));
        LongVector turn = LongVector.broadcast(LONGS, segment.turn());
        LongVector by32 = LongVector.broadcast(LONGS, moves[5]);
        LongVector by16 = LongVector.broadcast(LONGS, moves[4]);
        LongVector by8 = LongVector.broadcast(LONGS, moves[3]);
        LongVector by4 = LongVector.broadcast(LONGS, moves[2]);
        LongVector by2 = LongVector.broadcast(LONGS, moves[1]);
        LongVector by1 = LongVector.broadcast(LONGS, moves[0]);
        for (int step = from; step < to; step++) {
            LongVector bits = sources.selectFrom(LongVector.fromArray(LONGS, partners, startOf(steps[step]) + top))
                    .lanewise(ROL, turn);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 32), by32);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 16), by16);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 8), by8);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 4), by4);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 2), by2);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 1), by1);
            int at = step * GridPatch.ROWS + row;
            LongVector.fromArray(LONGS, bitmaps, at).or(bits.and(linked)).intoArray(bitmaps, at);
        }
    }
}
