package org.trixel.catalog.state.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.trixel.catalog.Samples.HOUR;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.TestLog;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.CompactionSource;

/** A bucket's statistics say what its batches would, at every snapshot for which they are given. */
class BucketStatisticsTableTest {
    private static final long BUCKET_HOURS = Tiling.DEFAULT.bucketMillis() / HOUR;
    private static final long STEP_HOURS = BUCKET_HOURS / 4;
    private static final List<Trixel> TRIXELS =
            LongStream.range(128, 140).mapToObj(Trixel::new).toList();

    private final Random random = new Random(1);

    @Test
    void statisticsAgreeWithTheBatchesThroughReplacementsDeletesAndCompactions(@TempDir Path folder) {
        int compared = 0;
        try (TestLog log = new TestLog(folder)) {
            for (int round = 0; round < 300; round++) {
                long hour = STEP_HOURS * random.nextInt(24);
                switch (random.nextInt(6)) {
                    case 0 -> log.delete(Samples.deleteHours(hour, hour + BUCKET_HOURS));
                    case 1 -> compact(log, new TimeRange(hour * HOUR, (hour + STEP_HOURS) * HOUR));
                    default -> ingest(log, hour, hour + STEP_HOURS * (1 + random.nextInt(2)));
                }
                TimeRange times = new TimeRange(random.nextLong(2 * BUCKET_HOURS) * HOUR, 11 * BUCKET_HOURS * HOUR / 2);
                for (long snapshot = Math.max(0, log.view.version() - 5); snapshot <= log.view.version(); snapshot++) {
                    for (BucketStatistics bucketStatistics :
                            log.view.bucketStatistics(Samples.RAIN.id(), times, snapshot, Integer.MAX_VALUE)) {
                        assertThat(times.contains(bucketStatistics.bucket())).isTrue();
                        compare(
                                bucketStatistics,
                                log.view.batches(Samples.RAIN.id(), bucketStatistics.bucket(), snapshot));
                        compared++;
                    }
                }
            }
        }
        assertThat(compared).isGreaterThan(1000);
    }

    private static void compare(BucketStatistics bucketStatistics, List<StoredBatch> batches) {
        for (Trixel trixel : TRIXELS) {
            assertThat(bucketStatistics.hasPiece().test(trixel))
                    .isEqualTo(
                            batches.stream().anyMatch(batch -> batch.has(new Tile(trixel, bucketStatistics.bucket()))));
        }
        double cells = batches.stream()
                .mapToDouble(batch -> (double) batch.cells()
                        * batch.times().intersection(bucketStatistics.bucket()).length()
                        / batch.times().length())
                .sum();
        assertThat((double) bucketStatistics.cells()).isCloseTo(cells, within((double) batches.size()));
    }

    private void ingest(TestLog log, long first, long last) {
        TimeRange times = new TimeRange(first * HOUR, last * HOUR + 1);
        List<Tile> tiles = Tiling.DEFAULT.bucketsOver(times.widenedBy(HOUR)).stream()
                .flatMap(bucket -> random.ints(3, 1, TRIXELS.size() - 1)
                        .distinct()
                        .mapToObj(place -> new Tile(TRIXELS.get(place), bucket)))
                .toList();
        log.commit(Samples.manifest(Samples.RAIN)
                .addSteps(first * HOUR)
                .addSteps(last * HOUR)
                .addBatches(Samples.batch(log.view, times, tiles, IntStream.of(0, 1))
                        .setCells(1000)));
    }

    private static void compact(TestLog log, TimeRange times) {
        List<StoredBatch> batches = log.view.batches(Samples.RAIN.id(), times, log.view.version());
        List<CompactionSource> sources = batches.stream()
                .map(batch -> CompactionSource.newBuilder()
                        .setSerial(batch.serial())
                        .setId(ModelWire.encode(batch.id()))
                        .addAllUnits(batch.unitsNeededFrom(0))
                        .build())
                .toList();
        List<Tile> tiles = batches.stream()
                .flatMap(batch -> batch.footprint().stream())
                .distinct()
                .toList();
        if (!sources.isEmpty()) {
            log.replica
                    .compactions((command, _) -> log.append(command.toBuilder()))
                    .commit(
                            UUID.randomUUID(),
                            Optional.empty(),
                            sources,
                            Samples.batch(log.view, times, tiles, IntStream.empty())
                                    .getReceiptsList(),
                            Duration.ZERO);
        }
    }
}
