package org.trixel.catalog.membership;

import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CatalogPeerClient;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * The leader's calls to the voters that it does not hear through Raft, and to the initial voters that have no seat any
 * more. One of them may have been restored from a time when the federation was smaller, and know of no node that has
 * the catalog now. For one thread.
 */
final class RollCall {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    private IdleTimeout pause = new IdleTimeout(PERIOD);

    RollCall(CatalogNodeContext node, CatalogPeerClient peers) {
        this.node = node;
        this.peers = peers;
    }

    void callIfDue(RaftVoter leader) {
        if (!pause.isOver()) {
            return;
        }
        pause = new IdleTimeout(PERIOD);
        Set<String> heard = leader.silences().entrySet().stream()
                .filter(silence -> silence.getValue().compareTo(PERIOD) < 0)
                .map(silence -> silence.getKey().node())
                .collect(Collectors.toSet());
        Stream.concat(
                        node.voters().stream(),
                        InitialVoters.of(node.seedMembers().initialMembers()).stream())
                .distinct()
                .filter(member -> !heard.contains(member.name()) && !member.equals(node.self()))
                .filter(member -> !node.federation().hasLeft(member))
                .forEach(peers::greet);
    }
}
