package org.trixel.node.query.warm;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.AvoidRequest;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Asks the mergers of this site to avoid this node for some time. Only a hint, which a node may miss or not understand.
 * It also opens the connections that the node's first large job will need.
 */
public record WarmUpNotices(PeerNetwork network, CatalogView catalog) implements Consumer<Duration> {
    /** Cold code on one core would interleave a whole site's handshakes, and finish none in time. */
    private static final int CALLS_AT_ONCE = 3;

    @Override
    public void accept(Duration time) {
        AvoidRequest request =
                AvoidRequest.newBuilder().setMillis(time.toMillis()).build();
        List<Member> site =
                new ArrayList<>(catalog.federation().membersAt(network.self().site()));
        // When all nodes do this at once, each is then called by few at a time.
        Collections.rotate(site, -site.indexOf(network.self()));
        try (TaskGroup calls = new TaskGroup(CALLS_AT_ONCE)) {
            site.forEach(node -> calls.start(() -> tell(node, request)));
            calls.awaitAll();
        }
    }

    private void tell(Member node, AvoidRequest request) {
        try {
            var _ = network.call(node, PeersGrpc.getAvoidCallerMethod(), request);
        } catch (TrixelException _) {
            // It is only a hint.
        }
    }
}
