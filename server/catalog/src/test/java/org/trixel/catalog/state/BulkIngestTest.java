package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.assertRefused;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.limits.CostClasses;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Member;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipt;

/** Pages that are staged, committed by reference and installed, against the entries that come between theirs. */
class BulkIngestTest {
    private static final Duration SOON = Duration.ZERO;
    private static final long HOUR = Samples.HOUR;

    private final UUID ingest = UUID.randomUUID();
    private TestLog log;
    private BulkIngestRegistry registry;
    private Runnable betweenEntries = () -> {};

    @BeforeEach
    void start(@TempDir Path folder) {
        log = new TestLog(folder);
        registry = log.replica.bulkIngests((command, _) -> {
            if (command.hasAdvancePages()) {
                betweenEntries.run();
            }
            return log.append(CostClasses.firstTry(command));
        });
    }

    @AfterEach
    void stop() {
        log.close();
    }

    @Test
    void stagedPagesAreKeptButUnseenUntilTheirLastRowIsWritten() {
        log.commit(steps(0, 100));
        CatalogView.Summary before = log.view.summary("rain");
        stage(50, 10_000);
        assertThat(log.view.ingestsAfter(0, 100)).hasSize(11);
        AtomicInteger entries = new AtomicInteger();
        betweenEntries = () -> {
            entries.incrementAndGet();
            assertThat(log.view.version()).isEqualTo(1);
            assertThat(log.view.summary("rain")).isEqualTo(before);
            assertThat(hoursAt(1)).isEqualTo(hours(0, 100));
        };
        betweenEntries.run();

        commitAll();

        assertThat(entries).hasValueGreaterThan(3);
        assertThat(log.view.version()).isEqualTo(2);
        assertThat(hoursAt(1)).isEqualTo(hours(0, 100));
        assertThat(hoursAt(2)).isEqualTo(hours(0, 10_000));
        assertThat(outcome().getReplaced()).isEqualTo(50);
        assertThat(log.view.summary("rain").units()).isEqualTo(10_000);
        assertThat(log.view.summary("rain").cells()).isEqualTo(100_000);
        assertNothingIsLeft();
    }

    @Test
    void aRepeatedPageOrCommitTakesEffectOnce() {
        IngestManifest page = steps(0, 10).build();
        UUID part = UUID.randomUUID();
        registry.stage(ingest, part, page, 1, SOON);
        registry.stage(ingest, part, page, 1, SOON);
        assertThat(registry.pages(ingest)).hasSize(1);
        BitSet pages = allPages();
        registry.commit(ingest, pages, 0, List.of(), SOON);
        log.delete(Samples.deleteHours(0, 5));
        registry.commit(ingest, pages, log.view.version(), List.of(), SOON);

        assertThat(outcome().getVersion()).isEqualTo(1);
        assertThat(hoursAt(log.view.version())).isEqualTo(hours(5, 10));
        assertRefused(ErrorCode.BAD_ARGUMENT, () -> stage(20, 30));
    }

    @Test
    void pagesThatAreNotChosenAreDiscarded() {
        stage(0, 10);
        stage(0, 10);
        stage(10, 20);
        BitSet chosen = allPages();
        chosen.clear(0);
        registry.commit(ingest, chosen, 0, List.of(), SOON);
        finish();

        assertThat(hoursAt(1)).isEqualTo(hours(0, 20));
        assertThat(log.view.ingestsAfter(0, 100)).hasSize(2);
        assertNothingIsLeft();
    }

    @Test
    void anAbortedIngestLeavesNoBatchAndCannotCommit() {
        stage(0, 3000);
        BitSet pages = allPages();
        ingests().abort(ingest, SOON);
        assertRefused(ErrorCode.STALE_INGEST, () -> registry.commit(ingest, pages, 0, List.of(), SOON));
        assertRefused(ErrorCode.STALE_INGEST, () -> stage(3000, 3001));
        finish();

        assertThat(log.view.ingestsAfter(0, 100)).isEmpty();
        assertThat(log.view.version()).isZero();
        assertNothingIsLeft();
    }

    @Test
    void aNewerWriteOfItsLastUnitRefusesAllAndLeavesTheIngestOpen() {
        stage(0, 10_000);
        log.commit(steps(9999, 10_000));
        assertRefused(ErrorCode.WRITE_CONFLICT, () -> registry.commit(ingest, allPages(), 0, List.of(), SOON));
        log.delete(Samples.deleteHours(9000, 9001));
        assertRefused(ErrorCode.WRITE_CONFLICT, () -> registry.commit(ingest, allPages(), 1, List.of(), SOON));
        assertThat(hoursAt(2)).containsExactly(9999L);

        log.commit(steps(20_000, 20_001));
        registry.commit(ingest, allPages(), 2, List.of(), SOON);
        assertThat(hoursAt(4)).hasSize(10_001);
        assertNothingIsLeft();
    }

    @Test
    void stepsOfAnotherExperimentAreNotReplaced() {
        log.commit(steps(0, 1).addExperiments("ssp126"));
        registry.stage(
                ingest, UUID.randomUUID(), steps(0, 1).addExperiments("ssp585").build(), 1, SOON);
        assertRefused(ErrorCode.SCHEMA_MISMATCH, this::commitAll);
    }

    @Test
    void aCommitThatRestsOnANodeWhichHasStartedAgainIsRefused() {
        stage(0, 10);
        Member node = log.federation.members().getFirst();
        Receipt witness = log.view.blankReceipt(node, "disk-" + node).build();
        assertThat(registry.haveNodesChanged(ingest)).isFalse();
        log.register(node.name(), "disk-" + node, 2, 0);

        assertThat(registry.haveNodesChanged(ingest)).isTrue();
        assertRefused(ErrorCode.STALE_INGEST, () -> registry.commit(ingest, allPages(), 0, List.of(witness), SOON));
    }

    @Test
    void aVerdictOnReceiptsCountsOnlyUntilANodeStarts() {
        IngestManifest manifest = steps(0, 1).build();
        List<IngestManifest> proposed = new ArrayList<>();
        assertRefused(
                ErrorCode.STALE_INGEST,
                () -> log.replica.manifests().write(manifest, sent -> {
                    proposed.add(sent);
                    log.federation.membersAt("a").forEach(node -> log.register(node.name(), "new-" + node, 1, 0));
                    return log.append(Command.newBuilder().setCommit(sent));
                }));
        assertThat(proposed).hasSize(2);
        assertThat(proposed.getFirst().getBatches(0).getReceiptsList()).isEmpty();
    }

    @Test
    void writesThatWouldShowOrDisturbItsRowsWaitForAnInstallation() {
        stage(0, 10_000);
        betweenEntries = () -> {
            assertRefused(ErrorCode.OVERLOADED, () -> log.commit(steps(0, 1)));
            assertRefused(ErrorCode.OVERLOADED, () -> log.delete(Samples.deleteHours(0, 1)));
            assertRefused(ErrorCode.OVERLOADED, () -> ingests().abort(ingest, SOON));
            assertRefused(ErrorCode.OVERLOADED, () -> log.commit(land()));
            assertRefused(ErrorCode.OVERLOADED, () -> retention().drop(UUID.randomUUID(), "rain", 0, SOON));
            log.confirm(UUID.randomUUID().toString());
        };
        commitAll();
        assertThat(hoursAt(1)).hasSize(10_000);
    }

    @Test
    void aLongInstallationLetsOtherDatasetsBeWrittenAndCollected() {
        log.commit(steps(0, 1000));
        retention().setPolicy(new RetentionPolicy(Duration.ofSeconds(1), Duration.ofSeconds(1)), 0, SOON);
        stage(0, 40_000);
        betweenEntries = () -> {
            log.leaderMillis += 10_000;
            long version = log.commit(land());
            log.leaderMillis += 10_000;
            retention().collect(SOON);
            assertThat(log.view.horizon()).isEqualTo(version);
            assertThat(hoursAt(version)).isEqualTo(hours(0, 1000));
        };
        commitAll();

        long version = outcome().getVersion();
        assertThat(hoursAt(version - 1)).isEqualTo(hours(0, 1000));
        assertThat(hoursAt(version)).isEqualTo(hours(0, 40_000));
        log.leaderMillis += 10_000;
        retention().collect(SOON);
        assertThat(log.view.ingestsOf(Samples.RAIN.id(), Long.MAX_VALUE)).hasSize(40);
    }

    @Test
    void aNumberThatWasPassedOverIsNamedByItsHistory() {
        log.commit(steps(0, 1));
        stage(0, 40_000);
        commitAll();

        long version = outcome().getVersion();
        assertThat(version).isGreaterThan(3);
        SnapshotName name = SnapshotName.parse(log.view.snapshotId(version - 1));
        assertThat(name.history())
                .isEqualTo(SnapshotName.parse(log.view.snapshotId(version)).history());
        log.view.checkSnapshotId(name, List.of(Samples.RAIN.id()));
        assertRefused(
                ErrorCode.UNKNOWN_SNAPSHOT,
                () -> log.view.checkSnapshotId(SnapshotName.full(version - 1, 0), List.of()));
    }

    @Test
    void anInstallationThatARecoveryInterruptsGivesItsUnitsAVersionThatExists() {
        log.commit(steps(0, 100));
        stage(50, 10_000);
        betweenEntries = () -> {
            betweenEntries = () -> {};
            log.replica.apply(Entry.newBuilder()
                    .setTerm(++log.term)
                    .setIndex(log.replica.index() + 1)
                    .setRecovery(1)
                    .build());
        };
        commitAll();

        long version = outcome().getVersion();
        assertThat(version).isGreaterThan(1_000_000);
        assertThat(hoursAt(1)).isEqualTo(hours(0, 100));
        assertThat(hoursAt(version)).isEqualTo(hours(0, 10_000));
        assertThat(log.view.batches(Samples.RAIN.id(), TimeRange.ALWAYS, version).stream()
                        .flatMap(batch -> batch.unitsAt(version).stream())
                        .map(StoredBatch.Unit::version)
                        .distinct())
                .containsExactlyInAnyOrder(1L, version);
    }

    @Test
    void replacingTheUnitsOfOneLargeBatchTakesFewEntries() {
        registry.stage(ingest, UUID.randomUUID(), seconds(16_000), 1, SOON);
        commitAll();
        UUID second = UUID.randomUUID();
        registry.stage(second, UUID.randomUUID(), seconds(16_000), 1, SOON);
        AtomicInteger entries = new AtomicInteger();
        betweenEntries = () -> assertThat(entries.incrementAndGet()).isLessThan(50);
        registry.commit(second, BitSet.valueOf(new long[] {1}), log.view.version(), List.of(), SOON);

        assertThat(ingests().outcomeOf(second).orElseThrow().getReplaced()).isEqualTo(16_000);
    }

    @Test
    void soDoesReplacingThoseOfSeveralInAlternation() {
        for (int offset = 0; offset < 1000; offset += 200) {
            UUID earlier = UUID.randomUUID();
            registry.stage(earlier, UUID.randomUUID(), regular(12_000, offset, 1000), 1, SOON);
            registry.commit(earlier, BitSet.valueOf(new long[] {1}), log.view.version(), List.of(), SOON);
        }
        long before = log.view.version();
        registry.stage(ingest, UUID.randomUUID(), regular(30_000, 0, 200), 1, SOON);
        AtomicInteger entries = new AtomicInteger();
        betweenEntries = () -> assertThat(entries.incrementAndGet()).isLessThan(100);
        commitAll();

        assertThat(outcome().getReplaced()).isEqualTo(30_000);
        assertThat(log.view.summary("rain").units()).isEqualTo(60_000);
        for (long snapshot : List.of(before, log.view.version())) {
            List<Long> steps = log.view.batches(Samples.RAIN.id(), TimeRange.ALWAYS, snapshot).stream()
                    .flatMap(batch -> batch.stepsIn(TimeRange.ALWAYS, snapshot).stream())
                    .toList();
            assertThat(List.of(steps.size(), Set.copyOf(steps).size())).containsOnly(60_000);
        }
        assertNothingIsLeft();
    }

    private IngestManifest seconds(int count) {
        return regular(count, 0, 1000);
    }

    private IngestManifest regular(int count, long offset, long interval) {
        long start =
                log.federation.tilings().base().bucketOf(1_500_000_000_000L).start() + offset;
        TimeRange times = new TimeRange(start, start + interval * count);
        return Samples.manifest(Samples.RAIN)
                .addAllSteps(LongStream.range(0, count)
                        .map(step -> start + interval * step)
                        .boxed()
                        .toList())
                .addBatches(Samples.batch(log.view, times, List.of(Samples.tile(start)), IntStream.range(0, count)))
                .build();
    }

    @Test
    void aUnitMayLieOnManyPagesAndReplaceOneThatDoes() {
        for (int round = 1; round <= 2; round++) {
            UUID each = UUID.randomUUID();
            BitSet pages = new BitSet();
            for (int page = 0; page < 150; page++) {
                registry.stage(each, each, land().build(), 0, SOON);
                pages.set(page);
            }
            registry.commit(each, pages, log.view.version(), List.of(), SOON);
            assertThat(log.view.batches(Samples.LAND.id(), TimeRange.ALWAYS, round))
                    .hasSize(150);
            assertThat(ingests().outcomeOf(each).orElseThrow().getReplaced()).isEqualTo(round - 1);
            assertThat(log.view.summary("land").units()).isEqualTo(1);
            assertThat(log.view.summary("land").cells()).isEqualTo(1500);
        }
    }

    /**
     * Hourly global rain, in batches of 300 MB. It is timed by the applying thread's processor time, which other tests
     * do not stretch. {@code -Dterabytes=10} runs the whole size.
     */
    @Test
    void noEntryOfAHugeIngestOrOfItsReplacementTakesATenthOfASecond() {
        int batches = (int) (Double.parseDouble(System.getProperty("terabytes", "0.1")) * 1e12 / 300e6);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<Command.KindCase, LongSummaryStatistics> micros = new TreeMap<>();
        BulkIngestRegistry timed = log.replica.bulkIngests((command, _) -> {
            Proposal proposal = CostClasses.firstTry(command);
            long start = threads.getCurrentThreadCpuTime();
            long value = log.append(proposal);
            micros.computeIfAbsent(command.getKindCase(), _ -> new LongSummaryStatistics())
                    .accept((threads.getCurrentThreadCpuTime() - start) / 1000);
            log.entries.clear();
            return value;
        });
        for (int size : List.of(100, batches, batches)) {
            // The first round, which the second replaces, only warms up the code.
            micros.clear();
            UUID each = UUID.randomUUID();
            BitSet pages = new BitSet();
            for (int batch = 0; batch < size; batch += 4) {
                timed.stage(each, each, globalPage(batch, 4), 0, SOON);
                pages.set(batch / 4);
            }
            timed.commit(each, pages, log.view.version(), List.of(), SOON);
            System.out.println(size + " batches, in microseconds: " + micros);
            if (size == batches) {
                assertThat(micros.values()).allMatch(times -> times.getMax() < 100_000);
            }
        }
        assertThat(log.view.summary("rain").units()).isEqualTo(96L * 4 * Math.ceilDiv(batches, 4));
    }

    /** Its receipts count as checked, since making them would take most of the test's time. */
    private IngestManifest globalPage(int firstBucket, int buckets) {
        Tiling tiling = log.federation.tilings().base();
        IngestManifest.Builder page = Samples.manifest(Samples.RAIN).setCopiesCheckedAt(log.view.index());
        long firstTrixel = 8L << 2 * tiling.level();
        for (int bucket = firstBucket; bucket < firstBucket + buckets; bucket++) {
            TimeRange times = tiling.bucketOf(bucket * tiling.bucketMillis());
            BatchManifest.Builder batch =
                    page.addBatchesBuilder().setTimes(ModelWire.encode(times)).setBytes(300_000_000);
            batch.getFootprintBuilder()
                    .addPeriodsBuilder()
                    .setPeriod(batch.getTimes())
                    .addRuns(firstTrixel)
                    .addRuns(firstTrixel);
            for (int step = 0; step < 96; step++) {
                batch.addUnits(page.getStepsCount());
                page.addSteps(times.start() + step * times.length() / 96);
            }
        }
        return page.build();
    }

    private IngestManifest.Builder steps(long from, long to) {
        return Samples.steps(log.view, LongStream.range(from, to).toArray()).clearSeenVersion();
    }

    private IngestManifest.Builder land() {
        Tile tile = new Tile(Samples.tile(0).trixel(), TimeRange.ALWAYS);
        return Samples.manifest(Samples.LAND)
                .addSteps(0)
                .addBatches(Samples.batch(log.view, TimeRange.ALWAYS, List.of(tile), IntStream.of(0)));
    }

    /** In parts of a thousand hours. */
    private void stage(long from, long to) {
        for (long first = from; first < to; first += 1000) {
            registry.stage(
                    ingest,
                    UUID.randomUUID(),
                    steps(first, Math.min(to, first + 1000)).build(),
                    1,
                    SOON);
        }
    }

    private BitSet allPages() {
        BitSet pages = new BitSet();
        registry.pages(ingest).forEach(page -> pages.set(page.number()));
        return pages;
    }

    private void commitAll() {
        registry.commit(ingest, allPages(), log.view.version(), List.of(), SOON);
    }

    private void finish() {
        while (registry.canAdvance(ingest)) {
            registry.advance(ingest, SOON);
        }
    }

    private void assertNothingIsLeft() {
        for (CatalogTable table :
                List.of(CatalogTable.BULK_INGESTS, CatalogTable.PAGES, CatalogTable.LEASES, CatalogTable.REFUSALS)) {
            assertThat(log.store.firstKey(table.key)).as("%s", table).isEmpty();
        }
        assertThat(log.replica.head().hasInstallation()).isFalse();
    }

    private List<Long> hoursAt(long snapshot) {
        return log.view.batches(Samples.RAIN.id(), TimeRange.ALWAYS, snapshot).stream()
                .flatMap(batch -> batch.stepsIn(TimeRange.ALWAYS, snapshot).stream())
                .map(step -> step / HOUR)
                .sorted()
                .toList();
    }

    private static List<Long> hours(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }

    private Committed outcome() {
        return ingests().outcomeOf(ingest).orElseThrow();
    }

    private IngestRegistry ingests() {
        return log.replica.ingests((command, _) -> log.append(command.toBuilder()));
    }

    private RetentionRegistry retention() {
        return log.replica.retention((command, _) -> log.append(command.toBuilder()));
    }
}
