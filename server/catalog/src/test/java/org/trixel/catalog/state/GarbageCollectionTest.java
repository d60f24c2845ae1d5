package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.HOUR;
import static org.trixel.catalog.Samples.RAIN;
import static org.trixel.catalog.Samples.assertRefused;
import static org.trixel.catalog.Samples.deleteHours;
import static org.trixel.catalog.Samples.steps;

import com.google.common.collect.Streams;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.SaveTable;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.RocksStore;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.SaveRecord;
import org.trixel.catalog.v1.SavedDataset;
import org.trixel.catalog.view.IngestState;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.result.JobId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.RestoreRequest;

class GarbageCollectionTest {
    private static final Duration WAIT = Duration.ZERO;
    private static final Duration HOUR_LONG = Duration.ofHours(1);

    @TempDir
    Path folder;

    private TestLog log;
    private RetentionRegistry retentionRegistry;
    private IngestRegistry ingestRegistry;

    @BeforeEach
    void start() {
        log = new TestLog(folder.resolve("log"));
        CommandLog writer = (command, _) -> log.append(command.toBuilder());
        retentionRegistry = log.replica.retention(writer);
        ingestRegistry = log.replica.ingests(writer);
    }

    @AfterEach
    void stop() {
        log.close();
    }

    @Test
    void aVersionIsKeptForSevenDaysAfterItIsSupersededNotAfterItWasMade() {
        long first = log.commit(steps(log.view, 0));
        pass(Duration.ofDays(8));
        long second = log.commit(steps(log.view, 0));

        pass(Duration.ofDays(7).minusMinutes(10));
        assertThat(rainAt(first)).hasSize(1);
        retentionRegistry.check(pinned("early", first));

        pass(Duration.ofMinutes(10));
        assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> retentionRegistry.check(pinned("late", first)));
        assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> rainAt(first));
        assertThat(allBatches()).extracting(StoredBatch::version).containsExactly(second);
        assertThat(retentionRegistry.isWaiting()).isFalse();
    }

    @Test
    void aDeletedBatchOfWhichATagHoldsOnlyAPartIsRewritten() {
        keep(HOUR_LONG, HOUR_LONG);
        CompactionRegistry compactions = log.replica.compactions((command, _) -> log.append(command.toBuilder()));
        log.commit(steps(log.view, 0, 1));
        log.commit(steps(log.view, 0));
        changeTag("paper", false);
        log.commit(steps(log.view, 0, 1));
        pass(Duration.ofHours(2));
        assertThat(compactions.batchesWithDeadSpace(9))
                .map(compactions::unitsNeeded)
                .containsExactly(List.of(1));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 180_000_000_000_000L})
    void versionsGoOnExpiringAcrossTheGapThatARecoveryLeaves(long clockVersion) {
        long kept = log.commit(steps(log.view, 0));
        recover(clockVersion);
        long next = log.commit(steps(log.view, 0));
        assertRefused(ErrorCode.UNKNOWN_SNAPSHOT, () -> retentionRegistry.check(pinned("lost", kept + 1)));
        retentionRegistry.check(pinned("kept", kept));

        pass(Duration.ofDays(8));
        assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> rainAt(kept));
        assertThat(allBatches()).extracting(StoredBatch::version).containsExactly(next);
    }

    @Test
    void aKeptJobHoldsTheHorizonButLetsNoNewJobReadAnExpiredVersion() {
        keep(HOUR_LONG, Duration.ofDays(1));
        long first = log.commit(steps(log.view, 0));
        log.confirm("old");
        log.commit(steps(log.view, 0));

        pass(Duration.ofDays(1));
        assertThat(rainAt(first)).hasSize(1);
        assertThat(confirm(pinned("new", first))).isFalse();

        pass(Duration.ofHours(3));
        assertThat(log.view.job(Samples.jobId("old"))).isEmpty();
        assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> rainAt(first));
    }

    @Test
    void aPinnedJobIsEitherRefusedOrKeepsItsVersionWhicheverEntryComesFirst() {
        keep(Duration.ofMinutes(5), HOUR_LONG);
        long first = log.commit(steps(log.view, 0));
        log.commit(steps(log.view, 0));
        log.leaderMillis += Duration.ofMinutes(6).toMillis();

        assertThat(confirm(pinned("just in time", first))).isTrue();
        collectAll();

        assertThat(confirm(pinned("too late", first))).isFalse();
        assertThat(rainAt(first)).hasSize(1);
    }

    @Test
    void aJobThatIsRenewedIsKeptUntilItHasBeenLeftAlone() {
        keep(HOUR_LONG, HOUR_LONG);
        long first = log.commit(steps(log.view, 0));
        log.confirm("long");
        log.commit(steps(log.view, 0));
        for (int hour = 0; hour < 5; hour++) {
            pass(HOUR_LONG);
            retentionRegistry.renew(List.of(Samples.jobId("long"), Samples.jobId("unknown")), WAIT);
        }

        pass(HOUR_LONG);
        assertThat(rainAt(first)).hasSize(1);

        pass(HOUR_LONG);
        assertThat(log.view.job(Samples.jobId("long"))).isEmpty();
        assertThat(rowsOf(
                        CatalogTable.JOBS,
                        CatalogTable.JOB_AGES,
                        CatalogTable.JOB_RENEWALS,
                        CatalogTable.SNAPSHOT_PINS))
                .isZero();
    }

    @Test
    void aLateRepeatOfASubmissionDoesNotBringAForgottenJobBackAtAnotherVersion() {
        keep(HOUR_LONG, Duration.ofMinutes(1));
        assertThat(confirm(pinned("late", log.commit(steps(log.view, 0))))).isTrue();
        pass(HOUR_LONG);
        JobRecord repeat = pinned("late", log.commit(steps(log.view, 0)));

        assertThat(confirm(repeat)).isFalse();
        assertRefused(ErrorCode.UNKNOWN_JOB, () -> retentionRegistry.check(repeat));

        pass(Duration.ofHours(13));
        assertThat(rowsOf(CatalogTable.SPENT_JOB_IDS, CatalogTable.SPENT_JOB_AGES))
                .isZero();
    }

    @Test
    void aShorterRetentionLeavesRunningJobsTimeToBeRenewed() {
        log.confirm("running", "idle");
        pass(HOUR_LONG);

        keep(HOUR_LONG, Duration.ofSeconds(1));
        log.leaderMillis += 4000;
        collectAll();
        retentionRegistry.renew(List.of(Samples.jobId("running")), WAIT);
        log.leaderMillis += 2000;
        collectAll();

        assertThat(log.view.job(Samples.jobId("running"))).isPresent();
        assertThat(log.view.job(Samples.jobId("idle"))).isEmpty();
    }

    @Test
    void aNewLeaderWithAClockFarAheadExpiresNothing() {
        long first = log.commit(steps(log.view, 0));
        log.commit(steps(log.view, 0));

        log.term++;
        log.leaderMillis += Duration.ofDays(400).toMillis();
        collectAll();
        log.leaderMillis += Duration.ofDays(400).toMillis();
        collectAll();

        assertThat(rainAt(first)).hasSize(1);
    }

    @Test
    void aBatchStaysWhileOneOfItsUnitsIsVisibleAndItsIngestNeverCommitsAgain() {
        keep(HOUR_LONG, HOUR_LONG);
        List<UUID> released = listen();
        IngestManifest.Builder manifest = steps(log.view, 0, 1);
        long version = log.commit(manifest);
        UUID ingest = UUID.fromString(manifest.getIngest());
        IngestState.Committed committed = (IngestState.Committed) ingestRegistry.stateOf(ingest);

        log.delete(deleteHours(0, 1));
        pass(Duration.ofHours(2));
        assertThat(ingestRegistry.datasetOf(committed, 0)).hasValue(RAIN.id());

        log.delete(deleteHours(1, 2));
        pass(Duration.ofHours(2));
        assertThat(ingestRegistry.datasetOf(committed, 0)).isEmpty();
        assertThat(released).containsExactly(ingest);
        assertThat(log.commit(manifest)).isEqualTo(version);
        assertThat(rowsOf(
                        CatalogTable.BATCHES,
                        CatalogTable.TIME_INDEX,
                        CatalogTable.UNITS,
                        CatalogTable.HIDDEN_BATCHES,
                        CatalogTable.VERSION_AGES))
                .isZero();
    }

    @Test
    void anIngestThatLostOnlyItsFirstBatchStillListsTheOthers() {
        keep(HOUR_LONG, HOUR_LONG);
        log.commit(manyBatches(2));
        log.delete(deleteHours(0, 1));
        pass(Duration.ofHours(2));

        assertThat(allBatches()).extracting(batch -> batch.id().number()).containsExactly(1);
    }

    @Test
    void aLargeBacklogGoesInSeveralEntries() {
        keep(Duration.ofMinutes(1), HOUR_LONG);
        log.commit(manyBatches(2500));
        log.delete(deleteHours(0, 2500));
        log.leaderMillis += Duration.ofMinutes(2).toMillis();

        assertThat(retentionRegistry.collect(WAIT)).isTrue();
        assertThat(allBatches()).isNotEmpty();
        assertThat(retentionRegistry.isWaiting()).isTrue();

        collectAll();
        assertThat(allBatches()).isEmpty();
    }

    @Test
    void aLateRepeatOfAChangeOfRetentionDoesNotUndoALaterOne() {
        RetentionPolicy brief = new RetentionPolicy(HOUR_LONG, HOUR_LONG);
        retentionRegistry.setPolicy(brief, 0, WAIT);
        retentionRegistry.setPolicy(brief, 0, WAIT);
        retentionRegistry.setPolicy(RetentionPolicy.DEFAULT, 1, WAIT);

        assertRefused(ErrorCode.BAD_ARGUMENT, () -> retentionRegistry.setPolicy(brief, 0, WAIT));
        assertThat(retentionRegistry.state().policy()).isEqualTo(RetentionPolicy.DEFAULT);
    }

    @Test
    void aLateRepeatOfARefusedRequestIsRefusedWhateverHasTheNameByThen() {
        UUID drop = UUID.randomUUID();
        Command.Builder delete = Command.newBuilder().setDelete(Samples.deleteHours(0, 1));
        assertRefused(ErrorCode.DATASET_EXISTS, () -> log.create("rival", RAIN));
        retentionRegistry.drop(UUID.randomUUID(), "rain", log.view.version(), WAIT);
        assertRefused(ErrorCode.DATASET_EXISTS, () -> log.create("rival", RAIN));
        assertRefused(ErrorCode.UNKNOWN_DATASET, () -> log.append(delete));
        assertRefused(ErrorCode.UNKNOWN_DATASET, () -> retentionRegistry.drop(drop, "rain", log.view.version(), WAIT));

        log.create("second", RAIN);
        assertRefused(ErrorCode.UNKNOWN_DATASET, () -> log.append(delete));
        assertRefused(ErrorCode.UNKNOWN_DATASET, () -> retentionRegistry.drop(drop, "rain", log.view.version(), WAIT));
        assertThat(log.view.dataset("rain")).isPresent();
    }

    @Test
    void aDropCanBeUndoneWhileTheVersionBeforeItIsKept() {
        long before = log.commit(steps(log.view, 0));
        IngestManifest.Builder late = steps(log.view, 1);
        long dropped = dropRain();
        pass(Duration.ofDays(7).minusMinutes(10));
        assertRefused(
                ErrorCode.WRITE_CONFLICT,
                () -> retentionRegistry.restore(
                        restoring(0).toBuilder().setSeenVersion(before).build(), WAIT));
        RestoreRequest request = restoring(0);
        long restored = retentionRegistry.restore(request, WAIT);

        assertThat(rainAt(restored)).hasSize(1);
        retentionRegistry.check(pinned("before", before));
        assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> retentionRegistry.check(pinned("between", dropped)));
        assertRefused(
                ErrorCode.WRITE_CONFLICT,
                () -> log.append(Command.newBuilder().setCommit(late.setSeenVersion(before))));
        pass(Duration.ofDays(8));
        assertThat(rainAt(restored)).hasSize(1);

        dropRain();
        assertThat(retentionRegistry.restore(request, WAIT)).isEqualTo(restored);
        assertThat(log.view.dataset("rain")).as("after a late repeat").isEmpty();
        pass(Duration.ofDays(7));
        assertRefused(ErrorCode.UNKNOWN_DATASET, () -> retentionRegistry.restore(restoring(0), WAIT));
        assertThat(allBatches()).isEmpty();
    }

    @Test
    void anEarlierDatasetOfANameCanBeRestoredAndNoVersionThenReadsAsAnother() {
        log.commit(steps(log.view, 0));
        long first = dropRain();
        log.create("second", RAIN);
        assertRefused(ErrorCode.DATASET_EXISTS, () -> retentionRegistry.restore(restoring(first), WAIT));
        dropRain();
        long restored = retentionRegistry.restore(restoring(first), WAIT);
        assertThat(log.view.summary("rain").units()).isEqualTo(1);

        dropRain();
        log.create("third", RAIN);
        Dataset third = log.view.dataset("rain").orElseThrow();
        assertThat(third.generation()).isEqualTo(2);
        JobRecord job = pinned("job", restored).toBuilder()
                .setDatasets(0, third.id().toString())
                .build();
        assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> retentionRegistry.check(job));
    }

    @Test
    void aDatasetKeepsItsOlderVersionsThoughAnEarlierOneOfItsNameWasRestoredMeanwhile() {
        long ofFirst = log.commit(steps(log.view, 0));
        long firstDrop = dropRain();
        log.create("second", RAIN);
        long secondDrop = dropRain();
        long firstAgain = retentionRegistry.restore(restoring(firstDrop), WAIT);
        long nameFreed = dropRain();
        long secondAgain = retentionRegistry.restore(restoring(secondDrop), WAIT);
        long lastDrop = dropRain();
        var _ = retentionRegistry.restore(restoring(lastDrop), WAIT);

        LongConsumer read = version -> retentionRegistry.check(pinned("job", version).toBuilder()
                .setDatasets(0, log.view.dataset("rain").orElseThrow().id().toString())
                .build());
        LongStream.of(firstDrop, secondAgain).forEach(read);
        LongStream.of(ofFirst, secondDrop, firstAgain, nameFreed, lastDrop)
                .forEach(version -> assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> read.accept(version)));
    }

    /** A backup's own copy of the state has its first entry, and lacks its second. */
    @Test
    void aCatalogThatWasRecoveredFromABackupGoesOnHoldingItsBatches() {
        keep(HOUR_LONG, HOUR_LONG);
        BackupRegistry backups = log.replica.backups((command, _) -> log.append(command.toBuilder()));
        log.commit(steps(log.view, 0));
        backups.noteBegun(UUID.randomUUID(), WAIT);
        recover(0);
        log.commit(steps(log.view, 0));
        List<StoredBatch> batches = allBatches();
        dropRain();

        pass(Duration.ofHours(2));
        assertThat(allBatches()).isEmpty();
        assertThat(batches).map(batch -> isHeld(backups, batch)).containsExactly(true, false);
    }

    @Test
    void theBatchesThatABackupNamesAreHeldForSevenDaysAndNoOthers() {
        keep(HOUR_LONG, HOUR_LONG);
        BackupRegistry backups = log.replica.backups((command, _) -> log.append(command.toBuilder()));
        UUID backup = UUID.randomUUID();
        log.commit(steps(log.view, 0));
        backups.noteBegun(backup, WAIT);
        log.commit(steps(log.view, 0));
        backups.noteTaken(backup, WAIT);
        log.commit(steps(log.view, 0));
        List<StoredBatch> batches = allBatches();
        Predicate<StoredBatch> isHeld = batch -> isHeld(backups, batch);
        dropRain();

        assertRefused(ErrorCode.WRITE_CONFLICT, () -> backups.release(0, WAIT));
        pass(Duration.ofDays(7).minusMinutes(10));
        assertThat(allBatches()).isEmpty();
        assertThat(batches).map(isHeld::test).containsExactly(true, true, false);

        List<UUID> released = listen();
        pass(Duration.ofMinutes(20));
        assertThat(batches).noneMatch(isHeld);
        assertThat(released).hasSize(2);
        assertThat(rowsOf(CatalogTable.HOLDS, CatalogTable.HOLD_AGES)).isZero();
        assertThat(retentionRegistry.isWaiting()).isFalse();
    }

    @Test
    void aPurgedDatasetIsKeptForItsJobsAloneAndThenLeavesNoRows() {
        long version = log.commit(manyBatches(2500));
        log.confirm("before");
        retentionRegistry.drop(UUID.randomUUID(), "rain", log.view.version(), true, WAIT);

        assertThat(log.view.dataset("rain")).isEmpty();
        log.confirm("after");
        assertThat(log.view.job(Samples.jobId("after"))).isEmpty();
        pass(Duration.ofDays(1));
        assertThat(rainAt(version)).hasSize(2500);
        assertThat(log.view.datasetById(RAIN.id())).isPresent();

        pass(Duration.ofHours(3));
        assertRefused(ErrorCode.UNKNOWN_DATASET, () -> rainAt(version));
        assertThat(log.view.datasetById(RAIN.id())).isEmpty();
        assertThat(rowsOf(
                        CatalogTable.BATCHES,
                        CatalogTable.TIME_INDEX,
                        CatalogTable.UNITS,
                        CatalogTable.BUCKET_STATISTICS,
                        CatalogTable.TOTALS))
                .isZero();
    }

    @Test
    void aNameThatIsCreatedAgainSharesNothingWithTheOldDataset() {
        IngestManifest.Builder done = steps(log.view, 0);
        long before = log.commit(done);
        IngestManifest.Builder inFlight = steps(log.view, 1);
        log.confirm("keeps the old one");
        UUID request = UUID.randomUUID();
        long dropped = retentionRegistry.drop(request, "rain", log.view.version(), WAIT);
        log.create("first", RAIN);
        assertThat(log.view.dataset("rain")).as("a late repeat of its creation").isEmpty();

        log.create("second", RAIN);
        Dataset again = log.view.dataset("rain").orElseThrow();

        assertRefused(ErrorCode.UNKNOWN_DATASET, () -> log.commit(inFlight));
        assertThat(log.commit(done)).isEqualTo(before);
        assertThat(retentionRegistry.drop(request, "rain", log.view.version(), WAIT))
                .isEqualTo(dropped);
        assertThat(log.view.summary("rain").units()).isZero();
        JobRecord.Builder ofNew =
                pinned("job", before).toBuilder().setDatasets(0, again.id().toString());
        assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> retentionRegistry.check(ofNew.build()));

        long after = log.commit(steps(log.view, 0).setDataset(again.id().toString()));
        assertThat(rainAt(before)).hasSize(1);
        pass(Duration.ofDays(7));
        assertThat(log.view.batches(again.id(), TimeRange.ALWAYS, after))
                .extracting(StoredBatch::version)
                .containsExactly(after);
        assertThat(allBatches()).hasSize(1);
    }

    /** A replica writes its store before it publishes the new head. */
    @Test
    void aSearchThatRacesCollectionIsRefusedAndNeverReadsAsEmpty() {
        try (RocksStore store = new RocksStore(folder.resolve("racing"))) {
            keep(HOUR_LONG, HOUR_LONG);
            long first = log.commit(steps(log.view, 0));
            log.delete(deleteHours(0, 1));
            CatalogReplica replica = new CatalogReplica(store, log.federation, 100, () -> {});
            log.entries.forEach(replica::apply);
            StateView behind = new StateView(store, log.federation);

            pass(Duration.ofHours(2));
            log.entries.forEach(replica::apply);

            assertThat(behind.horizon()).isZero();
            assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> behind.batches(RAIN.id(), TimeRange.ALWAYS, first));
        }
    }

    @Test
    void aStateOfAnotherFormatIsNotOpened() {
        Path other = folder.resolve("other");
        try (RocksStore store = new RocksStore(other.resolve("state"))) {
            PendingWrites pendingWrites = new PendingWrites();
            pendingWrites.put(
                    CatalogTable.HEAD.key,
                    Head.newBuilder().setFormat(StateFormat.NEWEST + 1).build());
            store.write(pendingWrites);
        }

        assertRefused(ErrorCode.BAD_ARGUMENT, () -> new CatalogReplica(other, log.federation, 100, () -> {}));
    }

    @Test
    void aTagKeepsOnlyTheBatchesOfItsVersionAndAJobOutlivesItsRemoval() {
        keep(HOUR_LONG, HOUR_LONG);
        log.commit(steps(log.view, 0));
        long tagged = log.commit(steps(log.view, 0));
        changeTag("paper", false);
        long between = log.commit(steps(log.view, 0));
        long newest = log.commit(steps(log.view, 0));

        pass(Duration.ofHours(3));
        assertThat(allBatches()).extracting(StoredBatch::version).containsExactly(tagged, newest);
        assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> rainAt(between));
        assertThat(confirm(pinned("rerun", tagged))).isTrue();

        changeTag("paper", true);
        pass(HOUR_LONG);
        assertThat(confirm(pinned("late", tagged))).isFalse();
        assertThat(rainAt(tagged)).hasSize(1);

        pass(HOUR_LONG);
        assertRefused(ErrorCode.EXPIRED_SNAPSHOT, () -> rainAt(tagged));
        assertThat(allBatches()).extracting(StoredBatch::version).containsExactly(newest);
        assertThat(rowsOf(CatalogTable.TAGGED_VERSIONS, CatalogTable.TAGGED_BATCHES))
                .isZero();
        assertThat(retentionRegistry.isWaiting()).isFalse();
    }

    @Test
    void aBatchThatTwoTaggedVersionsHoldOutlivesTheFirstTag() {
        keep(HOUR_LONG, HOUR_LONG);
        long first = log.commit(steps(log.view, 0));
        changeTag("one", false);
        long second = log.commit(steps(log.view, 1));
        changeTag("two", false);
        log.commit(steps(log.view, 0, 1));
        pass(Duration.ofHours(2));

        changeTag("one", true);
        pass(Duration.ofHours(2));
        assertThat(rainAt(second)).extracting(StoredBatch::version).containsExactly(first, second);
    }

    @Test
    void aTagPreventsNoDropButAJobAtItsVersionKeepsTheDataset() {
        keep(HOUR_LONG, Duration.ofDays(1));
        long tagged = log.commit(steps(log.view, 0));
        changeTag("paper", false);
        log.commit(steps(log.view, 0));
        pass(Duration.ofHours(2));
        assertThat(confirm(pinned("rerun", tagged))).isTrue();

        retentionRegistry.drop(UUID.randomUUID(), "rain", log.view.version(), WAIT);
        pass(Duration.ofHours(12));
        assertThat(rainAt(tagged)).hasSize(1);

        pass(Duration.ofDays(1));
        assertThat(allBatches()).isEmpty();
    }

    @Test
    void compactionKeepsTheUnitsOfATaggedVersionAndDoesNotRewriteThemInVain() {
        keep(HOUR_LONG, HOUR_LONG);
        CompactionRegistry compactions = log.replica.compactions((command, _) -> log.append(command.toBuilder()));
        log.commit(steps(log.view, 0, 1));
        changeTag("paper", false);
        log.commit(steps(log.view, 0));
        pass(Duration.ofHours(2));
        StoredBatch halfHidden = allBatches().getFirst();
        assertThat(compactions.unitsNeeded(halfHidden)).containsExactly(0, 1);
        assertThat(compactions.batchesWithDeadSpace(9)).isEmpty();

        changeTag("paper", true);
        pass(HOUR_LONG);
        assertThat(compactions.unitsNeeded(halfHidden)).containsExactly(1);
        assertThat(compactions.batchesWithDeadSpace(9)).hasSize(1);
    }

    @Test
    void aReplacedSaveIsKeptForAsLongAsAVersionReadsIt() {
        DatasetId saved = new DatasetId("saved", 0);
        log.append(Command.newBuilder()
                .setCreate(Command.Create.newBuilder()
                        .setRequest("saved")
                        .setDataset(DatasetWire.encode(RAIN).toBuilder().setName(saved.name()))
                        .setSaved(SavedDataset.getDefaultInstance())));
        keep(HOUR_LONG, HOUR_LONG);
        long tagged = save(saved, 1);
        changeTag("paper", false);
        save(saved, 1);
        long longer = save(saved, 2);
        long replaced = save(saved, 1);
        pass(Duration.ofHours(2));
        long newest = save(saved, 1);

        SaveTable table = new SaveTable(log.store);
        assertThat(table.liveSaves(saved, tagged))
                .extracting(SaveRecord::getVersion)
                .containsExactly(tagged);
        assertThat(table.liveSaves(saved, replaced))
                .extracting(SaveRecord::getVersion)
                .containsExactly(longer, replaced);
        assertThat(table.liveSaves(saved, newest))
                .extracting(SaveRecord::getVersion)
                .containsExactly(longer, newest);
        assertThat(rowsOf(CatalogTable.SAVES)).isEqualTo(4);
    }

    private long save(DatasetId dataset, int hours) {
        IngestManifest.Builder manifest = steps(log.view, 0).setDataset(dataset.name());
        manifest.getSaveBuilder()
                .setJob(UUID.randomUUID().toString())
                .getTimeBuilder()
                .setEnd(hours * HOUR);
        return log.commit(manifest);
    }

    private void changeTag(String name, boolean remove) {
        log.append(Command.newBuilder()
                .setChangeTag(Command.ChangeTag.newBuilder()
                        .setRequest(UUID.randomUUID().toString())
                        .setSeenIndex(log.view.index())
                        .setName(name)
                        .setRemove(remove)));
    }

    private void keep(Duration versions, Duration jobs) {
        retentionRegistry.setPolicy(
                new RetentionPolicy(versions, jobs), retentionRegistry.state().changes(), WAIT);
    }

    private void pass(Duration time) {
        for (long tick = 0; tick < time.toMinutes() / 10; tick++) {
            log.leaderMillis += Duration.ofMinutes(10).toMillis();
            collectAll();
        }
    }

    private void recover(long clockVersion) {
        log.replica.apply(Entry.newBuilder()
                .setTerm(++log.term)
                .setIndex(log.replica.index() + 1)
                .setRecovery(1)
                .setClockVersion(clockVersion)
                .build());
    }

    private boolean isHeld(BackupRegistry backups, StoredBatch batch) {
        return backups.heldAt(
                        log.view.federation().members().getFirst(),
                        log.view.tileMap(),
                        new IngestState.Committed(batch.serial()))
                .test(new PieceKey(batch.id(), Samples.tile(0)));
    }

    private long dropRain() {
        return retentionRegistry.drop(UUID.randomUUID(), "rain", log.view.version(), WAIT);
    }

    private RestoreRequest restoring(long droppedIn) {
        return RestoreRequest.newBuilder()
                .setId(UUID.randomUUID().toString())
                .setDataset("rain")
                .setSeenVersion(log.view.version())
                .setDroppedIn(droppedIn)
                .build();
    }

    private void collectAll() {
        for (int entry = 0; retentionRegistry.collect(WAIT); entry++) {
            assertThat(entry).isLessThan(20);
        }
    }

    private static JobRecord pinned(String id, long snapshot) {
        return Samples.job(id).toBuilder().setSnapshot(snapshot).build();
    }

    private boolean confirm(JobRecord job) {
        Command.Confirm.Builder confirm = Command.Confirm.newBuilder();
        confirm.addJobsBuilder().setRecord(job).setPinned(true);
        log.append(Command.newBuilder().setConfirm(confirm));
        return log.view.job(new JobId(job.getId())).equals(Optional.of(job));
    }

    private IngestManifest.Builder manyBatches(int hours) {
        IngestManifest.Builder manifest = Samples.manifest(RAIN);
        for (int hour = 0; hour < hours; hour++) {
            long time = hour * HOUR;
            manifest.addSteps(time)
                    .addBatches(Samples.batch(
                            log.view, new TimeRange(time, time + 1), List.of(Samples.tile(time)), IntStream.of(hour)));
        }
        return manifest;
    }

    private List<StoredBatch> rainAt(long snapshot) {
        return log.view.batches(RAIN.id(), TimeRange.ALWAYS, snapshot);
    }

    private List<StoredBatch> allBatches() {
        return log.view.ingestsAfter(0, Integer.MAX_VALUE).stream()
                .flatMap(ingest -> Streams.stream(ingest.batches()))
                .toList();
    }

    private List<UUID> listen() {
        List<UUID> released = new ArrayList<>();
        ingestRegistry.listen(new IngestRegistry.Listener() {
            @Override
            public void released(UUID ingest) {
                released.add(ingest);
            }

            @Override
            public void stateReplaced() {}
        });
        return released;
    }

    private long rowsOf(CatalogTable... tables) {
        List<CatalogTable> found = new ArrayList<>();
        List.of(tables).forEach(table -> log.store.scan(table.key, table.key.end(), (_, _) -> found.add(table)));
        return found.size();
    }
}
