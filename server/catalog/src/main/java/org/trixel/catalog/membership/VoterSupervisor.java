package org.trixel.catalog.membership;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.migration.EarlierLog;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CatalogPeerClient;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.LogReplay;
import org.trixel.catalog.raft.RaftSettings;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.raft.VoterStart;
import org.trixel.catalog.raft.VoterStates;
import org.trixel.catalog.store.WriteTrial;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Testimony;
import org.trixel.catalog.v1.VoterState;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.file.FileStatus;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Starts and stops Ratis on a node that has a seat, or has been offered one. Raft is safe only if a voter remembers its
 * votes and its log, so the supervisor first compares the disk with its mark ({@link DiskTrust}) and with what the
 * peers remember of it. A disk that was
 * rolled back, or whose log is corrupt or lacks acknowledged entries, never votes again: {@link MembershipManager}
 * gives it a new incarnation, which needs a new seat. Until then it is read again now and then, since an
 * error of reading looks like damage. Nor does Ratis run on a full disk. For one thread.
 */
final class VoterSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VoterSupervisor.class);
    /** A port may be held for a moment by the process that this one replaces. */
    private static final int MAX_TRIES_TO_BIND = 40;

    /** Ratis sets aside a megabyte for its log at each start. */
    private static final long FREE_BYTES_TO_START = 2 << 20;

    /** One error says nothing of what a disk holds. */
    private static final int MAX_TRIES_TO_START = 3;

    private static final long FREE_BYTES_TO_GO_ON = 256 << 10;

    private static final Duration TIME_BETWEEN_READINGS = Duration.ofSeconds(10);

    enum Verdict {
        /** Too few peers have said what they remember, or the disk is full. */
        UNDECIDED,
        SOUND,
        /** It has forgotten something that it promised, or cannot read it. It needs a new seat. */
        UNFIT
    }

    private final CatalogNodeContext node;
    private final RaftSettings settings;
    private final Path folder;
    private final Runnable makeRoom;
    private final DiskTrust trust;
    private final IdleTimeout nextReading = new IdleTimeout(TIME_BETWEEN_READINGS);
    private int triesToBind;
    private int triesToStart;
    private boolean unfit;
    /** What peers have held against this disk stays, though they may no longer answer. */
    private boolean peersKnowLaterStart;

    private long acknowledged = -1;
    private boolean hasReportedFullDisk;
    /** A seat that has just been drawn has no log that could be at fault if Ratis fails to start. */
    private boolean seatIsUnused;

    VoterSupervisor(CatalogNodeContext node, RaftSettings settings, Path folder, Runnable makeRoom) {
        this.node = node;
        this.settings = settings;
        this.folder = folder;
        this.makeRoom = makeRoom;
        this.trust = new DiskTrust(node, folder);
    }

    /** See {@link DiskTrust#waitsFor}. For any thread. */
    String waitsFor() {
        return trust.waitsFor();
    }

    /** For any thread. */
    ResumePermit resumePermit() {
        return trust.permit();
    }

    /** See {@link DiskTrust#whomToAsk}. */
    List<Member> whomToAsk(List<Member> contacts) {
        return trust.whomToAsk(contacts);
    }

    /** While Ratis does not run, since peers may wait to hear of this disk whether or not it knows of its seat. */
    void examineDisk() {
        Optional<Bootstrap> bootstrap = node.identity().bootstrap();
        try {
            if (bootstrap.isPresent() && node.voter().isEmpty()) {
                trust.examine(bootstrap.get());
            }
        } catch (IOException _) {
            // It is judged when Ratis is to start.
        }
    }

    /** Lets a voter that started on an unproven disk stand for election once it has caught up. */
    void reviewFloor(RaftVoter voter, CatalogPeerClient peers) throws InterruptedException {
        if (voter.leader().isEmpty()) {
            trust.floor(ours(peers.describe(whomToAsk(peers.contacts())))).ifPresent(voter::replaceFloor);
            trust.stopWaiting();
        }
        if (voter.leaveFloorIfReached()) {
            close();
        }
    }

    /** Starts Ratis if these answers allow it. */
    Verdict start(Map<Member, Description> answers) throws InterruptedException, IOException {
        Map<Member, Description> ours = ours(answers);
        Collection<Description> peerAnswers = ours.values();
        peersKnowLaterStart |= peerAnswers.stream().anyMatch(Description::getAskerIsRolledBack);
        if (unfit && !peersKnowLaterStart && nextReading.isOver()) {
            readAgain();
        }
        Testimony.Standing standing =
                node.testimony().map(Testimony::getStanding).orElse(Testimony.Standing.UNKNOWN);
        if (unfit || standing == Testimony.Standing.LOST) {
            return distrust("It has less than its mark says, so it was rolled back", ours);
        }
        if (peersKnowLaterStart) {
            return distrust("Its peers remember a later start than it does", ours);
        }
        Optional<VoterState> floor =
                standing == Testimony.Standing.UNPROVEN ? trust.floor(ours) : Optional.of(VoterStates.EMPTY);
        // Waiting for half the voters costs nothing: a vote is of no use until a majority is up.
        List<Member> voters = node.voters();
        if (floor.isEmpty() || voters.stream().filter(ours::containsKey).count() < voters.size() / 2) {
            return Verdict.UNDECIDED;
        }
        VoterSeat seat = node.identity().seat();
        Path seatFolder = folder.resolve(seat.disk());
        long remembered = peerAnswers.stream()
                .mapToLong(Description::getAskerAcknowledged)
                .reduce(node.replica().head().getAcknowledgedOrDefault(seat.id(), -1), Math::max);
        Bootstrap bootstrap = node.identity().bootstrap().orElseThrow();
        if (lacks(FREE_BYTES_TO_START)) {
            // A replica that has only stalled, with room on its disk, is about to go on.
            if (freeBytes() < FREE_BYTES_TO_START) {
                reportFullDisk();
            }
            return Verdict.UNDECIDED;
        }
        if (EarlierLog.mustCatchUp(bootstrap, node.replica().head(), peerAnswers)
                || !reachCheckpoint(bootstrap, seatFolder)
                || !canBind()
                || !takesWrites()) {
            return Verdict.UNDECIDED;
        }
        try {
            Testimony disk = trust.examine(bootstrap);
            if (disk.getStanding() != standing) {
                return Verdict.UNDECIDED;
            }
            node.setTestimony(null);
            acknowledged = Math.max(acknowledged, remembered);
            VoterStart start = new VoterStart(disk.getState(), acknowledged, floor.get());
            node.setVoter(RaftVoter.start(settings, bootstrap, seat, seatFolder, node.replica(), start));
            trust.stopWaiting();
            acknowledged = -1;
            seatIsUnused = false;
            triesToStart = 0;
            hasReportedFullDisk = false;
            return Verdict.SOUND;
        } catch (IOException e) {
            if (freeBytes() < FREE_BYTES_TO_START) {
                reportFullDisk();
                return Verdict.UNDECIDED;
            }
            if (!takesWrites()) {
                return Verdict.UNDECIDED;
            }
            String reason = String.valueOf(Throwables.getRootCause(e).getMessage());
            if (++triesToStart < MAX_TRIES_TO_START) {
                LOG.warn("{} could not start Ratis, and will try again: {}", node.self(), reason);
                return Verdict.UNDECIDED;
            }
            triesToStart = 0;
            if (seatIsUnused) {
                throw new TrixelException(
                                ErrorCode.IO_FAILURE,
                                "Node %s cannot start Ratis in %s: %s",
                                node.self(),
                                seatFolder,
                                reason)
                        .causedBy(e);
            }
            stopIfAlone(reason);
            return distrust(reason, ours);
        }
    }

    /** Ratis must not run on a full disk: asked for a vote, it would replace the file of its term with an empty one. */
    boolean isOutOfRoom() {
        return lacks(FREE_BYTES_TO_GO_ON);
    }

    /** Whether Ratis has ever run for the present seat. */
    boolean hasLog() throws IOException {
        return FileStatus.exists(folder.resolve(node.identity().seat().disk()));
    }

    /** Logs why this node does not vote, once until Ratis next starts. */
    void reportFullDisk() {
        if (!hasReportedFullDisk) {
            LOG.warn(
                    "The disk of {} is full, or takes no writes. It will not vote until that has passed.", node.self());
        }
        hasReportedFullDisk = true;
    }

    /** Forgets the verdict, since the node has a new disk incarnation. */
    void startAfresh() {
        close();
        trust.stopWaiting();
        unfit = false;
        peersKnowLaterStart = false;
        acknowledged = -1;
        seatIsUnused = true;
    }

    /** The logs of earlier seats are kept until the new one is held: till then they might be the last copy. */
    void removeOldLogs() throws IOException {
        for (Path log : MoreFiles.listFiles(folder)) {
            if (!log.endsWith(node.identity().seat().disk())) {
                MoreFiles.deleteRecursively(log);
            }
        }
    }

    @Override
    public void close() {
        Optional<RaftVoter> running = node.voter();
        running.filter(RaftVoter::isProven).ifPresent(_ -> trust.noteVoting());
        node.setVoter(null);
        running.ifPresent(RaftVoter::close);
    }

    private boolean reachCheckpoint(Bootstrap bootstrap, Path seatFolder) throws IOException {
        if (!EarlierLog.forbidsReplay(bootstrap, node.replica().head())
                && LogReplay.reachCheckpoint(bootstrap, seatFolder, node.replica())) {
            return true;
        }
        stopIfAlone("Its state has lost entries that its log no longer has");
        return false;
    }

    /** A node without peers has nobody to copy from. Any other node waits to be repaired from its peers. */
    private void stopIfAlone(String reason) {
        if (node.known().equals(List.of(node.self()))) {
            throw node.unrecoverableError(reason);
        }
    }

    private Map<Member, Description> ours(Map<Member, Description> answers) {
        return Maps.filterValues(
                answers,
                answer -> answer.getBootstrapId().equals(node.identity().bootstrapId()));
    }

    /** A new seat takes a catalog that works. If most voters had errors of reading, none would ever come. */
    private void readAgain() {
        nextReading.progressed();
        if (trust.readsAsProven(node.identity().bootstrap().orElseThrow())) {
            LOG.info("The disk of {} has all that its mark says after all.", node.self());
            unfit = false;
            node.setTestimony(null);
            trust.stopWaiting();
        }
    }

    private Verdict distrust(String reason, Map<Member, Description> answers) {
        if (!unfit) {
            nextReading.progressed();
            LOG.warn("{} will not vote with this disk, and will ask for a new seat. {}.", node.self(), reason);
        }
        unfit = true;
        trust.condemn(answers);
        return Verdict.UNFIT;
    }

    private boolean lacks(long bytes) {
        if (hasRoom(bytes)) {
            return false;
        }
        makeRoom.run();
        return !hasRoom(bytes);
    }

    /** A node that cannot apply entries would serve nobody, and might even lead. */
    private boolean hasRoom(long bytes) {
        return freeBytes() >= bytes && !node.replica().isStalled();
    }

    /** An error that may pass, and may strike all voters at once, must not cost a seat. */
    private boolean takesWrites() {
        boolean passes = WriteTrial.passes(folder, FREE_BYTES_TO_START / 2);
        if (!passes) {
            reportFullDisk();
        }
        return passes;
    }

    private long freeBytes() {
        return folder.resolveSibling(".").toFile().getUsableSpace();
    }

    private boolean canBind() {
        try (ServerSocket trial = new ServerSocket()) {
            trial.bind(new InetSocketAddress(settings.bindAddress(), node.self().raftPort()));
            triesToBind = 0;
            return true;
        } catch (IOException e) {
            if (++triesToBind < MAX_TRIES_TO_BIND) {
                return false;
            }
            throw new TrixelException(
                    ErrorCode.IO_FAILURE,
                    "Node %s cannot listen on %s, port %d: %s. Stop the program that uses the port.",
                    node.self(),
                    settings.bindAddress(),
                    node.self().raftPort(),
                    e.getMessage());
        }
    }
}
