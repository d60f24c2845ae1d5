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

    /**
     * Gives each of a link's cells its partner's bit, at each step from one on.
     *
     * @param partners for each step, a row bitmap of the link's block
     * @param bitmaps a row bitmap of the driver for each step, one after the other
     */
    void carry(CellLink link, long[][] partners, int from, long[] bitmaps) {
        ColumnSegment segment = link.segment();
        for (int row = link.firstRow(); row < link.endRow(); row++) {
            int source = link.rows().inBlock(row);
            for (int step = from; step < partners.length; step++) {
                int at = step * GridPatch.ROWS + row;
                bitmaps[at] = bitmaps[at] & ~segment.columns() | segment.expand(partners[step][source]);
            }
        }
    }

    private static Runnable warmUp(LinkLoops loops) {
        long[][] partners = new long[GridPatch.MAX_STEPS][GridPatch.ROWS];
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
                loops.carry(link, partners, link.firstRow(), bitmaps);
            }
        };
    }
}
