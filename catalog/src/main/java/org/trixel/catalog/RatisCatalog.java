package org.trixel.catalog;

import io.grpc.BindableService;
import io.grpc.Channel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.catalog.membership.Membership;
import org.trixel.catalog.peer.CatalogService;
import org.trixel.catalog.peer.Follower;
import org.trixel.catalog.peer.Identity;
import org.trixel.catalog.peer.LocalNode;
import org.trixel.catalog.peer.Peers;
import org.trixel.catalog.peer.SharedWrites;
import org.trixel.catalog.peer.Writer;
import org.trixel.catalog.placement.Voters;
import org.trixel.catalog.raft.RaftSettings;
import org.trixel.catalog.raft.Retention;
import org.trixel.catalog.raft.Seat;
import org.trixel.catalog.state.Replica;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.catalog.v1.Command;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.security.Credentials;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.JobRecord;

/**
 * The catalog, replicated by Apache Ratis. Every node has a {@link Replica} of the state. Up to fifteen also vote; the
 * others follow the log from one of those.
 */
public final class RatisCatalog implements Catalog {
    private final Background background;
    private final LocalNode node;
    private final Writer writer;
    private final SharedWrites sharedWrites;
    private final Membership membership;
    private final CatalogService service;

    RatisCatalog(
            RaftSettings settings, Path folder, Function<Member, Channel> channels, Consumer<TrixelException> onFatal) {
        Federation federation = settings.federation();
        background = new Background(settings.self(), onFatal);
        // The replica comes first: its lock keeps a second process away from the folder.
        Replica replica = new Replica(folder, federation, settings.retention().entries(), background::announceChange);
        try {
            node = new LocalNode(federation, settings.self(), new Identity(folder, settings.self()), replica);
            Peers peers = new Peers(node, channels);
            Follower follower = new Follower(node, peers);
            writer = new Writer(node, peers, follower, background.threads());
            sharedWrites = new SharedWrites(writer, background.threads());
            service = new CatalogService(node, background.threads());
            membership = new Membership(node, peers, writer, settings, folder.resolve("raft"));
            background.repeat(follower::step);
            background.repeat(membership::step);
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
     * @param channels to other nodes' {@link Catalog#service()}; they must take messages of 64 MiB
     * @param onFatal told, once, if this node must stop, as when its federation differs from its peers'
     * @throws TrixelException if the folder cannot be used, or belongs to a federation that differs
     */
    public static Catalog start(
            Federation federation,
            Member self,
            Path folder,
            Credentials credentials,
            String bindAddress,
            Function<Member, Channel> channels,
            Consumer<TrixelException> onFatal) {
        try {
            return new RatisCatalog(
                    new RaftSettings(federation, self, credentials, bindAddress, Retention.DEFAULT),
                    folder,
                    channels,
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
    public void create(UUID request, Dataset dataset, Duration timeout) {
        Command.Create.Builder create =
                Command.Create.newBuilder().setRequest(request.toString()).setDataset(DatasetWire.encode(dataset));
        writer.write(Command.newBuilder().setCreate(create).build(), timeout);
    }

    @Override
    public long beginWidening(String dataset, Halo halo, Duration timeout) {
        return writer.write(
                Command.newBuilder().setBeginWidening(widen(dataset, halo)).build(), timeout);
    }

    @Override
    public void finishWidening(String dataset, Halo halo, Duration timeout) {
        writer.write(
                Command.newBuilder().setFinishWidening(widen(dataset, halo)).build(), timeout);
    }

    @Override
    public long commit(IngestManifest manifest, Duration timeout) {
        return writer.write(Command.newBuilder().setCommit(manifest).build(), timeout);
    }

    @Override
    public long delete(DeleteRequest request, Duration timeout) {
        return writer.write(Command.newBuilder().setDelete(request).build(), timeout);
    }

    @Override
    public JobRecord confirm(JobRecord job, OptionalLong snapshot, Duration timeout) {
        Command.Job entry = Command.Job.newBuilder()
                .setRecord(job.toBuilder().setSnapshot(snapshot.orElse(0)))
                .setPinned(snapshot.isPresent())
                .build();
        sharedWrites.write(Optional.of(entry), timeout);
        return view().job(job.getId())
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.UNKNOWN_SNAPSHOT,
                        "There is no version %d; the newest is %d. Leave out --snapshot to read that.",
                        snapshot.orElse(0),
                        view().version()));
    }

    @Override
    public void sync(Duration timeout) {
        sharedWrites.write(Optional.empty(), timeout);
    }

    @Override
    public void awaitVersion(long version, Duration timeout) {
        try {
            if (!node.replica().await(head -> head.getVersion() >= version, timeout)) {
                throw Writer.unavailable(timeout);
            }
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        }
    }

    @Override
    public boolean isReady() {
        return membership.isReady();
    }

    @Override
    public String disk() {
        return node.identity().seat().disk();
    }

    @Override
    public boolean votersHealthy() {
        List<String> seats = node.replica().head().getSeatsList();
        return Voters.of(node.federation()).stream()
                .allMatch(voter -> view().diskOf(voter)
                        .filter(disk -> seats.contains(new Seat(voter.name(), disk).id()))
                        .isPresent());
    }

    @Override
    public CatalogView view() {
        return node.replica().view();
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

    private static Command.Widen.Builder widen(String dataset, Halo halo) {
        return Command.Widen.newBuilder().setDataset(dataset).setHalo(ModelWire.encode(halo));
    }
}
