package org.trixel.node.query.warm;

import java.time.Duration;
import java.util.function.Consumer;
import org.trixel.catalog.view.CatalogView;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.AvoidRequest;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Asks the mergers of this site to avoid this node for some time. Only a hint, which a node may miss or not understand.
 * It also opens the connections that the node's first large job will need.
 */
public record WarmUpNotices(PeerNetwork network, CatalogView catalog) implements Consumer<Duration> {
    private static final Duration MAX_WAIT = Duration.ofSeconds(5);

    @Override
    public void accept(Duration time) {
        AvoidRequest request =
                AvoidRequest.newBuilder().setMillis(time.toMillis()).build();
        TaskGroup.tryEach(
                catalog.federation().membersAt(network.self().site()),
                MAX_WAIT,
                node -> network.call(node, PeersGrpc.getAvoidCallerMethod(), request));
    }
}
