package org.trixel.catalog.state.commands;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.HOUR;
import static org.trixel.catalog.Samples.assertRefused;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.BackupRegistry;
import org.trixel.catalog.state.CompactionRegistry;
import org.trixel.catalog.state.RetentionRegistry;
import org.trixel.catalog.state.TestLog;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.IngestState;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.CompactionSource;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipt;

/** Compactions among ingests, deletes and searches. */
class CompactionCommandsTest {
    private static final Duration SOON = Duration.ZERO;
    private static final int HOURS = 40;

    private TestLog log;
    private CompactionRegistry compactions;
    /** What is in the pieces: for each batch and unit, the hour and the version of the ingest that gave it. */
    private final Map<BatchId, Map<Integer, Cells>> pieces = new ConcurrentHashMap<>();

    private record Cells(long hour, long version, int band) {}

    private record Planned(UUID id, Halo ingestHalo, List<CompactionSource> sources, List<Receipt> receipts) {}

    @BeforeEach
    void start(@TempDir Path folder) {
        log = new TestLog(folder);
        compactions = log.replica.compactions((command, _) -> log.append(command.toBuilder()));
    }

    @AfterEach
    void stop() {
        log.close();
    }

    /** A compaction is planned, then other changes come, and only then does it commit. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everySnapshotHoldsWhatAPlainModelSays(long seed) {
        Random random = new Random(seed);
        List<Set<Cells>> model = new ArrayList<>(List.of(Set.of()));
        for (int round = 0; round < 25; round++) {
            change(model, random);
            List<StoredBatch> some =
                    allBatches().stream().filter(_ -> random.nextInt(3) > 0).toList();
            Optional<Planned> planned = some.isEmpty() ? Optional.empty() : Optional.of(plan(some, 0));
            IntStream.range(0, random.nextInt(4)).forEach(_ -> change(model, random));
            long units = log.view.summary("rain").units();
            planned.ifPresent(this::commit);

            assertThat(log.view.version()).isEqualTo(model.size() - 1);
            assertThat(log.view.summary("rain").units()).isEqualTo(units);
            assertThat(log.view.summary("rain").cells())
                    .isEqualTo(10L * model.getLast().size());
            for (int snapshot = 0; snapshot < model.size(); snapshot++) {
                assertThat(visibleAt(snapshot)).containsExactlyInAnyOrderElementsOf(model.get(snapshot));
            }
        }
        assertThat(compactions.state().getBatchesReplaced()).isGreaterThan(50);
    }

    @Test
    void aCompactedPieceIsNeededOnlyWhereAndWhenAVisibleGranuleLies() {
        Tile here = Samples.tile(0);
        Tile elsewhere = new Tile(new Trixel(here.trixel().id() + 1), here.period());
        TimeRange early = new TimeRange(0, HOUR);
        TimeRange late = new TimeRange(HOUR, 2 * HOUR);
        commitGranule("early", here, early);
        commitGranule("late", here, late);
        long before = commitGranule("elsewhere", elsewhere, early);
        commit(plan(allBatches(), 0));
        long after =
                log.delete(Samples.delete(Samples.SWATH).setGranule("early").build());

        StoredBatch compacted = allBatches().getFirst();
        assertThat(compacted.mayShowCells(here, early, before)).isTrue();
        assertThat(compacted.mayShowCells(here, early, after)).isFalse();
        assertThat(compacted.mayShowCells(here, late, after)).isTrue();
        assertThat(compacted.mayShowCells(elsewhere, early, after)).isTrue();
    }

    /** A recovery may keep the catalog of a node that has seen only some of these compactions. */
    @Test
    void everyBatchThatABackupsCellsPassThroughIsHeldAndNoOther() {
        BackupRegistry backups = log.replica.backups((command, _) -> log.append(command.toBuilder()));
        UUID backup = UUID.randomUUID();
        ingest(1, 0);
        backups.noteBegun(backup, SOON);
        backups.noteTaken(backup, SOON);
        List<StoredBatch> removed = new ArrayList<>();
        for (long hour = 1; hour <= 3; hour++) {
            ingest(1, hour);
            removed.addAll(allBatches());
            commit(plan(allBatches(), 0));
        }

        assertThat(allBatches()).hasSize(1);
        assertThat(removed)
                .hasSize(6)
                .allSatisfy(batch -> assertThat(backups.heldAt(
                                        log.view.federation().members().getFirst(),
                                        log.view.tileMap(),
                                        new IngestState.Committed(batch.serial()))
                                .test(new PieceKey(batch.id(), Samples.tile(0))))
                        .isEqualTo(batch.times().start() == 0));
    }

    private long commitGranule(String name, Tile tile, TimeRange times) {
        return log.commit(Samples.manifest(Samples.SWATH)
                .addGranules(name)
                .addBatches(Samples.batch(log.view, times, List.of(tile), IntStream.of(0))));
    }

    /** Sources and compacted batch are in different span classes, so a search reads their rows at different moments. */
    @Test
    void aSearchThatRacesACompactionSeesTheSourcesOrTheResultButNeverBothOrNeither() {
        int hours = 600;
        LongStream.range(0, hours).forEach(hour -> ingest(1, hour));
        long snapshot = log.view.version();
        AtomicBoolean isOver = new AtomicBoolean();
        AtomicLong fresh = new AtomicLong();
        Runnable search = () -> {
            while (!isOver.get()) {
                // A range of its own, so that no answer comes from the cache.
                TimeRange times = new TimeRange(-fresh.incrementAndGet(), hours * HOUR);
                assertThat(log.view.batches(Samples.RAIN.id(), times, snapshot).stream()
                                .flatMap(batch -> requireNonNull(pieces.get(batch.id())).values().stream())
                                .map(Cells::hour)
                                .sorted()
                                .toList())
                        .isEqualTo(LongStream.range(0, hours).boxed().toList());
            }
        };
        try (TaskGroup taskGroup = new TaskGroup(4)) {
            IntStream.range(0, 4).forEach(_ -> taskGroup.start(search));
            try {
                for (List<StoredBatch> all = allBatches(); all.size() > 1; all = allBatches()) {
                    commit(plan(all.subList(0, 2), 0));
                }
            } finally {
                isOver.set(true);
            }
            taskGroup.awaitAll();
        }
    }

    @Test
    void aSourceThatOutlivesItsRecordNeverShowsAUnitThatWasHiddenSince() {
        ingest(1, 0);
        ingest(1, 1);
        StoredBatch stale = allBatches().getFirst();
        commit(plan(allBatches(), 0));
        long version = log.delete(Samples.deleteHours(0, 1));

        assertThat(stale.isVisible(0, 2)).isTrue();
        assertRefused(ErrorCode.DATA_UNAVAILABLE, () -> stale.isVisible(0, version));
    }

    @Test
    void aSourceThatOutlivesItsRecordListsNoUnitsButHasItsCallerTryAgain() {
        ingest(1, 0);
        ingest(1, 1);
        StoredBatch stale = allBatches().getFirst();
        commit(plan(allBatches(), 0));

        assertRefused(ErrorCode.OVERLOADED, () -> stale.stepsIn(TimeRange.ALWAYS, 2));
        assertRefused(ErrorCode.OVERLOADED, () -> stale.boundedStepsIn(TimeRange.ALWAYS, 2));
        assertRefused(ErrorCode.OVERLOADED, () -> stale.unitsAt(2));
    }

    @Test
    void aCompactionDoesNotHideAWriteFromALateIngest() {
        Command.Builder late = Command.newBuilder().setCommit(Samples.steps(log.view, 0));
        ingest(1, 0);
        ingest(1, 1);
        commit(plan(allBatches(), 0));

        assertRefused(ErrorCode.WRITE_CONFLICT, () -> log.append(late));
    }

    @Test
    void ofTwoCompactionsOfTheSameBatchesOneCommitsHoweverOftenItIsSent() {
        ingest(1, 0);
        ingest(1, 1);
        Planned first = plan(allBatches(), 0);
        Planned second = plan(allBatches(), 0);
        commit(first);
        commit(first);

        assertRefused(ErrorCode.STALE_INGEST, () -> commit(second));
        assertThat(allBatches()).map(StoredBatch::id).containsExactly(new BatchId(first.id(), 0));
    }

    @Test
    void aCompactionThatWasPlannedBeforeAWideningMustBePlannedAgain() {
        ingest(1, 0);
        ingest(1, 1);
        Planned unaware = plan(allBatches(), 0);
        log.beginWidening(unaware.ingestHalo().union(new Halo(500_000_000, 0)));

        assertRefused(ErrorCode.STALE_INGEST, () -> commit(unaware));
        commit(plan(allBatches(), 0));
        assertThat(allBatches()).hasSize(1);
    }

    @Test
    void aCompactionThatWasAbortedOrHasTooFewCopiesReleasesNothing() {
        ingest(1, 0);
        ingest(1, 1);
        Planned aborted = plan(allBatches(), 0);
        Planned wiped = plan(allBatches(), 0);
        log.replica.ingests((command, _) -> log.append(command.toBuilder())).abort(aborted.id(), SOON);
        assertRefused(ErrorCode.STALE_INGEST, () -> commit(aborted));
        wiped.receipts().subList(0, 4).forEach(receipt -> log.register(receipt.getNode(), "empty" + receipt, 1, 0));
        assertRefused(ErrorCode.STALE_INGEST, () -> commit(wiped));

        assertThat(allBatches()).hasSize(2);
    }

    @Test
    void aUnitIsLeftOutOnlyOnceNoVersionThatIsKeptHoldsIt() {
        ingest(1, 0, 1, 2, 3);
        long version = log.delete(Samples.deleteHours(0, 1));
        Planned early = plan(allBatches(), version);
        assertThat(compactions.batchesWithDeadSpace(10)).isEmpty();
        assertRefused(ErrorCode.BAD_ARGUMENT, () -> commit(early));

        RetentionRegistry retentionRegistry = log.replica.retention((command, _) -> log.append(command.toBuilder()));
        for (int round = 0; log.view.horizon() < version && round < 10_000; round++) {
            log.leaderMillis += HOUR;
            retentionRegistry.collect(SOON);
        }
        commit(plan(compactions.batchesWithDeadSpace(10), log.view.horizon()));

        assertThat(compactions.batchesWithDeadSpace(10)).isEmpty();
        assertThat(allBatches()).map(StoredBatch::unitCount).containsExactly(3);
        assertThat(visibleAt(version)).map(Cells::hour).containsExactlyInAnyOrder(1L, 2L, 3L);
        assertThat(visibleAt(log.delete(Samples.deleteHours(2, 3))))
                .map(Cells::hour)
                .containsExactlyInAnyOrder(1L, 3L);
    }

    @Test
    void aSwathIsDescribedAsIfItsGranulesHadStayedApart() {
        for (int hour = 0; hour < 2; hour++) {
            TimeRange times = new TimeRange(hour * HOUR, (hour + 1) * HOUR);
            log.commit(Samples.manifest(Samples.SWATH)
                    .addGranules("orbit" + hour)
                    .addBatches(Samples.batch(log.view, times, List.of(Samples.tile(0)), IntStream.of(0))
                            .setCells(100 + 900 * hour)));
        }
        CatalogView.Summary before = log.view.summary("swath");
        commit(plan(allBatches(), 0));
        assertThat(log.view.summary("swath")).isEqualTo(before);

        log.delete(Samples.delete(Samples.SWATH).setGranule("orbit1").build());
        assertThat(log.view.summary("swath").cells()).isEqualTo(100);
        assertThat(log.view.summary("swath").times()).contains(new TimeRange(0, HOUR));
    }

    private void change(List<Set<Cells>> model, Random random) {
        Set<Cells> live = new HashSet<>(model.getLast());
        if (random.nextInt(4) == 0) {
            long from = random.nextInt(HOURS);
            log.delete(Samples.deleteHours(from, from + 5));
            live.removeIf(cells -> cells.hour() >= from && cells.hour() < from + 5);
        } else {
            long[] hours = random.longs(3, 0, HOURS).distinct().toArray();
            live.removeIf(cells -> Longs.contains(hours, cells.hour()));
            live.addAll(ingest(1 + random.nextInt(2), hours));
        }
        model.add(live);
    }

    /** Every step is spread over as many batches as there are bands. */
    private List<Cells> ingest(int bands, long... hours) {
        IngestManifest.Builder manifest = Samples.steps(log.view, hours);
        IntStream.range(1, bands).forEach(_ -> manifest.addBatches(manifest.getBatches(0)));
        long version = log.commit(manifest);
        List<Cells> added = new ArrayList<>();
        for (int band = 0; band < bands; band++) {
            Map<Integer, Cells> units = new HashMap<>();
            for (long hour : hours) {
                units.put(units.size(), new Cells(hour, version, band));
            }
            pieces.put(new BatchId(UUID.fromString(manifest.getIngest()), band), units);
            added.addAll(units.values());
        }
        return added;
    }

    private Planned plan(List<StoredBatch> batches, long horizon) {
        UUID id = UUID.randomUUID();
        Map<Integer, Cells> built = new HashMap<>();
        List<CompactionSource> sources = new ArrayList<>();
        for (StoredBatch batch : batches) {
            List<Integer> kept = batch.unitsNeededFrom(horizon);
            kept.forEach(unit -> built.put(
                    built.size(), pieces.getOrDefault(batch.id(), Map.of()).get(unit)));
            sources.add(CompactionSource.newBuilder()
                    .setSerial(batch.serial())
                    .setId(ModelWire.encode(batch.id()))
                    .addAllUnits(kept)
                    .build());
        }
        pieces.put(new BatchId(id, 0), built);
        List<Tile> tiles = batches.stream()
                .flatMap(batch -> batch.footprint().stream())
                .distinct()
                .toList();
        return new Planned(
                id,
                log.view.dataset("rain").orElseThrow().ingestHalo(),
                sources,
                Samples.batch(log.view, TimeRange.ALWAYS, tiles, IntStream.empty())
                        .getReceiptsList());
    }

    private void commit(Planned compaction) {
        compactions.commit(
                compaction.id(),
                Optional.of(compaction.ingestHalo()),
                compaction.sources(),
                compaction.receipts(),
                SOON);
    }

    private List<StoredBatch> allBatches() {
        return log.view.ingestsAfter(0, Integer.MAX_VALUE).stream()
                .flatMap(ingest -> Streams.stream(ingest.batches()))
                .toList();
    }

    private List<Cells> visibleAt(long snapshot) {
        return log.view.batches(Samples.RAIN.id(), TimeRange.ALWAYS, snapshot).stream()
                .flatMap(batch -> requireNonNull(pieces.get(batch.id())).entrySet().stream()
                        .filter(unit -> batch.isVisible(unit.getKey(), snapshot))
                        .map(Map.Entry::getValue))
                .toList();
    }
}
