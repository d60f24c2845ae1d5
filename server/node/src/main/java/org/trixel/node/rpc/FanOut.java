package org.trixel.node.rpc;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.grpc.MethodDescriptor;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.AskAllRequest;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.NodeAnswer;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Asks many nodes the same thing through a tree, so that no node makes more than a few calls. The nodes of another site
 * are asked through one of this node's {@link Gateways} there. Those of this site are divided into a few branches, each
 * of which one of its nodes, the <em>head</em>, asks in the same way. If a head fails, falls silent or is late, its branch is
 * asked without it. No head's word that a node is down is taken, since the head may have lost its route: whoever put the
 * question calls that node itself. An instance serves one question.
 */
final class FanOut<Q, R> {
    static final int BRANCHES = 8;

    private static final int MANY_BLAMED = 3;

    private static final Duration POLL = Duration.ofMillis(250);

    /** For a head to find that one of its own heads has failed, before it is taken to have stalled itself. */
    private static final Duration HEAD_MARGIN = Duration.ofSeconds(10);

    /** A head that is overloaded still sends an answer now and then, and so is never silent. */
    private static final Duration TIME_FOR_PINGS = Duration.ofSeconds(1);

    sealed interface Event<R> {}

    /** @param isUp whether the node is known to be in reach, even if it gave no reply */
    record Answer<R>(String node, Optional<R> reply, boolean isUp) implements Event<R> {}

    private record Blame<R>(String node, Branch branch) implements Event<R> {}

    private record Ended<R>(Branch branch) implements Event<R> {}

    private record Branch(Member head, List<Member> nodes, IdleTimeout patience, AtomicInteger blames) {
        Branch(Member head, List<Member> nodes) {
            this(head, nodes, new IdleTimeout(TIME_FOR_PINGS), new AtomicInteger());
        }
    }

    private final GrpcNetwork network;
    private final MethodDescriptor<Q, R> method;
    private final Q request;
    private final Duration stallLimit;
    private final BlockingQueue<Event<R>> events = new LinkedBlockingQueue<>();
    private final Map<String, Member> open = new LinkedHashMap<>();
    private final List<Branch> reliedOn = new ArrayList<>();
    private final Set<Member> failedHeads = new HashSet<>();
    private final Set<Member> blamed = new HashSet<>();
    private final Set<Member> calledDirectly = new HashSet<>();
    private boolean isHead;

    FanOut(GrpcNetwork network, MethodDescriptor<Q, R> method, Q request, Duration stallLimit) {
        this.network = network;
        this.method = method;
        this.request = request;
        this.stallLimit = stallLimit;
    }

    /** For a question of another node's, which will check the blame that this one passes on. */
    FanOut<Q, R> asHead() {
        isHead = true;
        return this;
    }

    /** @param answers is told of each node once, on this thread: its reply, or that it gave none */
    void run(Collection<Member> nodes, BiConsumer<Member, Answer<R>> answers) {
        nodes.forEach(node -> open.put(node.name(), node));
        try (TaskGroup calls = new TaskGroup(Integer.MAX_VALUE)) {
            open.values().stream()
                    .collect(Collectors.groupingBy(Member::site, LinkedHashMap::new, Collectors.toList()))
                    .values()
                    .forEach(site -> ask(site, calls));
            while (!open.isEmpty()) {
                switch (InterruptibleWaits.poll(events, POLL)) {
                    case null ->
                        List.copyOf(reliedOn).stream()
                                .filter(branch -> network.isSilent(branch.head()) || isLate(branch))
                                .forEach(branch -> bypass(branch, calls));
                    case Ended<R>(Branch branch) -> bypass(branch, calls);
                    case Blame<R>(String name, Branch branch) ->
                        Optional.ofNullable(open.get(name)).ifPresent(node -> checkBlame(node, branch, calls, answers));
                    case Answer<R> answer ->
                        Optional.ofNullable(open.remove(answer.node())).ifPresent(node -> answers.accept(node, answer));
                }
            }
        }
    }

    /** A direct call costs a handshake, so what one head blames beyond a few is first left to another. */
    private void checkBlame(Member node, Branch branch, TaskGroup calls, BiConsumer<Member, Answer<R>> answers) {
        if (isHead || network.isSuspect(node)) {
            open.remove(node.name());
            answers.accept(node, down(node));
        } else if ((!blamed.add(node) || branch.blames().incrementAndGet() <= BRANCHES) && calledDirectly.add(node)) {
            calls.start(() -> hear(node, () -> network.callDirectly(node, method, request, stallLimit)));
        }
    }

    private Answer<R> down(Member node) {
        return new Answer<>(node.name(), Optional.empty(), /* isUp= */ false);
    }

    /** Only pings are cheap enough to send twice. If few are missing, their own nodes are the slow ones. */
    private boolean isLate(Branch branch) {
        return method.equals(ClientsGrpc.getPingMethod())
                && branch.patience().isOver()
                && unanswered(branch).size() >= MANY_BLAMED;
    }

    private List<Member> unanswered(Branch branch) {
        return branch.nodes().stream()
                .filter(node -> open.containsKey(node.name()) && !calledDirectly.contains(node))
                .toList();
    }

    private void bypass(Branch branch, TaskGroup calls) {
        List<Member> left = unanswered(branch);
        if (reliedOn.remove(branch) && !left.isEmpty()) {
            failedHeads.add(branch.head());
            ask(left, calls);
        }
    }

    /** @param nodes of one site */
    private void ask(List<Member> nodes, TaskGroup calls) {
        Member first = nodes.getFirst();
        if (nodes.size() == 1 || network.isSmall(first.site())) {
            nodes.forEach(node -> calls.start(() -> askOne(node)));
        } else if (network.isAtThisSite(first)) {
            askNeighbours(nodes, calls);
        } else {
            askFarNodes(nodes, calls);
        }
    }

    private void askNeighbours(List<Member> nodes, TaskGroup calls) {
        List<Member> others = new ArrayList<>(nodes);
        if (others.remove(network.self())) {
            calls.start(() -> askOne(network.self()));
        }
        for (List<Member> group : Lists.partition(others, IntMath.divide(others.size(), BRANCHES, RoundingMode.UP))) {
            // Each asker picks other heads, or the first nodes would work for all.
            List<Member> able = group.stream().filter(this::mayBeHead).toList();
            if (group.size() == 1 || able.isEmpty()) {
                group.forEach(node -> calls.start(() -> askOne(node)));
            } else {
                start(new Branch(able.get(Math.floorMod(network.self().name().hashCode(), able.size())), group), calls);
            }
        }
    }

    /** A site that seems dead is still tried once, since it may just have come back. */
    private void askFarNodes(List<Member> nodes, TaskGroup calls) {
        String site = nodes.getFirst().site();
        boolean isFirstTry = failedHeads.stream().noneMatch(head -> head.site().equals(site));
        network.peersAt(site).stream()
                .filter(this::mayBeHead)
                .findFirst()
                .or(() -> Optional.of(nodes.getFirst()).filter(_ -> isFirstTry))
                .ifPresentOrElse(
                        head -> start(new Branch(head, nodes), calls),
                        () -> nodes.forEach(node -> calls.start(() -> askUnlessSuspect(node))));
    }

    private boolean mayBeHead(Member node) {
        return !failedHeads.contains(node) && !network.isSuspect(node) && !network.isSilent(node);
    }

    private void start(Branch branch, TaskGroup calls) {
        AskAllRequest all = AskAllRequest.newBuilder()
                .addAllNodes(Lists.transform(branch.nodes(), Member::name))
                .setMethod(method.getFullMethodName())
                .setRequest(CarriedCalls.bytesOf(request))
                .setStallLimitMillis(stallLimit.toMillis())
                .build();
        reliedOn.add(branch);
        calls.start(() -> {
            try {
                network.stream(
                        branch.head(),
                        PeersGrpc.getAskAllMethod(),
                        all,
                        stallLimit.plus(HEAD_MARGIN),
                        answer -> events.add(eventOf(answer, branch)));
            } catch (TrixelException _) {
                // Those that it has not answered for are asked in another way.
            } finally {
                events.add(new Ended<>(branch));
            }
        });
    }

    private Event<R> eventOf(NodeAnswer answer, Branch branch) {
        Optional<R> reply = Optional.of(answer)
                .filter(NodeAnswer::hasReply)
                .map(given -> method.parseResponse(given.getReply().newInput()));
        return reply.isPresent() || answer.getIsUp()
                ? new Answer<>(answer.getNode(), reply, /* isUp= */ true)
                : new Blame<>(answer.getNode(), branch);
    }

    private void askUnlessSuspect(Member node) {
        if (network.isSuspect(node)) {
            events.add(down(node));
        } else {
            askOne(node);
        }
    }

    private void askOne(Member node) {
        hear(node, () -> CallLimits.call(network, node, method, request, stallLimit));
    }

    private void hear(Member node, Supplier<R> call) {
        Optional<R> reply = Optional.empty();
        try {
            reply = Optional.of(call.get());
        } catch (TrixelException _) {
            // The asker does without this one.
        } finally {
            events.add(new Answer<>(node.name(), reply, !network.isSuspect(node)));
        }
    }
}
