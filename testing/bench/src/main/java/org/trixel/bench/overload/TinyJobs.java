package org.trixel.bench.overload;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultSink;
import org.trixel.model.time.Calendar;

/** A global grid of 10 degrees, whose cells hold their own numbers, and jobs that add up four of them. */
final class TinyJobs {
    private static final String DATASET = "tiny";
    private static final int ROWS = 18;
    private static final int COLUMNS = 36;
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long START_OF_2020 = 1_577_836_800_000L;
    private static final Schema SCHEMA = new Schema(
            new RectilinearGrid(axis(ROWS, -85), axis(COLUMNS, -175)),
            Schema.Timing.INSTANTS,
            Calendar.STANDARD,
            List.of(new Variable("v", "", List.of())));

    private TinyJobs() {}

    private static int[] axis(int count, int firstDegree) {
        return IntStream.range(0, count)
                .map(step -> (firstDegree + 10 * step) * 1_000_000)
                .toArray();
    }

    static void load(TrixelClient client) {
        if (client.datasets().stream().noneMatch(info -> info.dataset().name().equals(DATASET))) {
            client.createDataset(new Dataset(DATASET, SCHEMA, Halo.DEFAULT, Map.of()));
        }
        ingest(client, 0);
    }

    /** The jobs read only the first hour. */
    static void ingest(TrixelClient client, int hour) {
        client.ingest(DATASET, List.of(_ -> new Step(hour)), ProgressListener.NONE);
    }

    /** Returns whether the answer is right. Places are uneven: most jobs read the south-west. */
    static boolean runOne(TrixelClient client) {
        int row = skewed(ROWS - 1);
        int column = skewed(COLUMNS - 1);
        String text =
                "{from: %s, time: [2020-01-01, 2020-01-01T01:00], region: {south: %d, north: %d, west: %d, east: %d},"
                        + " compute: {total: sum(%s.v)}}";
        Total total = new Total();
        client.run(
                new JobText(text.formatted(
                        DATASET, 10 * row - 90, 10 * row - 70, 10 * column - 180, 10 * column - 160, DATASET)),
                OptionalLong.empty(),
                total,
                ProgressListener.NONE);
        return total.value == 4 * (row * COLUMNS + column) + 2 * COLUMNS + 2;
    }

    private static int skewed(int bound) {
        double draw = ThreadLocalRandom.current().nextDouble();
        return (int) (bound * Math.pow(draw, 4));
    }

    private static final class Total implements ResultSink {
        double value = Double.NaN;

        @Override
        public void begin(ResultLayout layout) {}

        @Override
        public void accept(ResultBlock block) {
            value = block.values()[0][0];
        }

        @Override
        public void finish() {}
    }

    private record Step(int hour) implements CellSource {
        @Override
        public String name() {
            return "hour " + hour;
        }

        @Override
        public Schema schema() {
            return SCHEMA;
        }

        @Override
        public List<IngestUnit> units() {
            return List.of(IngestUnit.Step.at(START_OF_2020 + hour * HOUR_MILLIS));
        }

        @Override
        public int rows() {
            return ROWS;
        }

        @Override
        public int columns() {
            return COLUMNS;
        }

        @Override
        public LayerValues read(int unit, int layer, int firstRow, int rowCount) {
            float[] values = new float[rowCount * COLUMNS];
            for (int cell = 0; cell < values.length; cell++) {
                values[cell] = (float) (firstRow * COLUMNS + cell);
            }
            return new LayerValues.Floats(values, Packing.NONE);
        }

        @Override
        public CellPositions positions(int firstRow, int rowCount) {
            throw new IllegalStateException("A rectilinear grid has axes instead of positions");
        }

        @Override
        public void close() {}
    }
}
