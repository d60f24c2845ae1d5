package org.trixel.node.maintenance.repair;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.Removals;
import org.trixel.node.data.RimExchange;
import org.trixel.node.scheduler.UpkeepHold;
import org.trixel.protocol.rpc.Patience;
import org.trixel.protocol.rpc.Waits;

/**
 * Keeps this node's disk in step with the catalog, unaided: after it was down, was wiped or found damage. One thread
 * surveys what is missing, one fetches it, and one scrubs. Answers never depend on this; it only restores the copies.
 */
public final class Caretaker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Caretaker.class);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final LocalPieces pieces;
    private final Duties duties;
    private final Refill refill;
    private final Gaps gaps;
    private final Backfills backfills;
    private final Survey survey;
    private final ReplayGate replay;
    private final Semaphore fetchDue = new Semaphore(0);

    /** While pieces keep coming, this node leaves to its twins the pieces that they will fetch from other sites. */
    private final Patience forTwins = new Patience(Duration.ofSeconds(15));

    private final List<Thread> threads;

    /** Being fetched. The gaps learn of them only when all have come, which may take minutes. */
    private volatile List<Duties.Duty> underWay = List.of();

    public Caretaker(
            Member self, Catalog catalog, LocalPieces pieces, Removals removals, Refill refill, UpkeepHold hold) {
        this.catalog = catalog;
        this.pieces = pieces;
        this.refill = refill;
        duties = new Duties(self, catalog.view(), removals::surveyedMap);
        gaps = new Gaps(duties, pieces::has);
        backfills = new Backfills(duties, pieces::has);
        survey = new Survey(self, catalog.view(), duties, removals, this::review);
        replay = new ReplayGate(catalog::isReady, () -> catalog.view().index(), ReplayGate.MAX_HOLD);
        catalog.onChange(survey::request);
        pieces.onLoss(survey::noteLoss);
        Scrubber scrubber = new Scrubber(duties, pieces, replay, this::review);
        threads = List.of(
                loop("survey", hold, () -> whenDue(survey.due(), survey::run)),
                loop("refill", hold, () -> whenDue(fetchDue, this::fetch)),
                loop("scrub", hold, scrubber::restAndScrub));
    }

    /** The pieces that this node lacks at a version; empty if it cannot tell in time. */
    public Optional<Gaps.Total> missingAt(long version, Duration timeout) {
        return survey.await(basis -> basis.version() >= version, timeout)
                ? Optional.of(gaps.total())
                : Optional.empty();
    }

    /** The slots in which it lacks something, as of a log entry; empty if it cannot tell in time. */
    public Optional<BitSet> incompleteSlotsAt(long index, Duration timeout) {
        return survey.await(basis -> basis.index() >= index, timeout)
                ? Optional.of(gaps.slotsThrough(index))
                : Optional.empty();
    }

    /** How many it lacks that only pending changes of the map need. */
    public long piecesAwaited() {
        long reviewed = gaps.piecesAhead();
        return reviewed
                - underWay.stream()
                        .filter(duty -> duty.isAhead() && pieces.has(duty.key()))
                        .count();
    }

    /**
     * Stores one round's rims of a halo that is being widened, as far as their cells can be had now. Stops if the widening or
     * the call is cancelled, and fails with {@link ErrorCode#LIMIT_EXCEEDED} if a rim is too large to be gathered at all.
     */
    public void backfill(String name, Halo halo, int round) {
        Dataset widened = catalog.view()
                .dataset(name)
                .orElseThrow(
                        () -> new TrixelException(ErrorCode.UNKNOWN_DATASET, "Dataset '%s' has been dropped.", name));
        backfills.run(widened, halo, () -> refill.isWanted(widened.id(), halo), rims -> store(rims, round, name, halo));
    }

    private void store(List<Duties.Duty> rims, int round, String name, Halo halo) {
        refill.backfill(rims, round, () -> {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A halo of %s cannot be added to the cells that '%s' holds, even with --force: a tile would need over"
                            + " %d MiB from one batch. The widening is cancelled. Choose a narrower halo, or create a"
                            + " dataset with this one and ingest into that.",
                    halo,
                    name,
                    RimExchange.LARGEST_RIM_BYTES >> 20);
        });
    }

    private void review(String dataset, StoredBatch batch) {
        if (gaps.isEmpty()) {
            forTwins.progressed();
        }
        if (gaps.review(dataset, batch)) {
            fetchDue.release();
        }
    }

    private DutyPages newOrder() {
        boolean waitsForTwins = !forTwins.isOver();
        return new DutyPages(lacking -> fetch(lacking, waitsForTwins), gaps::review);
    }

    private void fetch(List<Duties.Duty> lacking, boolean waitsForTwins) {
        underWay = lacking;
        refill.fetch(lacking, waitsForTwins);
        if (lacking.stream().anyMatch(duty -> pieces.has(duty.key()))) {
            forTwins.progressed();
        }
        underWay = List.of();
    }

    private Stream<Duties.Duty> lacking(Stream<Duties.Duty> wanted) {
        return wanted.filter(duty -> !pieces.has(duty.key()));
    }

    private void fetch() {
        // All pieces come before any rim, since only they are at risk.
        DutyPages ofPieces = newOrder();
        gaps.forEachBatch((dataset, batch) -> ofPieces.add(dataset, batch, lacking(duties.pieces(dataset, batch))));
        ofPieces.flush();
        DutyPages ofRims = newOrder();
        gaps.forEachBatch((dataset, batch) -> {
            if (duties.hasRims(dataset, batch)) {
                ofRims.add(dataset, batch, lacking(duties.rims(dataset, batch)));
            }
        });
        ofRims.flush();
        if (!gaps.isEmpty()) {
            Waits.sleep(RETRY_PAUSE);
            fetchDue.release();
        }
    }

    private void whenDue(Semaphore due, Runnable round) {
        Waits.acquire(due, 1);
        replay.awaitOpen();
        due.drainPermits();
        try {
            round.run();
        } catch (RuntimeException e) {
            due.release();
            throw e;
        }
    }

    private static Thread loop(String name, UpkeepHold hold, Runnable round) {
        return Thread.ofPlatform().name(name).daemon().start(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                try {
                    hold.awaitLifted();
                    round.run();
                } catch (RuntimeException e) {
                    pauseAfter(name, e);
                }
            }
        });
    }

    private static void pauseAfter(String name, RuntimeException failure) {
        try {
            Waits.sleep(RETRY_PAUSE);
            LOG.warn("The {} failed, and will be tried again", name, failure);
        } catch (TrixelException _) {
            // The node is stopping, which is also why the round failed.
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
