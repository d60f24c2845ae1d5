package org.trixel.compute.cell;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.storage.piece.GridPatch;
import org.trixel.storage.simd.Kernels;

/** Carries a partner's bitmap over to the driver's cells. This is the plain way, and {@link WideLinkLoops} is its twin. */
class LinkLoops {
    static final Kernels<LinkLoops> KERNELS =
            Kernels.ofWide(new LinkLoops(), () -> new WideLinkLoops(), LinkLoops::rehearsal);

    /** Clears those of a link's cells whose partners are not in their block's row bitmap. */
    void narrow(Link link, long[] passed, long[] cells) {
        Segment segment = link.segment();
        PartnerRows rows = link.rows();
        for (int row = link.firstRow(), end = link.endRow(); row < end; row++) {
            cells[row] &= segment.expand(passed[rows.inBlock(row)]) | ~segment.columns();
        }
    }

    private static Runnable rehearsal(LinkLoops loops) {
        long[] cells = new long[GridPatch.ROWS];
        Link[] links = IntStream.of(1, 4, 5, 20)
                .mapToObj(fifths -> {
                    int[] columns = IntStream.range(0, GridPatch.COLUMNS)
                            .map(column -> Math.min(GridPatch.COLUMNS - 1, column * fifths / 5))
                            .toArray();
                    long[] rows = LongStream.range(0, GridPatch.ROWS)
                            .map(row -> Math.min(GridPatch.ROWS - 1, row * fifths / 5 + 3))
                            .toArray();
                    Segment segment = Segment.of(0, columns, 2, 50);
                    return Link.of(segment, new PartnerRows(new int[0], rows), 0, fifths, GridPatch.ROWS - 9 / fifths);
                })
                .toArray(Link[]::new);
        return () -> {
            for (Link link : links) {
                loops.narrow(link, cells, cells);
            }
        };
    }
}
