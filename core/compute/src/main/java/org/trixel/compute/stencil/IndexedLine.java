package org.trixel.compute.stencil;

import java.util.BitSet;
import org.trixel.piece.GridPatch;

/** A {@link StencilLine} with indexes into a canvas in place of columns. A column that is no cell repeats its neighbour's run. Immutable. */
final class IndexedLine {
    /** With its share of the {@link ByteRuns}. */
    static final int BYTES = 80 + 2 * (Integer.BYTES + 1) * GridPatch.COLUMNS;

    final int row;
    final int canvasRow;
    final int[] from = new int[GridPatch.COLUMNS];
    final int[] to = new int[GridPatch.COLUMNS];
    /** Whether each run's ends are those of the run before, or one more, as they are unless the partner is the finer grid. */
    final boolean isGradual;
    /** If so, a bit for each column at which one is more. */
    final long fromRises;

    final long toRises;

    /** @param columns those that are cells, of which there must be some */
    IndexedLine(StencilLine line, long columns, CanvasLayout layout) {
        row = line.row();
        canvasRow = line.partnerRow() - layout.firstRow();
        int shift = layout.indexOf(line.partnerRow(), 0);
        int steps = 0;
        for (int column = 0, last = Long.numberOfTrailingZeros(columns); column < GridPatch.COLUMNS; column++) {
            int source = (columns & 1L << column) != 0 ? column : last;
            from[column] = line.from()[source] + shift;
            to[column] = line.to()[source] + shift;
            steps |= line.from()[source] - line.from()[last] | line.to()[source] - line.to()[last];
            last = source;
        }
        isGradual = (steps & ~1) == 0;
        fromRises = risesOf(from);
        toRises = risesOf(to);
    }

    private static long risesOf(int[] ends) {
        long rises = 0;
        for (int column = 1; column < GridPatch.COLUMNS; column++) {
            rises |= (ends[column] - ends[column - 1] & 1L) << column;
        }
        return rises;
    }

    /** Sets the indexes of its partners. Neighbours' runs mostly overlap, and are joined first. */
    void mark(BitSet partners) {
        int first = 0;
        int end = 0;
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            if (from[column] < first || from[column] > end) {
                partners.set(first, end);
                first = from[column];
                end = first;
            }
            end = Math.max(end, to[column]);
        }
        partners.set(first, end);
    }
}
