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
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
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
    private Member standIn;

    @BeforeEach
    void start(@TempDir Path folder) {
        log = new TestLog(folder);
        ingestRegistry = log.replica.custody((command, _) -> log.append(command.toBuilder()));
        manifest = Samples.steps(log.view, 0, 1);
        ingest = UUID.fromString(manifest.getIngest());
        holders = log.view.tileMap().holders(TILE);
        standIn = log.view.tileMap().candidates(TILE, "a").get(2);
    }

    @AfterEach
    void stop() {
        log.close();
    }

    @Test
    void aBarBeforeTheCommitRefusesItAndAnyRenewal() {
        ingestRegistry.barIfStill(ingest, (IngestRegistry.Open) ingestRegistry.fateOf(ingest), SOON);

        assertRefused(ErrorCode.STALE_INGEST, () -> log.commit(manifest));
        assertRefused(ErrorCode.STALE_INGEST, () -> ingestRegistry.renew(ingest, SOON));
        assertThat(ingestRegistry.fateOf(ingest)).isEqualTo(new IngestRegistry.Barred());
        assertThat(log.view.version()).isZero();
    }

    @Test
    void aBarAfterTheCommitDoesNothing() {
        IngestRegistry.Open seen = (IngestRegistry.Open) ingestRegistry.fateOf(ingest);
        long version = log.commit(manifest);
        long serial = log.view.index();
        ingestRegistry.barIfStill(ingest, seen, SOON);
        ingestRegistry.abandon(ingest, SOON);
        ingestRegistry.renew(ingest, SOON);

        assertThat(ingestRegistry.fateOf(ingest)).isEqualTo(new IngestRegistry.Committed(serial));
        assertThat(log.commit(manifest)).isEqualTo(version);
    }

    @Test
    void aRenewalVoidsABarThatDidNotKnowOfIt() {
        ingestRegistry.renew(ingest, SOON);
        IngestRegistry.Open seen = (IngestRegistry.Open) ingestRegistry.fateOf(ingest);
        ingestRegistry.renew(ingest, SOON);
        ingestRegistry.barIfStill(ingest, seen, SOON);

        assertThat(log.commit(manifest)).isEqualTo(1);
    }

    @Test
    void aClientMayAbandonWhatItRenewed() {
        ingestRegistry.renew(ingest, SOON);
        ingestRegistry.abandon(ingest, SOON);

        assertThat(ingestRegistry.fateOf(ingest)).isEqualTo(new IngestRegistry.Barred());
    }

    @Test
    void aLoanEndsOnlyWhenEveryHolderHasThePiece() {
        IngestRegistry.Loan loan = commitWithStandIn();
        ingestRegistry.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts(holders.subList(1, 6))), SOON);
        assertThat(loans()).containsExactly(loan);

        ingestRegistry.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts(holders)), SOON);
        ingestRegistry.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts(holders)), SOON);
        assertThat(loans()).isEmpty();
        assertThat(ingestRegistry.lentTo(standIn, new IngestRegistry.Committed(loan.serial()), 0))
                .isEmpty();
        assertThat(log.view
                        .ingestsAfter(0, 1)
                        .getFirst()
                        .batches()
                        .iterator()
                        .next()
                        .standIns(TILE))
                .isEmpty();
    }

    @Test
    void aReceiptFromADiskThatWasReplacedMeanwhileEndsNoLoan() {
        IngestRegistry.Loan loan = commitWithStandIn();
        List<Receipt> receipts = receipts(holders);
        log.register(holders.getLast().name(), "an empty disk", 1, 0);
        ingestRegistry.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts), SOON);

        assertThat(loans()).containsExactly(loan);
    }

    @Test
    void aHandBackKeepsWhatADeleteHid() {
        IngestRegistry.Loan loan = commitWithStandIn();
        long version = log.delete(Samples.deleteHours(0, 1));
        ingestRegistry.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts(holders)), SOON);

        StoredBatch batch = log.view.batches("rain", TILE.period(), version).getFirst();
        assertThat(List.of(batch.isVisible(0, version), batch.isVisible(1, version)))
                .containsExactly(false, true);
    }

    /** A step with long bounds has pieces in buckets and in timeless tiles, and one node may stand in for both. */
    @Test
    void aStandInForATimelessTileTooKeepsItsLoan() {
        Tile timeless = Trixel.all(TILE.trixel().level()).stream()
                .map(Tile::timeless)
                .filter(tile -> !log.view.tileMap().holders(tile).contains(standIn))
                .findFirst()
                .orElseThrow();
        List<Tile> tiles = List.of(timeless, TILE);
        log.create("monthly", Samples.MONTHLY);
        manifest.setDataset(Samples.MONTHLY.name())
                .setBatches(
                        0,
                        Samples.batch(log.view, new TimeRange(0, 744 * Samples.HOUR), tiles, IntStream.of(0, 1))
                                .addReceipts(Samples.receipt(log.view, standIn, tiles)));
        log.commit(manifest);
        IngestRegistry.Loan loan = new IngestRegistry.Loan(log.view.index(), new BatchId(ingest, 0), List.of(TILE));
        assertThat(ingestRegistry.lentTo(standIn, new IngestRegistry.Committed(loan.serial()), 0))
                .containsExactly(TILE);

        ingestRegistry.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts(holders)), SOON);
        StoredBatch batch =
                log.view.ingestsAfter(0, 1).getFirst().batches().iterator().next();
        assertThat(loans()).isEmpty();
        assertThat(batch.standIns(TILE)).isEmpty();
        assertThat(batch.standIns(timeless)).containsExactly(standIn);
    }

    private IngestRegistry.Loan commitWithStandIn() {
        manifest.getBatchesBuilder(0).removeReceipts(0).addAllReceipts(receipts(List.of(standIn)));
        log.commit(manifest);
        IngestRegistry.Loan loan = new IngestRegistry.Loan(log.view.index(), new BatchId(ingest, 0), List.of(TILE));
        assertThat(loans()).containsExactly(loan);
        assertThat(ingestRegistry.loansTo(standIn, Optional.of(loan), 1)).isEmpty();
        return loan;
    }

    private List<IngestRegistry.Loan> loans() {
        return ingestRegistry.loansTo(standIn, Optional.empty(), 100);
    }

    private List<Receipt> receipts(List<Member> nodes) {
        return nodes.stream()
                .map(node -> Samples.receipt(log.view, node, List.of(TILE)))
                .toList();
    }
}
