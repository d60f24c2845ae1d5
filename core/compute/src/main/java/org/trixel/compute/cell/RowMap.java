package org.trixel.compute.cell;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.piece.GridPatch;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.value.FrameReader;

/**
 * The {@code cell} match between two rectilinear grids, 64 cells at a time, for {@code GridScanner}. Rows map to rows
 * and columns to columns, so a row bitmap of the partner becomes one of the driver in a few instructions for each
 * {@link CellLink}. One map covers one driving rectangle, at every step.
 */
public final class RowMap {
    static final int OUTSIDE = -1;

    private static final long[] ALL_CELLS = CellMask.first(CellMask.MAX_CELLS).words();
    private static final int[] NO_STEPS = IntStream.generate(() -> PartnerGrid.NO_STEP)
            .limit(GridPatch.MAX_STEPS)
            .toArray();
    private static final double[] UNMATCHED =
            DoubleStream.generate(() -> Double.NaN).limit(GridPatch.MAX_CELLS).toArray();

    private final PartnerRows rows;
    private final PartnerColumns columns;
    private final long[] driving;
    private final CellLink[] links;
    private final boolean isAligned;
    /** By link, the row bitmap of the partners of all its cells. */
    private final long[] @Nullable [] partners;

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
        partners = new long[links.length][];
        isAligned = links.length == 1 && links[0].keepsPlaces();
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
                found.add(new CellLink(segment, rows, block, first, last + 1));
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
     * Writes a row bitmap for each of a range of driving steps: those of the cells asked about whose partners pass a test.
     *
     * @param steps the partner's, for each driving step
     */
    public void findPassing(
            PartnerGrid partner, int[] steps, int from, int to, LayerCondition test, long[] asked, long[] bitmaps) {
        Arrays.fill(bitmaps, from * GridPatch.ROWS, to * GridPatch.ROWS, 0);
        for (int i = 0; i < links.length; i++) {
            CellLink link = links[i];
            if (!link.hasAny(asked)) {
                continue;
            }
            if (!link.isOutside()) {
                long[] passed = partner.tested(link.block(), test).passed(steps, from, to, partnersOf(i));
                CarryLoops.KERNELS.best().carry(link, passed, steps, from, to, asked, bitmaps);
            } else if (test.holdsForMissing()) {
                link.carry(ALL_CELLS, NO_STEPS, from, to, asked, bitmaps);
            }
        }
    }

    private long[] partnersOf(int link) {
        if (partners[link] == null) {
            partners[link] = links[link].partnersOf(driving);
        }
        return partners[link];
    }

    /** The partner's frame, if it holds the partners of all the cells, each at that cell's own place. Otherwise null. */
    public @Nullable FrameReader alignedFrame(PartnerGrid partner, int step, int layer) {
        return isAligned && step != PartnerGrid.NO_STEP
                ? partner.frameWith(driving, links[0].block(), step, layer)
                : null;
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
            if (link.segment().skips()) {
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
