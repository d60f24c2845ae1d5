package org.trixel.client;

import com.google.common.collect.Comparators;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.protocol.FormatMarks;
import org.trixel.protocol.rpc.DuplexCall;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Pong;

/**
 * One try of a request, at one node. It makes the call, and ends it when the {@link ProgressDeadline} has passed or the
 * node proves to be cut off. For one thread.
 */
final class NodeTry implements AutoCloseable {
    /** How long one node may wait for the catalog or for copies, at first and at most: it may be the one cut off. */
    private static final Duration MIN_WAIT = Duration.ofSeconds(4);

    private static final Duration MAX_WAIT = Duration.ofSeconds(10);

    /** An older call has work to lose, and waits until its node is known to be lost. */
    private static final Duration YOUNG = Duration.ofSeconds(10);

    /** A job that is younger has next to nothing to lose. */
    private static final Duration JUST_BEGUN = Duration.ofSeconds(2);

    /** An ingest is one only once it has been told to commit. */
    private static final Set<String> WRITES = Set.of(
            "AlterDataset",
            "CancelJob",
            "ChangeMembers",
            "ChangeRights",
            "ChangeTag",
            "ChangeUser",
            "CommitParts",
            "Compaction",
            "CreateDataset",
            "Delete",
            "DropDataset",
            "FinalizeUpgrade",
            "Healing",
            "ReleaseBackups",
            "RestoreDataset",
            "Retain",
            "Save",
            "SetSplitting",
            "SplitTiles");

    private final NodePool pool;
    private final NodePool.Choice node;
    private final ProgressDeadline deadline;
    private final boolean isOwed;
    private final CutOffWatch watch;
    private final Stopwatch age = new Stopwatch();
    private boolean givesNoSigns;
    private boolean wasCutOff;
    private boolean wasSilent;
    private boolean wasWrite;
    private boolean hasPinged;
    private boolean hasReply;

    /** @param isOwed whether the request has had no fair try yet, so that this one may go on into the grace */
    NodeTry(NodePool pool, NodePool.Choice node, ProgressDeadline deadline, boolean isOwed) {
        this.pool = pool;
        this.node = node;
        this.deadline = deadline;
        this.isOwed = isOwed;
        watch = new CutOffWatch(pool, node.connection());
    }

    /**
     * How long the node may wait. A node that is short of processor time gets longer: it is slow rather than cut off,
     * and the next one would only repeat its work.
     */
    long waitMillis() {
        double stretch = node.pong().getTimeoutStretch();
        long least = LocalHealth.stretch(MIN_WAIT, stretch).toMillis();
        long timeout = deadline.timeout().toMillis();
        long waited = deadline.waited().toMillis();
        long left = Math.max(timeout - waited, isOwed ? Math.min(timeout, least) : 0);
        return Math.clamp(
                left,
                1,
                Math.clamp(waited, least, LocalHealth.stretch(MAX_WAIT, stretch).toMillis()));
    }

    /** Whether the node knew of no leader of the catalog when it was chosen. Then nor did any other that was ready. */
    boolean lackedCatalog() {
        return node.pong().getLacksCatalog();
    }

    /** Makes a call that is soon answered, or whose node gives signs of its work. */
    <Q, R> void call(MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        checkIsKnown(request);
        Runnable check = () -> {
            deadline.check();
            leaveIfSilent();
            leaveIfCutOff(watch.look(deadline.idle()), Duration.ZERO);
        };
        Consumer<R> checked = method.getType().serverSendsOneMessage() ? replies : replies.andThen(_ -> check.run());
        if (method.equals(ClientsGrpc.getFetchMethod())) {
            fetch(method, request, checked, check);
        } else {
            connectionFor(method).stream(method, request, checked, check);
        }
    }

    private <Q, R> void fetch(MethodDescriptor<Q, R> method, Q request, Consumer<R> replies, Runnable check) {
        Consumer<R> timed = reply -> {
            if (!hasReply) {
                pool.replyTimes.add(age.elapsed());
                hasReply = true;
            }
            replies.accept(reply);
        };
        node.connection().stream(method, request, timed, pool.briskTimer, () -> {
            check.run();
            pool.replyTimes.longest().ifPresent(this::leaveIfLate);
        });
    }

    /** A job that takes longer than usual pings its node, and begins again at a neighbour if that ping is late too. */
    private void leaveIfLate(Duration usual) {
        if (age.elapsed().compareTo(usual) < 0 || age.elapsed().compareTo(JUST_BEGUN) > 0) {
            return;
        }
        if (!hasPinged) {
            var _ = node.connection().ping();
            hasPinged = true;
        }
        BooleanSupplier isSilent =
                () -> node.connection().isSilentFor(Comparators.max(usual, NodePool.HURRIED_HEDGE_DELAY));
        if (isSilent.getAsBoolean() && pool.moveBeside(node, isSilent)) {
            throw silent();
        }
    }

    /**
     * Makes a call whose node may work for long in silence, and so must bound its own waits by the timeout. The work
     * cannot end without the catalog, so the time without that is known to be waiting.
     */
    <Q, R> void callSilent(MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        checkIsKnown(request);
        connectionFor(method).stream(method, request, replies, () -> checkContact(Duration.ZERO));
    }

    /**
     * Likewise, both ways. To leave the node means to send everything again, so it is given as long as that has taken,
     * and at most half of the timeout.
     */
    <Q, R> DuplexCall<Q, R> openSilent(MethodDescriptor<Q, R> method) {
        givesNoSigns = true;
        return connectionFor(method)
                .open(
                        method,
                        () -> checkContact(Comparators.min(
                                age.elapsed().minus(deadline.idle()),
                                deadline.timeout().dividedBy(2))));
    }

    /** As {@link #call}, to a node that reads only at its own site. One that lacks cells is as good as cut off. */
    <Q, R> void callWithinSite(MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        try {
            call(method, request, replies);
        } catch (TrixelException e) {
            wasCutOff |= e.code() == ErrorCode.DATA_UNAVAILABLE;
            throw e;
        }
    }

    /** Makes a call that only its node can end, or that node's death. */
    <Q, R> void callUntimed(MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        checkIsKnown(request);
        connectionFor(method).stream(method, request, replies);
    }

    /** Likewise, both ways. */
    <Q, R> DuplexCall<Q, R> openUntimed(MethodDescriptor<Q, R> method) {
        return connectionFor(method).open(method, () -> {});
    }

    /** A node of an earlier release would pass over a field that it does not know, and do something else than was asked. */
    private void checkIsKnown(Object request) {
        if (node.pong().getNewestFormat() >= Feature.NEWEST_FORMAT || !(request instanceof Message message)) {
            return;
        }
        Optional<FieldDescriptor> unknown = FormatMarks.latestNeededBy(message)
                .filter(field -> !knows(node.pong(), field))
                .filter(field -> !knows(ask(ClientsGrpc.getPingMethod(), Empty.getDefaultInstance()), field));
        if (unknown.isPresent()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The request's '%s' needs format %d, and node %s runs an earlier release. Once every node runs the"
                            + " new one, an operator must run 'trixel upgrade finalize'.",
                    unknown.get().getName(),
                    FormatMarks.since(unknown.get()),
                    pool.addressOf(node.node()));
        }
    }

    private static boolean knows(Pong node, FieldDescriptor field) {
        return Math.max(node.getFormat(), node.getNewestFormat()) >= FormatMarks.since(field);
    }

    private NodeConnection connectionFor(MethodDescriptor<?, ?> method) {
        wasWrite |= WRITES.contains(method.getBareMethodName());
        return node.connection();
    }

    void noteWrite() {
        wasWrite = true;
    }

    boolean wasWrite() {
        return wasWrite;
    }

    <Q, R> R ask(MethodDescriptor<Q, R> method, Q request) {
        List<R> replies = new ArrayList<>();
        call(method, request, replies::add);
        return replies.getLast();
    }

    String site() {
        return node.pong().getSite();
    }

    boolean isAt(String address) {
        return address.equals(pool.addressOf(node.node()));
    }

    boolean wasCutOff() {
        return wasCutOff;
    }

    boolean wasSilent() {
        return wasSilent;
    }

    /** Seconds before the node's ping would fail, but only for another node that answers. */
    private void leaveIfSilent() {
        if (node.connection().isSilent()
                && age.elapsed().compareTo(YOUNG) < 0
                && pool.choose(deadline::check).node() != node.node()) {
            throw silent();
        }
    }

    private TrixelException silent() {
        wasSilent = true;
        return new TrixelException(ErrorCode.NODE_UNREACHABLE, "The node that took the request has stopped answering.");
    }

    private void checkContact(Duration patience) {
        NodePool.Contact contact = watch.look(deadline.idle());
        leaveIfCutOff(contact, patience);
        if (contact != NodePool.Contact.IN_CONTACT
                && deadline.waited().minus(mayHaveWorked()).compareTo(deadline.timeout()) >= 0) {
            throw noCatalog();
        }
    }

    private Duration mayHaveWorked() {
        return deadline.idle().minus(watch.outOfContactFor(deadline.idle()));
    }

    /** A node that has all the cells may copy them for minutes without a sign. Its loss must not turn that into waiting. */
    void nodeWasLost() {
        if (givesNoSigns) {
            deadline.workedSilently(mayHaveWorked());
        }
    }

    /** Cells go to the same disks through any node, so to send them again and again is only a way of waiting for room. */
    void foundNoRoom() {
        if (givesNoSigns) {
            deadline.repeatedInVain();
        }
    }

    private void leaveIfCutOff(NodePool.Contact contact, Duration patience) {
        if (contact == NodePool.Contact.CUT_OFF
                && watch.outOfContactFor(deadline.idle()).compareTo(patience) >= 0) {
            wasCutOff = true;
            throw cutOff();
        }
    }

    static TrixelException cutOff() {
        return new TrixelException(
                ErrorCode.CATALOG_UNAVAILABLE,
                "The node that took the request is cut off from the other nodes. Try again.");
    }

    static TrixelException noCatalog() {
        return new TrixelException(
                ErrorCode.CATALOG_UNAVAILABLE,
                "No node in TRIXEL_URL reaches the catalog. Most of its voters are down, overloaded or cut off; see"
                        + " 'trixel status'. The change has been made wholly or not at all, and is safe to repeat.");
    }

    @Override
    public void close() {
        watch.close();
    }
}
