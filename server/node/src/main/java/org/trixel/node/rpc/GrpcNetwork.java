package org.trixel.node.rpc;

import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.StallLimit;

/**
 * The {@link PeerNetwork} over gRPC, with one connection to each peer, and the node's failure detector. There are no
 * heartbeats: a node becomes suspect when a call to it fails, and is then pinged until it answers again. A call to this
 * node itself runs its handler directly, on the caller's thread unless the caller sets a limit. Bulk calls to other sites take the paced channels of a
 * {@link ChannelSelector}.
 */
public final class GrpcNetwork implements PeerNetwork, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GrpcNetwork.class);
    /** How many neighbours of a doubtful node are checked too. If they fail, so are theirs, until the site is known. */
    private static final int NEIGHBOURS_CHECKED = 4;

    private static final Duration MIN_RECHECK_INTERVAL = Duration.ofMillis(250);
    private static final Duration MAX_RECHECK_INTERVAL = Duration.ofSeconds(2);

    private final Member self;
    private final Dialer dialer;
    private final RpcRoutes routes;
    private final CallLimits callLimits = new CallLimits();
    private final RepairRateLimiter repairRateLimiter;
    private final JobTrafficLedger jobTraffic = new JobTrafficLedger(this);
    private final Map<Member, NodeConnection> connections = new ConcurrentHashMap<>();
    private final Set<Member> beingChecked = ConcurrentHashMap.newKeySet();
    private final Set<Member> suspects = ConcurrentHashMap.newKeySet();
    private final Map<Member, Long> lastCheckNanos = new ConcurrentHashMap<>();
    private volatile Supplier<Federation> members;
    private volatile ChannelSelector channelSelector = (_, _) -> Optional.empty();
    private volatile Predicate<String> isRevoked = _ -> false;
    private volatile boolean closed;

    /**
     * Chooses the calls that take a paced channel of their own. The others share one socket to each node with the
     * catalog.
     */
    public interface ChannelSelector {
        Optional<Channel> channelFor(Member to, MethodDescriptor<?, ?> method);

        default Duration lag() {
            return Duration.ZERO;
        }
    }

    /** @param repairBytesPerSecond what this whole site may send to another for repairs */
    public GrpcNetwork(
            Federation initialMembers, Member self, Dialer dialer, RpcRoutes routes, double repairBytesPerSecond) {
        this.members = () -> initialMembers;
        this.self = self;
        this.dialer = dialer;
        this.routes = routes;
        this.repairRateLimiter = new RepairRateLimiter(() -> repairBytesPerSecond
                / Math.max(1, members.get().membersAt(self.site()).size()));
    }

    /** The catalog needs a network to start, so the network learns of it afterwards. */
    public void follow(CatalogView catalog) {
        members = catalog::federation;
    }

    /** These nodes get no further call, even on a connection that is open, whatever the catalog says. */
    public void shutOut(Predicate<String> isRevoked) {
        this.isRevoked = isRevoked;
    }

    public void use(ChannelSelector channelSelector) {
        this.channelSelector = channelSelector;
    }

    @Override
    public Duration lag() {
        return channelSelector.lag();
    }

    @Override
    public LocalHealth health() {
        return dialer.health();
    }

    @Override
    public Member self() {
        return self;
    }

    @Override
    public <Q, R> void stream(Member to, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        stream(to, method, request, NodeConnection.REPLIES_AHEAD, replies);
    }

    @Override
    public <Q, R> void stream(
            Member to, MethodDescriptor<Q, R> method, Q request, int repliesAhead, Consumer<R> replies) {
        callLimits.run(to, method, limit -> stream(to, method, request, repliesAhead, limit, replies));
    }

    @Override
    public <Q, R> R call(Member to, MethodDescriptor<Q, R> method, Q request, Duration stallLimit) {
        StallLimit limit = new StallLimit(stallLimit);
        if (to.equals(self)) {
            return limit.await(self.name(), health(), () -> call(to, method, request));
        }
        List<R> replies = new ArrayList<>();
        stream(to, method, request, NodeConnection.REPLIES_AHEAD, limit, replies::add);
        return replies.getLast();
    }

    private <Q, R> void stream(
            Member to,
            MethodDescriptor<Q, R> method,
            Q request,
            int repliesAhead,
            StallLimit limit,
            Consumer<R> replies) {
        if (to.equals(self)) {
            routes.answerPeer(self, method, request, replies);
            return;
        }
        if (hasLeft(to)) {
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Node %s has left the federation.", to);
        }
        try {
            connection(to).stream(
                    channelSelector.channelFor(to, method).orElse(channel(to)),
                    method,
                    request,
                    repliesAhead,
                    limit,
                    replies);
            suspects.remove(to);
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.NODE_UNREACHABLE) {
                // A node that lets one call stall may serve others, unless its pings fail too.
                if (!limit.wasReached()) {
                    suspects.add(to);
                }
                check(to);
            }
            throw e;
        }
    }

    @Override
    public boolean isSuspect(Member member) {
        if (hasLeft(member)) {
            return true;
        }
        if (!suspects.contains(member)) {
            return false;
        }
        check(member);
        return true;
    }

    @Override
    public JobTrafficLedger jobTraffic() {
        return jobTraffic;
    }

    @Override
    public RepairRateLimiter repairRateLimiter() {
        return repairRateLimiter;
    }

    public Channel channel(Member member) {
        return connection(member).channel();
    }

    private boolean hasLeft(Member member) {
        return members.get().hasLeft(member) || isRevoked.test(member.name());
    }

    private NodeConnection connection(Member member) {
        return connections.computeIfAbsent(
                member,
                _ -> new NodeConnection(
                        member.name(), member.host(), member.port(), dialer, () -> checkNeighbours(member)));
    }

    /** Sites fail as a whole. Finding that out node by node would cost a few seconds for each. */
    private void checkNeighbours(Member doubtful) {
        if (suspects.contains(doubtful)) {
            // Its neighbours were checked when it was first in doubt.
            return;
        }
        List<Member> site = members.get().membersAt(doubtful.site());
        int index = site.indexOf(doubtful);
        for (int step = 0; index >= 0 && step <= NEIGHBOURS_CHECKED; step++) {
            Member neighbour = site.get((index + step) % site.size());
            Long last = lastCheckNanos.get(neighbour);
            if (!neighbour.equals(self)
                    && (last == null || System.nanoTime() - last > MAX_RECHECK_INTERVAL.toNanos())) {
                check(neighbour);
            }
        }
    }

    private void check(Member member) {
        if (beingChecked.add(member)) {
            Thread.startVirtualThread(() -> {
                try {
                    pingUntilItAnswers(member);
                } finally {
                    lastCheckNanos.put(member, System.nanoTime());
                    beingChecked.remove(member);
                }
            });
        }
    }

    private void pingUntilItAnswers(Member member) {
        Duration pause = MIN_RECHECK_INTERVAL;
        for (int failures = 0; !closed && !hasLeft(member); failures++) {
            try {
                InterruptibleWaits.join(connection(member).ping());
                if (suspects.remove(member) && failures > 0) {
                    LOG.info("Node {} answers again", member);
                }
                return;
            } catch (TrixelException e) {
                suspects.add(member);
                if (failures == 0) {
                    LOG.warn("{}", e.getMessage());
                }
                InterruptibleWaits.sleep(pause);
                pause = Collections.min(List.of(pause.multipliedBy(2), MAX_RECHECK_INTERVAL));
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        connections.values().forEach(NodeConnection::close);
    }
}
