package org.trixel.node.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.v1.AvoidRequest;

/**
 * How a node calls the other nodes, and itself: blocking RPCs, and a failure detector's hint about which nodes are
 * down. {@link GrpcNetwork} implements it. Thread-safe.
 */
public interface PeerNetwork {
    Member self();

    /**
     * Blocks until the last reply. Fails with {@link ErrorCode#NODE_UNREACHABLE} if the node dies or freezes, or
     * if the call makes no progress for as long as {@link CallLimits} allows.
     */
    <Q, R> void stream(Member to, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies);

    /** Likewise, for replies that may be large: at most so many are in this node's heap at once. */
    default <Q, R> void stream(
            Member to, MethodDescriptor<Q, R> method, Q request, int repliesAhead, Consumer<R> replies) {
        stream(to, method, request, replies);
    }

    /** Whether the node has lately failed to answer. Only a hint: a wrong guess may cost time, never an answer. */
    boolean isSuspect(Member member);

    /** Whether the node is suspect, or is not asked for this now since it has let such a call stall. */
    default boolean isAvoided(Member member, MethodDescriptor<?, ?> method) {
        return isSuspect(member);
    }

    /**
     * Makes a short trial call to a node that {@link #isAvoided}, and drops its replies. If that succeeds, the node is no
     * longer avoided.
     */
    default <Q> void probe(Member to, MethodDescriptor<Q, ?> method, Q request) {}

    /** By this node's own calls, and by what its site has told it. */
    default Fitness fitnessOf(Member member) {
        return isSuspect(member) || isSilent(member) ? Fitness.DOWN : Fitness.SERVING;
    }

    /** Those of the nodes that have the best {@link Fitness} among them, in their order. */
    default List<Member> fittestOf(List<Member> nodes) {
        List<Member> fittest = new ArrayList<>(nodes.size());
        Fitness best = Fitness.DOWN;
        for (Member node : nodes) {
            Fitness fitness = fitnessOf(node);
            if (fitness.compareTo(best) < 0) {
                best = fitness;
                fittest.clear();
            }
            if (fitness == best) {
                fittest.add(node);
            }
        }
        return fittest;
    }

    /** Has a node pinged that is late, without waiting. If it is silent to a second node too, its site is told. */
    default void doubt(Member member) {}

    /** Whether most of this site's nodes are warming up, as after they have all been restarted. */
    default boolean isSiteCold() {
        return false;
    }

    /** Tells this node's site for how long to ask it last, and waits for that. */
    default void announce(AvoidRequest notice) {}

    /** Whether the node has left a ping unanswered for a second, and so may be about to become suspect. */
    default boolean isSilent(Member member) {
        return false;
    }

    /**
     * This node's {@link Gateways} at another site that are not suspect; none if that site is out of reach. Whoever may
     * choose among a site's nodes should choose among these, since a call to any other takes one more hop.
     */
    List<Member> peersAt(String site);

    /** Whether a call to the node would now be passed on by a gateway. */
    default boolean isBehindGateway(Member member) {
        return false;
    }

    /**
     * Asks all these nodes the same thing, with few calls at any one node, and hands on the replies on this thread.
     * Those that fail are left out. The method's handler must not depend on which node asks.
     */
    default <Q, R> void askEach(
            Collection<Member> nodes,
            MethodDescriptor<Q, R> method,
            Q request,
            Duration stallLimit,
            BiConsumer<Member, R> replies) {
        for (Member node : nodes) {
            try {
                replies.accept(node, CallLimits.call(this, node, method, request, stallLimit));
            } catch (TrixelException _) {
                TrixelException.throwIfInterrupted();
            }
        }
    }

    /**
     * As {@link #askEach}. The replies are in the order of the nodes. For a method that has its {@link CallLimits}, so
     * that a node which lets it stall does not hold up every round.
     */
    default <Q, R> Map<Member, R> askAll(Collection<Member> nodes, MethodDescriptor<Q, R> method, Q request) {
        return askAll(nodes, method, request, CallLimits.longest(method));
    }

    /** As {@link #askEach}. The replies are in the order of the nodes. */
    default <Q, R> Map<Member, R> askAll(
            Collection<Member> nodes, MethodDescriptor<Q, R> method, Q request, Duration stallLimit) {
        Map<Member, R> replies = new HashMap<>();
        askEach(nodes, method, request, stallLimit, replies::put);
        return Maps.toMap(Collections2.filter(nodes, replies::containsKey), node -> requireNonNull(replies.get(node)));
    }

    /** Has another node ask those that this one cannot reach, since the lost route may be this one's. It may give none. */
    default <Q, R> Map<Member, R> askThrough(
            Member detour, Collection<Member> nodes, MethodDescriptor<Q, R> method, Q request, Duration stallLimit) {
        return Map.of();
    }

    /** The federation's, which every node understands. */
    default int format() {
        return 0;
    }

    RepairRateLimiter repairRateLimiter();

    JobTrafficLedger jobTraffic();

    /** The delay that a shortage of processors at this node has lately added to a round trip. */
    default Duration lag() {
        return Duration.ZERO;
    }

    /** Stretches the timeouts after which this node gives up on others. */
    default LocalHealth health() {
        return new LocalHealth();
    }

    default <Q, R> R call(Member to, MethodDescriptor<Q, R> method, Q request) {
        List<R> replies = new ArrayList<>();
        stream(to, method, request, replies::add);
        return replies.getLast();
    }

    /** Likewise, with the caller's own limit on the time without progress, which {@link #health} stretches. */
    default <Q, R> R call(Member to, MethodDescriptor<Q, R> method, Q request, Duration stallLimit) {
        return call(to, method, request);
    }

    /** @param onProgress runs whenever a part of the call has crossed a link, on any thread */
    default <Q, R> R call(
            Member to, MethodDescriptor<Q, R> method, Q request, Duration stallLimit, Runnable onProgress) {
        return call(to, method, request, stallLimit);
    }

    default boolean isAtThisSite(Member member) {
        return member.site().equals(self().site());
    }
}
