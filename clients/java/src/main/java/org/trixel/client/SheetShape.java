package org.trixel.client;

import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.CellSink;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;

/**
 * The rows and columns of an exported file, and where each stored cell goes in them.
 *
 * @param cells how many it has at each step
 * @param placeOf from the row-major index of a cell in its dataset's grid or its granule. The cell must be in the window.
 */
record SheetShape(CellSink.Layout layout, long cells, LongUnaryOperator placeOf) {
    private static final int[] NO_AXIS = {};

    /** The rows and columns whose centres lie in a region, eastward from its west edge unless it has them all. */
    static SheetShape of(List<IngestUnit> steps, RectilinearGrid grid, Box region) {
        int[] rows = IntStream.range(0, grid.rows())
                .filter(row -> region.containsLatitude(grid.latitude(row)))
                .toArray();
        int[] picked = IntStream.range(0, grid.columns())
                .filter(column -> region.containsLongitude(grid.longitude(column)))
                .toArray();
        int west = picked.length == grid.columns() ? grid.longitude(0) : region.west();
        IntUnaryOperator rising = column -> west + Microdegrees.eastward(west, grid.longitude(column));
        int[] longitudes = IntStream.of(picked).map(rising).sorted().toArray();
        int[] places = IntStream.range(0, grid.columns())
                .map(rising)
                .map(longitude -> Arrays.binarySearch(longitudes, longitude))
                .toArray();
        return new SheetShape(
                new CellSink.Layout(
                        steps,
                        rows.length,
                        picked.length,
                        IntStream.of(rows).map(grid::latitude).toArray(),
                        longitudes),
                (long) rows.length * picked.length,
                index -> (index / places.length - rows[0]) * picked.length + places[(int) (index % places.length)]);
    }

    /** The smallest rectangle of the grid that holds some cells. */
    static SheetShape of(List<IngestUnit> steps, Geometry.CurvilinearGrid grid, CellRanks cells) {
        LongSummaryStatistics rows =
                cells.indexes().map(index -> index / grid.columns()).summaryStatistics();
        LongSummaryStatistics columns =
                cells.indexes().map(index -> index % grid.columns()).summaryStatistics();
        int width = (int) (columns.getMax() - columns.getMin() + 1);
        return new SheetShape(
                new CellSink.Layout(steps, (int) (rows.getMax() - rows.getMin() + 1), width, NO_AXIS, NO_AXIS),
                cells.complete(),
                index -> (index / grid.columns() - rows.getMin()) * width + index % grid.columns() - columns.getMin());
    }

    /** With its dropped rows and columns too, which belong to the grid's identity. */
    static SheetShape ofWhole(List<IngestUnit> steps, Geometry.CurvilinearGrid grid, CellRanks cells) {
        return new SheetShape(
                new CellSink.Layout(steps, grid.rows(), grid.columns(), NO_AXIS, NO_AXIS),
                cells.complete(),
                index -> index);
    }

    /** A granule's shape is not stored, but the order of its cells is, and that breaks ties between partners. */
    static SheetShape ofGranule(List<IngestUnit> granule, CellRanks cells, CellWindow window, TimeRange times) {
        long count = cells.complete();
        if (count > Integer.MAX_VALUE) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A granule has %,d cells, which NetCDF-3 cannot hold. Narrow --time or --region.",
                    count);
        }
        return new SheetShape(
                new CellSink.Layout(granule, (int) count, 1, NO_AXIS, NO_AXIS, window, window.during(times)),
                count,
                cells::rankOf);
    }
}
