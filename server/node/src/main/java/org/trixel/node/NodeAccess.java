package org.trixel.node;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.catalog.view.CatalogView;
import org.trixel.node.auth.Authenticator;
import org.trixel.node.auth.Permissions;
import org.trixel.node.metrics.MetricSink;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.node.scheduler.memory.ParentBudget;

/**
 * What a running {@link Node} offers to a further front end in its process, such as its HTTP port.
 *
 * @param unreadiness says why the node should be sent no work now, if so
 */
public record NodeAccess(
        NodeConfig config,
        CatalogView catalog,
        RpcRoutes routes,
        Authenticator authenticator,
        Permissions permissions,
        InProcessCalls calls,
        ParentBudget heap,
        Supplier<Optional<String>> unreadiness,
        Consumer<MetricSink> metrics) {}
