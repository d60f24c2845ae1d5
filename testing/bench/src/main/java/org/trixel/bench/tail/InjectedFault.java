package org.trixel.bench.tail;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.bench.check.PythonScripts;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.LocalNode;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The fault that a {@link TailPhase} injects into local nodes: a small page cache, or a {@link NodeFault}. Closing
 * undoes it.
 */
interface InjectedFault extends AutoCloseable {
    InjectedFault NONE = () -> {};
    String CACHED_PART = "0.25";

    /** Runs as the timed part begins. */
    default void strike() {}

    @Override
    void close();

    static InjectedFault of(TailPhase phase, LocalCluster cluster, TrixelClient client) {
        return switch (phase) {
            case BEYOND_MEMORY -> smallCache(cluster.nodes());
            case FREEZE -> NodeFault.atLeader(NodeFault.Kind.FREEZE, cluster, client);
            case KILL, LEADERLESS -> NodeFault.atLeader(NodeFault.Kind.KILL, cluster, client);
            case FROZEN -> NodeFault.atHolder(NodeFault.Kind.FREEZE, cluster, client);
            case RESTARTED -> NodeFault.atHolder(NodeFault.Kind.RESTART, cluster, client);
            case SLOW -> NodeFault.atHolder(NodeFault.Kind.THROTTLE, cluster, client);
            case IDLE, LIGHT, MIX, TRIPLE, ONE_SITE, FLOOD -> NONE;
        };
    }

    private static InjectedFault smallCache(List<LocalNode> nodes) {
        List<String> arguments = Stream.concat(
                        Stream.of(CACHED_PART), nodes.stream().map(node -> node.pid() + ":" + node.dir()))
                .toList();
        try {
            Process script = PythonScripts.start("small_cache.py", arguments);
            return () -> {
                if (!script.isAlive()) {
                    throw new TrixelException(
                            ErrorCode.INTERNAL,
                            "The page cache was not limited. That takes root on Linux; see --phases.");
                }
                script.destroy();
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
