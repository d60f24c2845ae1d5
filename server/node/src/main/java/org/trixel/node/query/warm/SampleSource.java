package org.trixel.node.query.warm;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;

/** Made-up cells of one variable, {@code v}: a bucket and a little more of a grid round the pole, or a granule below it. */
record SampleSource(String name, Schema schema, List<IngestUnit> units, int rows, int columns, Field field)
        implements CellSource {
    private static final int STEPS = 110;
    private static final int SOUTH = 72_000_000;
    private static final int GRANULE_SIDE = 15_000_000;

    /** The kinds of values that are stored, and so scanned, in different ways. */
    enum Field {
        SPARSE,
        SPARSE_HUNDREDTHS,
        CLASSES,
        DENSE,
        PACKED,
        STEPPED;

        /** @param weather varies smoothly from -2 to 2 */
        float valueFor(double weather, double noise) {
            double wet = Math.max(0, weather + noise / 2 - 1.2);
            return (float)
                    switch (this) {
                        case SPARSE -> weather < -1.7 ? Double.NaN : 80 * wet * wet;
                        case SPARSE_HUNDREDTHS -> Math.round(2000 * wet) / 100.0;
                        case CLASSES -> Math.clamp(Math.round(1.2 + 1.5 * weather + noise / 3), 0, 3);
                        case DENSE -> 275 + 15 * weather + noise;
                        case PACKED -> Math.round(8000 * weather + 500 * noise);
                        case STEPPED -> Math.round(64 * (275 + 15 * weather + noise)) / 64.0;
                    };
        }
    }

    /** @param inset from the grid's south-western corner to its first centre, in microdegrees, as is the step */
    static SampleSource grid(String name, Field field, int step, int inset) {
        int[] latitudes = IntStream.iterate(SOUTH + inset, each -> each <= 90_000_000, each -> each + step)
                .toArray();
        int[] longitudes = IntStream.iterate(inset - 180_000_000, each -> each < 180_000_000, each -> each + step)
                .toArray();
        List<IngestUnit> steps = IntStream.range(0, STEPS)
                .<IngestUnit>mapToObj(hour -> IngestUnit.Step.at(hour * Calendar.HOUR_MILLIS))
                .toList();
        return new SampleSource(
                name,
                schemaOf(new RectilinearGrid(latitudes, longitudes)),
                steps,
                latitudes.length,
                longitudes.length,
                field);
    }

    static SampleSource granule(String name, int side) {
        return new SampleSource(
                name, schemaOf(new Geometry.Swath()), List.of(new IngestUnit.Granule(name)), side, side, Field.STEPPED);
    }

    private static Schema schemaOf(Geometry geometry) {
        return new Schema(
                geometry, Schema.Timing.INSTANTS, Calendar.STANDARD, List.of(new Variable("v", "", List.of())));
    }

    @Override
    public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
        double phase = unit / 3.0 + field.ordinal();
        double[] eastward = IntStream.range(0, columns)
                .mapToDouble(column -> Math.sin(phase + 70.0 * column / columns * (1 + 3.0 * column / columns)))
                .toArray();
        float[] values = new float[rowCount * columns];
        for (int row = 0; row < rowCount; row++) {
            SplittableRandom noise = new SplittableRandom((long) unit * rows + firstRow + row);
            double northward = Math.sin(2 * phase + 9.0 * (firstRow + row) / rows);
            for (int column = 0; column < columns; column++) {
                values[row * columns + column] = field.valueFor(eastward[column] + northward, noise.nextDouble());
            }
        }
        return new LayerValues.Floats(values, field == Field.PACKED ? new Packing(0.0018, 275.3) : Packing.NONE);
    }

    @Override
    public int chunkRows(int layer) {
        return 1;
    }

    /** Five minutes of slanted, bent scan lines, which pass the half hour. */
    @Override
    public CellPositions positions(int firstRow, int rowCount) {
        int count = rowCount * columns;
        CellPositions cells = new CellPositions(new int[count], new int[count], new long[count]);
        for (int cell = 0; cell < count; cell++) {
            int row = firstRow + cell / columns;
            double along = (double) row / rows;
            double across = (double) (cell % columns) / columns;
            cells.latitudes()[cell] = SOUTH + (int) (GRANULE_SIDE * (along + Math.sin(3 * across) / 9));
            cells.longitudes()[cell] = (int) (10 * GRANULE_SIDE * (across - along * along / 5));
            cells.times()[cell] = Calendar.HOUR_MILLIS / 2 + (long) (300_000 * (along - 0.5));
        }
        return cells;
    }

    @Override
    public void close() {}
}
