package org.trixel.catalog.membership;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CatalogPeerClient;
import org.trixel.catalog.peer.CommandWriter;
import org.trixel.catalog.raft.RaftSettings;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.state.Authorship;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Registration;
import org.trixel.catalog.v1.ResumeReply;
import org.trixel.catalog.v1.ResumeRequest;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.StageTimer;

/**
 * The control loop for a node's place in the catalog. From whatever the node's disk holds, it finds the catalog
 * ({@link CatalogBootstrap}), starts Ratis if the node has a seat and a trustworthy disk ({@link VoterSupervisor}),
 * adds a new node to the member registry, and registers the disk. From then on it restarts Ratis if that stops or is
 * stuck. On the leader it also reports lagging voters and fills vacant seats ({@link VoterAssignment}).
 */
public final class MembershipManager implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipManager.class);
    private static final Duration JOINING_PAUSE = Duration.ofMillis(200);
    /** With the last, a voter of a federation of 1,000 nodes is asked 66 times a second for the bootstrap. */
    private static final Duration CROWD_PAUSE = Duration.ofMillis(800);

    private static final Duration SETTLED_PAUSE = Duration.ofMillis(500);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);
    /** Longer than Ratis's own limit, which it checks only while no writes come and no seats change. */
    private static final Duration MAX_TIME_UNHEARD = Duration.ofSeconds(3);

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    private final CommandWriter writer;
    private final LocalHealth health;
    private final BooleanSupplier diskHasFailed;
    private final CatalogBootstrap catalogBootstrap;
    private final VoterSupervisor supervisor;
    private final VoterAssignment voterAssignment;
    private final StuckLogWatchdog watchdog;
    private final RecoveryParticipant recovery;
    private final RollCall rollCall;
    private final LaggingVoterMonitor laggingVoterMonitor = new LaggingVoterMonitor();
    private StageTimer joining = new StageTimer();
    private Set<String> revoked;
    private volatile boolean ready;

    /** With which it was last ready. It stays the catalog's while another start is due, after a disk was lost. */
    private Optional<Registration> lastReadyAs = Optional.empty();

    private volatile boolean caughtUp;
    private final AtomicLong lapsesDue = new AtomicLong();

    /** How many of those the identity's count of starts covers. */
    private volatile long lapsesCounted;

    /** @throws TrixelException if the node's disk belongs to a federation other than its configuration's */
    public MembershipManager(
            CatalogNodeContext node,
            CatalogPeerClient peers,
            CommandWriter writer,
            RaftSettings settings,
            BootstrapPermit permit,
            Path logFolder,
            Runnable makeRoom,
            BooleanSupplier diskHasFailed) {
        this.diskHasFailed = diskHasFailed;
        this.node = node;
        this.peers = peers;
        this.revoked = node.revocations().names();
        this.writer = writer;
        this.health = settings.health();
        this.catalogBootstrap = new CatalogBootstrap(node, permit);
        this.supervisor = new VoterSupervisor(node, settings, logFolder, makeRoom);
        this.voterAssignment = new VoterAssignment(node, peers, settings.maxSilence(), health);
        this.rollCall = new RollCall(node, peers);
        this.watchdog = new StuckLogWatchdog(node.replica()::index, health);
        this.recovery =
                new RecoveryParticipant(node, logFolder, settings.maxSilence().multipliedBy(2), this::renewDisk);
        node.identity().bootstrap().ifPresent(bootstrap -> {
            catalogBootstrap.checkFederation(bootstrap);
            node.pieces().claimFor(bootstrap);
            permit.revoke();
        });
    }

    /**
     * Whether the replica has applied this start's registration, and so all that was acknowledged before the start. Not
     * while its disk has no room for the log, so that clients go to another node.
     */
    public boolean isReady() {
        // In this order: whoever counts a lapse has cleared the flag before.
        return lapsesCounted == lapsesDue.get() && ready && !supervisor.isOutOfRoom();
    }

    /** For any thread. The next {@link #step} counts another start, and registers it. */
    public void lapseReceipts() {
        lapsesDue.incrementAndGet();
    }

    public boolean hasCaughtUp() {
        return caughtUp;
    }

    /** Why this node does not use its seat yet, and for whom it waits. Empty if it does not wait. */
    public String waitsFor() {
        return catalogBootstrap
                .waitsFor()
                .orElseGet(() -> node.voters().contains(node.self()) ? supervisor.waitsFor() : "");
    }

    /** Grants the {@link ResumePermit}, and says how far this node has come. For any thread. */
    public ResumeReply resume(ResumeRequest request) {
        supervisor.resumePermit().grant(request.getMembersList());
        String waitsFor = waitsFor();
        return ResumeReply.newBuilder()
                .addAllLacking(
                        waitsFor.isEmpty()
                                ? List.of()
                                : supervisor.resumePermit().lacking())
                .setWaitsFor(waitsFor)
                .setReady(isReady())
                .setLeader(node.leader())
                .setHoldsPieces(node.pieces().exist())
                .setHasCatalog(node.identity().bootstrap().isPresent())
                .build();
    }

    /**
     * Does what is due, and pauses. To be called in a loop, by one thread.
     *
     * @throws TrixelException if the node must stop
     */
    public void step() throws InterruptedException, IOException {
        if (node.federation().hasLeft(node.self())) {
            throw node.hasLeftError();
        }
        node.replica().checkNotCorrupt();
        if (diskHasFailed.getAsBoolean()) {
            // What cannot be read or written now says nothing of what the disk remembers.
            Thread.sleep(JOINING_PAUSE);
            return;
        }
        node.replica().resumeIfStalled();
        if (!recovery.step()) {
            Thread.sleep(JOINING_PAUSE);
            return;
        }
        dropConnectionsToRevoked();
        Optional<RaftVoter> voter = node.voter();
        if (voter.isPresent()) {
            superviseVoter(voter.get());
        }
        supervisor.examineDisk();
        countLapses();
        // Also if its write timed out. When all nodes start at once they all do, and repeating them keeps it so.
        setReady(node.replica().isRegistered(node.identity().registration()));
        boolean shouldStart = node.voter().isEmpty() && (hasSeatOrOffer() || mayHaveUnknownSeat());
        if (!ready || shouldStart) {
            join(shouldStart);
        }
        catalogBootstrap.withdrawNeedlessPermit();
        node.identity().raiseFormat(node.replica().view().format());
        Thread.sleep(ready ? SETTLED_PAUSE : JOINING_PAUSE);
    }

    private void countLapses() {
        long due = lapsesDue.get();
        if (due > lapsesCounted) {
            ready = false;
            node.identity().countStart();
            lapsesCounted = due;
            joining = new StageTimer();
            LOG.info("{} has lost a disk, and registers again to void its receipts.", node.self());
        }
    }

    /** For any thread. If it fails, the voters elect a leader as they do after a death. */
    public void handOver(RaftVoter leader) {
        try {
            voterAssignment.handOver(leader);
        } catch (InterruptedException _) {
            throw TrixelException.interrupted();
        } catch (IOException e) {
            LOG.warn("The lead was not handed over: {}", e.getMessage());
        }
    }

    /** To be called in a loop, by a thread other than that of {@link #step}, which may be waiting for the disk. */
    public void stopRatisOnFailedDisk() throws InterruptedException {
        if (diskHasFailed.getAsBoolean()) {
            node.voter().ifPresent(RaftVoter::close);
        }
        Thread.sleep(SETTLED_PAUSE);
    }

    @Override
    public void close() {
        ready = false;
        caughtUp = false;
        supervisor.close();
    }

    /** A voter that has missed a removal may still count that node's votes, on a connection that it opened before. */
    private void dropConnectionsToRevoked() {
        Set<String> before = revoked;
        revoked = node.revocations().names();
        if (node.voter().isPresent()
                && !Sets.difference(revoked, before).stream().allMatch(node.federation()::hasLeft)) {
            supervisor.close();
        }
    }

    private boolean hasSeatOrOffer() {
        return node.voters().contains(node.self()) || node.offer().isValid();
    }

    /**
     * A seat counts from the moment that it is in a leader's log, but a replica hears of it only once it is committed,
     * which may take this very seat's vote. So a node that has ever begun a log runs Ratis while the catalog is down.
     */
    private boolean mayHaveUnknownSeat() throws IOException {
        return !writer.knowsLeader() && supervisor.hasLog() && !catalogWorks();
    }

    private void superviseVoter(RaftVoter voter) throws InterruptedException, IOException {
        // The log stays, with all that it promised: the same seat may be offered again.
        if (!hasSeatOrOffer() && catalogWorks() && !hasSeatOrOffer()) {
            LOG.info("{} has no seat, and follows the log without voting.", node.self());
            supervisor.close();
            return;
        }
        if (supervisor.isOutOfRoom()) {
            supervisor.reportFullDisk();
            supervisor.close();
            return;
        }
        if (!voter.isAlive() || watchdog.findsStuck(voter.progress(), voter.expectsEntries())) {
            LOG.warn("Ratis has stopped, or takes no more entries, on {}. Starting it again.", node.self());
            supervisor.close();
            return;
        }
        if (watchdog.findsLeaderStuck(voter.progress(), voter.leadersLastIndex())) {
            // First, since the node's own log may hang with the catalog's.
            supervisor.close();
            LOG.warn("{} stopped leading, since it could not sync or apply its entries.", node.self());
            return;
        }
        if (voter.hasLostAThread()) {
            LOG.warn("A thread of Ratis has ended, or waits in vain, on {}. Starting Ratis again.", node.self());
            supervisor.close();
            return;
        }
        voter.resetStaleConnections();
        if (!voter.isProven()) {
            supervisor.reviewFloor(voter, peers);
            return;
        }
        voter.takePartInElections();
        voter.reinstateVoters();
        if (voter.leads() && !voter.hearsMajority(health.stretch(MAX_TIME_UNHEARD))) {
            LOG.warn("{} steps down, since it hears from no majority.", node.self());
            voter.stepDown();
            return;
        }
        if (voter.leads()) {
            stopIfForked();
            rollCall.callIfDue(voter);
            reportLaggingSeats(voter);
            voterAssignment.reconcile(voter);
        } else if (node.leader().equals(node.self().name())) {
            // Just elected. A voter that it needs may have to copy its state first, and not know its address.
            peers.describe(peers.contacts());
        }
        if (ready
                && node.replica()
                        .head()
                        .getSeatsList()
                        .contains(node.identity().seat().id())) {
            node.offer().forget();
            supervisor.removeOldLogs();
        }
    }

    /** A replica that is up to date knows every node that has ever led its catalog. */
    private void stopIfForked() {
        Optional<Member> rival = node.rivalLeader();
        if (rival.isPresent()) {
            throw node.identity().markForked(rival.get());
        }
        Optional<Member> stranger = node.unknownLeader();
        if (stranger.isPresent() && catalogWorks() && node.unknownLeader().equals(stranger)) {
            throw node.identity().markForked(stranger.get());
        }
    }

    private void reportLaggingSeats(RaftVoter leader) {
        laggingVoterMonitor.check(node.replica().head(), leader.acknowledged()).ifPresent(seats -> {
            LOG.info("The seats whose logs lag are now {}.", seats);
            write(Command.newBuilder()
                    .setLagging(Command.LaggingSeats.newBuilder().addAllSeats(seats)));
        });
    }

    private void join(boolean shouldStart) throws InterruptedException, IOException {
        if (catalogBootstrap.awaitsBootstrapNode() && !peers.sampleHasNews(catalogBootstrap::hasNews)) {
            Thread.sleep(peers.isInCrowd() ? CROWD_PAUSE : Duration.ZERO);
            return;
        }
        if (!shouldStart && peers.isStartingInCrowd() && !writer.knowsLeader()) {
            // The learner polls one voter meanwhile.
            return;
        }
        joining.ended("waiting");
        Map<Member, Description> answers = askPeers(shouldStart);
        joining.ended("asking peers");
        if (!catalogBootstrap.joinOrBootstrap(answers)
                || node.recovery().successor().isPresent()) {
            return;
        }
        supervisor.examineDisk();
        VoterSupervisor.Verdict verdict = shouldStart ? supervisor.start(answers) : VoterSupervisor.Verdict.SOUND;
        joining.ended("starting Raft");
        switch (verdict) {
            case UNDECIDED -> {}
            case SOUND -> register();
            case UNFIT -> {
                if (catalogWorks()) {
                    renewDisk();
                }
            }
        }
    }

    /** About the bootstrap, and about what they remember of this node's disk. */
    private Map<Member, Description> askPeers(boolean shouldStart) throws InterruptedException {
        if (catalogBootstrap.wouldFound()) {
            return catalogBootstrap.survey(peers);
        }
        if (shouldStart) {
            return peers.describe(supervisor.whomToAsk(peers.contacts()));
        }
        String own = node.identity().bootstrapId();
        return peers.describeContacts(
                (_, _) -> false,
                answer -> own.isEmpty() ? !answer.getBootstrapId().isEmpty() : own.equals(answer.getBootstrapId()));
    }

    /** A seat is given up only once the catalog is seen to work, which also brings the replica up to date. */
    private boolean catalogWorks() {
        return write(Command.newBuilder().setConfirm(Command.Confirm.getDefaultInstance()));
    }

    private void register() throws InterruptedException {
        Registration start = node.identity().registration();
        boolean isWritten = joinMemberRegistry() && write(Command.newBuilder().setRegister(start));
        joining.ended(writer.knowsLeader() ? "registering" : "finding the leader");
        if (isWritten) {
            setReady(node.replica().isRegistered(start));
            if (!ready) {
                LOG.warn("The disk of {} was rolled back. It counts as a new one from now on.", node.self());
                renewDisk();
            }
        }
    }

    private void setReady(boolean isRegistered) throws InterruptedException {
        if (isRegistered && !ready) {
            new ReleaseFloor(node, peers).check();
            LOG.info("{} has joined the catalog, after {}.", node.self(), joining);
        }
        if (isRegistered) {
            lastReadyAs = Optional.of(node.identity().registration());
        }
        caughtUp =
                isRegistered || lastReadyAs.filter(node.replica()::isRegistered).isPresent();
        ready = isRegistered;
    }

    /** A new node adds itself, on the authority of its certificate. So a node that never starts is never waited for. */
    private boolean joinMemberRegistry() {
        return node.federation().members().contains(node.self())
                || attempt(() -> node.replica()
                        .members((command, timeout) -> writer.write(
                                Authorship.signed(command, node.replica().view()), timeout))
                        .join(node.self(), node.seedMembers().settings(), node.removedPredecessors(), writeTimeout()));
    }

    private void renewDisk() {
        ready = false;
        caughtUp = false;
        lastReadyAs = Optional.empty();
        supervisor.startAfresh();
        node.identity().renewDisk();
    }

    private boolean write(Command.Builder command) {
        return attempt(() -> writer.write(command.build(), writeTimeout()));
    }

    private Duration writeTimeout() {
        return health.stretch(WRITE_TIMEOUT);
    }

    private static boolean attempt(Runnable write) {
        try {
            write.run();
            return true;
        } catch (TrixelException e) {
            if (e.code().isRefusal()) {
                throw e;
            }
            return false;
        }
    }
}
