package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.catalog.Samples.HOUR;
import static org.trixel.catalog.Samples.assertRefused;

import com.google.common.collect.Lists;
import com.google.protobuf.UnknownFieldSet;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.state.commands.JobCommands;
import org.trixel.catalog.state.limits.CommandLimits;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.state.tables.TileMapTable;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.catalog.v1.Proposal;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.SplitSettingsProto;

/**
 * What one entry may cost, and what many may leave behind. {@code LogFuzzTest} looks for the cases that are not here.
 */
class EntryLimitsTest {
    private static final BatchManifest EMPTY_BATCH = BatchManifest.newBuilder()
            .addUnits(0)
            .setTimes(ModelWire.encode(new TimeRange(0, 1)))
            .build();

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
    void whatIsTooLargeInAnyStateIsRefusedBeforeTheLogAndInIt() {
        List<IngestManifest.Builder> manifests = List.of(
                swath("g".repeat(1 << 20), 30_000),
                swath("g".repeat(CommandLimits.MAX_GRANULE_BYTES + 1), 1),
                swath("g", 200_000),
                Samples.manifest(Samples.SWATH)
                        .addBatches(BatchManifest.newBuilder()
                                .addAllReceipts(Collections.nCopies(6_000_000, Receipt.getDefaultInstance()))));
        for (IngestManifest.Builder manifest : manifests) {
            Command command = Command.newBuilder().setCommit(manifest).build();
            assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> ProposalCodec.pack(command));
            assertRefused(
                    ErrorCode.LIMIT_EXCEEDED,
                    () -> log.append(Proposal.newBuilder()
                            .setCommand(command.toByteString())
                            .build()));
        }
        assertThat(log.commit(swath("g".repeat(CommandLimits.MAX_GRANULE_BYTES), 1)))
                .isEqualTo(1);
    }

    @Test
    void shortNamesInManyBatchesAreMeteredAsTheyAreWritten() {
        IngestManifest.Builder manifest = Samples.manifest(Samples.SWATH);
        BatchManifest.Builder batch = EMPTY_BATCH.toBuilder().clearUnits();
        for (int unit = 0; unit < 100; unit++) {
            manifest.addGranules("g".repeat(250) + unit);
            batch.addUnits(unit);
        }
        manifest.addAllBatches(Collections.nCopies(20_000, batch.build()));

        assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> log.commit(manifest));
        assertThat(log.view.version()).isZero();
    }

    @Test
    void aMillionStepsAreIngestedAndReplacedAtOnceButThreeMillionAreDeletedInParts() {
        int million = 1_000_000;
        for (int first : List.of(0, 0, million, 2 * million)) {
            IngestManifest.Builder manifest = Samples.manifest(Samples.RAIN);
            LongStream.range(first, first + million).forEach(hour -> manifest.addSteps(hour * HOUR));
            TimeRange times = new TimeRange(first * HOUR, (first + million) * HOUR);
            log.commit(manifest.addBatches(
                    Samples.batch(log.view, times, List.of(Samples.tile(times.start())), IntStream.range(0, million))));
        }

        assertThatThrownBy(() -> log.delete(Samples.deleteHours(0, 3L * million)))
                .hasMessageContaining("Delete a shorter range");
        assertThat(log.view.summary("rain").units()).isEqualTo(3L * million);
        log.delete(Samples.deleteHours(0, million / 10));
        assertThat(log.view.ingestsAfter(-1, 100)).as("a page of large ingests").hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 60})
    void theLargestGlobalIngestThatTheLogTakesIsCommittedAndReplaced(int nodesAtSite, @TempDir Path folder) {
        try (TestLog large = new TestLog(folder, Samples.federation(nodesAtSite, nodesAtSite, nodesAtSite))) {
            // Receipts name their disks, so these have ids of 36 characters, which is longer than real ones.
            large.federation
                    .members()
                    .forEach(node ->
                            large.register(node.name(), UUID.randomUUID().toString(), 0, 0));
            IngestManifest.Builder manifest = Samples.manifest(Samples.RAIN);
            for (int bytes = 0, first = 0; bytes < ProposalCodec.MAX_BYTES * 0.97; first += 20) {
                TimeRange times = new TimeRange(first * HOUR, (first + 19) * HOUR + 1);
                List<Tile> tiles = Tiling.DEFAULT.bucketsOver(times.widenedBy(HOUR)).stream()
                        .flatMap(bucket -> Trixel.all(2).stream().map(trixel -> new Tile(trixel, bucket)))
                        .toList();
                LongStream.range(first, first + 20).forEach(hour -> manifest.addSteps(hour * HOUR));
                BatchManifest batch = Samples.batch(large.view, times, tiles, IntStream.range(first, first + 20))
                        .build();
                manifest.addBatches(batch);
                bytes += batch.getSerializedSize() + 20 * 7;
            }

            assertThat(large.commit(manifest)).isEqualTo(1);
            manifest.setIngest(UUID.randomUUID().toString());
            assertThat(large.commit(manifest)).isEqualTo(2);
        }
    }

    @Test
    void largeJobsAreForgottenAFewAtATimeAndGiveBackTheirRoom() {
        JobRecord large =
                Samples.job("").toBuilder().setRegions("x".repeat(30 << 20)).build();
        for (int job = 0; job < 30; job++) {
            Command.Builder confirm = Command.newBuilder();
            confirm.getConfirmBuilder()
                    .addJobsBuilder()
                    .setRecord(
                            large.toBuilder().setId(Samples.jobId("job" + job).toString()));
            log.append(confirm);
        }
        Head full = log.replica.head().toBuilder()
                .setBytesOfLargeJobs(JobCommands.MAX_BYTES_OF_LARGE_JOBS)
                .build();
        Map<String, Dataset> datasets = Map.of("rain", Samples.RAIN);
        assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> JobCommands.check(log.store, full, datasets, large));
        JobCommands.check(log.store, full, datasets, Samples.job("small"));
        assertThat(log.replica.head().getBytesOfLargeJobs()).isGreaterThan(900 << 20);

        for (int entry = 0; entry < 200; entry++) {
            log.leaderMillis += Duration.ofMinutes(10).toMillis();
            log.confirm();
        }
        assertThat(log.replica.head().getBytesOfLargeJobs()).isZero();
    }

    @Test
    void aTileIsSplitOnlySoFinely() {
        Tile base = Samples.tile(0);
        Command.Builder switchOver = begin(List.of(base));
        log.append(switchOver);
        List<Tile> children = TileSplit.childrenOf(base, 4, 1);

        begin(children.subList(0, 60));
        assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> begin(children.subList(60, 70)));
    }

    @Test
    void allSplitsTogetherFitTheHeap() {
        List<Tile> tiles = new ArrayList<>();
        for (long bucket = 0; bucket < 250; bucket++) {
            TimeRange period = Tiling.DEFAULT.bucketOf(bucket * Tiling.DEFAULT.bucketMillis());
            Trixel.all(2).forEach(trixel -> tiles.add(new Tile(trixel, period)));
        }
        for (List<Tile> some : Lists.partition(tiles.subList(0, 30_000), 10_000)) {
            begin(some);
        }
        assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> begin(tiles.subList(30_000, 32_000)));

        // They leave an entry less memory. This one takes about 280 MiB, which it could otherwise have.
        IngestManifest.Builder manifest = Samples.manifest(Samples.SWATH);
        BatchManifest.Builder batch = EMPTY_BATCH.toBuilder().clearUnits();
        for (int unit = 0; unit < 100; unit++) {
            manifest.addGranules("g".repeat(250) + unit);
            batch.addUnits(unit);
        }
        manifest.addAllBatches(Collections.nCopies(10_000, batch.build()));
        assertRefused(ErrorCode.LIMIT_EXCEEDED, () -> log.commit(manifest));
    }

    @Test
    void settingsNeitherOverflowNorPileUp() {
        Command.Builder retain = Command.newBuilder();
        retain.getChangeRetentionBuilder().setVersionsMillis(1000).setJobsMillis(Long.MAX_VALUE);
        assertRefused(ErrorCode.BAD_ARGUMENT, () -> log.append(retain));
        log.confirm("job");

        UnknownFieldSet unknown = UnknownFieldSet.newBuilder()
                .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build();
        log.append(Command.newBuilder()
                .setSplitting(SplitSettingsProto.newBuilder().setUnknownFields(unknown)));
        assertThat(log.replica.head().getSplitting().getSerializedSize()).isZero();
    }

    /** Splits each tile into 256. Returns the command that switches them. */
    private Command.Builder begin(List<Tile> tiles) {
        Command.Builder begin = Command.newBuilder();
        Command.Builder switchOver = Command.newBuilder();
        begin.getBeginBuilder().setMapIndex(log.view.tileMap().index());
        for (Tile tile : tiles) {
            begin.getBeginBuilder()
                    .addSplits(TileMapTable.encode(new TileSplit(tile, 4, 1, Collections.nCopies(256, 0), true)));
            switchOver.getSwitchOverBuilder().getChangesBuilder().addTiles(ModelWire.encode(tile));
        }
        log.append(begin);
        ProofSet.Builder proofs =
                switchOver.getSwitchOverBuilder().getProofsBuilder().setLogIndex(log.view.index());
        log.federation
                .members()
                .forEach(node -> proofs.addProofsBuilder().setSignature(Samples.receipt(log.view, node, List.of())));
        return switchOver;
    }

    private static IngestManifest.Builder swath(String granule, int batches) {
        return Samples.manifest(Samples.SWATH)
                .addGranules(granule)
                .addAllBatches(Collections.nCopies(batches, EMPTY_BATCH));
    }
}
