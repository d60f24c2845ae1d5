package org.trixel.synthetic;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.mesh.Box;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.FloatArrayPool;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/** A synthetic dataset on a global grid, with a step for each hour. A {@link SyntheticField} gives its values. */
public final class GridProduct implements SyntheticProduct {
    /** Enough for a cutout's cells to have the extents that they have in the whole grid. */
    private static final int MARGIN_CELLS = 2;

    private final Dataset dataset;
    private final GlobalGrid grid;
    private final TimeRange times;
    private final Supplier<SyntheticField> field;

    GridProduct(
            String name,
            Variable variable,
            Halo halo,
            GlobalGrid grid,
            TimeRange times,
            Supplier<SyntheticField> field) {
        Schema schema = new Schema(grid.geometry(), Schema.Timing.INSTANTS, Calendar.STANDARD, List.of(variable));
        this.dataset = new Dataset(name, schema, halo, Map.of());
        this.grid = grid;
        this.times = times;
        this.field = Suppliers.memoize(field::get);
    }

    @Override
    public Dataset dataset() {
        return dataset;
    }

    @Override
    public TimeRange times() {
        return times;
    }

    public GlobalGrid grid() {
        return grid;
    }

    @Override
    public double cellsAnHour() {
        return (double) grid.rows() * grid.columns();
    }

    public long cellsIn(TimeRange hours, Box region) {
        return steps(hours.intersection(times)).length * grid.cellsIn(region);
    }

    /** One whole step, by row and column, as it is before any scale and offset. */
    public float[] valuesAt(long time) {
        return fill(new float[grid.rows() * grid.columns()], field.get(), time, 0, new RowRange(0, grid.columns()));
    }

    @Override
    public List<CellSource> files(TimeRange hours) {
        return List.of(new Steps(field.get(), steps(hours)));
    }

    @Override
    public Cutout cutout(TimeRange hours, Box region) {
        checkState(field.get().packing().equals(Packing.NONE), "A cutout has no scale or offset");
        long[] steps = steps(hours.intersection(times));
        int firstRow = Math.max(0, grid.rowNear(region.south()) - MARGIN_CELLS);
        int rows = Math.min(grid.rows(), grid.rowNear(region.north()) + MARGIN_CELLS + 1) - firstRow;
        int firstColumn = Math.floorMod(grid.columnNear(region.west()) - MARGIN_CELLS, grid.columns());
        int columns = Math.min(grid.columns(), region.width() / grid.step() + 2 * MARGIN_CELLS + 2);
        float[] values = new float[steps.length * rows * columns];
        for (int step = 0; step < steps.length; step++) {
            float[] block = fill(
                    new float[rows * columns], field.get(), steps[step], firstRow, new RowRange(firstColumn, columns));
            System.arraycopy(block, 0, values, step * block.length, block.length);
        }
        return new Cutout(
                name(),
                variable(),
                false,
                steps,
                IntStream.range(firstRow, firstRow + rows).map(grid::latitude).toArray(),
                IntStream.range(firstColumn, firstColumn + columns)
                        .map(grid::longitude)
                        .toArray(),
                values);
    }

    private static long[] steps(TimeRange hours) {
        return LongStream.iterate(hours.start(), time -> time < hours.end(), time -> time + Calendar.HOUR_MILLIS)
                .toArray();
    }

    private static float[] fill(float[] block, SyntheticField field, long time, int firstRow, RowRange range) {
        int columns = range.values().length;
        for (int row = 0; row < block.length / columns; row++) {
            field.fill(range, (int) (time / Calendar.HOUR_MILLIS), firstRow + row);
            System.arraycopy(range.values(), 0, block, row * columns, columns);
        }
        return block;
    }

    private final class Steps implements CellSource {
        private final SyntheticField made;
        private final long[] steps;
        private FloatArrayPool spares = new FloatArrayPool();

        Steps(SyntheticField made, long[] steps) {
            this.made = made;
            this.steps = steps;
        }

        @Override
        public String name() {
            return dataset.name();
        }

        @Override
        public Schema schema() {
            return dataset.schema();
        }

        @Override
        public List<IngestUnit> units() {
            return Arrays.stream(steps)
                    .<IngestUnit>mapToObj(IngestUnit.Step::at)
                    .toList();
        }

        @Override
        public int rows() {
            return grid.rows();
        }

        @Override
        public int columns() {
            return grid.columns();
        }

        @Override
        public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
            float[] block = spares.obtain(rowCount * grid.columns());
            fill(block, made, steps[unit], firstRow, new RowRange(0, grid.columns()));
            return new LayerValues.Floats(block, made.packing());
        }

        @Override
        public void recycle(LayerValues values) {
            spares.recycle(values);
        }

        @Override
        public int chunkRows(int layer) {
            return 1;
        }

        @Override
        public CellPositions positions(int firstRow, int rowCount) {
            throw new IllegalStateException("A rectilinear grid has axes instead of positions");
        }

        @Override
        public void close() {
            // A loader holds the sources of all its days.
            spares = new FloatArrayPool();
        }
    }
}
