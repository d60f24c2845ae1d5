package org.trixel.compute.stencil;

import static org.trixel.compute.stencil.StripSource.STRIPS;

import org.trixel.compute.eval.RowBitmaps;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;

/** The cells that one patch gives a {@link FloatCanvas}. They start as zeros there, and nothing else writes to them. */
abstract sealed class FloatShare {
    final PatchRim rim;
    /** The partner's step that is the patch's step 0. */
    final int firstStep;

    final CanvasLayout.Source source;
    /** The rows of the block that have any of the cells. */
    final int rows;
    /** For each strip of driving columns, the block's columns in which it has partners. */
    final long[] reached = new long[STRIPS];

    private FloatShare(BoxStencil stencil, CanvasLayout.Source source, long[] cells, PatchRim rim, int firstStep) {
        this.rim = rim;
        this.firstStep = firstStep;
        this.source = source;
        rows = RowBitmaps.rowsWithCells(cells);
        int row = Integer.numberOfTrailingZeros(rows);
        int shift = source.rowStarts()[row] - stencil.layout().start(source.firstRow() + row);
        for (int strip = 0; strip < STRIPS; strip++) {
            int first = strip * StripSource.STRIP_WIDTH - shift;
            reached[strip] =
                    columnsBefore(first + StripSource.STRIP_WIDTH + stencil.width() - 1) & ~columnsBefore(first);
        }
    }

    private static long columnsBefore(int column) {
        return column >= GridPatch.COLUMNS ? -1 : (1L << Math.max(0, column)) - 1;
    }

    /** Writes the values of one of the patch's steps, and marks their rows. */
    abstract void write(int step, FloatCanvas canvas);

    /** Cells that all lie in the patch's rim. */
    static final class OfRim extends FloatShare {
        private final int[] ranks;
        private final int[] indexes;
        /** By step and strip. */
        private final long[] marked;

        private final long[] alwaysMarked = new long[STRIPS];
        private int markedSteps;
        private boolean hasWritten;

        OfRim(BoxStencil stencil, CanvasLayout.Source source, long[] cells, PatchRim rim, int firstStep) {
            super(stencil, source, cells, rim, firstStep);
            ranks = new int[RowBitmaps.count(cells)];
            indexes = new int[ranks.length];
            marked = new long[rim.quanta.length * STRIPS];
            for (int left = rows, listed = 0; left != 0; left &= left - 1) {
                int row = Integer.numberOfTrailingZeros(left);
                int steps = 0;
                for (long columns = cells[row]; columns != 0; columns &= columns - 1) {
                    int column = Long.numberOfTrailingZeros(columns);
                    ranks[listed] = rim.cells.rankOf(row, column);
                    indexes[listed] = FloatCanvas.MARGIN + source.rowStarts()[row] + column;
                    steps |= rim.marks[ranks[listed++]];
                }
                mark(source.firstRow() + row, cells[row], steps);
            }
        }

        private void mark(int canvasRow, long columns, int steps) {
            markedSteps |= steps;
            for (int strip = 0; strip < STRIPS; strip++) {
                int left = (reached[strip] & columns) == 0 ? 0 : steps;
                if (Integer.bitCount(left) == rim.quanta.length) {
                    alwaysMarked[strip] |= 1L << canvasRow;
                    continue;
                }
                for (; left != 0; left &= left - 1) {
                    marked[Integer.numberOfTrailingZeros(left) * STRIPS + strip] |= 1L << canvasRow;
                }
            }
        }

        @Override
        void write(int step, FloatCanvas canvas) {
            boolean isMarked = (markedSteps & 1 << step) != 0;
            if (isMarked || hasWritten) {
                float[] from = rim.values;
                float[] to = canvas.values;
                for (int i = 0, at = step * rim.count; i < ranks.length; i++) {
                    to[indexes[i]] = from[at + ranks[i]];
                }
                for (int strip = 0; strip < STRIPS; strip++) {
                    canvas.marked[strip] |= alwaysMarked[strip] | marked[step * STRIPS + strip];
                }
            }
            hasWritten = isMarked;
        }
    }

    /** Any cells. Their frame is decoded at each step. */
    static final class OfFrames extends FloatShare {
        private final Layer layer;
        private final long[] cells;
        private int rowsWritten;

        OfFrames(
                BoxStencil stencil,
                CanvasLayout.Source source,
                long[] cells,
                PatchRim rim,
                int firstStep,
                Layer layer) {
            super(stencil, source, cells, rim, firstStep);
            this.layer = layer;
            this.cells = cells;
        }

        @Override
        void write(int step, FloatCanvas canvas) {
            BoxLoops loops = BoxLoops.best();
            long[] nonZero = layer.nonZero(step);
            long[] missing = layer.missing(step);
            int markedRows = 0;
            for (int strip = 0; strip < STRIPS; strip++) {
                int found = loops.rowsMeeting(nonZero, missing, reached[strip]) & rows;
                canvas.marked[strip] |= Long.rotateLeft(Integer.toUnsignedLong(found), source.firstRow());
                markedRows |= found;
            }
            if (markedRows != 0 && layer.hasNonZeros(step)) {
                layer.floats(step, canvas.numbers, 0);
            }
            loops.place(
                    canvas.numbers,
                    nonZero,
                    missing,
                    cells,
                    markedRows | rowsWritten,
                    source.rowStarts(),
                    canvas.values);
            rowsWritten = markedRows;
        }
    }
}
