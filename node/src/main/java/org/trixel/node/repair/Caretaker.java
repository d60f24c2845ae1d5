package org.trixel.node.repair;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tiling;
import org.trixel.node.data.LocalPieces;
import org.trixel.protocol.rpc.Patience;
import org.trixel.protocol.rpc.Waits;

/**
 * Keeps this node's disk in step with the catalog, unaided: after it was down, was wiped or found damage. One thread
 * surveys what is missing, and another fetches it. Answers never depend on this; it only restores the copies.
 */
public final class Caretaker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Caretaker.class);
    private static final int FETCHED_AT_ONCE = 512;
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(20);

    private final Catalog catalog;
    private final LocalPieces pieces;
    private final Duties duties;
    private final Refill refill;
    private final Map<PieceKey, Duties.Duty> missing = new ConcurrentHashMap<>();
    private final Semaphore surveyDue = new Semaphore(1);
    private final Semaphore fetchDue = new Semaphore(0);
    private final AtomicLong losses = new AtomicLong();
    private final List<Thread> threads;

    /** What a survey took for granted. If any but the version changes, the next one starts from the beginning. */
    private record Basis(long version, long losses, Map<String, Halo> halos) {
        boolean extendsTo(Basis later) {
            return losses == later.losses && later.halos.entrySet().containsAll(halos.entrySet());
        }
    }

    private volatile Basis surveyed = new Basis(0, 0, Map.of());

    public Caretaker(Member self, Tiling tiling, Catalog catalog, LocalPieces pieces, Refill refill) {
        this.catalog = catalog;
        this.pieces = pieces;
        this.refill = refill;
        duties = new Duties(self, tiling, catalog.view());
        catalog.onChange(surveyDue::release);
        pieces.onLoss(() -> {
            losses.incrementAndGet();
            surveyDue.release();
        });
        threads = List.of(loop("survey", surveyDue, this::survey), loop("refill", fetchDue, this::fetch));
    }

    /** How many pieces this node lacks at a version; empty if it cannot tell in time. */
    public OptionalLong missingAt(long version, Duration timeout) {
        Patience patience = new Patience(timeout);
        while (surveyed.version() < version || !surveyed.extendsTo(basis())) {
            if (patience.isOver()) {
                return OptionalLong.empty();
            }
            Waits.sleep(POLL);
        }
        return OptionalLong.of(missing.size());
    }

    /** Stores the rims of a halo that is being widened, as far as their cells can be had now. */
    public void backfill(String name, Halo halo) {
        duties.forEachBatchAfter(0, (dataset, batch) -> {
            if (dataset.name().equals(name)) {
                refill.fetch(duties.rims(dataset, batch, halo)
                        .filter(duty -> !pieces.has(duty.key()))
                        .toList());
            }
        });
    }

    private Basis basis() {
        return new Basis(
                catalog.view().version(),
                losses.get(),
                catalog.view().datasets().stream().collect(Collectors.toMap(Dataset::name, Dataset::halo)));
    }

    private void survey() {
        Basis basis = basis();
        duties.forEachBatchAfter(
                surveyed.extendsTo(basis) ? surveyed.version() : 0,
                (dataset, batch) -> Stream.concat(
                                duties.pieces(dataset, batch), duties.rims(dataset, batch, dataset.halo()))
                        .filter(duty -> !pieces.has(duty.key()))
                        .forEach(duty -> missing.put(duty.key(), duty)));
        surveyed = basis;
        fetchDue.release();
    }

    private void fetch() {
        for (List<Duties.Duty> some : Iterables.partition(missing.values(), FETCHED_AT_ONCE)) {
            refill.fetch(some.stream().filter(duty -> !pieces.has(duty.key())).toList());
            // Atomic for each key, so that a loss which the survey notes meanwhile is not forgotten.
            some.forEach(duty -> missing.computeIfPresent(duty.key(), (key, same) -> pieces.has(key) ? null : same));
        }
        if (!missing.isEmpty()) {
            Waits.sleep(RETRY_PAUSE);
            fetchDue.release();
        }
    }

    private static Thread loop(String name, Semaphore due, Runnable round) {
        return Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                while (true) {
                    due.acquire();
                    due.drainPermits();
                    try {
                        round.run();
                    } catch (RuntimeException e) {
                        Thread.sleep(RETRY_PAUSE);
                        LOG.warn("The {} failed, and will be tried again", name, e);
                        due.release();
                    }
                }
            } catch (InterruptedException _) {
                // The node is stopping.
            }
        });
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
