package org.trixel.catalog.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.HOUR;
import static org.trixel.catalog.Samples.assertRefused;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.catalog.Samples;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.testing.RandomSearch;

/** What each snapshot holds. */
class VisibilityTest {
    private static final int HOURS = 60;

    @TempDir
    Path folder;

    static IntStream seeds() {
        return RandomSearch.seeds(3);
    }

    /** The model is a plain map for each version, from a step to the version that wrote it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void randomIngestsAndDeletesAgreeWithAPlainModel(long seed) {
        Random random = new Random(seed);
        List<TreeMap<Long, Long>> model = new ArrayList<>(List.of(new TreeMap<>()));
        Map<Long, IngestManifest> ingests = new HashMap<>();
        List<StoredBatch> held = new ArrayList<>();
        try (TestLog log = new TestLog(folder)) {
            for (long version = 1; version <= 120; version++) {
                TreeMap<Long, Long> live = new TreeMap<>(model.getLast());
                model.add(live);
                if (random.nextInt(4) == 0) {
                    long from = (long) random.nextInt(HOURS) - HOURS / 2;
                    long to = from + random.nextInt(20);
                    assertThat(log.delete(Samples.deleteHours(from, to))).isEqualTo(version);
                    live.subMap(from * HOUR, to * HOUR).clear();
                } else {
                    IngestManifest.Builder manifest = randomIngest(log.view, random);
                    assertThat(log.commit(manifest)).isEqualTo(version);
                    ingests.put(version, manifest.build());
                    for (long step : manifest.getStepsList()) {
                        live.put(step, version);
                    }
                    log.view
                            .ingestsAfter(log.view.index() - 1, 1)
                            .getFirst()
                            .batches()
                            .forEach(held::add);
                }
                assertSummary(log.view.summary("rain"), live);
                for (int snapshot : List.of((int) version, random.nextInt(model.size()))) {
                    assertVisible(held, ingests, snapshot, model.get(snapshot));
                    assertSearch(log.view, held, ingests, snapshot, random);
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void versionsAreSaidToReadAlikeOnlyIfTheyDo(long seed) {
        Random random = new Random(seed);
        List<DatasetId> rain = List.of(Samples.RAIN.id());
        int alike = 0;
        try (TestLog log = new TestLog(folder)) {
            for (long version = 1; version <= 120; version++) {
                long hour = random.nextInt(HOURS);
                var _ = switch (random.nextInt(4)) {
                    case 0 -> log.delete(Samples.deleteHours(hour, hour + random.nextInt(9)));
                    case 1 -> log.commit(granule(log, "orbit", hour * HOUR));
                    default -> log.commit(Samples.steps(log.view, hour, hour + 1 + random.nextInt(5)));
                };
                for (long earlier = Math.max(0, version - 4); earlier < version; earlier++) {
                    long start = random.nextInt(HOURS) * HOUR;
                    TimeRange times = new TimeRange(start, start + random.nextInt(1, 15) * HOUR);
                    if (log.view.readsAlike(rain, times, earlier, version)) {
                        assertThat(rainAt(log.view, times, earlier)).isEqualTo(rainAt(log.view, times, version));
                        alike++;
                    }
                }
            }
        }
        assertThat(alike).isGreaterThan(100);
    }

    private static List<String> rainAt(CatalogView view, TimeRange times, long snapshot) {
        return view.batches(Samples.RAIN.id(), times, snapshot).stream()
                .map(batch -> batch + " " + batch.stepsIn(times, snapshot))
                .toList();
    }

    @Test
    void aVersionThatDoesNotSayWhatItChangedIsTakenToChangeEverything() {
        try (TestLog log = new TestLog(folder)) {
            List<DatasetId> rain = List.of(Samples.RAIN.id());
            log.commit(granule(log, "orbit", 0));
            log.delete(Samples.delete(Samples.SWATH).setGranule("absent").build());
            log.commit(granule(log, "orbit", 0));
            assertThat(log.view.readsAlike(rain, TimeRange.ALWAYS, 0, 1)).isTrue();
            assertThat(log.view.readsAlike(rain, TimeRange.ALWAYS, 2, 3)).isTrue();
            assertThat(log.view.readsAlike(rain, TimeRange.ALWAYS, 0, 3)).isFalse();
            assertThat(log.view.readsAlike(rain, TimeRange.ALWAYS, 2, 4)).isFalse();
            assertThat(log.view.readsAlike(rain, TimeRange.ALWAYS, 3, 2)).isFalse();
        }
    }

    @Test
    void theIngestsAroundATileIncludeHiddenOnesAndThoseWhosePiecesLieFarFromTheirTimes() {
        try (TestLog log = new TestLog(folder)) {
            long bucket = Tiling.DEFAULT.bucketMillis();
            List<Long> serials = new ArrayList<>();
            for (long time : List.of(5 * bucket / 2, 5 * bucket / 2, 50 * bucket)) {
                log.commit(Samples.steps(log.view, time / Samples.HOUR));
                serials.add(log.view.index());
            }
            List<Tile> tile = List.of(Samples.tile(2 * bucket));
            assertThat(log.view.ingestsAround(tile).map(CatalogView.Ingest::serial))
                    .isEqualTo(serials.subList(0, 2));

            log.commit(Samples.manifest(Samples.RAIN)
                    .addSteps(9 * bucket)
                    .addBatches(
                            Samples.batch(log.view, new TimeRange(9 * bucket, 9 * bucket + 1), tile, IntStream.of(0))));

            assertThat(log.view.ingestsAround(tile).map(CatalogView.Ingest::serial))
                    .containsExactly(serials.get(0), serials.get(1), log.view.index());
        }
    }

    @Test
    void aSwathsSummarySpansItsLiveGranulesWhateverTheirLengths() {
        Random random = RandomSearch.random();
        Map<String, TimeRange> live = new HashMap<>();
        try (TestLog log = new TestLog(folder)) {
            for (int round = 0; round < 400; round++) {
                String granule = "g" + random.nextInt(12);
                if (random.nextInt(3) == 0) {
                    log.delete(Samples.delete(Samples.SWATH).setGranule(granule).build());
                    live.remove(granule);
                } else {
                    long start = random.nextInt(-5000, 5000);
                    TimeRange times = new TimeRange(start, start + random.nextInt(1, 4000));
                    log.commit(Samples.manifest(Samples.SWATH)
                            .addGranules(granule)
                            .addBatches(Samples.batch(log.view, times, List.of(Samples.tile(start)), IntStream.of(0))));
                    live.put(granule, times);
                }

                assertThat(log.view.summary("swath").times())
                        .isEqualTo(live.values().stream().reduce(TimeRange::span));
            }
        }
    }

    @Test
    void aGranuleIsReplacedWhollyThoughItsSuccessorLiesElsewhere() {
        try (TestLog log = new TestLog(folder)) {
            log.commit(granule(log, "orbit", 0));
            log.commit(granule(log, "orbit", 1000 * HOUR));
            log.delete(Samples.delete(Samples.SWATH).setGranule("orb").build());
            assertThat(log.view.summary("swath").times()).contains(new TimeRange(1000 * HOUR, 1001 * HOUR));
            log.delete(Samples.delete(Samples.SWATH).setGranule("orbit").build());

            assertThat(LongStream.rangeClosed(0, 4)
                            .mapToObj(snapshot ->
                                    log.view.batches(DatasetId.parse("swath"), TimeRange.ALWAYS, snapshot).stream()
                                            .map(StoredBatch::version)
                                            .toList()))
                    .containsExactly(List.of(), List.of(1L), List.of(2L), List.of(2L), List.of());
            assertThat(log.view.summary("swath")).isEqualTo(new CatalogView.Summary(0, Optional.empty(), 0, 0));
            assertThat(log.view.ingestsAfter(0, 10))
                    .map(ingest -> ingest.batches().iterator().next().version())
                    .containsExactly(1L, 2L);
            assertThat(log.view.ingestsAfter(0, 1))
                    .map(CatalogView.Ingest::dataset)
                    .containsExactly(DatasetId.parse("swath"));
            assertThat(log.view.ingestsOf(DatasetId.parse("swath"), log.view.index()))
                    .map(ingest -> ingest.batches().iterator().next().version())
                    .containsExactly(1L, 2L);
            assertThat(log.view.ingestsOf(Samples.RAIN.id(), log.view.index())).isEmpty();
            assertRefused(
                    ErrorCode.UNKNOWN_SNAPSHOT, () -> log.view.batches(DatasetId.parse("swath"), TimeRange.ALWAYS, 5));
        }
    }

    @Test
    void aTimelessDatasetIsFoundAtEveryTime() {
        try (TestLog log = new TestLog(folder)) {
            List<Tile> tiles = Trixel.all(2).stream().map(Tile::timeless).toList();
            for (int twice = 0; twice < 2; twice++) {
                log.commit(Samples.manifest(Samples.LAND)
                        .addSteps(0)
                        .addBatches(Samples.batch(log.view, TimeRange.ALWAYS, tiles, IntStream.of(0))));
            }
            List<StoredBatch> found = log.view.batches(DatasetId.parse("land"), new TimeRange(-HOUR, 0), 2);
            assertThat(found).map(StoredBatch::version).containsExactly(2L);
            assertThat(found.getFirst().footprint()).isEqualTo(tiles);
            assertRefused(
                    ErrorCode.BAD_ARGUMENT,
                    () -> log.delete(Samples.deleteHours(0, 1).toBuilder()
                            .setDataset("land")
                            .build()));
        }
    }

    @Test
    void aBatchHasExactlyTheTilesOfItsFootprint() {
        Random random = new Random(1);
        List<Tile> all = Tiling.DEFAULT.bucketsOver(new TimeRange(-200 * HOUR, 200 * HOUR)).stream()
                .flatMap(bucket -> Trixel.all(2).stream().map(trixel -> new Tile(trixel, bucket)))
                .toList();
        List<Tile> some = all.stream().filter(_ -> random.nextBoolean()).toList();
        try (TestLog log = new TestLog(folder)) {
            log.commit(Samples.manifest(Samples.RAIN)
                    .addSteps(0)
                    .addBatches(Samples.batch(log.view, new TimeRange(0, 1), some, IntStream.of(0))));
            StoredBatch batch =
                    log.view.batches(Samples.RAIN.id(), TimeRange.ALWAYS, 1).getFirst();
            assertThat(all.stream().filter(batch::has)).containsExactlyElementsOf(some);
        }
    }

    /** Steps in any order, each in one or two of three batches. */
    private static IngestManifest.Builder randomIngest(CatalogView view, Random random) {
        IngestManifest.Builder manifest = Samples.manifest(Samples.RAIN);
        random.longs(1 + random.nextInt(8), -HOURS / 2, HOURS / 2)
                .distinct()
                .forEach(hour -> manifest.addSteps(hour * HOUR));
        for (int batch = 0; batch < Math.min(3, manifest.getStepsCount()); batch++) {
            int number = batch;
            int[] units = IntStream.range(0, manifest.getStepsCount())
                    .filter(unit -> unit % 3 == number || unit == 4)
                    .toArray();
            TimeRange times = IntStream.of(units)
                    .mapToObj(unit -> new TimeRange(manifest.getSteps(unit), manifest.getSteps(unit) + 1))
                    .reduce(TimeRange::span)
                    .orElseThrow();
            manifest.addBatches(Samples.batch(view, times, List.of(Samples.tile(times.start())), IntStream.of(units)));
        }
        return manifest;
    }

    private static void assertVisible(
            List<StoredBatch> batches, Map<Long, IngestManifest> ingests, long snapshot, Map<Long, Long> live) {
        for (StoredBatch batch : batches) {
            IngestManifest manifest = requireNonNull(ingests.get(batch.version()));
            for (int unit : manifest.getBatches(batch.id().number()).getUnitsList()) {
                assertThat(batch.isVisible(unit, snapshot))
                        .isEqualTo(live.getOrDefault(manifest.getSteps(unit), -1L) == batch.version());
            }
        }
    }

    private static void assertSearch(
            CatalogView view, List<StoredBatch> all, Map<Long, IngestManifest> ingests, long snapshot, Random random) {
        long start = (random.nextInt(HOURS) - HOURS / 2) * HOUR + random.nextInt(2);
        TimeRange times = new TimeRange(start, start + random.nextInt(10) * HOUR);
        List<BatchId> expected = all.stream()
                .filter(batch -> batch.times().overlaps(times))
                .filter(batch -> IntStream.range(
                                0, requireNonNull(ingests.get(batch.version())).getStepsCount())
                        .anyMatch(unit -> batch.isVisible(unit, snapshot)))
                .map(StoredBatch::id)
                .toList();
        assertThat(view.batches(Samples.RAIN.id(), times, snapshot))
                .map(StoredBatch::id)
                .isEqualTo(expected);
    }

    private static void assertSummary(CatalogView.Summary summary, NavigableMap<Long, Long> live) {
        assertThat(summary.units()).isEqualTo(live.size());
        assertThat(summary.cells()).isBetween(10L * live.size(), 30L * live.size());
        assertThat(summary.times())
                .isEqualTo(
                        live.isEmpty()
                                ? Optional.empty()
                                : Optional.of(new TimeRange(live.firstKey(), live.lastKey() + 1)));
    }

    private static IngestManifest.Builder granule(TestLog log, String name, long start) {
        return Samples.manifest(Samples.SWATH)
                .addGranules(name)
                .addBatches(Samples.batch(
                        log.view, new TimeRange(start, start + HOUR), List.of(Samples.tile(start)), IntStream.of(0)));
    }
}
