package org.trixel.compute.benchmark;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.Packing;
import org.trixel.model.cells.Positions;
import org.trixel.model.cells.Unit;
import org.trixel.model.cells.Values;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;

/** A made-up field over a quarter of the globe, patchy in space as real weather is, with four days of hourly steps. */
final class Weather implements CellSource {
    static final long START = Instant.parse("2020-01-03T00:00:00Z").toEpochMilli();

    /** Turns a smooth number, spread evenly over [0, 1), and a random one into a value. */
    interface Recipe {
        double value(double smooth, double noise);
    }

    private static final int WAVELENGTH_MICRODEGREES = 1_500_000;
    private static final int RANKS = 4096;
    private static final int HOURS = 96;
    private static final int HOURS_PER_FILE = Integer.getInteger("hoursPerFile", HOURS);

    private final String name;
    private final RectilinearGrid grid;
    private final boolean isTimeless;
    private final Recipe recipe;
    private final double[] sample = new double[RANKS];
    private int firstHour;

    Weather(String name, int microdegrees, int shift, boolean isTimeless, Recipe recipe) {
        this.name = name;
        this.isTimeless = isTimeless;
        this.recipe = recipe;
        grid = new RectilinearGrid(
                IntStream.iterate(shift, at -> at <= 90_000_000, at -> at + microdegrees)
                        .toArray(),
                IntStream.iterate(shift - 90_000_000, at -> at <= 90_000_000, at -> at + microdegrees)
                        .toArray());
        SplittableRandom random = new SplittableRandom(1);
        double[] sorted = random.ints(100_000)
                .mapToDouble(unit -> smooth(unit, random.nextInt(90_000_000), random.nextInt(90_000_000)))
                .sorted()
                .toArray();
        Arrays.setAll(sample, i -> Math.abs(Arrays.binarySearch(sorted, (double) i / RANKS)) / (sorted.length + 2.0));
    }

    boolean moveToNextFile() {
        firstHour += HOURS_PER_FILE;
        return !isTimeless && firstHour < HOURS;
    }

    Dataset dataset() {
        return new Dataset(name, schema(), Halo.DEFAULT, Map.of());
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Schema schema() {
        Schema.Timing timing = isTimeless ? Schema.Timing.TIMELESS : Schema.Timing.INSTANTS;
        return new Schema(grid, timing, Calendar.STANDARD, List.of(new Variable("v", "", List.of())));
    }

    @Override
    public List<Unit> units() {
        return isTimeless
                ? List.of(Unit.Step.TIMELESS)
                : IntStream.range(firstHour, Math.min(HOURS, firstHour + HOURS_PER_FILE))
                        .<Unit>mapToObj(hour -> Unit.Step.at(START + hour * Calendar.HOUR_MILLIS))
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
    public Values read(int unitInFile, int layer, int firstRow, int rowCount) {
        int unit = firstHour + unitInFile;
        SplittableRandom random = new SplittableRandom(100_000L * unit + firstRow);
        float[] values = new float[rowCount * columns()];
        for (int cell = 0; cell < values.length; cell++) {
            double smooth = smooth(
                    unit, grid.latitude(firstRow + cell / columns()), grid.longitude(cell % columns()) + 90_000_000);
            values[cell] = (float) recipe.value(sample[(int) (smooth * RANKS)], random.nextDouble());
        }
        return new Values.Floats(values, Packing.NONE);
    }

    /** Interpolates between random numbers on a lattice. */
    private double smooth(int unit, int north, int east) {
        int row = north / WAVELENGTH_MICRODEGREES;
        int column = east / WAVELENGTH_MICRODEGREES;
        double y = (double) north / WAVELENGTH_MICRODEGREES - row;
        double x = (double) east / WAVELENGTH_MICRODEGREES - column;
        return (1 - y) * ((1 - x) * node(unit, row, column) + x * node(unit, row, column + 1))
                + y * ((1 - x) * node(unit, row + 1, column) + x * node(unit, row + 1, column + 1));
    }

    private double node(int unit, int row, int column) {
        return new SplittableRandom(((long) name.hashCode() << 40) + ((long) unit << 20) + (row << 10) + column)
                .nextDouble();
    }

    @Override
    public Positions positions(int firstRow, int rowCount) {
        throw new UnsupportedOperationException("A rectilinear grid has axes instead");
    }

    @Override
    public void close() {}
}
