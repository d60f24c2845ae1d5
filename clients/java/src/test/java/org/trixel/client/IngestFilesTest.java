package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.testing.fixtures.ArraySource;

class IngestFilesTest {
    private static final long BUCKET = 10;
    private static final Schema SCHEMA = new Schema(
            new RectilinearGrid(new int[] {0}, new int[] {0}),
            Schema.Timing.INSTANTS,
            Calendar.STANDARD,
            List.of(new Variable("v", "K", List.of())));
    private static final Dataset GRID = new Dataset("grid", SCHEMA, Halo.NONE, Map.of());

    @Test
    void partsHoldEveryStepOnceWithItsValueAndEndWithBucketsHoweverTheFilesInterleave() {
        for (long seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            List<Long> steps =
                    random.longs(-500, 500).distinct().limit(400).boxed().toList();
            List<Function<Dataset, CellSource>> files =
                    Lists.transform(Lists.partition(steps, 1 + random.nextInt(400)), IngestFilesTest::file);
            IngestFiles read = IngestFiles.read(files, GRID);
            List<IngestFiles.Part> parts = read.divide(new PartLimits(20, 60, 1000), BUCKET, 1 + random.nextInt(4));

            List<Long> sent = new ArrayList<>();
            Set<Long> buckets = new HashSet<>();
            for (IngestFiles.Part part : parts) {
                List<Long> ofPart = stepsOf(read, part);
                assertThat(part.values())
                        .as("seed %d", seed)
                        .isEqualTo(ofPart.size())
                        .isBetween(10L, 80L);
                Set<Long> own =
                        ofPart.stream().map(step -> Math.floorDiv(step, BUCKET)).collect(Collectors.toSet());
                assertThat(own).as("seed %d", seed).noneMatch(buckets::contains);
                buckets.addAll(own);
                sent.addAll(ofPart);
            }
            assertThat(sent).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(steps);
        }
    }

    @Test
    void aFileInSeveralPartsIsRefusedOnceItHasChanged() {
        AtomicReference<String> edition = new AtomicReference<>("first");
        Function<Dataset, CellSource> file =
                dataset -> new ForwardingSource(file(List.of(1L, 50L)).apply(dataset)) {
                    @Override
                    public Supplier<String> presentEdition() {
                        return edition::toString;
                    }
                };
        IngestFiles read = IngestFiles.read(List.of(file), GRID);
        Runnable check = read.pinEditions(read.divide(new PartLimits(1, 1, 1), BUCKET, 1));
        check.run();
        edition.set("second");
        assertThatThrownBy(check::run).hasMessageContaining("changed while it was read");
    }

    @Test
    void aBucketWithTooManyStepsIsDivided() {
        IngestFiles read =
                IngestFiles.read(List.of(file(LongStream.range(0, 10).boxed().toList())), GRID);
        assertThat(read.divide(new PartLimits(100, 100, 4), BUCKET, 1))
                .extracting(IngestFiles.Part::values)
                .containsExactly(4L, 4L, 2L);
    }

    @Test
    void aStepThatComesTwiceIsRefusedBeforeAnythingIsSent() {
        IngestFiles read =
                IngestFiles.read(List.of(file(List.of(1L, 50L)), file(List.of(2L)), file(List.of(50L))), GRID);
        assertThatThrownBy(() -> read.divide(new PartLimits(1, 1, 1), BUCKET, 1))
                .hasMessageContaining("twice");
    }

    /** Each step's value is its time. */
    private static Function<Dataset, CellSource> file(List<Long> steps) {
        return _ -> ArraySource.ofGrid(
                SCHEMA,
                Lists.transform(steps, IngestUnit.Step::at),
                Lists.transform(
                        steps,
                        step -> List.of(new LayerValues.Doubles(new double[] {step.doubleValue()}, Packing.NONE))));
    }

    private static List<Long> stepsOf(IngestFiles files, IngestFiles.Part part) {
        List<Long> steps = new ArrayList<>();
        part.slices()
                .forEach(slice -> files.open(slice, source -> {
                    for (int unit = 0; unit < source.units().size(); unit++) {
                        long time = ((IngestUnit.Step) source.units().get(unit)).time();
                        assertThat(((LayerValues.Doubles) source.read(unit, 0, 0, 1)).stored())
                                .containsExactly((double) time);
                        steps.add(time);
                    }
                }));
        return steps;
    }
}
