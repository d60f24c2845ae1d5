package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.assertRefused;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.view.IngestState;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipt;

/** The entries that let pieces go, against those that race with them. */
class IngestRegistryTest {
    private static final Duration SOON = Duration.ZERO;
    private static final Tile TILE = Samples.tile(0);

    private TestLog log;
    private IngestRegistry ingestRegistry;
    private IngestManifest.Builder manifest;
    private UUID ingest;
    private List<Member> holders;
    private Member handoffNode;

    @BeforeEach
    void start(@TempDir Path folder) {
        log = new TestLog(folder);
        ingestRegistry = log.replica.ingests((command, _) -> log.append(command.toBuilder()));
        manifest = Samples.steps(log.view, 0, 1);
        ingest = UUID.fromString(manifest.getIngest());
        holders = log.view.tileMap().holders(TILE);
        handoffNode = log.view.tileMap().candidates(TILE, "a").get(2);
    }

    @AfterEach
    void stop() {
        log.close();
    }

    @Test
    void anAbortBeforeTheCommitRefusesItAndAnyRenewal() {
        ingestRegistry.abortIfNotRenewed(ingest, (IngestState.Open) ingestRegistry.stateOf(ingest), SOON);

        assertRefused(ErrorCode.STALE_INGEST, () -> log.commit(manifest));
        assertRefused(ErrorCode.STALE_INGEST, () -> ingestRegistry.renew(ingest, SOON));
        assertThat(ingestRegistry.stateOf(ingest)).isEqualTo(new IngestState.Aborted());
        assertThat(log.view.version()).isZero();
    }

    @Test
    void anAbortAfterTheCommitDoesNothing() {
        IngestState.Open seen = (IngestState.Open) ingestRegistry.stateOf(ingest);
        long version = log.commit(manifest);
        long serial = log.view.index();
        ingestRegistry.abortIfNotRenewed(ingest, seen, SOON);
        ingestRegistry.abort(ingest, SOON);
        ingestRegistry.renew(ingest, SOON);

        assertThat(ingestRegistry.stateOf(ingest)).isEqualTo(new IngestState.Committed(serial));
        assertThat(log.commit(manifest)).isEqualTo(version);
    }

    @Test
    void aRenewalVoidsAnAbortThatDidNotKnowOfIt() {
        ingestRegistry.renew(ingest, SOON);
        IngestState.Open seen = (IngestState.Open) ingestRegistry.stateOf(ingest);
        ingestRegistry.renew(ingest, SOON);
        ingestRegistry.abortIfNotRenewed(ingest, seen, SOON);

        assertThat(log.commit(manifest)).isEqualTo(1);
    }

    @Test
    void aClientMayAbandonWhatItRenewed() {
        ingestRegistry.renew(ingest, SOON);
        ingestRegistry.abort(ingest, SOON);

        assertThat(ingestRegistry.stateOf(ingest)).isEqualTo(new IngestState.Aborted());
    }

    @Test
    void aHintedCopyEndsOnlyWhenEveryHolderHasThePiece() {
        IngestRegistry.HintedCopy hintedCopy = commitWithHandoffNode();
        ingestRegistry.handoff(
                handoffNode, log.view.tileMap(), Map.of(hintedCopy, receipts(holders.subList(1, 6))), SOON);
        assertThat(hintedCopies()).containsExactly(hintedCopy);

        ingestRegistry.handoff(handoffNode, log.view.tileMap(), Map.of(hintedCopy, receipts(holders)), SOON);
        ingestRegistry.handoff(handoffNode, log.view.tileMap(), Map.of(hintedCopy, receipts(holders)), SOON);
        assertThat(hintedCopies()).isEmpty();
        assertThat(ingestRegistry.hintedTiles(handoffNode, new IngestState.Committed(hintedCopy.serial()), 0))
                .isEmpty();
        assertThat(log.view
                        .ingestsAfter(0, 1)
                        .getFirst()
                        .batches()
                        .iterator()
                        .next()
                        .handoffNodes(TILE))
                .isEmpty();
    }

    @Test
    void aBatchThatIsLoadedAlreadyLearnsOfAStandIn() {
        log.commit(manifest);
        StoredBatch batch =
                log.view.ingestsAfter(0, 1).getFirst().batches().iterator().next();
        assertThat(batch.handoffNodes(TILE)).isEmpty();

        ingestRegistry.standIn(handoffNode, batch.serial(), 0, TileSetWire.encode(List.of(TILE)), SOON);

        assertThat(batch.handoffNodes(TILE)).containsExactly(handoffNode);
    }

    @Test
    void aReceiptFromADiskThatWasReplacedMeanwhileEndsNoHintedCopy() {
        IngestRegistry.HintedCopy hintedCopy = commitWithHandoffNode();
        List<Receipt> receipts = receipts(holders);
        log.register(holders.getLast().name(), "an empty disk", 1, 0);
        ingestRegistry.handoff(handoffNode, log.view.tileMap(), Map.of(hintedCopy, receipts), SOON);

        assertThat(hintedCopies()).containsExactly(hintedCopy);
    }

    @Test
    void aHandoffKeepsWhatADeleteHid() {
        IngestRegistry.HintedCopy hintedCopy = commitWithHandoffNode();
        long version = log.delete(Samples.deleteHours(0, 1));
        ingestRegistry.handoff(handoffNode, log.view.tileMap(), Map.of(hintedCopy, receipts(holders)), SOON);

        StoredBatch batch =
                log.view.batches(Samples.RAIN.id(), TILE.period(), version).getFirst();
        assertThat(List.of(batch.isVisible(0, version), batch.isVisible(1, version)))
                .containsExactly(false, true);
    }

    @Test
    void aHintedCopyOfAPlacedTimelessTileIsListed() {
        Tile timeless = timelessTileOfOthers();
        commitMonths(Samples.FINE_MONTHLY, List.of(timeless, TILE));

        assertThat(ingestRegistry.hintedTiles(handoffNode, new IngestState.Committed(log.view.index()), 0))
                .containsExactly(timeless, TILE);
    }

    private Tile timelessTileOfOthers() {
        return Trixel.all(TILE.trixel().level()).stream()
                .map(Tile::timeless)
                .filter(tile -> !log.view.tileMap().holders(tile).contains(handoffNode))
                .findFirst()
                .orElseThrow();
    }

    private void commitMonths(Dataset dataset, List<Tile> tiles) {
        log.create("monthly", dataset);
        manifest.setDataset(dataset.name())
                .setBatches(
                        0,
                        Samples.batch(log.view, new TimeRange(0, 744 * Samples.HOUR), tiles, IntStream.of(0, 1))
                                .addReceipts(Samples.receipt(log.view, handoffNode, tiles)));
        log.commit(manifest);
    }

    /** A step with long bounds has pieces in buckets and in timeless tiles, and one node may stand in for both. */
    @Test
    void aHandoffNodeForATimelessTileTooKeepsItsHintedCopy() {
        Tile timeless = timelessTileOfOthers();
        commitMonths(Samples.MONTHLY, List.of(timeless, TILE));
        IngestRegistry.HintedCopy hintedCopy =
                new IngestRegistry.HintedCopy(log.view.index(), new BatchId(ingest, 0), List.of(TILE));
        assertThat(ingestRegistry.hintedTiles(handoffNode, new IngestState.Committed(hintedCopy.serial()), 0))
                .containsExactly(TILE);

        ingestRegistry.handoff(handoffNode, log.view.tileMap(), Map.of(hintedCopy, receipts(holders)), SOON);
        StoredBatch batch =
                log.view.ingestsAfter(0, 1).getFirst().batches().iterator().next();
        assertThat(hintedCopies()).isEmpty();
        assertThat(batch.handoffNodes(TILE)).isEmpty();
        assertThat(batch.handoffNodes(timeless)).containsExactly(handoffNode);
    }

    private IngestRegistry.HintedCopy commitWithHandoffNode() {
        manifest.getBatchesBuilder(0).removeReceipts(0).addAllReceipts(receipts(List.of(handoffNode)));
        log.commit(manifest);
        IngestRegistry.HintedCopy hintedCopy =
                new IngestRegistry.HintedCopy(log.view.index(), new BatchId(ingest, 0), List.of(TILE));
        assertThat(hintedCopies()).containsExactly(hintedCopy);
        assertThat(ingestRegistry.hintedCopiesOn(handoffNode, Optional.of(hintedCopy), 1))
                .isEmpty();
        return hintedCopy;
    }

    private List<IngestRegistry.HintedCopy> hintedCopies() {
        return ingestRegistry.hintedCopiesOn(handoffNode, Optional.empty(), 100);
    }

    private List<Receipt> receipts(List<Member> nodes) {
        return nodes.stream()
                .map(node -> Samples.receipt(log.view, node, List.of(TILE)))
                .toList();
    }
}
