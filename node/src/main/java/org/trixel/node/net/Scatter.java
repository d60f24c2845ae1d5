package org.trixel.node.net;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.rpc.Patience;
import org.trixel.protocol.rpc.Waits;

/**
 * Gets an answer for each of some items, exactly once, from any node that has it. Nodes at this site are asked first,
 * each for many items at once; what one leaves unanswered, for whatever reason, goes to the next.
 *
 * @param <T> something that lies in one tile
 */
public final class Scatter<T> {
    private static final Logger LOG = LoggerFactory.getLogger(Scatter.class);
    private static final Duration PAUSE = Duration.ofMillis(300);

    /** Where an item may be found. */
    public interface Replicas<T> {
        List<Member> holders(T item);

        /** Asked only when no holder at this site is left. */
        Collection<Member> standIns(T item);
    }

    /** One call to one node. It may end, or throw, before it has answered for all its items. */
    public interface Task<T> {
        void ask(Member node, List<T> items, Answers answers);
    }

    public interface Answers {
        /**
         * Runs {@code use}, while no other is running, for an answer that covers the task's items at these indices.
         * An answer that covers an item a second time is rejected whole, and fails its task.
         */
        void accept(List<Integer> indices, Runnable use);
    }

    private final class Item {
        final T value;
        final Set<Member> tried = new HashSet<>();
        boolean answered;
        /** A node failed on it in a way that waiting is unlikely to mend. */
        @Nullable
        TrixelException bug;

        Item(T value) {
            this.value = value;
        }
    }

    private record Ended<I>(
            Member node, List<I> items, @Nullable Throwable failure) {}

    private final Network network;
    private final Replicas<T> replicas;
    private final Task<T> task;
    private final Patience patience;
    private final Runnable onRetry;
    private final BlockingQueue<Ended<Item>> endings = new LinkedBlockingQueue<>();
    private final Object accepting = new Object();
    private final List<Item> stranded = new ArrayList<>();
    private int running;
    /** Why using an answer failed. That ends everything: asking again for it could count a part of it twice. */
    private volatile @Nullable Throwable halfUsed;

    /** @param patience how long to go on asking when no node has an item; with none, each live node is asked once */
    public Scatter(Network network, Replicas<T> replicas, Task<T> task, Patience patience, Runnable onRetry) {
        this.network = network;
        this.replicas = replicas;
        this.task = task;
        this.patience = patience;
        this.onRetry = onRetry;
    }

    /** Returns the items that stayed unanswered. No task runs any more when this returns or throws. */
    public List<T> run(Collection<T> values) {
        try (Crew crew = new Crew(Integer.MAX_VALUE)) {
            assign(values.stream().map(Item::new).toList(), crew);
            while (running > 0 || (!stranded.isEmpty() && !patience.isOver())) {
                Ended<Item> ended = Waits.poll(endings, PAUSE);
                if (ended == null) {
                    askAgain(crew);
                } else {
                    running--;
                    reassign(ended, crew);
                }
            }
            return stranded.stream().map(item -> item.value).toList();
        }
    }

    private void askAgain(Crew crew) {
        if (!patience.isOver()) {
            List<Item> items = List.copyOf(stranded);
            stranded.clear();
            items.forEach(item -> item.tried.clear());
            assign(items, crew);
        }
    }

    private void reassign(Ended<Item> ended, Crew crew) {
        if (halfUsed != null) {
            Throwables.throwIfUnchecked(halfUsed);
        }
        List<Item> left = ended.items().stream().filter(item -> !item.answered).toList();
        switch (ended.failure()) {
            case null -> {}
            case TrixelException e
            when !e.code().isRefusal() -> {
                LOG.debug("Node {} left {} items unanswered: {}", ended.node(), left.size(), e.getMessage());
                if (e.code() == ErrorCode.INTERNAL) {
                    left.forEach(item -> item.bug = e);
                }
            }
            case RuntimeException e -> throw e;
            default -> throw new IllegalStateException(ended.failure());
        }
        if (!left.isEmpty()) {
            onRetry.run();
            assign(left, crew);
        }
    }

    private void assign(List<Item> items, Crew crew) {
        Map<Member, List<Item>> shares = new LinkedHashMap<>();
        Comparator<Member> byShare = Comparator.comparingInt(
                node -> shares.getOrDefault(node, List.of()).size());
        for (Item item : items) {
            Optional<Member> choice = bestUntried(item).stream().min(byShare);
            if (choice.isPresent()) {
                item.tried.add(choice.get());
                shares.computeIfAbsent(choice.get(), _ -> new ArrayList<>()).add(item);
            } else if (item.bug != null) {
                throw item.bug;
            } else {
                stranded.add(item);
            }
        }
        running += shares.size();
        shares.forEach((node, share) -> crew.start(() -> attempt(node, share)));
    }

    /** The nodes to choose from: all those of the best kind that is left. */
    private List<Member> bestUntried(Item item) {
        Predicate<Member> live = node -> !network.isSuspect(node);
        List<Member> holders = replicas.holders(item.value);
        List<Member> best = untried(item, holders, live.and(network::isAtThisSite));
        if (!best.isEmpty()) {
            return best;
        }
        Collection<Member> standIns = replicas.standIns(item.value);
        return Stream.of(
                        untried(item, standIns, live.and(network::isAtThisSite)),
                        untried(item, holders, live),
                        untried(item, standIns, live),
                        untried(item, holders, _ -> !patience.isOver()))
                .filter(nodes -> !nodes.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private List<Member> untried(Item item, Collection<Member> nodes, Predicate<Member> kind) {
        return nodes.stream()
                .filter(node -> !item.tried.contains(node) && kind.test(node))
                .toList();
    }

    private void attempt(Member node, List<Item> items) {
        Throwable failure = null;
        try {
            task.ask(
                    node,
                    items.stream().map(item -> item.value).toList(),
                    (indices, use) -> accept(node, items, indices, use));
        } catch (RuntimeException | Error e) {
            failure = e;
        }
        endings.add(new Ended<>(node, items, failure));
    }

    private void accept(Member node, List<Item> items, List<Integer> indices, Runnable use) {
        synchronized (accepting) {
            boolean fresh = indices.stream()
                    .allMatch(index -> index >= 0 && index < items.size() && !items.get(index).answered);
            if (!fresh || Set.copyOf(indices).size() < indices.size()) {
                throw new TrixelException(ErrorCode.INTERNAL, "Node %s answered for a tile twice, or unasked.", node);
            }
            try {
                use.run();
            } catch (RuntimeException | Error e) {
                halfUsed = e;
                throw e;
            }
            indices.forEach(index -> items.get(index).answered = true);
        }
        patience.progressed();
    }
}
