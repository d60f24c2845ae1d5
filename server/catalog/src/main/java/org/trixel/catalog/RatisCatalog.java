package org.trixel.catalog;

import io.grpc.BindableService;
import io.grpc.Channel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.trixel.catalog.membership.BootstrapPermit;
import org.trixel.catalog.membership.CatalogBackup;
import org.trixel.catalog.membership.DiskReporter;
import org.trixel.catalog.membership.MembershipManager;
import org.trixel.catalog.membership.RecoveryCoordinator;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.peer.CatalogPeerClient;
import org.trixel.catalog.peer.CatalogService;
import org.trixel.catalog.peer.CommandWriter;
import org.trixel.catalog.peer.DistanceProbe;
import org.trixel.catalog.peer.HeldPieces;
import org.trixel.catalog.peer.LeaderWatch;
import org.trixel.catalog.peer.LogLearner;
import org.trixel.catalog.peer.LongPolls;
import org.trixel.catalog.peer.NodeIdentity;
import org.trixel.catalog.peer.QuorumReads;
import org.trixel.catalog.peer.SeatOffer;
import org.trixel.catalog.peer.UpgradeCoordinator;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.catalog.raft.RaftSettings;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.catalog.v1.Command;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.Revocations;
import org.trixel.protocol.v1.BackupPart;
import org.trixel.protocol.v1.RecoverFromReply;
import org.trixel.protocol.v1.RecoverFromRequest;
import org.trixel.protocol.v1.RecoverReply;
import org.trixel.protocol.v1.RecoverRequest;
import org.trixel.protocol.v1.UpgradeStatus;

/**
 * The {@link Catalog} of a running node, replicated with Apache Ratis, an implementation of Raft. Every node has a
 * {@link CatalogReplica} of the state. Up to fifteen nodes are also voters; the others are learners, which fetch the
 * committed log from a voter. This class only wires the parts together and starts their loops: {@link CommandWriter}
 * for writes, {@link LogLearner} for fetching the log, and {@link MembershipManager} for joining and voting.
 */
public final class RatisCatalog extends LoggedCatalog {
    private final CatalogThreads catalogThreads;
    private final CatalogNodeContext node;
    private final CommandWriter writer;
    private final UpgradeCoordinator upgrades;
    private final MembershipManager membership;
    private final QuorumReads quorumReads;
    private final CatalogService service;
    private final RecoveryCoordinator recovery;
    private final CatalogBackup backup;

    RatisCatalog(
            RaftSettings settings,
            Path folder,
            BootstrapPermit permit,
            HeldPieces pieces,
            Function<Member, Channel> channels,
            Runnable makeRoom,
            BooleanSupplier diskHasFailed,
            Consumer<TrixelException> onFatal) {
        this(
                settings,
                folder,
                permit,
                pieces,
                channels,
                makeRoom,
                diskHasFailed,
                new CatalogThreads(settings.self(), onFatal));
    }

    private RatisCatalog(
            RaftSettings settings,
            Path folder,
            BootstrapPermit permit,
            HeldPieces pieces,
            Function<Member, Channel> channels,
            Runnable makeRoom,
            BooleanSupplier diskHasFailed,
            CatalogThreads catalogThreads) {
        super(catalogThreads.threads());
        this.catalogThreads = catalogThreads;
        Federation initialMembers = settings.seedMembers().initialMembers();
        // The replica comes first: its lock keeps a second process away from the folder.
        CatalogReplica replica = new CatalogReplica(
                folder, initialMembers, settings.retention().entries(), catalogThreads::announceChange);
        try {
            // Long enough for a new leader to find a voter silent, and give its seat to another.
            SeatOffer offer = new SeatOffer(settings.maxSilence().multipliedBy(2));
            node = new CatalogNodeContext(
                    settings.seedMembers(),
                    settings.self(),
                    new NodeIdentity(folder, settings.self()),
                    pieces,
                    replica,
                    settings.revocations(),
                    offer,
                    catalogThreads.threads());
            CatalogPeerClient peers = new CatalogPeerClient(node, channels, settings.health());
            LogLearner logLearner = new LogLearner(node, peers);
            writer = new CommandWriter(node, peers, logLearner, catalogThreads.threads());

            upgrades = new UpgradeCoordinator(node, peers, writer);
            membership = new MembershipManager(
                    node, peers, writer, settings, permit, folder.resolve("raft"), makeRoom, diskHasFailed);
            LongPolls polls = new LongPolls(replica);
            quorumReads = new QuorumReads(node, peers, logLearner);
            service = new CatalogService(node, peers, polls, quorumReads, membership::resume, catalogThreads.threads());
            recovery = new RecoveryCoordinator(node, peers, writer, settings.health());
            backup = new CatalogBackup(node, peers, recovery, permit);
            catalogThreads.repeat(recovery::watchForSuccessor);
            catalogThreads.repeat(logLearner::step);
            catalogThreads.repeat(polls::step);
            catalogThreads.repeat(new LeaderWatch(node, peers)::step);
            catalogThreads.repeat(new DistanceProbe(node, peers)::step);
            catalogThreads.repeat(membership::step);
            catalogThreads.repeat(membership::stopRatisOnFailedDisk);
            catalogThreads.repeat(new DiskReporter(node, writer, folder)::step);
        } catch (RuntimeException e) {
            replica.close();
            throw e;
        }
    }

    /**
     * Returns at once, and joins in the background.
     *
     * @param folder for the catalog alone
     * @param bindAddress where a voter listens on its Raft port
     * @param channels to other nodes' {@link Catalog#service()}; they must take messages of 64 MiB, and try to connect
     *     for every call
     * @param makeRoom frees what it can of a full disk; a voter stops only if that is not enough
     * @param diskHasFailed must not block; the node neither leads nor votes while it holds
     * @param onFatal told, once, if this node must stop, as when its federation differs from its peers'
     * @throws TrixelException if the folder cannot be used, or belongs to a federation that differs
     */
    public static Catalog start(
            SeedMembers seedMembers,
            Member self,
            Path folder,
            BootstrapPermit permit,
            HeldPieces pieces,
            NodeCredentials credentials,
            Revocations revocations,
            String bindAddress,
            Function<Member, Channel> channels,
            Runnable makeRoom,
            BooleanSupplier diskHasFailed,
            Consumer<TrixelException> onFatal) {
        try {
            return new RatisCatalog(
                    new RaftSettings(
                            seedMembers,
                            self,
                            credentials,
                            revocations,
                            bindAddress,
                            LogRetention.DEFAULT,
                            RaftSettings.MAX_SILENCE,
                            LocalHealth.ofProcess()),
                    folder,
                    permit,
                    pieces,
                    channels,
                    makeRoom,
                    diskHasFailed,
                    onFatal);
        } catch (StoreFailure e) {
            throw new TrixelException(
                            ErrorCode.IO_FAILURE,
                            "Node %s cannot use %s: %s. See that the disk is sound, and that no other node runs there.",
                            self,
                            folder,
                            e.getMessage())
                    .causedBy(e);
        }
    }

    @Override
    public CatalogReplica replica() {
        return node.replica();
    }

    @Override
    protected long propose(Command command, Duration timeout) {
        requireFormatOf(command, timeout);
        return writer.write(command, timeout);
    }

    @Override
    protected boolean catchUpByQuorum() {
        try {
            return quorumReads.catchUp();
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    @Override
    public RecoverReply recover(RecoverRequest request) {
        try {
            return recovery.recover(request);
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    @Override
    public void export(Consumer<BackupPart> parts) {
        backup.export(parts);
    }

    @Override
    public RecoverFromReply recoverFrom(Supplier<RecoverFromRequest> upload) {
        return backup.recoverFrom(upload);
    }

    @Override
    public UpgradeStatus upgradeStatus(Duration timeout) {
        sync(timeout);
        return upgrades.status();
    }

    @Override
    public UpgradeStatus finalizeUpgrade(Duration timeout) {
        sync(timeout);
        return upgrades.finalizeUpgrade(timeout);
    }

    @Override
    public boolean isReady() {
        return membership.isReady();
    }

    @Override
    public boolean hasCaughtUp() {
        return membership.hasCaughtUp();
    }

    @Override
    public String waitsFor() {
        return membership.waitsFor();
    }

    @Override
    public boolean knowsLeader() {
        return writer.knowsLeader();
    }

    @Override
    public void handOver() {
        node.voter().filter(RaftVoter::leads).ifPresent(membership::handOver);
    }

    @Override
    public boolean leads() {
        return node.voter().filter(RaftVoter::leads).isPresent();
    }

    @Override
    public void lapseReceipts() {
        membership.lapseReceipts();
    }

    @Override
    public String disk() {
        return node.identity().seat().disk();
    }

    @Override
    public Optional<VoterSeat> runningSeat() {
        return node.voter()
                .filter(voter -> voter.isAlive() && voter.isProven())
                .map(_ -> node.identity().seat());
    }

    @Override
    public boolean votersHealthy() {
        return node.replica().head().getLaggingCount() == 0 && seatsAreHeld();
    }

    /** Whether each seat belongs to its node's current disk, however far its log has come. */
    boolean seatsAreHeld() {
        List<String> seats = node.replica().head().getSeatsList();
        return view().voters().stream()
                .allMatch(voter -> view().diskOf(voter)
                        .filter(disk -> seats.contains(new VoterSeat(voter.name(), disk).id()))
                        .isPresent());
    }

    @Override
    public void onChange(Runnable listener) {
        catalogThreads.listen(listener);
    }

    @Override
    public BindableService service() {
        return service;
    }

    @Override
    public void close() {
        catalogThreads.close();
        membership.close();
        node.replica().close();
    }

    /** The leader, if Raft itself tells this node of one; else empty. */
    String leader() {
        return node.leader();
    }
}
