package org.trixel.synthetic;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Floats;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * A synthetic swath dataset: brightness temperatures along a {@link ScannerTrack}, in granules of about five minutes.
 */
public final class SwathProduct implements SyntheticProduct {
    private static final GlobalGrid SCENE_GRID = GlobalGrid.ofCells(250_000);
    private static final int SCENE_DRIFT_MILLIS_A_MICRODEGREE = 12;

    private final Dataset dataset;
    private final TimeRange times;
    private final long firstGranuleStart;
    private final int seed;
    private final Supplier<ScannerTrack> scanner;
    private final Supplier<Texture> scene;

    /** @param lag how far it flies behind the first satellite on the same ground track */
    SwathProduct(String name, Halo halo, TimeRange times, Supplier<ScannerTrack> track, Duration lag, int seed) {
        Variable variable = new Variable("brightness", "K", List.of());
        Schema schema = new Schema(new Geometry.Swath(), Schema.Timing.INSTANTS, Calendar.STANDARD, List.of(variable));
        this.dataset = new Dataset(name, schema, halo, Map.of());
        this.times = times;
        this.firstGranuleStart = SyntheticArchive.START + lag.toMillis();
        this.seed = seed;
        this.scanner = Suppliers.memoize(track::get);
        this.scene = Suppliers.memoize(() -> new Texture(SCENE_GRID, seed, 10, 6));
    }

    @Override
    public Dataset dataset() {
        return dataset;
    }

    @Override
    public TimeRange times() {
        return times;
    }

    @Override
    public double cellsAnHour() {
        return (double) scanner.get().scans() * scanner.get().pixels() * Calendar.HOUR_MILLIS / Orbit.GRANULE_MILLIS;
    }

    /** A granule belongs to the hour in which it starts. */
    @Override
    public List<CellSource> files(TimeRange hours) {
        return IntStream.range(firstFrom(hours.start()), firstFrom(hours.end()))
                .filter(scanner.get()::has)
                .<CellSource>mapToObj(number -> new Granule(number, scanner.get(), scene.get()))
                .toList();
    }

    /** Counts them one by one. */
    public long cellsIn(TimeRange hours, Box region) {
        return filesOver(hours).stream()
                .mapToLong(file ->
                        inside(file.positions(0, file.rows()), hours, region).count())
                .sum();
    }

    @Override
    public Cutout cutout(TimeRange hours, Box region) {
        LongStream.Builder cellTimes = LongStream.builder();
        IntStream.Builder latitudes = IntStream.builder();
        IntStream.Builder longitudes = IntStream.builder();
        List<Float> values = new ArrayList<>();
        for (CellSource file : filesOver(hours)) {
            CellPositions all = file.positions(0, file.rows());
            LayerValues read = file.read(0, 0, 0, file.rows());
            // Every granule's first cell comes too, so that no cutout is empty.
            IntStream.concat(IntStream.of(0), inside(all, hours, region))
                    .distinct()
                    .forEach(cell -> {
                        cellTimes.add(all.times()[cell]);
                        latitudes.add(all.latitudes()[cell]);
                        longitudes.add(all.longitudes()[cell]);
                        values.add((float) read.stored(cell));
                    });
        }
        return new Cutout(
                name(),
                variable(),
                true,
                cellTimes.build().toArray(),
                latitudes.build().toArray(),
                longitudes.build().toArray(),
                Floats.toArray(values));
    }

    private List<CellSource> filesOver(TimeRange hours) {
        return files(new TimeRange(hours.start() - Orbit.GRANULE_MILLIS, hours.end()).intersection(times));
    }

    private static IntStream inside(CellPositions cells, TimeRange hours, Box region) {
        return IntStream.range(0, cells.times().length)
                .filter(cell -> hours.contains(cells.times()[cell])
                        && region.contains(cells.latitudes()[cell], cells.longitudes()[cell]));
    }

    private int firstFrom(long time) {
        return (int) Math.ceilDiv(time - firstGranuleStart, Orbit.GRANULE_MILLIS);
    }

    private final class Granule implements CellSource {
        private final int number;
        private final ScannerTrack track;
        private final Texture pattern;

        Granule(int number, ScannerTrack track, Texture pattern) {
            this.number = number;
            this.track = track;
            this.pattern = pattern;
        }

        @Override
        public String name() {
            return "granule-" + number;
        }

        @Override
        public Schema schema() {
            return dataset.schema();
        }

        @Override
        public List<IngestUnit> units() {
            return List.of(new IngestUnit.Granule(name()));
        }

        @Override
        public int rows() {
            return track.scans();
        }

        @Override
        public int columns() {
            return track.pixels();
        }

        /** In 64ths of a kelvin, as an instrument counts in steps. */
        @Override
        public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
            CellPositions cells = positions(firstRow, rowCount);
            int drift = Microdegrees.wrap(number * Orbit.GRANULE_MILLIS / SCENE_DRIFT_MILLIS_A_MICRODEGREE);
            int grain = Noise.hash(seed, number);
            float[] values = new float[cells.times().length];
            for (int cell = 0; cell < values.length; cell++) {
                float latitude = cells.latitudes()[cell] * 1e-6f;
                float weather = pattern.near(cells.latitudes()[cell], cells.longitudes()[cell] - drift);
                float noise = Noise.white(grain, firstRow * columns() + cell);
                values[cell] = Math.round(64 * (280 - latitude * latitude / 200 + 12 * weather + noise)) / 64f;
            }
            return new LayerValues.Floats(values, Packing.NONE);
        }

        @Override
        public CellPositions positions(int firstRow, int rowCount) {
            return track.positions(number, firstGranuleStart + number * Orbit.GRANULE_MILLIS, firstRow, rowCount);
        }

        @Override
        public void close() {}
    }
}
