package org.trixel.client;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.Progress;

/**
 * Ends a call whose coordinator waits for other nodes because it is cut off, so that the client fails over. A confirmed
 * job, a split or a widening goes on without the catalog, so such a node would wait for the whole timeout, or blame the
 * others. It asks in the background, for one call and one thread.
 */
final class CutOffWatch implements AutoCloseable {
    /** The node may be cut off later, or no other may have had the catalog either. */
    private static final Duration ASK_AGAIN_AFTER = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(20);

    private final Stopwatch quiet = new Stopwatch();
    private final TaskGroup background = new TaskGroup(1);
    private final FailoverNodes nodes;
    private final NodeConnection node;
    private final IdleTimeout idleTimeout;
    private @Nullable Future<Boolean> isCutOff;

    CutOffWatch(FailoverNodes nodes, NodeConnection node, IdleTimeout idleTimeout) {
        this.nodes = nodes;
        this.node = node;
        this.idleTimeout = idleTimeout;
    }

    /** Makes a call that reports its progress, and watches it from its start. */
    <Q> void follow(MethodDescriptor<Q, Progress> method, Q request, FurthestProgress progress) {
        suspect();
        try {
            node.stream(
                    method,
                    request,
                    reply -> {
                        heard();
                        progress.reached(reply.getFraction());
                    },
                    this::check);
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.DATA_UNAVAILABLE) {
                awaitAnswer();
            }
            throw e;
        }
    }

    /** For each reply of the node. */
    void heard() {
        quiet.restart();
    }

    /** Asks now, and from now on whenever the node has been quiet for a while. */
    void suspect() {
        if (isCutOff == null || hasAnswer(false)) {
            quiet.restart();
            isCutOff = background.compute(() -> nodes.isCutOff(node));
        }
    }

    /** Throws if the node was found to be cut off. */
    void check() {
        if (hasAnswer(true)) {
            // The wait so far was this node's fault, and another is known to do better.
            idleTimeout.progressed();
            throw new TrixelException(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "The node that took the request is cut off from the other nodes. Try again.");
        }
        if (hasAnswer(false) && quiet.elapsed().compareTo(ASK_AGAIN_AFTER) > 0) {
            suspect();
        }
    }

    private void awaitAnswer() {
        suspect();
        while (!hasAnswer(true) && !hasAnswer(false) && !idleTimeout.isOver()) {
            InterruptibleWaits.sleep(POLL);
        }
        check();
    }

    private boolean hasAnswer(boolean answer) {
        return isCutOff != null && isCutOff.isDone() && InterruptibleWaits.join(isCutOff) == answer;
    }

    @Override
    public void close() {
        background.close();
    }
}
