package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.job.Job;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.testing.RandomSearch;

/**
 * Long series whose non-zero cells stay the same, which the shortcuts for dense fields need and random jobs seldom
 * have.
 */
class DenseFieldsTest {
    private static final int STEPS = 40;

    static IntStream seeds() {
        return RandomSearch.seeds(12);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theyGiveTheNaiveAnswer(int seed) {
        Random random = new Random(seed);
        Map<String, Archive> archives = Map.of("d", series(random, seed));
        Store store = new Store(archives, new Tiling(random.nextInt(2), 96 * Calendar.HOUR_MILLIS), random);
        for (String where : List.of("1", "d.b < 2", "d.b != 1 and 0.5 <= d.a")) {
            String group = List.of("time: month", "degrees: 7, time: day", "regions: r.geojson", "trixel: 5")
                    .get(random.nextInt(4));
            String text = """
                    from: d
                    time: [2020-02-28, 2020-03-03]
                    where: %s
                    group: {%s}
                    compute: {s: sum(d.a), v: var(d.a), n: count(d.a), p: mean(d.a * d.b), q: sum(d.b / d.a)}
                    """.formatted(where, group);
            Job job = RandomJobs.bind(text, archives);
            assertThat(ShuffledRun.run(job, store, random, ChunkScan::new)
                            .firstDifferenceFrom(NaiveEngine.run(job, archives)))
                    .as("seed %s:%n%s", seed, text)
                    .isEmpty();
        }
    }

    private static Archive series(Random random, int kind) {
        Archive model = new RandomArchives(random).grid("d", Schema.Timing.INSTANTS);
        Archive.Field first = model.fields().getFirst();
        int cells = first.latitudes().length;
        int landEvery = random.nextBoolean() ? cells : 5;
        List<Archive.Field> fields = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            DoubleSupplier values = values(random, kind);
            float[] dense = new float[cells];
            float[] mask = new float[cells];
            for (int cell = 0; cell < cells; cell++) {
                dense[cell] = cell % landEvery == 0 ? Float.NaN : (float) values.getAsDouble();
                mask[cell] = random.nextInt(4);
            }
            long[] times = new long[cells];
            Arrays.fill(times, RandomArchives.START + step * Calendar.HOUR_MILLIS);
            fields.add(new Archive.Field(
                    IngestUnit.Step.at(times[0]),
                    first.columns(),
                    first.latitudes(),
                    first.longitudes(),
                    times,
                    List.of(new LayerValues.Floats(dense, Packing.NONE), new LayerValues.Floats(mask, Packing.NONE))));
        }
        return new Archive(model.dataset(), fields);
    }

    /** For one step. The last kinds change size from step to step, by more than plain doubles could add. */
    private static DoubleSupplier values(Random random, int kind) {
        int exponent = random.nextInt(-20, 20);
        int[] cell = {0};
        DoubleSupplier wave = () -> 40 * Math.sin(0.01 * cell[0]++ + exponent);
        return switch (Math.floorMod(kind, 12)) {
            // These four are smooth, and so are stored as differences.
            case 8 -> () -> 250 + wave.getAsDouble();
            case 9 -> () -> 2 * Math.rint(wave.getAsDouble() * 3000) + 1;
            case 10 -> () -> Math.rint(wave.getAsDouble() * 64) / 64 + 0.00123;
            case 11 -> () -> Math.exp(wave.getAsDouble() / 10);
            case 0 -> () -> 256 + 10 * random.nextGaussian();
            case 1 -> () -> -3 - random.nextDouble();
            case 2 -> () -> (random.nextBoolean() ? 1 : -1) * (0.1 + random.nextDouble());
            case 3 -> () -> (2 * random.nextInt(-300, 300) + 1) / 100.0;
            case 4 -> () -> 2 * random.nextInt(-5000, 5000) + 1;
            case 5 -> () -> Math.scalb(1 + random.nextDouble(), exponent);
            case 6 -> () -> Math.scalb(1 + random.nextDouble(), exponent + random.nextInt(15));
            default -> () -> Math.scalb(random.nextGaussian(), 6 * exponent);
        };
    }
}
