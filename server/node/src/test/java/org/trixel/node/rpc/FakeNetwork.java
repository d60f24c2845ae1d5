package org.trixel.node.rpc;

import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.LocalHealth;

/** Three sites of two nodes, seen from the first. Calls go straight to the routes, whoever they are for. */
public final class FakeNetwork implements PeerNetwork {
    public static final Member A1 = node("a1");
    public static final Member A2 = node("a2");
    public static final Member B1 = node("b1");
    public static final Member B2 = node("b2");

    public final RpcRoutes routes = new RpcRoutes();
    public final Set<Member> suspects = ConcurrentHashMap.newKeySet();
    public final Map<Member, Fitness> fitness = new ConcurrentHashMap<>();
    public final Set<Member> doubted = ConcurrentHashMap.newKeySet();
    final LocalHealth health = new LocalHealth();
    volatile boolean areAllSilent;

    private final RepairRateLimiter repairRateLimiter;
    private final JobTrafficLedger jobTraffic = new JobTrafficLedger(this);

    public FakeNetwork() {
        this(new RepairRateLimiter(() -> 1e9));
    }

    public FakeNetwork(RepairRateLimiter repairRateLimiter) {
        this.repairRateLimiter = repairRateLimiter;
    }

    private static Member node(String name) {
        return new Member(name, name.substring(0, 1), "localhost", 1, 2);
    }

    /** How many it has at each other site. */
    public int gateways = 2;

    @Override
    public Member self() {
        return A1;
    }

    @Override
    public <Q, R> void stream(Member to, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        routes.answerPeer(self(), method, request, replies);
    }

    @Override
    public Fitness fitnessOf(Member member) {
        return fitness.getOrDefault(member, PeerNetwork.super.fitnessOf(member));
    }

    @Override
    public boolean isSilent(Member member) {
        return areAllSilent;
    }

    @Override
    public void doubt(Member member) {
        doubted.add(member);
    }

    @Override
    public LocalHealth health() {
        return health;
    }

    @Override
    public JobTrafficLedger jobTraffic() {
        return jobTraffic;
    }

    @Override
    public RepairRateLimiter repairRateLimiter() {
        return repairRateLimiter;
    }

    @Override
    public List<Member> peersAt(String site) {
        return IntStream.rangeClosed(1, gateways)
                .mapToObj(number -> node(site + number))
                .filter(node -> !isSuspect(node))
                .toList();
    }

    @Override
    public boolean isSuspect(Member member) {
        return suspects.contains(member);
    }
}
