package org.trixel.node.rpc;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Least-outstanding-requests load balancing among a tile's holders. It counts the items that this node has asked of
 * each peer and not yet had answered, and a {@link ScatterGather} sends new items where fewest wait, so a slow node
 * gets less work. A peer also serves other nodes, so the time that it lately took to begin its answers counts too
 * ({@code journal/decisions/even-flow.md}). For cache affinity, each item slightly favours one of its holders, so that
 * they do not all keep it in memory. Thread-safe.
 */
public final class OutstandingRequests {
    /** How many times as many outstanding items as another holder an item's favourite may have, and still be chosen. */
    private static final double FAVOUR = 1.25;

    /** A wait this long counts as one outstanding item. With less, all nodes rush from one twin to the other. */
    private static final double NANOS_AN_ITEM = 250e6;

    /** A peer that is avoided gives no news, so its wait is forgotten by half in this time. */
    private static final double HALF_LIFE_NANOS = 4e9;

    /** About as many as take a holder {@link #NANOS_AN_ITEM}. */
    private static final double SCANS_AN_ITEM = 10;

    /** Longer than that of a wait, since a node of a busy site may merge only a few chunks a minute. */
    private static final double BACKLOG_HALF_LIFE_NANOS = 15e9;

    private record Decaying(double amount, double halfLifeNanos, Stopwatch age) {
        double remembered() {
            return amount * Math.pow(0.5, age.elapsed().toNanos() / halfLifeNanos);
        }
    }

    /** Hedges by a timer add at most one call to so many that have been answered, or a busy site would be made busier. */
    private static final int CALLS_A_HEDGE = 20;

    /** Enough for the jobs that meet a frozen node before the site has been told of it. */
    private static final int MAX_HEDGES_SAVED = 10;

    private final AtomicInteger hedgeCredit = new AtomicInteger(CALLS_A_HEDGE * MAX_HEDGES_SAVED);
    private final Map<Member, Decaying> backlogs = new ConcurrentHashMap<>();
    private final Multiset<Member> outstanding = ConcurrentHashMultiset.create();
    private final Map<Member, Decaying> waits = new ConcurrentHashMap<>();

    /**
     * @param key decides the item's favourite
     * @param dealt how many of the items now being assigned a node has been given
     */
    Optional<Member> choose(int key, List<Member> holders, ToIntFunction<Member> dealt) {
        if (holders.isEmpty()) {
            return Optional.empty();
        }
        Member favourite = holders.get(Hashing.consistentHash(key * 0x9E3779B97F4A7C15L, holders.size()));
        return holders.stream()
                .min(Comparator.<Member>comparingDouble(node -> dealt.applyAsInt(node)
                                + itemsForWait(node)
                                + outstanding.count(node) * (node.equals(favourite) ? 1 : FAVOUR))
                        .thenComparing(node -> !node.equals(favourite)));
    }

    private double itemsForWait(Member node) {
        Decaying wait = waits.get(node);
        Decaying backlog = backlogs.get(node);
        double byOwnWaits = wait == null ? 0 : wait.remembered() / NANOS_AN_ITEM;
        double byItsWord = backlog == null ? 0 : backlog.remembered() / SCANS_AN_ITEM;
        return Math.floor(Math.max(byOwnWaits, byItsWord));
    }

    /** Notes how many scans a holder says that it has. That tells of a long wait before it is over. */
    public void reported(Member node, int scans) {
        backlogs.put(node, new Decaying(scans, BACKLOG_HALF_LIFE_NANOS, new Stopwatch()));
    }

    /** Notes the time from a request to its first answer. */
    void waited(Member node, Duration time) {
        waits.compute(
                node,
                (_, old) -> new Decaying(
                        (time.toNanos() + (old == null ? 0 : old.remembered())) / 2, HALF_LIFE_NANOS, new Stopwatch()));
    }

    void earnHedge() {
        hedgeCredit.updateAndGet(credit -> Math.min(credit + 1, CALLS_A_HEDGE * MAX_HEDGES_SAVED));
    }

    boolean mayHedge() {
        return hedgeCredit.get() >= CALLS_A_HEDGE;
    }

    /** Each call may be hedged by several, so the credit may fall below zero. */
    void hedged(int calls) {
        hedgeCredit.addAndGet(-calls * CALLS_A_HEDGE);
    }

    void asked(Member node, int items) {
        outstanding.add(node, items);
    }

    void settled(Member node, int items) {
        outstanding.remove(node, items);
    }
}
