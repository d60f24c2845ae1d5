package org.trixel.client;

import static org.trixel.client.DrainProgress.slotsOf;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.HealingRequest;
import org.trixel.protocol.v1.HealingSettings;
import org.trixel.protocol.v1.MemberList;
import org.trixel.protocol.v1.MembersRequest;
import org.trixel.protocol.v1.NodeStatus;

/**
 * The operator's requests on membership: to weight, drain, resume and remove nodes. Each name in a request is a node's,
 * or a site's for all its nodes. A request changes all the nodes that it names, or none.
 */
public final class MembersClient {
    private static final long MIN_POLL_MILLIS = 500;
    private static final long MAX_POLL_MILLIS = 3000;

    private final FailoverNodes nodes;
    private final Duration timeout;

    MembersClient(FailoverNodes nodes, Duration timeout) {
        this.nodes = nodes;
        this.timeout = timeout;
    }

    /** Returns at once. Data follows in the background. */
    public List<NodeStatus> setWeight(List<String> names, double weight) {
        return update(names, MembersRequest.newBuilder().setWeight(weight)).getNodesList();
    }

    /** Returns at once. Copies that share a rack are parted in the background. An empty name is for no rack. */
    public List<NodeStatus> setRack(List<String> names, String rack) {
        return update(names, MembersRequest.newBuilder().setRack(rack)).getNodesList();
    }

    /** Whether the catalog has, or once had, a node or a site of this name. */
    public boolean knows(String name) {
        try {
            var _ = ask(List.of(name), MembersRequest.newBuilder());
            return true;
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.BAD_ARGUMENT) {
                throw e;
            }
            return false;
        }
    }

    /** Returns at once. Refused if the other nodes could not keep the copy rule. */
    public List<NodeStatus> beginDrain(List<String> names) {
        return update(names, MembersRequest.newBuilder().setDraining(true)).getNodesList();
    }

    /** Cancels a drain, finished or not. The nodes get their share again. */
    public List<NodeStatus> resume(List<String> names) {
        return update(names, MembersRequest.newBuilder().setDraining(false)).getNodesList();
    }

    /** Returns when nothing depends on the nodes. If this fails or is interrupted, the drain goes on. */
    public List<NodeStatus> drain(List<String> names, ProgressListener progress) {
        MemberList begun = update(names, MembersRequest.newBuilder().setDraining(true));
        try {
            return awaitDrained(names, begun, progress);
        } catch (TrixelException e) {
            throw e.afterChange("The drain was begun, and goes on.");
        }
    }

    private List<NodeStatus> awaitDrained(List<String> names, MemberList begun, ProgressListener progress) {
        MemberList now = begun;
        DrainProgress drainProgress = new DrainProgress(now);
        long atFirst = Math.max(1, slotsOf(now));
        IdleTimeout idleTimeout = new IdleTimeout(timeout);
        Duration pause = Duration.ofMillis(MIN_POLL_MILLIS);
        while (!isDrained(now)) {
            InterruptibleWaits.sleep(pause);
            Stopwatch asking = new Stopwatch();
            now = ask(names, MembersRequest.newBuilder());
            // Each question is a write to the catalog. A federation that is slow to answer gets fewer.
            pause = Duration.ofMillis(Math.clamp(3 * asking.elapsed().toMillis(), MIN_POLL_MILLIS, MAX_POLL_MILLIS));
            checkStillDraining(now.getNodesList());
            progress.reached(Math.max(0, 1 - (double) slotsOf(now) / atFirst));
            if (drainProgress.hasAdvancedTo(now)) {
                idleTimeout.progressed();
            } else if (idleTimeout.isOver() && !isDrained(now)) {
                throw stalled(now);
            }
        }
        return now.getNodesList();
    }

    /**
     * Removes the nodes for good. Refused unless they are drained; waits until all data is proven to have its copies
     * without them.
     */
    public List<NodeStatus> remove(List<String> names) {
        return ask(names, MembersRequest.newBuilder().setLeave(Empty.getDefaultInstance()))
                .getNodesList();
    }

    /** Changes the settings of healing that are given, and returns them all. */
    public HealingSettings healing(HealingSettings change) {
        String id = UUID.randomUUID().toString();
        return FailoverNodes.untilNoConflict(timeout, () -> {
            HealingSettings seen = askHealing(HealingRequest.newBuilder());
            return change.equals(HealingSettings.getDefaultInstance())
                    ? seen
                    : askHealing(HealingRequest.newBuilder()
                            .setId(id)
                            .setChange(change.toBuilder().setLogIndex(seen.getLogIndex())));
        });
    }

    private HealingSettings askHealing(HealingRequest.Builder request) {
        return nodes.call(
                ClientsGrpc.getHealingMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }

    /**
     * Whether a node is drained. A dead one cannot hand off its hinted copies, so they do not count; they end when it
     * is removed.
     */
    public static boolean holdsNothing(NodeStatus node) {
        return node.getSlots() == 0
                && !hasSeat(node)
                && !node.getHeldPiecesAreUnsafe()
                && !(node.getHasHintedCopies() && node.getUp());
    }

    private static boolean isDrained(MemberList draining) {
        return !draining.getAwaitsHolders() && draining.getNodesList().stream().allMatch(MembersClient::holdsNothing);
    }

    private static boolean hasSeat(NodeStatus node) {
        return node.getVoter() || node.getHasIdleSeat();
    }

    private static void checkStillDraining(List<NodeStatus> nodes) {
        for (NodeStatus node : nodes) {
            if (!node.getDraining()) {
                throw new TrixelException(ErrorCode.CANCELLED, "The drain of %s was cancelled.", node.getName());
            }
        }
    }

    private static TrixelException stalled(MemberList draining) {
        if (slotsOf(draining) == 0 && draining.getHeldPieceDeliveriesCount() > 0) {
            return new TrixelException(
                    ErrorCode.TOO_FEW_COPIES,
                    "The drain is stuck, since too few nodes have taken the pieces that only a backup needs. They may be"
                            + " down, full or not yet upgraded; see 'trixel status'. It goes on: repeat this to wait for"
                            + " it. Or run 'trixel backup --release', and take a new backup.");
        }
        return new TrixelException(
                ErrorCode.TOO_FEW_COPIES,
                "The drain is stuck, with %d slots and %d seats left. Nodes that it needs may be down or full; see"
                        + " 'trixel status'. It goes on: repeat this with a longer --timeout to wait for it, or cancel it"
                        + " with 'trixel member resume'.",
                slotsOf(draining),
                draining.getNodesList().stream().filter(MembersClient::hasSeat).count());
    }

    private MemberList update(List<String> names, MembersRequest.Builder request) {
        request.setId(UUID.randomUUID().toString());
        return FailoverNodes.untilNoConflict(timeout, () -> {
            long seen = ask(List.of(), MembersRequest.newBuilder()).getRegistryIndex();
            return ask(names, request.clone().setSeenRegistryIndex(seen));
        });
    }

    private MemberList ask(List<String> names, MembersRequest.Builder request) {
        request.addAllNames(names);
        return nodes.call(
                ClientsGrpc.getChangeMembersMethod(),
                millis -> request.setTimeoutMillis(millis).build(),
                timeout);
    }
}
