package org.trixel.catalog.state.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.HOUR;
import static org.trixel.catalog.Samples.assertRefused;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.TestLog;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestManifest;

/** What the state machine accepts and refuses. */
class CatalogStateMachineTest {
    private static final Halo WIDE = new Halo(10_000_000, HOUR);
    private static final Halo LONG = new Halo(0, 5 * HOUR);

    private TestLog log;

    @BeforeEach
    void open(@TempDir Path folder) {
        log = new TestLog(folder);
    }

    @AfterEach
    void close() {
        log.close();
    }

    @Test
    void aLateRepeatChangesNothing() {
        IngestManifest.Builder first = Samples.steps(log.view, 0);
        DeleteRequest delete = Samples.deleteHours(0, 1);
        log.commit(first);
        log.delete(delete);
        log.commit(Samples.steps(log.view, 0));
        log.beginWidening(WIDE);

        assertThat(log.commit(first)).isEqualTo(1);
        assertThat(log.delete(delete)).isEqualTo(2);
        log.create("first", Samples.RAIN);
        assertRefused(ErrorCode.DATASET_EXISTS, () -> log.create("second", Samples.RAIN));
        assertThat(log.view.batches(Samples.RAIN.id(), TimeRange.ALWAYS, log.view.version()))
                .map(StoredBatch::version)
                .containsExactly(3L);
        assertThat(rain().ingestHalo()).isEqualTo(WIDE);
    }

    @Test
    void aStepKeepsItsExperimentUntilItIsDeleted() {
        log.commit(Samples.steps(log.view, 0, 1).addExperiments("").addExperiments("ssp126"));
        log.commit(Samples.steps(log.view, 0).addExperiments("ssp585"));

        assertRefused(
                ErrorCode.SCHEMA_MISMATCH,
                () -> log.commit(Samples.steps(log.view, 1).addExperiments("ssp585")));
        log.delete(Samples.deleteHours(1, 2).toBuilder().setSeenVersion(2).build());
        assertThat(log.commit(Samples.steps(log.view, 1).addExperiments("ssp585")))
                .isEqualTo(4);
    }

    @Test
    void experimentsMustBeShortAndOneForEachStep() {
        assertRefused(
                ErrorCode.BAD_ARGUMENT,
                () -> log.commit(Samples.steps(log.view, 0, 1).addExperiments("ssp126")));
        assertRefused(
                ErrorCode.LIMIT_EXCEEDED,
                () -> log.commit(Samples.steps(log.view, 0).addExperiments("s".repeat(257))));
    }

    @Test
    void receiptsFromReplacedDisksDoNotCountButHandoffNodesDo() {
        IngestManifest.Builder early = Samples.steps(log.view, 0);
        IngestManifest.Builder late = Samples.steps(log.view, 1);
        Tile tile = Samples.tile(0);
        List<Member> atA = log.view.tileMap().candidates(tile, "a");
        log.register(atA.get(0).name(), "new", 1, 0);
        assertThat(log.commit(early)).as("five of six copies").isEqualTo(1);

        log.register(atA.get(1).name(), "newer", 1, 0);
        assertRefused(ErrorCode.STALE_INGEST, () -> log.commit(late));
        late.getBatchesBuilder(0).addReceipts(late.getBatches(0).getReceipts(5));
        assertRefused(ErrorCode.STALE_INGEST, () -> log.commit(late));

        late.getBatchesBuilder(0).addReceipts(Samples.receipt(log.view, atA.get(2), List.of(tile)));
        assertThat(log.commit(late)).isEqualTo(2);
        StoredBatch stored =
                log.view.batches(Samples.RAIN.id(), TimeRange.ALWAYS, 2).getLast();
        assertThat(stored.handoffNodes(tile)).containsExactly(atA.get(2));
        assertThat(stored.handoffNodes(Samples.tile(1000 * HOUR))).isEmpty();
    }

    /** To the catalog, a restart looks the same as a disk restored from a copy that was taken during the last run. */
    @Test
    void receiptsFromBeforeARestartDoNotCount() {
        IngestManifest.Builder manifest = Samples.steps(log.view, 0);
        Tile tile = Samples.tile(0);
        manifest.getBatchesBuilder(0).getReceiptsBuilderList().forEach(receipt -> receipt.setStarts(1));
        List<Member> holders = log.view.tileMap().candidates(tile, "a").subList(0, 2);
        holders.forEach(siteHolder -> log.register(siteHolder.name(), "disk-" + siteHolder, 2, 1));
        assertRefused(ErrorCode.STALE_INGEST, () -> log.commit(manifest));

        manifest.getBatchesBuilder(0)
                .addReceipts(Samples.receipt(log.view, holders.getFirst(), List.of(tile)).toBuilder()
                        .setStarts(2));
        assertThat(log.commit(manifest)).isEqualTo(1);
    }

    @Test
    void oneTileWithoutCopiesRefusesTheWholeIngest() {
        IngestManifest.Builder manifest = Samples.steps(log.view, 0);
        manifest.addBatches(manifest.getBatches(0).toBuilder()
                .setFootprint(TileSetWire.encode(List.of(Samples.tile(0), Samples.tile(-1)))));
        assertRefused(ErrorCode.STALE_INGEST, () -> log.commit(manifest));
        assertThat(log.view.version()).isZero();
        assertThat(log.view.summary("rain").units()).isZero();
    }

    @Test
    void aDiskCannotGoBack() {
        assertThat(log.register("a1", "disk-a1", 2, 7)).isTrue();
        assertThat(log.register("a1", "disk-a1", 2, 7)).as("a repeated message").isTrue();
        assertThat(log.register("a1", "disk-a1", 2, 8)).as("a repeated count").isFalse();
        assertThat(log.register("a1", "new", 1, 9)).isTrue();
        assertThat(log.register("a1", "disk-a1", 3, 10)).as("a replaced disk").isFalse();
    }

    @Test
    void aWideningBindsIngestsAtOnceAndJobsWhenItIsFinished() {
        log.commit(Samples.steps(log.view, 0));
        assertRefused(ErrorCode.BAD_ARGUMENT, () -> log.finishWidening(WIDE));
        assertThat(log.beginWidening(WIDE)).as("cancelled widenings").isZero();
        assertThat(rain().halo()).isEqualTo(Halo.DEFAULT);
        assertRefused(ErrorCode.STALE_INGEST, () -> log.commit(Samples.steps(log.view, 1)));
        log.commit(Samples.steps(log.view, 1).setHalo(ModelWire.encode(WIDE)));

        log.finishWidening(WIDE);
        assertThat(rain().halo()).isEqualTo(WIDE);
        assertRefused(ErrorCode.BAD_ARGUMENT, () -> log.beginWidening(Halo.DEFAULT));
    }

    @Test
    void aWideningMakesNoCopyOfTheSchemaForPlansAndIngestsToKeepAlive() {
        Dataset before = rain();
        log.beginWidening(WIDE);
        log.finishWidening(WIDE);
        assertThat(rain().schema()).isSameAs(before.schema());
    }

    @Test
    void aCancelledWideningBindsNoIngestAndKeepsThoseThatItBound() {
        log.beginWidening(WIDE);
        assertThat(log.beginWidening(Halo.DEFAULT)).as("cancelled widenings").isEqualTo(1);

        assertThat(rain().hasPendingWidening()).isFalse();
        log.commit(Samples.steps(log.view, 0));
        log.commit(Samples.steps(log.view, 1).setHalo(ModelWire.encode(WIDE)));
    }

    @Test
    void commandsThatEnterTheLogAgainNeitherReviveAWideningNorCancelALaterOne() {
        Command.Builder begin = Command.newBuilder().setBeginWidening(log.widen(WIDE));
        log.append(begin);
        Command.Builder finish = Command.newBuilder().setFinishWidening(log.widen(WIDE));
        Command.Builder cancel = Command.newBuilder().setBeginWidening(log.widen(Halo.DEFAULT));
        log.append(cancel);
        assertRefused(ErrorCode.WIDENING_CANCELLED, () -> log.append(begin));

        log.beginWidening(WIDE);
        assertRefused(ErrorCode.WIDENING_CANCELLED, () -> log.append(cancel));
        assertRefused(ErrorCode.WIDENING_CANCELLED, () -> log.append(finish));
        assertThat(List.of(rain().halo(), rain().ingestHalo())).containsExactly(Halo.DEFAULT, WIDE);
    }

    @Test
    void aWideningThatDidNotKnowOfAnotherIsRefused() {
        Command.Builder unaware = Command.newBuilder().setBeginWidening(log.widen(LONG));
        log.beginWidening(WIDE);
        assertRefused(ErrorCode.BAD_ARGUMENT, () -> log.append(unaware));
        assertThat(rain().ingestHalo()).isEqualTo(WIDE);
    }

    @Test
    void twoWideningsAtOnceDoNotMakeTheirUnionUsable() {
        log.beginWidening(WIDE);
        log.beginWidening(WIDE.union(LONG));
        assertThat(rain().ingestHalo()).isEqualTo(WIDE.union(LONG));
        log.finishWidening(WIDE);
        assertRefused(ErrorCode.BAD_ARGUMENT, () -> log.finishWidening(LONG));
        assertThat(rain().halo()).isEqualTo(WIDE);

        log.finishWidening(WIDE.union(LONG));
        log.finishWidening(WIDE);
        assertThat(rain().halo()).isEqualTo(WIDE.union(LONG));
    }

    @Test
    void aJobIsKeptForADayAndThenForgotten() {
        log.confirm("early", "early");
        log.commit(Samples.steps(log.view, 0));
        pass(Duration.ofDays(1));
        log.confirm("early", "late");
        assertThat(log.view.job(Samples.jobId("early")).orElseThrow().getSnapshot())
                .isZero();

        pass(Duration.ofHours(3));
        assertThat(log.view.job(Samples.jobId("early"))).isEmpty();
        assertThat(log.view.job(Samples.jobId("late")).orElseThrow().getSnapshot())
                .isEqualTo(1);
    }

    @Test
    void leadersWithWrongClocksDoNotAgeJobs() {
        log.confirm("job");
        for (int change = 0; change < 400; change++) {
            log.term++;
            log.leaderMillis = change % 2 * Duration.ofDays(365).toMillis();
            log.confirm();
        }
        log.leaderMillis += Duration.ofDays(365).toMillis();
        log.confirm();
        assertThat(log.view.job(Samples.jobId("job"))).isPresent();
    }

    @Test
    void leadersWhoseClocksAreEachFurtherAheadDoNotAgeJobs() {
        log.confirm("job");
        for (int change = 0; change < 400; change++) {
            log.term++;
            log.leaderMillis += Duration.ofDays(1).toMillis();
            log.confirm();
        }
        assertThat(log.view.job(Samples.jobId("job"))).isPresent();
    }

    @Test
    void stampsThatGoBackAndForthDoNotAgeJobs() {
        log.confirm("job");
        for (int stamp = 0; stamp < 400; stamp++) {
            log.leaderMillis = stamp % 2 * Duration.ofDays(3).toMillis();
            log.confirm();
        }
        assertThat(log.view.job(Samples.jobId("job"))).isPresent();
    }

    @Test
    void anIngestOfAHundredThousandStepsInThousandsOfGlobalBatchesFits() {
        IngestManifest.Builder manifest = Samples.manifest(Samples.RAIN);
        LongStream.range(0, 100_000).forEach(hour -> manifest.addSteps(hour * HOUR));
        for (int first = 0; first < 100_000; first += 20) {
            TimeRange times = new TimeRange(first * HOUR, (first + 19) * HOUR + 1);
            List<Tile> tiles = Tiling.DEFAULT.bucketsOver(times.widenedBy(HOUR)).stream()
                    .flatMap(bucket -> Trixel.all(2).stream().map(trixel -> new Tile(trixel, bucket)))
                    .toList();
            manifest.addBatches(Samples.batch(log.view, times, tiles, IntStream.range(first, first + 20)));
        }
        log.commit(manifest);
        assertThat(log.view.batches(Samples.RAIN.id(), new TimeRange(0, 100 * HOUR), 1))
                .hasSize(5);
        assertThat(log.view.summary("rain").cells()).isEqualTo(1_000_000);
    }

    @Test
    void malformedManifestsAreRefused() {
        List<Consumer<IngestManifest.Builder>> flaws = List.of(
                manifest -> manifest.setIngest("no id"),
                manifest -> manifest.addSteps(0),
                manifest -> manifest.addGranules("a grid has none"),
                manifest -> manifest.getHaloBuilder().setMillis(-1),
                manifest -> manifest.getBatchesBuilder(0).addUnits(1),
                manifest -> manifest.getBatchesBuilder(0).clearTimes(),
                manifest -> manifest.getBatchesBuilder(0)
                        .getFootprintBuilder()
                        .getPeriodsBuilder(0)
                        .setRuns(0, 8));
        for (Consumer<IngestManifest.Builder> flaw : flaws) {
            IngestManifest.Builder manifest = Samples.steps(log.view, 0);
            flaw.accept(manifest);
            assertRefused(ErrorCode.BAD_ARGUMENT, () -> log.commit(manifest));
        }
        IngestManifest.Builder huge = Samples.steps(log.view, 0);
        huge.getBatchesBuilder(0).getFootprintBuilder().getPeriodsBuilder(0).setRuns(1, Long.MAX_VALUE);
        assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> log.commit(huge));
        assertRefused(
                ErrorCode.UNKNOWN_DATASET,
                () -> log.commit(Samples.steps(log.view, 0).setDataset("snow")));
        assertThat(log.view.version()).isZero();
    }

    private Dataset rain() {
        return log.view.dataset("rain").orElseThrow();
    }

    private void pass(Duration time) {
        for (long minute = 0; minute < time.toMinutes(); minute += 5) {
            log.leaderMillis += Duration.ofMinutes(5).toMillis();
            log.confirm();
        }
    }

    @Test
    void anInvalidIdIsRefusedWithoutHarmToTheJobsThatShareItsEntry() {
        Command.Builder command = Command.newBuilder();
        Command.Confirm.Builder confirm = command.getConfirmBuilder().addRenewed("no id");
        confirm.addJobsBuilder().setRecord(Samples.job("bad id").toBuilder().setId("no id"));
        confirm.addJobsBuilder()
                .setRecord(Samples.job("bad dataset").toBuilder().setDatasets(0, "rain#"));
        confirm.addJobsBuilder().setRecord(Samples.job("good"));
        log.append(command);

        assertThat(log.view.job(Samples.jobId("bad dataset"))).isEmpty();
        assertThat(log.view.job(Samples.jobId("good"))).isPresent();
        assertRefused(
                ErrorCode.UNKNOWN_DATASET,
                () -> log.commit(Samples.steps(log.view, 0).setDataset("rain#")));
    }
}
