package org.trixel.node.repair;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.LocalPieces;
import org.trixel.protocol.rpc.Patience;
import org.trixel.protocol.rpc.Waits;

/**
 * Keeps this node's disk in step with the catalog, unaided: after it was down, was wiped or found damage. One thread
 * surveys what is missing, one fetches it, and one scrubs. Answers never depend on this; it only restores the copies.
 */
public final class Caretaker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Caretaker.class);
    private static final int FETCHED_AT_ONCE = 4096;
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(20);

    private final Catalog catalog;
    private final LocalPieces pieces;
    private final Duties duties;
    private final Refill refill;
    private final Gaps gaps;
    private final Semaphore surveyDue = new Semaphore(1);
    private final Semaphore fetchDue = new Semaphore(0);
    private final AtomicLong losses = new AtomicLong();
    /** While pieces keep coming, this node leaves to its twins the pieces that they will fetch from other sites. */
    private final Patience forTwins = new Patience(Duration.ofSeconds(15));

    private final List<Thread> threads;

    /** What a survey took for granted. If its losses or halos change, the next one starts from the beginning. */
    private record Basis(long version, long index, long losses, Map<String, Halo> halos) {
        boolean extendsTo(Basis later) {
            return losses == later.losses
                    && Maps.difference(halos, later.halos).entriesDiffering().isEmpty();
        }
    }

    private volatile Basis surveyed = new Basis(0, 0, 0, Map.of());

    public Caretaker(Member self, Tiling tiling, Catalog catalog, LocalPieces pieces, Refill refill) {
        this.catalog = catalog;
        this.pieces = pieces;
        this.refill = refill;
        duties = new Duties(self, tiling, catalog.view());
        gaps = new Gaps(duties, pieces::has);
        catalog.onChange(surveyDue::release);
        pieces.onLoss(() -> {
            losses.incrementAndGet();
            surveyDue.release();
        });
        Scrubber scrubber = new Scrubber(duties, pieces, this::review);
        threads = List.of(
                loop("survey", () -> whenDue(surveyDue, this::survey)),
                loop("refill", () -> whenDue(fetchDue, this::fetch)),
                loop("scrub", scrubber::restAndScrub));
    }

    /** The pieces that this node lacks at a version; empty if it cannot tell in time. */
    Optional<Gaps.Total> missingAt(long version, Duration timeout) {
        Patience patience = new Patience(timeout);
        while (surveyed.version() < version || !surveyed.extendsTo(basis())) {
            if (patience.isOver()) {
                return Optional.empty();
            }
            Waits.sleep(POLL);
        }
        return Optional.of(gaps.total());
    }

    /** Stores the rims of a halo that is being widened, as far as their cells can be had now. */
    public void backfill(String name, Halo halo) {
        Dataset widened = catalog.view()
                .dataset(name)
                .orElseThrow(
                        () -> new TrixelException(ErrorCode.UNKNOWN_DATASET, "Dataset '%s' has been dropped.", name));
        List<Duties.Duty> lacking = new ArrayList<>();
        duties.forEachBatchAfter(0, (dataset, batch) -> {
            if (dataset.equals(widened.id())) {
                duties.rims(widened, batch, halo)
                        .filter(duty -> !pieces.has(duty.key()))
                        .forEach(lacking::add);
            }
            if (lacking.size() >= FETCHED_AT_ONCE) {
                refill.fetch(lacking, false);
                lacking.clear();
            }
        });
        refill.fetch(lacking, false);
    }

    private Basis basis() {
        return new Basis(
                catalog.view().version(),
                catalog.view().index(),
                losses.get(),
                catalog.view().datasets().stream().collect(Collectors.toMap(Dataset::id, Dataset::halo)));
    }

    private void survey() {
        Basis basis = basis();
        duties.forEachBatchAfter(surveyed.extendsTo(basis) ? surveyed.index() : 0, this::review);
        surveyed = basis;
    }

    private void review(String dataset, StoredBatch batch) {
        if (gaps.isEmpty()) {
            forTwins.progressed();
        }
        if (gaps.review(dataset, batch)) {
            fetchDue.release();
        }
    }

    /** Small batches share their calls. */
    private final class Order {
        private final boolean waitsForTwins = !forTwins.isOver();
        private final Map<StoredBatch, String> datasets = new HashMap<>();
        private final List<Duties.Duty> lacking = new ArrayList<>();

        void add(String dataset, StoredBatch batch) {
            datasets.put(batch, dataset);
            gaps.lacking(dataset, batch).forEach(lacking::add);
            if (lacking.size() + datasets.size() >= FETCHED_AT_ONCE) {
                fetch();
            }
        }

        void fetch() {
            for (List<Duties.Duty> some : Lists.partition(lacking, FETCHED_AT_ONCE)) {
                refill.fetch(some, waitsForTwins);
                if (some.stream().anyMatch(duty -> pieces.has(duty.key()))) {
                    forTwins.progressed();
                }
            }
            datasets.forEach((batch, dataset) -> gaps.review(dataset, batch));
            datasets.clear();
            lacking.clear();
        }
    }

    private void fetch() {
        Order order = new Order();
        gaps.forEachBatch(order::add);
        order.fetch();
        if (!gaps.isEmpty()) {
            Waits.sleep(RETRY_PAUSE);
            fetchDue.release();
        }
    }

    private static void whenDue(Semaphore due, Runnable round) {
        Waits.acquire(due, 1);
        due.drainPermits();
        try {
            round.run();
        } catch (RuntimeException e) {
            due.release();
            throw e;
        }
    }

    private static Thread loop(String name, Runnable round) {
        return Thread.ofPlatform().name(name).daemon().start(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                try {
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
