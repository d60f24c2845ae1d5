package org.trixel.catalog.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.migration.EarlierLog;
import org.trixel.catalog.peer.CatalogLineage;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.RecoveryInbox.Successor;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.SurvivingLogs;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.Recovery;
import org.trixel.catalog.v1.Standing;
import org.trixel.catalog.v1.SurveyRequest;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * One node's part in a recovery (see {@link RecoveryCoordinator}). It tells how far its log reaches, lets itself be
 * fenced, and joins a recovered catalog as soon as it hears of one, however much later. Each step follows from what is on
 * the disk, so a crash between two loses nothing. For the thread of {@link MembershipManager}.
 */
final class RecoveryParticipant {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryParticipant.class);

    private final CatalogNodeContext node;
    private final SurvivingLogs logs;
    private final Runnable giveUpSeat;
    private final Duration timeHeld;
    private IdleTimeout hold = new IdleTimeout(Duration.ZERO);
    private String caughtUpWith = "";

    /**
     * @param timeHeld how long a fenced node keeps its new disk incarnation unused, for the recovery that fenced it
     * @param giveUpSeat stops Ratis, and durably draws a new disk incarnation
     */
    RecoveryParticipant(CatalogNodeContext node, Path logFolder, Duration timeHeld, Runnable giveUpSeat) {
        this.timeHeld = timeHeld;
        this.node = node;
        this.logs = new SurvivingLogs(logFolder, node.replica());
        this.giveUpSeat = giveUpSeat;
    }

    /** Does what is due, and returns whether the node may take part in its catalog now. */
    boolean step() throws IOException {
        Optional<Successor> successor = node.recovery().successor();
        if (successor.isPresent()) {
            consider(successor.get());
        }
        node.recovery().answerSurveys(this::answer);
        Optional<Bootstrap> recovered = node.identity().bootstrap().filter(Bootstrap::hasRecovery);
        return (recovered.isEmpty() || catchUpWith(recovered.get())) && hold.isOver();
    }

    private Standing answer(SurveyRequest request) throws IOException {
        Bootstrap own = node.identity().bootstrap().orElse(Bootstrap.getDefaultInstance());
        if (!CatalogLineage.origin(own).equals(request.getOrigin())) {
            return Standing.getDefaultInstance();
        }
        long promised = Math.max(node.identity().fencedBy(), own.getRecovery().getNumber());
        Standing.Builder standing = Standing.newBuilder()
                .setBootstrap(own)
                .setLeader(node.leader())
                .setLatestRecovery(promised)
                .setDespiteLeader(request.getDespiteLeader());
        if (request.getFence() > promised
                && (request.getDespiteLeader() || standing.getLeader().isEmpty())) {
            LOG.warn("{} gives up its seat, if it has one, since an operator is recovering the catalog.", node.self());
            giveUpSeat.run();
            node.identity().fence(request.getFence());
            hold = new IdleTimeout(timeHeld);
            standing.setNewSeat(node.identity().seat().id());
        }
        return standing.setApplied(node.replica().index())
                .setEnd(logs.end(node.self().name()))
                .build();
    }

    /**
     * A coordinator may have been paused for any time. So what it has founded comes into being only here, on the thread
     * that obeys fences, and only if its own fence still holds. And while a fence holds, a node joins no earlier recovery:
     * the later one would not keep that founding entry.
     */
    private void consider(Successor successor) throws IOException {
        Recovery recovery = successor.bootstrap().getRecovery();
        long fencedBy = node.identity().fencedBy();
        boolean isHeld = !hold.isOver();
        if (successor.isOwn()
                && !(isHeld
                        && recovery.getNumber() == fencedBy
                        && keeps(recovery, node.replica().head()))) {
            LOG.warn("{} gives up its recovery of the catalog, which is out of date.", node.self());
            node.recovery().forget(successor);
        } else if (!isHeld || recovery.getNumber() >= fencedBy) {
            adopt(successor.bootstrap());
        }
    }

    private void adopt(Bootstrap recovered) throws IOException {
        VoterSeat seat = node.identity().seat();
        if (!recovered.getSeatsList().contains(seat.id()) || logs.hasLog(seat)) {
            giveUpSeat.run();
        }
        restartIfOnlyRecovered(recovered, node.replica().head());
        checkNotBeyond(recovered.getRecovery(), node.replica().head());
        LOG.warn(
                "The catalog was recovered with its log up to entry {}. {} joins it.",
                recovered.getRecovery().getKeptIndex(),
                node.self());
        node.identity().join(recovered);
        if (recovered.getRecovery().getNumber() >= node.identity().fencedBy()) {
            hold = new IdleTimeout(Duration.ZERO);
        }
    }

    /** Returns whether the replica has the founding entry. A node whose own logs fall short gets it as a learner. */
    private boolean catchUpWith(Bootstrap recovered) throws IOException {
        if (caughtUpWith.equals(recovered.getId())) {
            return true;
        }
        Recovery recovery = recovered.getRecovery();
        Entry founding = CatalogLineage.foundingEntry(recovered);
        if (node.replica().index() < recovery.getKeptIndex()
                && !EarlierLog.forbidsReplay(recovered, node.replica().head())) {
            logs.replayTo(recovery.getKeptTerm(), recovery.getKeptIndex());
        }
        Head head = node.replica().head();
        if (head.getTerm() < founding.getTerm()) {
            checkNotBeyond(recovery, head);
            if (head.getIndex() < recovery.getKeptIndex()) {
                return false;
            }
            node.replica().apply(founding);
        }
        if (recovered.getSeatsList().contains(node.identity().seat().id())) {
            logs.beginAfter(founding, node.identity().seat());
        }
        node.setTestimony(null);
        caughtUpWith = recovered.getId();
        return true;
    }

    private static boolean keeps(Recovery recovery, Head head) {
        return head.getIndex() < recovery.getKeptIndex()
                ? head.getTerm() <= recovery.getKeptTerm()
                : head.getIndex() == recovery.getKeptIndex() && head.getTerm() == recovery.getKeptTerm();
    }

    /**
     * For a node that saw an earlier recovery, which this one does not keep. If that made no version and no batch, no piece
     * depends on its entries. But a replica cannot take those back, so the node starts again with an empty one.
     */
    private void restartIfOnlyRecovered(Bootstrap recovered, Head head) throws IOException {
        Recovery recovery = recovered.getRecovery();
        Recovery earlier = node.identity().bootstrap().orElseThrow().getRecovery();
        if (!keeps(recovery, head)
                && earlier.getNumber() > 0
                && recovery.hasKnownHistory()
                && recovery.getKnownHistory() == node.replica().historyOfNewestVersion()
                && head.getLastCompaction() <= Math.min(earlier.getKeptIndex(), recovery.getKeptIndex())) {
            node.replica().setAsideAtNextStart();
            // Or it would fill the empty replica from its own log.
            node.identity().join(recovered);
            throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT,
                            "The catalog was recovered again without node %s. Start it again, and it will join.",
                            node.self())
                    .causedBy(new RestartNeeded());
        }
    }

    /** Such a state may be all that is left of some ingests, so it is neither served nor discarded. */
    private void checkNotBeyond(Recovery recovery, Head head) {
        if (!keeps(recovery, head)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The catalog was recovered without node %s, which is at version %d and has entries that were not"
                            + " kept. To join the recovered catalog, move the node's data folder away, with all that is"
                            + " on any 'disks' that it lists, and start it again.",
                    node.self(),
                    head.getVersion());
        }
    }
}
