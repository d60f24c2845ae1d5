package org.trixel.compute.series;

import java.util.HashMap;
import java.util.Map;
import org.trixel.compute.cell.PartnerColumns;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.cell.PartnerRows;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.cell.RowMap;
import org.trixel.job.expression.Expression;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.RectilinearGrid;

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

    /** By cell. Those of cells outside the chunk are undefined. */
    double[] valuesOf(Expression.Value value, PartnerGrid partner, int step, int layer) {
        Gathered known = latest.get(value);
        if (known == null || known.time != partner.timeOf(step) || known.layer != layer) {
            known = new Gathered(partner.timeOf(step), layer, known == null ? new double[cellCount] : known.byCell);
            map.gather(partner, step, layer, inChunk, known.byCell, 0);
            CellRuns.copy(known.byCell, inChunk, known.byCell, cells);
            latest.put(value, known);
        }
        return known.byCell;
    }
}
