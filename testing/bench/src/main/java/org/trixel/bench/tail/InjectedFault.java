package org.trixel.bench.tail;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.bench.check.PythonScripts;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.LocalNode;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.NodeStatus;

/**
 * The fault that a {@link TailPhase} injects into local nodes: a small page cache, or a frozen or killed node. Closing
 * undoes it.
 */
interface InjectedFault extends AutoCloseable {
    InjectedFault NONE = () -> {};
    String CACHED_PART = "0.25";
    Duration RECOVERY = Duration.ofMinutes(1);

    /** Runs as the timed part begins. */
    default void strike() {}

    @Override
    void close();

    static InjectedFault of(TailPhase phase, LocalCluster cluster, TrixelClient client) {
        return switch (phase) {
            case BEYOND_MEMORY -> smallCache(cluster.nodes());
            case FREEZE, KILL -> new Fault(phase == TailPhase.KILL, cluster, client);
            case IDLE, MIX, TRIPLE, ONE_SITE, FLOOD -> NONE;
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

    /** Hits the catalog's leader, whose loss costs most. */
    final class Fault implements InjectedFault {
        private final boolean kills;
        private final LocalCluster cluster;
        private final TrixelClient client;
        private final LocalNode victim;

        private Fault(boolean kills, LocalCluster cluster, TrixelClient client) {
            this.kills = kills;
            this.cluster = cluster;
            this.client = client;
            String leader = client.status().getNodesList().stream()
                    .filter(NodeStatus::getLeader)
                    .map(NodeStatus::getName)
                    .findFirst()
                    .orElseThrow(() -> new TrixelException(ErrorCode.CATALOG_UNAVAILABLE, "No node is the leader."));
            victim = cluster.nodes().stream()
                    .filter(node -> node.name().equals(leader))
                    .findFirst()
                    .orElseThrow();
        }

        @Override
        public void strike() {
            signal(kills ? "KILL" : "STOP");
        }

        @Override
        public void close() {
            if (kills) {
                cluster.startNode(victim.name());
            } else {
                signal("CONT");
            }
            IdleTimeout idleTimeout = new IdleTimeout(RECOVERY);
            while (!client.status().getFullyReplicated()) {
                if (idleTimeout.isOver()) {
                    throw new TrixelException(ErrorCode.INTERNAL, "Node %s has not caught up.", victim.name());
                }
                InterruptibleWaits.sleep(Duration.ofMillis(500));
            }
        }

        private void signal(String name) {
            try {
                Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + victim.pid()).start();
                if (InterruptibleWaits.join(kill.onExit()).exitValue() != 0) {
                    throw new TrixelException(ErrorCode.INTERNAL, "Node %s took no %s signal.", victim.name(), name);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
