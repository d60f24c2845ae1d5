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
class CustodyTest {
    private static final Duration SOON = Duration.ZERO;
    private static final Tile TILE = Samples.tile(0);

    private TestLog log;
    private Custody custody;
    private IngestManifest.Builder manifest;
    private UUID ingest;
    private List<Member> holders;
    private Member standIn;

    @BeforeEach
    void start(@TempDir Path folder) {
        log = new TestLog(folder);
        custody = log.replica.custody((command, _) -> log.append(command.toBuilder()));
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
        custody.barIfStill(ingest, (Custody.Open) custody.fateOf(ingest), SOON);

        assertRefused(ErrorCode.STALE_INGEST, () -> log.commit(manifest));
        assertRefused(ErrorCode.STALE_INGEST, () -> custody.renew(ingest, SOON));
        assertThat(custody.fateOf(ingest)).isEqualTo(new Custody.Barred());
        assertThat(log.view.version()).isZero();
    }

    @Test
    void aBarAfterTheCommitDoesNothing() {
        Custody.Open seen = (Custody.Open) custody.fateOf(ingest);
        long version = log.commit(manifest);
        long serial = log.view.index();
        custody.barIfStill(ingest, seen, SOON);
        custody.abandon(ingest, SOON);
        custody.renew(ingest, SOON);

        assertThat(custody.fateOf(ingest)).isEqualTo(new Custody.Committed(serial));
        assertThat(log.commit(manifest)).isEqualTo(version);
    }

    @Test
    void aRenewalVoidsABarThatDidNotKnowOfIt() {
        custody.renew(ingest, SOON);
        Custody.Open seen = (Custody.Open) custody.fateOf(ingest);
        custody.renew(ingest, SOON);
        custody.barIfStill(ingest, seen, SOON);

        assertThat(log.commit(manifest)).isEqualTo(1);
    }

    @Test
    void aClientMayAbandonWhatItRenewed() {
        custody.renew(ingest, SOON);
        custody.abandon(ingest, SOON);

        assertThat(custody.fateOf(ingest)).isEqualTo(new Custody.Barred());
    }

    @Test
    void aLoanEndsOnlyWhenEveryHolderHasThePiece() {
        Custody.Loan loan = commitWithStandIn();
        custody.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts(holders.subList(1, 6))), SOON);
        assertThat(loans()).containsExactly(loan);

        custody.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts(holders)), SOON);
        custody.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts(holders)), SOON);
        assertThat(loans()).isEmpty();
        assertThat(custody.lentTo(standIn, new Custody.Committed(loan.serial()), 0))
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
        Custody.Loan loan = commitWithStandIn();
        List<Receipt> receipts = receipts(holders);
        log.register(holders.getLast().name(), "an empty disk", 1, 0);
        custody.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts), SOON);

        assertThat(loans()).containsExactly(loan);
    }

    @Test
    void aHandBackKeepsWhatADeleteHid() {
        Custody.Loan loan = commitWithStandIn();
        long version = log.delete(Samples.deleteHours(0, 1));
        custody.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts(holders)), SOON);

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
        Custody.Loan loan = new Custody.Loan(log.view.index(), new BatchId(ingest, 0), List.of(TILE));
        assertThat(custody.lentTo(standIn, new Custody.Committed(loan.serial()), 0))
                .containsExactly(TILE);

        custody.handBack(standIn, log.view.tileMap(), Map.of(loan, receipts(holders)), SOON);
        StoredBatch batch =
                log.view.ingestsAfter(0, 1).getFirst().batches().iterator().next();
        assertThat(loans()).isEmpty();
        assertThat(batch.standIns(TILE)).isEmpty();
        assertThat(batch.standIns(timeless)).containsExactly(standIn);
    }

    private Custody.Loan commitWithStandIn() {
        manifest.getBatchesBuilder(0).removeReceipts(0).addAllReceipts(receipts(List.of(standIn)));
        log.commit(manifest);
        Custody.Loan loan = new Custody.Loan(log.view.index(), new BatchId(ingest, 0), List.of(TILE));
        assertThat(loans()).containsExactly(loan);
        assertThat(custody.loansTo(standIn, Optional.of(loan), 1)).isEmpty();
        return loan;
    }

    private List<Custody.Loan> loans() {
        return custody.loansTo(standIn, Optional.empty(), 100);
    }

    private List<Receipt> receipts(List<Member> nodes) {
        return nodes.stream()
                .map(node -> Samples.receipt(log.view, node, List.of(TILE)))
                .toList();
    }
}
