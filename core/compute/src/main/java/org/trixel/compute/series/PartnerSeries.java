package org.trixel.compute.series;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerColumns;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.cell.PartnerRows;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.cell.RowMap;
import org.trixel.job.expression.Expression;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.codec.value.FrameReader;

/**
 * The partners of one footprint's cells in a join by {@code cell}. It keeps the values that were last gathered, since a
 * monthly normal or a mask serves many steps, and several tiles.
 */
final class PartnerSeries {
    /** Without the values. */
    static final long BYTES = 4096;

    private record Gathered(long time, int layer, double[] byCell) {}

    /** Of those that are counted. */
    final int cellsOutside;

    private final long[] cells;
    private final long[] inChunk;
    private final int cellCount;
    private final RowMap map;
    private final Map<Expression.Value, Gathered> latest = new HashMap<>();

    PartnerSeries(Join join, RectilinearGrid driver, PatchFootprint footprint, GroupMatrix matrix) {
        cells = footprint.rows();
        cellCount = footprint.cellCount();
        inChunk = matrix.inChunk();
        map = new RowMap(
                PartnerRows.of(join, footprint.latitudesIn(driver)),
                PartnerColumns.of(join, footprint.longitudesIn(driver)),
                inChunk);
        cellsOutside = map.countOutside(matrix.counted());
    }

    /**
     * By cell. Those of cells outside the chunk are undefined.
     *
     * @param numbers scratch space
     */
    double[] valuesOf(Expression.Value value, PartnerGrid partner, int step, int layer, float[] numbers) {
        Gathered known = latest.get(value);
        if (known == null || known.time != partner.timeOf(step) || known.layer != layer) {
            double[] byCell = known == null ? new double[cellCount + DecodedLayer.SLACK] : known.byCell;
            // An aligned join has one block open at a time, so it serves only one value.
            boolean isAlone = latest.size() == (known == null ? 0 : 1);
            if (!isAlone || !tryToDecode(map.alignedFrame(partner, step, layer), numbers, byCell)) {
                map.gather(partner, step, layer, inChunk, byCell, 0);
                CellRuns.copy(byCell, inChunk, byCell, cells);
            }
            known = new Gathered(partner.timeOf(step), layer, byCell);
            latest.put(value, known);
        }
        return known.byCell;
    }

    /** A partner on the driver's grid mostly has a patch of the same cells. */
    private boolean tryToDecode(@Nullable FrameReader frame, float[] numbers, double[] byCell) {
        if (frame == null || !frame.givesFloats()) {
            return false;
        }
        long[] nonZero = frame.nonZero();
        for (int row = 0; row < cells.length; row++) {
            if ((nonZero[row] & ~cells[row]) != 0) {
                return false;
            }
        }
        frame.floats(numbers, 0);
        DecodedLayer.spread(numbers, frame.packingOrNone(), cells, nonZero, frame.missing(), byCell);
        return true;
    }
}
