package org.trixel.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.mesh.Trixel;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.data.SwathCatalog;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.piece.verify.BatchContents;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.security.SealKey;
import org.trixel.protocol.v1.CommitRequest;
import org.trixel.protocol.v1.CutProto;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.Seal;
import org.trixel.protocol.v1.SealStatement;
import org.trixel.testing.RandomSearch;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/** A global batch of 32 steps on 15 nodes. Seals that a loader alters are tried in {@code testing/e2e/hostile}. */
class SealSignerTest {
    private static final UUID INGEST = new UUID(1, 2);
    private static final TimeRange BUCKET = Tiling.DEFAULT.bucketOf(1_600_000_000_000L);
    private static final List<Tile> TILES = LongStream.range(128, 256)
            .mapToObj(id -> new Tile(new Trixel(id), BUCKET))
            .toList();
    private static final List<Long> STEPS = LongStream.range(0, 32)
            .mapToObj(step -> BUCKET.start() + step * Calendar.HOUR_MILLIS)
            .toList();
    private static final Dataset DATASET = new Dataset(
            "data",
            new Schema(new Geometry.CurvilinearGrid(256, 1, ""), Schema.Timing.BOUNDED, Calendar.STANDARD, List.of()),
            Halo.NONE,
            Map.of());
    private static final IngestManifest GIVEN = IngestManifest.newBuilder()
            .setIngest(INGEST.toString())
            .setDataset(DATASET.id().toString())
            .addAllSteps(STEPS)
            .build();

    private final SealSigner seals = new SealSigner(new SealKey(new byte[32]));

    @Test
    void parcelsGiveTheManifestOfTheWholeBatchHoweverTheyAreMerged() {
        List<Seal> parcels = new ArrayList<>(Lists.transform(Lists.partition(TILES, 3), tiles -> seal(0, tiles, 1000)));
        Collections.shuffle(parcels, RandomSearch.random());
        List<Seal> merged = Lists.transform(Lists.partition(parcels, 10), this::merge);

        IngestManifest whole = GIVEN.toBuilder()
                .addBatches(statement(TILES, 1000).getManifest())
                .build();
        assertThat(inOrder(complete(parcels))).isEqualTo(inOrder(whole));
        assertThat(inOrder(complete(merged))).isEqualTo(inOrder(whole));
        assertThat(merge(parcels).getSerializedSize()).isLessThan(whole.getSerializedSize() * 5 / 4);
    }

    @Test
    void aStepHasTheSameBoundsInEveryParcelAndBatch() {
        Seal first = seal(0, TILES.subList(0, 1), 1000);
        for (int batch = 0; batch < 2; batch++) {
            List<Seal> both = List.of(first, seal(batch, TILES.subList(1, 2), 2000));
            assertThatThrownBy(() -> complete(both)).hasMessageContaining("as unit 0");
        }
    }

    @Test
    void anotherFederationsSealIsRefused() {
        Seal foreign = new SealSigner(new SealKey(new byte[] {1})).seal(new BatchId(INGEST, 0), statement(TILES, 1000));
        assertThatThrownBy(() -> complete(List.of(foreign))).hasMessageContaining("seal_key");
    }

    @Test
    void aCurvilinearGridCannotHaveMoreCellsThanItHolds() {
        List<Seal> thrice = IntStream.range(0, 3)
                .mapToObj(batch -> seal(batch, TILES, 1000))
                .toList();
        assertThatThrownBy(() -> complete(thrice)).hasMessageContaining("is not its grid");
    }

    @Test
    @SuppressWarnings("NullAway") // A commit neither verifies nor replicates.
    void aCommitsSealsAreChargedUntilItHasEnded(@TempDir Path folder) {
        ParentBudget heap = new ParentBudget(1 << 30, () -> 0);
        ParentBudget.Lease allThatIsShared =
                heap.newChild(ParentBudget.Role.WORKER, 0).newLease();
        try (UnreplicatedCatalog catalog = SwathCatalog.open(folder)) {
            catalog.create(
                    UUID.randomUUID(),
                    new Dataset(DATASET.name(), SwathCatalog.SWATH.schema(), Halo.NONE, Map.of()),
                    Duration.ZERO);
            LoaderService loaders = new LoaderService(
                    catalog, new DatasetLookup(catalog), null, null, null, heap, new SealKey(new byte[32]));
            CommitRequest request = CommitRequest.newBuilder()
                    .setManifest(GIVEN)
                    .addSeals(seal(0, TILES, 1000))
                    .build();

            loaders.withManifest(
                    request, _ -> assertThat(allThatIsShared.tryGrow(1 << 29)).isFalse());

            assertThat(allThatIsShared.tryGrow(1 << 29)).isTrue();
        }
    }

    private IngestManifest complete(List<Seal> sealed) {
        return SealedManifest.complete(GIVEN, sealed, seals, DATASET);
    }

    private Seal merge(List<Seal> some) {
        List<Seal> merged = new ArrayList<>();
        seals.open(some, (batch, statement) -> merged.add(seals.seal(batch, statement)));
        assertThat(merged).hasSize(1);
        return merged.getFirst();
    }

    private Seal seal(int batch, List<Tile> tiles, long boundsMillis) {
        return seals.seal(new BatchId(INGEST, batch), statement(tiles, boundsMillis));
    }

    /** Each piece has one cell at each step, and six copies. */
    private static SealStatement statement(List<Tile> tiles, long boundsMillis) {
        BatchContents contents = new BatchContents();
        for (int index = 0; index < STEPS.size(); index++) {
            long time = STEPS.get(index);
            IngestUnit.Step step = new IngestUnit.Step(time, new TimeRange(time, time + boundsMillis));
            contents.addUnit(index, step);
            contents.addTimes(step.span());
            contents.addOwnedTimes(new OwnedTimes(BUCKET, step.span()));
        }
        List<Receipt> receipts = new ArrayList<>();
        for (Tile tile : tiles) {
            contents.addTile(tile);
            contents.addCells(STEPS.size());
            contents.addBytes(tile.trixel().id(), tile.trixel().id());
            for (int copy = 0; copy < 6; copy++) {
                long node = copy / 2 * 5L + (tile.trixel().id() + copy) % 5;
                receipts.add(Receipt.newBuilder()
                        .setNode("node-" + node)
                        .setDisk(new UUID(node, node).toString())
                        .setTiles(TileSetWire.encode(List.of(tile)))
                        .build());
            }
        }
        return new SealStatementBuilder(
                        CutProto.newBuilder()
                                .setDataset(DATASET.id().toString())
                                .build(),
                        contents)
                .addReceipts(receipts)
                .build();
    }

    /** Receipts may come in any order. */
    private static IngestManifest inOrder(IngestManifest manifest) {
        IngestManifest.Builder sorted = manifest.toBuilder();
        sorted.getBatchesBuilder(0)
                .clearReceipts()
                .addAllReceipts(manifest.getBatches(0).getReceiptsList().stream()
                        .sorted(Comparator.comparing(Receipt::getNode))
                        .toList());
        return sorted.build();
    }
}
