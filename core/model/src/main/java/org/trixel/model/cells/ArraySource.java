package org.trixel.model.cells;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;

/**
 * Cells that are already in memory.
 *
 * @param values for each unit, for each layer, all cells row by row
 * @param allPositions of all cells row by row; null for a rectilinear grid
 */
public record ArraySource(
        String name,
        Schema schema,
        List<IngestUnit> units,
        int rows,
        int columns,
        List<List<LayerValues>> values,
        @Nullable CellPositions allPositions)
        implements CellSource {

    /** Steps of a schema's {@link RectilinearGrid}. */
    public static ArraySource ofGrid(Schema schema, List<? extends IngestUnit> steps, List<List<LayerValues>> values) {
        RectilinearGrid grid = (RectilinearGrid) schema.geometry();
        return new ArraySource("memory", schema, List.copyOf(steps), grid.rows(), grid.columns(), values, null);
    }

    /** Steps of a curvilinear grid, or the one granule of a swath, as a single column of cells. */
    public static ArraySource ofPoints(
            Schema schema, List<? extends IngestUnit> units, CellPositions positions, List<List<LayerValues>> values) {
        return new ArraySource(
                "memory", schema, List.copyOf(units), positions.latitudes().length, 1, values, positions);
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        LayerValues all = values.get(unit).get(layer);
        if (rowCount == rows) {
            return all;
        }
        int from = firstRow * columns;
        int to = from + rowCount * columns;
        return switch (all) {
            case LayerValues.Floats floats ->
                new LayerValues.Floats(Arrays.copyOfRange(floats.stored(), from, to), all.packing());
            case LayerValues.Doubles doubles ->
                new LayerValues.Doubles(Arrays.copyOfRange(doubles.stored(), from, to), all.packing());
        };
    }

    @Override
    public int chunkRows(int layer) {
        return 1;
    }

    @Override
    public CellPositions positions(int firstRow, int rowCount) {
        CellPositions all = Objects.requireNonNull(allPositions, "A rectilinear grid has axes instead of positions");
        int from = firstRow * columns;
        int to = from + rowCount * columns;
        return new CellPositions(
                Arrays.copyOfRange(all.latitudes(), from, to),
                Arrays.copyOfRange(all.longitudes(), from, to),
                all.times().length == 0 ? all.times() : Arrays.copyOfRange(all.times(), from, to));
    }

    @Override
    public void close() {}
}
