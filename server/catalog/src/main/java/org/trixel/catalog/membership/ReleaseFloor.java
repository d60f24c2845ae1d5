package org.trixel.catalog.membership;

import java.util.List;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CatalogPeerClient;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Keeps this release apart from programs that it cannot work beside. A federation of an earlier format runs as it is, but
 * only after all its nodes have been stopped. In any later format those programs stop by themselves.
 */
record ReleaseFloor(CatalogNodeContext node, CatalogPeerClient peers) {
    /**
     * To be called before the node begins to serve, with a replica that is up to date. Until it has passed, the earlier
     * release can still use the node's folder.
     *
     * @throws TrixelException if the node must stop
     */
    void check() throws InterruptedException {
        if (node.replica().view().format() >= StateFormat.KNOWN_TO_ALL) {
            return;
        }
        List<String> outdated = peers.describe(node.federation().members()).entrySet().stream()
                .filter(answer -> answer.getValue().getNewestFormat() < StateFormat.KNOWN_TO_ALL)
                .map(answer -> answer.getKey().name())
                .sorted()
                .toList();
        if (!outdated.isEmpty()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Node %s has stopped, since these nodes run a release before 0.3.0: %s. Stop every node first, and then"
                            + " start them all with the new release: see docs/operations/earlier-releases.md. No data was harmed.",
                    node.self().name(),
                    String.join(", ", outdated));
        }
        node.identity().raiseFormat(StateFormat.KNOWN_TO_ALL);
    }
}
