package org.trixel.catalog.peer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.v1.Entry;

/**
 * The learners that wait at this node for entries. One thread answers them all, from one reading of the log, when there
 * are new entries or a second has passed. Thread-safe.
 */
public final class LongPolls {
    /** The longest that a learner is kept waiting. An answer without entries shows it that this node is alive. */
    static final Duration MAX_WAIT = Duration.ofSeconds(1);

    /** Raft follows each write with an entry that changes nothing. While writes keep coming, that travels with the next. */
    private static final Duration BLANK_ENTRY_WAIT = Duration.ofMillis(200);

    /** @param isAhead whether this node is. If it then has no entries, it no longer keeps them. */
    record News(boolean isAhead, List<Entry> entries) {}

    private record Poll(long afterIndex, Consumer<Supplier<News>> answer) {}

    private final CatalogReplica replica;
    private List<Poll> waiting = new ArrayList<>();
    private long announced = -1;

    public LongPolls(CatalogReplica replica) {
        this.replica = replica;
    }

    /** @param answer is called once, on any thread, and must neither block nor throw. Reading the news may fail. */
    void add(long afterIndex, Consumer<Supplier<News>> answer) {
        synchronized (this) {
            // A recovery may have set the replica back.
            if (afterIndex >= Math.min(announced, replica.index())) {
                waiting.add(new Poll(afterIndex, answer));
                notifyAll();
                return;
            }
        }
        answer.accept(() -> newsAfter(afterIndex));
    }

    /** To be called in a loop, by one thread. */
    public void step() throws InterruptedException {
        long known = awaitPoll();
        try {
            if (replica.await(head -> head.getIndex() > known, MAX_WAIT) && isOneBlankEntryAhead(known)) {
                var _ = replica.await(head -> head.getIndex() > known + 1, BLANK_ENTRY_WAIT);
            }
        } finally {
            Map<Long, News> read = new HashMap<>();
            for (Poll poll : takeAll()) {
                poll.answer().accept(() -> read.computeIfAbsent(poll.afterIndex(), this::newsAfter));
            }
        }
    }

    /** Returns the lowest index that a learner has. */
    private synchronized long awaitPoll() throws InterruptedException {
        while (waiting.isEmpty()) {
            wait();
        }
        long lowest = waiting.stream().mapToLong(Poll::afterIndex).min().orElseThrow();
        // Whoever comes with less is answered at once.
        announced = Math.min(lowest, replica.index());
        return announced;
    }

    private synchronized List<Poll> takeAll() {
        List<Poll> polls = waiting;
        waiting = new ArrayList<>();
        announced = replica.index();
        return polls;
    }

    private boolean isOneBlankEntryAhead(long index) {
        return replica.index() == index + 1
                && replica.entriesAfter(index).stream()
                        .noneMatch(entry -> entry.hasProposal() || entry.getSeatsCount() > 0);
    }

    private News newsAfter(long index) {
        boolean wasAhead = replica.index() > index;
        List<Entry> entries = replica.entriesAfter(index);
        return new News(wasAhead || !entries.isEmpty(), entries);
    }
}
