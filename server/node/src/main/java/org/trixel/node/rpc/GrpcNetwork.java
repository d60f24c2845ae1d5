package org.trixel.node.rpc;

import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.DelayTimer;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.StallLimit;
import org.trixel.protocol.v1.AskAllRequest;
import org.trixel.protocol.v1.AvoidRequest;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.ForwardRequest;
import org.trixel.protocol.v1.ForwardedReply;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Pong;

/**
 * The {@link PeerNetwork} over gRPC. It connects to any node of this site, but at other sites only to this node's {@link
 * Gateways}. A call to any other node there is forwarded by a gateway's {@link CallForwarder}. Bulk calls to other sites take
 * the paced channels of a {@link ChannelSelector}. A call to this node itself runs its handler directly, on the caller's
 * thread unless the caller sets a limit. The outcome of each call goes to the {@link FailureDetector}.
 */
public final class GrpcNetwork implements PeerNetwork, AutoCloseable {
    private static final int MAX_GATEWAYS_TRIED = 3;

    /** Among more machines, tunnels and tables of neighbours are often set up only on demand. */
    private static final int MAX_NODES_WITH_QUICK_PATHS = 256;

    private static final int MAX_LONG_SHOTS = 4;
    private static final Duration FORWARDED_PING_LIMIT = Duration.ofSeconds(10);

    /** If so many pings are late at once, this node may be congested. */
    private static final int MANY_NEIGHBOURS = 3;

    private static final Duration LATE_TOGETHER = Duration.ofSeconds(1);

    /**
     * At a large site a merger has hundreds of scans open, which wait for seconds. Their holders send signs, and a small job
     * has a timer of its own, so waking and pinging for each twice a second would only cost both ends.
     */
    private static final int MIN_NODES_FOR_SELDOM_LOOKS = 20;

    private final DelayTimer seldomLooks = new DelayTimer(Duration.ofSeconds(2));
    private final Member self;
    private final Dialer dialer;
    private final RpcRoutes routes;
    private final CallLimits callLimits = new CallLimits();
    private final RepairRateLimiter repairRateLimiter;
    private final JobTrafficLedger jobTraffic = new JobTrafficLedger(this);
    private final FailureDetector failures = new FailureDetector(this::ping, this::siteFor, this::isOfInterest);
    private final SiteHealth siteHealth = new SiteHealth(() -> site().size());
    private final HealthNews news = new HealthNews(this, siteHealth, new OwnPings(), this::site);
    private final Map<Member, NodeConnection> connections = new ConcurrentHashMap<>();
    private final Map<Member, Dialer.CloseableChannel> briefChannels = new ConcurrentHashMap<>();
    private final Map<Member, IdleTimeout> lateNeighbours = new ConcurrentHashMap<>();
    private final Semaphore longShots = new Semaphore(MAX_LONG_SHOTS);
    private final AtomicInteger gatewayTurn = new AtomicInteger();
    private volatile Supplier<Federation> members;
    private volatile Supplier<List<Member>> voters = List::of;
    private volatile IntSupplier format = () -> 0;
    private volatile DoubleUnaryOperator siteRepairRate = configured -> configured;
    private volatile Gateways knownGateways;
    private volatile ChannelSelector channelSelector = (_, _) -> Optional.empty();
    private volatile Predicate<String> isRevoked = _ -> false;
    private volatile boolean closed;

    /**
     * Chooses the calls that take a paced channel of their own. The others share one socket to each node with the
     * catalog.
     */
    public interface ChannelSelector {
        /** The channel carries calls of that method, and those that forward one. */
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
        this.repairRateLimiter = new RepairRateLimiter(() -> siteRepairRate.applyAsDouble(repairBytesPerSecond)
                / Math.max(1, members.get().membersAt(self.site()).size()));
        knownGateways = new Gateways(initialMembers, List.of(), self);
        new CallForwarder(this, routes, this::presentMember).route();
        news.route(routes);
    }

    /** The catalog needs a network to start, so the network learns of it afterwards. */
    public void follow(CatalogView catalog) {
        members = catalog::federation;
        format = catalog::format;
        voters = catalog::voters;
    }

    /** @param mbit takes the place of the configured rate of repairs whenever it is above 0 */
    public void followRepairRate(DoubleSupplier mbit) {
        siteRepairRate = configured -> {
            double set = mbit.getAsDouble();
            return set > 0 ? set * 1e6 / Byte.SIZE : configured;
        };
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
    public int format() {
        return format.getAsInt();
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
        if (method.equals(PeersGrpc.getScanMethod()) && site().size() >= MIN_NODES_FOR_SELDOM_LOOKS) {
            stream(to, method, request, repliesAhead, StallLimit.noneWatchedBy(seldomLooks), replies);
        } else {
            callLimits.run(to, method, limit -> stream(to, method, request, repliesAhead, limit, replies));
        }
    }

    @Override
    public <Q, R> R call(Member to, MethodDescriptor<Q, R> method, Q request, Duration stallLimit) {
        return call(to, method, request, stallLimit, () -> {});
    }

    @Override
    public <Q, R> R call(
            Member to, MethodDescriptor<Q, R> method, Q request, Duration stallLimit, Runnable onProgress) {
        StallLimit limit = new StallLimit(stallLimit, onProgress);
        if (to.equals(self)) {
            return limit.await(self.name(), health(), () -> call(to, method, request));
        }
        List<R> replies = new ArrayList<>();
        stream(to, method, request, NodeConnection.REPLIES_AHEAD, limit, replies::add);
        return replies.getLast();
    }

    @Override
    public boolean isAvoided(Member member, MethodDescriptor<?, ?> method) {
        return isSuspect(member) || callLimits.isResting(member, method);
    }

    @Override
    public <Q> void probe(Member to, MethodDescriptor<Q, ?> method, Q request) {
        try {
            stream(to, method, request, CallLimits.OF_A_PROBE, _ -> {});
            callLimits.endRest(to, method);
        } catch (TrixelException _) {
            TrixelException.throwIfInterrupted();
        }
    }

    /** Through no gateway, for a node that another has failed to reach. */
    <Q, R> R callDirectly(Member to, MethodDescriptor<Q, R> method, Q request, Duration stallLimit) {
        if (isAtThisSite(to) || hasLeft(to)) {
            return CallLimits.call(this, to, method, request, stallLimit);
        }
        List<R> replies = new ArrayList<>();
        sendDirectly(
                to,
                new Outgoing<>(
                        method, request, NodeConnection.REPLIES_AHEAD, new StallLimit(stallLimit), replies::add));
        return replies.getLast();
    }

    private <Q, R> void sendDirectly(Member to, Outgoing<Q, R> call) {
        watch(to, call.limit(), () -> send(to, call.method(), call));
    }

    <Q, R> void stream(Member to, MethodDescriptor<Q, R> method, Q request, Duration stallLimit, Consumer<R> replies) {
        stream(to, method, request, NodeConnection.REPLIES_AHEAD, new StallLimit(stallLimit), replies);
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
        Outgoing<Q, R> call = new Outgoing<>(method, request, repliesAhead, limit, replies);
        List<Member> gateways = gatewaysTo(to);
        if (!gateways.isEmpty()) {
            forward(gateways, to, call);
        } else if (isLongShot(to)) {
            takeLongShot(to, call);
        } else {
            sendDirectly(to, call);
        }
    }

    /** Whether the node has to be called directly, since all of its site seems dead. */
    private boolean isLongShot(Member node) {
        return !isAtThisSite(node) && isSuspect(node) && !isUsualGateway(node);
    }

    /**
     * Each costs a handshake. To an overloaded node every site seems dead, and hundreds of handshakes would keep it
     * overloaded for good (journal/measurements/a-thousand-machines.md).
     */
    private <Q, R> void takeLongShot(Member to, Outgoing<Q, R> call) {
        if (!longShots.tryAcquire()) {
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Node %s is at a site that does not answer.", to);
        }
        try {
            sendDirectly(to, call);
        } finally {
            longShots.release();
        }
    }

    private record Outgoing<Q, R>(
            MethodDescriptor<Q, R> method, Q request, int repliesAhead, StallLimit limit, Consumer<R> replies) {}

    /** @param paceOf the method whose traffic class the call has */
    private <Q, R> void send(Member to, MethodDescriptor<?, ?> paceOf, Outgoing<Q, R> call) {
        NodeConnection connection = connection(to);
        connection.stream(
                channelSelector.channelFor(to, paceOf).orElse(connection.channel()),
                call.method(),
                call.request(),
                call.repliesAhead(),
                call.limit(),
                call.replies());
    }

    /** Tells the failure detector how a call ends. */
    private void watch(Member node, StallLimit limit, Runnable call) {
        try {
            call.run();
            failures.answered(node);
        } catch (TrixelException e) {
            // A node that lets one call stall may serve others, unless its pings fail too.
            if (e.code() == ErrorCode.NODE_UNREACHABLE && limit.wasReached()) {
                failures.doubt(node);
            } else if (e.code() == ErrorCode.NODE_UNREACHABLE) {
                failures.failed(node);
            }
            throw e;
        }
    }

    /**
     * Every call is safe to repeat, so one whose gateway fails before the first reply goes through another. A gateway may
     * have lost its route, so a node that it does not reach is called directly before it becomes suspect.
     */
    private <Q, R> void forward(List<Member> gateways, Member to, Outgoing<Q, R> call) {
        ForwardRequest request = ForwardRequest.newBuilder()
                .setSender(self.name())
                .setAddressee(to.name())
                .setMethod(call.method().getFullMethodName())
                .setRequest(CarriedCalls.bytesOf(call.request()))
                .build();
        AtomicReference<@Nullable ForwardedReply> last = new AtomicReference<>();
        AtomicBoolean hasReplied = new AtomicBoolean();
        Outgoing<ForwardRequest, ForwardedReply> wrapped =
                new Outgoing<>(PeersGrpc.getForwardMethod(), request, call.repliesAhead(), call.limit(), reply -> {
                    last.set(reply);
                    if (reply.hasReply()) {
                        hasReplied.set(true);
                        call.replies()
                                .accept(call.method()
                                        .parseResponse(reply.getReply().newInput()));
                    }
                });
        for (int tries = 1; ; tries++) {
            Member gateway = gateways.get(Math.floorMod(gatewayTurn.getAndIncrement(), gateways.size()));
            try {
                watch(gateway, call.limit(), () -> send(gateway, call.method(), wrapped));
                break;
            } catch (TrixelException e) {
                gateways = gatewaysTo(to);
                if (e.code() != ErrorCode.NODE_UNREACHABLE
                        || last.get() != null
                        || call.limit().wasReached()
                        || gateways.isEmpty()
                        || tries == MAX_GATEWAYS_TRIED) {
                    throw e;
                }
            }
        }
        Optional<TrixelException> failure = Optional.ofNullable(last.get())
                .filter(ForwardedReply::hasFailure)
                .map(end -> CallForwarder.decode(end.getFailure()));
        if (failure.filter(e -> e.code() == ErrorCode.NODE_UNREACHABLE).isPresent()
                && !hasReplied.get()
                && !isSuspect(to)) {
            sendDirectly(to, call);
        } else {
            watch(
                    to,
                    call.limit(),
                    () -> failure.ifPresent(e -> {
                        throw e;
                    }));
        }
    }

    @Override
    public boolean isBehindGateway(Member member) {
        return !gatewaysTo(member).isEmpty();
    }

    /** Empty if the node is called directly: it is near, or a gateway, or no gateway at its site is left. */
    private List<Member> gatewaysTo(Member node) {
        if (isAtThisSite(node) || isSmall(node.site()) || isUsualGateway(node)) {
            return List.of();
        }
        List<Member> live = peersAt(node.site());
        List<Member> prompt =
                live.stream().filter(gateway -> !isSilent(gateway)).toList();
        return live.contains(node) ? List.of() : prompt.isEmpty() ? live : prompt;
    }

    /** Whether all the site's nodes are gateways. */
    boolean isSmall(String site) {
        return members.get().membersAt(site).size() <= Gateways.PER_SITE;
    }

    private boolean isUsualGateway(Member node) {
        return gateways().usualAt(node.site()).contains(node);
    }

    private Gateways gateways() {
        Federation federation = members.get();
        Gateways known = knownGateways;
        List<Member> seated = voters.get();
        if (!known.areOf(federation, seated)) {
            known = new Gateways(federation, seated, self);
            knownGateways = known;
        }
        return known;
    }

    @Override
    public List<Member> peersAt(String site) {
        return gateways().at(site, node -> !isSuspect(node));
    }

    @Override
    public <Q, R> void askEach(
            Collection<Member> nodes,
            MethodDescriptor<Q, R> method,
            Q request,
            Duration stallLimit,
            BiConsumer<Member, R> replies) {
        new FanOut<>(this, method, request, stallLimit)
                .run(nodes, (node, answer) -> answer.reply().ifPresent(given -> replies.accept(node, given)));
    }

    @Override
    public <Q, R> Map<Member, R> askThrough(
            Member detour, Collection<Member> nodes, MethodDescriptor<Q, R> method, Q request, Duration stallLimit) {
        AskAllRequest all = AskAllRequest.newBuilder()
                .addAllNodes(nodes.stream().map(Member::name).toList())
                .setMethod(method.getFullMethodName())
                .setRequest(CarriedCalls.bytesOf(request))
                .setStallLimitMillis(stallLimit.toMillis())
                .setIsDetour(true)
                .build();
        Map<Member, R> replies = new HashMap<>();
        try {
            stream(detour, PeersGrpc.getAskAllMethod(), all, stallLimit, answer -> {
                if (answer.hasReply()) {
                    replies.put(
                            presentMember(answer.getNode()),
                            method.parseResponse(answer.getReply().newInput()));
                }
            });
        } catch (TrixelException _) {
            TrixelException.throwIfInterrupted();
        }
        return replies;
    }

    @Override
    public boolean isSuspect(Member member) {
        return hasLeft(member) || failures.isSuspect(member);
    }

    @Override
    public void doubt(Member member) {
        if (!member.equals(self)) {
            failures.check(member);
            shareDoubt(member);
        }
    }

    /** A node of an earlier release would refuse the news, and be suspect for that. */
    private void shareDoubt(Member member) {
        if (isAtThisSite(member) && Feature.HEALTH_NEWS.isIn(format())) {
            news.doubt(member);
        }
    }

    @Override
    public Fitness fitnessOf(Member member) {
        return isSuspect(member) || isSilent(member) ? Fitness.DOWN : siteHealth.fitnessOf(member);
    }

    @Override
    public boolean isSiteCold() {
        return siteHealth.isCold(self);
    }

    @Override
    public void announce(AvoidRequest notice) {
        news.announce(notice);
    }

    private List<Member> site() {
        return members.get().membersAt(self.site());
    }

    private final class OwnPings implements HealthNews.Pings {
        @Override
        public boolean answersWithin(Member node, Duration time) {
            return InterruptibleWaits.poll(pongOf(node), time) != null;
        }

        /** Stays empty if the ping fails. */
        private BlockingQueue<Pong> pongOf(Member node) {
            BlockingQueue<Pong> pong = new LinkedBlockingQueue<>();
            var _ = connection(node).ping().thenAccept(pong::add);
            return pong;
        }

        @Override
        public boolean saysItIsJoining(Member node) {
            return isOfInterest(node)
                    && InterruptibleWaits.join(
                            connection(node).ping().handle((pong, _) -> pong != null && !pong.getReady()));
        }

        @Override
        public void settle(Member node) {
            failures.settle(node);
        }
    }

    @Override
    public boolean isSilent(Member member) {
        NodeConnection connection = connections.get(member);
        return connection != null && connection.isSilent();
    }

    @Override
    public JobTrafficLedger jobTraffic() {
        return jobTraffic;
    }

    @Override
    public RepairRateLimiter repairRateLimiter() {
        return repairRateLimiter;
    }

    /**
     * For the catalog, whose calls are not forwarded. Its connections to other sites are soon closed when idle, except
     * those between gateways or voters.
     */
    public Channel channel(Member member) {
        if (isAtThisSite(member) || isUsualGateway(member) || voters.get().containsAll(List.of(self, member))) {
            return connection(member).channel();
        }
        return briefChannels.computeIfAbsent(member, _ -> dialer.dialBriefly(member.host(), member.port()));
    }

    private boolean hasLeft(Member member) {
        return members.get().hasLeft(member) || isRevoked.test(member.name());
    }

    private boolean isOfInterest(Member member) {
        return !closed && !hasLeft(member);
    }

    /** Not a refusal of the request: to a caller that has just joined, this node is behind, and another will do. */
    private Member presentMember(String name) {
        return members.get()
                .find(name)
                .filter(node -> !hasLeft(node))
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.NODE_UNREACHABLE, "Node %s does not count %s as a member.", self, name));
    }

    private NodeConnection connection(Member member) {
        return connections.computeIfAbsent(member, this::connect);
    }

    private NodeConnection connect(Member member) {
        NodeConnection connection =
                new NodeConnection(member.name(), member.host(), member.port(), dialer, () -> pingIsLate(member));
        if (members.get().members().size() > MAX_NODES_WITH_QUICK_PATHS) {
            connection.allowForSlowPaths();
        }
        if (isAtThisSite(member)) {
            connection.pingOverTheCallsSocket();
        }
        return connection;
    }

    /** The pings of this site's sample show whether the fault is this node's own. */
    private void pingIsLate(Member member) {
        failures.doubt(member);
        if (failures.isSuspect(member)) {
            return;
        }
        if (!isAtThisSite(member)) {
            failures.checkSampleOf(self.site());
        } else {
            shareDoubt(member);
            lateNeighbours.put(member, new IdleTimeout(LATE_TOGETHER));
            lateNeighbours.values().removeIf(IdleTimeout::isOver);
            if (lateNeighbours.size() >= MANY_NEIGHBOURS && isLatenessGeneral()) {
                health().neighboursAreLate(lateNeighbours.size());
            }
        }
    }

    /** While most of the site answers promptly, the fault lies with those that do not, as when a rack has died. */
    private boolean isLatenessGeneral() {
        List<Member> sample = siteFor(self.site()).sample().stream()
                .filter(node -> !isSuspect(node))
                .toList();
        return 2 * sample.stream().filter(lateNeighbours::containsKey).count() > sample.size()
                || 4 * lateNeighbours.size()
                        > members.get().membersAt(self.site()).size();
    }

    /** A wrong guess about this node's own site would send its work to another, so none is made. */
    private FailureDetector.Site siteFor(String site) {
        return new FailureDetector.Site(
                gateways().usualAt(site).stream()
                        .filter(node -> !node.equals(self))
                        .toList(),
                site.equals(self.site()) || isSmall(site)
                        ? List.of()
                        : members.get().membersAt(site));
    }

    private void ping(Member node) {
        if (gatewaysTo(node).isEmpty()) {
            if (!InterruptibleWaits.join(connection(node).ping()).getReady() && isAtThisSite(node)) {
                news.awaitJoining(node);
            }
        } else {
            var _ = call(node, ClientsGrpc.getPingMethod(), Empty.getDefaultInstance(), FORWARDED_PING_LIMIT);
        }
    }

    @Override
    public void close() {
        closed = true;
        connections.values().forEach(NodeConnection::close);
        briefChannels.values().forEach(Dialer.CloseableChannel::close);
    }
}
