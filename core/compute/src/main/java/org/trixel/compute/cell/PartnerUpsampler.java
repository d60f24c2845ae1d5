package org.trixel.compute.cell;

import java.util.Arrays;
import org.trixel.compute.dense.StretchedFloats;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;

/**
 * Nearest-neighbour upsampling of a partner grid to the driver's: fills {@link StretchedFloats} from the partner's
 * patches, one {@link CellLink} at a time. {@link RowMap#stretch} drives it. It holds scratch arrays, so it serves one
 * thread.
 */
public final class PartnerUpsampler implements PartnerGrid.Taker {
    private final StretchedFloats floats = new StretchedFloats();
    /** By leader, the columns that any of its rows wants, and those of the link in hand that no patch has had yet. */
    private final long[] wanted = new long[GridPatch.ROWS];

    private final long[] open = new long[GridPatch.ROWS];
    private final long[] found = new long[GridPatch.ROWS];
    private int openLeaders;
    private int foundLeaders;

    @SuppressWarnings("NullAway.Init") // Set by add().
    private CellLink link;

    @SuppressWarnings("NullAway.Init") // Set by begin().
    private int[] sourceColumns;

    public StretchedFloats floats() {
        return floats;
    }

    void begin(PartnerRows rows, PartnerColumns columns, long[] cells) {
        floats.clear();
        sourceColumns = columns.inBlock();
        Arrays.fill(wanted, 0);
        for (int row = 0; row < GridPatch.ROWS; row++) {
            wanted[rows.leaders()[row]] |= cells[row];
        }
    }

    /** Returns false if the partner's values cannot be had this way. */
    boolean add(CellLink link, PartnerGrid partner, int step, int layer) {
        this.link = link;
        boolean isMatched = !link.isOutside() && step != PartnerGrid.NO_STEP;
        int leaders = 0;
        for (int row = link.rows().leaders()[link.firstRow()]; row < link.endRow(); row++) {
            open[row] = wanted[row] & link.segment().columns();
            leaders |= (int) ((open[row] | -open[row]) >>> 63) << row;
        }
        for (int left = isMatched ? 0 : leaders; left != 0; left &= left - 1) {
            floats.addMissing(Integer.numberOfTrailingZeros(left), open[Integer.numberOfTrailingZeros(left)]);
        }
        openLeaders = leaders;
        return !isMatched || partner.offer(link.block(), step, layer, this);
    }

    @Override
    public boolean wantsMore() {
        return openLeaders != 0;
    }

    @Override
    public boolean wantsAnyOf(long[] cells) {
        foundLeaders = 0;
        for (int left = openLeaders; left != 0; left &= left - 1) {
            int row = Integer.numberOfTrailingZeros(left);
            found[row] = open[row] & link.segment().expand(cells[link.rows().inBlock(row)]);
            open[row] ^= found[row];
            foundLeaders |= found[row] == 0 ? 0 : 1 << row;
            openLeaders ^= open[row] == 0 ? 1 << row : 0;
        }
        return foundLeaders != 0;
    }

    @Override
    public boolean take(Layer layer, int step) {
        ColumnSegment segment = link.segment();
        boolean isFull = layer.hasOnlyNonZeros(step);
        long[] nonZero = layer.nonZero(step);
        long[] missing = layer.missing(step);
        for (int left = foundLeaders; left != 0; left &= left - 1) {
            int row = Integer.numberOfTrailingZeros(left);
            int source = link.rows().inBlock(row);
            floats.want(row, isFull ? found[row] : found[row] & segment.expand(nonZero[source]), source);
            if (!isFull) {
                floats.addMissing(row, found[row] & segment.expand(missing[source]));
            }
        }
        return floats.take(layer, step, sourceColumns, segment.columns());
    }

    void end(PartnerRows rows) {
        for (int row = 0; row < GridPatch.ROWS; row++) {
            floats.follow(row, rows.leaders()[row]);
        }
    }
}
