package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.List;
import org.trixel.piece.GridPatch;

/**
 * Cache blocking for {@link BandFrames}: rows of a band that are few enough to stay in the processor's cache between
 * being read and being encoded, and the range of the band's {@link PatchSelection}s that lie in them.
 */
record RowStrip(SourceBand rows, int firstSelection, int endSelection) {
    private static final int CELLS = 128 << 10;

    /** The selections of a grid must be in the order of their rows. Points may lie anywhere, so theirs is one strip. */
    static List<RowStrip> covering(
            SourceBand band, List<? extends PatchSelection> selections, int columns, int chunkRows) {
        int minRows = Math.max(chunkRows, CELLS / columns - GridPatch.ROWS);
        List<RowStrip> strips = new ArrayList<>();
        int top = band.firstRow();
        int first = 0;
        for (int index = 0; index < selections.size(); index++) {
            if (selections.get(index) instanceof PatchSelection.OfGrid grid
                    && grid.shape().firstRow() - top >= minRows) {
                strips.add(new RowStrip(new SourceBand(top, grid.shape().firstRow() - top), first, index));
                top = grid.shape().firstRow();
                first = index;
            }
        }
        strips.add(new RowStrip(new SourceBand(top, band.endRow() - top), first, selections.size()));
        return strips;
    }
}
