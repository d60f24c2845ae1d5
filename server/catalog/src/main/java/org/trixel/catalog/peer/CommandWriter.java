package org.trixel.catalog.peer;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.state.limits.CostClasses;
import org.trixel.catalog.state.limits.FormatGate;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.ProposeReply;
import org.trixel.catalog.v1.ProposeRequest;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * The client side of a catalog write: sends a command to the Raft leader ({@link WriteRoute}), and waits until this node's own replica
 * has applied it. The result comes from that replica and not from the leader's reply, so a lost reply costs nothing,
 * and a node that is cut off can never believe in a write. {@code RatisCatalog} sends every write through here.
 * Thread-safe.
 *
 * <p>Delivery is at least once, so every command is idempotent. But a command is sent again only once its route has
 * changed or has failed it, since a duplicate would not hurry a slow leader. A command that exceeds its cost class is
 * proposed again in the next (see {@link CostClasses}).
 */
public final class CommandWriter {
    private static final Logger LOG = LoggerFactory.getLogger(CommandWriter.class);
    /** How often a waiting write looks whether the leader has changed. */
    private static final long POLL_MILLIS = 50;

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    private final LogLearner logLearner;
    private final ExecutorService threads;

    public CommandWriter(
            CatalogNodeContext node, CatalogPeerClient peers, LogLearner logLearner, ExecutorService threads) {
        this.node = node;
        this.peers = peers;
        this.logLearner = logLearner;
        this.threads = threads;
    }

    /** Returns the command's value, or throws its refusal. */
    public long write(Command command, Duration timeout) {
        node.replica().checkRoom(command);
        Proposal proposal = CostClasses.firstTry(command);
        IdleTimeout idleTimeout = new IdleTimeout(timeout);
        requireKnownToAll(command, idleTimeout);
        while (true) {
            try {
                return write(proposal, idleTimeout);
            } catch (CostClasses.ClassExceeded _) {
                proposal = CostClasses.nextTry(proposal);
            }
        }
    }

    /** An entry with a part that some node does not know would stop that node for good, so no write may pass this by. */
    private void requireKnownToAll(Command command, IdleTimeout idleTimeout) {
        int format = node.replica().view().format();
        if (format >= StateFormat.NEWEST) {
            return;
        }
        FormatGate.Needs needs = FormatGate.needsOf(command);
        if (needs.format() > Math.max(format, StateFormat.KNOWN_TO_ALL)) {
            // The replica may lag behind the upgrade, as a new node's does.
            Command.Builder confirm = Command.newBuilder().setConfirm(Command.Confirm.getDefaultInstance());
            var _ = write(confirm.build(), idleTimeout.left());
            StateFormat.require(
                    needs.format(), node.replica().view().format(), "The setting '%s'".formatted(needs.latestPart()));
        }
    }

    /** Whether this node has lately heard of a leader, from Raft or from a peer. Only a hint. */
    public boolean knowsLeader() {
        return logLearner.route().isPresent();
    }

    private long write(Proposal proposal, IdleTimeout idleTimeout) {
        CatalogTimeout failure = new CatalogTimeout(node.replica()::index);
        CompletableFuture<Long> outcome = node.replica().expect(proposal);
        try {
            LeaderBackoff backoff = new LeaderBackoff();
            while (!outcome.isDone()) {
                if (threads.isShutdown()) {
                    throw CatalogTimeout.nodeIsStopping();
                }
                if (idleTimeout.isOver()) {
                    throw failure.describe();
                }
                Optional<WriteRoute> route = logLearner.route().filter(backoff::allows);
                if (route.isPresent()) {
                    tryOnce(route.get(), proposal, outcome, idleTimeout);
                    backoff.failed(route.get());
                }
                pause(outcome);
            }
            return outcome.get();
        } catch (ExecutionException e) {
            throw (RuntimeException) e.getCause();
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        } finally {
            outcome.cancel(false);
        }
    }

    private void tryOnce(WriteRoute route, Proposal proposal, CompletableFuture<Long> outcome, IdleTimeout idleTimeout)
            throws InterruptedException {
        CompletableFuture<ProposeReply> reply = send(route, proposal, idleTimeout.left());
        try {
            while (!outcome.isDone() && !idleTimeout.isOver() && !threads.isShutdown() && isPromising(route, reply)) {
                pause(outcome);
            }
        } finally {
            reply.cancel(false);
        }
        if (reply.state() == Future.State.FAILED) {
            LOG.debug(
                    "The leader {} did not take a proposal: {}",
                    route.leader(),
                    reply.exceptionNow().getMessage());
        }
    }

    /** Whether the proposal may still reach this replica without being sent again. */
    private boolean isPromising(WriteRoute route, CompletableFuture<ProposeReply> reply) {
        return switch (reply.state()) {
            case RUNNING -> logLearner.route().orElse(route).equals(route);
            // Past that index without an outcome, the replica has skipped the entry by copying a state.
            case SUCCESS ->
                reply.resultNow().hasIndex()
                        && node.replica().index() < reply.resultNow().getIndex();
            case FAILED, CANCELLED -> false;
        };
    }

    private CompletableFuture<ProposeReply> send(WriteRoute route, Proposal proposal, Duration timeout) {
        if (route.via().equals(node.self())) {
            // A local append ends by itself, at the latest when the leader steps down.
            return node.propose(proposal);
        }
        ProposeRequest request = ProposeRequest.newBuilder()
                .setBootstrapId(node.identity().bootstrapId())
                .setProposal(proposal)
                .setForward(!route.isDirect())
                .build();
        return peers.call(route.via(), timeout, (stub, reply) -> stub.propose(request, reply));
    }

    private static void pause(CompletableFuture<Long> outcome) throws InterruptedException {
        try {
            outcome.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException _) {
            // The caller looks at the outcome itself.
        }
    }
}
