package org.trixel.bench.compaction;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.trixel.bench.load.ArchiveLoader;
import org.trixel.client.TrixelClient;
import org.trixel.model.cells.CellSource;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.CompactionState;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.GridProduct;
import org.trixel.synthetic.SyntheticArchive;

/**
 * Measures what compaction gains. It loads the same rain twice, in one ingest and hour by hour, and compares the scan
 * times and sizes of the two datasets before and after compaction.
 */
public final class CompactionBenchmark {
    private static final int INGESTS_AT_ONCE = 8;
    private static final Duration POLL = Duration.ofMillis(500);
    /** The compactor and the sweeper each poll for work every second. */
    private static final Duration SETTLED = Duration.ofSeconds(8);

    private final TrixelClient client;
    private final GridProduct bulk;
    private final GridProduct hourly;
    private final Consumer<String> progress;

    /** @param storedBytes of all copies, with the dead records that disks have not yet given back */
    public record Layout(long storedBytes, ScanComparison.Pair globalScan, ScanComparison.Pair pointSeries) {}

    /** @param writeAmplification the bytes that compaction wrote, over those that were ingested */
    public record Report(
            long ingests,
            double ingestSeconds,
            long bulkStoredBytes,
            Layout uncompacted,
            Layout compacted,
            long batchesAfter,
            double compactionSeconds,
            double writeAmplification) {
        public boolean answersAgree() {
            return Stream.of(uncompacted, compacted)
                    .allMatch(layout ->
                            layout.globalScan().agree() && layout.pointSeries().agree());
        }
    }

    /** The federation must be empty, and stays as this leaves it. */
    public CompactionBenchmark(TrixelClient client, ArchiveSpec spec, Consumer<String> progress) {
        this.client = client;
        this.progress = progress;
        bulk = new SyntheticArchive(spec, "bulk_").rain();
        hourly = new SyntheticArchive(spec, "hourly_").rain();
    }

    public Report run(int repeats) {
        client.compaction(CompactionSettings.newBuilder().setEnabled(false).build());
        long bulkBytes = loadInBulk();
        Stopwatch ingesting = new Stopwatch();
        long ingests = loadHourly();
        double ingestSeconds = ingesting.elapsed().toNanos() / 1e9;
        // These scans are slow, and no target is set for them.
        Layout before = measure(bulkBytes, Math.ceilDiv(repeats, 3));
        progress.accept("Compacting");
        client.compaction(CompactionSettings.newBuilder()
                .setEnabled(true)
                .setQuietMillis(0)
                .build());
        Duration compacting = awaitSettled(() -> state().getBatchesMade());
        awaitSettled(this::storedBytes);
        Layout after = measure(bulkBytes, repeats);
        CompactionState state = state();
        return new Report(
                ingests,
                ingestSeconds,
                bulkBytes,
                before,
                after,
                ingests - state.getBatchesReplaced() + state.getBatchesMade(),
                compacting.toNanos() / 1e9,
                (double) state.getBytesWritten() / client.dataset(hourly.name()).bytes());
    }

    private long loadInBulk() {
        progress.accept("Loading in bulk");
        client.createDataset(bulk.dataset());
        ArchiveLoader.ingest(bulk, bulk.files(bulk.times()), client);
        return storedBytes();
    }

    private long loadHourly() {
        client.createDataset(hourly.dataset());
        long hours = hourly.times().length() / Calendar.HOUR_MILLIS;
        try (TaskGroup taskGroup = new TaskGroup(INGESTS_AT_ONCE)) {
            for (long hour = 0; hour < hours; hour++) {
                progress.accept("Ingesting hour %,d of %,d".formatted(hour + 1, hours));
                long start = hourly.times().start() + hour * Calendar.HOUR_MILLIS;
                List<CellSource> files = hourly.files(new TimeRange(start, start + Calendar.HOUR_MILLIS));
                taskGroup.start(() -> ArchiveLoader.ingest(hourly, files, client));
            }
            taskGroup.awaitAll();
        }
        return hours;
    }

    private Layout measure(long bulkBytes, int repeats) {
        progress.accept("Scanning");
        ScanComparison scans = new ScanComparison(client, bulk, hourly, repeats);
        return new Layout(storedBytes() - bulkBytes, scans.global(), scans.series());
    }

    /** Returns how long the figure went on changing. */
    private static Duration awaitSettled(LongSupplier figure) {
        Stopwatch watch = new Stopwatch();
        Duration lastChange = Duration.ZERO;
        for (long last = figure.getAsLong(); watch.elapsed().minus(lastChange).compareTo(SETTLED) < 0; ) {
            InterruptibleWaits.sleep(POLL);
            long now = figure.getAsLong();
            if (now != last) {
                last = now;
                lastChange = watch.elapsed();
            }
        }
        return lastChange;
    }

    private CompactionState state() {
        return client.compaction(CompactionSettings.getDefaultInstance());
    }

    private long storedBytes() {
        return client.status().getNodesList().stream()
                .mapToLong(NodeStatus::getBytesStored)
                .sum();
    }
}
