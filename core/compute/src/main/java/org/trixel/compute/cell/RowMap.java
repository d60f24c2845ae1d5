package org.trixel.compute.cell;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.piece.GridPatch;
import org.trixel.piece.codec.bitmap.CellMask;

/**
 * The {@code cell} match between two rectilinear grids, 64 cells at a time, for {@code GridScanner}. Rows map to rows
 * and columns to columns, so a row bitmap of the partner becomes one of the driver in a few instructions for each
 * {@link CellLink}. One map covers one driving rectangle, at every step.
 */
public final class RowMap {
    static final int OUTSIDE = -1;

    private static final long[] ALL_CELLS = CellMask.first(CellMask.MAX_CELLS).words();
    private static final long[] NO_CELLS = new long[GridPatch.ROWS];
    private static final double[] UNMATCHED =
            DoubleStream.generate(() -> Double.NaN).limit(GridPatch.MAX_CELLS).toArray();

    private final PartnerRows rows;
    private final PartnerColumns columns;
    private final long[] driving;
    private final CellLink[] links;

    /** @param driving the row bitmap of all the cells that it will be asked about */
    public RowMap(PartnerRows rows, PartnerColumns columns, long[] driving) {
        this.rows = rows;
        this.columns = columns;
        this.driving = driving;
        List<CellLink> found = new ArrayList<>();
        for (ColumnSegment segment : columns.segments()) {
            link(segment, found);
        }
        links = found.toArray(new CellLink[0]);
    }

    private void link(ColumnSegment segment, List<CellLink> found) {
        int[] firstBlocks = rows.firstBlocks();
        for (int first = 0; first < GridPatch.ROWS; first++) {
            if ((driving[first] & segment.columns()) != 0) {
                int last = first;
                for (int row = first; row < GridPatch.ROWS && firstBlocks[row] == firstBlocks[first]; row++) {
                    last = (driving[row] & segment.columns()) != 0 ? row : last;
                }
                boolean isOutside = firstBlocks[first] == OUTSIDE || segment.blockColumn() == OUTSIDE;
                int block = isOutside ? OUTSIDE : firstBlocks[first] + segment.blockColumn();
                found.add(CellLink.of(segment, rows, block, first, last + 1));
                first = last;
            }
        }
    }

    /** How many rows of the partner's blocks the rectangle meets. */
    public int blocksDown() {
        return rows.blockCount();
    }

    public int blocksAcross() {
        return columns.segments().size();
    }

    /** How many cells of a row bitmap lie outside the partner's grid. */
    public int countOutside(long[] cells) {
        int count = 0;
        for (CellLink link : links) {
            count += link.isOutside() ? link.count(cells) : 0;
        }
        return count;
    }

    /**
     * Writes a row bitmap for each driving step from one on: the cells whose partners pass a test. Only the bits of the
     * cells that are asked about mean anything.
     *
     * @param steps the partner's, for each driving step
     */
    public void findPassing(
            PartnerGrid partner, int[] steps, int from, LayerCondition test, long[] asked, long[] bitmaps) {
        long[][] passed = new long[steps.length][];
        long[] unmatched = test.holdsForMissing() ? ALL_CELLS : NO_CELLS;
        for (CellLink link : links) {
            if (link.hasAny(asked)) {
                Arrays.fill(passed, unmatched);
                if (!link.isOutside()) {
                    test(link, partner, partner.tested(link.block(), test), steps, from, passed);
                }
                LinkLoops.best().carry(link, passed, from, bitmaps);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // The very same bitmap need not be checked again.
    private void test(
            CellLink link, PartnerGrid partner, PartnerGrid.TestedBlock block, int[] steps, int from, long[][] passed) {
        long[] enough = null;
        for (int i = from; i < steps.length; i++) {
            if (steps[i] != PartnerGrid.NO_STEP) {
                if (block.present(steps[i]) != enough) {
                    enough = checkCovered(link, block.present(steps[i]), partner);
                }
                passed[i] = block.passed(steps[i]);
            }
        }
    }

    private long[] checkCovered(CellLink link, long[] present, PartnerGrid partner) {
        for (int row = link.firstRow(); row < link.endRow(); row++) {
            if ((link.segment().expand(~present[rows.inBlock(row)]) & driving[row]) != 0) {
                throw partner.haloIsIncomplete();
            }
        }
        return present;
    }

    /** Writes the partners' values for the cells of a row bitmap, in order and from index {@code at} on. */
    public void gather(PartnerGrid partner, int step, int layer, long[] cells, double[] values, int at) {
        for (CellLink link : links) {
            if (link.hasAny(cells)) {
                boolean isMatched = !link.isOutside() && step != PartnerGrid.NO_STEP;
                double[] block =
                        isMatched ? partner.pick(link.block(), step, layer, link.partnersOf(cells)) : UNMATCHED;
                gather(link, block, cells, values, at);
            }
        }
    }

    /** As {@link #gather}, on vectors. Returns false unless the partner has floats, in columns that are no narrower. */
    public boolean stretch(PartnerGrid partner, int step, int layer, long[] cells, PartnerUpsampler partnerUpsampler) {
        for (CellLink link : links) {
            if (link.segment().moves() == null) {
                return false;
            }
        }
        partnerUpsampler.begin(rows, columns, cells);
        for (CellLink link : links) {
            if (!partnerUpsampler.add(link, partner, step, layer)) {
                return false;
            }
        }
        partnerUpsampler.end(rows);
        return true;
    }

    private void gather(CellLink link, double[] block, long[] cells, double[] values, int rowStart) {
        long linked = link.segment().columns();
        long before = Long.lowestOneBit(linked) - 1;
        for (int row = 0; row < link.firstRow(); row++) {
            rowStart += Long.bitCount(cells[row]);
        }
        int[] columnOf = columns.inBlock();
        for (int row = link.firstRow(); row < link.endRow(); rowStart += Long.bitCount(cells[row++])) {
            int at = rowStart + Long.bitCount(cells[row] & before);
            int start = rows.inBlock(row) * GridPatch.COLUMNS;
            for (long asked = cells[row] & linked; asked != 0; asked &= asked - 1) {
                values[at++] = block[start + columnOf[Long.numberOfTrailingZeros(asked)]];
            }
        }
    }
}
