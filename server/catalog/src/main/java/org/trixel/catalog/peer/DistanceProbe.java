package org.trixel.catalog.peer;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.Stopwatch;

/** A voter's background loop that times a call to one voter of each other site, for its {@link SiteDistances}. */
public final class DistanceProbe {
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofSeconds(15);
    private static final int QUICK_ROUNDS = 8;

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    /** By site. It stays with a voter that answers, whose socket is open. */
    private final Map<String, Integer> failures = new HashMap<>();

    private int rounds;

    public DistanceProbe(CatalogNodeContext node, CatalogPeerClient peers) {
        this.node = node;
        this.peers = peers;
    }

    /** To be called in a loop, by one thread. */
    public void step() throws InterruptedException {
        Thread.sleep(rounds < QUICK_ROUNDS && node.voters().contains(node.self()) ? FIRST_PAUSE : PAUSE);
        if (node.leader().isEmpty()) {
            return;
        }
        rounds = Math.min(rounds + 1, QUICK_ROUNDS);
        Map<String, List<Member>> bySite =
                peers.voterChoice(node.leader()).remote().stream().collect(Collectors.groupingBy(Member::site));
        for (Map.Entry<String, List<Member>> site : bySite.entrySet()) {
            List<Member> voters = site.getValue();
            Stopwatch roundTrip = new Stopwatch();
            try {
                peers.glance(voters.get(failures.getOrDefault(site.getKey(), 0) % voters.size()))
                        .get();
                node.distances().add(site.getKey(), roundTrip.elapsed());
            } catch (ExecutionException _) {
                failures.merge(site.getKey(), 1, Integer::sum);
            }
        }
    }
}
