package org.trixel.compute.series;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.state.Carry;
import org.trixel.compute.state.CarryExchange;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.mesh.Trixel;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/**
 * The running values of the tile that a {@link SeriesScanner} has in hand. They are kept and carried by footprint, so no
 * cell is looked up on its own. Not thread-safe.
 */
final class RunningPatches {
    private static final long[] NO_CELLS = new long[GridPatch.ROWS];
    private static final int BYTES_PER_ARRAY = 24;

    /**
     * @param own the cells that the tile has in the chunk; none if the values are an earlier tile's
     * @param columns for each running value at each visit, by cell
     */
    private record Values(PatchFootprint footprint, long[] own, double[][] columns) {
        boolean isOwn() {
            return !RowBitmaps.isEmpty(own);
        }
    }

    private final CarryExchange carries;
    private final int columns;

    /** By their rectangle, oldest first. A split changes the footprints, and a later one then replaces parts of others. */
    private final Map<Long, List<Values>> byCorner = new HashMap<>();

    private long ownCells;
    private long bytesHeld;

    RunningPatches(CarryExchange carries, int columns) {
        this.carries = carries;
        this.columns = columns;
    }

    /** As {@link CarryExchange#enter}. */
    int enter(Trixel trixel) {
        return carries.enter(trixel, in -> {
            for (int left = in.readLength(); left > 0; left--) {
                read(in);
            }
        });
    }

    private void read(WireReader in) {
        int firstRow = Math.toIntExact(in.readUnsigned());
        int firstColumn = Math.toIntExact(in.readUnsigned());
        PatchFootprint footprint = new PatchFootprint(
                firstRow, firstColumn, in.readColumn(GridPatch.ROWS).clone());
        Values values = allocate(footprint, NO_CELLS);
        for (double[] column : values.columns) {
            long[] bits = in.readColumn(column.length);
            for (int cell = 0; cell < column.length; cell++) {
                column[cell] = Double.longBitsToDouble(bits[cell]);
            }
        }
        inRectangleOf(footprint).add(values);
    }

    private Values allocate(PatchFootprint footprint, long[] own) {
        int cells = footprint.cellCount();
        ownCells += RowBitmaps.count(own);
        if (ownCells > Carry.maxCells(columns)) {
            throw Carry.tooLarge();
        }
        // Its own are also written out, and then copied.
        bytesHeld += columns * (BYTES_PER_ARRAY + Double.BYTES * (cells + 2L * RowBitmaps.count(own)));
        MemoryAccount.current().raiseTo(MemoryUse.RUNNING, bytesHeld);
        return new Values(footprint, own, new double[columns][cells]);
    }

    private List<Values> inRectangleOf(PatchFootprint footprint) {
        return byCorner.computeIfAbsent(
                (long) footprint.firstRow() * Integer.MAX_VALUE + footprint.firstColumn(), _ -> new ArrayList<>());
    }

    /**
     * For each running value at each visit, an array by cell, which the caller advances.
     *
     * @param inChunk these cells must have values already, unless they are about to be started
     */
    double[][] valuesOf(PatchFootprint footprint, long[] inChunk, boolean isStarting) {
        List<Values> earlier = inRectangleOf(footprint);
        if (!earlier.isEmpty()
                && earlier.getLast().isOwn()
                && earlier.getLast().footprint.equals(footprint)) {
            return earlier.getLast().columns;
        }
        Values values = allocate(footprint, inChunk);
        long[] lacking = (isStarting ? NO_CELLS : inChunk).clone();
        for (Values each : earlier) {
            RowBitmaps.subtract(lacking, each.footprint.rows(), NO_CELLS, lacking, 0);
            for (int column = 0; column < columns; column++) {
                CellRuns.copy(each.columns[column], each.footprint.rows(), values.columns[column], footprint.rows());
            }
        }
        checkState(
                RowBitmaps.isEmpty(lacking),
                "No running values have reached some cells from row %s",
                footprint.firstRow());
        earlier.removeIf(each -> each.footprint.equals(footprint));
        earlier.add(values);
        return values.columns;
    }

    /** As {@link CarryExchange#leave}. */
    void leave(Trixel trixel, int period) {
        List<Values> own = new ArrayList<>();
        byCorner.values().forEach(own::addAll);
        own.removeIf(each -> !each.isOwn());
        carries.leave(trixel, period, out -> {
            out.writeUnsigned(own.size());
            own.forEach(each -> write(each, out));
        });
        byCorner.clear();
        ownCells = 0;
        bytesHeld = 0;
    }

    private static void write(Values values, WireWriter out) {
        out.writeUnsigned(values.footprint.firstRow());
        out.writeUnsigned(values.footprint.firstColumn());
        System.arraycopy(values.own, 0, out.column(GridPatch.ROWS), 0, GridPatch.ROWS);
        out.writeColumn(GridPatch.ROWS);
        double[] own = new double[RowBitmaps.count(values.own)];
        for (double[] column : values.columns) {
            CellRuns.copy(column, values.footprint.rows(), own, values.own);
            long[] bits = out.column(own.length);
            for (int cell = 0; cell < own.length; cell++) {
                bits[cell] = Double.doubleToRawLongBits(own[cell]);
            }
            out.writeColumn(own.length);
        }
    }
}
