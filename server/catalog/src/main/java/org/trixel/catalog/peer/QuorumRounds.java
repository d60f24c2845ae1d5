package org.trixel.catalog.peer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.LogTail;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * A read barrier by a quorum read, which needs no leader, no write and no clock. A round asks the voters for the tails of
 * their logs, and waits until this replica has applied those of a majority, or has seen them overruled. Whatever was
 * acknowledged before is in one of those logs. The records of jobs are left out, or a busy log would never be caught up with.
 * The argument is in journal/decisions/quorum-reads.md. Thread-safe.
 */
public final class QuorumRounds {
    /** A round trip to the farthest site, and then a commit. A write is the better way after that. */
    static final Duration MAX_ROUND = Duration.ofMillis(400);

    /** Bounds the calls that rounds cost, however many jobs there are. */
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(20);

    /** For a voter that has failed to answer. Each call to a dead one costs a try to connect. */
    private static final Duration REST = Duration.ofSeconds(1);

    private static final Duration POLL = Duration.ofMillis(4);

    public interface Voters {
        /** Must fail unless that seat's disk is proven, and has just these seats as its latest. Must not block. */
        CompletableFuture<LogTail> readTail(VoterSeat voter, List<String> seats);
    }

    private final CatalogReplica replica;
    private final Voters voters;
    private final Map<String, IdleTimeout> resting = new ConcurrentHashMap<>();
    private @Nullable CompletableFuture<Optional<LogTail>> unsent;
    private IdleTimeout pause = new IdleTimeout(Duration.ZERO);

    public QuorumRounds(CatalogReplica replica, Voters voters) {
        this.replica = replica;
        this.voters = voters;
    }

    /**
     * Joins a round that has not been sent yet. Its outcome is what another replica must settle to be as far, or else empty.
     * It is shared, and must not be cancelled.
     */
    public synchronized CompletableFuture<Optional<LogTail>> next() {
        if (unsent == null) {
            CompletableFuture<Optional<LogTail>> round = new CompletableFuture<>();
            Duration wait = pause.left();
            Thread.startVirtualThread(() -> run(round, wait));
            unsent = round;
        }
        return unsent;
    }

    private void run(CompletableFuture<Optional<LogTail>> round, Duration wait) {
        try {
            InterruptibleWaits.sleep(wait);
            closeRound();
            round.complete(read());
        } catch (InterruptedException | RuntimeException _) {
            // The node is stopping, or cannot read its replica. A write will say so.
            round.complete(Optional.empty());
        }
    }

    private synchronized void closeRound() {
        unsent = null;
        pause = new IdleTimeout(BETWEEN_ROUNDS);
    }

    private Optional<LogTail> read() throws InterruptedException {
        Head before = replica.head();
        List<String> seats = before.getSeatsList();
        resting.values().removeIf(IdleTimeout::isOver);
        List<String> asked =
                seats.stream().filter(seat -> !resting.containsKey(seat)).toList();
        BlockingQueue<Optional<LogTail>> arrivals = new LinkedBlockingQueue<>();
        asked.forEach(seat -> ask(seat, seats, arrivals));

        List<Optional<LogTail>> heard = new ArrayList<>();
        for (IdleTimeout time = new IdleTimeout(MAX_ROUND); !time.isOver(); arrivals.drainTo(heard)) {
            List<LogTail> tails = heard.stream().flatMap(Optional::stream).toList();
            long index = replica.index();
            Optional<LogTail> outcome = outcomeOf(replica, before, tails);
            if (outcome.isPresent() || 2 * (tails.size() + asked.size() - heard.size()) <= seats.size()) {
                return outcome;
            }
            if (2 * tails.size() > seats.size()) {
                // A further answer may settle it too.
                var _ = replica.await(head -> head.getIndex() > index, POLL);
            } else {
                Optional.ofNullable(InterruptibleWaits.poll(arrivals, time.left()))
                        .ifPresent(heard::add);
            }
        }
        return Optional.empty();
    }

    private void ask(String seat, List<String> seats, BlockingQueue<Optional<LogTail>> arrivals) {
        var _ = voters.readTail(VoterSeat.parse(seat), seats).whenComplete((tail, _) -> {
            Optional<LogTail> valid =
                    Optional.ofNullable(tail).filter(its -> its.getSeat().equals(seat));
            if (valid.isEmpty()) {
                resting.put(seat, new IdleTimeout(REST));
            }
            arrivals.add(valid);
        });
    }

    /**
     * Empty until the answers suffice.
     *
     * @param before the replica's head from before they were asked for
     */
    static Optional<LogTail> outcomeOf(CatalogReplica replica, Head before, List<LogTail> tails) {
        List<LogTail> settled =
                tails.stream().filter(tail -> isSettled(replica, tail)).toList();
        long lastIndex = settled.stream().mapToLong(LogTail::getLastIndex).max().orElse(-1);
        // A replica that has more than a majority has is of another history, as after a restore of all voters.
        return 2 * settled.size() > before.getSeatsCount() && lastIndex >= before.getIndex()
                ? Optional.of(
                        replica.lastChange().asTail().setLastIndex(lastIndex).build())
                : Optional.empty();
    }

    /** Whether the replica has all that is, or ever will be, committed of a tail. */
    static boolean isSettled(CatalogReplica replica, LogTail tail) {
        Head head = replica.head();
        return (head.getIndex() >= tail.getIndex() || head.getTerm() > tail.getTerm())
                && head.getIndex() >= tail.getAppliedIndex()
                && !replica.hasOtherHistoryAt(tail.getAppliedIndex(), tail.getAppliedHistory());
    }
}
