package org.trixel.node.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * Scatter-gather with failover and hedged requests, and the one place that makes a job's reads exactly-once. It gets an
 * answer for each item, from any node that has the item, and uses exactly one answer for each. A merger uses it to have
 * tiles scanned; a scan, to fetch halo cells and trixel summaries; repair, to fetch missing pieces.
 *
 * <p>Nodes at this site are asked first, each for many items in one call. The items that a node leaves unanswered, for
 * whatever reason, go to the next replica. The items of a straggler may be asked of the next replica as well, and an
 * answer is dropped whole if any of its items has been answered already. An item whose tile has been split is replaced
 * by its parts, but only while no node is being asked for it. An instance serves one {@link #run}.
 *
 * @param <T> something that lies in one tile
 */
public final class ScatterGather<T> {
    private static final Logger LOG = LoggerFactory.getLogger(ScatterGather.class);
    private static final Duration PAUSE = Duration.ofMillis(300);
    private static final Duration TIMER_TICK = Duration.ofMillis(20);
    private static final Duration TICKS_LAST = Duration.ofSeconds(1);
    private static final Duration TRIP_TO_ANOTHER_SITE = Duration.ofMillis(250);
    private static final Duration SLOW_READ = Duration.ofSeconds(5);

    /** Slowness alone sends work over a link between sites only when it has lasted this many times too long. */
    public static final int CROSS_SITE_HEDGE_FACTOR = 5;

    /**
     * Retries are batched: the items that one node lacks wait so long for the other calls to end. Otherwise each call's
     * leftovers would be divided among all the nodes again, and at a wiped site the calls would multiply at every try.
     */
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

    /**
     * Each late call's items have many other holders, so hedging multiplies calls. If it is this node that is late, all its
     * calls seem so. See {@code journal/decisions/long-chunks.md}.
     */
    private static final int MAX_HEDGES_UNDER_WAY = 32;

    /** A straggler with many items is looked at less often, since each is looked up again. */
    private static final int ITEMS_A_PAUSE = 32;

    /** So long after a node has failed, it may be asked again for the items that a straggler still has. */
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(3);

    private static final Set<ErrorCode> SAY_NOTHING_OF_ITEMS =
            Set.of(ErrorCode.OVERLOADED, ErrorCode.NODE_UNREACHABLE, ErrorCode.CATALOG_UNAVAILABLE);

    /** One call to one node. It may end, or throw, before it has answered for all its items. */
    public interface Task<T> {
        void ask(Member node, List<T> items, Answers answers);
    }

    /** Where a {@link Task} hands in the answers of its node. */
    public interface Answers {
        /**
         * Runs {@code use}, while no other is running, for an answer that covers the task's items at these indices.
         * An answer that covers any item a second time is rejected whole.
         */
        void accept(List<Integer> indices, Runnable use);

        /** The node has said that it works on the task, or waits in a line that moves. */
        default void noteSign() {}
    }

    private final PeerNetwork network;
    private final ReplicaLocator<T> replicas;
    private final Task<T> task;
    private final IdleTimeout idleTimeout;
    private final Runnable onRetry;
    private Runnable onOvertaken;
    private final BlockingQueue<Attempt> endings = new LinkedBlockingQueue<>();
    private final Object accepting = new Object();
    private final Set<Attempt> running = new LinkedHashSet<>();

    /** Items for which no node is left to ask. They are tried again until the idle timeout. */
    private final List<Item> stranded = new ArrayList<>();
    /** Left unanswered by attempts that have ended, and about to be asked for again. */
    private final List<Item> leftovers = new ArrayList<>();

    /** Not answered yet. Any thread may read it. */
    private final Set<Item> open = ConcurrentHashMap.newKeySet();

    /** Those of them that have been stranded. Any thread may read it. */
    private final Set<Item> onceStranded = ConcurrentHashMap.newKeySet();

    /** The nodes that have failed an attempt. */
    private final Map<Member, IdleTimeout> resting = new HashMap<>();

    private IdleTimeout retryDelay = new IdleTimeout(Duration.ZERO);
    private @Nullable StragglerDetector stragglerDetector;
    private ToIntFunction<T> keyOf = _ -> 0;
    private boolean isSpread;
    private boolean hedgesAcrossSites = true;
    private List<Member> spared = List.of();
    private OutstandingRequests outstandingRequests = new OutstandingRequests();
    private Function<T, List<T>> partsOf = List::of;
    /** Why using an answer failed. That ends everything: asking again for it could count a part of it twice. */
    private volatile @Nullable Throwable halfUsed;

    /** @param idleTimeout how long to go on asking when no node has an item; with none, each live node is asked once */
    public ScatterGather(
            PeerNetwork network, ReplicaLocator<T> replicas, Task<T> task, IdleTimeout idleTimeout, Runnable onRetry) {
        this.network = network;
        this.replicas = replicas;
        this.task = task;
        this.idleTimeout = idleTimeout;
        this.onRetry = onRetry;
        this.onOvertaken = onRetry;
    }

    /** Sends a hedged request to a second node for each straggler's items. The loser's task is interrupted. */
    public ScatterGather<T> hedgedBy(StragglerDetector stragglerDetector) {
        this.stragglerDetector = stragglerDetector;
        return this;
    }

    /** Likewise, for reads of stored cells, whose answers come often. */
    public ScatterGather<T> hedgedIf(boolean aUserWaits) {
        return aUserWaits ? hedgedBy(new StragglerDetector(SLOW_READ)) : this;
    }

    /** Likewise, but only with nodes of this site. */
    public ScatterGather<T> hedgedWithinSite() {
        hedgesAcrossSites = false;
        return hedgedIf(true);
    }

    /** Runs this, and not {@code onRetry}, for a first try that had no fault but to lose to a hedged request. */
    public ScatterGather<T> whenOvertaken(Runnable onOvertaken) {
        this.onOvertaken = onOvertaken;
        return this;
    }

    /** Asks these nodes only for items that no other holder as near can be asked for. */
    public ScatterGather<T> sparing(List<Member> spared) {
        this.spared = spared;
        return this;
    }

    /** Lets the first try for an item go to a holder at any site. */
    public ScatterGather<T> spreadIf(boolean isSpread) {
        this.isSpread = isSpread;
        return this;
    }

    /**
     * Chooses among holders by their outstanding requests from other work as well.
     *
     * @param keyOf the same at every node, so that an item has one favourite holder
     */
    public ScatterGather<T> balancedBy(OutstandingRequests outstandingRequests, ToIntFunction<T> keyOf) {
        this.keyOf = keyOf;
        this.outstandingRequests = outstandingRequests;
        return this;
    }

    /**
     * Before an item is asked for, or asked for again, puts its parts in its place: those of its tile's leaves, if that
     * has been split. An item that is still whole is its own one part. Each list that is returned is used.
     */
    public ScatterGather<T> dividedBy(Function<T, List<T>> partsOf) {
        this.partsOf = partsOf;
        return this;
    }

    /** Returns the items that stayed unanswered. No task runs any more when this returns or throws. */
    public List<T> run(Collection<T> values) {
        try (TaskGroup taskGroup = new TaskGroup(Integer.MAX_VALUE)) {
            assignOrStrand(values.stream().map(Item::new).toList(), taskGroup);
            IdleTimeout ticking = new IdleTimeout(
                    stragglerDetector != null && stragglerDetector.areBrief() ? TICKS_LAST : Duration.ZERO);
            IdleTimeout pause = new IdleTimeout(PAUSE);
            while (awaitsAnswers() || !leftovers.isEmpty() || (!stranded.isEmpty() && !idleTimeout.isOver())) {
                Attempt ended = InterruptibleWaits.poll(endings, ticking.isOver() ? PAUSE : TIMER_TICK);
                if (ended == null) {
                    if (pause.isOver()) {
                        askAgain(taskGroup);
                        pause.progressed();
                    }
                    hedge(taskGroup);
                } else {
                    pause.progressed();
                    checkNothingHalfUsed();
                    collectLeftovers(ended);
                }
                if (idleTimeout.isOver()) {
                    running.forEach(Attempt::abandonIfHopeless);
                }
                retryIfDue(taskGroup);
            }
            checkNothingHalfUsed();
            running.stream().filter(attempt -> !attempt.isHedge).forEach(_ -> onOvertaken.run());
            return stranded.stream().map(item -> item.value).toList();
        }
    }

    /** For any thread, while it runs. */
    public List<T> unanswered() {
        return open.stream().map(item -> item.value).toList();
    }

    /**
     * Likewise, but only the items that every node has failed to answer for at least once. An item is not lacking while a node
     * works on it that was only busy or out of reach before.
     */
    public List<T> lacking() {
        return onceStranded.stream()
                .filter(item -> !item.isWorkedOn())
                .map(item -> item.value)
                .toList();
    }

    private boolean awaitsAnswers() {
        return !running.stream().allMatch(Attempt::hasLost);
    }

    private void checkNothingHalfUsed() {
        if (halfUsed != null) {
            Throwables.throwIfUnchecked(halfUsed);
        }
    }

    private void askAgain(TaskGroup taskGroup) {
        if (!idleTimeout.isOver()) {
            List<Item> items = List.copyOf(stranded);
            stranded.clear();
            items.forEach(item -> item.tried.clear());
            assignOrStrand(items, taskGroup);
        }
    }

    private void hedge(TaskGroup taskGroup) {
        long room = MAX_HEDGES_UNDER_WAY
                - running.stream()
                        .filter(attempt -> attempt.isHedge && !attempt.hasLost())
                        .count();
        for (Attempt attempt : List.copyOf(running)) {
            // A starved node hears everyone late, and a second copy of the work would only starve it more.
            Duration quiet = attempt.quiet
                    .elapsed()
                    .dividedBy(Math.round(network.health().factor()));
            Duration atWork = network.isAtThisSite(attempt.node) ? quiet : quiet.minus(TRIP_TO_ANOTHER_SITE);
            if (stragglerDetector == null || room <= 0 || !attempt.nextHedge.isOver()) {
                continue;
            }
            // At a saturated site others' verdicts are often wrong, and a large job's scans are costly to do twice.
            boolean isSure = stragglerDetector.isLate(quiet)
                    || (network.isSilent(attempt.node) && !isHeldBack())
                    || (stragglerDetector.areBrief() && network.fitnessOf(attempt.node) == Fitness.DOWN);
            if (isSure || (!attempt.isHedge && stragglerDetector.isInTail(atWork))) {
                attempt.nextHedge = new IdleTimeout(Comparators.min(
                        REST_AFTER_FAILURE, PAUSE.multipliedBy(Math.ceilDiv(attempt.items.size(), ITEMS_A_PAUSE))));
                if (stragglerDetector.areBrief() && !attempt.wasDoubted) {
                    // The call may end before its connection would ping, and a frozen node would then be asked for
                    // ever.
                    network.doubt(attempt.node);
                    attempt.wasDoubted = true;
                }
                boolean isOnBudget = !isSure && stragglerDetector.areBrief();
                if (!isOnBudget || outstandingRequests.mayHedge()) {
                    int before = running.size();
                    hedge(attempt, stragglerDetector.isLate(quiet.dividedBy(CROSS_SITE_HEDGE_FACTOR)), taskGroup);
                    room -= running.size() - before;
                    outstandingRequests.hedged(isOnBudget ? running.size() - before : 0);
                }
            }
        }
    }

    /** Whether the work is heavy, and the lateness probably this node's own. More calls would only make it later. */
    private boolean isHeldBack() {
        return stragglerDetector != null
                && !stragglerDetector.areBrief()
                && network.health().isCongested();
    }

    private void hedge(Attempt straggler, boolean isVeryLate, TaskGroup taskGroup) {
        List<Item> late = straggler.items.stream()
                .filter(item -> !item.answered && item.askedBy.getLast() == straggler)
                .toList();
        Predicate<Member> allowed =
                node -> !network.isSuspect(node) && ((hedgesAcrossSites && isVeryLate) || network.isAtThisSite(node));
        assign(late, item -> candidatesForHedge(item, allowed), taskGroup);
    }

    private void collectLeftovers(Attempt ended) {
        running.remove(ended);
        if (ended.failure != null || resting.containsKey(ended.node)) {
            resting.put(ended.node, new IdleTimeout(REST_AFTER_FAILURE));
        }
        boolean wasOnlyBusy = ended.failure instanceof TrixelException e && SAY_NOTHING_OF_ITEMS.contains(e.code());
        for (Item item : ended.items) {
            item.askedBy.remove(ended);
            if (!wasOnlyBusy && !item.answered) {
                item.deniedBy.addIfAbsent(ended.node);
            }
        }
        List<Item> left = ended.items.stream()
                .filter(item -> !item.answered && item.askedBy.isEmpty())
                .toList();
        switch (ended.failure) {
            case null -> {}
            case TrixelException e
            when !e.code().isRefusal() -> {
                LOG.debug("Node {} left {} items unanswered: {}", ended.node, left.size(), e.getMessage());
                if (e.code() == ErrorCode.INTERNAL) {
                    left.forEach(item -> item.bug = e);
                }
            }
            // A hedged request may not fit in the job's limit on bytes between sites, and the first try goes on.
            case TrixelException e when e.code() == ErrorCode.LIMIT_EXCEEDED && ended.isHedge && left.isEmpty() -> {}
            case RuntimeException e -> throw e;
            default -> throw new IllegalStateException(ended.failure);
        }
        // A first try that gives up is retried too, even if a hedge has its items already.
        if (!left.isEmpty() || (!ended.isHedge && ended.accepted < ended.items.size())) {
            boolean didAll = ended.failure == null && ended.offered.cardinality() == ended.items.size();
            (didAll ? onOvertaken : onRetry).run();
        }
        if (ended.failure != null && !isHeldBack()) {
            retryDelay = new IdleTimeout(Duration.ZERO);
        } else if (leftovers.isEmpty()) {
            retryDelay = new IdleTimeout(network.health().stretch(MAX_RETRY_DELAY));
        }
        leftovers.addAll(left);
    }

    private void retryIfDue(TaskGroup taskGroup) {
        if (!leftovers.isEmpty() && (retryDelay.isOver() || !awaitsAnswers())) {
            List<Item> items = List.copyOf(leftovers);
            leftovers.clear();
            assignOrStrand(items, taskGroup);
        }
    }

    private List<Item> divide(List<Item> unasked) {
        List<Item> items = new ArrayList<>(unasked.size());
        for (Item item : unasked) {
            List<T> parts = partsOf.apply(item.value);
            if (!parts.contains(item.value)) {
                open.remove(item);
                onceStranded.remove(item);
            }
            for (T part : parts) {
                items.add(part.equals(item.value) ? item : new Item(part));
            }
        }
        open.addAll(items);
        return items;
    }

    private void assignOrStrand(List<Item> unasked, TaskGroup taskGroup) {
        List<Item> items = divide(unasked);
        assign(items, item -> candidates(item, node -> !network.isSuspect(node) || !idleTimeout.isOver()), taskGroup);
        for (Item item : items) {
            if (item.askedBy.isEmpty() && item.bug != null) {
                throw item.bug;
            } else if (item.askedBy.isEmpty()) {
                onceStranded.add(item);
                stranded.add(item);
            }
        }
    }

    private void assign(List<Item> items, Function<Item, List<Member>> candidates, TaskGroup taskGroup) {
        Map<Member, List<Item>> shares = new LinkedHashMap<>();
        for (Item item : items) {
            outstandingRequests
                    .choose(
                            keyOf.applyAsInt(item.value),
                            withoutSpared(network.fittestOf(candidates.apply(item))),
                            node -> shares.getOrDefault(node, List.of()).size())
                    .ifPresent(node ->
                            shares.computeIfAbsent(node, _ -> new ArrayList<>()).add(item));
        }
        shares.forEach((node, share) -> {
            Attempt attempt = new Attempt(node, share);
            running.add(attempt);
            if (stragglerDetector != null && !attempt.isHedge) {
                stragglerDetector.started();
            }
            taskGroup.start(() -> attempt.run(taskGroup));
        });
    }

    private List<Member> withoutSpared(List<Member> holders) {
        return Collections.disjoint(spared, holders) || spared.containsAll(holders)
                ? holders
                : holders.stream().filter(holder -> !spared.contains(holder)).toList();
    }

    private List<Member> candidates(Item item, Predicate<Member> allowed) {
        if (isSpread && item.tried.isEmpty()) {
            List<Member> live = replicas.holders(item.value).stream()
                    .filter(allowed.and(node -> !network.isSuspect(node)))
                    .toList();
            if (!live.isEmpty()) {
                return live;
            }
        }
        return replicas.best(item.value, network, allowed.and(node -> !item.tried.contains(node)));
    }

    /** A holder that was only busy, or briefly away, must not leave the item to a straggler for good. */
    private List<Member> candidatesForHedge(Item item, Predicate<Member> allowed) {
        List<Member> untried = candidates(item, allowed);
        return !untried.isEmpty() || resting.isEmpty()
                ? untried
                : replicas.best(
                        item.value,
                        network,
                        allowed.and(node -> resting.containsKey(node)
                                && resting.get(node).isOver()
                                && item.askedBy.stream().noneMatch(attempt -> attempt.node.equals(node))));
    }

    private final class Item {
        final T value;
        final Set<Member> tried = ConcurrentHashMap.newKeySet();
        /** The attempts that still run, oldest first. */
        final List<Attempt> askedBy = new CopyOnWriteArrayList<>();

        /** The nodes that have taken up a call for it, and have left it out. */
        final CopyOnWriteArrayList<Member> deniedBy = new CopyOnWriteArrayList<>();

        volatile boolean answered;
        /** A node failed on it in a way that waiting is unlikely to mend. */
        @Nullable
        TrixelException bug;

        Item(T value) {
            this.value = value;
        }

        boolean isWorkedOn() {
            return askedBy.stream().anyMatch(attempt -> attempt.hasGivenASign && !deniedBy.contains(attempt.node));
        }
    }

    private final class Attempt {
        final Member node;
        final List<Item> items;
        final boolean isHedge;
        final Stopwatch quiet = new Stopwatch();
        final BitSet offered = new BitSet();

        /** Its items may have no other holder, and must not all be looked up again at every tick. */
        IdleTimeout nextHedge = new IdleTimeout(Duration.ZERO);

        boolean wasDoubted;

        @Nullable
        Throwable failure;

        volatile int accepted;
        volatile boolean hasGivenASign;

        /** Whether its node was suspect when it was asked. */
        private final boolean isLastResort;

        private volatile @Nullable Thread thread;
        private volatile boolean isAbandoned;

        Attempt(Member node, List<Item> items) {
            this.node = node;
            this.items = items;
            isLastResort = network.isSuspect(node);
            isHedge = !items.getFirst().askedBy.isEmpty();
            for (Item item : items) {
                item.tried.add(node);
                item.askedBy.add(this);
            }
        }

        void run(TaskGroup taskGroup) {
            Thread own = Thread.currentThread();
            thread = own;
            Stopwatch whole = new Stopwatch();
            outstandingRequests.asked(node, items.size());
            try {
                task.ask(node, items.stream().map(item -> item.value).toList(), new Answers() {
                    @Override
                    public void accept(List<Integer> indices, Runnable use) {
                        Attempt.this.accept(
                                indices, Thread.currentThread().equals(own) ? use : () -> runApart(use, taskGroup));
                    }

                    @Override
                    public void noteSign() {
                        hasGivenASign = true;
                    }
                });
                if (stragglerDetector != null && accepted == items.size()) {
                    stragglerDetector.finishedIn(whole.elapsed());
                    outstandingRequests.earnHedge();
                }
            } catch (RuntimeException | Error e) {
                failure = e;
            }
            if (offered.isEmpty() && failure != null) {
                // A straggler that has lost to a hedge would have taken longer still.
                outstandingRequests.waited(node, whole.elapsed());
            }
            outstandingRequests.settled(node, items.size() - accepted);
            endings.add(this);
        }

        /** A suspect node is asked only because there is time to spare, so it is not awaited beyond that. */
        void abandonIfHopeless() {
            Thread own = thread;
            if (isLastResort && own != null && network.isSuspect(node)) {
                // Never while an answer is half used.
                synchronized (accepting) {
                    isAbandoned = true;
                    own.interrupt();
                }
            }
        }

        /**
         * A call to this node answers on its handler's threads, which interrupt each other if one fails. That must not
         * leave an answer half used, so only the end of the whole scatter can interrupt its use.
         */
        private static void runApart(Runnable use, TaskGroup taskGroup) {
            try {
                Uninterruptibles.getUninterruptibly(taskGroup.compute(() -> {
                    use.run();
                    return true;
                }));
            } catch (ExecutionException e) {
                Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
                throw new IllegalStateException(e.getCause());
            } catch (RejectedExecutionException _) {
                throw TrixelException.interrupted();
            }
        }

        /**
         * Other attempts have answered all the items that this one has not, so there is no need to wait for its end.
         */
        boolean hasLost() {
            return items.stream().allMatch(item -> item.answered) && accepted < items.size();
        }

        private void accept(List<Integer> indices, Runnable use) {
            Duration waited = quiet.elapsed();
            quiet.restart();
            synchronized (accepting) {
                if (offered.isEmpty()) {
                    outstandingRequests.waited(node, waited);
                }
                checkNothingHalfUsed();
                if (isAbandoned) {
                    throw TrixelException.interrupted();
                }
                for (int index : indices) {
                    if (index < 0 || index >= items.size() || offered.get(index)) {
                        throw new TrixelException(
                                ErrorCode.INTERNAL, "Node %s answered for a tile twice, or unasked.", node);
                    }
                    offered.set(index);
                }
                List<Item> covered = indices.stream().map(items::get).toList();
                if (covered.stream().anyMatch(item -> item.answered)) {
                    // A hedged request was first with some. This node has the rest, so it may be asked for them again.
                    covered.forEach(item -> item.tried.remove(node));
                    return;
                }
                try {
                    use.run();
                } catch (RuntimeException | Error e) {
                    halfUsed = e;
                    throw e;
                }
                accepted += covered.size();
                outstandingRequests.settled(node, covered.size());
                covered.forEach(item -> item.answered = true);
                covered.forEach(open::remove);
                covered.forEach(onceStranded::remove);
            }
            idleTimeout.progressed();
        }
    }
}
