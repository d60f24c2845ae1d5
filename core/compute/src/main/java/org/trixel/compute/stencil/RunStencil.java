package org.trixel.compute.stencil;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * The {@link Stencil} of {@code radius} or {@code nearest}, in which each cell has runs of partners of its own. A run's sum is the
 * difference of two prefix sums, and its greatest value comes from a sparse table, so neither costs more for a longer run.
 */
public final class RunStencil implements Stencil {
    private final CanvasLayout layout;
    private final IndexedLine[] lines;
    private final List<CanvasLayout.Source> sources;
    private final double[] counts = new double[GridPatch.MAX_CELLS];
    private final long[] unmatched;
    private final int rows;
    private int maxTerms;
    private int longestRun;
    private final int mostPartners;
    private Optional<ByteRuns> inBytes = Optional.empty();
    private int byteLanes;

    /** Empty if it would be too large. */
    public static Optional<Stencil> of(RectilinearGrid partner, long[] cells, List<StencilLine> lines) {
        return lines.size() > StencilLine.MAX_LINES
                ? Optional.empty()
                : CanvasLayout.around(lines).map(layout -> new RunStencil(partner, cells, lines, layout));
    }

    private RunStencil(RectilinearGrid partner, long[] cells, List<StencilLine> found, CanvasLayout layout) {
        this.layout = layout;
        rows = RowBitmaps.rowsWithCells(cells);
        unmatched = cells.clone();
        lines = new IndexedLine[found.size()];
        Arrays.setAll(
                lines, i -> new IndexedLine(found.get(i), cells[found.get(i).row()], layout));
        Arrays.sort(lines, Comparator.comparingInt(line -> line.row));
        BitSet partners = new BitSet(layout.size());
        int[] terms = new int[GridPatch.ROWS];
        maxTerms = layout.widest();
        for (IndexedLine line : lines) {
            line.mark(partners);
            int longest = count(line);
            terms[line.row] += longest;
            longestRun = Math.max(longestRun, longest);
            maxTerms = Math.max(maxTerms, terms[line.row]);
        }
        mostPartners = Ints.max(terms);
        sources = layout.sourcesOf(partners, partner);
    }

    /** No cell has more. */
    int mostPartners() {
        return mostPartners;
    }

    /** Its runs for vectors of so many bytes, which are worked out when they are first asked for. */
    Optional<ByteRuns> inBytes(int lanes) {
        if (lanes != byteLanes) {
            inBytes = ByteRuns.of(lines, lanes);
            byteLanes = lanes;
        }
        return inBytes;
    }

    /** Returns the length of the line's longest run. */
    private int count(IndexedLine line) {
        int longest = 0;
        long matched = 0;
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            int length = line.to[column] - line.from[column];
            counts[line.row * GridPatch.COLUMNS + column] += length;
            longest = Math.max(longest, length);
            matched |= (long) (-length >>> 31) << column;
        }
        unmatched[line.row] &= ~matched;
        return longest;
    }

    @Override
    public CanvasLayout layout() {
        return layout;
    }

    @Override
    public List<CanvasLayout.Source> sources() {
        return sources;
    }

    @Override
    public double[] counts() {
        return counts;
    }

    @Override
    public long[] unmatched() {
        return unmatched;
    }

    @Override
    public int rows() {
        return rows;
    }

    @Override
    public int maxTerms() {
        return maxTerms;
    }

    @Override
    public int rowsReaching(boolean[] marked) {
        int reaching = 0;
        for (IndexedLine line : lines) {
            reaching |= (marked[line.canvasRow] ? 1 : 0) << line.row;
        }
        return reaching;
    }

    @Override
    public void sum(double[] terms, boolean[] marked, int rows, double[] prefixSums, double[] out) {
        for (int row = 0; row < layout.rows(); row++) {
            double sum = 0;
            for (int index = layout.start(row), end = marked[row] ? layout.start(row + 1) : 0; index < end; index++) {
                prefixSums[index] = sum;
                sum += terms[index];
            }
        }
        PlacedValues.fill(out, rows, 0);
        StencilLoops loops = StencilLoops.best();
        for (IndexedLine line : lines) {
            if (marked[line.canvasRow]) {
                loops.addRuns(prefixSums, line, out);
            }
        }
    }

    /** The table is built in place: each term becomes the greatest of a span, and two spans cover any run of up to twice that. */
    @Override
    public void greatest(double[] terms, int rows, double[] scratch, double[] out) {
        PlacedValues.fill(out, rows, Double.NEGATIVE_INFINITY);
        for (int span = 1; span == 1 || span < longestRun; span *= 2) {
            for (int index = layout.start(0), end = span == 1 ? 0 : layout.start(layout.rows()) - span / 2;
                    index < end;
                    index++) {
                terms[index] = Math.max(terms[index], terms[index + span / 2]);
            }
            for (IndexedLine line : lines) {
                if ((rows & 1 << line.row) != 0) {
                    cover(terms, span, line.from, line.to, out, line.row * GridPatch.COLUMNS);
                }
            }
        }
    }

    private static void cover(double[] spans, int span, int[] from, int[] to, double[] out, int at) {
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            if (to[column] - from[column] >= span) {
                out[at + column] = Math.max(out[at + column], Math.max(spans[from[column]], spans[to[column] - span]));
            }
        }
    }

    @Override
    public void copy(double[] terms, int rows, double[] out) {
        for (IndexedLine line : lines) {
            for (int column = 0; (rows & 1 << line.row) != 0 && column < GridPatch.COLUMNS; column++) {
                if (line.from[column] < line.to[column]) {
                    out[line.row * GridPatch.COLUMNS + column] = terms[line.from[column]];
                }
            }
        }
    }

    @Override
    public void forEachRun(int row, RunConsumer action) {
        for (IndexedLine line : lines) {
            for (int column = 0; line.row == row && column < GridPatch.COLUMNS; column++) {
                action.accept(row * GridPatch.COLUMNS + column, line.from[column], line.to[column]);
            }
        }
    }

    @Override
    public long bytesHeld() {
        return layout.bytesHeld()
                + (long) CanvasLayout.Source.BYTES * sources.size()
                + (long) IndexedLine.BYTES * lines.length
                + (long) Double.BYTES * counts.length;
    }
}
