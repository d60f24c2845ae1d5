package org.trixel.compute.cell;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.piece.GridPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * The loop that translates a row bitmap of a partner's block into one of the driving patch, for {@link RowMap}. This
 * class is the scalar fallback, and {@link VectorLinkLoops} overrides it with the Vector API.
 */
class LinkLoops {
    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<LinkLoops> KERNELS =
                new VectorKernels<>(new LinkLoops(), () -> new VectorLinkLoops(), LinkLoops::warmUp);
    }

    static LinkLoops best() {
        return Holder.KERNELS.best();
    }

    /** Where a partner's step, or {@link PartnerGrid#NO_STEP}, starts among a block's row bitmaps. */
    static int startOf(int step) {
        return (step + 1) * GridPatch.ROWS;
    }

    /**
     * Sets each of a link's cells that is asked about, if its partner's bit is set, at each of a range of steps.
     *
     * @param partners row bitmaps of the link's block
     * @param steps the partner's, for each driving step
     * @param bitmaps a row bitmap of the driver for each step, one after the other
     */
    void carry(CellLink link, long[] partners, int[] steps, int from, int to, long[] asked, long[] bitmaps) {
        ColumnSegment segment = link.segment();
        for (int row = link.firstRow(); row < link.endRow(); ) {
            int source = link.rows().inBlock(row);
            // Up to three rows that share a partner's row are set together. Repeating one does no harm.
            int second = row + 1 < link.endRow() && link.rows().inBlock(row + 1) == source ? row + 1 : row;
            int third = second + 1 < link.endRow() && link.rows().inBlock(second + 1) == source ? second + 1 : second;
            long inFirst = asked[row];
            long inSecond = asked[second];
            long inThird = asked[third];
            for (int step = from; step < to; step++) {
                long bits = segment.expand(partners[startOf(steps[step]) + source]);
                bitmaps[step * GridPatch.ROWS + row] |= bits & inFirst;
                bitmaps[step * GridPatch.ROWS + second] |= bits & inSecond;
                bitmaps[step * GridPatch.ROWS + third] |= bits & inThird;
            }
            row = third + 1;
        }
    }

    private static Runnable warmUp(LinkLoops loops) {
        int[] steps = new int[GridPatch.MAX_STEPS];
        long[] bitmaps = new long[GridPatch.MAX_STEPS * GridPatch.ROWS];
        CellLink[] links = IntStream.of(1, 4, 5, 20)
                .mapToObj(fifths -> {
                    int[] columns = IntStream.range(0, GridPatch.COLUMNS)
                            .map(column -> Math.min(GridPatch.COLUMNS - 1, column * fifths / 5))
                            .toArray();
                    long[] rows = LongStream.range(0, GridPatch.ROWS)
                            .map(row -> Math.min(GridPatch.ROWS - 1, row * fifths / 5 + 3))
                            .toArray();
                    ColumnSegment segment = ColumnSegment.of(0, columns, 2, 50);
                    return CellLink.of(
                            segment,
                            new PartnerRows(new int[0], rows, new int[0]),
                            0,
                            fifths,
                            GridPatch.ROWS - 9 / fifths);
                })
                .toArray(CellLink[]::new);
        return () -> {
            for (CellLink link : links) {
                loops.carry(link, bitmaps, steps, link.firstRow(), steps.length, bitmaps, bitmaps);
            }
        };
    }
}
