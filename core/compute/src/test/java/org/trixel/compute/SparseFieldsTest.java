package org.trixel.compute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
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

/** Long series of mostly zeros, whose other floats span about as many bits as a double has, or more. */
class SparseFieldsTest {
    private static final int STEPS = 40;

    static IntStream seeds() {
        return RandomSearch.seeds(8);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theirSumsAreExact(int seed) {
        Random random = new Random(seed);
        Map<String, Archive> archives = Map.of("d", series(random, 12 + 3 * Math.floorMod(seed, 8), seed % 3 == 0));
        Store store = new Store(archives, new Tiling(random.nextInt(2), 96 * Calendar.HOUR_MILLIS), random);
        for (String group : List.of("time: month", "degrees: 7, time: day", "regions: r.geojson", "trixel: 5")) {
            String text = """
                    from: d
                    time: [2020-02-28, 2020-03-03]
                    where: %s
                    group: {%s}
                    compute: {s: sum(d.a), n: count(d.a), m: mean(d.b)}
                    """.formatted(
                            List.of("1", "d.b < 2", "d.b != 1 and d.a < 90").get(random.nextInt(3)), group);
            Job job = RandomJobs.bind(text, archives);
            assertThat(ShuffledRun.run(job, store, random, ChunkScan::new)
                            .firstDifferenceFrom(NaiveEngine.run(job, archives)))
                    .as("seed %s:%n%s", seed, text)
                    .isEmpty();
        }
    }

    /** A step spans a third of the binades, so that each could be added alone. */
    private static Archive series(Random random, int binades, boolean hasBothSigns) {
        Archive model = new RandomArchives(random).grid("d", Schema.Timing.INSTANTS);
        Archive.Field first = model.fields().getFirst();
        int cells = first.latitudes().length;
        List<Archive.Field> fields = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            int lowest = random.nextInt(3) * binades / 3;
            float[] rain = new float[cells];
            float[] mask = new float[cells];
            for (int cell = 0; cell < cells; cell++) {
                double size = Math.scalb(1 + random.nextDouble(), lowest + random.nextInt(binades / 3) - 8);
                double value = hasBothSigns && random.nextBoolean() ? -size : size;
                rain[cell] = random.nextInt(30) == 0 ? Float.NaN : random.nextBoolean() ? 0 : (float) value;
                mask[cell] = cell > 0 && random.nextInt(5) > 0 ? mask[cell - 1] : random.nextInt(4);
            }
            long[] times = new long[cells];
            Arrays.fill(times, RandomArchives.START + step * Calendar.HOUR_MILLIS);
            List<LayerValues> layers =
                    List.of(new LayerValues.Floats(rain, Packing.NONE), new LayerValues.Floats(mask, Packing.NONE));
            fields.add(new Archive.Field(
                    IngestUnit.Step.at(times[0]),
                    first.columns(),
                    first.latitudes(),
                    first.longitudes(),
                    times,
                    layers));
        }
        return new Archive(model.dataset(), fields);
    }
}
