package org.trixel.compute.stencil;

import java.util.ArrayList;
import java.util.List;
import org.trixel.compute.cell.IndexedLayer;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.RowBitmaps;

/** Says which patches a {@link Canvas} takes one layer's cells from, for a range of the partner's steps that share those patches. */
final class CanvasPlan {
    /**
     * The cells that one patch gives.
     *
     * @param firstStep the partner's step that is the patch's step 0
     * @param rows a bit for each row of the block that has any of them
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    record Share(CanvasLayout.Source source, IndexedLayer layer, int firstStep, long[] cells, int rows, int count) {}

    final List<Share> shares = new ArrayList<>();

    private final Stencil stencil;
    private final int layer;
    private final int from;
    private final long bytesHeld;
    private int to = Integer.MAX_VALUE;

    CanvasPlan(Stencil stencil, PartnerGrid partner, int step, int layer) {
        this.stencil = stencil;
        this.layer = layer;
        from = step;
        for (CanvasLayout.Source source : stencil.sources()) {
            int end = partner.divide(
                    source.block(),
                    step,
                    source.cells(),
                    (number, patch, firstStep, cells) -> shares.add(new Share(
                            source,
                            partner.indexed(number, patch, layer),
                            firstStep,
                            cells,
                            RowBitmaps.rowsWithCells(cells),
                            RowBitmaps.count(cells))));
            to = Math.min(to, end);
        }
        bytesHeld = shares.stream().mapToLong(share -> share.layer.bytesHeld()).sum();
    }

    boolean serves(Stencil other, int step, int otherLayer) {
        return other == stencil && otherLayer == layer && step >= from && step < to;
    }

    /** Of the layers that it keeps open. */
    long bytesHeld() {
        return bytesHeld;
    }
}
