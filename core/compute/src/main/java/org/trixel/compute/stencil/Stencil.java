package org.trixel.compute.stencil;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * A sparse matrix from the cells of a partner's grid to those of one driving rectangle, stored as runs. Both grids are fixed, so it is
 * found once and serves every step. A {@link StencilReducer} applies it. Immutable.
 */
public final class Stencil {
    /** Enough for a partner that is ten times finer each way. */
    private static final int MAX_CANVAS = 1 << 18;

    /**
     * A window that is whole around every cell, so that it can be reduced along rows, and then along columns.
     *
     * @param starts for each of the partner's rows, the index at which the window of driving column 0 starts
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    record WholeWindow(int height, int width, int[] starts) {}

    final Match match;
    final CanvasLayout layout;
    /** With indexes into the canvas in place of columns. */
    final List<StencilLine> lines;

    final List<CanvasLayout.Source> sources;
    /** For each place, the number of its partners. */
    final double[] counts = new double[GridPatch.MAX_CELLS];

    /** The places of the rows that have cells. */
    final int firstPlace;

    final int endPlace;
    final @Nullable WholeWindow window;
    /** No sum that a reduction forms has more. */
    final int maxTerms;

    final int longestRun;

    private final long[] matched = new long[GridPatch.ROWS];

    /** Empty if it would be too large. */
    public static Optional<Stencil> of(Join join, PatchFootprint cells, List<StencilLine> lines) {
        CanvasLayout layout = new CanvasLayout(lines);
        return lines.size() <= StencilLine.MAX_LINES && layout.size() <= MAX_CANVAS
                ? Optional.of(new Stencil(join, cells, lines, layout))
                : Optional.empty();
    }

    private Stencil(Join join, PatchFootprint cells, List<StencilLine> found, CanvasLayout layout) {
        this.layout = layout;
        match = join.match();
        lines = found.stream().map(layout::indexed).toList();
        sources = layout.sourcesOf(
                lines, (RectilinearGrid) join.dataset().schema().geometry());
        int[] rows = IntStream.range(0, GridPatch.ROWS)
                .filter(row -> cells.rows()[row] != 0)
                .toArray();
        firstPlace = rows.length == 0 ? 0 : rows[0] * GridPatch.COLUMNS;
        endPlace = rows.length == 0 ? 0 : (rows[rows.length - 1] + 1) * GridPatch.COLUMNS;
        long pairs = 0;
        int most = 0;
        int longest = 0;
        for (StencilLine line : lines) {
            for (int column = 0, place = line.row() * GridPatch.COLUMNS; column < GridPatch.COLUMNS; column++) {
                counts[place + column] += line.length(column);
                longest = Math.max(longest, line.length(column));
            }
        }
        longestRun = longest;
        for (int place = firstPlace; place < endPlace; place++) {
            int count = (int) counts[place];
            matched[place / GridPatch.COLUMNS] |= (long) (-count >>> 31) << place;
            most = Math.max(most, count);
            pairs += count;
        }
        boolean hasAllRows = rows.length > 0 && rows.length * GridPatch.COLUMNS == endPlace - firstPlace;
        window = hasAllRows && match instanceof Match.Window shape ? wholeWindow(shape, cells, pairs) : null;
        maxTerms = window == null ? Math.max(most, layout.widest()) : most;
    }

    private @Nullable WholeWindow wholeWindow(Match.Window shape, PatchFootprint cells, long pairs) {
        double area = (2.0 * shape.rows() + 1) * (2.0 * shape.columns() + 1);
        if (area * Arrays.stream(cells.rows()).mapToInt(Long::bitCount).sum() != (double) pairs) {
            return null;
        }
        int firstRow = cells.firstRow() + firstPlace / GridPatch.COLUMNS - shape.rows();
        int[] starts = new int[(endPlace - firstPlace) / GridPatch.COLUMNS + 2 * shape.rows()];
        Arrays.setAll(starts, row -> layout.indexOf(firstRow + row, cells.firstColumn() - shape.columns()));
        return new WholeWindow(2 * shape.rows() + 1, 2 * shape.columns() + 1, starts);
    }

    /** How many cells of a row bitmap have no partner. */
    public int countUnmatched(long[] cells) {
        int count = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            count += Long.bitCount(cells[row] & ~matched[row]);
        }
        return count;
    }

    public long bytesHeld() {
        return (long) StencilLine.BYTES * (lines.size() + sources.size())
                + 3L * Integer.BYTES * layout.starts().length
                + (long) Double.BYTES * counts.length;
    }
}
