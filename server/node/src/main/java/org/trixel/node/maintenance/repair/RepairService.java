package org.trixel.node.maintenance.repair;

import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.HaloExchange;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.PieceRemovalGuard;
import org.trixel.node.metrics.MetricSink;
import org.trixel.node.scheduler.MaintenanceDelay;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.NodeStatus;

/**
 * Anti-entropy repair for one node: keeps its disk in step with the catalog, unaided, after it was down, was wiped,
 * found corruption, or was given tiles by a split or a move. Nobody pushes pieces to it; it pulls them, on three
 * threads:
 *
 * <ol>
 *   <li>{@link AntiEntropyScan} compares the {@link ExpectedPieces} with the disk, and records the difference in
 *       {@link MissingPieces}.
 *   <li>{@link PieceFetcher} copies the missing pieces from other nodes, round after round until none is left.
 *   <li>{@link Scrubber} slowly reads every piece, to find corruption that no job has met.
 * </ol>
 *
 * <p>Answers never depend on repair, which only restores copies. Its findings feed {@code status}, and the completeness
 * proofs that a split or a move waits for.
 */
public final class RepairService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RepairService.class);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final LocalPieces pieces;
    private final ExpectedPieces expectedPieces;
    private final PieceFetcher pieceFetcher;
    private final MissingPieces missingPieces;
    private final NeedlessLosses needlessLosses;
    private final BiConsumer<StoredBatch, List<Tile>> buildAgain;
    private final HaloBackfills backfills;
    private final AntiEntropyScan antiEntropyScan;
    private final LogReplayBarrier replay;
    private final Scrubber scrubber;
    private final LossReporter lossReporter = new LossReporter();
    private final Semaphore fetchDue = new Semaphore(0);

    /**
     * While pieces keep coming, this node leaves it to its site peer (a tile's other holder at this site) to fetch from
     * other sites. After this long without progress it fetches them itself.
     */
    private final IdleTimeout sitePeerTimeout = new IdleTimeout(NearHolders.PATIENCE);

    private final List<Thread> threads;

    /**
     * The page that is being fetched. {@link MissingPieces} learns of it only when all of it has come, which may take
     * minutes.
     */
    private volatile List<ExpectedPiece> inFlight = List.of();

    /** @param buildAgain makes what it can of some pieces of a batch from those of the batches that it replaced */
    public RepairService(
            Member self,
            Catalog catalog,
            LocalPieces pieces,
            PieceRemovalGuard removals,
            PieceFetcher pieceFetcher,
            BiConsumer<StoredBatch, List<Tile>> buildAgain,
            UnexpectedPieces unexpectedPieces,
            MaintenanceDelay delay) {
        this.buildAgain = buildAgain;
        needlessLosses = new NeedlessLosses(catalog, pieceFetcher::reachesAllHolders);
        this.catalog = catalog;
        this.pieces = pieces;
        this.pieceFetcher = pieceFetcher;
        expectedPieces = new ExpectedPieces(self, catalog.view(), removals::lastScannedMap);
        missingPieces = new MissingPieces(expectedPieces, key -> !pieceFetcher.lacks(key), needlessLosses::excuses);
        backfills = new HaloBackfills(expectedPieces, pieces::has);
        antiEntropyScan = new AntiEntropyScan(self, catalog.view(), expectedPieces, removals, this::review);
        replay = new LogReplayBarrier(catalog::isReady, () -> catalog.view().index(), LogReplayBarrier.MAX_HOLD);
        catalog.onChange(antiEntropyScan::request);
        pieces.onLoss(antiEntropyScan::noteLoss);
        scrubber = new Scrubber(expectedPieces, unexpectedPieces::all, pieces, replay, this::reviewAfterScrub);
        threads = List.of(
                loop("anti-entropy-scan", delay, () -> whenDue(antiEntropyScan.due(), this::survey)),
                loop("re-replication", delay, () -> whenDue(fetchDue, this::fetch)),
                loop("scrubber", delay, scrubber::restAndScrub));
    }

    /** The pieces that this node lacks at a version; empty if it cannot tell in time. */
    public Optional<MissingPieces.Total> missingAt(long version, Duration timeout) {
        return antiEntropyScan.await(basis -> basis.version() >= version, timeout)
                ? Optional.of(missingPieces.total())
                : Optional.empty();
    }

    /** The slots in which this node lacks a piece, as of a log entry; empty if it cannot tell in time. */
    public Optional<BitSet> incompleteSlotsAt(long index, Duration timeout) {
        return antiEntropyScan.await(basis -> basis.index() >= index, timeout)
                ? Optional.of(missingPieces.slotsThrough(index))
                : Optional.empty();
    }

    public void report(MetricSink metrics) {
        NodeStatus.Builder fetched = NodeStatus.newBuilder();
        pieceFetcher.report(fetched);
        metrics.gauge(
                "trixel_missing_pieces",
                "Pieces that this node should hold, and lacks.",
                missingPieces.total().pieces());
        metrics.counter(
                "trixel_pieces_found_missing",
                "Pieces that this node should have held, and found that it lacked.",
                missingPieces.piecesFound());
        metrics.counter("trixel_repaired_pieces", "Pieces that repair has fetched.", fetched.getRepairedPieces());
        Map.of("this_site", fetched.getRepairBytesWithinSite(), "other_sites", fetched.getRepairBytesCrossSite())
                .forEach((source, bytes) ->
                        metrics.counter("trixel_repaired_bytes", "Their size.", bytes, "from", source));
        scrubAge()
                .ifPresent(age -> metrics.seconds(
                        "trixel_scrub_age_seconds", "How long ago the scrub's last whole pass began.", age));
    }

    /** How long ago the scrub's last whole pass began, if there has been one. */
    public Optional<Duration> scrubAge() {
        return scrubber.age();
    }

    /** How many pieces this node lacks that only pending splits and moves need. */
    public long piecesAwaited() {
        long reviewed = missingPieces.pendingPieces();
        return reviewed
                - inFlight.stream()
                        .filter(expected -> expected.isPending() && pieces.has(expected.key()))
                        .count();
    }

    /**
     * Stores one round's supplements for a halo that is being widened, as far as their cells are available now. Stops
     * if the widening or the call is cancelled, and fails with {@link ErrorCode#LIMIT_EXCEEDED} if a supplement is too
     * large to be gathered at all, or with {@link ErrorCode#DISK_FULL} if they fill the disk.
     *
     * @param onProgress is run at each step, and while this waits for its turn
     * @return false if it stored none, since the disk was full before the widening
     */
    public boolean backfill(String name, Halo halo, int round, Runnable onProgress) {
        Dataset widened = catalog.view()
                .dataset(name)
                .orElseThrow(
                        () -> new TrixelException(ErrorCode.UNKNOWN_DATASET, "Dataset '%s' has been dropped.", name));
        boolean wasFull = round == 0 && !pieces.hasRoom();
        try {
            backfills.run(
                    widened,
                    halo,
                    () -> {
                        onProgress.run();
                        return pieceFetcher.isWanted(widened.id(), halo);
                    },
                    supplements -> store(supplements, round, name, halo));
            return true;
        } catch (TrixelException e) {
            if (wasFull && e.code() == ErrorCode.DISK_FULL) {
                return false;
            }
            throw e;
        }
    }

    private void store(List<ExpectedPiece> supplements, int round, String name, Halo halo) {
        pieceFetcher.backfill(supplements, round, () -> {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A halo of %s cannot be added to the cells that '%s' holds, even with --force: a tile would need over"
                            + " %d MiB from one batch. The widening is cancelled. Choose a narrower halo, or create a"
                            + " dataset with this one and ingest into that.",
                    halo,
                    name,
                    HaloExchange.MAX_SUPPLEMENT_BYTES >> 20);
        });
    }

    private void survey() {
        antiEntropyScan.run();
        lossReporter.report(missingPieces.piecesFound(), missingPieces.isEmpty());
    }

    private void review(DatasetId dataset, StoredBatch batch) {
        if (missingPieces.isEmpty()) {
            sitePeerTimeout.progressed();
        }
        if (missingPieces.review(dataset, batch)) {
            fetchDue.release();
        }
    }

    /** A piece that was given up may be within reach again. */
    private void reviewAfterScrub(DatasetId dataset, StoredBatch batch) {
        review(dataset, batch);
        missing(expectedPieces.all(dataset, batch))
                .filter(needlessLosses::excuses)
                .gather(Gatherers.windowFixed(ExpectedPiecePages.MAX_PIECES))
                .forEach(page -> pieceFetcher.fetch(page, /* defersToSitePeer= */ false, _ -> {}));
    }

    private ExpectedPiecePages newPages() {
        boolean defersToSitePeer = !sitePeerTimeout.isOver();
        return new ExpectedPiecePages(missing -> fetch(missing, defersToSitePeer), missingPieces::review);
    }

    private void fetch(List<ExpectedPiece> missing, boolean defersToSitePeer) {
        inFlight = missing;
        Set<PieceKey> unheard = ConcurrentHashMap.newKeySet();
        // A piece that is in doubt may read again by now, and there may be no other copy.
        pieceFetcher.fetch(
                missing.stream()
                        .filter(expected -> pieces.verify(expected.key()).isEmpty())
                        .toList(),
                defersToSitePeer,
                unheard::add);
        if (!defersToSitePeer && pieces.hasRoom()) {
            missing(missing.stream())
                    .filter(expected -> !expected.isSupplement())
                    .collect(Collectors.groupingBy(
                            ExpectedPiece::batch,
                            LinkedHashMap::new,
                            Collectors.mapping(expected -> expected.key().tile(), Collectors.toList())))
                    .forEach(buildAgain);
            missing(missing.stream()).forEach(lost -> needlessLosses.noteNotFound(lost, unheard));
        }
        if (missing.stream().anyMatch(expected -> pieces.has(expected.key()))) {
            sitePeerTimeout.progressed();
        }
        inFlight = List.of();
    }

    private Stream<ExpectedPiece> missing(Stream<ExpectedPiece> wanted) {
        return wanted.filter(expected -> pieceFetcher.lacks(expected.key()));
    }

    private void fetch() {
        // All pieces come before any halo supplement, since only they are at risk.
        ExpectedPiecePages ofPieces = newPages();
        missingPieces.forEachBatch(
                (dataset, batch) -> ofPieces.add(dataset, batch, missing(expectedPieces.pieces(dataset, batch))));
        ofPieces.flush();
        ExpectedPiecePages ofSupplements = newPages();
        missingPieces.forEachBatch((dataset, batch) -> {
            // The scan may have listed the batch only now, or the site peer has yet to fetch its share.
            boolean awaitsPieces = missingPieces.lacksPiecesOf(batch) && !sitePeerTimeout.isOver();
            if (!awaitsPieces && expectedPieces.hasSupplements(dataset, batch)) {
                ofSupplements.add(dataset, batch, missing(expectedPieces.supplements(dataset, batch)));
            }
        });
        ofSupplements.flush();
        if (missingPieces.isEmpty()) {
            pieceFetcher.endRefill();
            lossReporter.report(missingPieces.piecesFound(), /* isWhole= */ true);
        }
        // A holder's return must be seen, or its next outage would be taken for the same one.
        if (pieceFetcher.reviewOutages() || !missingPieces.isEmpty()) {
            InterruptibleWaits.sleep(RETRY_PAUSE);
            fetchDue.release();
        }
    }

    private void whenDue(Semaphore due, Runnable round) {
        InterruptibleWaits.acquire(due, 1);
        replay.awaitOpen();
        due.drainPermits();
        try {
            round.run();
        } catch (RuntimeException e) {
            due.release();
            throw e;
        }
    }

    private static Thread loop(String name, MaintenanceDelay delay, Runnable round) {
        return Thread.ofPlatform().name(name).daemon().start(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                try {
                    delay.awaitLifted();
                    round.run();
                } catch (RuntimeException e) {
                    pauseAfter(name, e);
                }
            }
        });
    }

    private static void pauseAfter(String name, RuntimeException failure) {
        try {
            InterruptibleWaits.sleep(RETRY_PAUSE);
            LOG.warn("A round of {} failed, and will be tried again", name, failure);
        } catch (TrixelException _) {
            // The node is stopping, which is also why the round failed.
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
