package org.trixel.bench.tail;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.LocalNode;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.NodeStatus;

/** Freezes, throttles, restarts or kills one local node. Closing waits until it is back and has caught up. */
final class NodeFault implements InjectedFault {
    private static final Duration RECOVERY = Duration.ofMinutes(1);

    /** A throttled node runs this long, and then stands still for five times as long. */
    private static final Duration TURN = Duration.ofMillis(33);

    private static final int SLOWDOWN = 6;

    enum Kind {
        FREEZE,
        THROTTLE,
        RESTART,
        KILL
    }

    private final Kind kind;
    private final LocalCluster cluster;
    private final TrixelClient client;
    private final LocalNode victim;
    private final TaskGroup background = new TaskGroup(1);
    private volatile boolean isOver;

    private NodeFault(Kind kind, LocalCluster cluster, TrixelClient client, NodeStatus victim) {
        this.kind = kind;
        this.cluster = cluster;
        this.client = client;
        this.victim = cluster.nodes().stream()
                .filter(node -> node.name().equals(victim.getName()))
                .findFirst()
                .orElseThrow();
    }

    /** Hits the catalog's leader, whose loss costs most. */
    static NodeFault atLeader(Kind kind, LocalCluster cluster, TrixelClient client) {
        NodeStatus leader = client.status().getNodesList().stream()
                .filter(NodeStatus::getLeader)
                .findFirst()
                .orElseThrow(() -> new TrixelException(ErrorCode.CATALOG_UNAVAILABLE, "No node is the leader."));
        return new NodeFault(kind, cluster, client, leader);
    }

    /** Hits a node that means as little to the catalog as any. */
    static NodeFault atHolder(Kind kind, LocalCluster cluster, TrixelClient client) {
        NodeStatus holder = client.status().getNodesList().stream()
                .min(Comparator.comparing(NodeStatus::getLeader).thenComparing(NodeStatus::getVoter))
                .orElseThrow();
        return new NodeFault(kind, cluster, client, holder);
    }

    @Override
    public void strike() {
        switch (kind) {
            case FREEZE -> signal("STOP");
            case THROTTLE -> background.start(this::throttle);
            case RESTART -> background.start(this::restart);
            case KILL -> signal("KILL");
        }
    }

    private void throttle() {
        while (!isOver) {
            signal("STOP");
            InterruptibleWaits.sleep(TURN.multipliedBy(SLOWDOWN - 1));
            signal("CONT");
            InterruptibleWaits.sleep(TURN);
        }
    }

    private void restart() {
        signal("TERM");
        while (cluster.isRunning(victim)) {
            InterruptibleWaits.sleep(TURN);
        }
        cluster.startNode(victim.name());
    }

    @Override
    public void close() {
        isOver = true;
        try (background) {
            background.awaitAll();
        }
        if (kind == Kind.KILL) {
            cluster.startNode(victim.name());
        } else if (kind == Kind.FREEZE) {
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
