package org.trixel.compute.cell;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.ROL;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.trixel.storage.piece.GridPatch;

/** Takes eight driving rows at a time: one shuffle finds their partners' rows, and {@link Segment#moves} widen those. */
final class WideLinkLoops extends LinkLoops {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
    private static final int LANES = 8;

    @Override
    void narrow(Link link, long[] passed, long[] cells) {
        if (link.isStretch()) {
            stretch(link, passed, cells);
        } else {
            super.narrow(link, passed, cells);
        }
    }

    private static void stretch(Link link, long[] passed, long[] cells) {
        Segment segment = link.segment();
        long[] moves = segment.moves();
        long[] sources = link.rows().inBlock();
        int rows = link.rowBits();
        int turn = segment.turn();
        for (int first = link.firstRow(); first < link.endRow(); first = (first | LANES - 1) + 1) {
            int row = first & -LANES;
            int top = Math.min((int) sources[first], GridPatch.ROWS - LANES);
            LongVector bits = LongVector.fromArray(LONGS, sources, row)
                    .sub(top)
                    .and(LANES - 1)
                    .selectFrom(LongVector.fromArray(LONGS, passed, top))
                    .lanewise(ROL, turn);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 32), moves[5]);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 16), moves[4]);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 8), moves[3]);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 4), moves[2]);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 2), moves[1]);
            bits = bits.bitwiseBlend(bits.lanewise(LSHL, 1), moves[0]);
            LongVector before = LongVector.fromArray(LONGS, cells, row);
            before.blend(before.and(bits.or(~segment.columns())), VectorMask.fromLong(LONGS, rows >>> row))
                    .intoArray(cells, row);
        }
    }
}
