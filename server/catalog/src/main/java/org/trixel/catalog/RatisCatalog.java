package org.trixel.catalog;

import io.grpc.BindableService;
import io.grpc.Channel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.catalog.membership.DiskReporter;
import org.trixel.catalog.membership.FoundingPermit;
import org.trixel.catalog.membership.Membership;
import org.trixel.catalog.peer.CatalogService;
import org.trixel.catalog.peer.Follower;
import org.trixel.catalog.peer.Identity;
import org.trixel.catalog.peer.LocalNode;
import org.trixel.catalog.peer.Peers;
import org.trixel.catalog.peer.SeatOffer;
import org.trixel.catalog.peer.Writer;
import org.trixel.catalog.placement.Seat;
import org.trixel.catalog.raft.Configured;
import org.trixel.catalog.raft.RaftSettings;
import org.trixel.catalog.raft.Retention;
import org.trixel.catalog.raft.Voter;
import org.trixel.catalog.state.Replica;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.catalog.v1.Command;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.security.Credentials;

/**
 * The catalog, replicated by Apache Ratis. Every node has a {@link Replica} of the state. Up to fifteen also vote; the
 * others follow the log from one of those.
 */
public final class RatisCatalog extends LoggedCatalog {
    private final Background background;
    private final LocalNode node;
    private final Writer writer;
    private final Membership membership;
    private final CatalogService service;

    RatisCatalog(
            RaftSettings settings,
            Path folder,
            FoundingPermit permit,
            Function<Member, Channel> channels,
            Runnable makeRoom,
            Consumer<TrixelException> onFatal) {
        this(settings, folder, permit, channels, makeRoom, new Background(settings.self(), onFatal));
    }

    private RatisCatalog(
            RaftSettings settings,
            Path folder,
            FoundingPermit permit,
            Function<Member, Channel> channels,
            Runnable makeRoom,
            Background background) {
        super(background.threads());
        this.background = background;
        Federation founders = settings.configured().founders();
        // The replica comes first: its lock keeps a second process away from the folder.
        Replica replica = new Replica(folder, founders, settings.retention().entries(), background::announceChange);
        try {
            // Long enough for a new leader to find a voter silent, and give its seat to another.
            SeatOffer offer = new SeatOffer(settings.longestSilence().multipliedBy(2));
            node = new LocalNode(
                    settings.configured(),
                    settings.self(),
                    new Identity(folder, settings.self()),
                    replica,
                    offer,
                    background.threads());
            Peers peers = new Peers(node, channels, settings.health());
            Follower follower = new Follower(node, peers);
            writer = new Writer(node, peers, follower, background.threads());
            service = new CatalogService(node, background.threads());
            membership = new Membership(node, peers, writer, settings, permit, folder.resolve("raft"), makeRoom);
            background.repeat(follower::step);
            background.repeat(membership::step);
            background.repeat(new DiskReporter(node, writer, folder)::step);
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
     * @param channels to other nodes' {@link Catalog#service()}; they must take messages of 64 MiB, and try to connect for every call
     * @param makeRoom frees what it can of a full disk; a voter stops only if that is not enough
     * @param onFatal told, once, if this node must stop, as when its federation differs from its peers'
     * @throws TrixelException if the folder cannot be used, or belongs to a federation that differs
     */
    public static Catalog start(
            Configured configured,
            Member self,
            Path folder,
            FoundingPermit permit,
            Credentials credentials,
            String bindAddress,
            Function<Member, Channel> channels,
            Runnable makeRoom,
            Consumer<TrixelException> onFatal) {
        try {
            return new RatisCatalog(
                    new RaftSettings(
                            configured,
                            self,
                            credentials,
                            bindAddress,
                            Retention.DEFAULT,
                            RaftSettings.LONGEST_SILENCE,
                            LocalHealth.ofProcess()),
                    folder,
                    permit,
                    channels,
                    makeRoom,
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
    public Replica replica() {
        return node.replica();
    }

    @Override
    public long write(Command command, Duration timeout) {
        return writer.write(command, timeout);
    }

    @Override
    public boolean isReady() {
        return membership.isReady();
    }

    @Override
    public boolean leads() {
        return node.voter().filter(Voter::leads).isPresent();
    }

    @Override
    public String disk() {
        return node.identity().seat().disk();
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
                        .filter(disk -> seats.contains(new Seat(voter.name(), disk).id()))
                        .isPresent());
    }

    @Override
    public void onChange(Runnable listener) {
        background.listen(listener);
    }

    @Override
    public BindableService service() {
        return service;
    }

    @Override
    public void close() {
        background.close();
        membership.close();
        node.replica().close();
    }

    /** The leader, if Raft itself tells this node of one; else empty. */
    String leader() {
        return node.leader();
    }
}
