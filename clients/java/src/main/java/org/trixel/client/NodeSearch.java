package org.trixel.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trixel.client.NodePool.Choice;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * One search for a node by hedged pings: it asks the nodes in turn, and ever more at once while they are silent or of no
 * use. It prefers a node that has caught up with the catalog, and is in contact with it, but does not wait long for one
 * if another has answered. It goes beyond a sample of a long list only while no node at all answers.
 */
final class NodeSearch {
    /** So many nodes, spread over a list, include some of every site. */
    static final int SAMPLE = 18;

    private static final int NEIGHBOURS = 3;
    private static final int MAX_ASKED_AT_ONCE = 64;
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private sealed interface Outcome {}

    private record Answered(Choice choice) implements Outcome {}

    private record Failed(Throwable failure) implements Outcome {}

    private final List<Integer> order;
    private final IntFunction<NodeConnection> connections;
    private final BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
    private final List<Choice> passedOver = new ArrayList<>();
    private final List<Throwable> failures = new ArrayList<>();
    private final Stopwatch sinceAsked = new Stopwatch();
    private int asked;

    NodeSearch(List<Integer> order, IntFunction<NodeConnection> connections) {
        this.order = order;
        this.connections = connections;
    }

    /**
     * The places of a list in the order in which to ask them. A long list goes site by site, and sites fail as a whole. So
     * after the first few it is asked in strides that spread evenly over it.
     */
    static List<Integer> order(int first, int size) {
        IntStream strides = size <= SAMPLE
                ? IntStream.empty()
                : IntStream.range(1, size).map(step -> (int) (step * GOLDEN_RATIO % 1 * size));
        return IntStream.concat(
                        IntStream.concat(IntStream.range(0, Math.min(size, NEIGHBOURS)), strides),
                        IntStream.range(0, size))
                .distinct()
                .mapToObj(offset -> (first + offset) % size)
                .toList();
    }

    /**
     * @param hedgeDelay how long those asked may be silent before more are
     * @param patience for how long after it has asked the last it waits for a better node than those that have answered
     * @param whenWaiting runs now and then while no node answers, and may throw
     */
    Choice run(Predicate<Choice> isWanted, Duration hedgeDelay, Duration patience, Runnable whenWaiting) {
        int more = 1;
        while (passedOver.size() + failures.size() < Math.max(asked, reach()) && !maySettle(patience)) {
            ask(more);
            switch (InterruptibleWaits.poll(outcomes, hedgeDelay)) {
                case null -> {
                    whenWaiting.run();
                    more = Math.min(2 * asked, MAX_ASKED_AT_ONCE);
                }
                case Answered(Choice choice)
                when choice.isSound() && isWanted.test(choice) -> {
                    return choice;
                }
                case Answered(Choice choice) -> {
                    passedOver.add(choice);
                    more = choice.pong().getLacksCatalog() && choice.pong().getReady() ? 2 : 1;
                }
                case Failed(Throwable failure) -> {
                    failures.add(failure);
                    more = 1;
                }
            }
        }
        checkTokenIsGood();
        return passedOver.stream()
                .min(Comparator.comparing((Choice choice) -> !choice.isSound())
                        .thenComparing(choice -> !choice.pong().getReady())
                        .thenComparingInt(choice -> order.indexOf(choice.node())))
                .orElseThrow(this::noneAnswered);
    }

    /** Nodes that are cut off still take a revoked token. A few refusals may be from nodes of another federation. */
    private void checkTokenIsGood() {
        List<Throwable> refusals = failures.stream()
                .filter(failure -> failure instanceof TrixelException e && e.code() == ErrorCode.BAD_TOKEN)
                .toList();
        if (refusals.size() > passedOver.size() && passedOver.stream().noneMatch(Choice::isSound)) {
            throw (TrixelException) refusals.getFirst();
        }
    }

    private int reach() {
        return passedOver.isEmpty() ? order.size() : Math.min(order.size(), SAMPLE);
    }

    private boolean maySettle(Duration patience) {
        return asked >= reach()
                && sinceAsked.elapsed().compareTo(patience) > 0
                && outcomes.isEmpty()
                && !passedOver.isEmpty();
    }

    private void ask(int more) {
        for (int last = Math.min(reach(), asked + more); asked < last; asked++) {
            int node = order.get(asked);
            NodeConnection connection = connections.apply(node);
            sinceAsked.restart();
            var _ = connection
                    .ping()
                    .whenComplete((pong, failure) -> outcomes.add(
                            failure == null ? new Answered(new Choice(node, connection, pong)) : new Failed(failure)));
        }
    }

    private TrixelException noneAnswered() {
        for (Throwable failure : failures) {
            if (failure instanceof TrixelException e && e.code().isRefusal()) {
                return e;
            }
        }
        return new TrixelException(
                ErrorCode.NODE_UNREACHABLE,
                "None of the %d nodes in TRIXEL_URL answers. %s Check that the federation is running, and can be reached from here.",
                order.size(),
                failures.getFirst().getMessage());
    }
}
