package org.trixel.node.ingest;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.SparedVoters;

/** Which nodes of this site should cut ingests. Only advice to clients, since any node can. Thread-safe. */
public record IngestNodes(PeerNetwork network, CatalogView catalog) {
    /** At a smaller site, each node soon has every dataset's work behind it. */
    private static final int MIN_NODES_FOR_HOMES = 10;

    /** In the order of the site's list. */
    List<Member> able() {
        List<Member> nodes =
                new ArrayList<>(catalog.federation().membersAt(network.self().site()));
        nodes.removeIf(node -> !node.equals(network.self())
                && (network.isSuspect(node) || !catalog.federation().isActive(node)));
        nodes.removeAll(SparedVoters.among(nodes, catalog));
        return nodes;
    }

    /**
     * A dataset's node for ingests of one part, by rendezvous hashing. A feed's datasets are then cut side by side, and each
     * finds its code compiled, its grid mapped and its sockets open. See journal/decisions/hourly-ingests.md.
     */
    public Optional<Member> homeOf(String dataset) {
        return homeAmong(able(), dataset);
    }

    static Optional<Member> homeAmong(List<Member> nodes, String dataset) {
        return nodes.size() < MIN_NODES_FOR_HOMES
                ? Optional.empty()
                : nodes.stream()
                        .max(Comparator.comparingLong(node -> Hashing.murmur3_128()
                                .hashString(node.name() + "/" + dataset, StandardCharsets.UTF_8)
                                .asLong()));
    }
}
